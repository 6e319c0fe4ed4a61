package clustersim

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/gateway"
	"holdout/internal/lognode"
	"holdout/internal/logpos"
	"holdout/internal/store"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/witness"
)

const lookEvery = 250 * time.Millisecond

// watch is what the servers' status has shown.
type watch struct {
	memberships []protocol.Membership // each that was the newest when it was seen
	leader      *node                 // in the highest term, if it is up
	last        logpos.Index          // the furthest that any log has reached
	released    []release

	lookedAt    time.Duration
	wasWritable bool
	// unwritable is at most the time for which the cluster has not been writable.
	unwritable  atomic.Int64
	clocksErred bool // some monotonic clock has stopped, jumped or run at a wild rate
	timekeeping timekeeping
}

type release struct {
	index logpos.Index
	at    time.Duration
}

// progress is a node's last status, as far as the judge and the counts need it.
type progress struct {
	server  any
	summary string
	tiedAt  time.Duration // when this start was last in touch with a leader that admits writes
	log     logapi.Status
	store   store.Status
	witness voting.WitnessStatus
	vouched bool // an operator has given the word for this start
}

func (w *world) members() protocol.Membership { return w.memberships[len(w.memberships)-1] }

// uptime is for how long the cluster has been writable. It counts all time since the last look, and
// may be called from any goroutine.
func (w *world) uptime() time.Duration { return w.now() - time.Duration(w.unwritable.Load()) }

// run lets time pass.
func (w *world) run(d time.Duration) { w.await(d, func() bool { return false }) }

// await lets time pass until a condition holds, and reports whether it did in time.
func (w *world) await(patience time.Duration, done func() bool) bool {
	for deadline := w.now() + patience; !done(); w.look() {
		if w.now() >= deadline {
			return false
		}
		time.Sleep(min(lookEvery, deadline-w.now()))
	}
	return true
}

// look reads every status, and traces what has changed.
func (w *world) look() {
	w.leader = nil
	var admitting []*node
	for _, n := range w.nodes {
		if n.Up() && n.Layout().Version > w.layout.Version && n.Server() == nil { // it has stopped, since it has moved
			w.adopt(n.Layout())
		}
		server, summary := n.Server(), "down"
		if n.seen.server != server {
			n.seen = progress{server: server, summary: n.seen.summary}
		}
		switch server := server.(type) {
		case *lognode.Server:
			if summary = w.lookAtLog(n, server.Unconfirmed()); n.seen.log.Writable {
				admitting = append(admitting, n)
			}
		case *store.Server:
			summary = w.lookAtStore(n, server.Status())
		case *witness.Server:
			n.seen.witness = server.Status().Voting
			if m := w.members(); !n.seen.witness.Suspect && (!w.seated(n) || m.ID(w.hostOf(n)) == n.seen.witness.Self) {
				n.lostAt = 0
			}
			summary = fmt.Sprintf("term %d, suspect %v", n.seen.witness.Term, n.seen.witness.Suspect)
		case *gateway.Server:
			summary = "up"
		}
		if summary != n.seen.summary {
			n.seen.summary = summary
			w.tracef(string(n.Name), "status: %s", summary)
		}
	}
	// With a clock that stops or jumps, an old leader may still admit writes. None may take effect, which the clients check.
	if len(admitting) > 1 && !w.clocksErred {
		w.fail(OneLeader, "%s and %s both admit writes", admitting[0].Name, admitting[1].Name)
	}
	if passed := w.now() - w.lookedAt; len(admitting) == 0 && !w.wasWritable && passed <= lookEvery {
		w.unwritable.Add(int64(passed))
	}
	w.lookAtClocks(w.now()-w.lookedAt, len(admitting) > 0)
	w.lookedAt, w.wasWritable = w.now(), len(admitting) > 0
	w.vouchForLoners()
}

