package db

import (
	"slices"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
)

// A chunk's records are selected without the committing lock, so the writer can put newer ones on the disk before the chunk is committed.
func TestTheLogWinsOverAChunkThatWasSelectedBeforeItsWriteBack(t *testing.T) {
	rebuilds := map[string]func() *rebuild{
		"whole":        func() *rebuild { return newRebuild(t, false) },
		"inherited":    func() *rebuild { return newRebuild(t, true) },
		"lists writes": func() *rebuild { return newListingRebuild(t) },
	}
	for name, begin := range rebuilds {
		for _, key := range [][]byte{storetest.Key(engine.NamespaceAccount, 1), storetest.Key(engine.NamespaceStream, 1)} {
			for _, value := range [][]byte{nil, []byte("log")} {
				r := begin()
				hash := cluster.KeyHash(r.Secret, key)
				c := arrivingChunk{partition: cluster.PartitionOfHash(hash)}
				c.Add(key, hash, Record{Value: []byte("peer")})
				c.ExactAt(r.Applied().Index)
				must(t, r.ingestAround(c, ArrivalProgress{Encoded: []byte("begun")}, false, func() {
					r.write(engine.Effect{Key: key, Value: value})
					must(t, r.writeBack())
				}))
				v, err := r.View(Latest)
				must(t, err)
				if got, err := v.Record(key); err != nil || !slices.Equal(got.Value, value) {
					t.Errorf("%s: %q under %q became %q (%v)", name, value, key, got.Value, err)
				}
				v.Close()
			}
		}
	}
}
