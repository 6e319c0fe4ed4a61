package mvcc

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"runtime"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/expanded"
	"holdout/internal/keyhash"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
)

// Segment holds every version that a run of consecutive entries wrote. It only
// grows, so a copy of the struct is a snapshot of everything but the chains. Its
// bulk has no pointers, which keeps it out of the garbage collector's way.
type Segment struct {
	// users counts the buffer and the views that have the segment. After the last, its memory is used for another.
	users    *atomic.Int32
	born     time.Duration
	states   []AppliedState       // one for each entry
	arrivals []arrival            // likewise
	followed cluster.PartitionSet // by all of them
	data     []byte               // paths and values
	// large values are not copied, since that would be under the buffer's lock. In data, each has its number here.
	large          [][]byte
	largeBytes     int
	versions       []version
	chains         []link // a hash table of the versions: the newest in each slot
	expiring       []expiringVersion
	earliestExpiry engine.Time
	holds          []holdVersion
	listings       listings
	// newest begins a list of the versions of each partition and kind, so that a walk need not go through all.
	newest [cluster.Partitions][keyspace.PlainKind + 1]link
}

// version is one effect.
type version struct {
	offset     int // in data: the path, then the value
	due        engine.Time
	entry      int32 // in states
	older      link  // the version before it in its chain
	sibling    link  // the version before it of its partition and kind
	hash       uint32
	pathBytes  uint32
	valueBytes int32 // or deleted
}

type expiringVersion struct {
	due     engine.Time
	version int
}

// link is one more than the number of a version, or zero at the end of a chain.
type link int32

const (
	deleted = -1
	never   = engine.Time(math.MaxInt64)

	uncopiedBytes = expanded.LastingBytes // from which a value is large

	versionOverheadBytes = 40 + 16 // the struct, and its share of the chains and of dues
	stateBytes           = 32 + 48 // with its arrival
)

type segmentSize struct{ data, versions, listings, expiring, holds, states int }

func (seg *Segment) size() segmentSize {
	return segmentSize{len(seg.data), len(seg.versions), len(seg.listings.entries), len(seg.expiring), len(seg.holds), len(seg.states)}
}

func (s segmentSize) times(factor float64) segmentSize {
	scale := func(n int) int { return int(factor * float64(n)) }
	return segmentSize{scale(s.data), scale(s.versions), scale(s.listings), scale(s.expiring), scale(s.holds), scale(s.states)}
}

func (seg *Segment) isNearlyFull() bool { return len(seg.data) >= cap(seg.data)*3/4 }

// newSegment makes a segment with a little more room than the one before needed.
func newSegment(now time.Duration, before segmentSize) *Segment {
	return new(Segment).successor(now, before)
}

// successor is newSegment in the memory of a segment that nobody uses any more, as far as that has about the right size.
// Fresh memory would cost a page fault for every 4 KiB, and keep the collector busy.
func (seg *Segment) successor(now time.Duration, before segmentSize) *Segment {
	next := &Segment{
		users:          new(atomic.Int32),
		born:           now,
		followed:       cluster.AllPartitions(),
		states:         make([]AppliedState, 0, before.states*9/8),
		arrivals:       make([]arrival, 0, before.states*9/8),
		data:           reuse(seg.data, before.data),
		versions:       reuse(seg.versions, before.versions),
		chains:         seg.chains,
		expiring:       reuse(seg.expiring, before.expiring),
		earliestExpiry: never,
		holds:          reuse(seg.holds, before.holds),
		listings:       listings{entries: reuse(seg.listings.entries, before.listings), places: reuse(seg.listings.places, before.listings)},
	}
	if next.users.Store(1); len(next.chains) == chainsFor(before.versions) {
		clear(next.chains)
	} else {
		next.chains = make([]link, chainsFor(before.versions))
	}
	return next
}

func reuse[T any](old []T, needed int) []T {
	if needed <= cap(old) && cap(old) <= needed*3/2 {
		return old[:0]
	}
	return make([]T, 0, needed*9/8)
}

// chainsFor is the size of a hash table that so many versions leave at least half empty.
func chainsFor(versions int) int { return 2 << bits.Len(uint(versions)) }

func (seg *Segment) chain(hash uint32) *link { return &seg.chains[int(hash)&(len(seg.chains)-1)] }

