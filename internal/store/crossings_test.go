package store

import (
	"errors"
	"fmt"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// A store fetches a partition from a peer that is ahead of it. Its own log then turns out to go another way.
func TestAPartitionFromAnotherHistoryIsNeverServed(t *testing.T) {
	t.Parallel()
	for _, peersTerm := range []voting.Term{2, 3} {
		t.Run(fmt.Sprint("the peer is in term ", peersTerm), simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			other := *r
			other.history = newHistory()
			r.mark, other.mark = 5, 5
			r.churn(10)
			other.churn(10)
			if other.term = peersTerm; peersTerm == 3 {
				other.mark = 7
			}
			other.add()
			other.churn(20)
			peers, s := other.startSite("two"), r.startSite("one")[0]
			p := cluster.PartitionOf(cluster.KnownSecret, universe[0])
			if err := s.quarantinePartition(t.Context(), p, errors.New("it is to come anew")); err != nil {
				t.Fatal(err)
			}
			r.eventually("it has come", func() bool {
				return s.databases.Current().DurablePartitions().incarnation[p] > 0 && s.databases.Current().DurablePartitions().held.Has(p)
			})
			s = s.restartOn(s.crash())

			r.term, r.mark = 3, 6
			s.await(r.churn(30))
			if s.databases.Current().served().Has(p) {
				t.Fatal("it serves the other history's records")
			}
			for _, peer := range peers {
				if err := peer.stop(); err != nil {
					t.Fatal(err)
				}
			}
			r.startSite("three")
			r.eventually("it has the partition from its own history", func() bool { return s.databases.Current().served().Has(p) })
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
	last := r.churn(10)
	s := r.startSite("one")[0]
	s.log.silent.Store(true)
	s.send(&wire.Apply{For: s.start + 2, Prev: voting.Position{Term: r.term, Index: last + 5, Mark: 9}})
	s.send(&wire.Apply{For: s.start + 2, Prev: voting.Position{Term: r.term + 1, Index: last}})
	next := r.apply(last, r.churn(1))
	next.For = s.start
	s.send(next)
	r.eventually("it takes what is meant for it", func() bool {
		if err := s.databases.Current().quarantined(); err != nil {
			t.Fatal(err)
		}
		return s.Status().Applied.Index > last
	})
}
