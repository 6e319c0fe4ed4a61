package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// Lua's patterns. They backtrack, so twenty bytes of one can take years. The library's matcher
// cannot be stopped, and a bound worked out beforehand would refuse ordinary patterns. This one is charged as it goes.

const (
	maxCaptures     = 32
	maxPatternDepth = 200
	noMatch         = -1

	// The end of a capture that is still open, and of one that stands for a position.
	openEnd, positionEnd = -1, -2
)

type span struct{ start, end int }

type matcher struct {
	*sandbox
	text, pattern string
	anchored      bool
	captures      []span
	depth         int
}

func (s *sandbox) matcherOf(L *lua.LState) *matcher {
	s.spend(4*callWork, 0)
	m := &matcher{sandbox: s, text: s.stringAt(L, 1)}
	pattern := s.stringAt(L, 2)
	s.spend(len(pattern)/2, 0)
	m.pattern, m.anchored = strings.CutPrefix(cString(pattern), "^")
	return m
}

// search finds the first match that starts at or after an offset.
func (m *matcher) search(offset int) (found span, ok bool) {
	for ; offset <= len(m.text); offset++ {
		m.captures, m.depth = m.captures[:0], 0
		if end := m.from(offset, m.pattern); end != noMatch || m.anchored {
			return span{offset, end}, end != noMatch
		}
	}
	return span{}, false
}

// from gives the end of a match of the rest of the pattern at an offset.
func (m *matcher) from(at int, rest string) int {
	if m.depth++; m.depth > maxPatternDepth {
		m.refuse("pattern too complex")
	}
	for done := false; !done && at != noMatch && rest != ""; {
		at, rest, done = m.item(at, rest)
	}
	m.depth--
	return at
}

// item matches the first item of a pattern. One that may have to go back matches all the rest too, and is then done.
func (m *matcher) item(at int, p string) (end int, rest string, done bool) {
	m.spend(stepWork, 0)
	switch escaped := len(p) > 1 && p[0] == '%'; {
	case p == "$" && at == len(m.text):
		return at, "", true
	case p == "$":
		return noMatch, "", true
	case p[0] == '(':
		return m.open(at, p[1:]), "", true
	case p[0] == ')':
		return m.close(at, p[1:]), "", true
	case escaped && p[1] == 'b':
		if len(p) < 4 {
			m.raise("unbalanced pattern")
		}
		return m.balanced(at, p[2], p[3]), p[4:], false
	case escaped && p[1] == 'f':
		if !strings.HasPrefix(p[2:], "[") {
			m.raise("missing '[' after '%%f' in pattern")
		}
		set, rest := m.cutClass(p[2:])
		if m.inClass(set, m.byteAt(at-1)) || !m.inClass(set, m.byteAt(at)) {
			at = noMatch
		}
		return at, rest, false
	case escaped && p[1]-'0' <= 9:
		earlier := m.captured(int(p[1]) - '1')
		if m.weigh(earlier); earlier.Type() != lua.LTString || !strings.HasPrefix(m.text[at:], earlier.String()) {
			return noMatch, "", true
		}
		return at + len(earlier.String()), p[2:], false
	}
	class, rest := m.cutClass(p)
	if rest != "" && strings.IndexByte("?*+-", rest[0]) >= 0 {
		return m.repeated(at, class, rest[0], rest[1:]), "", true
	}
	if !m.takes(at, class) {
		return noMatch, "", true
	}
	return at + 1, rest, false
}

