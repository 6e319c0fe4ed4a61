package readahead

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/storage/wal"
	"holdout/internal/voting/protocol"
)

func TestTheCoreNeverReadsAppliedEntriesFromTheDisk(t *testing.T) {
	const applied, entryBytes = 100, 256 << 10
	var reads atomic.Int64
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	}))
	log := must(wal.Open("/wal", wal.Options{FS: disk, CacheBytes: 1}))
	defer log.Close()
	for i := range uint64(applied + 1) {
		entry := &pb.Entry{Term: new(uint64(1)), Index: new(i + 1), Data: make([]byte, entryBytes)}
		if err := log.Append([]protocol.Write{{Entries: []*pb.Entry{entry}, State: protocol.State{Applied: logpos.Index(i)}}}); err != nil {
			t.Fatal(err)
		}
	}

	r, misses := New(log), 0
	for next := logpos.Index(1); next <= applied; {
		before := reads.Load()
		entries := must(r.Entries(next, applied+2, 3*entryBytes))
		if reads.Load() != before || len(entries) > 3 {
			t.Fatalf("asking from %d read the disk, or gave too much: %d entries", next, len(entries))
		}
		if len(entries) == 0 {
			misses++
		}
		for _, e := range entries {
			if next++; logpos.Index(e.GetIndex()) != next-1 {
				t.Fatalf("got entry %d for %d", e.GetIndex(), next-1)
			}
		}
		for len(r.wanted) > 0 {
			if err := r.read(<-r.wanted); err != nil {
				t.Fatal(err)
			}
		}
	}
	if misses != 1 {
		t.Errorf("%d asks came back empty, want only the first", misses)
	}
	if entries := must(r.Entries(applied+1, applied+2, 0)); len(entries) != 1 {
		t.Error("an entry that is yet to be applied did not come at once")
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
