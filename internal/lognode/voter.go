package lognode

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

const (
	// flowingTicks is longer than an idle leader's time between entries, and shorter than a heartbeat's.
	flowingTicks = 3
)

var (
	errNoOwnEntry = errors.New("the new leader's first entry is not released yet")
	errBroken     = errors.New("the log on disk cannot be read")
)

// voter drives the voting core. Whoever has an input takes the lock and steps
// the core on its own goroutine, so a heartbeat has no queue to wait in.
//
// Invariant: the lock is never held across a sync, a blocking send, or the
// decoding, executing or encoding of data. That is why load cannot cost a lease.
type voter struct {
	layout *cluster.Live
	clock  clock.Clock
	net    *transport.Network
	logErr func() error // why the log cannot be used any more, or nil
	disk   *diskQueue
	events *eventLog
	bulk   *bulkQueue
	noRoom atomic.Bool // it has no vote, and its log is full of what no other site has

	mu        sync.Mutex
	node      *voting.Node
	broken    bool // the core met a damaged log in the middle of a step
	progress  progress
	changed   chan struct{} // closed when progress changes
	stillness stillness
	ticked    time.Time               // by the timers that make the ticks
	beaten    time.Time               // likewise: when the last heartbeat came
	first     logpos.Position         // of the first proposal in the last term that had one
	flowing   [quorum.MaxHost + 1]int // for how many more ticks each host can expect another entry
}

// progress is what the rest of the process needs to know of the core.
type progress struct {
	term     logpos.Term
	leading  bool
	invites  logpos.Term // the term that it leads or is about to, or zero
	refusal  string      // why a proposal would be refused; empty if it would not
	released logpos.Position
	fullLogs quorum.HostSet // voters that have no room for more writes
	room     voting.Room    // on the links to the voters
	syncs    time.Duration  // see voting.Node.AwaitedSyncs
	yields   bool           // its clock stands still, and another site would lead
	sites    quorum.HostSet // that vote
	voters   int            // see voting.Node.FewestVoters
}

// step runs f on the core, and sends on their way the messages and writes that result.
func (v *voter) step(f func(now voting.Time)) {
	v.stepCore(f)
	v.bulk.flush()
}

func (v *voter) stepCore(f func(now voting.Time)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.broken {
		return
	}
	defer v.survive()
	now := v.clock.Monotonic() // under the lock, so that the core never sees time go back
	f(now)
	out := v.node.Output()
	v.disk.add(out.Writes)
	for _, m := range out.Messages {
		v.dispatch(m)
	}
	for h := range out.Withdrawn.All() {
		v.bulk.withdraw(h)
	}
	for _, e := range out.Events {
		v.events.addDecision(e)
	}
	v.publish(now)
}

// try is step for a request that the core may refuse.
func (v *voter) try(f func(now voting.Time) error) error {
	err := errBroken
	v.step(func(now voting.Time) { err = f(now) })
	return err
}

// between runs f, which must be quick, between two steps of the core.
func (v *voter) between(f func()) { v.step(func(voting.Time) { f() }) }

// survive turns Raft's panic on an unreadable log into silence, until the
// process stops with the disk's own message. Any other panic goes on.
func (v *voter) survive() {
	if v.logErr() != nil {
		v.broken = recover() != nil
	}
}

func (v *voter) publish(now voting.Time) {
	next := progress{invites: v.node.Candidacy(), released: v.node.Released(), fullLogs: v.node.FullLogs(), sites: v.node.VotingSites(), voters: v.node.FewestVoters()}
	if next.term, next.leading = v.node.Leading(); next.leading {
		next.invites, next.room, next.syncs = next.term, v.node.Room(), v.node.AwaitedSyncs()
		next.yields = v.stillness.yields()
		if err := v.node.Admit(now); err != nil {
			next.refusal = err.Error()
		}
	}
	if next != v.progress {
		v.progress = next
		close(v.changed)
		v.changed = make(chan struct{})
	}
}

// watch returns the core's progress, and a channel that is closed when there is more.
func (v *voter) watch() (progress, <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.progress, v.changed
}

// dispatch sends a message, or drops it if there is no room: the core resends.
func (v *voter) dispatch(m protocol.Message) {
	if !m.Bulk() {
		layout := v.layout.Current()
		send(v.net, layout.VoterAt(m.To), transport.Control, &wire.Voting{Message: m.InFormat(layout.Format)})
		return
	}
	if !v.needless(m) {
		v.bulk.add(m)
	}
}

