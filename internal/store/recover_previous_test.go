package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
)

// Site two returns after the log has left it behind. Its only source is lost while both its stores are being rebuilt.
func TestARecoveryGoesOnFromPreviousDatabases(t *testing.T) {
	t.Parallel()
	for name, apart := range map[string]int{"at one position": 0, "some writes apart": 3} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 50, time.Hour)
			source, stores := l.startSite("one")[0], l.startSite("two")
			stood := l.work(5)
			var disks []*vfs.MemFS
			for _, s := range stores {
				disks = append(disks, s.crashAfterFlush())
				l.work(apart)
			}
			l.work(5)
			source.expectAll()
			l.trim("two")
			holdCopies(source)
			for i, s := range stores {
				stores[i] = s.restartOn(disks[i])
				l.eventually("a copy begins", func() bool { return stores[i].Status().Copies > 0 })
			}
			if has, err := stores[0].recoveryInventory(); err != nil || has.At.Index != stood {
				t.Fatalf("it tells of index %d, and had flushed %d: %v", has.At.Index, stood, err)
			}
			source.crash()
			disputed := l.cluster.Clone() // neither its own dispute nor another site's wrong copy may bar a database
			disputed.Version++
			disputed.SetRuling(0, cluster.Ruling{Disputed: true, Suspects: []cluster.Process{source.self, stores[0].self}})
			disputed.SetRuling(1, cluster.Ruling{Trusted: []cluster.Process{source.self, stores[0].self}, Suspects: []cluster.Process{"three/store-0"}})
			for _, s := range stores {
				if err := s.layout.Adopt(disputed); err != nil {
					t.Fatal(err)
				}
				l.eventually("it offers what it had", func() bool { has, _ := s.recoveryInventory(); return has.Partitions.Len() > 0 })
			}
			if end := l.recoverFrom(stores); end != stood {
				t.Fatalf("they go on from index %d, though both had flushed %d", end, stood)
			}
			l.expectSiteAt(stores, stood)
		}))
	}
}
