package lognode

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine/overlay"
	"holdout/internal/lognode/hedge"
	"holdout/internal/lognode/logtime"
	"holdout/internal/lognode/operator"
	"holdout/internal/lognode/sequencer"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

// inboxSize bounds each of the leader's inboxes. A full one blocks the sender's
// connection, which is back-pressure without loss: a dropped batch would cost
// all those behind it too.
const inboxSize = 64

// leadership is one term of leadership: a Sequencer and the goroutine that drives it.
type leadership struct {
	server  *Server
	term    logpos.Term
	host    quorum.Host
	began   voting.Time
	ended   chan struct{}
	pace    atomic.Pointer[logtime.Pace]
	timers  timers
	waiting waiting
	hedger  *hedge.Hedger // all fetches go through it
	// requests come from gateways, and answers from stores. They are apart
	// because a sequencer that is full needs answers to make room.
	requests, answers chan input
	listers           sync.Map                          // from each gateway to its *lister
	directory         atomic.Pointer[overlay.Directory] // the sequencer's, once there is one

	// gathered is nil unless the next entry is gathering batches, and is then the channel of gap.
	// That timer is a real one, so a clock that stands still cannot hold an entry back.
	gathered <-chan time.Time
	gap      *sched.Timer
	outgoing *transport.Batch // what the sequencer sends in one step
	writable bool             // as the gateways were last told
	released logpos.Position  // as the sequencer was last told
	faults   int              // commands that have panicked

	busy           atomic.Bool // see executorIsBusy
	releasedWrites atomic.Uint64
	parkedBatches  atomic.Uint64
	releasedBytes  atomic.Uint64 // of light entries, since the demand was last measured

	retentions   retentionPoll
	resumeExpiry atomic.Bool                 // an operator has asked for that
	rules        atomic.Pointer[ageingRules] // nil until an entry of this term is released

	clockAnswered chan struct{} // see onTime

	layouts *operator.Controller
	trail   trailInbox
}

// input is a message for the sequencer, with its size on the wire, or more if it takes far more in memory.
type input struct {
	from    cluster.Process
	message wire.Message
	size    int
	taken   chan struct{} // of a large one: see put
}

// largeInput is the size above which a connection has only one input in an inbox, which so is bounded in bytes too.
const largeInput = 512 << 10

// take is for when an input leaves its inbox.
func (in input) take() input {
	if in.taken != nil {
		close(in.taken)
	}
	return in
}

// put waits for room in an inbox, and reports false if the leadership ended first.
func (r *leadership) put(inbox chan input, in input) bool {
	if in.size > largeInput {
		in.taken = make(chan struct{})
	}
	select {
	case inbox <- in:
	case <-r.ended:
		return false
	}
	if in.taken != nil {
		select {
		case <-in.taken:
		case <-r.ended:
			return false
		}
	}
	return true
}

