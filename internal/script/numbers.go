package script

import (
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	// maxExact is the first integer that a Lua number cannot tell from the next.
	maxExact = 1 << 53
	// slowNumberWork is for the few numbers that are read by long division.
	slowNumberWork = 8 << 10
	maxNumberBytes = 64
)

func slowToRead(text string) bool { return len(text) > 19 || strings.ContainsAny(text, "eE") }

// parseNumber reads a number as Lua does.
func parseNumber(text string) (float64, bool) {
	if len(text) > maxNumberBytes || strings.ContainsRune(text, '_') {
		return 0, false
	}
	if text = strings.Trim(text, " \t\n\r\v\f"); strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0" // Go wants an exponent after a hexadecimal number
	}
	n, err := strconv.ParseFloat(text, 64)
	return n, err == nil || math.IsInf(n, 0)
}

// formatNumber writes so many digits, but all those of an integer that is exact.
func formatNumber(n float64, digits int) string {
	switch {
	case math.Abs(n) < maxExact && n == math.Trunc(n) && n != 0:
		return strconv.FormatInt(int64(n), 10)
	case math.IsInf(n, 0) || math.IsNaN(n):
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
		if s.spend(2*callWork, 0); len(v) <= maxNumberBytes && slowToRead(string(v)) {
			s.spend(slowNumberWork, 0)
		}
		return parseNumber(string(v))
	}
	return 0, false
}

// toString takes a string or a number.
func (s *sandbox) toString(v lua.LValue) (string, bool) {
	switch v := v.(type) {
	case lua.LString:
		return string(v), true
	case lua.LNumber:
		const luaDigits = 14
		s.spend(2*callWork, 0)
		return formatNumber(float64(v), luaDigits), true
	}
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

// intAt gives the argument, or if there is none the default. It is small enough to multiply by a length.
func (s *sandbox) intAt(L *lua.LState, i int, byDefault ...int) int {
	if len(byDefault) > 0 && L.Get(i) == lua.LNil {
		return byDefault[0]
	}
	if n := s.numberAt(L, i); !math.IsNaN(n) {
		return int(min(max(n, math.MinInt32), math.MaxInt32))
	}
	return 0
}

func (s *sandbox) stringAt(L *lua.LState, i int) string {
	text, ok := s.toString(L.Get(i))
	if !ok {
		L.TypeError(i, lua.LTString)
	}
	return text
}
