package engine

import (
	"fmt"
	"math"
)

var (
	replySyntax     = Error("ERR syntax error")
	replyNotInteger = Error("ERR value is not an integer or out of range")
)

func invalidExpiry(command string) Reply {
	return Error("ERR invalid expire time in '" + command + "' command")
}

// toMillis multiplies a count by its unit in milliseconds, unless that overflows.
func toMillis(count, unit int64) (int64, bool) {
	return count * unit, count <= math.MaxInt64/unit && count >= math.MinInt64/unit
}

// setExpiry is an option of SET that gives a lifetime.
type setExpiry struct {
	word  string
	unit  int64 // in milliseconds
	flags flags
}

var setExpiries = []setExpiry{{"ex", 1000, 0}, {"px", 1, 0}, {"exat", 1000, flagAbsolute}, {"pxat", 1, flagAbsolute}}

func findSetExpiry(arg []byte) *setExpiry {
	for i := range setExpiries {
		if is(arg, setExpiries[i].word) {
			return &setExpiries[i]
		}
	}
	return nil
}

// setOptions are the arguments of SET after the value. As in Redis, an option may be repeated.
type setOptions struct {
	flags  flags
	expiry *setExpiry
	count  []byte // the argument of expiry
}

func parseSetOptions(args [][]byte) (o setOptions, ok bool) {
	for i := 0; i < len(args); i++ {
		switch expiry := findSetExpiry(args[i]); {
		case is(args[i], "nx") && !o.flags.has(flagXX):
			o.flags |= flagNX
		case is(args[i], "xx") && !o.flags.has(flagNX):
			o.flags |= flagXX
		case is(args[i], "get"):
			o.flags |= flagGet
		case is(args[i], "keepttl") && o.expiry == nil:
			o.flags |= flagKeepTTL
		case expiry != nil && !o.flags.has(flagKeepTTL) && (o.expiry == nil || o.expiry == expiry) && i+1 < len(args):
			i++
			o.flags, o.expiry, o.count = o.flags|expiry.flags, expiry, args[i]
		default:
			return o, false
		}
	}
	return o, true
}

func parseSet(args [][]byte) (Command, error) {
	o, ok := parseSetOptions(args[2:])
	if !ok {
		return failing(replySyntax)
	}
	var ms int64
	if o.expiry != nil {
		count, ok := parseInteger(o.count)
		if !ok {
			return failing(replyNotInteger)
		}
		if ms, ok = toMillis(count, o.expiry.unit); !ok || ms <= 0 {
			return failing(invalidExpiry("set"))
		}
	}
	return draft{code: opSet, flags: o.flags, names: args[:1], numbers: []int64{ms}, values: args[1:2]}.checked()
}

// pairs parses keys that are each followed by a value.
func pairs(code opcode, name string) parser {
	return func(args [][]byte) (Command, error) {
		if len(args)%2 != 0 {
			return failing(Error(WrongArity(name).Error()))
		}
		n := len(args) / 2
		sorted := make([][]byte, 2*n)
		for i := range n {
			sorted[i], sorted[n+i] = args[2*i], args[2*i+1]
		}
		return draft{code: code, names: sorted[:n], values: sorted[n:]}.checked()
	}
}

// increment parses INCR and INCRBY or, with a negative sign, DECR and DECRBY.
func increment(sign int64) parser {
	return func(args [][]byte) (Command, error) {
		by, ok := int64(1), true
		if len(args) > 1 {
			by, ok = parseInteger(args[1])
		}
		if !ok {
			return failing(replyNotInteger)
		}
		if sign < 0 && by == math.MinInt64 {
			return failing(Error("ERR decrement would overflow"))
		}
		return draft{code: opIncrBy, names: args[:1], numbers: []int64{sign * by}}.checked()
	}
}

// expiry parses PEXPIRE or, with flagSeconds, EXPIRE.
func expiry(unit flags) parser {
	return func(args [][]byte) (Command, error) {
		conditions, mistake := parseExpiryConditions(args[2:])
		if mistake != "" {
			return failing(Error(mistake))
		}
		ms, ok := parseInteger(args[1])
		if !ok {
			return failing(replyNotInteger)
		}
		if unit.has(flagSeconds) {
			if ms, ok = toMillis(ms, 1000); !ok {
				return failing(invalidExpiry("expire"))
			}
		}
		return draft{code: opExpire, flags: unit | conditions, names: args[:1], numbers: []int64{ms}}.checked()
	}
}

func parseExpiryConditions(args [][]byte) (f flags, mistake string) {
	for _, arg := range args {
		switch {
		case is(arg, "nx"):
			f |= flagNX
		case is(arg, "xx"):
			f |= flagXX
		case is(arg, "gt"):
			f |= flagGT
		case is(arg, "lt"):
			f |= flagLT
		default:
			return 0, fmt.Sprintf("ERR Unsupported option %s", excerpt(arg, MaxNameBytes))
		}
	}
	switch {
	case f.has(flagNX) && f != flagNX:
		return 0, "ERR NX and XX, GT or LT options at the same time are not compatible"
	case f.has(flagGT) && f.has(flagLT):
		return 0, "ERR GT and LT options at the same time are not compatible"
	}
	return f, ""
}
