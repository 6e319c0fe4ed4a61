package writeback

// A Snapshot reads the lists as they were last published. All that it returns stays valid until it is closed.
type Snapshot struct {
	of    *Lists
	lists []list
}

// Snapshot allocates nothing, since every read of a store takes one. The caller must close it.
func (l *Lists) Snapshot() Snapshot {
	l.snapshots.Add(1)
	return Snapshot{l, *l.published.Load()}
}

// Close lets a successor use the memory again.
func (s *Snapshot) Close() {
	s.of.snapshots.Add(-1)
	*s = Snapshot{}
}

// Get reports whether the lists have a key, and returns its newest value, which is nil for a deletion.
func (s *Snapshot) Get(shard uint32, key []byte) (value []byte, found bool) {
	offset, found := s.of.find(shard, s.lists[shard], key)
	if found {
		_, value, _ = s.lists[shard].at(offset)
	}
	return value, found
}

// Bytes is the size of a shard, which a Range must go through.
func (s *Snapshot) Bytes(shard uint32) int { return len(s.lists[shard]) }

// A Cursor goes through a range of keys in order. It sorts each shard when it gets there.
type Cursor struct {
	later     []list
	low, high []byte
	sorter    sorter
	rest      []item
}

// Range returns a cursor at the first key from low on. It ends before high. All such keys must be in the given shards.
func (s *Snapshot) Range(firstShard, lastShard uint32, low, high []byte) *Cursor {
	c := &Cursor{later: s.lists[firstShard:max(firstShard, lastShard+1)], low: low, high: high}
	c.fill()
	return c
}

func (c *Cursor) fill() {
	for ; len(c.rest) == 0 && len(c.later) > 0; c.later = c.later[1:] {
		c.rest = c.sorter.newest(c.later[0], c.low, c.high)
	}
}

// Key returns the key at the cursor, or nil at the end.
func (c *Cursor) Key() []byte {
	if len(c.rest) == 0 {
		return nil
	}
	return c.sorter.key(c.rest[0])
}

// Value returns the value at the cursor, or nil for a deletion.
func (c *Cursor) Value() []byte {
	_, value, _ := c.sorter.records.at(c.rest[0].offset)
	return value
}

// Next moves to the next key.
func (c *Cursor) Next() {
	c.rest = c.rest[1:]
	c.fill()
}
