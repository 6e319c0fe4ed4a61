package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// The functions of strings that take a pattern.

// start is the offset that the third argument of find or match gives.
func (m *matcher) start(L *lua.LState) int {
	return min(max(position(m.text, m.positionAt(L, 3, 1))-1, 0), len(m.text))
}

func (s *sandbox) find(L *lua.LState) int {
	m := s.matcherOf(L)
	offset := m.start(L)
	if plain := s.stringAt(L, 2); L.ToBool(4) || !strings.ContainsAny(cString(plain), "^$*+?.([%-") {
		s.spend((len(m.text)-offset)/8*(1+len(plain)/8), 0)
		if at := strings.Index(m.text[offset:], plain); at >= 0 {
			return push(L, lua.LNumber(offset+at+1), lua.LNumber(offset+at+len(plain)))
		}
	} else if found, ok := m.search(offset); ok {
		return push(L, lua.LNumber(found.start+1), lua.LNumber(found.end)) + push(L, m.allCaptured()...)
	}
	return push(L, lua.LNil)
}

func (s *sandbox) match(L *lua.LState) int {
	m := s.matcherOf(L)
	if found, ok := m.search(m.start(L)); ok {
		return push(L, m.results(found)...)
	}
	return push(L, lua.LNil)
}

func (s *sandbox) gmatch(L *lua.LState) int {
	m, offset := s.matcherOf(L), 0
	m.pattern, m.anchored = cString(s.stringAt(L, 2)), false
	return push(L, s.builtIn(func(L *lua.LState) int {
		found, ok := m.search(offset)
		if !ok {
			return 0
		}
		offset = max(found.end, found.start+1)
		return push(L, m.results(found)...)
	}))
}

func (s *sandbox) gsub(L *lua.LState) int {
	m, count, copied := s.matcherOf(L), 0, 0
	s.refuseUnworded(L.Get(3))
	s.refuseLibrary(L.Get(3))
	L.CheckTypes(3, lua.LTString, lua.LTNumber, lua.LTTable, lua.LTFunction)
	var parts []lua.LValue
	for offset, most := 0, s.intAt(L, 4, len(m.text)+1); count < most && (count == 0 || !m.anchored); count++ {
		found, ok := m.search(offset)
		if !ok {
			break
		}
		s.spend(4*callWork, 0)
		parts = m.replace(L, append(parts, lua.LString(m.text[copied:found.start])), found)
		offset, copied = max(found.end, found.start+1), found.end
	}
	return push(L, s.join(append(parts, lua.LString(m.text[copied:])), ""), lua.LNumber(count))
}

// replace appends what the third argument of gsub puts in the place of a match.
func (m *matcher) replace(L *lua.LState, parts []lua.LValue, found span) []lua.LValue {
	whole, results := lua.LString(m.text[found.start:found.end]), m.results(found)
	var value lua.LValue
	switch with := L.Get(3).(type) {
	case *lua.LTable:
		m.weigh(results[0])
		value = with.RawGet(results[0])
	case *lua.LFunction:
		value = call(L, with, results...)
	default:
		return m.expand(parts, m.stringAt(L, 3), whole, results)
	}
	if lua.LVIsFalse(value) {
		value = whole
	}
	return append(parts, value)
}

// expand appends a template in which %0 stands for the whole match, and %1 to %9 for its results.
func (m *matcher) expand(parts []lua.LValue, template string, whole lua.LValue, results []lua.LValue) []lua.LValue {
	for {
		plain, after, escaped := strings.Cut(template, "%")
		m.spend(2*elementWork+len(plain)/shortBytes, 0)
		switch parts = append(parts, lua.LString(plain)); {
		case !escaped:
			return parts
		case after == "": // Lua takes the end of C's string for the character
			return append(parts, lua.LString("\x00"))
		case after[0] == '0':
			parts = append(parts, whole)
		case after[0]-'0' > 9:
			parts = append(parts, lua.LString(after[:1]))
		case int(after[0]-'0') > len(results):
			m.raise("invalid capture index")
		default:
			parts = append(parts, results[after[0]-'1'])
		}
		template = after[1:]
	}
}
