package store

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
)

// The second copy goes on for some flushes after the first has stopped. Its bad block is in one of those, over the keys that the first has lost.
func TestAPatchDoesWithoutADamagedTableWhoseWritesTheLogHas(t *testing.T) {
	inEachHome(t, "the crowd", func(t *testing.T, h home) {
		c := newPatchable(t, h, "one")
		newest := make([]byte, 1000)
		rand.Read(newest)
		s := c.stores[1].restartOn(c.disks[1])
		s.awaitFlushed(c.Add(engine.Effect{Key: c.crowd[29]}))
		s.awaitFlushed(c.Add(engine.Effect{Key: c.crowd[28]}, engine.Effect{Key: c.crowd[31], Value: newest}, engine.Effect{Key: c.crowd[0], Value: make([]byte, 10_000)}))
		c.disks[1] = s.crash()
		c.files[1] = storetest.Contents(c.disks[1], s.Dir.Current())
		c.spoilRecord(0, 30)
		c.spoilValue(1, newest)
		c.start(func(disk *vfs.MemFS) vfs.FS { return disk })
		c.expectWhole()
	})
}

// Tables hide each other's records, and some have been compacted. From whichever index a reader follows the log,
// each key that the log leaves alone must come exactly as it is.
func TestAWalkWithoutLaterTablesIsExactForEveryKeyThatTheLogLeavesAlone(t *testing.T) {
	inEachHome(t, "the keys", func(t *testing.T, h home) {
		const p = 7
		r := newRig(t)
		var keys [][]byte
		for i := 0; len(keys) < 60; i++ {
			if key := storetest.Key(h.namespace, i); cluster.PartitionOf(cluster.KnownSecret, key) == p {
				keys = append(keys, key)
			}
		}
		s := r.startSite("one")[0]
		d := s.databases.Current()
		values, writtenAt, outdated := map[string]string{}, map[string]logpos.Index{}, 0
		for flush := range 24 {
			for range 3 {
				e := engine.Effect{Key: keys[r.Random.IntN(len(keys))]}
				if r.Random.IntN(3) > 0 {
					e.Value = fmt.Append(nil, "value ", r.Last())
				}
				values[string(e.Key)], writtenAt[string(e.Key)] = string(e.Value), r.Add(e)
			}
			s.awaitFlushed(r.Last())
			if flush%7 == 6 {
				if err := d.Whitebox().Pebble().Compact(t.Context(), []byte{0}, []byte{255}, false); err != nil {
					t.Fatal(err)
				}
			}
			v, err := d.View(db.Latest)
			if err != nil {
				t.Fatal(err)
			}
			for since := r.Last() - min(r.Last(), 20); since <= r.Last(); since++ {
				got := map[string]string{}
				visit := func(key []byte, found db.Record) bool { got[string(key)] = string(found.Value); return true }
				if v.WalkWithoutLaterTables(db.Range{Partition: p}, since, func([]byte) {}, visit) != nil {
					continue
				}
				for key, want := range values {
					if got[key] != want && writtenAt[key] <= since {
						t.Errorf("from index %d of %d, %q is %q, and not %q", since, r.Last(), key, got[key], want)
					} else if got[key] != want {
						outdated++
					}
				}
			}
			v.Close()
		}
		if outdated == 0 {
			t.Error("no walk has left a table out")
		}
	})
}
