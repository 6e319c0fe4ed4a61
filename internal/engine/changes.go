package engine

import (
	"bytes"
	"runtime"
	"slices"
)

// changes holds the effects of the entry being built, one for a key, and can
// take back the latest of them. It is the executor's hot spot, so it is a bare
// open-addressed table: a Go map would allocate a string for each key.
type changes struct {
	effects []Effect
	slots   []slot // by hash; a power of two long, at most half full
	undo    []overwrite
	size    int // bounds the encoding of effects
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
}

// savepoint is a state of changes that rollBack can return to, until the next commit.
type savepoint struct{ effects, undo, size int }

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

func (c *changes) put(e Effect) {
	if 2*len(c.effects) >= len(c.slots) {
		c.grow()
	}
	c.size += e.Size()
	s, check := c.slot(e.Key)
	if s.number == 0 {
		c.effects = append(c.effects, e)
		*s = slot{int32(len(c.effects)), check}
		return
	}
	old := &c.effects[s.number-1]
	c.undo = append(c.undo, overwrite{s.number - 1, *old})
	c.size -= old.Size()
	*old = e
}

func (c *changes) grow() {
	c.slots = make([]slot, max(minSlots, 4*len(c.slots)))
	for i := range c.effects {
		s, check := c.slot(c.effects[i].Key)
		*s = slot{int32(i + 1), check}
	}
}

func (c *changes) save() savepoint { return savepoint{len(c.effects), len(c.undo), c.size} }

// rollBack empties slots in the reverse of the order that filled them, so no
// key that stays has probed past one that goes.
func (c *changes) rollBack(to savepoint) {
	for i := len(c.undo) - 1; i >= to.undo; i-- {
		c.effects[c.undo[i].number] = c.undo[i].old
	}
	for i := len(c.effects) - 1; i >= to.effects; i-- {
		s, _ := c.slot(c.effects[i].Key)
		*s = slot{}
	}
	c.effects, c.undo, c.size = c.effects[:to.effects], c.undo[:to.undo], to.size
}

func (c *changes) onlyDeletionsSince(from savepoint) bool {
	stores := func(e Effect) bool { return !IsDeletion(e.Key, e.Value) }
	return !slices.ContainsFunc(c.effects[from.effects:], stores) &&
		!slices.ContainsFunc(c.undo[from.undo:], func(o overwrite) bool { return stores(c.effects[o.number]) })
}

// commit gives up all savepoints.
func (c *changes) commit() {
	clear(c.undo)
	c.undo = c.undo[:0]
}

// take hands over the effects and starts afresh, with room for as many again.
func (c *changes) take() []Effect {
	effects := c.effects
	if len(effects) == 0 {
		return nil
	}
	if len(c.slots) > 64*len(effects) {
		c.slots = nil // one huge entry must not make every later one slow to clear
	}
	clear(c.slots)
	c.commit()
	c.effects, c.size = make([]Effect, 0, len(effects)+len(effects)/8), 0
	return effects
}
