package engine

import (
	"bytes"
	"math/bits"
	"runtime"
	"slices"
)

// changes holds the effects of the entry being built, one for a key, and can
// take back the latest of them. It is the executor's hot spot, so it is a bare
// open-addressed table: a Go map would allocate a string for each key.
type changes struct {
	effects []Effect
	notes   []note // one for each effect
	slots   []slot // by hash; a power of two long, at most half full
	undo    []overwrite
	size    int // bounds the encoding of effects
	free    int // the part of size that does not count towards MaxLogBytes
}

// note is what the executor knows of an effect besides its bytes.
type note struct {
	implied bool  // it follows from the entry's postings, so the log need not carry it
	free    int32 // so many of its bytes serve only the ledger, and no command is refused for them
}

// slot keeps part of its key's hash, so that a search passes other keys without loading them.
type slot struct {
	number int32 // 1 + the number of an effect, or 0
	check  uint32
}

// overwrite remembers an effect that a later one replaced.
type overwrite struct {
	number int32
	old    Effect
	note   note
}

// changesMark is a state of changes that rollBack can return to, until the next commit.
type changesMark struct{ effects, undo, size, free int }

const minSlots = 64

// slot is where key is, or else where it would go.
func (c *changes) slot(key []byte) (s *slot, check uint32) {
	hash, mask := Hash(key), uint64(len(c.slots)-1)
	for i, check := hash, uint32(hash>>32); ; i++ {
		if s := &c.slots[i&mask]; s.number == 0 || s.check == check && bytes.Equal(c.effects[s.number-1].Key, key) {
			return s, check
		}
	}
}

// warm loads the slots of some hashes, which the processor can do for many at a time.
func (c *changes) warm(hashes []uint64) {
	if len(c.slots) == 0 {
		return
	}
	var sum int32
	for _, hash := range hashes {
		sum += c.slots[hash&uint64(len(c.slots)-1)].number
	}
	runtime.KeepAlive(sum)
}

func (c *changes) get(key []byte) (value []byte, changed bool) {
	if len(c.effects) == 0 {
		return nil, false
	}
	if s, _ := c.slot(key); s.number != 0 {
		return c.effects[s.number-1].Value, true
	}
	return nil, false
}

func (c *changes) put(e Effect) { *c.place(e.Key, len(e.Value), note{}) = e }

// place makes room for the effect that gives a key a value of some length, and the caller must then fill it in.
// Its Key is nil unless it replaces an earlier effect. This spares each payment the copying of whole effects.
func (c *changes) place(key []byte, valueBytes int, n note) *Effect {
	if 2*len(c.effects) >= len(c.slots) {
		c.grow()
	}
	s, check := c.slot(key)
	if s.number == 0 {
		c.size, c.free = c.size+effectOverhead+len(key)+valueBytes, c.free+int(n.free)
		c.effects, c.notes = append(c.effects, Effect{}), append(c.notes, n)
		*s = slot{int32(len(c.effects)), check}
		return &c.effects[s.number-1]
	}
	old, oldNote := &c.effects[s.number-1], &c.notes[s.number-1]
	c.undo = append(c.undo, overwrite{s.number - 1, *old, *oldNote})
	c.size, c.free = c.size+valueBytes-len(old.Value), c.free+int(n.free-oldNote.free)
	*oldNote = n
	return old
}

// reserve makes room in an empty table for about so many effects.
func (c *changes) reserve(effects int) {
	c.effects, c.notes = make([]Effect, 0, effects), make([]note, 0, effects)
	c.slots = make([]slot, 2<<bits.Len(uint(effects)))
}

// charged is the size that has been added since a mark, as far as it counts towards MaxLogBytes.
func (c *changes) charged(since *changesMark) int { return c.size - since.size - (c.free - since.free) }

func (c *changes) grow() {
	c.slots = make([]slot, max(minSlots, 4*len(c.slots)))
	for i := range c.effects {
		s, check := c.slot(c.effects[i].Key)
		*s = slot{int32(i + 1), check}
	}
}

func (c *changes) save() changesMark { return changesMark{len(c.effects), len(c.undo), c.size, c.free} }

// rollBack empties slots in the reverse of the order that filled them, so no
// key that stays has probed past one that goes.
func (c *changes) rollBack(to changesMark) {
	for i := len(c.undo) - 1; i >= to.undo; i-- {
		o := &c.undo[i]
		c.effects[o.number], c.notes[o.number] = o.old, o.note
	}
	for i := len(c.effects) - 1; i >= to.effects; i-- {
		s, _ := c.slot(c.effects[i].Key)
		*s = slot{}
	}
	c.effects, c.notes, c.undo = c.effects[:to.effects], c.notes[:to.effects], c.undo[:to.undo]
	c.size, c.free = to.size, to.free
}

func (c *changes) onlyDeletionsSince(from changesMark) bool {
	stores := func(e Effect) bool { return !IsDeletion(e.Key, e.Value) }
	return !slices.ContainsFunc(c.effects[from.effects:], stores) &&
		!slices.ContainsFunc(c.undo[from.undo:], func(o overwrite) bool { return stores(c.effects[o.number]) })
}

// commit gives up all marks.
func (c *changes) commit() {
	clear(c.undo)
	c.undo = c.undo[:0]
}

// take hands over the effects with their notes, and starts afresh, with room for as many again.
func (c *changes) take() ([]Effect, []note) {
	effects, notes := c.effects, c.notes
	if len(effects) == 0 {
		return nil, nil
	}
	if len(c.slots) > 64*len(effects) {
		c.slots = nil // one huge entry must not make every later one slow to clear
	}
	clear(c.slots)
	c.commit()
	room := len(effects) + len(effects)/8
	c.effects, c.notes, c.size, c.free = make([]Effect, 0, room), make([]note, 0, room), 0, 0
	return effects, notes
}
