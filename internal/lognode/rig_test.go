package lognode

import (
	"context"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logclock"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/transport"
	"holdout/internal/process"
	"holdout/internal/store"
	"holdout/internal/wire"
	"holdout/internal/witness"
)

const patience = time.Minute

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// rig runs real logs, stores and a witness in one process. The test plays the gateway.
// Under simtest.Run its clock is virtual and its sockets are in memory.
type rig struct {
	t       testing.TB
	env     *simtest.Env
	cluster *cluster.Cluster
	dir     string
	logs    map[cluster.Process]*Server
	stops   map[cluster.Process]func()
	disks   map[cluster.Process]vfs.FS // where it is not the machine's own
	gateway *transport.Network
	inbox   chan wire.Message
	reads   uint64
	unheard atomic.Value // the site whose messages the gateway loses
}

func newRig(t testing.TB, logBytes int64, sites ...string) *rig {
	return newRigWith(t, func(c *cluster.Cluster) { c.Settings.LogBytes = logBytes }, sites...)
}

// newRigWith lets a test change the cluster before any folder is made.
func newRigWith(t testing.TB, configure func(*cluster.Cluster), sites ...string) *rig {
	env := simtest.NewEnv(t)
	r := &rig{
		t: t, env: env, cluster: cluster.Loopback(sites, []string{"nyc"}, 2, env.FirstPort), dir: t.TempDir(),
		logs: map[cluster.Process]*Server{}, stops: map[cluster.Process]func(){}, inbox: make(chan wire.Message, 4096),
	}
	configure(r.cluster)
	for _, log := range r.cluster.Logs() {
		check(Format(r.config(log)))
	}
	check(witness.Format(r.config("nyc/witness")))
	r.gateway = must(transport.Listen(env.Config(r.cluster, "nyc/gateway")))
	r.gateway.Serve(func(from cluster.Process, frame []byte) {
		if r.unheard.Load() == from.Place() {
			return
		}
		m := must(wire.Decode(frame))
		if ask, ok := m.(*wire.AskTime); ok {
			send(r.gateway, from, transport.Control, &wire.TellTime{AskTime: *ask, Wall: logclock.TimeOf(time.Now())})
			return
		}
		select {
		case r.inbox <- m:
		default:
		}
	})
	t.Cleanup(func() {
		for p := range r.stops {
			r.stop(p)
		}
		r.gateway.Close()
	})
	return r
}

func (r *rig) config(p cluster.Process) process.Config {
	config := r.env.Config(r.cluster, p)
	config.Dir, config.Files = filepath.Join(r.dir, string(p)), r.disks[p]
	return config
}

func (r *rig) start(processes ...cluster.Process) {
	for _, p := range processes {
		var run func(context.Context) error
		switch cfg := r.config(p); p.Role() {
		case cluster.RoleLog:
			r.logs[p] = must(Open(cfg))
			run = r.logs[p].Run
		case cluster.RoleStore:
			run = must(store.Open(cfg)).Run
		case cluster.RoleWitness:
			run = must(witness.Open(cfg)).Run
		default:
			continue
		}
		r.run(p, run)
	}
}

func (r *rig) run(p cluster.Process, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- run(ctx) }()
	r.stops[p] = func() {
		cancel()
		if err := <-stopped; err != nil {
			r.t.Errorf("%s: %v", p, err)
		}
	}
}

func (r *rig) stop(processes ...cluster.Process) {
	for _, p := range processes {
		r.stops[p]()
		delete(r.stops, p)
		delete(r.logs, p)
	}
}

func (r *rig) await(what string, happened func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(patience); !happened(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, log := range r.logs {
				r.t.Logf("%+v", log.Status())
			}
			r.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// ask sends a request to every log, again and again, until done accepts an answer.
func (r *rig) ask(lane transport.Lane, request func() wire.Message, done func(wire.Message) bool) {
	r.t.Helper()
	r.await("a request is answered", func() bool {
		m := request()
		for log := range r.logs {
			send(r.gateway, log, lane, m)
		}
		for again := time.After(300 * time.Millisecond); ; {
			select {
			case m := <-r.inbox:
				if done(m) {
					return true
				}
			case <-again:
				return false
			}
		}
	})
}

func (r *rig) register(nonce uint64) (stream engine.StreamID) {
	r.t.Helper()
	r.ask(transport.Bulk, func() wire.Message { return &wire.Register{Nonce: nonce} }, func(m wire.Message) bool {
		if answer, ok := m.(*wire.Registered); ok && answer.Nonce == nonce {
			stream = answer.Stream
		}
		return stream != 0
	})
	return stream
}

func parse(line string) engine.Command {
	var args [][]byte
	for word := range strings.FieldsSeq(line) {
		args = append(args, []byte(word))
	}
	return must(engine.Parse(args))
}

func (r *rig) write(stream engine.StreamID, number uint64, line string) (reply engine.Reply) {
	r.t.Helper()
	batch := &wire.Batch{Stream: stream, Number: number, Commands: []engine.Command{parse(line)}}
	r.ask(transport.Bulk, func() wire.Message { return batch }, func(m wire.Message) bool {
		answer, ok := m.(*wire.Replies)
		if ok = ok && answer.Stream == stream && answer.Number == number; ok && answer.Forgotten {
			r.t.Fatalf("the stream of batch %d is forgotten", number)
		} else if ok {
			reply = answer.Replies[0]
		}
		return ok
	})
	return reply
}

// read fails the test unless all stores answer as of one position.
func (r *rig) read(line string) (engine.Reply, engine.Time) {
	r.t.Helper()
	command := parse(line)
	keys := engine.Missing([]engine.Command{command}, engine.Records{})
	var records engine.Records
	var first *wire.Fetched
	r.ask(transport.Reads, func() wire.Message {
		r.reads, records, first = r.reads+1, engine.Records{}, nil
		read := &wire.Read{ID: r.reads, Keys: keys}
		for _, log := range r.logs {
			if standing := log.standing(); standing.Leading {
				read.Term = max(read.Term, standing.Term)
			}
		}
		return read
	}, func(m wire.Message) bool {
		f, ok := m.(*wire.Fetched)
		if !ok || f.ID != r.reads || f.Failure != "" {
			return false
		}
		if first == nil {
			first = f
		} else if f.At != first.At {
			r.t.Fatalf("one read was answered at %d and at %d", first.At, f.At)
		}
		for i, slot := range f.Slots {
			records[string(keys[slot])] = f.Values[i]
		}
		return len(records) == len(keys)
	})
	reply, _ := engine.Evaluate(command, records, first.Times, first.Present)
	return reply, first.Time
}
