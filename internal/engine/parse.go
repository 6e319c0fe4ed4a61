package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
)

// Spec describes a command as Redis's COMMAND does.
type Spec struct {
	Name     string // in lower case
	Arity    int    // the number of arguments with the name; -n for at least n
	ReadOnly bool
	// Where the client keys are among the arguments. LastKey -1 is the last
	// argument. All are zero for money commands, which touch no key.
	FirstKey, LastKey, KeyStep int

	parse parser
}

// parser gets the arguments after the name, in a number that fits the arity.
type parser func(args [][]byte) (Command, error)

// specs is searched in order, so the commands of a payment come first.
var specs = []Spec{
	{"transfer", -5, false, 0, 0, 0, parseTransfer},
	{"post", -6, false, 0, 0, 0, parsePost},
	{"balance", -2, true, 0, 0, 0, namesOnly(opBalance)},
	{"hold", -5, false, 0, 0, 0, parseHold},
	{"capture", -2, false, 0, 0, 0, parseCapture},
	{"release", 2, false, 0, 0, 0, namesOnly(opRelease)},
	{"lookup", 2, true, 0, 0, 0, namesOnly(opLookup)},
	{"open", -3, false, 0, 0, 0, parseOpen},
	{"adjust", -4, false, 0, 0, 0, parseAdjust},
	{"alter", -3, false, 0, 0, 0, parseAlter},
	{"account", 2, true, 0, 0, 0, namesOnly(opAccount)},

	{"get", 2, true, 1, 1, 1, namesOnly(opGet)},
	{"set", -3, false, 1, 1, 1, parseSet},
	{"mget", -2, true, 1, -1, 1, namesOnly(opMGet)},
	{"mset", -3, false, 1, -1, 2, pairs(opMSet, "mset")},
	{"setnx", 3, false, 1, 1, 1, pairs(opSetNX, "setnx")},
	{"msetnx", -3, false, 1, -1, 2, pairs(opMSetNX, "msetnx")},
	{"setex", 4, false, 1, 1, 1, setWithLifetime(flagSeconds)},
	{"psetex", 4, false, 1, 1, 1, setWithLifetime(0)},
	{"getset", 3, false, 1, 1, 1, parseGetSet},
	{"getex", -2, false, 1, 1, 1, parseGetEx},
	{"getdel", 2, false, 1, 1, 1, namesOnly(opGetDel)},
	{"strlen", 2, true, 1, 1, 1, namesOnly(opStrlen)},
	{"append", 3, false, 1, 1, 1, pairs(opAppend, "append")},
	{"setrange", 4, false, 1, 1, 1, parseSetRange},
	{"getrange", 4, true, 1, 1, 1, parseGetRange},
	{"substr", 4, true, 1, 1, 1, parseGetRange},
	{"incr", 2, false, 1, 1, 1, increment(+1)},
	{"decr", 2, false, 1, 1, 1, increment(-1)},
	{"incrby", 3, false, 1, 1, 1, increment(+1)},
	{"decrby", 3, false, 1, 1, 1, increment(-1)},
	{"incrbyfloat", 3, false, 1, 1, 1, pairs(opIncrByFloat, "incrbyfloat")},

	{"exists", -2, true, 1, -1, 1, namesOnly(opExists)},
	{"touch", -2, true, 1, -1, 1, namesOnly(opExists)},
	{"type", 2, true, 1, 1, 1, namesOnly(opType)},
	{"del", -2, false, 1, -1, 1, namesOnly(opDel)},
	{"unlink", -2, false, 1, -1, 1, namesOnly(opDel)},
	{"rename", 3, false, 1, 2, 1, namesOnly(opRename)},
	{"renamenx", 3, false, 1, 2, 1, flagged(opRename, flagNX)},
	{"copy", -3, false, 1, 2, 1, parseCopy},
	{"watch", -2, true, 1, -1, 1, namesOnly(opWatch)},

	{"expire", -3, false, 1, 1, 1, expiry(flagSeconds)},
	{"pexpire", -3, false, 1, 1, 1, expiry(0)},
	{"expireat", -3, false, 1, 1, 1, expiry(flagSeconds | flagAbsolute)},
	{"pexpireat", -3, false, 1, 1, 1, expiry(flagAbsolute)},
	{"persist", 2, false, 1, 1, 1, namesOnly(opPersist)},
	{"ttl", 2, true, 1, 1, 1, namesOnly(opTTL)},
	{"pttl", 2, true, 1, 1, 1, namesOnly(opPTTL)},
	{"expiretime", 2, true, 1, 1, 1, flagged(opTTL, flagAbsolute)},
	{"pexpiretime", 2, true, 1, 1, 1, flagged(opPTTL, flagAbsolute)},
	{"time", 1, true, 0, 0, 0, namesOnly(opTime)},
}

// Specs lists the commands that Parse knows.
func Specs() []Spec { return slices.Clone(specs) }

