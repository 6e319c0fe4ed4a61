package feed

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/logtest"
	"holdout/internal/logpos"
	"holdout/internal/storage/wal"
	"holdout/internal/voting"
	"holdout/internal/voting/recovery"
	"holdout/internal/wire"
)

func newFeed(log Log, applied logpos.Position) *feed {
	f := &feed{log: log, decoded: &Decoded{secret: cluster.KnownSecret}}
	f.observe(0, wire.Report{Applied: applied, Feed: cluster.AllPartitions()})
	return f
}

func mustNext(t *testing.T, f *feed, now voting.Time, released logpos.Index) *wire.Apply {
	t.Helper()
	apply, err := f.next(now, released)
	if err != nil {
		t.Fatal(err)
	}
	return apply
}

func wantFed(t *testing.T, f *feed, now voting.Time, released logpos.Index, want ...logpos.Index) *wire.Apply {
	t.Helper()
	apply := mustNext(t, f, now, released)
	var got []logpos.Index
	for i := 0; apply != nil && i < len(apply.Entries); i++ {
		got = append(got, apply.Entries[i].Position.Index)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("with %d released, the store is sent %v, want %v", released, got, want)
	}
	return apply
}

func TestStoresGetOnlyReleasedEntries(t *testing.T) {
	f := newFeed(logtest.Make(t, logtest.Genesis, "cdddd"), logpos.Position{})
	wantFed(t, f, 0, 0)
	if apply := wantFed(t, f, 0, 3, 2, 3); apply.Prev != logtest.Genesis {
		t.Fatalf("an empty store starts after %v", apply.Prev)
	}
	wantFed(t, f, 0, 3)
	wantFed(t, f, 0, 4, 4)
}

func TestStoresGetOnlyTheirPartitions(t *testing.T) {
	f := newFeed(logtest.Make(t, logtest.Genesis, "d"), logtest.Genesis)
	var one cluster.PartitionSet
	one.Add(cluster.PartitionOf(cluster.KnownSecret, []byte("k7")))
	f.observe(0, wire.Report{Applied: logtest.Genesis, Feed: one})
	if effects := wantFed(t, f, 0, 2, 2).Entries[0].Effects; len(effects) != 1 || string(effects[0].Key) != "k7" {
		t.Fatalf("the store is sent %v", effects)
	}
	f.observe(0, wire.Report{Applied: logtest.Genesis, Feed: cluster.AllPartitions()})
	if apply := wantFed(t, f, 0, 2, 2); len(apply.Entries[0].Effects) != 20 || apply.Partitions != cluster.AllPartitions() {
		t.Fatalf("once it asks for more, the store is sent %v", apply)
	}
}

func TestFeedKeepsToItsWindowAndResends(t *testing.T) {
	f := newFeed(logtest.Make(t, logtest.Genesis, "dddddddd"), logtest.Genesis)
	for i := range logpos.Index(Window) {
		wantFed(t, f, 0, 2+i, 2+i)
	}
	wantFed(t, f, 0, 7)
	f.observe(1, wire.Report{Applied: logtest.Position(2)})
	wantFed(t, f, 1, 7, 6, 7)

	late := resendAfter + 2
	wantFed(t, f, late, 7, 3, 4, 5, 6, 7)
	wantFed(t, f, late, 8) // one at a time, until the store answers
	f.observe(late, wire.Report{Applied: logtest.Position(7)})
	wantFed(t, f, late, 8, 8)

	f.observe(late, wire.Report{Start: 1, Applied: logtest.Position(6)})
	wantFed(t, f, late, 8, 7, 8)
}

func TestStoreOfAnotherHistoryIsNotFed(t *testing.T) {
	log, theirs := logtest.Make(t, logtest.Genesis, "dddd"), logpos.Position{Term: 3, Index: 3}
	if apply := wantFed(t, newFeed(log, theirs), KeepAlive, 5); apply.Prev != (logpos.Position{}) {
		t.Fatalf("it is told of %v, and would give up what may be the only copy of its writes", apply.Prev)
	}
	otherEra := logpos.Position{Term: recovery.Era{Number: 101}.FirstTerm() + 1, Index: 3}
	if apply := wantFed(t, newFeed(log, otherEra), KeepAlive, 5); apply.Prev != logtest.Position(3) {
		t.Fatalf("a store of another era is told of %v, which does not show it the difference", apply.Prev)
	}
	if !Diverged(log, 5, theirs) || Diverged(log, 5, logtest.Position(3)) || Diverged(log, 2, theirs) {
		t.Fatal("a store has diverged exactly if a released entry has another term")
	}
}

