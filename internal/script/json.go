package script

import (
	"bytes"
	"encoding/json"
	"maps"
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
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(s.toJSON(L.CheckAny(1), maxJSONDepth)); err != nil {
		s.raise("%v", err)
	}
	return push(L, lua.LString(cjsonEscapes.Replace(string(bytes.TrimSpace(out.Bytes())))))
}

// cjsonEscapes turns Go's choice of what to escape into cjson's.
var cjsonEscapes = strings.NewReplacer(`\\`, `\\`, `\u2028`, "\u2028", `\u2029`, "\u2029", "\x7f", `\u007f`, "/", `\/`)

func (s *sandbox) checkOneArgument(L *lua.LState) {
	if L.GetTop() != 1 {
		L.ArgError(1, "expected 1 argument")
	}
}

// toJSON charges for encoding a value, and gives it as Go's encoder wants it.
func (s *sandbox) toJSON(v lua.LValue, depth int) any {
	s.spend(2*elementWork, 0)
	switch v := v.(type) {
	case lua.LBool:
		return bool(v)
	case lua.LNumber:
		if math.IsNaN(float64(v)) {
			s.raise("Cannot serialise number: must not be NaN or Inf")
		}
		text, _ := s.toString(v)
		return json.Number(text)
	case lua.LString:
		s.spend(4*len(v), 8*len(v)) // a byte may take six
		return s.unicode(string(v))
	case *lua.LTable:
		if depth == 0 {
			s.refuse("Cannot serialise, excessive nesting")
		}
		return s.tableToJSON(v, depth-1)
	}
	if v != lua.LNil && v != s.null {
		s.raise("Cannot serialise %s: type not supported", v.Type())
	}
	return nil
}

// unicode refuses a text whose bytes Go's JSON would silently replace.
func (s *sandbox) unicode(text string) string {
	if !utf8.ValidString(text) {
		s.refuse("a string in JSON must be UTF-8")
	}
	return text
}

// tableToJSON makes an array of a table whose keys are all positive integers, and an object of any other.
func (s *sandbox) tableToJSON(t *lua.LTable, depth int) any {
	const shortArray = 10 // a longer one must be half full, as in Redis
	object, isArray, last := map[string]any{}, true, 0.0
	for key, value := s.after(t, lua.LNil); key != lua.LNil; key, value = s.after(t, key) {
		name, ok := s.toString(key)
		if !ok {
			s.raise("Cannot serialise %s: table key must be a number or string", key.Type())
		}
		index, _ := key.(lua.LNumber)
		isArray, last = isArray && index >= 1 && float64(index) == math.Floor(float64(index)), max(last, float64(index))
		s.spend(fieldWork+4*len(name), 0)
		if _, twice := object[name]; twice {
			s.refuse("Cannot serialise a table that has the key %.64s both as a number and as a string", name)
		}
		object[s.unicode(name)] = s.toJSON(value, depth)
	}
	if !isArray || last == 0 {
		return object
	}
	if last > float64(max(shortArray, 2*len(object))) {
		s.raise("Cannot serialise table: excessively sparse array")
	}
	array := make([]any, int(last))
	for i := range array {
		array[i] = object[strconv.Itoa(i+1)]
	}
	return array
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
	decoder := json.NewDecoder(strings.NewReader(s.unicode(text)))
	decoder.UseNumber()
	var decoded any
	if err := decoder.Decode(&decoded); err != nil {
		s.raise("%v", err)
	}
	if depth := depthOf(decoded); depth > cjsonDepth {
		s.raise("Found too many nested data structures")
	} else if depth > maxJSONDepth {
		s.refuse("JSON may nest %d deep", maxJSONDepth)
	}
	return push(L, s.fromJSON(decoded))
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

func depthOf(v any) (depth int) {
	switch v := v.(type) {
	case []any:
		for _, element := range v {
			depth = max(depth, depthOf(element))
		}
	case map[string]any:
		for _, element := range v {
			depth = max(depth, depthOf(element))
		}
	default:
		return 0
	}
	return 1 + depth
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

func (s *sandbox) fromJSON(v any) lua.LValue {
	s.spend(elementWork, 0)
	switch v := v.(type) {
	case bool:
		return lua.LBool(v)
	case string:
		return lua.LString(v)
	case json.Number:
		if n, ok := s.toNumber(lua.LString(v)); ok && !math.IsInf(n, 0) {
			return lua.LNumber(n)
		}
		s.refuse("a number is too large")
	case []any:
		t := s.newArray(len(v))
		for _, element := range v {
			t.Append(s.fromJSON(element))
		}
		return t
	case map[string]any:
		s.spend(tableWork+2*fieldWork*len(v), 0)
		t := s.stacks[0].CreateTable(0, len(v))
		for _, name := range slices.Sorted(maps.Keys(v)) {
			t.RawSetString(name, s.fromJSON(v[name]))
		}
		return t
	}
	return s.null
}
