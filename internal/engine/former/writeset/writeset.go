// Package writeset keeps the writes of the leader's unfinished entry, counts their size, and can undo those of a command.
package writeset

import (
	"cmp"
	"slices"

	"holdout/internal/engine/arena"
	"holdout/internal/engine/former/overlay"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
)

// Set is the writes of the entry being built, and can take back the latest of them.
// They are the versions at the end of the overlay, above those of the earlier entries.
type Set struct {
	Overlay  overlay.Overlay
	Start    overlay.Position   // the last version before this entry
	records  []overlay.Position // this entry's versions of overlay.KindRecord, but for the implied ones
	replaced []overlay.Position // this entry's large records that the running command has replaced
	Arena    arena.Arena

	Size     int // bounds the encoding of the effects
	free     int // the part of size that does not count towards MaxLogBytes
	Explicit int // bounds the part of size that the log will carry; it counts the writes that were replaced or undone too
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
	latest := c.replace(hashes, len(key), len(value), int(n.Free))
	r := c.Overlay.AppendRecord(hashes, latest, c.Arena.Clone(key), value)
	r.Due, r.Free, r.Implied = int64(due), n.Free, n.Implied
	if !n.Implied {
		c.records, c.Explicit = append(c.records, c.Overlay.Last()), c.Explicit+logentry.EffectOverhead+len(key)+len(value)
	}
}

// TypedFreeBytes is about what the ledger adds to the record of an account or a payment. The log never carries those bytes.
const TypedFreeBytes = 12

// PutTyped is put for a value that the caller fills in. Its record would have so many bytes that count towards MaxLogBytes.
func (c *Set) PutTyped(hashes overlay.Key, kind overlay.Kind, keyBytes, chargedBytes int) *overlay.Version {
	return c.Overlay.Append(hashes, c.replace(hashes, keyBytes, chargedBytes+TypedFreeBytes, TypedFreeBytes), kind)
}

// replace counts a new value for a key in the place of any that it has in this entry. It gives the key's latest version.
func (c *Set) replace(hashes overlay.Key, keyBytes, valueBytes, free int) overlay.Position {
	latest := c.Overlay.Find(hashes)
	if c.Size, c.free = c.Size+valueBytes, c.free+free; latest <= c.Start {
		c.Size += logentry.EffectOverhead + keyBytes
		return latest
	}
	switch v := c.Overlay.At(latest); v.Kind {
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
	return latest
}

// RecordAt gives the record of a version. That of a typed one is encoded anew.
func (c *Set) RecordAt(at overlay.Position) []byte {
	var space [128]byte
	switch v := c.Overlay.At(at); v.Kind {
	case overlay.KindAccount:
		var a money.Account
		c.AccountAt(at, v.Account(), &a)
		return c.Arena.Clone(schema.AppendAccount(space[:0], &a, v.Account().Posting))
	case overlay.KindPayment:
		var d schema.Decision
		d.SetPayment(v.Payment())
		record, _ := d.Append(space[:0])
		return c.Arena.Clone(record)
	}
	return c.Overlay.RecordAt(at).Value
}

// AccountAt fills in a, but for its name, from a version of overlay.KindAccount.
func (c *Set) AccountAt(at overlay.Position, v *overlay.Account, a *money.Account) {
	a.Balances, a.Limits = v.Balances, posting.Limits{}
	if a.Terms = v.Terms; v.HasLimits {
		a.Limits = *c.Overlay.LimitsAt(at)
	}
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
		if v := c.Overlay.At(at); v.Kind != overlay.KindRecord || !v.Replaced() && !schema.IsDeletion(c.Overlay.RecordAt(at).Key, c.RecordAt(at)) {
			return false
		}
	}
	return true
}

// Commit gives up all marks.
func (c *Set) Commit() {
	for _, at := range c.replaced {
		if at <= c.Overlay.Last() && c.Overlay.At(at).Kind == overlay.KindRecord && c.Overlay.At(at).Replaced() { // or else that was undone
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

func (c *Set) EffectAt(at overlay.Position, key []byte, due logclock.Time, implied bool) Ordered {
	e := Ordered{logentry.Effect{Key: key, Value: c.RecordAt(at), Due: due}, at, implied}
	for before := c.Overlay.Before(at); before > c.Start; before = c.Overlay.Before(before) {
		e.first = before
	}
	return e
}

// Effects lists the entry's records, but the implied ones only if they are wanted, and then some more.
func (c *Set) Effects(withImplied bool, more []Ordered) (effects []logentry.Effect, notes []logentry.Note) {
	records := c.records
	if withImplied {
		records = c.allRecords()
	}
	more = slices.Grow(more, len(records))
	for _, at := range records {
		if r := c.Overlay.RecordAt(at); !c.Overlay.At(at).Replaced() {
			more = append(more, c.EffectAt(at, r.Key, logclock.Time(r.Due), r.Implied))
		}
	}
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
