package posting

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"holdout/internal/codec"
)

// Encoder builds one block after another. The zero value is ready.
type Encoder struct {
	body []byte // the block, without its header
	encoderState
	previous uint64 // the next block's PreviousTime

	// Where texts were last spelled out in body. These are only hints, which are checked against body before
	// use, so taking postings back need not touch them. A short text may be forgotten, and is then spelled out again.
	short [1 << shortTextBits]hint
	long  map[uint64]uint32 // by hash
}

const (
	shortTextBits  = 8
	shortTextBytes = 40
)

var hashSeed = maphash.MakeSeed()

// hint is the offset at which a text was spelled out, and enough of its hash to pass over most other texts unread.
type hint struct{ offset, check uint32 }

// encoderState is what the encoding of the next posting depends on.
type encoderState struct {
	header Header
	asset  Asset
	user   span
}

// span is a place in an Encoder's body.
type span struct{ from, to uint32 }

// Savepoint is a state of the unfinished block, to which RollBack can return until the next Finish.
type Savepoint struct {
	size int
	encoderState
}

// Follow sets the PreviousTime of the next block that is begun. Finish does the same, for a block that follows its own.
func (e *Encoder) Follow(previousTime uint64) { e.previous = previousTime }

// Save notes the present state.
func (e *Encoder) Save(s *Savepoint) { s.size, s.encoderState = len(e.body), e.encoderState }

// RollBack takes back the postings that were added since a Save.
func (e *Encoder) RollBack(to Savepoint) { e.body, e.encoderState = e.body[:to.size], to.encoderState }

// Header is that of the unfinished block. Its Count is zero if the block is empty.
func (e *Encoder) Header() Header { return e.header }

// First is the number of the unfinished block's first posting, or zero if it is empty.
func (e *Encoder) First() uint64 { return e.header.First }

// Size is the length of the unfinished block without its header.
func (e *Encoder) Size() int { return len(e.body) }

// A weight is about the length of an encoding, and is known without making it. So the executor can end a block that is not encoded yet.

// MostBytesPerWeight bounds the encoding of postings by their weights, together with those of their commands.
const MostBytesPerWeight = 3

// Weight is that of what a command's first posting has more than the others.
func (c *Command) Weight() int {
	weight := 8 + len(c.ID) + (len(c.User)+2)/3 + len(c.Memo) + len(c.Ref)
	if packID(new([packedIDBytes]byte), c.ID) != 0 {
		weight -= len(c.ID) - packedIDBytes
	}
	if c.Link != NoLink {
		weight += len(c.Other)
	}
	return weight
}

// Weight leaves out that of the posting's Command.
func (p *Posting) Weight() int {
	weight := 5 + (int(p.Asset().length)+2)/3 + len(p.To.Name)
	if p.Kind.ChangesFrom() {
		weight += len(p.From.Name) + p.From.weight()
	}
	if p.Kind.ChangesTo() {
		weight += p.To.weight()
	}
	return weight
}

func (s *Side) weight() int {
	weight := 5
	if s.Held != 0 {
		weight += 3
	}
	if s.Terms.Floor != 0 {
		weight += 4
	}
	if s.Limits.Any() {
		weight += 22
	}
	return weight
}

// Add appends a posting, which must follow the previous one of the block. The first posting of a block
// must start a command. For one that does not, the Command and the time are those of the previous posting, and its Part is the next.
func (e *Encoder) Add(p *Posting) {
	h := &e.header
	if h.Count == 0 {
		*h = Header{First: p.Cursor.Number, FirstTime: p.Cursor.Time, LastTime: p.Cursor.Time, PreviousTime: min(e.previous, p.Cursor.Time)}
	}
	if p.Cursor.Number != h.First+h.Count || p.Cursor.Time < h.LastTime || h.Count == 0 && !p.StartsCommand {
		panic(fmt.Sprintf("posting: %v cannot follow in the block %+v", p.Cursor, *h))
	}
	h.Count++
	head := len(e.body)
	if cap(e.body)-head < BlockBytes {
		e.body = slices.Grow(e.body, max(head, 2*BlockBytes)) // append would grow a large block by only a quarter
	}
	b := append(e.body, byte(p.Kind))
	if p.StartsCommand {
		b[head] |= headCommand
		if b = e.appendCommand(b, p); p.Parts != 0 {
			b[head] |= headParts
			b = appendParts(b, p)
		}
		if p.Origin != 0 {
			b[head] |= headOrigin
			b = codec.AppendUint(b, p.Cursor.Number-p.Origin)
		}
	}
	if asset := p.Asset(); *asset != e.asset {
		b[head] |= headAsset
		b, e.asset = codec.AppendBytes(b, asset.Bytes()), *asset
	}
	b = codec.AppendInt(b, p.Amount)
	if p.Kind.ChangesFrom() {
		b, _ = e.appendText(b, p.From.Name)
		b = appendSide(b, &p.From)
	}
	if b, _ = e.appendText(b, p.To.Name); p.Kind.ChangesTo() {
		b = appendSide(b, &p.To)
	}
	e.body = b
}

