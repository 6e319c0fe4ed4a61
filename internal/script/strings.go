package script

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func (s *sandbox) stringLibrary() functions {
	return functions{
		"len": func(L *lua.LState) int { return push(L, lua.LNumber(len(s.stringAt(L, 1)))) },
		"sub": func(L *lua.LState) int {
			return push(L, lua.LString(slice(s.stringAt(L, 1), s.positionAt(L, 2), s.positionAt(L, 3, -1))))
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
	text := s.stringAt(L, 1)
	s.spend(0, len(text)*max(s.positionAt(L, 2), 0))
	return push(L, lua.LString(strings.Repeat(text, max(s.intAt(L, 2), 0))))
}

func (s *sandbox) bytesOf(L *lua.LState) int {
	first := s.positionAt(L, 2, 1)
	text := slice(s.stringAt(L, 1), first, s.positionAt(L, 3, first))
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

// cutDirective takes what Lua allows after a percent sign: flags, a width and a precision of two digits each, and a verb.
func (s *sandbox) cutDirective(text string) (modifiers, verb, rest string) {
	const digits = "0123456789"
	end := 0
	skip := func(most int, set string) {
		for ; most > 0 && end < len(text) && strings.IndexByte(set, text[end]) >= 0; most-- {
			end++
		}
	}
	skip(5, "-+ #0")
	if skip(2, digits); strings.HasPrefix(text[end:], ".") {
		end++
		skip(2, digits)
	}
	if end == len(text) || strings.IndexByte("%cdiuoxXeEfgGs", text[end]) < 0 || end > 0 && text[end] == '%' {
		if strings.HasPrefix(text[end:], "q") {
			s.refuse("Holdout's 'format' has no %s", "%q")
		}
		s.raise("invalid option to 'format'")
	}
	return text[:end], text[end : end+1], text[end+1:]
}

func (s *sandbox) format(L *lua.LState) int {
	const directiveWork, widestNumber = 128, 200
	rest := s.stringAt(L, 1)
	s.spend(0, 2*len(rest))
	var out strings.Builder
	for arg := 2; ; {
		plain, after, found := strings.Cut(rest, "%")
		if out.WriteString(plain); !found {
			return push(L, lua.LString(out.String()))
		}
		s.spend(directiveWork, widestNumber)
		var modifiers, verb string
		if modifiers, verb, rest = s.cutDirective(after); verb == "%" {
			out.WriteByte('%')
			continue
		}
		out.WriteString(s.formatArgument(L, arg, modifiers, verb))
		arg++
	}
}

// formatArgument writes an argument as C does.
func (s *sandbox) formatArgument(L *lua.LState, arg int, modifiers, verb string) string {
	width, precision, hasPrecision := strings.Cut(modifiers, ".")
	if verb == "s" {
		text := s.stringAt(L, arg)
		s.spend(len(text)/2, 2*len(text))
		const longText = 100 // which Lua does not pass through C
		if most, _ := strconv.Atoi(precision); hasPrecision {
			text = cString(text[:min(len(text), most)])
		} else if len(text) < longText {
			text = cString(text)
		}
		return pad(text, width)
	}
	n := s.numberAt(L, arg)
	switch verb {
	case "c":
		return cString(pad(string([]byte{byte(s.intAt(L, arg))}), width))
	case "d", "i", "u", "o", "x", "X":
		return s.formatInteger(n, modifiers, verb[0])
	}
	if math.IsInf(n, 0) || math.IsNaN(n) {
		text := s.formatNumber(n, 0)
		if text[0] != '-' && strings.Contains(width, "+") {
			text = "+" + text
		} else if text[0] != '-' && strings.Contains(width, " ") {
			text = " " + text
		}
		if verb == "E" || verb == "G" {
			text = strings.ToUpper(text)
		}
		return pad(text, width)
	}
	if s.spend(4*stepWork*exponent(n), 0); !hasPrecision {
		modifiers += ".6"
	}
	text := fmt.Sprintf("%"+modifiers+verb, n)
	if _, power, _ := strings.Cut(strings.ToLower(text), "e+"); strings.EqualFold(verb, "g") && strings.Contains(width, "#") {
		if digits, _ := strconv.Atoi(strings.TrimSpace(power)); digits > 1 && strings.HasSuffix(modifiers, "."+strconv.Itoa(digits)) && math.Abs(n) < math.Pow10(digits) {
			s.refuse("bad argument to 'format' (C's libraries differ on how %s rounds this up)", "%#g")
		}
	}
	return text
}

// formatInteger follows C's flags, from which Go's differ.
func (s *sandbox) formatInteger(n float64, modifiers string, verb byte) string {
	signed := verb == 'd' || verb == 'i'
	if !(n >= -(1<<63) && (n < 1<<63 || !signed && n < 1<<64)) {
		s.refuse("bad argument to 'format' (the number is too large for an integer)")
	}
	width, precision, hasPrecision := strings.Cut(modifiers, ".")
	widthDigits := strings.TrimLeft(width, "-+ #0")
	has := func(flag string) bool { return strings.Contains(width[:len(width)-len(widthDigits)], flag) }
	prefix, value, base := "", uint64(math.Abs(n)), 10
	switch negative := n <= -1; {
	case negative && !signed:
		value = -value
	case negative:
		prefix = "-"
	case signed && has("+"):
		prefix = "+"
	case signed && has(" "):
		prefix = " "
	}
	if verb == 'o' {
		base = 8
	} else if verb == 'x' || verb == 'X' {
		if base = 16; has("#") && value != 0 {
			prefix = "0x"
		}
	}
	digits, least := "", 1
	if value != 0 {
		digits = strconv.FormatUint(value, base)
	}
	if hasPrecision {
		least, _ = strconv.Atoi(precision)
	} else if columns, _ := strconv.Atoi(widthDigits); has("0") && !has("-") {
		least = max(columns-len(prefix), 1)
	}
	if verb == 'o' && has("#") {
		least = max(least, len(digits)+1)
	}
	text := prefix + strings.Repeat("0", max(least-len(digits), 0)) + digits
	if verb == 'X' {
		text = strings.ToUpper(text)
	}
	return pad(text, width)
}

// pad takes the flags and the width of a directive. It counts bytes, where Go would count characters.
func pad(text, modifiers string) string {
	width, _ := strconv.Atoi(strings.TrimLeft(modifiers, "-+ #0"))
	padding := strings.Repeat(" ", max(width-len(text), 0))
	if strings.Contains(modifiers, "-") {
		return text + padding
	}
	return padding + text
}
