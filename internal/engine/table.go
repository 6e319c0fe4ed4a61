package engine

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
)

// Table is Records for a request's path. It refers to its keys, which must not
// change, where a map would copy each. The zero value is empty.
type Table struct {
	keys, values [][]byte
	slots        []int32 // by hash: 1 + a place in keys, or 0; a power of two long, at most half full
}

// NewTable has room for so many records before it must grow.
func NewTable(records int) *Table {
	t := new(Table)
	t.reserve(records)
	return t
}

// Len counts the records.
func (t *Table) Len() int { return len(t.keys) }

// Keys lists the keys in the order that they were first put. The list is the table's own.
func (t *Table) Keys() [][]byte { return t.keys }

// Replace sets the record of the key at a place in Keys.
func (t *Table) Replace(place int, value []byte) { t.values[place] = value }

// Lookup implements View.
func (t *Table) Lookup(key []byte) ([]byte, bool) {
	if len(t.keys) > 0 {
		if place := *t.slot(key); place != 0 {
			return t.values[place-1], true
		}
	}
	return nil, false
}

// Put adds or replaces a record. A nil value is a fetched absence.
func (t *Table) Put(key, value []byte) {
	if len(t.keys) >= min(cap(t.keys), len(t.slots)/2) {
		t.reserve(len(t.keys) + 4)
	}
	if slot := t.slot(key); *slot != 0 {
		t.values[*slot-1] = value
	} else {
		t.keys, t.values = append(t.keys, key), append(t.values, value)
		*slot = int32(len(t.keys))
	}
}

// slot is where key is, or else where it would go.
func (t *Table) slot(key []byte) *int32 {
	mask := uint64(len(t.slots) - 1)
	for i := maphash.Bytes(slotSeed, key); ; i++ {
		if slot := &t.slots[i&mask]; *slot == 0 || bytes.Equal(t.keys[*slot-1], key) {
			return slot
		}
	}
}

// reserve makes room for so many more records.
func (t *Table) reserve(more int) {
	t.keys, t.values = slices.Grow(t.keys, more), slices.Grow(t.values, more)
	t.slots = make([]int32, 2<<bits.Len(uint(cap(t.keys))))
	for i, key := range t.keys {
		*t.slot(key) = int32(i + 1)
	}
}
