package engine

import "bytes"

// changes holds the effects of the entry being built, one for a key, and can
// take back the latest of them. It is the executor's hot spot, so it is a bare
// open-addressed table: a Go map would allocate a string for each key.
type changes struct {
	effects []Effect
	slots   []int32 // by hash: 1 + a place in effects, or 0; a power of two long, at most half full
	undo    []overwrite
	size    int // bounds the encoding of effects
}

// overwrite remembers an effect that a later one replaced.
type overwrite struct {
	place int32
	old   Effect
}

// savepoint is a state of changes that rollBack can return to, until the next commit.
type savepoint struct{ effects, undo, size int }

const minSlots = 64

// slot is where key is, or else where it would go.
func (c *changes) slot(key []byte) *int32 {
	mask := uint64(len(c.slots) - 1)
	for i := Hash(key); ; i++ {
		slot := &c.slots[i&mask]
		if *slot == 0 || bytes.Equal(c.effects[*slot-1].Key, key) {
			return slot
		}
	}
}

func (c *changes) get(key []byte) (value []byte, changed bool) {
	if len(c.effects) == 0 {
		return nil, false
	}
	if place := *c.slot(key); place != 0 {
		return c.effects[place-1].Value, true
	}
	return nil, false
}

func (c *changes) put(e Effect) {
	if 2*len(c.effects) >= len(c.slots) {
		c.grow()
	}
	c.size += e.Size()
	slot := c.slot(e.Key)
	if *slot == 0 {
		c.effects = append(c.effects, e)
		*slot = int32(len(c.effects))
		return
	}
	old := &c.effects[*slot-1]
	c.undo = append(c.undo, overwrite{*slot - 1, *old})
	c.size -= old.Size()
	*old = e
}

func (c *changes) grow() {
	c.slots = make([]int32, max(minSlots, 4*len(c.slots)))
	for i := range c.effects {
		*c.slot(c.effects[i].Key) = int32(i + 1)
	}
}

func (c *changes) save() savepoint { return savepoint{len(c.effects), len(c.undo), c.size} }

// rollBack empties slots in the reverse of the order that filled them, so no
// key that stays has probed past one that goes.
func (c *changes) rollBack(to savepoint) {
	for i := len(c.undo) - 1; i >= to.undo; i-- {
		c.effects[c.undo[i].place] = c.undo[i].old
	}
	for i := len(c.effects) - 1; i >= to.effects; i-- {
		*c.slot(c.effects[i].Key) = 0
	}
	c.effects, c.undo, c.size = c.effects[:to.effects], c.undo[:to.undo], to.size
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

// arena carves small records out of shared chunks, to save an allocation each.
// It never reuses a byte, so what it returns stays valid.
type arena struct {
	free []byte
	used int // bytes handed out, ever
}

const chunkBytes = 32 << 10

// join copies head and tail into one slice.
func (a *arena) join(head, tail []byte) []byte {
	size := len(head) + len(tail)
	a.used += size
	var b []byte
	if size > chunkBytes/8 {
		b = make([]byte, size)
	} else {
		if size > len(a.free) {
			a.free = make([]byte, chunkBytes)
		}
		b, a.free = a.free[:size:size], a.free[size:]
	}
	copy(b[copy(b, head):], tail)
	return b
}
