package expanded

import (
	"math/bits"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
)

// usualBytes is a little more than the keys and records of a transfer take.
const usualBytes = 136

// impliedEffects is the effects that follow from an entry's postings, in the order in which the executor wrote them.
// It has no pointers in its bulk, since a log keeps hundreds of these.
type impliedEffects struct {
	items []implied
	data  []byte   // their keys and values
	slots []uint32 // scratch, of dropReplaced
}

type implied struct {
	hash            uint64
	posting         uint64 // the number that the index of statements gains for this account or reference, or zero
	due             engine.Time
	key, value, end uint32 // offsets in data
	deletes         bool
	replaced        bool // a later effect has the same key, or it is a reference, so only the posting counts
}

func (l *impliedEffects) keyOf(item *implied) []byte { return l.data[item.key:item.value:item.value] }

func (l *impliedEffects) valueOf(item *implied) []byte {
	if item.deletes {
		return nil
	}
	return l.data[item.value:item.end:item.end]
}

// add takes an effect whose key is at the end of data, from an offset on.
func (l *impliedEffects) add(hash uint64, key int, value []byte, due engine.Time, posting uint64) {
	at := len(l.data)
	l.data, l.items = append(l.data, value...), append(l.items, implied{})
	item := &l.items[len(l.items)-1] // it is filled in place, since the processor stalls on copying a struct that has just been written
	item.hash, item.posting, item.due, item.deletes = hash, posting, due, value == nil
	item.key, item.value, item.end = uint32(key), uint32(at), uint32(len(l.data))
}

// derive adds those effects of an entry's blocks that lie in some partitions.
func (l *impliedEffects) derive(postings logentry.EntryPostings, secret keyhash.Secret, wanted cluster.PartitionSet) error {
	return postings.VisitImplied(func(key, value []byte, due engine.Time, number uint64) {
		hash := secret.Hash(key)
		if !wanted.Has(cluster.PartitionOfHash(hash)) {
			return
		}
		if key[0] == posting.RefNamespace {
			l.addRef(hash, number)
			return
		}
		if n := len(l.items); n > 0 && l.items[n-1].hash == hash && l.items[n-1].posting == number {
			number = 0 // both accounts of a posting have one hash, and one key must not be written twice
		}
		l.data = append(l.data, key...)
		l.add(hash, len(l.data)-len(key), value, due, number)
	})
}

// addRef adds an item that has no record, and only lists a posting under its reference. One of the posting's accounts may have the same hash.
func (l *impliedEffects) addRef(hash, number uint64) {
	for i := max(len(l.items)-2, 0); i < len(l.items); i++ {
		if l.items[i].hash == hash && l.items[i].posting == number {
			return
		}
	}
	l.items = append(l.items, implied{hash: hash, posting: number, replaced: true})
}

// dropReplaced leaves only the last effect of each key. An explicit effect is later than any implied one.
func (l *impliedEffects) dropReplaced(explicit []engine.Effect, hashes []uint64) {
	if len(l.items) == 0 {
		return
	}
	size := 4 << bits.Len(uint(len(l.items)))
	l.slots = slices.Grow(l.slots[:0], size)[:size]
	slots, mask := l.slots, uint64(size-1) // by hash: 1 + the number of an item, or 0
	clear(slots)
	replace := func(hash uint64, key []byte) *uint32 {
		for at := hash; ; at++ {
			slot := &slots[at&mask]
			if *slot == 0 {
				return slot
			}
			if earlier := &l.items[*slot-1]; earlier.hash == hash && string(l.keyOf(earlier)) == string(key) {
				earlier.replaced = true
				return slot
			}
		}
	}
	for i := range l.items {
		item := &l.items[i]
		slot := &slots[item.hash&mask]
		if *slot != 0 {
			slot = replace(item.hash, l.keyOf(item))
		}
		*slot = uint32(i + 1)
	}
	for i := range explicit {
		replace(hashes[i], explicit[i].Key)
	}
}

// choose lists the items in some partitions, by their numbers.
func (l *impliedEffects) choose(wanted cluster.PartitionSet) []uint32 {
	var isWanted [cluster.Partitions]uint8 // a number and not a condition, since the processor could not foresee that
	for p := range wanted.All() {
		isWanted[p] = 1
	}
	chosen, count := make([]uint32, len(l.items)), 0
	for i := range l.items {
		chosen[count] = uint32(i)
		count += int(isWanted[cluster.PartitionOfHash(l.items[i].hash)])
	}
	return chosen[:count]
}
