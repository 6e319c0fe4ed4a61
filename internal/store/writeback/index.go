package writeback

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"sync"
)

// An index is a hash table of the records at the front of a list. Each search first adds those that it lacks.
type index struct {
	mu      sync.Mutex
	end     uint32  // in the list
	entries []entry // in the order of the list
	chains  []link  // the newest entry of each
}

type entry struct {
	offset uint32
	older  link
}

// A link is one more than the number of an entry, or zero at the end of a chain.
type link uint32

// seed is unknown to clients, so they cannot choose keys that share a chain.
var seed = maphash.MakeSeed()

func (x *index) chainOf(key []byte) *link {
	return &x.chains[maphash.Bytes(seed, key)&uint64(len(x.chains)-1)]
}

func (x *index) bytes() int64 { return int64(8*cap(x.entries) + 4*len(x.chains)) }

// find gives the offset of a key's newest record in a shard's list, or in an earlier state of that.
func (l *Lists) find(shard uint32, records list, key []byte) (offset uint32, found bool) {
	if len(records) == 0 {
		return 0, false
	}
	x := &l.indexes[shard]
	x.mu.Lock()
	defer x.mu.Unlock()
	if int(x.end) < len(records) {
		before := x.bytes()
		x.extend(records)
		l.indexBytes.Add(x.bytes() - before)
	}
	for next := *x.chainOf(key); next != 0; {
		e := x.entries[next-1]
		if int(e.offset) < len(records) && bytes.Equal(records.keyAt(e.offset), key) {
			return e.offset, true
		}
		next = e.older
	}
	return 0, false
}

func (x *index) extend(records list) {
	first := len(x.entries)
	for int(x.end) < len(records) {
		x.entries = append(x.entries, entry{offset: x.end})
		_, _, x.end = records.at(x.end)
	}
	if len(x.entries) > len(x.chains) {
		x.chains, first = make([]link, 1<<bits.Len(uint(len(x.entries)))), 0
	}
	for i := first; i < len(x.entries); i++ {
		chain := x.chainOf(records.keyAt(x.entries[i].offset))
		x.entries[i].older, *chain = *chain, link(i+1)
	}
}
