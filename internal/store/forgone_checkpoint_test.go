package store

import (
	"errors"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
)

// The peer has not met its bad block when it is asked, so it offers every partition. Without that offer the store mends itself.
func TestAStoreThatBeganToCopyFromADamagedPeerStillUsesItsCheckpoint(t *testing.T) {
	t.Parallel()
	for name, peerRuns := range map[string]bool{"the peer runs": true, "the peer is down": false} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 3000, time.Hour)
			l.cluster.Sites[1].Stores = l.cluster.Sites[1].Stores[:1]
			l.cluster.Sites[1].Deal()
			l.tuning.ReconstructAfter = l.tuning.CopyRetry
			var openings []engine.Effect
			for i := range 3000 {
				openings = append(openings, engine.Effect{Key: storetest.Key(engine.NamespaceOpening, i), Value: []byte{2, 0}})
			}
			l.Add(openings...)
			l.work(5)
			s, peer := l.startSite("one")[0], l.startSite("two")[0]
			l.workUntilCheckpoints(s, 1)
			l.work(5)
			peer.awaitFlushed(l.Last())
			own := &onlyCopy{ledger: l, disk: s.crashAfterFlush(), data: s.Dir.Current()}
			other := &onlyCopy{ledger: l, disk: peer.crashAfterFlush(), data: peer.Dir.Current()}
			l.trim("one")
			l.trim("two")
			own.change(own.newest(own.data, db.ManifestPrefix), func(b []byte) []byte { return b[:10] })
			other.change(other.paths(other.data, "openings-")[0], func(b []byte) []byte { b[len(b)/3] ^= 1; return b }) // which no start reads
			l.tuning.ChecksumScanRest = time.Hour
			if err := other.disk.RemoveAll(other.disk.PathJoin(other.data, "past")); err != nil {
				t.Fatal(err)
			}
			if peerRuns {
				peer.restartOn(other.disk).await(l.Last())
			}
			s = s.restartOn(own.disk)
			var seen error
			for deadline := time.Now().Add(time.Minute); !s.Status().Serving && seen == nil; time.Sleep(time.Second) {
				if time.Now().After(deadline) {
					seen = errors.New("it does not serve")
				}
			}
			if seen != nil {
				t.Fatal(seen)
			}
			l.expectSiteAt([]*running{s}, l.Last())
		}))
	}
}
