package store

import (
	"math/rand/v2"
	"slices"

	"holdout/internal/engine"
	"holdout/internal/store/ids"
	"holdout/internal/store/tablelist"
)

// settledIDs keeps the records of settled ids, which never change and are most
// of the data, out of Pebble. They pass through the window like any other.
//
// The archive is synced before Pebble is given its manifest, and the manifest
// shares a batch with the mark. So whichever batch a crash leaves as Pebble's
// last, the archive can be opened as of exactly that position.
type settledIDs struct {
	*ids.Archive
	opening    uint64 // names this opening of the archive: a crash gives block numbers new contents
	milestones milestones

	// The writer's space, used again for each layer.
	versions []version
	records  []ids.Record
}

func isSettled(key, value []byte) bool { return isID(key) && engine.ForgetAt(value) != 0 }

func (r *replica) openSettled(manifest []byte) (err error) {
	r.holdFilters.Store(&holdFilters{})
	r.settled.opening = rand.Uint64() | 1
	open := ids.Open
	if r.wreck {
		open = ids.OpenDamaged
	}
	r.settled.Archive, err = open(ids.Options{
		Files: r.files, Dir: r.shelf.current(), Secret: r.secret, MemoryBytes: r.budget.ids - r.budget.ids/holdFilterShare,
		Until:  func(value []byte) int64 { return int64(engine.ForgetAt(value)) },
		Failed: func(err error) { _ = r.check(err) },
		Keep:   tablelist.FileName,
	}, manifest)
	return err
}

// divertSettled gives a layer's settled ids to the batch, in the order of the
// log, and returns the versions that are for Pebble. Where a settled id may have
// been an open hold, those include its deletion. Only the writer calls it.
func (r *replica) divertSettled(b *batch, l *layer) *layer {
	filters := r.holdFilters.Load()
	rest := &layer{data: l.data, large: l.large, versions: r.settled.versions[:0]}
	b.settled = r.settled.records[:0]
	for _, v := range l.versions {
		key, value := keyOfPath(l.path(&v)), l.record(&v).value
		if isSettled(key, value) {
			b.settled = append(b.settled, ids.Record{Key: key, Value: value})
			if !filters.mayHave(r.secret.Hash(key)) {
				continue
			}
			v.valueBytes = deleted
		} else if isID(key) {
			filters.add(r.secret.Hash(key))
		}
		rest.versions = append(rest.versions, v)
	}
	r.settled.versions, r.settled.records = rest.versions, b.settled
	return rest
}

// idSearch gathers the ids of a Fetch, since the archive is faster with many at once.
type idSearch struct {
	queries []ids.Query
	slots   []int
}

func (s *idSearch) add(key []byte, hash uint64, slot, keys int) {
	if s.queries == nil {
		s.queries, s.slots = make([]ids.Query, 0, keys-slot), make([]int, 0, keys-slot)
	}
	s.queries, s.slots = append(s.queries, ids.Query{Key: key, Hash: hash}), append(s.slots, slot)
}

// findSettled fills in the values of the ids that are settled. They are too
// small to count towards the size of an answer.
func (v *view) findSettled(s idSearch, values [][]byte, onward func() error) error {
	for some := range slices.Chunk(s.queries, readsPerStep) {
		if err := v.settled.Find(some, int64(v.at.Horizon())); err != nil {
			return v.replica.check(err)
		}
		if len(some) == readsPerStep {
			if err := onward(); err != nil {
				return err
			}
		}
	}
	for i, q := range s.queries {
		if q.Value != nil {
			values[s.slots[i]] = q.Value
		}
	}
	return nil
}
