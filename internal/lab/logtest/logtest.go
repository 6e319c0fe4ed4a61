// Package logtest makes small logs in memory, for the tests of the code that reads a log.
package logtest

import (
	"fmt"
	"testing"

	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/storage/wal"
	"holdout/internal/voting/protocol"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Position is that of an entry of a log from Make.
func Position(index logpos.Index) logpos.Position { return logpos.Position{Term: 2, Index: index} }

// Make gives a log that has entries of term 2 after base, one for each letter: d has data,
// whose time and count of writes are its index, and c is the voting core's.
func Make(t testing.TB, base logpos.Position, kinds string) *wal.Log {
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

// Genesis is the base of a new cluster's log.
var Genesis = logpos.Position{Term: 1, Index: 1}
