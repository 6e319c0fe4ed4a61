package transfer

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
)

// Each chunk has one account. The crash keeps all that Pebble has been given, which is the most that a crash can keep.
func TestTheSavedCursorPassesNoAccountThatACrashLosesHoweverOftenAPullBreaksOff(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for _, pulls := range [][]int{{3}, {2, 1}, {2, 2}, {1, 1, 3}} {
		env := storeconf.Environment{
			Secret: cluster.KnownSecret, Dir: storedir.Dir{Files: vfs.NewMem(), Root: "/"}, Budget: storeconf.DivideMemory(storeconf.MinMemoryBytes),
			Tuning: storeconf.DefaultTuning, Clock: simtest.Clock(), Log: slog.New(slog.DiscardHandler), Stop: func(err error) { t.Error(err) },
		}
		d, err := db.Open(env, db.AppliedState{}, &db.PartitionState{Assigned: db.Only(0), Arriving: db.Only(0), Rebuilding: true})
		must(err)
		d.Whitebox().StopWriter()
		p := &pull{Receiver: &Receiver{Peers: &Peers{Environment: env}, progress: new(Progress)}, into: d}
		passed, name := map[string]int{"": 0}, 0 // by cursor
		for _, chunks := range pulls {
			w := p.newChunkWriter()
			for range chunks {
				var key []byte
				for ; key == nil || cluster.PartitionOf(env.Secret, key) != 0; name++ {
					key = fmt.Appendf(nil, "%c%06d", engine.NamespaceAccount, name)
				}
				next := cursor{phase: recordPhase, path: append(keyspace.AppendPath(nil, key, 0)[2:], 0)}
				must(w.write(t.Context(), chunkHead{next: next}, codec.NewReader(appendRecord(nil, key, db.Record{Value: []byte{1}})), nil))
				passed[string(next.path)] = len(passed)
			}
		}
		must(d.Whitebox().Pebble().Flush())
		must(d.Close(false))

		d, err = db.Open(env, db.AppliedState{}, nil)
		must(err)
		saved, err := receivedOf(d, 0)
		must(err)
		kept := 0
		must(d.ListInherited(0, nil, func(_, _ []byte, _ db.Record) bool { kept++; return true }))
		if must(d.Close(false)); kept < passed[string(saved.path)] {
			t.Errorf("after pulls of %v chunks, the cursor has passed %d accounts, and the disk has %d", pulls, passed[string(saved.path)], kept)
		}
	}
}
