package command

import (
	"math/bits"

	"holdout/internal/codec"
)

// A command's body is its opcode, its flags, and three counted lists: keys, numbers
// and values. A draft is packed into one, and unpack opens one without copying.

// Draft is a command being put together.
type Draft struct {
	Code    Opcode
	Flags   Flags
	Names   [][]byte // the keys, without their namespaces
	Numbers []int64
	Values  [][]byte
}

// varintBytes is the length of n's encoding.
func varintBytes(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }

// IntBytes is the same for a signed number.
func IntBytes(n int64) int { return varintBytes(uint64(n<<1 ^ n>>63)) }

func (d Draft) Pack() Command { return Command{Body: d.body()} }

// Body leaves little spare room, since a command that waits is counted by its Size.
func (d *Draft) body() []byte {
	size := 2 + 3*3
	for _, n := range d.Numbers {
		size += IntBytes(n)
	}
	for _, name := range d.Names {
		size += 3 + len(name)
	}
	for _, value := range d.Values {
		size += varintBytes(uint64(len(value))) + len(value)
	}
	b := append(make([]byte, 0, size), byte(d.Code), byte(d.Flags))
	b = codec.AppendUint(b, len(d.Names))
	for i, name := range d.Names {
		if d.Code != OpSweep {
			b = append(codec.AppendUint(b, 1+len(name)), d.Code.namespace(i))
			b = append(b, name...)
		} else {
			b = codec.AppendBytes(b, name) // nominees have theirs
		}
	}
	b = codec.AppendUint(b, len(d.Numbers))
	for _, n := range d.Numbers {
		b = codec.AppendInt(b, n)
	}
	b = codec.AppendUint(b, len(d.Values))
	for _, value := range d.Values {
		b = codec.AppendBytes(b, value)
	}
	return b
}

// namespace is that of the command's key number i.
func (code Opcode) namespace(i int) byte {
	switch {
	case i < code.Ids():
		return NamespaceID
	case code.OfMoney():
		return NamespaceAccount
	case code == OpEval:
		return ScriptNamespaces[i%len(ScriptNamespaces)]
	}
	return NamespaceKey
}

// Operation is a command opened for reading.
type Operation struct {
	Code                  Opcode
	Flags                 Flags
	Keys, Numbers, Values List
}

// Memo is that of a HOLD, a POST or an ALTER, if it has one.
func (o *Operation) Memo() []byte {
	values, flags := o.Values, o.Flags
	if o.Code == OpAlter { // it has no other value, and its flags mean other things
		flags = 0
	}
	if flags.Has(FlagRef) {
		values.Bytes()
	}
	if values.Left > 1 || values.Left == 1 && !flags.Has(FlagAt) {
		return values.Bytes()
	}
	return nil
}

// Ref is that of a HOLD or a POST, if it has one.
func (o *Operation) Ref() []byte {
	if values := o.Values; o.Flags.Has(FlagRef) {
		return values.Bytes()
	}
	return nil
}

// RefEnd is where that reference ends, in the body that was opened.
func (o *Operation) RefEnd(body []byte) int {
	values := o.Values
	values.Bytes()
	return len(body) - len(values.rest)
}

// List is a cursor in one list of a valid command. A copy keeps its place.
type List struct {
	Left int
	rest []byte
}

// lengthAt reads a count or a length of a valid command, and tells how many bytes that took.
func lengthAt(b []byte) (length, n int) {
	for ; b[n] >= 0x80; n++ {
		length |= int(b[n]&0x7f) << (7 * n & 63)
	}
	return length | int(b[n])<<(7*n&63), n + 1
}

func (l *List) Bytes() []byte {
	size, n := lengthAt(l.rest)
	end := n + size
	value := l.rest[n:end:end]
	l.Left, l.rest = l.Left-1, l.rest[end:]
	return value
}

func (l *List) Number() int64 {
	value, n := codec.IntAt(l.rest, 0)
	l.Left, l.rest = l.Left-1, l.rest[n:]
	return value
}

func ListAt(b []byte) List {
	count, n := lengthAt(b)
	return List{Left: count, rest: b[n:]}
}

func (c Command) Unpack() (o Operation) {
	o.Open(c.Body)
	return o
}

// Open fills in o, and so spares the executor the copy that unpack makes.
func (o *Operation) Open(body []byte) {
	o.Code, o.Flags, o.Keys = Opcode(body[0]), Flags(body[1]), ListAt(body[2:])
	rest := o.Keys.rest
	for range o.Keys.Left {
		size, n := lengthAt(rest)
		rest = rest[n+size:]
	}
	o.Numbers = ListAt(rest)
	rest = o.Numbers.rest
	for left := o.Numbers.Left; left > 0; rest = rest[1:] {
		if rest[0] < 0x80 {
			left--
		}
	}
	o.Values = ListAt(rest)
}
