package lognode

import (
	"cmp"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lognode/feed"
	"holdout/internal/lognode/operator"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// world is the process as its parts see it. It implements feed.World, memory.World and operator.World.
type world struct{ *Server }

func (w world) Progress() (feed.Progress, <-chan struct{}) {
	p, changed := w.voter.watch()
	return feed.Progress{Released: p.released.Index, Leading: p.leading, Voters: p.voters}, changed
}

func (w world) Leads() bool { return w.leadership.Load() != nil }

func (w world) Core() voting.Status { return w.voter.status() }

func (w world) Step(f func(*voting.Node, voting.Time) error) error {
	return w.voter.try(func(now voting.Time) error { return f(w.voter.node, now) })
}

func (w world) Outgrown(applied logpos.Position) bool { return w.outgrown(applied) }

func (w world) Unwanted() logpos.Index { return logpos.Index(w.unwanted.Load()) }

func (w world) WritesAreLate(now time.Duration) bool { return w.audience.writesAreLate(now) }

func (w world) Gateways() []cluster.Process {
	return w.audience.listeners(w.clock.Monotonic(), w.layout.Current().HostOf(w.site))
}

func (w world) Send(to cluster.Process, lane transport.Lane, m wire.Message) {
	send(w.net, to, lane, m)
}

func (w world) Event(kind, text string) { w.events.add(kind, text) }

// Mismatch has a leader compare the stores with each other, since one of them may be the side that is wrong.
func (w world) Mismatch(text string) {
	w.events.add("wrong memory", text)
	if w.Leads() {
		w.scrubber.Order()
	}
}

func (w world) Controller() (c *operator.Controller, notNow string) {
	r := w.leadership.Load()
	progress, _ := w.voter.watch()
	progress.fullLogs = 0 // a change may be just what a full log needs
	if r == nil || !progress.leading || w.refusal(progress) != "" {
		return nil, cmp.Or(w.standing().Refusal, "the lead is moving")
	}
	return r.layouts, ""
}
