package command

import (
	"bytes"
	"fmt"
	"math"
	"slices"
)

var (
	ReplySyntax     = Error("ERR syntax error")
	ReplyNotInteger = Error("ERR value is not an integer or out of range")
)

func InvalidExpiry(command string) Reply {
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
	flags Flags
}

var setExpiries = []setExpiry{{"ex", 1000, 0}, {"px", 1, 0}, {"exat", 1000, FlagAbsolute}, {"pxat", 1, FlagAbsolute}}

func findSetExpiry(arg []byte) *setExpiry {
	for i := range setExpiries {
		if IsWord(arg, setExpiries[i].word) {
			return &setExpiries[i]
		}
	}
	return nil
}

// setOptions are the arguments of SET after the value. As in Redis, an option may be repeated.
type setOptions struct {
	flags  Flags
	expiry *setExpiry
	count  []byte // the argument of expiry
}

func parseSetOptions(args [][]byte) (o setOptions, ok bool) {
	for i := 0; i < len(args); i++ {
		switch expiry := findSetExpiry(args[i]); {
		case IsWord(args[i], "nx") && !o.flags.Has(FlagXX):
			o.flags |= FlagNX
		case IsWord(args[i], "xx") && !o.flags.Has(FlagNX):
			o.flags |= FlagXX
		case IsWord(args[i], "get"):
			o.flags |= FlagGet
		case IsWord(args[i], "keepttl") && o.expiry == nil:
			o.flags |= FlagKeepTTL
		case expiry != nil && !o.flags.Has(FlagKeepTTL) && (o.expiry == nil || o.expiry == expiry) && i+1 < len(args):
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
		return failing(ReplySyntax)
	}
	var ms int64
	if o.expiry != nil {
		var mistake *Reply
		if ms, mistake = parseLifetime(o.count, o.expiry.unit, "set"); mistake != nil {
			return failing(*mistake)
		}
	}
	return Draft{Code: OpSet, Flags: o.flags, Names: args[:1], Numbers: []int64{ms}, Values: args[1:2]}.Checked()
}

// parseLifetime reads a positive count of a unit, and gives it in milliseconds.
func parseLifetime(arg []byte, unit int64, command string) (ms int64, mistake *Reply) {
	count, ok := ParseInteger(arg)
	if !ok {
		return 0, &ReplyNotInteger
	}
	if ms, ok = toMillis(count, unit); !ok || ms <= 0 {
		return 0, new(InvalidExpiry(command))
	}
	return ms, nil
}

// unit is that of the times which the client gave, in milliseconds.
func (f Flags) unit() int64 {
	if f.Has(flagSeconds) {
		return 1000
	}
	return 1
}

// Variant is the name of one of a family of commands, such as PEXPIREAT of EXPIRE.
func (f Flags) Variant(family string) string {
	if !f.Has(flagSeconds) {
		family = "p" + family
	}
	if f.Has(FlagAbsolute) {
		family += "at"
	}
	return family
}

// setWithLifetime parses PSETEX or, with flagSeconds, SETEX.
func setWithLifetime(f Flags) parser {
	name := f.Variant("setex")
	return func(args [][]byte) (Command, error) {
		ms, mistake := parseLifetime(args[1], f.unit(), name)
		if mistake != nil {
			return failing(*mistake)
		}
		return Draft{Code: OpSetEx, Flags: f, Names: args[:1], Numbers: []int64{ms}, Values: args[2:]}.Checked()
	}
}

func parseGetSet(args [][]byte) (Command, error) {
	return Draft{Code: OpSet, Flags: FlagGet, Names: args[:1], Numbers: []int64{0}, Values: args[1:]}.Checked()
}

func parseGetEx(args [][]byte) (Command, error) {
	d, options := Draft{Code: OpGetEx, Names: args[:1], Numbers: []int64{0}}, args[1:]
	if len(options) == 0 {
		return namesOnly(OpGet)(args)
	}
	if !slices.ContainsFunc(options, func(arg []byte) bool { return !IsWord(arg, "persist") }) {
		return d.Checked()
	}
	o, ok := parseSetOptions(options)
	if !ok || o.flags&^FlagAbsolute != 0 {
		return failing(ReplySyntax)
	}
	ms, mistake := parseLifetime(o.count, o.expiry.unit, "getex")
	if d.Flags, d.Numbers[0] = o.flags, ms; mistake != nil { // Redis looks for the key first
		d.Values = [][]byte{mistake.Text}
	}
	return d.Checked()
}

func parseSetRange(args [][]byte) (Command, error) {
	offset, ok := ParseInteger(args[1])
	switch {
	case !ok:
		return failing(ReplyNotInteger)
	case offset < 0:
		return failing(Error("ERR offset is out of range"))
	case len(args[2]) == 0:
		return namesOnly(OpStrlen)(args[:1])
	case offset > int64(MaxValueBytes-len(args[2])):
		return failing(ReplyLongString)
	}
	return Draft{Code: OpSetRange, Names: args[:1], Numbers: []int64{offset}, Values: args[2:]}.Checked()
}

func parseGetRange(args [][]byte) (Command, error) {
	first, firstOK := ParseInteger(args[1])
	last, lastOK := ParseInteger(args[2])
	if !firstOK || !lastOK {
		return failing(ReplyNotInteger)
	}
	return Draft{Code: OpGetRange, Names: args[:1], Numbers: []int64{first, last}}.Checked()
}

func parseCopy(args [][]byte) (Command, error) {
	f := FlagNX
	for options := args[2:]; len(options) > 0; options = options[1:] {
		if IsWord(options[0], "replace") {
			f = 0
			continue
		}
		if !IsWord(options[0], "db") || len(options) == 1 {
			return failing(ReplySyntax)
		}
		options = options[1:]
		if reply := SelectDatabase(options[0]); reply.Kind == KindError {
			return failing(reply)
		}
	}
	if bytes.Equal(args[0], args[1]) {
		return failing(Error("ERR source and destination objects are the same"))
	}
	return Draft{Code: OpCopy, Flags: f, Names: args[:2]}.Checked()
}

// SelectDatabase answers SELECT. There is only database 0.
func SelectDatabase(number []byte) Reply {
	switch n, ok := ParseInteger(number); {
	case !ok:
		return ReplyNotInteger
	case n != int64(int32(n)):
		return Error(fmt.Sprintf("ERR value is out of range, value must between %d and %d", math.MinInt32, math.MaxInt32))
	case n != 0:
		return Error("ERR DB index is out of range")
	}
	return OK
}

// pairs parses keys that are each followed by a value.
func pairs(code Opcode, name string) parser {
	return func(args [][]byte) (Command, error) {
		if len(args)%2 != 0 {
			return failing(Error(WrongArity(name).Error()))
		}
		n := len(args) / 2
		sorted := make([][]byte, 2*n)
		for i := range n {
			sorted[i], sorted[n+i] = args[2*i], args[2*i+1]
		}
		return Draft{Code: code, Names: sorted[:n], Values: sorted[n:]}.Checked()
	}
}

// increment parses INCR and INCRBY or, with a negative sign, DECR and DECRBY.
func increment(sign int64) parser {
	return func(args [][]byte) (Command, error) {
		by, ok := int64(1), true
		if len(args) > 1 {
			by, ok = ParseInteger(args[1])
		}
		if !ok {
			return failing(ReplyNotInteger)
		}
		if sign < 0 && by == math.MinInt64 {
			return failing(Error("ERR decrement would overflow"))
		}
		return Draft{Code: OpIncrBy, Names: args[:1], Numbers: []int64{sign * by}}.Checked()
	}
}

// expiry parses the variants of EXPIRE.
func expiry(f Flags) parser {
	return func(args [][]byte) (Command, error) {
		conditions, mistake := parseExpiryConditions(args[2:])
		if mistake != "" {
			return failing(Error(mistake))
		}
		ms, ok := ParseInteger(args[1])
		if !ok {
			return failing(ReplyNotInteger)
		}
		if ms, ok = toMillis(ms, f.unit()); !ok {
			return failing(InvalidExpiry(f.Variant("expire")))
		}
		return Draft{Code: OpExpire, Flags: f | conditions, Names: args[:1], Numbers: []int64{ms}}.Checked()
	}
}

func parseExpiryConditions(args [][]byte) (f Flags, mistake string) {
	for _, arg := range args {
		switch {
		case IsWord(arg, "nx"):
			f |= FlagNX
		case IsWord(arg, "xx"):
			f |= FlagXX
		case IsWord(arg, "gt"):
			f |= FlagGT
		case IsWord(arg, "lt"):
			f |= FlagLT
		default:
			return 0, fmt.Sprintf("ERR Unsupported option %s", excerpt(arg, MaxNameBytes))
		}
	}
	switch {
	case f.Has(FlagNX) && f != FlagNX:
		return 0, "ERR NX and XX, GT or LT options at the same time are not compatible"
	case f.Has(FlagGT) && f.Has(FlagLT):
		return 0, "ERR GT and LT options at the same time are not compatible"
	}
	return f, ""
}

var ReplyLongString = Error(fmt.Sprintf("ERR string exceeds maximum allowed size (%d bytes)", MaxValueBytes))
