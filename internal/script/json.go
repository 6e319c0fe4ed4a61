package script

import (
	"bytes"
	"encoding/json"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxJSONDepth = 64
	cjsonDepth   = 1000 // beyond which Redis fails too
	jsonByteWork = 32   // of a text that is decoded
)

func (s *sandbox) encodeJSON(L *lua.LState) int {
	s.checkOneArgument(L)
	return push(L, lua.LString(s.appendJSON(nil, L.Get(1), maxJSONDepth)))
}

func (s *sandbox) checkOneArgument(L *lua.LState) {
	if L.GetTop() != 1 {
		L.ArgError(1, "expected 1 argument")
	}
}

func (s *sandbox) appendJSON(out []byte, v lua.LValue, depth int) []byte {
	s.spend(2*elementWork, 0)
	switch v := v.(type) {
	case lua.LBool:
		return strconv.AppendBool(out, bool(v))
	case lua.LNumber:
		return append(out, s.numberInJSON(v)...)
	case lua.LString:
		return s.appendQuoted(out, string(v))
	case *lua.LTable:
		if depth == 0 {
			s.refuse("Cannot serialise, excessive nesting")
		}
		if length := s.lengthInJSON(v); length > 0 {
			return s.appendArray(out, v, length, depth-1)
		}
		return s.appendObject(out, v, depth-1)
	}
	if s.refuseUnworded(v); v != lua.LNil && v != s.null {
		s.raise("Cannot serialise %s: type not supported", v.Type())
	}
	return append(out, "null"...)
}

func (s *sandbox) numberInJSON(n lua.LNumber) string {
	if math.IsNaN(float64(n)) || math.IsInf(float64(n), 0) {
		s.raise("Cannot serialise number: must not be NaN or Inf")
	}
	text, _ := s.toString(n)
	return text
}