func (w *world) lookAtLog(n *node, s logapi.Status) (summary string) {
	before, core := n.seen.log, s.Voting
	n.seen.log = s
	if layout := n.Layout(); layout.Version > w.layout.Version {
		w.count("layouts", int(layout.Version-w.layout.Version))
		w.adopt(layout)
	}
	if len(w.memberships) == 0 || core.Members.Index > w.members().Index {
		w.memberships = append(w.memberships, core.Members)
		w.count("changes of membership", min(1, len(w.memberships)-1))
	}
	if core.Leading && (w.leader == nil || w.leader.seen.log.Voting.Term < core.Term) {
		w.leader = n
	}
	if w.last = max(w.last, core.Last.Index); core.Released.Index > w.releasedBy(w.now()) {
		w.released = append(w.released, release{core.Released.Index, w.now()})
	}
	if n.lostAt != 0 && !core.Suspect && w.hasCaughtUp(n, core.Released.Index) && (core.Members.ID(core.Self.Host()) == core.Self) {
		n.lostAt = 0
	}
	if len(s.Scrub.Findings) > 0 {
		w.fail(CopiesAgree, "the scrub finds %v", s.Scrub.Findings[0])
	}
	if s.Memory.Mismatches > 0 {
		w.fail(CopiesAgree, "the memory of %s disagrees with a store", n.Name)
	}
	w.count("records found in a leader's memory", int(s.Memory.Hits-min(s.Memory.Hits, before.Memory.Hits)))
	w.count("records compared with a store's", int(s.Memory.Checked-min(s.Memory.Checked, before.Memory.Checked)))
	w.countIf("memories loaded in full", s.Memory.Warmth() == 1 && before.Memory.Warmth() < 1)
	w.countIf("memories that were too small", s.Memory.Full && !before.Memory.Full)
	w.countIf("elections of a cold log", core.Leading && !before.Voting.Leading && s.Memory.Limit > 0 && s.Memory.Warmth() < 1)
	w.countIf("trims of a log", before.Base > 0 && s.Base > before.Base)
	w.count("fetches hedged", int(s.Hedges-min(s.Hedges, before.Hedges)))
	w.count("batches parked", int(s.ParkedBatches-min(s.ParkedBatches, before.ParkedBatches)))
	w.countIf("elections", core.Leading && !before.Voting.Leading)
	w.countIf("passes of the scrub", s.Scrub.Last.Number > before.Scrub.Last.Number)
	return fmt.Sprintf("term %d, leader %q, voters %v, panel %v, joint %v, suspect %v, refusal %q",
		core.Term, s.Leader, s.Voters, s.Panel, core.Members.Joint(), core.Suspect, s.Refusal)
}

func (w *world) lookAtStore(n *node, s store.Status) (summary string) {
	before := n.seen.store
	n.seen.store = s
	if n.lostAt != 0 && s.Serving && s.Missing == 0 && w.hasCaughtUp(n, s.Flushed) {
		n.lostAt = 0
	}
	w.countIf("flushes of a store", before.Flushed > 0 && s.Flushed > before.Flushed)
	w.countIf("rebuilds of a store", s.Copies > before.Copies && s.Partitions > 0)
	w.count("partitions moved", max(0, before.Partitions-s.Partitions))
	return fmt.Sprintf("serving %v, %d partitions, %d missing, problem %q, held up %q", s.Serving, s.Partitions, s.Missing, s.Problem, s.HeldUp)
}

func (w *world) hasCaughtUp(n *node, reached logpos.Index) bool {
	return reached >= w.releasedBy(n.lostAt+lookEvery)
}

// releasedBy is the furthest index that had been seen released by some time.
func (w *world) releasedBy(when time.Duration) logpos.Index {
	for _, r := range slices.Backward(w.released) {
		if r.at <= when {
			return r.index
		}
	}
	return 0
}

// adopt follows a newer layout, and starts the stores that it adds.
func (w *world) adopt(layout *cluster.Cluster) {
	before := w.layout
	w.layout = layout
	for _, p := range layout.Processes() {
		if now, isStore := layout.Store(p); isStore && now.Failed {
			was, known := before.Store(p)
			w.countIf("stores given up for a hot spare", known && !was.Failed)
		}
		if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.Name == p }) {
			w.enlist(w.addNode(p))
		} else if n := w.node(p); !slices.Equal(before.Addresses(p), layout.Addresses(p)) {
			w.count("processes moved to other addresses", 1)
			if n.file = layout; n.Up() {
				n.Kill()
				n.Start(layout)
			}
		}
	}
}

// tallyServers counts what only the end shows.
func (w *world) tallyServers() {
	w.countIf("runs that came down to one voter", slices.ContainsFunc(w.memberships, func(m protocol.Membership) bool { return m.Voters.Sites.Len() == 1 }))
}

// failWithStatus first traces every status in full, for a cluster that is stuck.
func (w *world) failWithStatus(check, format string, args ...any) {
	for _, n := range w.nodes {
		var status any
		switch server := n.Server().(type) {
		case *lognode.Server:
			s := server.Unconfirmed()
			s.Events, s.History, status = nil, nil, &s
		case *store.Server:
			status = server.Status()
		case *witness.Server:
			status = server.Status()
		}
		text, _ := json.Marshal(status) // what cannot be shown is left out
		w.tracef(string(n.Name), "last status: %s", text)
	}
	w.fail(check, format, args...)
}