// linkFrom enters the versions from a number on into the hash table. In a loop of their own, the cache misses overlap.
func (seg *Segment) linkFrom(first int) {
	if 2*len(seg.versions) > len(seg.chains) {
		seg.chains, first = make([]link, chainsFor(len(seg.versions))), 0
	}
	for i := first; i < len(seg.versions); i++ {
		v := &seg.versions[i]
		chain := seg.chain(v.hash)
		v.older, *chain = *chain, link(i+1)
	}
}

func (seg *Segment) bytes() int64 {
	return int64(cap(seg.data) + seg.largeBytes + cap(seg.versions)*versionOverheadBytes + cap(seg.listings.entries)*listingBytes + cap(seg.holds)*holdVersionBytes + cap(seg.states)*stateBytes)
}

// UsedBytes is the memory that the segment's contents take.
func (seg *Segment) UsedBytes() int64 {
	return int64(len(seg.data) + seg.largeBytes + len(seg.versions)*versionOverheadBytes + len(seg.listings.entries)*listingBytes + len(seg.holds)*holdVersionBytes + len(seg.states)*stateBytes)
}

// First is the index of the segment's first entry.
func (seg *Segment) First() logpos.Index { return seg.states[0].Index }

// Last is the state after the segment's last entry.
func (seg *Segment) Last() AppliedState { return seg.states[len(seg.states)-1] }

// addAll records those effects of the entry whose state was appended last that are in the given partitions.
func (seg *Segment) addAll(e *expanded.Records, partitions cluster.PartitionSet) {
	first, firstListing := len(seg.versions), len(seg.listings.entries)
	appendSome := func(from, to int) {
		for i, hash := range e.Hashes[from:to] {
			if partitions.Has(cluster.PartitionOfHash(hash)) {
				seg.append(&e.Effects[from+i], hash)
			}
		}
	}
	appendSome(0, e.Explicit)
	seg.noteArrival(extent{int32(first), int32(len(seg.versions) - first)}, extent{int32(firstListing), int32(len(seg.listings.entries) - firstListing)}, e.Folded)
	appendSome(e.Explicit, len(e.Hashes))
	seg.linkFrom(first)
	for _, listing := range e.Listings {
		if partitions.Has(cluster.PartitionOfHash(listing.Account)) {
			seg.list(listing)
		}
	}
}

// add records an effect of the entry whose state was appended last.
func (seg *Segment) add(e engine.Effect, hash uint64) {
	first := len(seg.versions)
	seg.append(&e, hash)
	seg.linkFrom(first)
}

// append is add without the hash table.
func (seg *Segment) append(e *engine.Effect, hash uint64) {
	if listing, ok := asListing(e); ok {
		seg.list(listing)
		return
	}
	number := len(seg.versions)
	seg.versions = append(seg.versions, version{})
	v := &seg.versions[number] // it is filled in place, since the processor stalls on copying a struct that has just been written
	v.offset, v.entry, v.hash, v.valueBytes = len(seg.data), int32(len(seg.states)-1), uint32(hash), deleted
	seg.data = keyspace.AppendPath(seg.data, e.Key, hash)
	path := seg.data[v.offset:]
	newest := &seg.newest[cluster.PartitionOfHash(hash)][keyspace.KindOfPath(path)]
	v.pathBytes, v.sibling, *newest = uint32(len(path)), *newest, link(number+1)
	seg.appendValue(e.Value)
	if e.Value != nil {
		v.valueBytes, v.due = int32(len(e.Value)), e.Due
	}
	if v.due != 0 {
		seg.expiring, seg.earliestExpiry = append(seg.expiring, expiringVersion{v.due, number}), min(seg.earliestExpiry, v.due)
	}
	seg.noteIfOpenHold(e, number)
}

func (seg *Segment) appendValue(value []byte) {
	if len(value) < uncopiedBytes {
		seg.data = append(seg.data, value...)
		return
	}
	seg.data = binary.BigEndian.AppendUint32(seg.data, uint32(len(seg.large)))
	seg.large, seg.largeBytes = append(seg.large, value), seg.largeBytes+len(value)
}

