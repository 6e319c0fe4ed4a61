package store

import (
	"errors"
	"fmt"
	"holdout/internal/logpos"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/wire"
)

// A store fetches a partition from a peer that is ahead of it. Its own log then turns out to go another way.
func TestAPartitionFromAnotherHistoryIsNeverServed(t *testing.T) {
	t.Parallel()
	for _, peersTerm := range []logpos.Term{2, 3} {
		t.Run(fmt.Sprint("the peer is in term ", peersTerm), simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			other := *r
			other.History = storetest.NewHistory()
			r.Mark, other.Mark = 5, 5
			r.Churn(10)
			other.Churn(10)
			if other.Term = peersTerm; peersTerm == 3 {
				other.Mark = 7
			}
			other.Add()
			other.Churn(20)
			peers, s := other.startSite("two"), r.startSite("one")[0]
			p := cluster.PartitionOf(cluster.KnownSecret, storetest.Universe[0])
			if err := s.quarantinePartition(t.Context(), p, errors.New("it is to come anew")); err != nil {
				t.Fatal(err)
			}
			r.eventually("it has come", func() bool {
				return s.databases.Current().DurablePartitions().Incarnation[p] > 0 && s.databases.Current().DurablePartitions().Held.Has(p)
			})
			s = s.restartOn(s.crash())

			r.Term, r.Mark = 3, 6
			s.await(r.Churn(30))
			if s.databases.Current().Served().Has(p) {
				t.Fatal("it serves the other history's records")
			}
			for _, peer := range peers {
				if err := peer.stop(); err != nil {
					t.Fatal(err)
				}
			}
			r.startSite("three")
			r.eventually("it has the partition from its own history", func() bool { return s.databases.Current().Served().Has(p) })
			s.expectAll()
		}))
	}
}

// The log has yet to hear that the store is back on another disk, which may have the only copy of writes that the log has lost.
func TestAStoreDoesNotStartOverOnWhatWasMeantForAnEarlierStart(t *testing.T) {
	simtest.Run(t, testAStoreDoesNotStartOverOnWhatWasMeantForAnEarlierStart)
}

func testAStoreDoesNotStartOverOnWhatWasMeantForAnEarlierStart(t *testing.T) {
	r := newRig(t)
	last := r.Churn(10)
	s := r.startSite("one")[0]
	s.log.silent.Store(true)
	s.send(&wire.Apply{For: s.start + 2, Prev: logpos.Position{Term: r.Term, Index: last + 5, Mark: 9}})
	s.send(&wire.Apply{For: s.start + 2, Prev: logpos.Position{Term: r.Term + 1, Index: last}})
	next := r.Apply(last, r.Churn(1))
	next.For = s.start
	s.send(next)
	r.eventually("it takes what is meant for it", func() bool {
		if err := s.databases.Current().Quarantined(); err != nil {
			t.Fatal(err)
		}
		return s.Status().Applied.Index > last
	})
}
