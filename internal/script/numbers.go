package script

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	// maxExact is the first integer that a Lua number cannot tell from the next.
	maxExact = 1 << 53
	// slowNumberWork is for the few numbers that are read by long division.
	slowNumberWork = 8 << 10
	// It is charged again for each usualNumberBytes of a text. Go reads no more than maxNumberBytes exactly.
	usualNumberBytes, maxNumberBytes = 64, 800
)

func slowToRead(text string) bool { return len(text) > 19 || strings.ContainsAny(text, "eE") }

const spaces = " \t\n\r\v\f"

// cString is what C sees of a text.
func cString(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return text
}

// readNaN marks a nan that was read from a text without a minus. The sign of any other is the processor's choice.
const readNaN = 0x7ff8000000000002

var notANumber = regexp.MustCompile(`^[-+]?[nN][aA][nN](\(\w{0,64}\))?$`)

// parseNumber reads a number as Lua does, from a text without spaces around it.
func parseNumber(text string) (float64, bool) {
	if strings.ContainsAny(text, "nN") && notANumber.MatchString(text) {
		if text[0] == '-' {
			return math.NaN(), true
		}
		return math.Float64frombits(readNaN), true
	}
	if strings.ContainsRune(text, '_') {
		return 0, false
	}
	if strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0" // Go wants an exponent after a hexadecimal number
	}
	n, err := strconv.ParseFloat(text, 64)
	return n, err == nil || math.IsInf(n, 0)
}

func cutSign(text string) (negative bool, rest string) {
	if rest, negative = strings.CutPrefix(text, "-"); !negative {
		rest = strings.TrimPrefix(text, "+")
	}
	return negative, rest
}

// parseUnsigned is C's strtoul, on all of a text.
func parseUnsigned(text string, base int) (uint64, bool) {
	negative, digits := cutSign(strings.Trim(cString(text), spaces))
	if base == 16 && (strings.HasPrefix(digits, "0x") || strings.HasPrefix(digits, "0X")) {
		digits = digits[2:]
	}
	for i := range len(digits) { // ParseUint stops at an overflow
		if c := digits[i]; int(c-'0') >= min(base, 10) && int(c|0x20-'a') >= base-10 {
			return 0, false
		}
	}
	n, err := strconv.ParseUint(digits, base, 64)
	if negative && err == nil {
		n = -n
	}
	return n, digits != ""
}

// formatNumber writes so many digits, but all those of an integer that is exact.
func (s *sandbox) formatNumber(n float64, digits int) string {
	switch {
	case math.Float64bits(n) == readNaN:
		return "nan"
	case math.IsNaN(n):
		s.refuse("nan has no text here: Redis writes nan or -nan, as its processor has it")
	case math.Abs(n) < maxExact && n == math.Trunc(n) && n != 0:
		return strconv.FormatInt(int64(n), 10)
	case math.IsInf(n, 0):
		return strings.ToLower(strings.TrimPrefix(strconv.FormatFloat(n, 'g', -1, 64), "+"))
	}
	return strconv.FormatFloat(n, 'g', digits, 64)
}

// toNumber takes a number, or a string that spells one.
func (s *sandbox) toNumber(v lua.LValue) (float64, bool) {
	switch v := v.(type) {
	case lua.LNumber:
		return float64(v), true
	case lua.LString:
		return s.readNumber(string(v))
	}
	return 0, false
}

func (s *sandbox) readNumber(text string) (float64, bool) {
	s.spend(2*callWork+len(text)/usualNumberBytes*4*usualNumberBytes, 0)
	text = strings.Trim(cString(text), spaces)
	if len(text) <= usualNumberBytes && slowToRead(text) {
		s.spend(slowNumberWork, 0)
	}
	n, ok := parseNumber(text)
	if ok && len(text) > usualNumberBytes { // a long text that is no number has been quick
		if s.spend(slowNumberWork*(1+len(text)/usualNumberBytes), 0); len(text) > maxNumberBytes {
			s.refuse("a number may be written with up to %d characters", maxNumberBytes)
		}
	}
	return n, ok
}

// toString takes a string or a number.
func (s *sandbox) toString(v lua.LValue) (string, bool) {
	switch v := v.(type) {
	case lua.LString:
		return string(v), true
	case lua.LNumber:
		const luaDigits = 14
		s.spend(2*callWork, 0)
		if n := math.Abs(float64(v)); n >= 1e14 && n < maxExact && n == math.Trunc(n) { // an amount, perhaps
			s.refuse("Redis would round %d to %d digits here: use string.format('%%d', n)", int64(v), luaDigits)
		}
		return s.formatNumber(float64(v), luaDigits), true
	}
	s.refuseUnworded(v)
	return "", false
}

// The arguments of built-in functions.

func (s *sandbox) numberAt(L *lua.LState, i int) float64 {
	n, ok := s.toNumber(L.Get(i))
	if !ok {
		L.TypeError(i, lua.LTNumber)
	}
	return n
}

// integerAt gives the argument, or if there is none the default. It must be within the limit: C would make of it what the processor does.
func (s *sandbox) integerAt(L *lua.LState, i int, limit float64, byDefault []int) int {
	if len(byDefault) > 0 && L.Get(i) == lua.LNil {
		return byDefault[0]
	}
	n := math.Trunc(s.numberAt(L, i))
	if !(n >= -limit && n < limit) {
		s.refuse("bad argument #%d (the number is too large for an integer)", i)
	}
	return int(n)
}

// intAt is for an int of C's. It is small enough to multiply by a length.
func (s *sandbox) intAt(L *lua.LState, i int, byDefault ...int) int {
	return s.integerAt(L, i, 1<<31, byDefault)
}

// positionAt is for a place in a string, which may lie far outside it.
func (s *sandbox) positionAt(L *lua.LState, i int, byDefault ...int) int {
	return min(max(s.integerAt(L, i, 1<<63, byDefault), math.MinInt32), math.MaxInt32)
}

func (s *sandbox) stringAt(L *lua.LState, i int) string {
	text, ok := s.toString(L.Get(i))
	if !ok {
		L.TypeError(i, lua.LTString)
	}
	return text
}