func TestStoreWhoseLastEntryDiffersOnlyInItsMarkIsNotFed(t *testing.T) {
	log := logtest.Make(t, logtest.Genesis, "dddd")
	for index := logpos.Index(3); index <= log.Last().Index; index++ {
		theirs := log.Marked(logtest.Position(index))
		theirs.Mark++
		if apply := wantFed(t, newFeed(log, theirs), time.Minute, log.Last().Index); apply.Prev != (logpos.Position{}) {
			t.Errorf("at %v it is sent %+v", theirs, apply)
		}
	}
}

func TestStoreOutsideTheLogHearsOnlyTheBase(t *testing.T) {
	log := logtest.Make(t, logtest.Position(10), "dd")
	for _, applied := range []logpos.Position{{}, logtest.Position(9), logtest.Position(13)} {
		if apply := wantFed(t, newFeed(log, applied), KeepAlive, 12); apply.Base != 10 {
			t.Fatalf("a store at %v is told of base %d", applied, apply.Base)
		}
	}
}

func TestAStoreThatWasJustAddedIsSparedThePast(t *testing.T) {
	f := &feed{log: logtest.Make(t, logtest.Genesis, "dddddd"), decoded: new(Decoded)}
	f.observe(0, wire.Report{})
	if apply := wantFed(t, f, KeepAlive, 6); apply.Base != 6 {
		t.Fatalf("it is told that the log begins after %d", apply.Base)
	}
	f.observe(KeepAlive, wire.Report{Applied: logtest.Position(5)})
	if apply := wantFed(t, f, KeepAlive, 7, 6, 7); apply.Base != logtest.Genesis.Index {
		t.Fatalf("once it has a position, it is told that the log begins after %d", apply.Base)
	}
}

// rememberingLog has terms from before its base.
type rememberingLog struct {
	*wal.Log
	terms logpos.Lineage
}

func (l rememberingLog) Lineage() logpos.Lineage { return l.terms }

func TestTheLogVouchesOnlyForAPreviousDatabaseOfItsOwnHistory(t *testing.T) {
	log := rememberingLog{logtest.Make(t, logtest.Position(20), "d"), logpos.Lineage{{Term: 1, Mark: 7, First: 1, Last: 9}, {Term: 2, First: 10, Last: 21}}}
	for previous, want := range map[logpos.Position]bool{
		{Term: 1, Mark: 7, Index: 9}:  true,
		{Term: 1, Mark: 7, Index: 10}: false,
		{Term: 1, Mark: 8, Index: 9}:  false,
		{Term: 1, Index: 9}:           false,
	} {
		f := newFeed(log, logtest.Position(20))
		f.observe(0, wire.Report{Applied: logtest.Position(20), Feed: cluster.AllPartitions(), Previous: previous})
		if passed := wantFed(t, f, 0, 21, 21).Passed; (passed == previous) != want {
			t.Errorf("asked about %v, it vouches for %v", previous, passed)
		}
	}
}

func TestOnlyARepairInTheLogsOwnHistoryKeepsAStoreFromBeingFed(t *testing.T) {
	for name, c := range map[string]struct {
		repaired logpos.Position
		fed      bool
	}{
		"after the store's position": {logtest.Position(4), false},
		"at the store's position":    {logtest.Position(3), true},
		"of another history":         {logpos.Position{Term: 2, Index: 4, Mark: 7}, true},
		"beyond the log":             {logtest.Position(40), true},
	} {
		f := newFeed(logtest.Make(t, logtest.Genesis, "dddd"), logtest.Position(3))
		f.repaired, f.report.Needs = c.repaired, 3
		if apply := mustNext(t, f, KeepAlive, 5); (len(apply.Entries) > 0) != c.fed || (apply.Base <= 3) != c.fed {
			t.Errorf("with a repair %s, it is sent %+v", name, apply)
		}
	}
}

func TestAReplayIsFedOnlyIfItBeganAfterTheLastRepair(t *testing.T) {
	for name, c := range map[string]struct {
		applied       logpos.Position
		begunAfter    logpos.Index
		fed, stranded bool
	}{
		"empty, and unaware of the repair": {},
		"empty":                            {begunAfter: 4, fed: true},
		"restarted in mid-replay":          {applied: logtest.Position(3), begunAfter: 4, fed: true},
		"an image from between repairs":    {applied: logtest.Position(3), begunAfter: 2, stranded: true},
	} {
		f := newFeed(logtest.Make(t, logtest.Genesis, "dddd"), c.applied)
		f.repaired, f.report.BegunAfter, f.report.Needs = logtest.Position(4), c.begunAfter, c.applied.Index
		if apply := mustNext(t, f, KeepAlive, 5); (len(apply.Entries) > 0) != c.fed || (apply.Base > 1) != c.stranded {
			t.Errorf("a store that is %s is sent %+v", name, apply)
		}
	}
}
