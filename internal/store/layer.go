package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"holdout/internal/engine"
	"holdout/internal/voting"
)

// layer holds every version that a run of consecutive entries wrote. It only
// grows, so a copy of the struct is a snapshot of everything but the map. Its
// bulk has no pointers, which keeps it out of the garbage collector's way.
type layer struct {
	born        time.Duration
	marks       []mark // one for each entry
	data        []byte // paths and values
	versions    []version
	newest      map[uint64]int32 // by key hash
	earliestDue engine.Time
}

// version is one effect.
type version struct {
	offset     int // in data: the path, then the value
	due        engine.Time
	entry      int32 // in marks
	older      int32 // the version before it with the same hash, or none
	pathBytes  uint32
	valueBytes int32 // none for a deletion
}

const (
	none  = -1
	never = engine.Time(math.MaxInt64)

	versionOverheadBytes = 32 + 24 // the struct, and its share of the map
	markBytes            = 32
)

// newLayer makes a layer with the room that the one before needed.
func newLayer(now time.Duration, before *layer) *layer {
	return &layer{
		born:        now,
		data:        make([]byte, 0, len(before.data)*9/8),
		versions:    make([]version, 0, len(before.versions)*9/8),
		newest:      make(map[uint64]int32, len(before.newest)),
		earliestDue: never,
	}
}

func (l *layer) bytes() int64 {
	return int64(cap(l.data) + cap(l.versions)*versionOverheadBytes + cap(l.marks)*markBytes)
}

func (l *layer) usedBytes() int64 {
	return int64(len(l.data) + len(l.versions)*versionOverheadBytes + len(l.marks)*markBytes)
}

func (l *layer) first() voting.Index { return l.marks[0].Index }

func (l *layer) last() mark { return l.marks[len(l.marks)-1] }

// add records an effect of the entry whose mark was appended last.
func (l *layer) add(e engine.Effect, hash uint64) {
	v := version{offset: len(l.data), entry: int32(len(l.marks) - 1), older: none, valueBytes: none}
	l.data = appendPath(l.data, e.Key, hash)
	v.pathBytes = uint32(len(l.data) - v.offset)
	if e.Value != nil {
		l.data = append(l.data, e.Value...)
		v.valueBytes, v.due = int32(len(e.Value)), e.Due
	}
	if v.due != 0 {
		l.earliestDue = min(l.earliestDue, v.due)
	}
	if older, ok := l.newest[hash]; ok {
		v.older = older
	}
	l.newest[hash] = int32(len(l.versions))
	l.versions = append(l.versions, v)
}

func (l *layer) path(v *version) []byte { return l.data[v.offset:][:v.pathBytes:v.pathBytes] }

func (l *layer) record(v *version) record {
	if v.valueBytes == none {
		return record{}
	}
	return record{value: l.data[v.offset+int(v.pathBytes):][:v.valueBytes:v.valueBytes], due: v.due}
}

func (l *layer) indexOf(v *version) voting.Index { return l.first() + voting.Index(v.entry) }

// find gives the last version of a path that was written up to an index.
func (l *layer) find(path []byte, hash uint64, at voting.Index) (record, bool) {
	i, ok := l.newest[hash]
	for ; ok && i != none; i = l.versions[i].older {
		if v := &l.versions[i]; l.indexOf(v) <= at && bytes.Equal(l.path(v), path) {
			return l.record(v), true
		}
	}
	return record{}, false
}

// outcome lists the last version of each path, in path order.
func (l *layer) outcome() []*version {
	// Sorting on the heads of the paths keeps nearly all comparisons in cache.
	type sortable struct {
		head    uint64
		version int32
	}
	order := make([]sortable, len(l.versions))
	for i := range l.versions {
		var head [8]byte
		copy(head[:], l.path(&l.versions[i])[1:])
		order[i] = sortable{binary.BigEndian.Uint64(head[:]), int32(i)}
	}
	compare := func(a, b sortable) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head)
		}
		return bytes.Compare(l.path(&l.versions[a.version]), l.path(&l.versions[b.version]))
	}
	slices.SortFunc(order, compare)

	last := make([]*version, 0, len(l.newest))
	for i := 0; i < len(order); {
		newest, run := order[i].version, order[i]
		for i++; i < len(order) && compare(run, order[i]) == 0; i++ {
			newest = max(newest, order[i].version)
		}
		last = append(last, &l.versions[newest])
	}
	return last
}
