package engine

import (
	"cmp"
	"slices"

	"holdout/internal/engine/money"
	"holdout/internal/engine/overlay"
	"holdout/internal/posting"
)

// changes is the writes of the entry being built, and can take back the latest of them.
// They are the versions at the end of the overlay, above those of the earlier entries.
type changes struct {
	overlay  overlay.Overlay
	start    overlay.Position   // the last version before this entry
	records  []overlay.Position // this entry's versions of overlay.KindRecord, but for the implied ones
	replaced []overlay.Position // this entry's large records that the running command has replaced
	arena    arena

	size     int // bounds the encoding of the effects
	free     int // the part of size that does not count towards MaxLogBytes
	explicit int // bounds the part of size that the log will carry; it counts the writes that were replaced or undone too
}

// note is what the executor knows of an effect besides its bytes.
type note struct {
	implied bool  // it follows from the entry's postings, so the log need not carry it
	lasting bool  // its value will never change, so it need not be copied
	free    int32 // so many of its bytes serve only the ledger, and no command is refused for them
}

// changesMark is a state of changes that rollBack can return to, until the next commit.
type changesMark struct {
	last       overlay.Position
	size, free int
}

// put gives a key a copy of a value. A nil value deletes the key.
func (c *changes) put(key []byte, hashes overlay.Key, value []byte, due Time, n note) {
	if !n.lasting && value != nil {
		value = c.arena.clone(value)
	}
	latest := c.replace(hashes, len(key), len(value), int(n.free))
	r := c.overlay.AppendRecord(hashes, latest, c.arena.clone(key), value)
	r.Due, r.Free, r.Implied = int64(due), n.free, n.implied
	if !n.implied {
		c.records, c.explicit = append(c.records, c.overlay.Last()), c.explicit+effectOverhead+len(key)+len(value)
	}
}

// typedFreeBytes is about what the ledger adds to the record of an account or a payment. The log never carries those bytes.
const typedFreeBytes = 12

// putTyped is put for a value that the caller fills in. Its record would have so many bytes that count towards MaxLogBytes.
func (c *changes) putTyped(hashes overlay.Key, kind overlay.Kind, keyBytes, chargedBytes int) *overlay.Version {
	return c.overlay.Append(hashes, c.replace(hashes, keyBytes, chargedBytes+typedFreeBytes, typedFreeBytes), kind)
}

// replace counts a new value for a key in the place of any that it has in this entry. It gives the key's latest version.
func (c *changes) replace(hashes overlay.Key, keyBytes, valueBytes, free int) overlay.Position {
	latest := c.overlay.Find(hashes)
	if c.size, c.free = c.size+valueBytes, c.free+free; latest <= c.start {
		c.size += effectOverhead + keyBytes
		return latest
	}
	switch v := c.overlay.At(latest); v.Kind {
	case overlay.KindAccount:
		valueBytes, free = chargedAccountBytes(&v.Account().Balances)+typedFreeBytes, typedFreeBytes
	case overlay.KindPayment:
		valueBytes, free = chargedPaymentBytes(v.Payment().Result, v.Payment().ForgetAt)+typedFreeBytes, typedFreeBytes
	default:
		r := c.overlay.RecordAt(latest)
		if valueBytes, free = len(r.Value), int(r.Free); valueBytes > largestShared {
			c.replaced = append(c.replaced, latest)
		}
	}
	c.size, c.free = c.size-valueBytes, c.free-free
	return latest
}

// recordAt gives the record of a version. That of a typed one is encoded anew.
func (c *changes) recordAt(at overlay.Position) []byte {
	var space [128]byte
	switch v := c.overlay.At(at); v.Kind {
	case overlay.KindAccount:
		var a money.Account
		c.accountAt(at, v.Account(), &a)
		return c.arena.clone(appendAccount(space[:0], &a, v.Account().Posting))
	case overlay.KindPayment:
		var d decision
		d.setPayment(v.Payment())
		record, _ := d.append(space[:0])
		return c.arena.clone(record)
	}
	return c.overlay.RecordAt(at).Value
}

