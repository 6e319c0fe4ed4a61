package lognode

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/api/logapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/storage/blockio"
	"holdout/internal/storage/wal"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
)

func TestStalledDiskQueuesABoundedAmount(t *testing.T) {
	q := newDiskQueue(clock.System())
	entries := []*pb.Entry{{Data: make([]byte, 1<<20)}}
	seq := uint64(0)
	for ; !q.full() && seq < 1000; seq++ {
		q.add([]protocol.Write{{Seq: seq, Entries: entries}})
	}
	if seq != maxUnsyncedBytes>>20 {
		t.Fatalf("it is full after %d MiB", seq)
	}
	// This voter has no core, so it would crash on a message that it did not drop.
	(&voter{disk: q}).receive(protocol.Message{Body: &protocol.Append{Entries: entries}})

	for term := range logpos.Term(1000) {
		q.add([]protocol.Write{{Seq: seq + uint64(term), State: protocol.State{Term: term}}})
	}
	writes, _ := q.take()
	if last := writes[len(writes)-1]; len(writes) != int(seq) || last.Seq != seq+999 || last.State.Term != 999 {
		t.Fatalf("%d writes wait, and the last is number %d, of term %d", len(writes), last.Seq, last.State.Term)
	}
	if q.forget(writes); q.unsynced != 0 {
		t.Fatalf("%d bytes are still charged", q.unsynced)
	}
}

func TestFailingDiskStopsTheProcess(t *testing.T) {
	simtest.Run(t, testFailingDiskStopsTheProcess)
}

func testFailingDiskStopsTheProcess(t *testing.T) {
	cfg := newRig(t, 1<<20, "chi").config("chi/log")
	var failing atomic.Bool
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		if failing.Load() {
			return syscall.EIO
		}
		return nil
	}))
	log := must(wal.Open(filepath.Join(cfg.Dir, logFolder), wal.Options{FS: disk, LogBytes: 1 << 20}))
	net := must(transport.Listen(cfg))
	s := newServer(cfg, must(cfg.OpenFolder(cluster.RoleLog)), log, net, newEventLog(cfg))
	failing.Store(true)
	s.voter.disk.add([]protocol.Write{{}})

	if err := s.Run(t.Context()); !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "replace the disk") {
		t.Fatalf("it stopped with: %v", err)
	}
}

func TestDamagedLogIsSetAsideAndTheSiteGetsANewID(t *testing.T) {
	simtest.Run(t, testDamagedLogIsSetAsideAndTheSiteGetsANewID)
}

func testDamagedLogIsSetAsideAndTheSiteGetsANewID(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	cfg := r.config("chi/log")
	if Format(cfg) == nil {
		t.Fatal("a log in use was formatted again")
	}
	segment := must(filepath.Glob(filepath.Join(cfg.Dir, logFolder, "*.log")))[0]
	content := must(os.ReadFile(segment))
	content[3] ^= 1
	check(os.WriteFile(segment, content, 0o600))

	r.start("chi/log")
	if id := r.logs["chi/log"].Status().Voting.Self; id == voting.Genesis(votingConfig(cfg)).State.Self {
		t.Error("it came back with the vote of the damaged disk")
	}
	if aside := must(filepath.Glob(filepath.Join(cfg.Dir, logFolder+"-damaged-*", "*.log"))); len(aside) == 0 {
		t.Error("the damaged log is gone")
	}
	if damage := r.logs["chi/log"].Status().Damage; !strings.Contains(damage, asidePrefix) {
		t.Errorf("of the damage, its status says %q", damage)
	}
}

// A log without its oldest segment looks trimmed, but no trim takes an entry that was not applied.
func TestALogThatHasLostItsOldestSegmentAndUnappliedEntriesIsSetAside(t *testing.T) {
	simtest.Run(t, testALogThatHasLostItsOldestSegmentAndUnappliedEntriesIsSetAside)
}

func testALogThatHasLostItsOldestSegmentAndUnappliedEntriesIsSetAside(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	cfg := r.config("chi/log")
	log := must(openLog(cfg))
	state, _ := log.State()
	for range 2 {
		last := log.Last()
		entry := &pb.Entry{Term: new(uint64(last.Term)), Index: new(uint64(last.Index + 1)), Data: make([]byte, 1<<20)}
		check(log.Append([]protocol.Write{{State: state, Entries: []*pb.Entry{entry}}}))
	}
	check(log.Close())
	for _, segment := range must(filepath.Glob(filepath.Join(cfg.Dir, logFolder, "*.log")))[:2] {
		check(os.Remove(segment))
	}

	r.start("chi/log")
	if status := r.logs["chi/log"].Status(); status.Voting.Self == state.Self || !strings.Contains(status.Damage, asidePrefix) {
		t.Errorf("it runs as %v, and says %q", status.Voting.Self, status.Damage)
	}
}

func TestTheLastSiteOutlivesDamageToEntriesThatItsStoresHave(t *testing.T) {
	simtest.Run(t, testTheLastSiteOutlivesDamageToEntriesThatItsStoresHave)
}

func testTheLastSiteOutlivesDamageToEntriesThatItsStoresHave(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	stream, batches := r.register(1), uint64(0)
	do := func(line string) engine.Reply { batches++; return r.write(stream, batches, line) }
	const firstRecord = blockio.BlockBytes // after the segment's header
	for round, harm := range []func(path string, content []byte) error{
		func(path string, content []byte) error {
			content[firstRecord+18] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
		func(path string, content []byte) error { return os.WriteFile(path, content[:firstRecord+88], 0o600) },
		func(path string, _ []byte) error { return os.Remove(path) },
	} {
		do("INCR n")
		for range 3 {
			do(filler)
		}
		do("PERSIST n") // so that all before it is applied
		last := r.logs["chi/log"].Status().Voting.Last.Index
		r.await("the stores have it", func() bool { slowest, _ := r.logs["chi/log"].stores.Site("chi"); return slowest.Applied.Index >= last })
		r.stop("chi/log")
		segments := must(filepath.Glob(filepath.Join(r.config("chi/log").Dir, logFolder, "*.log")))
		old := segments[len(segments)-2]
		check(harm(old, must(os.ReadFile(old))))

		r.start("chi/log")
		if reply := do("INCRBY n 0"); reply.Int != int64(round+1) {
			t.Fatalf("after %d increments: %+v", round+1, reply)
		}
		r.await("it tells of the damage", func() bool {
			return slices.ContainsFunc(r.logs["chi/log"].Status().Events, func(e logapi.Event) bool { return e.Kind == "damaged log" })
		})
	}
}
