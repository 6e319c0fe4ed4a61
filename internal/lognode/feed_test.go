package lognode

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/storage/wal"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/recovery"
	"holdout/internal/wire"
)

func position(index logpos.Index) logpos.Position { return logpos.Position{Term: 2, Index: index} }

// makeLog has entries of term 2 after base, one for each letter: d has data,
// whose time and count of writes are its index, and c is the voting core's.
func makeLog(t *testing.T, base logpos.Position, kinds string) *wal.Log {
	log, err := wal.Open("log", wal.Options{FS: vfs.NewMem(), LogBytes: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	w := protocol.Write{Reset: base}
	for i, kind := range kinds {
		index := uint64(base.Index) + 1 + uint64(i)
		e := &pb.Entry{Term: new(uint64(2)), Index: &index}
		if kind == 'd' {
			entry := engine.Entry{Times: engine.Times{Time: engine.Time(index)}, Writes: index}
			for k := range 20 {
				entry.Effects = append(entry.Effects, engine.Effect{Key: fmt.Append(nil, "k", k), Value: []byte("v")})
			}
			e.Data = entry.Append(nil)
		}
		w.Entries = append(w.Entries, e)
	}
	if err := log.Append([]protocol.Write{w}); err != nil {
		t.Fatal(err)
	}
	return log
}

var genesis = logpos.Position{Term: 1, Index: 1}

func newFeed(log markedLog, applied logpos.Position) *feed {
	f := &feed{log: log, decoded: &decodedEntries{secret: cluster.KnownSecret}}
	f.observe(0, wire.Report{Applied: applied, Feed: cluster.AllPartitions()})
	return f
}

func wantFed(t *testing.T, f *feed, now voting.Time, released logpos.Index, want ...logpos.Index) *wire.Apply {
	t.Helper()
	apply, err := f.next(now, released)
	if err != nil {
		t.Fatal(err)
	}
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
	f := newFeed(makeLog(t, genesis, "cdddd"), logpos.Position{})
	wantFed(t, f, 0, 0)
	if apply := wantFed(t, f, 0, 3, 2, 3); apply.Prev != genesis {
		t.Fatalf("an empty store starts after %v", apply.Prev)
	}
	wantFed(t, f, 0, 3)
	wantFed(t, f, 0, 4, 4)
}

func TestStoresGetOnlyTheirPartitions(t *testing.T) {
	f := newFeed(makeLog(t, genesis, "d"), genesis)
	var one cluster.PartitionSet
	one.Add(cluster.PartitionOf(cluster.KnownSecret, []byte("k7")))
	f.observe(0, wire.Report{Applied: genesis, Feed: one})
	if effects := wantFed(t, f, 0, 2, 2).Entries[0].Effects; len(effects) != 1 || string(effects[0].Key) != "k7" {
		t.Fatalf("the store is sent %v", effects)
	}
	f.observe(0, wire.Report{Applied: genesis, Feed: cluster.AllPartitions()})
	if apply := wantFed(t, f, 0, 2, 2); len(apply.Entries[0].Effects) != 20 || apply.Partitions != cluster.AllPartitions() {
		t.Fatalf("once it asks for more, the store is sent %v", apply)
	}
}

func TestFeedKeepsToItsWindowAndResends(t *testing.T) {
	f := newFeed(makeLog(t, genesis, "dddddddd"), genesis)
	for i := range logpos.Index(feedWindow) {
		wantFed(t, f, 0, 2+i, 2+i)
	}
	wantFed(t, f, 0, 7)
	f.observe(1, wire.Report{Applied: position(2)})
	wantFed(t, f, 1, 7, 6, 7)

	late := feedResend + 2
	wantFed(t, f, late, 7, 3, 4, 5, 6, 7)
	wantFed(t, f, late, 8) // one at a time, until the store answers
	f.observe(late, wire.Report{Applied: position(7)})
	wantFed(t, f, late, 8, 8)

	f.observe(late, wire.Report{Start: 1, Applied: position(6)})
	wantFed(t, f, late, 8, 7, 8)
}

func TestStoreOfAnotherHistoryIsNotFed(t *testing.T) {
	log, theirs := makeLog(t, genesis, "dddd"), logpos.Position{Term: 3, Index: 3}
	if apply := wantFed(t, newFeed(log, theirs), feedKeepAlive, 5); apply.Prev != (logpos.Position{}) {
		t.Fatalf("it is told of %v, and would give up what may be the only copy of its writes", apply.Prev)
	}
	otherEra := logpos.Position{Term: recovery.Era{Number: 101}.FirstTerm() + 1, Index: 3}
	if apply := wantFed(t, newFeed(log, otherEra), feedKeepAlive, 5); apply.Prev != position(3) {
		t.Fatalf("a store of another era is told of %v, which does not show it the difference", apply.Prev)
	}
	if !diverged(log, 5, theirs) || diverged(log, 5, position(3)) || diverged(log, 2, theirs) {
		t.Fatal("a store has diverged exactly if a released entry has another term")
	}
}

func TestStoreOutsideTheLogHearsOnlyTheBase(t *testing.T) {
	log := makeLog(t, position(10), "dd")
	for _, applied := range []logpos.Position{{}, position(9), position(13)} {
		if apply := wantFed(t, newFeed(log, applied), feedKeepAlive, 12); apply.Base != 10 {
			t.Fatalf("a store at %v is told of base %d", applied, apply.Base)
		}
	}
}

func TestNewLeaderReadsBackWhatTheStoresLack(t *testing.T) {
	store := wire.Report{Applied: position(10), Times: engine.Times{Time: 9}, Writes: 9}
	for _, test := range []struct {
		name     string
		base     logpos.Position
		kinds    string
		applied  logpos.Index
		furthest wire.Report
		floor    logpos.Index
		time     engine.Time // or -1 if it must wait
	}{
		{"down to the stores", genesis, "ddddc", 3, store, 3, 5},
		{"or further, for the time", genesis, "ddccc", 6, store, 2, 3},
		{"a new cluster starts at zero", genesis, "c", 0, wire.Report{}, 1, 0},
		{"a trimmed time comes from a store", position(10), "cc", 10, store, 10, 9},
		{"which must have got that far", position(11), "cc", 10, store, 11, -1},
	} {
		log := makeLog(t, test.base, test.kinds)
		tail, ok, err := readTail(log, log.Last(), test.applied, test.furthest)
		if err != nil || ok != (test.time >= 0) {
			t.Errorf("%s: ok is %v, with error %v", test.name, ok, err)
		} else if ok && (tail.Floor != test.floor || tail.Floor+logpos.Index(len(tail.Entries)) != log.Last().Index ||
			tail.Last.Time != test.time || tail.Last.Writes != uint64(test.time)) {
			t.Errorf("%s: %d entries after %d, at time %d", test.name, len(tail.Entries), tail.Floor, tail.Last.Time)
		}
	}
	if _, ok, _ := readTail(makeLog(t, genesis, "dd"), logpos.Position{Term: 3, Index: 3}, 1, store); ok {
		t.Error("it read an entry that an unsynced write replaces")
	}
}

func TestAStoreThatWasJustAddedIsSparedThePast(t *testing.T) {
	f := &feed{log: makeLog(t, genesis, "dddddd"), decoded: new(decodedEntries)}
	f.observe(0, wire.Report{})
	if apply := wantFed(t, f, feedKeepAlive, 6); apply.Base != 6 {
		t.Fatalf("it is told that the log begins after %d", apply.Base)
	}
	f.observe(feedKeepAlive, wire.Report{Applied: position(5)})
	if apply := wantFed(t, f, feedKeepAlive, 7, 6, 7); apply.Base != genesis.Index {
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
	log := rememberingLog{makeLog(t, position(20), "d"), logpos.Lineage{{Term: 1, Mark: 7, First: 1, Last: 9}, {Term: 2, First: 10, Last: 21}}}
	for previous, want := range map[logpos.Position]bool{
		{Term: 1, Mark: 7, Index: 9}:  true,
		{Term: 1, Mark: 7, Index: 10}: false,
		{Term: 1, Mark: 8, Index: 9}:  false,
		{Term: 1, Index: 9}:           false,
	} {
		f := newFeed(log, position(20))
		f.observe(0, wire.Report{Applied: position(20), Feed: cluster.AllPartitions(), Previous: previous})
		if passed := wantFed(t, f, 0, 21, 21).Passed; (passed == previous) != want {
			t.Errorf("asked about %v, it vouches for %v", previous, passed)
		}
	}
}
