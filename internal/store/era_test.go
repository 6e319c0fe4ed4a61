package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/recovery"
	"holdout/internal/wire"
)

// recoverAt has the rig's layout begin an era that keeps the log up to a position.
func (r *rig) recoverAt(end logpos.Position) { r.recoverOn("one", end) }

// recoverOn is recoverAt for the site that founds the era. Its number is 100 and that site's host.
func (r *rig) recoverOn(site string, end logpos.Position) {
	host := r.cluster.HostOf(site)
	kept := []recovery.Stretch{{Term: end.Term, Index: end.Index, Mark: end.Mark, Committed: true}}
	r.cluster = r.cluster.InEra(recovery.Era{Number: 100 + uint64(host), Founder: protocol.ID(host), End: end, Kept: kept})
}

func TestAStoreAheadOfARecoveryIsSetAsideBeforeItAnswers(t *testing.T) {
	simtest.Run(t, testAStoreAheadOfARecoveryIsSetAsideBeforeItAnswers)
}

func testAStoreAheadOfARecoveryIsSetAsideBeforeItAnswers(t *testing.T) {
	r := newRig(t)
	r.Churn(20)
	s := r.start("one/store-0")
	left := s.crashAfterFlush()
	at := s.databases.Current().Applied().Position

	r.recoverAt(at)
	kept := r.openOn(s.self, s.dir, left)
	if got := kept.Status().Applied; got != at {
		t.Errorf("a store at the very end of what is kept starts at %v, not %v", got, at)
	}
	left = r.run(kept).crash()

	r.recoverAt(logpos.Position{Term: at.Term, Index: at.Index - 1})
	r.cluster.Version++
	ahead := r.openOn(s.self, s.dir, left)
	if got := ahead.Status().Applied; got.Index != 0 {
		t.Errorf("a store that is one entry ahead starts at %v", got)
	}
	r.run(ahead)
	if names, _ := left.List(s.dir); !strings.Contains(strings.Join(names, " "), "lost-") {
		t.Errorf("its data was not kept: %v", names)
	}
}

func TestPiecesFromBeyondARecoveryAreDropped(t *testing.T) {
	simtest.Run(t, testPiecesFromBeyondARecoveryAreDropped)
}

func testPiecesFromBeyondARecoveryAreDropped(t *testing.T) {
	r := newRig(t)
	last := r.Churn(20)
	s := r.start("one/store-0")
	s.await(last)
	s.databases.Current().Amend(func(parts *db.PartitionState) { parts.Since[0] = last + 5 }) // as if a peer that was ahead had supplied it
	r.Churn(1)
	left := s.crashAfterFlush()

	r.recoverAt(s.databases.Current().Applied().Position)
	again := r.openOn(s.self, s.dir, left)
	if parts := again.databases.Current().Partitions(); parts.Followed() != s.owned().Without(db.Only(0)) {
		t.Errorf("it goes on with %v", parts.Followed())
	}
	r.run(again)
}

// The store had seen the hold expire, and cleared it from its index, but crashed before it had saved that entry.
func TestAHoldWhoseExpiryARecoveryGaveUpComesDueAgain(t *testing.T) {
	simtest.Run(t, testAHoldWhoseExpiryARecoveryGaveUpComesDueAgain)
}

func testAHoldWhoseExpiryARecoveryGaveUpComesDueAgain(t *testing.T) {
	r := newRig(t)
	hold := idEffect(1, storetest.TimeAt(1), true)
	at := r.Add(hold)
	s := r.start("one/store-0")
	s.awaitFlushed(at)
	raw := s.databases.Current().Whitebox().Pebble()
	if err := errors.Join(raw.DeleteRange([]byte{keyspace.ExpiryTag}, []byte{keyspace.ExpiryTag + 1}, pebble.NoSync), raw.Flush()); err != nil {
		t.Fatal(err)
	}
	left := s.crash()
	r.recoverAt(r.All()[at].Position)
	var nominated [][]byte
	s.restartOn(left).databases.Current().FindExpired(wire.Nominate{Partitions: s.owned(), Until: hold.Due, Limit: 10, Holds: true}, func(keys [][]byte) { nominated = keys })
	if len(nominated) != 1 {
		t.Errorf("it nominates %q", nominated)
	}
}
