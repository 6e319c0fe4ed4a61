package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/dump"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// elect begins a term with entries that have no write.
func (h *history) elect(term voting.Term, entries int) voting.Index {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.term = term
	for range entries {
		i := voting.Index(len(h.entries))
		h.entries = append(h.entries, wire.Applied{Position: voting.Position{Term: h.term, Index: i, Mark: h.mark}, Time: timeAt(i), Uptime: uptimeAt(i), Writes: h.entries[i-1].Writes})
	}
	return voting.Index(len(h.entries) - 1)
}

func (s *running) expectLastWrite(when string, at voting.Index) {
	s.log.Helper()
	e := s.log.all()[at]
	want := dump.Moment{Term: e.Position.Term, Index: at, Mark: e.Position.Mark, Time: e.Time, Uptime: e.Uptime, Writes: e.Writes}
	if remains, err := s.remains(); err != nil || remains.LastWrite != want {
		s.log.Fatalf("%s, the last write of %s is %+v, not %+v: %v", when, s.self, remains.LastWrite, want, err)
	}
}

func TestAStoreKnowsItsLastWriteThroughElectionsCrashesAndRebuilds(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.mark = 7
	r.elect(3, 2)
	wrote := r.churn(5)
	r.elect(5000, 3)
	s := r.startSite("one")[0]
	s.expectLastWrite("at first", wrote)
	s = s.restartOn(s.crashAfterFlush())
	s.expectLastWrite("after a crash", wrote)

	r.trim("two")
	for _, rebuilt := range r.startSite("two") {
		rebuilt.expectLastWrite("after a rebuild", wrote)
		rebuilt.restartOn(rebuilt.crashAfterFlush()).expectLastWrite("after a rebuild and a crash", wrote)
	}
}

// One store has followed another leader, through as many writes as its neighbour has.
func TestStoresOfTwoHistoriesNameOtherLastWrites(t *testing.T) {
	t.Parallel()
	var all []Remains
	for _, leader := range []voting.Term{3, 5000} {
		r := newRig(t)
		r.churn(5)
		r.elect(leader, 1)
		r.churn(2)
		s := r.start(r.cluster.Stores("two")[len(all)])
		remains, err := s.restartOn(s.crashAfterFlush()).remains()
		if all = append(all, remains); err != nil {
			t.Fatal(err)
		}
	}
	if a, b := all[0], all[1]; a.At.Writes != b.At.Writes || a.LastWrite.Term != 3 || b.LastWrite.Term != 5000 {
		t.Errorf("they are at %+v and %+v, and name %+v and %+v", a.At, b.At, a.LastWrite, b.LastWrite)
	}
}

func TestAStoreThatGoesBackKnowsTheLastWriteOfThatTime(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	stores := r.startSite("two")
	wrote := r.churn(5)
	common := r.elect(3, 3)
	disks := []*vfs.MemFS{stores[0].crashAfterFlush()}
	r.churn(3)
	disks = append(disks, stores[1].crashAfterFlush())
	r.log("two").silent.Store(true)
	for i, s := range stores {
		stores[i] = s.restartOn(disks[i])
	}
	end, shares := r.plan(stores)
	s := stores[1]
	if err := s.align(t.Context(), Alignment{shares[s.self], 101, end, nil}); err != nil || end.Index != common {
		t.Fatal(end, err)
	}
	disk := s.crash()
	r.recoverAt(r.all()[common].Position)
	r.restartLog("two")
	s.restartOn(disk).expectLastWrite("after going back", wrote)
}

// Release 1.0.0 moves the mark, and leaves the last write as it was.
func TestALastWriteThatTheFirstReleaseHasPassedIsUnknown(t *testing.T) {
	t.Parallel()
	kept := mark{Position: voting.Position{Term: 2, Index: 7}, writes: 70}
	for at, want := range map[mark]lastWrite{
		{Position: voting.Position{Term: 3, Index: 9}, writes: 70}: lastWrite(kept),
		{Position: voting.Position{Term: 3, Index: 9}, writes: 71}: {writes: 71},
		{Position: voting.Restored, writes: 90}:                    {Position: voting.Restored, writes: 90},
	} {
		disk := vfs.NewMem()
		r, err := openOnly(t, disk)
		if err != nil {
			t.Fatal(err)
		}
		b := r.newBatch(0)
		b.setLastWrite(lastWrite(kept))
		b.set(markKey, at.append(nil))
		if err := errors.Join(r.commit(b, true), r.close(true)); err != nil {
			t.Fatal(err)
		}
		if r, err = openOnly(t, disk); err != nil {
			t.Fatal(err)
		}
		if got := r.lastWriteAt(at); got != want {
			t.Errorf("at %+v it is %+v, not %+v", at, got, want)
		}
		r.close(false)
	}
}

// The order names an entry that another leader of the same term wrote at that index, as release 1.0.0 allowed.
func TestAStoreDoesNotStandForAnotherLeadersEntryOfItsTerm(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	had := r.churn(5)
	s := r.startSite("one")[0]
	s.awaitFlushed(had)
	remains, err := s.remains()
	if err != nil {
		t.Fatal(err)
	}
	order := Alignment{Share{had, s.owned()}, 101, remains.At, nil}
	if err := s.align(t.Context(), order); err != nil {
		t.Fatal(err)
	}
	if order.To.Time++; s.align(t.Context(), order) == nil {
		t.Error("it takes the order")
	}
}
