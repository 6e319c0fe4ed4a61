package posting

import (
	"encoding/binary"
	"math"

	"holdout/internal/codec"
)

// The layout of a block. Numbers are varints, and parts in brackets are there if a flag says so.
//
//	block   = first number, count, first time, last time - first time, first time - previous time, posting...
//	posting = head, [command], [parts], [number - origin], [asset], amount, [side of from], to's name or side
//	command = flags, [time - the previous command's], id, [user], [memo], [other id], [ref]
//	parts   = twice their number; or one more than that, and this posting's part if it is not the first
//	side    = name, flags, available, [held], [floor], [limits]
//
// An asset or a user that is left out is that of the previous posting. A name or a user is either
// spelled out, or refers to the offset at which the block has spelled it out before.

// The bits of a posting's head, above its Kind. One is free.
const (
	kindMask    = 7
	headCommand = 1 << 3
	headAsset   = 1 << 4
	headParts   = 1 << 5 // only with headCommand, and since format.Fifth
	headOrigin  = 1 << 6 // likewise
)

// The bits of a command's flags.
const (
	linkMask    = 3
	commandHex  = 1 << 2 // the id is 32 hexadecimal digits in lower case, packed into 16 bytes
	commandUUID = 1 << 3 // with commandHex: the digits have the four hyphens of a UUID between them
	commandTime = 1 << 4
	commandUser = 1 << 5
	commandMemo = 1 << 6
	commandRef  = 1 << 7 // since format.Fifth
)

// The bits of a side's flags, above its State.
const (
	stateMask     = 3
	sideUnlimited = 1 << 2
	sidePredates  = 1 << 3
	sideHeld      = 1 << 4
	sideFloor     = 1 << 5
	sideOpenedSo  = 1 << 6 // Terms.OpenedUnlimited
	sideLimits    = 1 << 7 // since format.Fifth
)

// BlockBytes is the usual size of a block. The executor ends one that has reached BlockWeight, as soon as a client's command has ended.
// One large command, MULTI or script makes a larger block, of tens of MiB at the very worst.
const (
	BlockBytes  = 4 << 10
	BlockWeight = BlockBytes * 9 / 8
)

// Header says which postings a block has.
type Header struct {
	First, Count        uint64 // Count is at least 1
	FirstTime, LastTime uint64
	// PreviousTime is that of the posting before the block, or zero if there is none. It tells whether a cursor lies before a posting that is no longer kept.
	PreviousTime uint64
}

// Last is the cursor of the block's last posting.
func (h Header) Last() Cursor { return Cursor{h.LastTime, h.First + h.Count - 1} }

// Has reports whether the block has the posting with a number.
func (h Header) Has(number uint64) bool { return number-h.First < h.Count }

// ReadHeader decodes the start of a block, in constant time.
func ReadHeader(block []byte) (Header, error) {
	r := codec.NewReader(block)
	h := readHeader(r)
	return h, r.Err()
}

func readHeader(r *codec.Reader) Header {
	h := Header{First: r.Uint(), Count: uint64(r.Count()), FirstTime: r.Uint()}
	h.LastTime, h.PreviousTime = h.FirstTime+r.Uint(), h.FirstTime-r.Uint()
	if h.First == 0 || h.First > math.MaxInt64 || h.Count == 0 || h.LastTime < h.FirstTime || h.PreviousTime > h.FirstTime {
		r.Fail()
		return Header{}
	}
	return h
}

func (h Header) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, h.First), h.Count)
	b = codec.AppendUint(codec.AppendUint(b, h.FirstTime), h.LastTime-h.FirstTime)
	return codec.AppendUint(b, h.FirstTime-h.PreviousTime)
}

// Namespace is the first byte of a block's key. A block is stored, fed and fetched
// like any other record, under a key that is made of the number of its first posting.
const Namespace = 'p'

// KeyBytes is the length of a block's key.
const KeyBytes = 1 + 8

// AppendKey appends the key of the block that begins with the posting of a number. Keys sort as their numbers do.
func AppendKey(b []byte, first uint64) []byte {
	return binary.BigEndian.AppendUint64(append(b, Namespace), first)
}

// ParseKey gives the number in a block's key, and reports false for any other key.
func ParseKey(key []byte) (first uint64, ok bool) {
	if len(key) != KeyBytes || key[0] != Namespace {
		return 0, false
	}
	return binary.BigEndian.Uint64(key[1:]), true
}
