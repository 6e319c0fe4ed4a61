package script

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxJSONDepth = 64
	jsonByteWork = 32 // of a text that is decoded
)

func (s *sandbox) encodeJSON(L *lua.LState) int {
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(s.toJSON(L.CheckAny(1), maxJSONDepth)); err != nil {
		s.raise("%v", err)
	}
	return push(L, lua.LString(bytes.TrimSpace(out.Bytes())))
}

// toJSON charges for encoding a value, and gives it as Go's encoder wants it.
func (s *sandbox) toJSON(v lua.LValue, depth int) any {
	s.spend(2*elementWork, 0)
	switch v := v.(type) {
	case lua.LBool:
		return bool(v)
	case lua.LNumber:
		text, _ := s.toString(v)
		return json.Number(text)
	case lua.LString:
		s.spend(4*len(v), 8*len(v)) // a byte may take six
		return s.unicode(string(v))
	case *lua.LTable:
		if depth == 0 {
			s.raise("Cannot serialise, excessive nesting")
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
		s.raise("a string in JSON must be UTF-8")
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
	text := s.stringAt(L, 1)
	s.spend(fieldWork+jsonByteWork*len(text), 0)
	if !json.Valid([]byte(s.unicode(text))) {
		s.raise("the text is not valid JSON")
	}
	decoder := json.NewDecoder(bytes.NewReader([]byte(text)))
	decoder.UseNumber()
	var decoded any
	if err := decoder.Decode(&decoded); err != nil {
		s.raise("%v", err)
	}
	return push(L, s.fromJSON(decoded, maxJSONDepth))
}

func (s *sandbox) fromJSON(v any, depth int) lua.LValue {
	if s.spend(elementWork, 0); depth == 0 {
		s.raise("Found too many nested data structures")
	}
	switch v := v.(type) {
	case bool:
		return lua.LBool(v)
	case string:
		return lua.LString(v)
	case json.Number:
		if n, ok := s.toNumber(lua.LString(v)); ok && !math.IsInf(n, 0) {
			return lua.LNumber(n)
		}
		s.raise("a number is too long")
	case []any:
		t := s.newArray(len(v))
		for _, element := range v {
			t.Append(s.fromJSON(element, depth-1))
		}
		return t
	case map[string]any:
		s.spend(tableWork+2*fieldWork*len(v), 0)
		t := s.stacks[0].CreateTable(0, len(v))
		for _, name := range slices.Sorted(maps.Keys(v)) {
			t.RawSetString(name, s.fromJSON(v[name], depth-1))
		}
		return t
	}
	return s.null
}
