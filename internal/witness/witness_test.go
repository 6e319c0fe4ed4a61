package witness

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/lab/known"
	"holdout/internal/lab/ports"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/process"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/recovery"
	"holdout/internal/wire"
)

func newConfig(t *testing.T) process.Config {
	return process.Config{
		Layout: cluster.NewLive(cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, ports.Reserve(t))),
		Self:   "nyc/witness", Dir: t.TempDir(), Clock: clock.System(), Logger: slog.New(slog.DiscardHandler),
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// run returns a function that stops the witness, and gives Run's result.
func run(t *testing.T, s *Server) (stop func() error) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- s.Run(ctx) }()
	stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	t.Cleanup(func() { stop() })
	return stop
}

// leader plays ash's log.
type leader struct {
	*testing.T
	config  process.Config
	network *transport.Network
	latest  atomic.Pointer[protocol.HeartbeatReply]
	sent    voting.Time
}

func newLeader(t *testing.T, c process.Config) *leader {
	l := &leader{T: t, config: c, network: must(transport.Listen(process.Config{Layout: cluster.NewLive(c.Layout.Current()), Self: "ash/log", Clock: c.Clock, Logger: c.Logger}))}
	t.Cleanup(func() { l.network.Close() })
	l.latest.Store(new(protocol.HeartbeatReply))
	l.network.Serve(func(_ cluster.Process, frame []byte) {
		l.latest.Store(must(wire.Decode(frame)).(*wire.Voting).Message.Body.(*protocol.HeartbeatReply))
	})
	return l
}

// mark sends heartbeats with a marker until a reply to one of them satisfies done.
func (l *leader) mark(i logpos.Index, done func(*protocol.HeartbeatReply) bool) *protocol.HeartbeatReply {
	l.Helper()
	l.sent++
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		reply := l.latest.Load()
		if reply.Sent == l.sent && done(reply) {
			return reply
		}
		l.network.Send(l.config.Self, transport.Control, wire.Encode(&wire.Voting{Message: protocol.Message{
			From: protocol.ID(l.config.Layout.Current().HostOf("ash")), To: hostOf(l.config),
			Body: &protocol.Heartbeat{Term: 2, Sent: l.sent, Echo: reply.Nonce, Marker: logpos.Position{Term: 2, Index: i}},
		}}))
	}
	l.Fatalf("marking %d, the last reply was %+v", i, l.latest.Load())
	return nil
}

func vouched(r *protocol.HeartbeatReply) bool { return r.Vouched }

func holds(i logpos.Index) func(*protocol.HeartbeatReply) bool {
	return func(r *protocol.HeartbeatReply) bool { return r.Marker.Index == i }
}

// onSync is the real disk, with a hook before each sync once armed.
func onSync(armed *atomic.Bool, hook func() error) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && armed.Load() {
			return hook()
		}
		return nil
	}))
}

func TestAMarkerOutlivesARestart(t *testing.T) {
	c := newConfig(t)
	if err := Format(c); err != nil {
		t.Fatal(err)
	}
	stop := run(t, must(Open(c)))
	l := newLeader(t, c)
	l.network.Send(c.Self, transport.Control, []byte("garbage"))
	l.mark(7, holds(7))
	if err := stop(); err != nil {
		t.Fatal(err)
	}
	if Format(c) == nil {
		t.Error("a witness with a past was formatted")
	}
	s := must(Open(c))
	run(t, s)
	if got := s.Status().Voting; got.Self != voting.WitnessGenesis(hostOf(c)).Self || got.Term != 2 || got.Marker.Index != 7 || !got.Suspect {
		t.Fatalf("restarted as %+v", got)
	}
}

func TestAStalledDiskDelaysMarkersButNotPromises(t *testing.T) {
	c := newConfig(t)
	var stalled atomic.Bool
	freed := make(chan struct{})
	s := must(open(c, onSync(&stalled, func() error {
		select {
		case <-freed:
		case <-t.Context().Done():
		}
		return nil
	})))
	run(t, s)
	l := newLeader(t, c)
	l.mark(2, holds(2))
	stalled.Store(true)
	before := s.Status().Syncs
	for i := logpos.Index(3); i <= 50; i++ {
		if reply := l.mark(i, vouched); reply.Marker.Index != 2 {
			t.Fatalf("claimed %v, which is not synced", reply.Marker)
		}
	}
	close(freed)
	l.mark(50, holds(50))
	if syncs := s.Status().Syncs - before; syncs > 2 {
		t.Fatalf("%d syncs for what piled up behind one", syncs)
	}
}

