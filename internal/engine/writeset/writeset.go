// Package writeset keeps the writes of the leader's unfinished entry, counts their size, and can undo those of a command.
package writeset

import (
	"cmp"
	"slices"

	"holdout/internal/engine/arena"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/money"
	"holdout/internal/engine/overlay"
	"holdout/internal/engine/schema"
	"holdout/internal/engine/scribe"
	"holdout/internal/posting"
)

// Set is the writes of the entry being built, and can take back the latest of them.
// They are the versions at the end of the overlay, above those of the earlier entries.
type Set struct {
	Overlay  overlay.Overlay
	Start    overlay.Position   // the last version before this entry
	records  []overlay.Position // this entry's versions of overlay.KindRecord, but for the implied ones
	replaced []overlay.Position // this entry's large records that the running command has replaced
	blocks   []draftedBlock     // the versions of overlay.KindBlock
	Arena    arena.Arena

	Size     int // bounds the encoding of the effects
	free     int // the part of size that does not count towards MaxLogBytes
	Explicit int // bounds the part of size that the log will carry; it counts the writes that were replaced or undone too
}

type draftedBlock struct {
	at    overlay.Position
	block *scribe.Block
}

// Mark is a state of changes that RollBack can return to, until the next commit.
type Mark struct {
	last       overlay.Position
	size, free int
}

// Put gives a key a copy of a value. A nil value deletes the key.
func (c *Set) Put(key []byte, hashes overlay.Key, value []byte, due logclock.Time, n logentry.Note) {
	if !n.Lasting && value != nil {
		value = c.Arena.Clone(value)
	}
	c.append(c.Overlay.LinkOf(hashes), overlay.KindRecord, len(key), len(value), int(n.Free))
	r := c.Overlay.SetRecord(c.Arena.Clone(key), value)
	r.Due, r.Free, r.Implied = int64(due), n.Free, n.Implied
	if !n.Implied {
		c.records, c.Explicit = append(c.records, c.Overlay.Last()), c.Explicit+logentry.EffectOverhead+len(key)+len(value)
	}
}

// PutBlock is Put for a block of some weight that may not be encoded yet. No mark may be in use.
func (c *Set) PutBlock(key []byte, hashes overlay.Key, block *scribe.Block, weight int) {
	c.append(c.Overlay.LinkOf(hashes), overlay.KindBlock, len(key), posting.MostBytesPerWeight*weight+posting.MaxHeaderBytes, 0)
	c.Overlay.SetRecord(c.Arena.Clone(key), nil)
	c.Overlay.Expect(weight)
	c.records, c.Explicit = append(c.records, c.Overlay.Last()), c.Explicit+logentry.EffectOverhead+len(key)+weight
	c.blocks = append(c.blocks, draftedBlock{c.Overlay.Last(), block})
}

// CompleteBlocks gives those blocks their values, up to a position.
func (c *Set) CompleteBlocks(upTo overlay.Position) {
	n := 0
	for ; n < len(c.blocks) && c.blocks[n].at <= upTo; n++ {
		c.Overlay.Complete(c.blocks[n].at, c.blocks[n].block.Data())
	}
	c.blocks = slices.Delete(c.blocks, 0, n)
}

// TypedFreeBytes is about what the ledger adds to the record of an account or a payment. The log never carries those bytes.
const TypedFreeBytes = 12

// PutTyped is put for a value that the caller fills in. Its record would have so many bytes that count towards MaxLogBytes.
func (c *Set) PutTyped(link overlay.Link, kind overlay.Kind, keyBytes, chargedBytes int) *overlay.Version {
	return c.append(link, kind, keyBytes, chargedBytes+TypedFreeBytes, TypedFreeBytes)
}

// PutHold is put for the implied record of a hold, as a form and the numbers that it leaves blank. Neither is copied.
func (c *Set) PutHold(link overlay.Link, keyBytes int, form schema.HoldForm, blanks *overlay.Hold) *overlay.Version {
	charged, details := form.Size(blanks)
	v := c.append(link, overlay.KindHold, keyBytes, charged+details, details)
	h := v.Hold()
	*h = *blanks
	h.Bytes, c.Overlay.SetRecord(nil, form.Record).Free = int32(charged+details), int32(details)
	return v
}

// append adds a version, and counts it in the place of any that its key has in this entry.
func (c *Set) append(link overlay.Link, kind overlay.Kind, keyBytes, valueBytes, free int) *overlay.Version {
	v, replaced := c.Overlay.Append(link, kind)
	if c.Size, c.free = c.Size+valueBytes, c.free+free; replaced <= c.Start {
		c.Size += logentry.EffectOverhead + keyBytes
	} else {
		c.uncount(replaced)
	}
	return v
}

func (c *Set) uncount(latest overlay.Position) {
	var valueBytes, free int
	v := c.Overlay.At(latest)
	switch v.Replaced = true; v.Kind {
	case overlay.KindHold:
		valueBytes, free = int(v.Hold().Bytes), int(c.Overlay.RecordAt(latest).Free)
	case overlay.KindAccount:
		valueBytes, free = schema.ChargedAccountBytes(&v.Account().Balances)+TypedFreeBytes, TypedFreeBytes
	case overlay.KindPayment:
		valueBytes, free = schema.ChargedPaymentBytes(v.Payment().Result, v.Payment().ForgetAt)+TypedFreeBytes, TypedFreeBytes
	default:
		r := c.Overlay.RecordAt(latest)
		if valueBytes, free = len(r.Value), int(r.Free); valueBytes > arena.LargestShared {
			c.replaced = append(c.replaced, latest)
		}
	}
	c.Size, c.free = c.Size-valueBytes, c.free-free
}

