package engine

import (
	"slices"

	"holdout/internal/engine/overlay"
)

// changes lists the keys that the entry being built has written, and can take back the latest writes.
// The keys and their values are in the overlay, above those of the earlier entries.
type changes struct {
	overlay overlay.Overlay
	start   overlay.Mark // of this entry's versions, each of which is tagged with the number of its change
	list    []change     // one for a key, in the order of their first writes
	undo    []overwrite
	size    int // bounds the encoding of the effects
	free    int // the part of size that does not count towards MaxLogBytes

	explicit int // bounds the part of size that the log will carry; it counts the writes that were replaced or undone too
}

// change is an Effect whose bytes are in the overlay.
type change struct {
	latest overlay.Position
	before overlay.Position // the key's version from an earlier entry, if there is one
	due    Time
	note
}

// note is what the executor knows of an effect besides its bytes.
type note struct {
	implied bool  // it follows from the entry's postings, so the log need not carry it
	lasting bool  // its value will never change, so the overlay need not copy it
	free    int32 // so many of its bytes serve only the ledger, and no command is refused for them
}

// overwrite remembers a change that a later write of the same key has replaced.
type overwrite struct {
	number uint32
	old    change
}

// changesMark is a state of changes that rollBack can return to, until the next commit.
type changesMark struct{ list, undo, size, free int }

// put gives a key a copy of a value. A nil value deletes the key.
func (c *changes) put(key []byte, hash uint64, value []byte, due Time, n note) {
	if !n.lasting && !overlay.Copies(key, value) {
		value = slices.Clone(value)
	}
	latest, number := c.overlay.Find(key, hash), uint32(len(c.list))
	if c.start.Precedes(latest) {
		number = c.overlay.Tag(latest)
		_, old := c.overlay.Read(latest)
		c.undo = append(c.undo, overwrite{number, c.list[number]})
		c.size, c.free = c.size-len(old), c.free-int(c.list[number].free)
	} else {
		c.list = append(c.list, change{})
		c.list[number].before, c.size = latest, c.size+effectOverhead+len(key)
	}
	ch := &c.list[number]
	ch.due, ch.implied, ch.free = due, n.implied, n.free
	c.size, c.free = c.size+len(value), c.free+int(n.free)
	if !n.implied {
		c.explicit += effectOverhead + len(key) + len(value)
	}
	ch.latest = c.overlay.Put(key, hash, latest, value, number)
}

func (c *changes) effect(ch change) Effect {
	key, value := c.overlay.Read(ch.latest)
	return Effect{key, value, ch.due}
}

// charged is the size that has been added since a mark, as far as it counts towards MaxLogBytes.
func (c *changes) charged(since *changesMark) int { return c.size - since.size - (c.free - since.free) }

func (c *changes) save(m *changesMark) {
	m.list, m.undo, m.size, m.free = len(c.list), len(c.undo), c.size, c.free
}

func (c *changes) rollBack(to changesMark) {
	for _, o := range slices.Backward(c.undo[to.undo:]) {
		c.revert(c.list[o.number].latest, o.old.latest)
		c.list[o.number] = o.old
	}
	for _, ch := range c.list[to.list:] {
		c.revert(ch.latest, ch.before)
	}
	c.list, c.undo, c.size, c.free = c.list[:to.list], c.undo[:to.undo], to.size, to.free
}

func (c *changes) revert(latest, earlier overlay.Position) {
	key, _ := c.overlay.Read(latest)
	c.overlay.Revert(Hash(key), latest, earlier)
}

func (c *changes) onlyDeletionsSince(from changesMark) bool {
	stores := func(ch change) bool { return !IsDeletion(c.overlay.Read(ch.latest)) }
	return !slices.ContainsFunc(c.list[from.list:], stores) &&
		!slices.ContainsFunc(c.undo[from.undo:], func(o overwrite) bool { return stores(c.list[o.number]) })
}

// commit gives up all marks.
func (c *changes) commit() {
	for i := range c.undo {
		c.overlay.Release(c.undo[i].old.latest)
	}
	c.undo = c.undo[:0]
}

// take hands over the effects with their notes, but the implied ones only if they are wanted. It begins the next entry.
func (c *changes) take(withImplied bool) (effects []Effect, notes []note) {
	c.commit()
	for i := range c.list {
		if ch := &c.list[i]; withImplied || !ch.implied {
			effects, notes = append(effects, c.effect(*ch)), append(notes, ch.note)
		}
	}
	c.start, c.list, c.size, c.free, c.explicit = c.overlay.End(), c.list[:0], 0, 0, 0
	return effects, notes
}