// needless picks out an Append without entries that closely follows one with
// some. Raft sends one for every commit, and each is answered, which would double
// the traffic of replication. The next entry tells the same, and finds out a loss
// just as well; if none follows, the next heartbeat's Append is let through.
func (v *voter) needless(m protocol.Message) bool {
	app, ok := m.Body.(*protocol.Append)
	if ok && len(app.Entries) > 0 {
		v.flowing[m.To] = flowingTicks
		return false
	}
	return ok && v.flowing[m.To] > 0
}

// receive drops entries while the disk is behind, because the core would keep
// them all in memory, and while the log has no room for them. Heartbeats still pass,
// and the leader sends the entries again.
func (v *voter) receive(m protocol.Message) {
	if m.Bulk() && (v.disk.full() || v.noRoom.Load()) {
		return
	}
	v.step(func(now voting.Time) {
		if _, stands := m.Body.(*protocol.VoteRequest); stands {
			v.stillness.noteCandidate()
		}
		if _, beats := m.Body.(*protocol.Heartbeat); beats {
			v.beaten = time.Now()
		}
		v.node.Receive(now, m)
	})
}

func (v *voter) tick(own protocol.Copy, tally protocol.Tally, measured voting.Measurements) {
	v.step(func(now voting.Time) {
		for h := range v.flowing {
			v.flowing[h] = max(0, v.flowing[h]-1)
		}
		v.stillness.tick(now)
		v.node.CountTicks(v.skippedTicks())
		v.node.SetCopy(own)
		v.node.SetTally(tally)
		v.node.SetMeasurements(measured)
		v.node.Tick(now)
	})
}

func (v *voter) skippedTicks() int {
	since := min(time.Since(v.ticked), time.Minute)
	v.ticked = time.Now()
	return max(0, int(since/voting.TickEvery)-1)
}

// needs gives the demand and the limit on the log as the core knows them, and a round trip for each host that is in touch.
func (v *voter) needs() (demand protocol.Demand, limit uint64, inTouch map[quorum.Host]time.Duration) {
	v.between(func() { demand, limit, inTouch = v.node.Demand(), v.node.LogLimit(), v.node.RoundTrips() })
	return demand, limit, inTouch
}

func (v *voter) synced(seq uint64) {
	v.step(func(now voting.Time) { v.node.Synced(now, seq) })
}

func (v *voter) propose(term logpos.Term, data []byte) (at logpos.Position, err error) {
	err = v.try(func(now voting.Time) (err error) {
		if at, err = v.node.Propose(now, term, data); err == nil && v.first.Term != term {
			v.first = at
		}
		return err
	})
	return at, err
}

// vouchForRead names a position at which a read that arrived before this call may be
// served. The core's own first entry does not suffice: it carries no time, and
// a read there would show keys that expired during the election.
func (v *voter) vouchForRead() (at logpos.Position, err error) {
	err = v.try(func(now voting.Time) (err error) {
		if at, err = v.node.VouchForRead(now); err == nil && (v.first.Term != at.Term || at.Before(v.first)) {
			return errNoOwnEntry
		}
		return err
	})
	return at, err
}

// attest takes no step: the answer changes nothing, and reads no clock.
func (v *voter) attest(round uint64) (a protocol.Attestation, ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.node.Attest(round), !v.broken
}

func (v *voter) last() (at logpos.Position) {
	v.between(func() { at = v.node.Last() })
	return at
}

func (v *voter) trimmable() (upTo logpos.Index) {
	v.between(func() { upTo = v.node.Trimmable() })
	return upTo
}

func (v *voter) status() (s voting.Status) {
	v.step(func(now voting.Time) {
		if s = v.node.Status(now); s.Leader != 0 && !s.Leading && time.Since(v.beaten) > clock.HearsayLife {
			s.Leader, s.Refusal = 0, "no leader is heard, and this log's clock stands still or crawls; set it right"
		}
	})
	return s
}

// surroundings is for operators only, unlike status, which gateways ask for all the time.
func (v *voter) surroundings() (outlook voting.Survey, roundTrips map[quorum.Host]time.Duration) {
	v.between(func() { outlook, roundTrips = v.node.Survey(), v.node.RoundTrips() })
	return outlook, roundTrips
}