// RecordAt gives the record of a version. That of a typed one is encoded anew.
func (c *Set) RecordAt(at overlay.Position) []byte {
	var space [128]byte
	switch v := c.Overlay.At(at); v.Kind {
	case overlay.KindAccount:
		var a money.Account
		c.TypedAccountAt(at, &a)
		return c.Arena.Clone(schema.AppendAccount(space[:0], &a, v.Account().Posting))
	case overlay.KindPayment:
		var d schema.Decision
		d.SetPayment(v.Payment())
		record, _ := d.Append(space[:0])
		return c.Arena.Clone(record)
	case overlay.KindHold:
		return c.Arena.Clone(schema.AppendHold(space[:0], c.Overlay.RecordAt(at).Value, v.Hold()))
	case overlay.KindBlock:
		c.CompleteBlocks(at)
	}
	return c.Overlay.RecordAt(at).Value
}

// TypedAccountAt reports whether a version is of overlay.KindAccount, and then fills in a, but for its name.
func (c *Set) TypedAccountAt(at overlay.Position, a *money.Account) bool {
	version := c.Overlay.At(at)
	if version.Kind != overlay.KindAccount {
		return false
	}
	v := version.Account()
	a.Balances = v.Balances
	a.Terms = v.Terms
	if a.Limits = (posting.Limits{}); v.HasLimits {
		a.Limits = *c.Overlay.LimitsAt(at)
	}
	return true
}

// Charged is the size that has been added since a mark, as far as it counts towards MaxLogBytes.
func (c *Set) Charged(since *Mark) int { return c.Size - since.size - (c.free - since.free) }

func (c *Set) Save(m *Mark) { m.last, m.size, m.free = c.Overlay.Last(), c.Size, c.free }

func (c *Set) RollBack(to Mark) {
	c.Overlay.TakeBack(to.last)
	kept, _ := slices.BinarySearch(c.records, to.last+1)
	c.records, c.Size, c.free = c.records[:kept], to.size, to.free
}

func (c *Set) OnlyDeletionsSince(from Mark) bool {
	for at := from.last + 1; at <= c.Overlay.Last(); at++ {
		if v := c.Overlay.At(at); v.Kind != overlay.KindRecord || !c.Overlay.At(at).Replaced && !schema.IsDeletion(c.Overlay.RecordAt(at).Key, c.RecordAt(at)) {
			return false
		}
	}
	return true
}

// Commit gives up all marks.
func (c *Set) Commit() {
	for _, at := range c.replaced {
		if at <= c.Overlay.Last() && c.Overlay.At(at).Kind == overlay.KindRecord && c.Overlay.At(at).Replaced { // or else that was undone
			c.Overlay.Release(at)
		}
	}
	c.replaced = c.replaced[:0]
}

// Ordered is an effect with the position of the entry's first write of its key. An entry has its effects in the order of those.
type Ordered struct {
	logentry.Effect
	first   overlay.Position
	implied bool
}

// EffectAt leaves out the value of a block that has not been completed.
func (c *Set) EffectAt(at overlay.Position, key []byte, due logclock.Time, implied bool) Ordered {
	e := Ordered{logentry.Effect{Key: key, Due: due}, at, implied}
	if c.Overlay.At(at).Kind != overlay.KindBlock {
		e.Value = c.RecordAt(at)
	}
	for before := c.Overlay.Before(at); before > c.Start; before = c.Overlay.Before(before) {
		e.first = before
	}
	return e
}

// Effects lists all the entry's records, and then some more.
func (c *Set) Effects(more []Ordered) ([]logentry.Effect, []logentry.Note) {
	c.CompleteBlocks(c.Overlay.Last())
	return InOrder(c.list(c.allRecords(), more))
}

// Logged lists the entry's records that are not implied. The result does not refer to c.
func (c *Set) Logged() []Ordered { return c.list(c.records, nil) }

func (c *Set) list(records []overlay.Position, more []Ordered) []Ordered {
	more = slices.Grow(more, len(records))
	c.Overlay.PrefetchVersions(records)
	for _, at := range records {
		if r := c.Overlay.RecordAt(at); !c.Overlay.At(at).Replaced {
			more = append(more, c.EffectAt(at, r.Key, logclock.Time(r.Due), r.Implied))
		}
	}
	return more
}

// InOrder sorts effects as an entry has them.
func InOrder(more []Ordered) (effects []logentry.Effect, notes []logentry.Note) {
	if len(more) == 0 {
		return nil, nil
	}
	slices.SortFunc(more, func(a, b Ordered) int { return cmp.Compare(a.first, b.first) })
	effects, notes = make([]logentry.Effect, len(more)), make([]logentry.Note, len(more))
	for i := range more {
		effects[i], notes[i].Implied = more[i].Effect, more[i].implied
	}
	return effects, notes
}

// allRecords lists all of this entry's versions of overlay.KindRecord.
func (c *Set) allRecords() (records []overlay.Position) {
	for at := c.Start + 1; at <= c.Overlay.Last(); at++ {
		if c.Overlay.At(at).Kind == overlay.KindRecord {
			records = append(records, at)
		}
	}
	return records
}

// EndEntry begins the next entry.
func (c *Set) EndEntry() {
	c.Commit()
	c.Start, c.records, c.Size, c.free, c.Explicit = c.Overlay.Last(), c.records[:0], 0, 0, 0
}