func (e *Encoder) appendCommand(b []byte, p *Posting) []byte {
	var packed [packedIDBytes]byte
	at, flags := len(b), byte(p.Link)|packID(&packed, p.ID)
	b = append(b, 0)
	if p.Cursor.Time != e.header.LastTime {
		flags |= commandTime
		b, e.header.LastTime = codec.AppendUint(b, p.Cursor.Time-e.header.LastTime), p.Cursor.Time
	}
	if flags&commandHex != 0 {
		b = append(b, packed[:]...)
	} else {
		b = codec.AppendBytes(b, p.ID)
	}
	if string(p.User) != string(b[e.user.from:e.user.to]) {
		flags |= commandUser
		b, e.user = e.appendText(b, p.User)
	}
	if len(p.Memo) > 0 {
		flags |= commandMemo
		b = codec.AppendBytes(b, p.Memo)
	}
	if p.Link != NoLink {
		b = codec.AppendBytes(b, p.Other)
	}
	if len(p.Ref) > 0 {
		flags |= commandRef
		b = codec.AppendBytes(b, p.Ref)
	}
	b[at] = flags
	return b
}

// appendParts takes one byte in the log. Only a store, which sends some of a command's postings in a block of their own, begins with a later part.
func appendParts(b []byte, p *Posting) []byte {
	if p.Part <= 1 {
		return codec.AppendUint(b, 2*uint64(p.Parts))
	}
	return codec.AppendUint(codec.AppendUint(b, 2*uint64(p.Parts)+1), p.Part)
}

func appendSide(b []byte, s *Side) []byte {
	at, flags := len(b), byte(s.Terms.State)
	b = codec.AppendInt(append(b, 0), s.Available)
	if s.Terms.Unlimited {
		flags |= sideUnlimited
	}
	if s.Terms.Predates {
		flags |= sidePredates
	}
	if s.Terms.OpenedUnlimited {
		flags |= sideOpenedSo
	}
	if s.Held != 0 {
		b, flags = codec.AppendInt(b, s.Held), flags|sideHeld
	}
	if s.Terms.Floor != 0 {
		b, flags = codec.AppendInt(b, s.Terms.Floor), flags|sideFloor
	}
	if s.Limits.Any() {
		b, flags = s.Limits.Append(b), flags|sideLimits
	}
	b[at] = flags
	return b
}

// appendText spells out a text or refers to it, and tells where its bytes are.
func (e *Encoder) appendText(b, text []byte) ([]byte, span) {
	var offset uint32
	var hinted bool
	var slot *hint
	var hash uint64
	if len(text) <= shortTextBytes {
		hash = shortHash(text)
		slot = &e.short[hash>>(64-shortTextBits)]
		offset, hinted = slot.offset, slot.check == uint32(hash>>24)
	} else {
		hash = maphash.Bytes(hashSeed, text)
		offset, hinted = e.long[hash]
	}
	if hinted {
		// A hint must lie in the finished postings, which e.body still ends with. The flags of this one are yet to be filled in.
		if earlier, end := spelledAt(e.body, uint64(offset)); end > 0 && string(earlier) == string(text) {
			return codec.AppendUint(b, offset<<1|1), span{uint32(end - len(text)), uint32(end)}
		}
	}
	if slot != nil {
		*slot = hint{uint32(len(b)), uint32(hash >> 24)}
	} else if e.long == nil {
		e.long = map[uint64]uint32{hash: uint32(len(b))}
	} else {
		e.long[hash] = uint32(len(b))
	}
	b = append(codec.AppendUint(b, len(text)<<1), text...)
	return b, span{uint32(len(b) - len(text)), uint32(len(b))}
}

// shortHash may be weak, because a collision costs only a few bytes.
func shortHash(text []byte) uint64 {
	var bits uint64
	if len(text) >= 8 {
		bits = binary.LittleEndian.Uint64(text[len(text)-8:]) + 31*binary.LittleEndian.Uint64(text)
	} else {
		for _, c := range text {
			bits = bits<<8 | uint64(c)
		}
	}
	return (bits ^ bits>>32) * 0x9e3779b97f4a7c15
}

// spelledAt gives the text that is spelled out at an offset of body, and where it ends. The end is zero if there is none.
func spelledAt(body []byte, offset uint64) (text []byte, end int) {
	if offset >= uint64(len(body)) {
		return nil, 0
	}
	code, n := binary.Uvarint(body[offset:])
	start := int(offset) + n
	if n <= 0 || code&1 != 0 || code>>1 > uint64(len(body)-start) {
		return nil, 0
	}
	end = start + int(code>>1)
	return body[start:end:end], end
}

// MaxHeaderBytes bounds the encoding of a Header.
const MaxHeaderBytes = 5 * binary.MaxVarintLen64

// Block gives a copy of the unfinished block, which must not be empty.
func (e *Encoder) Block() []byte {
	return append(e.header.append(make([]byte, 0, MaxHeaderBytes+len(e.body))), e.body...)
}

// Decode starts a decoder on the unfinished block, without copying it. What the decoder reads is valid until the encoder is used again.
func (e *Encoder) Decode(d *Decoder) { d.start(e.header, codec.NewReader(e.body)) }

// Finish gives the block, which must not be empty, and begins the next.
func (e *Encoder) Finish() []byte {
	block := e.Block()
	e.previous = e.header.LastTime
	e.body, e.encoderState, e.long = e.body[:0], encoderState{}, nil
	clear(e.short[:]) // or a block's bytes could depend on which encoder made it
	if cap(e.body) > 16*BlockBytes {
		e.body = nil
	}
	return block
}