func TestAFailedSyncStopsTheWitness(t *testing.T) {
	c := newConfig(t)
	var broken atomic.Bool
	s := must(open(c, onSync(&broken, func() error { return errorfs.ErrInjected })))
	broken.Store(true)
	s.receive("ash/log", wire.Encode(&wire.Voting{Message: protocol.Message{
		From: protocol.ID(c.Layout.Current().HostOf("ash")), To: hostOf(c), Body: &protocol.Heartbeat{Term: 2},
	}}))
	if err := s.Run(t.Context()); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("Run gave %v", err)
	}
}

func TestAnEmptyOrDamagedStateIsAReplacementDisk(t *testing.T) {
	c := newConfig(t)
	if err := Format(c); err != nil {
		t.Fatal(err)
	}
	identity := func() protocol.ID {
		s := must(Open(c))
		run(t, s)()
		return s.Status().Voting.Self
	}
	seen := map[protocol.ID]bool{identity(): true}
	for _, content := range []string{"", "damaged"} {
		if err := os.WriteFile(filepath.Join(c.Dir, stateFile), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		id := identity()
		if seen[id] || id.Host() != hostOf(c) || identity() != id {
			t.Fatalf("with state %q it has id %d, which is not new and lasting", content, id)
		}
		seen[id] = true
	}
}

// tearing is a file whose writes stop at a random byte, as in a power cut.
type tearing struct {
	vfs.File
	random *rand.Rand
}

func (f tearing) WriteAt(b []byte, offset int64) (int, error) {
	n, _ := f.File.WriteAt(b[:f.random.IntN(24)], offset)
	f.File.SyncData()
	return n, errorfs.ErrInjected
}

func TestACrashDuringASaveLeavesTheOldStateOrTheNew(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	disk := vfs.NewCrashableMem()
	var saved, tried protocol.WitnessState
	for life := range 300 {
		s, state, _, err := openSlots(disk, "/", 0)
		if err != nil || state != saved && state != tried {
			t.Fatalf("life %d found %+v after saving %+v; error %v", life, state, saved, err)
		}
		saved = state
		for range random.IntN(3) {
			saved = protocol.WitnessState{Self: 1, Term: logpos.Term(random.Uint32())}
			if err := s.save(saved); err != nil {
				t.Fatal(err)
			}
		}
		if life%2 == 0 {
			s.file, tried = tearing{s.file, random}, protocol.WitnessState{Self: 1, Term: logpos.Term(random.Uint32())}
			s.save(tried)
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
	}
}

// A host that has just started cannot tell a liar from the only one who knows that its disk is old.
func TestOneFalseWordKeepsARestartedWitnessOut(t *testing.T) {
	c := newConfig(t)
	if err := Format(c); err != nil {
		t.Fatal(err)
	}
	claimed := c.Layout.Current().Clone()
	claimed.Version = uint64(recovery.Era{Number: recovery.NumberAfter(0, time.Now(), 1)}.FirstTerm())
	thief := must(transport.Listen(process.Config{Layout: cluster.NewLive(claimed), Self: "nyc/gateway", Clock: c.Clock, Logger: c.Logger}))
	defer thief.Close()
	thief.Serve(func(cluster.Process, []byte) {})
	s := must(Open(c))
	run(t, s)
	for deadline := time.Now().Add(30 * time.Second); s.network.InLaterEra() == nil && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}

	ash := c.Layout.Current().HostOf("ash")
	s.receive("ash/log", wire.Encode(&wire.Voting{Message: protocol.Message{From: protocol.ID(ash), To: hostOf(c), Body: &protocol.Heartbeat{Term: 2}}}))
	var seen error
	if s.Status().Voting.Leader != ash {
		seen = errors.New("the witness ignores the leader, on a gateway's word")
	}
	if fenced := *s.Status().Fenced; fenced != (seen != nil) {
		t.Errorf("its status has fenced = %v, but the outcome is: %v", fenced, seen)
	}
	known.Limit(t, "stolen-key-keeps-restarts-out", "ignores the leader", seen)
}

func TestEvidenceIsKeptWhereTheFirstReleaseDoesNotLook(t *testing.T) {
	bare := protocol.WitnessState{Self: 1, Term: 2, Marker: logpos.Position{Term: 2, Index: 9}}
	state := bare
	state.Bulletin.Released = logpos.Position{Term: 2, Index: 7}
	slot := encodeSlot(3, state, 0)
	if _, got, _, ok := decodeSlot(slot); !ok || got != state {
		t.Errorf("it is read back as %+v", got)
	}
	r := codec.NewReader(slot[crc32.Size:])
	if r.Uint(); !bytes.Equal(r.Bytes(), bare.Append(nil)) {
		t.Error("release 1.0.0 could not read the state")
	}
}