// accountAt fills in a, but for its name, from a version of overlay.KindAccount.
func (c *changes) accountAt(at overlay.Position, v *overlay.Account, a *money.Account) {
	a.Balances, a.Limits = v.Balances, posting.Limits{}
	if a.Terms = v.Terms; v.HasLimits {
		a.Limits = *c.overlay.LimitsAt(at)
	}
}

// charged is the size that has been added since a mark, as far as it counts towards MaxLogBytes.
func (c *changes) charged(since *changesMark) int { return c.size - since.size - (c.free - since.free) }

func (c *changes) save(m *changesMark) { m.last, m.size, m.free = c.overlay.Last(), c.size, c.free }

func (c *changes) rollBack(to changesMark) {
	c.overlay.TakeBack(to.last)
	kept, _ := slices.BinarySearch(c.records, to.last+1)
	c.records, c.size, c.free = c.records[:kept], to.size, to.free
}

func (c *changes) onlyDeletionsSince(from changesMark) bool {
	for at := from.last + 1; at <= c.overlay.Last(); at++ {
		if v := c.overlay.At(at); v.Kind != overlay.KindRecord || !v.Replaced() && !IsDeletion(c.overlay.RecordAt(at).Key, c.recordAt(at)) {
			return false
		}
	}
	return true
}

// commit gives up all marks.
func (c *changes) commit() {
	for _, at := range c.replaced {
		if at <= c.overlay.Last() && c.overlay.At(at).Kind == overlay.KindRecord && c.overlay.At(at).Replaced() { // or else that was undone
			c.overlay.Release(at)
		}
	}
	c.replaced = c.replaced[:0]
}

// ordered is an effect with the position of the entry's first write of its key. An entry has its effects in the order of those.
type ordered struct {
	Effect
	first   overlay.Position
	implied bool
}

func (c *changes) effectAt(at overlay.Position, key []byte, due Time, implied bool) ordered {
	e := ordered{Effect{key, c.recordAt(at), due}, at, implied}
	for before := c.overlay.Before(at); before > c.start; before = c.overlay.Before(before) {
		e.first = before
	}
	return e
}

// effects lists the entry's records, but the implied ones only if they are wanted, and then some more.
func (c *changes) effects(withImplied bool, more []ordered) (effects []Effect, notes []note) {
	records := c.records
	if withImplied {
		records = c.allRecords()
	}
	more = slices.Grow(more, len(records))
	for _, at := range records {
		if r := c.overlay.RecordAt(at); !c.overlay.At(at).Replaced() {
			more = append(more, c.effectAt(at, r.Key, Time(r.Due), r.Implied))
		}
	}
	if len(more) == 0 {
		return nil, nil
	}
	slices.SortFunc(more, func(a, b ordered) int { return cmp.Compare(a.first, b.first) })
	effects, notes = make([]Effect, len(more)), make([]note, len(more))
	for i := range more {
		effects[i], notes[i].implied = more[i].Effect, more[i].implied
	}
	return effects, notes
}

// allRecords lists all of this entry's versions of overlay.KindRecord.
func (c *changes) allRecords() (records []overlay.Position) {
	for at := c.start + 1; at <= c.overlay.Last(); at++ {
		if c.overlay.At(at).Kind == overlay.KindRecord {
			records = append(records, at)
		}
	}
	return records
}

// endEntry begins the next entry.
func (c *changes) endEntry() {
	c.commit()
	c.start, c.records, c.size, c.free, c.explicit = c.overlay.Last(), c.records[:0], 0, 0, 0
}

// arena carves small records out of shared chunks, to save an allocation each.
// It never reuses a byte, so what it returns stays valid.
type arena struct{ free []byte }

const (
	chunkBytes    = 32 << 10
	largestShared = chunkBytes / 8 // a larger record has its own memory
)

// expect sizes the first chunk of an arena that may need less than a whole one.
func (a *arena) expect(bytes int) { a.free = make([]byte, min(bytes, chunkBytes)) }

func (a *arena) take(size int) (b []byte) {
	if size > largestShared {
		return make([]byte, size)
	}
	if size > len(a.free) {
		a.free = make([]byte, chunkBytes)
	}
	b, a.free = a.free[:size:size], a.free[size:]
	return b
}

func (a *arena) clone(record []byte) []byte {
	b := a.take(len(record))
	copy(b, record)
	return b
}
