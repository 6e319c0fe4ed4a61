package engine

import (
	"encoding/binary"

	"holdout/internal/codec"
)

// Command is a checked command, in the very bytes that travel to the leader:
// an opcode, flags, and lists of keys, numbers and values. The keys already
// carry their namespace, so the leader runs it without allocating or copying.
// The zero Command is not valid.
type Command struct{ body []byte }

// opcode says what a command does. The numbers travel: add only at the end.
type opcode uint8

const (
	opConstant opcode = iota + 1 // values: the reply
	opGet
	opMGet
	opExists
	opStrlen
	opType
	opTTL
	opPTTL
	opSet // numbers: milliseconds; values: the value
	opSetNX
	opMSet // values: one for each key
	opMSetNX
	opGetDel
	opDel
	opIncrBy // numbers: the increment
	opExpire // numbers: milliseconds
	opPersist
	opOpen // numbers: the balance
	opBalance
	opTransfer // keys: the id, then from and to for each leg; numbers: the amounts; values: the fingerprint
	opHold     // keys: id, from, to; numbers: the amount, milliseconds or 0; values: the fingerprint
	opCapture  // numbers: the amount, or 0 for all
	opRelease
	opLookup
	opWatch
	opExec // keys: those watched; numbers: since when; values: the commands
	opSweep
)

// flags are a command's options. Their meaning depends on the opcode.
type flags uint8

// Of SET and EXPIRE.
const (
	flagNX flags = 1 << iota
	flagXX
	flagGet
	flagKeepTTL
	flagAbsolute // the milliseconds count from 1970, not from now
	flagGT
	flagLT
	flagSeconds // the client said EXPIRE, not PEXPIRE
)

const (
	flagUnlimited flags = 1 // of OPEN
	flagReadOnly  flags = 1 // of a transaction
)

func (f flags) has(any flags) bool { return f&any != 0 }

// ReadOnly reports whether the command never changes anything, so that Evaluate may answer it.
func (c Command) ReadOnly() bool {
	switch opcode(c.body[0]) {
	case opConstant, opGet, opMGet, opExists, opStrlen, opType, opTTL, opPTTL, opBalance, opLookup, opWatch:
		return true
	case opExec:
		return flags(c.body[1]).has(flagReadOnly)
	}
	return false
}

// RepliesBriefly reports whether the reply is sure to be a number or an error.
func (c Command) RepliesBriefly() bool {
	switch opcode(c.body[0]) {
	case opOpen, opTransfer, opHold, opCapture, opRelease:
		return true
	}
	return false
}

// Size is the length of the command's encoding, give or take a length prefix.
func (c Command) Size() int { return len(c.body) }

// Weight is the number of keys or legs, as counted against MaxWeight.
func (c Command) Weight() int {
	o := c.unpack()
	switch o.code {
	case opTransfer:
		return o.numbers.left
	case opHold:
		return 1
	case opExec:
		weight := 0
		for o.values.left > 0 {
			weight += Command{o.values.bytes()}.Weight()
		}
		return weight
	}
	return o.keys.left
}

// Constant makes a command that does nothing and answers with reply. It holds
// the place, in a transaction, of a command such as PING.
func Constant(reply Reply) Command {
	return draft{code: opConstant, values: [][]byte{appendReply(nil, &reply)}}.pack()
}

// Constant gives the reply of a command that needs no state, such as one with a syntax error.
func (c Command) Constant() (Reply, bool) {
	if opcode(c.body[0]) != opConstant {
		return Reply{}, false
	}
	o := c.unpack()
	return decodeConstant(o.values.bytes())
}

func decodeConstant(data []byte) (Reply, bool) {
	r, budget := codec.NewReader(data), len(data)
	// Two levels are kept for the list of a batch and the list of a transaction.
	reply := readReply(r, maxReplyDepth-1, &budget)
	return reply, r.Finish() == nil
}

// Append appends the encoding of c.
func (c Command) Append(b []byte) []byte { return codec.AppendBytes(b, c.body) }

// ReadCommand decodes what Append wrote, and fails r unless it is safe to run.
// The result aliases the input.
func ReadCommand(r *codec.Reader) Command {
	c := Command{r.Bytes()}
	if !c.valid() {
		r.Fail()
		return Command{}
	}
	return c
}

// draft is a command being put together.
type draft struct {
	code    opcode
	flags   flags
	names   [][]byte // the keys, without their namespaces
	numbers []int64
	values  [][]byte
}

func (d draft) pack() Command {
	size := 2 + 3*3 + binary.MaxVarintLen64*len(d.numbers)
	for _, name := range d.names {
		size += 3 + len(name)
	}
	for _, value := range d.values {
		size += 4 + len(value)
	}
	b := append(make([]byte, 0, size), byte(d.code), byte(d.flags))
	b = codec.AppendUint(b, len(d.names))
	for i, name := range d.names {
		if d.code != opSweep {
			b = append(codec.AppendUint(b, 1+len(name)), d.code.namespace(i))
			b = append(b, name...)
		} else {
			b = codec.AppendBytes(b, name) // nominees have theirs
		}
	}
	b = codec.AppendUint(b, len(d.numbers))
	for _, n := range d.numbers {
		b = codec.AppendInt(b, n)
	}
	b = codec.AppendUint(b, len(d.values))
	for _, value := range d.values {
		b = codec.AppendBytes(b, value)
	}
	return Command{b}
}

// namespace is that of the command's key number i.
func (code opcode) namespace(i int) byte {
	switch code {
	case opOpen, opBalance:
		return NamespaceAccount
	case opTransfer, opHold, opCapture, opRelease, opLookup:
		if i > 0 {
			return NamespaceAccount
		}
		return NamespaceID
	}
	return NamespaceKey
}

// operation is a command opened for reading.
type operation struct {
	code                  opcode
	flags                 flags
	keys, numbers, values list
}

// list is a cursor in one list of a valid command. A copy keeps its place.
type list struct {
	left int
	rest []byte
}

func (l *list) bytes() []byte {
	size, n := binary.Uvarint(l.rest)
	end := n + int(size)
	value := l.rest[n:end:end]
	l.left, l.rest = l.left-1, l.rest[end:]
	return value
}

func (l *list) number() int64 {
	value, n := binary.Varint(l.rest)
	l.left, l.rest = l.left-1, l.rest[n:]
	return value
}

func listAt(b []byte) list {
	count, n := binary.Uvarint(b)
	return list{left: int(count), rest: b[n:]}
}

func (c Command) unpack() operation {
	o := operation{code: opcode(c.body[0]), flags: flags(c.body[1]), keys: listAt(c.body[2:])}
	skip := o.keys
	for skip.left > 0 {
		skip.bytes()
	}
	o.numbers = listAt(skip.rest)
	for skip = o.numbers; skip.left > 0; {
		skip.number()
	}
	o.values = listAt(skip.rest)
	return o
}
