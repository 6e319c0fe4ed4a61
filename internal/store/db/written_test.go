package db

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
)

func newListingRebuild(t *testing.T) *rebuild {
	r := newRebuild(t, true)
	r.Amend(func(parts *PartitionState) { parts.Inherited.ListsWrites = true })
	r.write()
	return r
}

// accountsIn returns the keys of so many accounts of a partition, in order.
func accountsIn(p cluster.Partition, count int) (keys [][]byte) {
	for i := 0; len(keys) < count; i++ {
		if key := storetest.Key(engine.NamespaceAccount, i); cluster.PartitionOf(cluster.KnownSecret, key) == p {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, slices.Compare)
	return keys
}

func (r *rebuild) ingestAt(at logpos.Index, key []byte, value string) {
	var c Chunk
	c.Add(key, cluster.KeyHash(r.Secret, key), Record{Value: []byte(value)})
	c.ExactAt(at)
	must(r.t, r.Ingest(0, 0, c, ArrivalProgress{Encoded: []byte("begun")}, false))
}

func TestWritesDuringACatchUpCostPebbleNoSecondRecordEach(t *testing.T) {
	r, keys := newListingRebuild(t), accountsIn(0, 20)
	for _, key := range keys {
		r.write(engine.Effect{Key: key, Value: []byte("log")})
	}
	must(t, r.writeBack())
	r.ingestAt(r.Applied().Index, keys[0], "log")
	s, marks := keyspace.TombstoneSpan(0), 0
	it, err := r.pebble.NewIter(&pebble.IterOptions{LowerBound: s.Low, UpperBound: s.High})
	must(t, err)
	defer it.Close()
	for ok := it.First(); ok; ok = it.Next() {
		marks++
	}
	if marks != 1 {
		t.Errorf("%d records mark %d writes", marks, len(keys))
	}
}

func TestAListedWriteWinsOverEveryOlderChunk(t *testing.T) {
	keys := accountsIn(0, 2)
	for _, value := range [][]byte{nil, []byte("log")} {
		for _, crashes := range []bool{false, true} {
			r := newListingRebuild(t)
			before := r.Applied().Index
			r.write(engine.Effect{Key: keys[0], Value: value})
			must(t, r.writeBack())
			r.write(engine.Effect{Key: keys[1], Value: value})
			if must(t, r.writeBack()); crashes {
				r.crash()
			}
			r.ingestAt(before+1, keys[1], "peer") // which needs only the second list
			r.ingestAt(before, keys[0], "peer")
			r.ingestAt(before, keys[1], "peer")
			v, err := r.View(Latest)
			must(t, err)
			for _, key := range keys {
				if got, err := v.Record(key); err != nil || !slices.Equal(got.Value, value) || !v.Partitions.Inherited.ListsWrites {
					t.Errorf("crash %v: %q became %q (%v), in %+v", crashes, value, got.Value, err, v.Partitions.Inherited)
				}
			}
			v.Close()
		}
	}
}