func (s *sandbox) appendQuoted(out []byte, text string) []byte {
	const escaped, letters, hex = "\"\\/\b\f\n\r\t", `"\/bfnrt`, "0123456789abcdef"
	s.spend(4*len(text), 8*len(text)) // a byte may take six
	out = append(out, '"')
	for _, c := range []byte(s.unicode(text)) {
		if i := strings.IndexByte(escaped, c); i >= 0 {
			out = append(out, '\\', letters[i])
		} else if c < ' ' || c == 0x7f {
			out = append(out, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		} else {
			out = append(out, c)
		}
	}
	return append(out, '"')
}

// unicode refuses a text whose bytes Go's JSON would silently replace.
func (s *sandbox) unicode(text string) string {
	if !utf8.ValidString(text) {
		s.refuse("a string in JSON must be UTF-8")
	}
	return text
}

// lengthInJSON is zero unless the keys of a table are all positive integers, which makes it an array.
func (s *sandbox) lengthInJSON(t *lua.LTable) int {
	const shortArray = 10 // a longer one must be half full, as in Redis
	items, last := 0, 0.0
	for key, _ := s.after(t, lua.LNil); key != lua.LNil; key, _ = s.after(t, key) {
		index, _ := key.(lua.LNumber)
		if s.spend(callWork, 0); index < 1 || float64(index) != math.Floor(float64(index)) {
			return 0
		}
		items, last = items+1, max(last, float64(index))
	}
	if last > math.MaxInt32 {
		s.refuse("Cannot serialise table: an index is too large for an integer")
	} else if last > float64(max(shortArray, 2*items)) {
		s.raise("Cannot serialise table: excessively sparse array")
	}
	return int(last)
}

func (s *sandbox) appendArray(out []byte, t *lua.LTable, length, depth int) []byte {
	out = append(out, '[')
	for i := 1; i <= length; i++ {
		out = append(s.appendJSON(out, item(t, i), depth), ',')
	}
	return append(out[:len(out)-1], ']')
}

func (s *sandbox) appendObject(out []byte, t *lua.LTable, depth int) []byte {
	out = append(out, '{')
	for key, value := s.after(t, lua.LNil); key != lua.LNil; key, value = s.after(t, key) {
		name, ok := key.(lua.LString)
		if n, isNumber := key.(lua.LNumber); isNumber {
			if name = lua.LString(s.numberInJSON(n)); t.RawGet(name) != lua.LNil {
				s.refuse("Cannot serialise a table that has the key %.64s both as a number and as a string", name)
			}
		} else if !ok {
			s.raise("Cannot serialise %s: table key must be a number or string", key.Type())
		}
		s.spend(elementWork, 0)
		out = append(s.appendJSON(append(s.appendQuoted(out, string(name)), ':'), value, depth), ',')
	}
	return append(bytes.TrimSuffix(out, []byte(",")), '}')
}

func (s *sandbox) decodeJSON(L *lua.LState) int {
	s.checkOneArgument(L)
	text := s.stringAt(L, 1)
	s.spend(fieldWork+jsonByteWork*len(text), 0)
	valid := json.Valid([]byte(text))
	if !valid {
		if s.spend(jsonByteWork*len(text), 0); json.Valid(withoutLiberties(text)) {
			s.refuse("the text is not valid JSON, though Redis may take it")
		}
	}
	if !valid || hasLoneSurrogate(text) {
		s.raise("the text is not valid JSON")
	}
	if depth := depthOf(text); depth > cjsonDepth {
		s.raise("Found too many nested data structures")
	} else if depth > maxJSONDepth {
		s.refuse("JSON may nest %d deep", maxJSONDepth)
	}
	decoder := json.NewDecoder(strings.NewReader(s.unicode(text)))
	decoder.UseNumber()
	return push(L, s.fromJSON(decoder))
}

// cNumber matches at least all that C's strtod takes.
var cNumber = regexp.MustCompile(`^(?i:[-+]?(?:0x[\da-f.]+(?:p[-+]?\d+)?|[\d.]+(?:e[-+]?\d+)?|inf(?:inity)?|nan(?:\(\w*\))?))$`)

// withoutLiberties mends what only cjson takes for JSON: C's numbers, control characters in strings, and anything behind a NUL.
func withoutLiberties(text string) []byte {
	text = cString(text)
	mended := make([]byte, 0, len(text))
	for quoted := false; text != ""; {
		n := 1
		switch c := text[0]; {
		case quoted && c == '\\':
			n = min(2, len(text))
		case c == '"':
			quoted = !quoted
		case quoted && c < ' ':
			text = text[1:]
			continue
		case !quoted:
			if n = strings.IndexAny(text, "\",:[]{} \t\r\n"); n < 0 {
				n = len(text)
			}
			if n > 0 && cNumber.MatchString(text[:n]) {
				mended, text = append(mended, '0'), text[n:]
				continue
			}
			n = max(n, 1)
		}
		mended, text = append(mended, text[:n]...), text[n:]
	}
	return mended
}

// depthOf takes valid JSON.
func depthOf(text string) (most int) {
	depth, quoted := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case !quoted && (c == '[' || c == '{'):
			depth++
			most = max(most, depth)
		case !quoted && (c == ']' || c == '}'):
			depth--
		}
	}
	return most
}

// hasLoneSurrogate finds, in valid JSON, an escape that Go's decoder would silently replace.
func hasLoneSurrogate(text string) bool {
	for low := false; ; { // the next character must be the second half of a pair
		plain, escape, found := strings.Cut(text, `\`)
		if !found || low && (plain != "" || escape[0] != 'u') {
			return low
		}
		if text = escape[1:]; escape[0] == 'u' {
			code, _ := strconv.ParseUint(text[:4], 16, 16)
			if low != (code&0xfc00 == 0xdc00) {
				return true
			}
			text, low = text[4:], code&0xfc00 == 0xd800
		}
	}
}

// fromJSON takes the next value of valid JSON. It stores keys in the order of the text, on which their layout depends.
func (s *sandbox) fromJSON(decoder *json.Decoder) lua.LValue {
	s.spend(elementWork, 0)
	token, _ := decoder.Token()
	switch v := token.(type) {
	case bool:
		return lua.LBool(v)
	case string:
		return lua.LString(v)
	case json.Number:
		if n, ok := s.toNumber(lua.LString(v)); ok && !math.IsInf(n, 0) {
			return lua.LNumber(n)
		}
		s.refuse("a number is too large")
	case json.Delim:
		var all []lua.LValue
		for decoder.More() {
			all = append(all, s.fromJSON(decoder))
		}
		if decoder.Token(); v == '[' {
			return s.listOf(len(all), func(i int) lua.LValue { return all[i] })
		}
		t := s.makeTable(0, 0)
		for pair := range slices.Chunk(all, 2) {
			s.store(t, pair[0], pair[1])
		}
		return t
	}
	return s.null
}