// Parse checks a command, given as its name and arguments, and copies them.
//
// An error is one that Redis reports when it queues a command, and which so
// dooms a MULTI: an unknown name, a wrong arity, or (ours) a size limit. Its
// text is the reply. Redis finds all other mistakes only when the command runs,
// so those give a Constant command whose reply is the error.
//
// WATCH gives a read whose reply is for WatchOf.
func Parse(args [][]byte) (Command, error) {
	if len(args) == 0 {
		return Command{}, errors.New("ERR empty command")
	}
	for i := range specs {
		spec := &specs[i]
		if !is(args[0], spec.Name) {
			continue
		}
		if !FitsArity(len(args), spec.Arity) {
			return Command{}, WrongArity(spec.Name)
		}
		return spec.parse(args[1:])
	}
	return Command{}, unknownCommand(args)
}

// FitsArity reports whether a command may have so many arguments, with its name. See Spec.Arity.
func FitsArity(count, arity int) bool { return count == arity || arity < 0 && count >= -arity }

// WrongArity is Redis's error for a command with too few or too many arguments.
func WrongArity(name string) error {
	return fmt.Errorf(wrongArity+" for '%s' command", name)
}

const wrongArity = "ERR wrong number of arguments"

func unknownCommand(args [][]byte) error {
	const quoteBytes = 128
	var quoted []byte
	for _, arg := range args[1:] {
		if len(quoted) >= quoteBytes {
			break
		}
		quoted = fmt.Appendf(quoted, "'%s' ", excerpt(arg, quoteBytes-len(quoted)))
	}
	text := fmt.Sprintf("ERR unknown command '%s', with args beginning with: %s", excerpt(args[0], quoteBytes), quoted)
	return errors.New(lineBreaks.Replace(text))
}

// excerpt is what Redis quotes of an argument: up to limit bytes, and up to a NUL.
func excerpt(arg []byte, limit int) []byte {
	arg, _, _ = bytes.Cut(arg[:min(len(arg), limit)], []byte{0})
	return arg
}

var (
	errLongName  = fmt.Errorf("ERR keys, accounts and ids may be up to %d bytes", MaxNameBytes)
	errLongValue = fmt.Errorf("ERR values may be up to %d bytes", MaxValueBytes)
	// ErrTooHeavy refuses a command or a transaction above MaxWeight.
	ErrTooHeavy = fmt.Errorf("ERR a command or MULTI may have up to %d keys or legs: split it", MaxWeight)
	// ErrTooLarge refuses a transaction above MaxBytes.
	ErrTooLarge = fmt.Errorf("ERR a command or MULTI may have up to %d bytes in all: split it", MaxBytes)
)

// checked packs a client's command, if it is within the limits.
func (d draft) checked() (Command, error) {
	body, err := d.checkedBody()
	return Command{body: body}, err
}

// checkedBody is checked for a caller that would rather not copy the draft and the command.
func (d *draft) checkedBody() ([]byte, error) {
	weight, carried := len(d.names), 0
	switch {
	case d.code.hasLegs():
		weight = len(d.numbers)
	case d.code == opEval:
		weight /= len(scriptNamespaces)
	}
	if weight > MaxWeight {
		return nil, ErrTooHeavy
	}
	for _, name := range d.names {
		if len(name) > MaxNameBytes {
			return nil, errLongName
		}
	}
	for _, value := range d.values {
		if carried += len(value); len(value) > MaxValueBytes {
			return nil, errLongValue
		}
	}
	if carried > MaxLogBytes {
		return nil, ErrTooCostly
	}
	return d.body(), nil
}

// failing is the result of parsing a command that will fail when it runs.
func failing(reply Reply) (Command, error) { return Constant(reply), nil }

func namesOnly(code opcode) parser { return flagged(code, 0) }

func flagged(code opcode, f flags) parser {
	return func(args [][]byte) (Command, error) { return draft{code: code, flags: f, names: args}.checked() }
}

// is reports whether arg is the lower-case word, in any ASCII case.
func is(arg []byte, word string) bool {
	if len(arg) != len(word) {
		return false
	}
	for i, c := range arg {
		if c|0x20 != word[i] {
			return false
		}
	}
	return true
}

// parseInteger accepts what Redis does: only the shortest decimal form of an int64.
func parseInteger(text []byte) (int64, bool) {
	digits, negative := bytes.CutPrefix(text, []byte("-"))
	const maxDigits = 19 // no more can be an int64, and so many fit a uint64
	if len(digits) == 0 || len(digits) > maxDigits || digits[0] == '0' && len(text) > 1 {
		return 0, false
	}
	var n uint64
	for _, c := range digits {
		if c < '0' || c > '9' {
			return 0, false
		}
		n = n*10 + uint64(c-'0')
	}
	if negative {
		return -int64(n), n <= -math.MinInt64
	}
	return int64(n), n <= math.MaxInt64
}
