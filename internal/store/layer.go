package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/voting"
)

// layer holds every version that a run of consecutive entries wrote. It only
// grows, so a copy of the struct is a snapshot of everything but the chains. Its
// bulk has no pointers, which keeps it out of the garbage collector's way.
type layer struct {
	born  time.Duration
	marks []mark               // one for each entry
	fed   cluster.PartitionSet // by all of them
	data  []byte               // paths and values
	// large values are not copied, since that would be under the window's lock. In data, each has its number here.
	large       [][]byte
	largeBytes  int
	versions    []version
	chains      []link  // a hash table of the versions: the newest in each slot
	dues        []int32 // the versions that come due
	earliestDue engine.Time
	// newest begins a list of the versions of each partition and kind, so that a walk need not go through all.
	newest [cluster.Partitions][plainKind + 1]link
}

// version is one effect.
type version struct {
	offset     int // in data: the path, then the value
	due        engine.Time
	entry      int32 // in marks
	older      link  // the version before it in its chain
	sibling    link  // the version before it of its partition and kind
	hash       uint32
	pathBytes  uint32
	valueBytes int32 // or deleted
}

// link is one more than the number of a version, or zero at the end of a chain.
type link int32

const (
	deleted = -1
	never   = engine.Time(math.MaxInt64)

	uncopiedBytes = 32 << 10 // from which a value is large

	versionOverheadBytes = 40 + 16 // the struct, and its share of the chains and of dues
	markBytes            = 32
)

// newLayer makes a layer with the room that the one before needed.
func newLayer(now time.Duration, before *layer) *layer {
	return &layer{
		born:        now,
		fed:         cluster.AllPartitions(),
		data:        make([]byte, 0, len(before.data)*9/8),
		versions:    make([]version, 0, len(before.versions)*9/8),
		chains:      makeChains(len(before.versions)),
		earliestDue: never,
	}
}

// makeChains makes a table that so many versions leave at least half empty.
func makeChains(versions int) []link { return make([]link, 2<<bits.Len(uint(versions))) }

func (l *layer) chain(hash uint32) *link { return &l.chains[int(hash)&(len(l.chains)-1)] }

func (l *layer) link(i int) {
	chain := l.chain(l.versions[i].hash)
	l.versions[i].older, *chain = *chain, link(i+1)
}

func (l *layer) bytes() int64 {
	return int64(cap(l.data) + l.largeBytes + cap(l.versions)*versionOverheadBytes + cap(l.marks)*markBytes)
}

func (l *layer) usedBytes() int64 {
	return int64(len(l.data) + l.largeBytes + len(l.versions)*versionOverheadBytes + len(l.marks)*markBytes)
}

func (l *layer) first() voting.Index { return l.marks[0].Index }

func (l *layer) last() mark { return l.marks[len(l.marks)-1] }

// add records an effect of the entry whose mark was appended last.
func (l *layer) add(e engine.Effect, hash uint64) {
	v := version{offset: len(l.data), entry: int32(len(l.marks) - 1), hash: uint32(hash), valueBytes: deleted}
	l.data = appendPath(l.data, e.Key, hash)
	v.pathBytes = uint32(len(l.data) - v.offset)
	newest := &l.newest[cluster.PartitionOfHash(hash)][kindOfPath(l.data[v.offset:])]
	v.sibling, *newest = *newest, link(len(l.versions)+1)
	if len(e.Value) >= uncopiedBytes {
		l.data = binary.BigEndian.AppendUint32(l.data, uint32(len(l.large)))
		l.large, l.largeBytes = append(l.large, e.Value), l.largeBytes+len(e.Value)
	} else {
		l.data = append(l.data, e.Value...)
	}
	if e.Value != nil {
		v.valueBytes, v.due = int32(len(e.Value)), e.Due
	}
	if v.due != 0 {
		l.dues, l.earliestDue = append(l.dues, int32(len(l.versions))), min(l.earliestDue, v.due)
	}
	if 2*len(l.versions) >= len(l.chains) {
		l.chains = makeChains(len(l.versions))
		for i := range l.versions {
			l.link(i)
		}
	}
	l.versions = append(l.versions, v)
	l.link(len(l.versions) - 1)
}