func (m *matcher) repeated(at int, class string, how byte, rest string) int {
	for ; how == '-'; at++ { // as few as will do
		if end := m.from(at, rest); end != noMatch || !m.takes(at, class) {
			return end
		}
	}
	count := 0
	for (how != '?' || count == 0) && m.takes(at+count, class) {
		count++
	}
	for ; count > 0 || count == 0 && how != '+'; count-- {
		if end := m.from(at+count, rest); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (m *matcher) open(at int, rest string) int {
	if len(m.captures) == maxCaptures {
		m.raise("too many captures")
	}
	capture := span{at, openEnd}
	if after, isPosition := strings.CutPrefix(rest, ")"); isPosition {
		capture.end, rest = positionEnd, after
	}
	m.captures = append(m.captures, capture)
	end := m.from(at, rest)
	if end == noMatch {
		m.captures = m.captures[:len(m.captures)-1]
	}
	return end
}

func (m *matcher) close(at int, rest string) int {
	i := len(m.captures) - 1
	for i >= 0 && m.captures[i].end != openEnd {
		i--
	}
	if i < 0 {
		m.raise("invalid pattern capture")
	}
	m.captures[i].end = at
	end := m.from(at, rest)
	if end == noMatch {
		m.captures[i].end = openEnd
	}
	return end
}

func (m *matcher) balanced(at int, opening, closing byte) int {
	if at == len(m.text) || m.text[at] != opening {
		return noMatch
	}
	for i, depth := at+1, 1; i < len(m.text); i++ {
		switch m.spend(2, 0); m.text[i] {
		case closing:
			if depth--; depth == 0 {
				return i + 1
			}
		case opening:
			depth++
		}
	}
	return noMatch
}

// byteAt is zero outside the text.
func (m *matcher) byteAt(at int) byte {
	if at < 0 || at >= len(m.text) {
		return 0
	}
	return m.text[at]
}

// cutClass takes the part of a pattern that stands for one byte.
func (m *matcher) cutClass(p string) (class, rest string) {
	end := 1
	switch p[0] {
	case '%':
		end = 2
	case '[':
		if strings.HasPrefix(p, "[^") {
			end++
		}
		for first := end; end < len(p) && (end == first || p[end] != ']'); end++ {
			if p[end] == '%' {
				end++
			}
		}
		end++
	}
	if m.spend(end, 0); end > len(p) {
		m.raise("malformed pattern")
	}
	return p[:end], p[end:]
}

func (m *matcher) takes(at int, class string) bool {
	return at < len(m.text) && m.inClass(class, m.text[at])
}

func (m *matcher) inClass(class string, c byte) bool {
	switch m.spend(2+len(class), 0); class[0] {
	case '.':
		return true
	case '%':
		return inNamedClass(class[1], c)
	case '[':
		set, negated := strings.CutPrefix(class[1:len(class)-1], "^")
		return inSet(set, c) != negated
	}
	return class[0] == c
}

func inSet(set string, c byte) (in bool) {
	for set != "" && !in {
		switch {
		case set[0] == '%' && len(set) > 1:
			in, set = inNamedClass(set[1], c), set[2:]
		case len(set) > 2 && set[1] == '-':
			in, set = set[0] <= c && c <= set[2], set[3:]
		default:
			in, set = set[0] == c, set[1:]
		}
	}
	return in
}

// inNamedClass is for what follows a percent sign. A capital letter stands for the opposite.
func inNamedClass(name, c byte) (in bool) {
	const lowerCase = 'a' - 'A'
	letter, digit := c|lowerCase-'a' < 26, c-'0' < 10
	switch name | lowerCase {
	case 'a':
		in = letter
	case 'c':
		in = c < ' ' || c == 0x7f
	case 'd':
		in = digit
	case 'l':
		in = c-'a' < 26
	case 'p':
		in = c > ' ' && c < 0x7f && !letter && !digit
	case 's':
		in = c == ' ' || c-'\t' < 5
	case 'u':
		in = c-'A' < 26
	case 'w':
		in = letter || digit
	case 'x':
		in = digit || c|lowerCase-'a' < 6
	case 'z':
		in = c == 0
	default:
		return name == c
	}
	return in == (name&lowerCase != 0)
}

func (m *matcher) captured(i int) lua.LValue {
	if i < 0 || i >= len(m.captures) || m.captures[i].end == openEnd {
		m.raise("invalid capture index")
	}
	m.spend(callWork, 0)
	if c := m.captures[i]; c.end != positionEnd {
		return lua.LString(m.text[c.start:c.end])
	}
	return lua.LNumber(m.captures[i].start + 1)
}

func (m *matcher) allCaptured() (all []lua.LValue) {
	for i := range m.captures {
		all = append(all, m.captured(i))
	}
	return all
}

// results are the captures of a match, or if there are none the whole of it.
func (m *matcher) results(found span) []lua.LValue {
	if len(m.captures) == 0 {
		m.spend(2*callWork, 0)
		return []lua.LValue{lua.LString(m.text[found.start:found.end])}
	}
	return m.allCaptured()
}
