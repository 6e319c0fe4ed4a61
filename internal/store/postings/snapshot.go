package postings

import (
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
	"holdout/internal/store/damage"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
)

// Snapshot is the archive at one moment. It keeps files open until it is closed.
type Snapshot struct{ version *pagefile.Version[segments] }

// Close lets go of the snapshot.
func (s Snapshot) Close() { s.version.Release() }

// End is the number after the last posting that the snapshot has, or zero if it has none.
func (s Snapshot) End() uint64 { return s.version.State.end() }

// Find answers queries for the exact keys of blocks.
func (s Snapshot) Find(queries []dataset.Query, now engine.Times) error {
	var buffer []byte
	for i := range queries {
		q := &queries[i]
		first, ok := stored.ParseBlockKey(q.Key)
		segment := s.version.State.find(first)
		if q.Value != nil || !ok || segment == nil {
			continue
		}
		_, err := segment.blocks(first, first+1, &buffer, func(b stored.Block) bool {
			if b.First == first && b.Lapses > time.Duration(now.PostingHorizon()) {
				q.Value = b.AppendValue(nil)
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Walk visits each block of a partition once, in the order of the numbers.
func (s Snapshot) Walk(p cluster.Partition, first, end uint64, visit func(block uint64, key, value []byte) bool) error {
	w := walker{visit: visit}
	for _, segment := range s.version.State {
		if segment.partition() != p || segment.end <= first || segment.first >= end {
			continue
		}
		if all, err := segment.blocks(first, end, &w.buffer, w.take); !all || err != nil {
			return err
		}
	}
	return nil
}

// WalkPastDamage gives up a stripe at the first damage in it. Another copy can then supply that stripe.
func (s Snapshot) WalkPastDamage(p cluster.Partition, visit func(key, value []byte) bool) (dataset.Losses, error) {
	w := walker{visit: func(_ uint64, key, value []byte) bool { return visit(key, value) }}
	var lost []uint64
	for _, segment := range s.version.State {
		if segment.partition() != p {
			continue
		}
		if all, err := segment.blocks(segment.first, segment.end, &w.buffer, w.take); damage.Is(err) {
			lost = append(lost, stored.StripeGroup(segment.first))
		} else if !all || err != nil {
			return dataset.Losses{Unknown: true}, err
		}
	}
	return dataset.Lost(lost), nil
}

// walker turns blocks back into records.
type walker struct {
	visit              func(block uint64, key, value []byte) bool
	buffer, key, value []byte
}

func (w *walker) take(b stored.Block) bool {
	w.key, w.value = stored.AppendBlockKey(w.key[:0], b.First), b.AppendValue(w.value[:0])
	return w.visit(b.First, w.key, w.value)
}
