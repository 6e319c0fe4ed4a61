package script

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func (s *sandbox) stringLibrary() functions {
	return functions{
		"len": func(L *lua.LState) int { return push(L, lua.LNumber(len(s.stringAt(L, 1)))) },
		"sub": func(L *lua.LState) int {
			return push(L, lua.LString(slice(s.stringAt(L, 1), s.intAt(L, 2), s.intAt(L, 3, -1))))
		},
		"upper":   s.rewriting(func(b []byte) { changeCase(b, 'a') }),
		"lower":   s.rewriting(func(b []byte) { changeCase(b, 'A') }),
		"reverse": s.rewriting(slices.Reverse[[]byte]),
		"rep":     s.repeat,
		"byte":    s.bytesOf,
		"char":    s.fromBytes,
		"format":  s.format,
		"find":    s.find,
		"match":   s.match,
		"gmatch":  s.gmatch,
		"gsub":    s.gsub,
	}
}

// position counts from one, or from the end if it is negative.
func position(text string, i int) int {
	if i < 0 {
		return i + len(text) + 1
	}
	return i
}

func slice(text string, first, last int) string {
	if first, last = max(position(text, first), 1), min(position(text, last), len(text)); first <= last {
		return text[first-1 : last]
	}
	return ""
}

func (s *sandbox) rewriting(change func([]byte)) lua.LGFunction {
	return func(L *lua.LState) int {
		text := s.stringAt(L, 1)
		s.spend(len(text)/2, len(text))
		b := []byte(text)
		change(b)
		return push(L, lua.LString(b))
	}
}

// changeCase flips the ASCII letters of the case that begins with a.
func changeCase(b []byte, a byte) {
	for i, c := range b {
		if c-a < 26 {
			b[i] ^= 'a' ^ 'A'
		}
	}
}

func (s *sandbox) repeat(L *lua.LState) int {
	text, count := s.stringAt(L, 1), max(s.intAt(L, 2), 0)
	s.spend(0, len(text)*count)
	return push(L, lua.LString(strings.Repeat(text, count)))
}

func (s *sandbox) bytesOf(L *lua.LState) int {
	first := s.intAt(L, 2, 1)
	text := slice(s.stringAt(L, 1), first, s.intAt(L, 3, first))
	s.spend(stepWork*len(text), 0)
	for i := range len(text) {
		L.Push(lua.LNumber(text[i]))
	}
	return len(text)
}

func (s *sandbox) fromBytes(L *lua.LState) int {
	s.spend(stepWork*L.GetTop(), 0)
	b := make([]byte, L.GetTop())
	for i := range b {
		c := s.intAt(L, i+1)
		if b[i] = byte(c); int(b[i]) != c {
			L.ArgError(i+1, "invalid value")
		}
	}
	return push(L, lua.LString(b))
}

// directive is what Lua allows after a percent sign: flags, and a width and a precision of two digits each.
var directive = regexp.MustCompile(`^([-+ #0]{0,5}\d{0,2}(?:\.\d{0,2})?)([%cdiuoxXeEfgGs])`)

func (s *sandbox) format(L *lua.LState) int {
	const directiveWork, longestDirective = 256, 12
	rest := s.stringAt(L, 1)
	s.spend(0, 2*len(rest))
	var out strings.Builder
	for arg := 2; ; {
		plain, after, found := strings.Cut(rest, "%")
		if out.WriteString(plain); !found {
			return push(L, lua.LString(out.String()))
		}
		s.spend(directiveWork, 0)
		parts := directive.FindStringSubmatch(after[:min(len(after), longestDirective)])
		if parts == nil {
			s.raise("invalid option to 'format'")
		}
		if rest = after[len(parts[0]):]; parts[2] == "%" {
			out.WriteByte('%')
			continue
		}
		verb, value := s.formatArgument(L, arg, parts[1], parts[2])
		fmt.Fprintf(&out, "%"+parts[1]+verb, value)
		arg++
	}
}

// formatArgument gives Go's verb for C's, and the argument as that wants it.
func (s *sandbox) formatArgument(L *lua.LState, arg int, modifiers, verb string) (string, any) {
	if verb == "s" {
		text := s.stringAt(L, arg)
		s.spend(len(text)/2, 2*len(text))
		return verb, text
	}
	n := s.numberAt(L, arg)
	switch verb {
	case "c":
		return "s", []byte{byte(n)}
	case "d", "i", "u":
		return "d", int64(n)
	case "o", "x", "X":
		return verb, uint64(int64(n))
	}
	if s.spend(4*stepWork*exponent(n), 0); !strings.Contains(modifiers, ".") {
		verb = ".6" + verb
	}
	return verb, n
}
