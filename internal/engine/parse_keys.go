package engine

import (
	"bytes"
	"fmt"
	"math"
	"slices"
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
		var mistake *Reply
		if ms, mistake = parseLifetime(o.count, o.expiry.unit, "set"); mistake != nil {
			return failing(*mistake)
		}
	}
	return draft{code: opSet, flags: o.flags, names: args[:1], numbers: []int64{ms}, values: args[1:2]}.checked()
}

// parseLifetime reads a positive count of a unit, and gives it in milliseconds.
func parseLifetime(arg []byte, unit int64, command string) (ms int64, mistake *Reply) {
	count, ok := parseInteger(arg)
	if !ok {
		return 0, &replyNotInteger
	}
	if ms, ok = toMillis(count, unit); !ok || ms <= 0 {
		return 0, new(invalidExpiry(command))
	}
	return ms, nil
}

// unit is that of the times which the client gave, in milliseconds.
func (f flags) unit() int64 {
	if f.has(flagSeconds) {
		return 1000
	}
	return 1
}

// variant is the name of one of a family of commands, such as PEXPIREAT of EXPIRE.
func (f flags) variant(family string) string {
	if !f.has(flagSeconds) {
		family = "p" + family
	}
	if f.has(flagAbsolute) {
		family += "at"
	}
	return family
}

// setWithLifetime parses PSETEX or, with flagSeconds, SETEX.
func setWithLifetime(f flags) parser {
	name := f.variant("setex")
	return func(args [][]byte) (Command, error) {
		ms, mistake := parseLifetime(args[1], f.unit(), name)
		if mistake != nil {
			return failing(*mistake)
		}
		return draft{code: opSetEx, flags: f, names: args[:1], numbers: []int64{ms}, values: args[2:]}.checked()
	}
}

func parseGetSet(args [][]byte) (Command, error) {
	return draft{code: opSet, flags: flagGet, names: args[:1], numbers: []int64{0}, values: args[1:]}.checked()
}

func parseGetEx(args [][]byte) (Command, error) {
	d, options := draft{code: opGetEx, names: args[:1], numbers: []int64{0}}, args[1:]
	if len(options) == 0 {
		return namesOnly(opGet)(args)
	}
	if !slices.ContainsFunc(options, func(arg []byte) bool { return !is(arg, "persist") }) {
		return d.checked()
	}
	o, ok := parseSetOptions(options)
	if !ok || o.flags&^flagAbsolute != 0 {
		return failing(replySyntax)
	}
	ms, mistake := parseLifetime(o.count, o.expiry.unit, "getex")
	if d.flags, d.numbers[0] = o.flags, ms; mistake != nil { // Redis looks for the key first
		d.values = [][]byte{mistake.Text}
	}
	return d.checked()
}

func parseSetRange(args [][]byte) (Command, error) {
	offset, ok := parseInteger(args[1])
	switch {
	case !ok:
		return failing(replyNotInteger)
	case offset < 0:
		return failing(Error("ERR offset is out of range"))
	case len(args[2]) == 0:
		return namesOnly(opStrlen)(args[:1])
	case offset > int64(MaxValueBytes-len(args[2])):
		return failing(replyLongString)
	}
	return draft{code: opSetRange, names: args[:1], numbers: []int64{offset}, values: args[2:]}.checked()
}

func parseGetRange(args [][]byte) (Command, error) {
	first, firstOK := parseInteger(args[1])
	last, lastOK := parseInteger(args[2])
	if !firstOK || !lastOK {
		return failing(replyNotInteger)
	}
	return draft{code: opGetRange, names: args[:1], numbers: []int64{first, last}}.checked()
}

func parseCopy(args [][]byte) (Command, error) {
	f := flagNX
	for options := args[2:]; len(options) > 0; options = options[1:] {
		if is(options[0], "replace") {
			f = 0
			continue
		}
		if !is(options[0], "db") || len(options) == 1 {
			return failing(replySyntax)
		}
		options = options[1:]
		if reply := SelectDatabase(options[0]); reply.Kind == KindError {
			return failing(reply)
		}
	}
	if bytes.Equal(args[0], args[1]) {
		return failing(Error("ERR source and destination objects are the same"))
	}
	return draft{code: opCopy, flags: f, names: args[:2]}.checked()
}

// SelectDatabase answers SELECT. There is only database 0.
func SelectDatabase(number []byte) Reply {
	switch n, ok := parseInteger(number); {
	case !ok:
		return replyNotInteger
	case n != int64(int32(n)):
		return Error(fmt.Sprintf("ERR value is out of range, value must between %d and %d", math.MinInt32, math.MaxInt32))
	case n != 0:
		return Error("ERR DB index is out of range")
	}
	return OK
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

// expiry parses the variants of EXPIRE.
func expiry(f flags) parser {
	return func(args [][]byte) (Command, error) {
		conditions, mistake := parseExpiryConditions(args[2:])
		if mistake != "" {
			return failing(Error(mistake))
		}
		ms, ok := parseInteger(args[1])
		if !ok {
			return failing(replyNotInteger)
		}
		if ms, ok = toMillis(ms, f.unit()); !ok {
			return failing(invalidExpiry(f.variant("expire")))
		}
		return draft{code: opExpire, flags: f | conditions, names: args[:1], numbers: []int64{ms}}.checked()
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
