package lognode

import (
	"testing"

	"holdout/internal/engine"
	"holdout/internal/lab/logtest"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

func TestNewLeaderReadsBackWhatTheStoresLack(t *testing.T) {
	store := wire.Report{Applied: logtest.Position(10), Times: engine.Times{Time: 9}, Writes: 9}
	for _, test := range []struct {
		name     string
		base     logpos.Position
		kinds    string
		applied  logpos.Index
		furthest wire.Report
		floor    logpos.Index
		time     engine.Time // or -1 if it must wait
	}{
		{"down to the stores", logtest.Genesis, "ddddc", 3, store, 3, 5},
		{"or further, for the time", logtest.Genesis, "ddccc", 6, store, 2, 3},
		{"a new cluster starts at zero", logtest.Genesis, "c", 0, wire.Report{}, 1, 0},
		{"a trimmed time comes from a store", logtest.Position(10), "cc", 10, store, 10, 9},
		{"which must have got that far", logtest.Position(11), "cc", 10, store, 11, -1},
	} {
		log := logtest.Make(t, test.base, test.kinds)
		tail, ok, err := readTail(log, log.Last(), test.applied, test.furthest)
		if err != nil || ok != (test.time >= 0) {
			t.Errorf("%s: ok is %v, with error %v", test.name, ok, err)
		} else if ok && (tail.Floor != test.floor || tail.Floor+logpos.Index(len(tail.Entries)) != log.Last().Index ||
			tail.Last.Time != test.time || tail.Last.Writes != uint64(test.time)) {
			t.Errorf("%s: %d entries after %d, at time %d", test.name, len(tail.Entries), tail.Floor, tail.Last.Time)
		}
	}
	if _, ok, _ := readTail(logtest.Make(t, logtest.Genesis, "dd"), logpos.Position{Term: 3, Index: 3}, 1, store); ok {
		t.Error("it read an entry that an unsynced write replaces")
	}
}
