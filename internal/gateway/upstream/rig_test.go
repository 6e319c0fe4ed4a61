package upstream

import (
	"holdout/internal/logpos"
	"log/slog"
	"slices"
	"testing"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/pause"
	"holdout/internal/net/transport"
	"holdout/internal/process"
	"holdout/internal/wire"
)

// rig is a router that follows ash and has a stream. It stands in for the router's shard, network and voters, and for one connection.
type rig struct {
	*Router
	t                *testing.T
	now              time.Duration
	sent             []wire.Message
	round, confirmed uint64
	calls            []*Call // nil once answered
	turns            Turns
	window           admission.Window
	replies          []engine.Reply
}

func newRig(t *testing.T) *rig {
	r, quiet := &rig{t: t, now: time.Hour, window: admission.NewWindow(admission.Writes, admission.LeastWindow)}, slog.New(slog.DiscardHandler)
	layout := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, 7000)
	cfg := process.Config{Clock: clock.System()}
	shared := &Shared{Network: r, Rounds: r, Layout: cluster.NewLive(layout), Stopwatch: cfg.Timekeeper(), Pauses: pause.New(time.Hour, r.now, 0), StaleAfter: time.Minute}
	r.Router = NewRouter(shared, r, new(gatewayapi.Counts), quiet, quiet)
	r.SetSites(layout.Sites)
	r.Receive("ash/log", &wire.Standing{Term: 1, Leading: true})
	r.Receive("ash/log", &wire.Registered{Nonce: lastSent[*wire.Register](r).Nonce, Stream: 1})
	return r
}

// handle is for a new call of the rig's connection.
func (r *rig) handle(words ...string) Handle {
	var args [][]byte
	for _, word := range words {
		args = append(args, []byte(word))
	}
	command, err := engine.Parse(args)
	if err != nil {
		r.t.Fatal(err)
	}
	call := &Call{Command: command, Write: !command.ReadOnly(), Deadline: r.now + time.Minute, Cost: command.Cost(), Price: admission.Price{Bytes: command.Cost().Fixed}}
	r.calls = append(r.calls, call)
	r.window.Add(call.Price.Bytes)
	return Handle{Connection: r, Number: uint64(len(r.calls) - 1), Write: call.Write, Window: &r.window, Bytes: int32(call.Price.Bytes)}
}

func lastSent[M wire.Message](r *rig) M {
	r.t.Helper()
	for _, sent := range slices.Backward(r.sent) {
		if m, ok := sent.(M); ok {
			return m
		}
	}
	r.t.Fatalf("no %T has been sent", *new(M))
	panic("unreachable")
}

func (r *rig) Send(_ cluster.Process, _ transport.Lane, frame []byte) bool {
	m, err := wire.Decode(frame)
	if err != nil {
		r.t.Fatal(err)
	}
	r.sent = append(r.sent, m)
	return true
}

func (r *rig) Next(logpos.Term) uint64 {
	r.round++
	return r.round
}

func (r *rig) Aside(_ bool, work, rest func()) {
	work()
	rest()
}

func (r *rig) Complete(t *Handle, reply *engine.Reply) {
	r.calls[t.Number], r.replies = nil, append(r.replies, *reply)
}

func (r *rig) Confirmed(logpos.Term) uint64       { return r.confirmed }
func (r *rig) Now() time.Duration                 { return r.now }
func (r *rig) Wake()                              {}
func (r *rig) LocalSiteChanged()                  {}
func (r *rig) ForgetFloors()                      {}
func (r *rig) ResetReadTimeouts()                 {}
func (r *rig) Call(number uint64, _ uint32) *Call { return r.calls[number] }
func (r *rig) Turns(uint32) *Turns                { return &r.turns }
func (r *rig) Resolve(*Handle)                    {}
func (r *rig) GiveUp(_ Handle, reason string)     { r.t.Errorf("a call was given up: %s", reason) }
func (r *rig) RetryReads(int)                     { r.t.Error("a read was retried") }
func (r *rig) Unfinished(*Handle)                 { r.t.Error("a read needs another fetch") }
func (r *rig) DivertReads()                       { r.t.Error("a read was diverted") }
func (r *rig) ReadTimeouts() int                  { return 0 }
func (r *rig) LastRead() logpos.Index             { return 0 }
func (r *rig) Present() bool                      { return true }
