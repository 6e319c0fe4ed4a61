package lsm

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Pebble cannot leave a table out of a read, so this file merges chosen tables itself. The store writes
// only values, deletions and range deletions, of which the one with the highest sequence number counts.

// A Version is one value of a key. Pebble sets its sequence number to zero once nothing older is left.
type Version struct {
	Seq   pebble.SeqNum
	Value []byte
}

func (t DescribedTable) overlaps(low, high []byte) bool {
	return bytes.Compare(t.Smallest.UserKey, high) < 0 && bytes.Compare(low, t.Largest.UserKey) <= 0
}

// Find returns the value that one table has for a key, unless it has none that can be read.
func (all Tables) Find(t DescribedTable, key []byte) (version Version, found bool) {
	_ = all.Merge([]DescribedTable{t}, key, append(bytes.Clone(key), 0), func(_ []byte, v Version) bool {
		version, found = Version{v.Seq, bytes.Clone(v.Value)}, true
		return false
	})
	return version, found
}

// Merge visits in order the keys from low up to, but without, high, as if the database had only these tables.
func (all Tables) Merge(tables []DescribedTable, low, high []byte, visit func(key []byte, v Version) bool) error {
	tables = slices.DeleteFunc(slices.Clone(tables), func(t DescribedTable) bool { return !t.overlaps(low, high) })
	return (&merger{Tables: all, low: low, high: high, visit: visit}).open(tables)
}

type merger struct {
	Tables
	low, high []byte
	visit     func(key []byte, v Version) bool
	cursors   []*tableCursor
	deleted   []deletedRange
}

type deletedRange struct {
	low, high []byte
	seq       pebble.SeqNum
}

type tableCursor struct {
	sstable.Iterator
	key   pebble.InternalKey // without a UserKey at the end
	value []byte
}

// open keeps each table open while it opens the rest, and then merges them.
func (m *merger) open(tables []DescribedTable) error {
	if len(tables) == 0 {
		return m.run()
	}
	if tables[0].virtual {
		return errors.New("only a part of " + tables[0].Name + " counts")
	}
	return m.readTable(tables[0].Name, func(reader *sstable.Reader) error {
		if err := m.addDeletedRanges(reader); err != nil {
			return err
		}
		it, err := reader.NewIter(sstable.NoTransforms, m.low, m.high, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		c := &tableCursor{Iterator: it}
		m.cursors = append(m.cursors, c)
		if err = c.advance(m.low); err == nil {
			err = m.open(tables[1:])
		}
		return errors.Join(err, it.Close())
	})
}

func (m *merger) addDeletedRanges(reader *sstable.Reader) error {
	it, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if it == nil || err != nil {
		return err
	}
	defer it.Close()
	span, err := it.First()
	for ; span != nil; span, err = it.Next() {
		m.deleted = append(m.deleted, deletedRange{bytes.Clone(span.Start), bytes.Clone(span.End), span.LargestSeqNum()})
	}
	return err
}

// advance seeks a key or, if that is nil, takes one step.
func (c *tableCursor) advance(to []byte) (err error) {
	step := c.Next
	if to != nil {
		step = seeking(c.SeekGE, to)
	}
	entry := step()
	if entry == nil {
		c.key = pebble.InternalKey{}
		return c.Error()
	}
	c.key = entry.K
	c.value, _, err = entry.Value(nil)
	return err
}

// seeking exists because Pebble does not export the types of a table's iterator.
func seeking[Flags ~uint8, Entry any](seek func([]byte, Flags) Entry, key []byte) func() Entry {
	return func() Entry { return seek(key, 0) }
}

func (m *merger) run() error {
	var last []byte
	for {
		var next *tableCursor
		for _, c := range m.cursors {
			if c.key.UserKey != nil && (next == nil || comesFirst(c.key, next.key)) {
				next = c
			}
		}
		if next == nil {
			return nil
		}
		if !bytes.Equal(next.key.UserKey, last) {
			last = append(last[:0], next.key.UserKey...)
			if m.isLive(next.key) && !m.visit(last, Version{next.key.SeqNum(), next.value}) {
				return nil
			}
		}
		if err := next.advance(nil); err != nil {
			return err
		}
	}
}

func comesFirst(a, b pebble.InternalKey) bool {
	order := bytes.Compare(a.UserKey, b.UserKey)
	return order < 0 || order == 0 && a.SeqNum() > b.SeqNum()
}

func (m *merger) isLive(key pebble.InternalKey) bool {
	covers := func(r deletedRange) bool {
		return r.seq > key.SeqNum() && bytes.Compare(r.low, key.UserKey) <= 0 && bytes.Compare(key.UserKey, r.high) < 0
	}
	isValue := key.Kind() == pebble.InternalKeyKindSet || key.Kind() == pebble.InternalKeyKindSetWithDelete
	return isValue && !slices.ContainsFunc(m.deleted, covers)
}
