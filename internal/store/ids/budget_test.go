package ids

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
)

func queriesFor(first, count int) (queries []Query) {
	for n := range count {
		key := keyOf(first + n)
		queries = append(queries, Query{Key: key, Hash: cluster.KnownSecret.Hash(key)})
	}
	return queries
}

// The records pass through every shape of the runs: seven of the highest tier, then one that has nearly all, and others beside that.
func TestFiltersThatAreCutKeepToTheBudgetAndSaveMostReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory, batch, batches, searches = 700 << 10, 1600, 750, 100 // a batch spills at most once, so no two goroutines read together
		var archive atomic.Pointer[Archive]
		var reads, peak atomic.Int64
		p := newPair(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if a := archive.Load(); a != nil && op.Kind == errorfs.OpFileReadAt {
				reads.Add(1)
				peak.Store(max(peak.Load(), a.Stats().MemoryBytes+a.drafted.Load()))
			}
			return nil
		})), memory)
		archive.Store(p.Archive)
		defer archive.Store(nil)
		find := func(queries []Query, present bool) {
			s := p.Snapshot()
			defer s.Close()
			p.must(s.Find(queries, 0))
			for _, q := range queries {
				if (q.Value != nil) != present {
					t.Fatalf("%q has the value %x", q.Key, q.Value)
				}
			}
		}
		value := binary.BigEndian.AppendUint64(nil, forever)
		var inVain, upkeep int64
		for done := range batches {
			records := make([]Record, batch)
			for i := range records {
				records[i] = Record{Key: keyOf(done*batch + i), Value: value}
			}
			p.must(p.Append(records, 0))
			manifest, err := p.Seal()
			p.must(err)
			p.must(p.Durable(manifest))
			for synctest.Wait(); !p.atRest(); synctest.Wait() {
				time.Sleep(time.Second)
			}
			upkeep += reads.Swap(0)
			find(queriesFor((batches+done)*batch, searches), false)
			inVain += reads.Swap(0)
			find(queriesFor(p.random.IntN((done+1)*batch-searches), searches), true)
			reads.Store(0)
		}
		perSearch, perRecord := float64(inVain)/batches/searches, upkeep*chunkPages*pageBytes/batches/batch
		t.Logf("%.2f reads for a new key, at most %d bytes read for each record stored, and %d bytes of memory", perSearch, perRecord, peak.Load())
		if perSearch > 0.6 || perRecord > 400 || peak.Load() > memory {
			t.Error("that is too much")
		}
	})
}

func TestASmallRunHasMoreBitsForEachEntryButNotAsManyBytes(t *testing.T) {
	const large, small, bytes = 8 << 20, 1 << 20, 5 << 20
	sizes := bestFilters([]uint64{large, small, 0}, bytes)
	if used := sizes[0] + sizes[1] + sizes[2]; used > bytes || used < bytes*99/100 || sizes[1]*large <= sizes[0]*small || sizes[1] > sizes[0]/2 {
		t.Errorf("the filters have %v bytes", sizes)
	}
	if sizes := bestFilters([]uint64{large, small}, 1<<30); sizes[0] != large*fullFilterBytes || sizes[1] != small*fullFilterBytes {
		t.Errorf("with room to spare, the filters have %v bytes", sizes)
	}
}