// part makes a segment of the entries from one index through another.
func (seg *Segment) part(secret keyhash.Secret, from, through logpos.Index) *Segment {
	part, versions := newSegment(seg.born, segmentSize{}), seg.versions
	part.followed = seg.followed
	listed := 0
	for _, state := range seg.states[from-seg.First() : through-seg.First()+1] {
		arrived := &seg.arrivals[state.Index-seg.First()]
		part.noteArrival(extent{int32(len(part.versions)), arrived.versions.count}, extent{int32(len(part.listings.entries)), arrived.listings.count}, seg.record(&arrived.folded).Value)
		for part.states = append(part.states, state); len(versions) > 0 && seg.indexOf(&versions[0]) <= state.Index; versions = versions[1:] {
			if v := &versions[0]; seg.indexOf(v) == state.Index {
				key, r := keyspace.KeyOfPath(seg.path(v)), seg.record(v)
				part.add(engine.Effect{Key: key, Value: r.Value, Due: r.Due}, cluster.KeyHash(secret, key))
			}
		}
		for ; listed < len(seg.listings.entries) && seg.indexOfListing(listed) <= state.Index; listed++ {
			if seg.indexOfListing(listed) == state.Index {
				part.list(seg.listings.entries[listed])
			}
		}
	}
	return part
}

func (seg *Segment) path(v *version) []byte { return seg.data[v.offset:][:v.pathBytes:v.pathBytes] }

func (seg *Segment) record(v *version) keyspace.Record {
	if v.valueBytes == deleted {
		return keyspace.Record{}
	}
	rest := seg.data[v.offset+int(v.pathBytes):]
	if v.valueBytes >= uncopiedBytes {
		rest = seg.large[binary.BigEndian.Uint32(rest)]
	}
	return keyspace.Record{Value: rest[:v.valueBytes:v.valueBytes], Due: v.due}
}

func (seg *Segment) indexOf(v *version) logpos.Index { return seg.First() + logpos.Index(v.entry) }

// find gives the last version of a path that was written up to an index.
func (seg *Segment) find(path []byte, hash uint64, at logpos.Index) (keyspace.Record, bool) {
	for i := *seg.chain(uint32(hash)); i != 0; i = seg.versions[i-1].older {
		if v := &seg.versions[i-1]; v.hash == uint32(hash) && seg.indexOf(v) <= at && bytes.Equal(seg.path(v), path) {
			return seg.record(v), true
		}
	}
	return seg.findListing(path, at)
}

// within gives the versions in a span of one partition. Of one path, the newest comes first.
func (seg *Segment) within(s keyspace.Span) iter.Seq[*version] {
	return func(yield func(*version) bool) {
		p := keyspace.PartitionOfPath(s.Low)
		for kind, i := range seg.newest[p] {
			if bytes.Compare([]byte{keyspace.RecordTag, byte(p), byte(kind)}, s.High) >= 0 {
				return
			}
			for ; i != 0; i = seg.versions[i-1].sibling {
				if v := &seg.versions[i-1]; s.Has(seg.path(v)) && !yield(v) {
					return
				}
			}
		}
	}
}

// Partitions is those of which the segment has every effect.
func (seg *Segment) Partitions() cluster.PartitionSet { return seg.followed }

// States has the state after each entry.
func (seg *Segment) States() []AppliedState { return seg.states }

// Len is the number of versions.
func (seg *Segment) Len() int { return len(seg.versions) }

// Version returns a version by its place in the order of the log.
func (seg *Segment) Version(i int) (path []byte, r keyspace.Record) {
	v := &seg.versions[i]
	return seg.path(v), seg.record(v)
}

// BusyKeys has the hashes of the last few thousand versions that it was asked about. The zero value is ready.
type BusyKeys [1 << 14]uint32

// IsReplaced reports true only if a segment that has stopped growing has a later version of the same path.
// It looks only for a key that it has seen lately, since looking costs two cache misses.
func (busy *BusyKeys) IsReplaced(seg *Segment, i int) bool {
	v := &seg.versions[i]
	if seen := &busy[v.hash%uint32(len(busy))]; *seen != v.hash {
		*seen = v.hash
		return false
	}
	for later := *seg.chain(v.hash); later > link(i+1); later = seg.versions[later-1].older {
		if other := &seg.versions[later-1]; other.hash == v.hash && bytes.Equal(seg.path(other), seg.path(v)) {
			return true
		}
	}
	return false
}

func (seg *Segment) prefetchChains(hashes []uint64) {
	var sum link
	for _, hash := range hashes {
		sum += *seg.chain(uint32(hash))
	}
	runtime.KeepAlive(sum)
}

// prefetchHeads loads the first version in each chain. For an empty chain it loads the segment's first, to avoid a branch.
func (seg *Segment) prefetchHeads(hashes []uint64) {
	if len(seg.versions) == 0 {
		return
	}
	var sum uint32
	for _, hash := range hashes {
		sum += seg.versions[max(*seg.chain(uint32(hash)), 1)-1].hash
	}
	runtime.KeepAlive(sum)
}
