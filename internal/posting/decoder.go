package posting

import (
	"math"

	"holdout/internal/codec"
)

// Decoder reads the postings of a block in order. It allocates nothing, and no input makes it panic.
//
//	var d posting.Decoder
//	for d.Reset(block); d.Next(); {
//		use(&d.Posting)
//	}
//	err := d.Err()
type Decoder struct {
	// Posting is the one that Next has read. Do not change it. Its texts refer to the block, except
	// for its ID, which may refer to the Decoder and is valid only until the next call of Next.
	Posting Posting

	header Header
	left   uint64
	body   []byte
	r      codec.Reader
	asset  Asset
	id     [uuidBytes]byte
}

// Reset starts on a block, and gives its header. The header is zero if it is malformed.
func (d *Decoder) Reset(block []byte) Header {
	r := codec.NewReader(block)
	d.start(readHeader(r), r)
	return d.header
}

// start takes a reader that stands behind a block's header.
func (d *Decoder) start(h Header, r *codec.Reader) {
	d.r, d.header, d.left, d.asset = *r, h, h.Count, Asset{}
	d.body = r.Rest()
	d.Posting = Posting{Cursor: Cursor{h.FirstTime, h.First - 1}}
}

// Err reports whether what has been read of the block was malformed. Once Next has returned false, that is all of the block.
func (d *Decoder) Err() error { return d.r.Err() }

// Next reads a posting. It reports false at the end of the block, or if the posting is malformed.
func (d *Decoder) Next() bool {
	p, r := &d.Posting, &d.r
	if d.left == 0 || r.Err() != nil {
		if r.Len() > 0 || p.Cursor.Time != d.header.LastTime {
			r.Fail()
		}
		return false
	}
	head := r.Byte()
	p.Kind, p.StartsCommand = Kind(head&kindMask), head&headCommand != 0
	if p.Kind == 0 || head >= 2*headOrigin || !p.StartsCommand && (d.left == d.header.Count || head&(headParts|headOrigin) != 0) {
		r.Fail()
	}
	d.left--
	p.Cursor.Number++
	if p.StartsCommand {
		d.readCommand()
		if p.Parts, p.Part = 0, 0; head&headParts != 0 {
			d.readParts()
		}
		if p.Origin = 0; head&headOrigin != 0 {
			if p.Origin = p.Cursor.Number - r.Uint(); p.Origin == 0 || p.Origin >= p.Cursor.Number {
				r.Fail()
			}
		}
	} else if p.Parts != 0 {
		p.Part++
	}
	if head&headAsset != 0 {
		var ok bool
		if d.asset, ok = AssetOf(r.Bytes()); !ok {
			r.Fail()
		}
	}
	if p.Amount = r.Int(); p.Amount < 0 && p.Kind != Open {
		r.Fail()
	}
	if p.Kind.ChangesFrom() {
		d.readSide(&p.From)
	} else {
		p.From = Side{}
	}
	if p.Kind.ChangesTo() {
		d.readSide(&p.To)
	} else {
		p.To = Side{Name: d.readText()}
	}
	return r.Err() == nil
}

// SkipTo reads on to the posting with a number, and reports whether it has found it.
func (d *Decoder) SkipTo(number uint64) bool {
	for d.header.Has(number) && d.Next() {
		if d.Posting.Cursor.Number == number {
			return true
		}
	}
	return false
}

func (d *Decoder) readCommand() {
	p, r := &d.Posting, &d.r
	flags := r.Byte()
	if p.Link = Link(flags & linkMask); p.Link > LinkRefund {
		r.Fail()
	}
	if flags&commandTime != 0 {
		later := r.Uint()
		if later > d.header.LastTime-p.Cursor.Time {
			r.Fail()
		}
		p.Cursor.Time += later
	}
	if flags&commandHex == 0 {
		p.ID = r.Bytes()
	} else if packed := r.Raw(packedIDBytes); packed != nil {
		p.ID = appendUnpackedID(d.id[:0], packed, flags)
	}
	if flags&commandUser != 0 {
		p.User = d.readText()
	}
	if p.Memo = nil; flags&commandMemo != 0 {
		p.Memo = r.Bytes()
	}
	if p.Other = nil; p.Link != NoLink {
		p.Other = r.Bytes()
	}
	if p.Ref = nil; flags&commandRef != 0 {
		if p.Ref = r.Bytes(); len(p.Ref) == 0 || len(p.Ref) > MaxRefBytes {
			r.Fail()
		}
	}
}

func (d *Decoder) readParts() {
	code, part := d.r.Uint(), uint64(1)
	if code&1 != 0 {
		part = d.r.Uint()
	}
	parts := code / 2
	if parts < 2 || parts > math.MaxInt32 || part == 0 || part > parts {
		d.r.Fail()
	}
	d.Posting.Parts, d.Posting.Part = uint32(parts), uint32(part)
}

func (d *Decoder) readSide(s *Side) {
	r := &d.r
	s.Name = d.readText()
	flags := r.Byte()
	s.Available, s.Held = r.Int(), 0
	t := &s.Terms // it is filled in place, since the processor stalls on copying a struct that has just been written
	t.Floor, t.Asset, t.State = 0, d.asset, State(flags&stateMask)
	t.Unlimited, t.Predates, t.OpenedUnlimited = flags&sideUnlimited != 0, flags&sidePredates != 0, flags&sideOpenedSo != 0
	if flags&sideHeld != 0 {
		s.Held = r.Int()
	}
	if flags&sideFloor != 0 {
		t.Floor = r.Int()
	}
	if s.Limits = (Limits{}); flags&sideLimits != 0 {
		r.Raw(uint64(s.Limits.ReadAt(d.body[len(d.body)-r.Len():], 0)))
	}
	if s.Held < 0 {
		r.Fail()
	}
}

func (d *Decoder) readText() []byte {
	before := d.body[:len(d.body)-d.r.Len()]
	code := d.r.Uint()
	if code&1 == 0 {
		return d.r.Raw(code >> 1)
	}
	text, end := spelledAt(before, code>>1)
	if end == 0 {
		d.r.Fail()
	}
	return text
}

// Check decodes all of a block, and gives its header or the reason why it is not one.
func Check(block []byte) (Header, error) {
	var d Decoder
	h := d.Reset(block)
	for d.Next() {
	}
	return h, d.Err()
}