// part makes a layer of the entries from one index through another.
func (l *layer) part(secret keyhash.Secret, from, through voting.Index) *layer {
	part, versions := newLayer(l.born, &layer{}), l.versions
	part.fed = l.fed
	for _, m := range l.marks[from-l.first() : through-l.first()+1] {
		for part.marks = append(part.marks, m); len(versions) > 0 && l.indexOf(&versions[0]) <= m.Index; versions = versions[1:] {
			if v := &versions[0]; l.indexOf(v) == m.Index {
				key, r := keyOfPath(l.path(v)), l.record(v)
				part.add(engine.Effect{Key: key, Value: r.value, Due: r.due}, cluster.KeyHash(secret, key))
			}
		}
	}
	return part
}

func (l *layer) path(v *version) []byte { return l.data[v.offset:][:v.pathBytes:v.pathBytes] }

func (l *layer) record(v *version) record {
	if v.valueBytes == deleted {
		return record{}
	}
	rest := l.data[v.offset+int(v.pathBytes):]
	if v.valueBytes >= uncopiedBytes {
		rest = l.large[binary.BigEndian.Uint32(rest)]
	}
	return record{value: rest[:v.valueBytes:v.valueBytes], due: v.due}
}

func (l *layer) indexOf(v *version) voting.Index { return l.first() + voting.Index(v.entry) }

// find gives the last version of a path that was written up to an index.
func (l *layer) find(path []byte, hash uint64, at voting.Index) (record, bool) {
	for i := *l.chain(uint32(hash)); i != 0; i = l.versions[i-1].older {
		if v := &l.versions[i-1]; v.hash == uint32(hash) && l.indexOf(v) <= at && bytes.Equal(l.path(v), path) {
			return l.record(v), true
		}
	}
	return record{}, false
}

// within gives the versions in a span of one partition. Of one path, the newest comes first.
func (l *layer) within(s span) iter.Seq[*version] {
	return func(yield func(*version) bool) {
		p := partitionOfPath(s.low)
		for kind, i := range l.newest[p] {
			if bytes.Compare([]byte{recordTag, byte(p), byte(kind)}, s.high) >= 0 {
				return
			}
			for ; i != 0; i = l.versions[i-1].sibling {
				if v := &l.versions[i-1]; s.has(l.path(v)) && !yield(v) {
					return
				}
			}
		}
	}
}

// outcome lists the last version of each path, in path order.
func (l *layer) outcome() []*version {
	order := make([]sortable, len(l.versions))
	for i := range order {
		order[i].version = int32(i)
	}
	return l.appendOutcome(make([]*version, 0, len(order)), order, 1) // all paths begin with recordTag
}

// sortable is a version with eight bytes of its path. Sorting on those keeps the
// comparisons in cache, even where names share a long beginning.
type sortable struct {
	digits  uint64
	length  int32 // how many of them the path has
	version int32
}

// appendOutcome orders versions whose paths agree in their first depth bytes.
func (l *layer) appendOutcome(last []*version, order []sortable, depth int) []*version {
	for i, v := range l.prefetching(len(order), func(i int) *version { return &l.versions[order[i].version] }) {
		var digits [8]byte
		order[i].length = int32(copy(digits[:], l.path(v)[depth:]))
		order[i].digits = binary.BigEndian.Uint64(digits[:])
	}
	slices.SortFunc(order, compareDigits)
	for len(order) > 0 {
		newest, n := order[0].version, 1
		for ; n < len(order) && compareDigits(order[0], order[n]) == 0; n++ {
			newest = max(newest, order[n].version)
		}
		if n == 1 || order[0].length < 8 {
			last = append(last, &l.versions[newest])
		} else {
			last = l.appendOutcome(last, order[:n], depth+8)
		}
		order = order[n:]
	}
	return last
}

func compareDigits(a, b sortable) int {
	if a.digits != b.digits {
		return cmp.Compare(a.digits, b.digits)
	}
	return int(a.length - b.length)
}

// partitions is those of which the layer has every effect.
func (l *layer) partitions() cluster.PartitionSet { return l.fed }

// entries yields the state after each entry, and the entry's effects. The slice is valid only until the next one.
func (l *layer) entries(yield func(mark, []engine.Effect) bool) {
	var effects []engine.Effect
	versions := l.versions
	for i, m := range l.marks {
		for effects = effects[:0]; len(versions) > 0 && int(versions[0].entry) == i; versions = versions[1:] {
			r := l.record(&versions[0])
			effects = append(effects, engine.Effect{Key: keyOfPath(l.path(&versions[0])), Value: r.value, Due: r.due})
		}
		if !yield(m, effects) {
			return
		}
	}
}
