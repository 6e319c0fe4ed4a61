package engine

import (
	"math/bits"

	"holdout/internal/codec"
)

// A command's body is its opcode, its flags, and three counted lists: keys, numbers
// and values. A draft is packed into one, and unpack opens one without copying.

// draft is a command being put together.
type draft struct {
	code    opcode
	flags   flags
	names   [][]byte // the keys, without their namespaces
	numbers []int64
	values  [][]byte
}

// varintBytes is the length of n's encoding.
func varintBytes(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }

// intBytes is the same for a signed number.
func intBytes(n int64) int { return varintBytes(uint64(n<<1 ^ n>>63)) }

func (d draft) pack() Command { return Command{body: d.body()} }

// body leaves little spare room, since a command that waits is counted by its Size.
func (d *draft) body() []byte {
	size := 2 + 3*3
	for _, n := range d.numbers {
		size += intBytes(n)
	}
	for _, name := range d.names {
		size += 3 + len(name)
	}
	for _, value := range d.values {
		size += varintBytes(uint64(len(value))) + len(value)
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
	return b
}

// namespace is that of the command's key number i.
func (code opcode) namespace(i int) byte {
	switch {
	case i < code.ids():
		return NamespaceID
	case code.ofMoney():
		return NamespaceAccount
	case code == opEval:
		return scriptNamespaces[i%len(scriptNamespaces)]
	}
	return NamespaceKey
}

// operation is a command opened for reading.
type operation struct {
	code                  opcode
	flags                 flags
	keys, numbers, values list
}

// memo is that of a HOLD or a POST, if it has one.
func (o *operation) memo() []byte {
	if values := o.values; values.left > 0 {
		return values.bytes()
	}
	return nil
}

// list is a cursor in one list of a valid command. A copy keeps its place.
type list struct {
	left int
	rest []byte
}

// lengthAt reads a count or a length of a valid command, and tells how many bytes that took.
func lengthAt(b []byte) (length, n int) {
	for ; b[n] >= 0x80; n++ {
		length |= int(b[n]&0x7f) << (7 * n & 63)
	}
	return length | int(b[n])<<(7*n&63), n + 1
}

func (l *list) bytes() []byte {
	size, n := lengthAt(l.rest)
	end := n + size
	value := l.rest[n:end:end]
	l.left, l.rest = l.left-1, l.rest[end:]
	return value
}

func (l *list) number() int64 {
	value, n := codec.IntAt(l.rest, 0)
	l.left, l.rest = l.left-1, l.rest[n:]
	return value
}

func listAt(b []byte) list {
	count, n := lengthAt(b)
	return list{left: count, rest: b[n:]}
}

func (c Command) unpack() (o operation) {
	o.open(c.body)
	return o
}

// open fills in o, and so spares the executor the copy that unpack makes.
func (o *operation) open(body []byte) {
	o.code, o.flags, o.keys = opcode(body[0]), flags(body[1]), listAt(body[2:])
	rest := o.keys.rest
	for range o.keys.left {
		size, n := lengthAt(rest)
		rest = rest[n+size:]
	}
	o.numbers = listAt(rest)
	rest = o.numbers.rest
	for left := o.numbers.left; left > 0; rest = rest[1:] {
		if rest[0] < 0x80 {
			left--
		}
	}
	o.values = listAt(rest)
}