// runLeadership leads whenever the voting core does, or is about to.
func (s *Server) runLeadership(ctx context.Context) error {
	for ctx.Err() == nil {
		progress, changed := s.voter.watch()
		if progress.invites != 0 {
			if err := s.lead(ctx, progress.invites); err != nil {
				return err
			}
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

// lead invites the gateways as soon as this site expects to lead. Their batches and
// reads then travel while the votes do, and wait here for the outcome.
func (s *Server) lead(ctx context.Context, term logpos.Term) error {
	r := &leadership{
		server: s, term: term, began: s.clock.Monotonic(), host: s.layout.Current().HostOf(s.site), ended: make(chan struct{}),
		hedger: hedge.New(s.self, s.stores.Routes, s.sendFetch), trail: newTrailInbox(),
		gap: sched.NewTimer(), outgoing: s.net.NewBatch(),
		requests: make(chan input, inboxSize), answers: make(chan input, inboxSize), clockAnswered: make(chan struct{}, 1),
	}
	r.layouts = s.requests.NewController(r.ended)
	s.leadership.Store(r)
	s.announce()
	ctx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup

	seq, err := r.begin(ctx)
	if seq != nil {
		r.directory.Store(seq.Directory())
		tasks.Go(r.layouts.Run)
		tasks.Go(func() {
			_ = every(ctx, hedge.TickEvery, func() error { r.hedger.Tick(s.clock.Monotonic()); return nil })
		})
		tasks.Go(func() { s.scrubber.Run(ctx) })
		r.serve(ctx, seq)
		seq.Close()
		r.outgoing.Flush()
	}

	s.leadership.Store(nil)
	close(r.ended)
	s.announce()
	stop()
	tasks.Wait()
	return err
}

func (r *leadership) lasts(ctx context.Context, p progress) bool {
	return ctx.Err() == nil && p.invites == r.term
}

// awaitElection reports whether this site has won the term.
func (r *leadership) awaitElection(ctx context.Context) bool {
	for {
		progress, changed := r.server.voter.watch()
		if lasts := r.lasts(ctx, progress); !lasts || progress.leading {
			return lasts
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// begin makes the sequencer, or returns nil if the leadership ends first. It usually
// waits for one sync, that of the election's own entry. No progress of the core
// tells of that, so it polls; the lease is a round trip away in any case.
func (r *leadership) begin(ctx context.Context) (*sequencer.Sequencer, error) {
	s := r.server
	if !r.awaitElection(ctx) {
		return nil, nil
	}
	s.stores.WakeFeeds()
	for last := s.voter.last(); ; time.Sleep(time.Millisecond) {
		tail, ok, err := readTail(s.log, last, s.stores.Routes().Applied, s.stores.Furthest())
		if progress, _ := s.voter.watch(); err != nil || !r.lasts(ctx, progress) {
			return nil, err
		}
		if ok {
			r.pace.Store(s.clocks.Resume(tail.Last))
			now := s.clock.Monotonic()
			r.timers = timers{now: now, own: now, moved: now}
			retention := s.layout.Current().RetentionFor(tail.Last.IDRetention, tail.Last.Time == 0)
			return sequencer.New(sequencer.Config{
				Term: r.term, Limits: sequencer.DefaultLimits(), IDRetention: retention, HashSecret: s.layout.Current().HashSecret,
				FirstFetch: rand.Uint64() >> 2, Tail: tail, Resident: s.memory, Fault: r.reportFault, Released: s.meters.released,
				Spawn:  func(help func()) { go help() },
				Import: s.layout.Current().Import,
			}, r, now), nil
		}
	}
}

// serve takes whatever has arrived, and then steps. An idle leader makes an
// entry of each batch at once, and a busy one of all that came in a gap.
func (r *leadership) serve(ctx context.Context, seq *sequencer.Sequencer) {
	ticker := sched.NewTicker(sequencer.TickEvery)
	defer ticker.Stop()
	alarm := sched.NewTimer()
	defer alarm.Stop()
	defer r.gap.Stop()
	defer r.server.meters.leave()
	for {
		r.server.meters.enter(sequencer.Running)
		r.takeArrived(seq)
		progress, changed := r.server.voter.watch()
		if !r.lasts(ctx, progress) {
			return
		}
		select {
		case <-ticker.C:
			seq.Tick(r.conditions(seq, progress))
		case <-r.gathered:
			r.gathered = nil
		default:
		}
		now := r.conditions(seq, progress)
		seq.Answer(now)
		r.flush()
		again := seq.Step(now)
		r.publish(seq, progress)
		clockAnswered := r.probeClocks(seq)
		if r.flush(); again {
			continue
		}
		if at := seq.WakeAt(); at != 0 {
			alarm.Reset(at - r.timers.now)
		} else {
			alarm.Stop()
		}
		r.server.meters.enter(seq.Waiting())
		select {
		case <-alarm.C:
		case <-clockAnswered:
		case in := <-r.inbox(seq):
			r.waiting.add(in.take())
		case in := <-r.answers:
			seq.Receive(in.from, in.take().message, in.size)
		case <-ticker.C:
			seq.Tick(r.conditions(seq, progress))
		case <-r.gathered:
			r.gathered = nil
		case <-changed:
		}
	}
}

// flush sends what the sequencer has said. The system calls are left to other goroutines if its own has enough to do.
func (r *leadership) flush() {
	if r.busy.Load() || len(r.requests) > 0 {
		r.outgoing.FlushInBackground()
	} else {
		r.outgoing.Flush()
	}
}

// publish shows the outcome of a step to the rest of the process, and tells the
// gateways when writes begin or cease to be taken.
func (r *leadership) publish(seq *sequencer.Sequencer, p progress) {
	r.releasedWrites.Store(seq.ReleasedWrites())
	r.parkedBatches.Store(seq.ParkedBatches())
	r.publishRules(seq.ReleasedTimes())
	r.releasedBytes.Add(seq.TakeReleasedBytes())
	if writable := r.server.refusal(p) == ""; writable != r.writable {
		r.writable = writable
		r.server.announce()
	}
}

// inbox is nil, and so never ready, while the sequencer is full.
func (r *leadership) inbox(seq *sequencer.Sequencer) chan input {
	if seq.Full() || r.waiting.full() {
		return nil
	}
	return r.requests
}

// takeArrived never waits, and stops in time for a step however fast the inboxes refill.
func (r *leadership) takeArrived(seq *sequencer.Sequencer) {
	if swap := r.layouts.TakeSwap(); swap != nil {
		seq.SwapLayout(swap)
	}
	for len(r.trail.arrived) > 0 {
		seq.KeepTrail(<-r.trail.arrived)
	}
	for range 2 * inboxSize {
		select {
		case in := <-r.inbox(seq):
			r.waiting.add(in.take())
		case in := <-r.answers:
			seq.Receive(in.from, in.take().message, in.size)
		default:
			return
		}
	}
}

// conditions also gives the sequencer the requests that may be stamped with their time.
func (r *leadership) conditions(seq *sequencer.Sequencer, p progress) sequencer.Conditions {
	s := r.server
	now := r.now()
	r.released = p.released
	r.timers.advance(s.clock.Monotonic(), now.Passed)
	r.waiting.release(seq, s.clocks, now)
	return sequencer.Conditions{
		Now: r.timers.now, Unconfirmed: r.timers.unconfirmed, LogTime: now.Time, Moment: now, Skew: now.Skew, Format: s.layout.Current().Format, Routes: s.stores.Routes(),
		Released: p.released.Index, Admitted: p.refusal == "" && !p.yields, Frozen: p.fullLogs != 0 || !s.stores.Covered(), Congested: p.room == voting.Congested,
		Crowded: p.room == voting.Crowded, AwaitedSyncs: p.syncs, LargestEntry: int(s.layout.Current().Settings.Timing().Backlog()),
		Gathering: r.gathered != nil, Writable: r.writable && s.audience.hears(r.timers.own, r.host),
		NoRoom: whyShortOfSpace(s.stores.Routes()), HoldLag: now.HoldLag, HoldMargin: now.HoldMargin,
		Retention: r.retentions.count(s.layout.Current()), ResumeExpiry: r.resumeExpiry.Load(),
	}
}

// reportFault logs ever more seldom, since a client may send its command again and again.
func (r *leadership) reportFault(fault any) {
	if r.faults++; r.faults&(r.faults-1) == 0 {
		r.server.logger.Error("a command met a bug, and was refused: please report this", "fault", withoutNames(fault), "count", r.faults, "stack", string(debug.Stack()))
	}
}

// withoutNames ends a fault's message before any key or account that it quotes, since the line is meant to be passed on.
func withoutNames(fault any) string {
	message, _, _ := strings.Cut(fmt.Sprint(fault), `"`)
	return message
}

// Propose implements sequencer.World.
func (r *leadership) Propose(data []byte) (logpos.Index, error) {
	at, err := r.server.voter.propose(r.term, data)
	r.busy.Store(len(data) > busyEntryBytes)
	if err == nil && len(data) > tickEntryBytes {
		r.gatherAfter(at, len(data))
	}
	return at.Index, err
}

// busyEntryBytes is the size of entries from which the executor's time is worth more than a hand-off to another goroutine.
const busyEntryBytes = 64 << 10

// executorIsBusy reports whether this log leads, and its last entry was that large.
func (s *Server) executorIsBusy() bool {
	r := s.leadership.Load()
	return r != nil && r.busy.Load()
}

// tickEntryBytes bounds an entry that only tells the time. Nothing waits behind those.
const tickEntryBytes = 80

// gatherAfter has the next entry gather batches for a while. However small, an entry costs a sync at every site and some twenty messages.
func (r *leadership) gatherAfter(entry logpos.Position, bytes int) {
	// A payment takes about 70 bytes of an entry and a microsecond of the executor. So the gap lasts about as long as the entry took to make.
	const perByte = 15 * time.Nanosecond
	if gap := sched.Gap(int(entry.Index-r.released.Index), time.Duration(bytes)*perByte); gap > 0 {
		r.gap.Reset(gap)
		r.gathered = r.gap.C
	}
}

// Send implements sequencer.World.
func (r *leadership) Send(to cluster.Process, m wire.Message) {
	lane := transport.Bulk
	if to.Role() == cluster.RoleStore {
		lane = transport.Reads
	}
	switch m := m.(type) {
	case *wire.Fetch:
		r.hedger.Fetch(r.server.clock.Monotonic(), to, m)
		return
	case *wire.Cancel:
		m.Asker = r.server.self
	case *wire.Replies:
		lane, m.Released = lane.Or(m.Heavy), r.released
	}
	r.outgoing.Send(to, lane, wire.Encode(m))
}
