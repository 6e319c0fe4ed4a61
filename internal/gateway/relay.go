package gateway

import (
	"log/slog"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/gateway/admission"
	"holdout/internal/net/socket"
	"holdout/internal/net/transport"
	"holdout/internal/process"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	tickEvery = 10 * time.Millisecond
	tidyEvery = 250 * time.Millisecond
)

// relay carries the commands of its connections to the cluster, and the replies
// back. It is one state machine under one mutex, which is taken for a flush's
// worth of commands or a frame's worth of replies, and seldom for one connection.
type relay struct {
	*common
	logger, leaderLog    *slog.Logger
	limits               limits
	inbox                chan envelope
	ended                chan struct{} // closed once nothing is taken from the inbox
	pipelines            members
	work                 chan struct{} // there may be something to flush
	woken                atomic.Bool   // work has been signalled since the last flush
	exhausted            atomic.Bool   // see noteExhaustion
	intake               intake
	poller               *socket.Poller // of its clients' connections
	arrivals, handshakes *quota

	mutex        sync.Mutex
	now          time.Duration
	stopBy       time.Duration // caps every deadline once the gateway is stopping
	freezes      uint32        // that it has acted on: see vigil
	standings    standings
	roster       wire.Roster   // the newest that a leader has told of
	networkFloor time.Duration // likewise: the least since the floors were last forgotten for it
	leader       leader
	lastKnown    leader
	lastLed      voting.Term // for the status
	ledAt        time.Time   // likewise: when a log last said that it leads or is about to, by the timers
	stream       *stream
	reads        *reads
	touched      []*pipeline // to advance before the mutex is let go
	ready        []*pipeline // to write to once it is
	agenda       agenda
	unwritableAt time.Duration // when a write last could not have been acknowledged
	tidyAt       time.Duration
	tickedAt     time.Duration

	writeGate, readGate *gate
	timeouts            admission.Timeouts
	joining             joining
	sharers             sharers

	heavyStream *stream
	heavyReads  *reads
	budgets     [kindsOfWork]budget
	census      census
	unserved    unserved
	adjustAt    time.Duration
	timeUntil   time.Duration // see probeEvery

	waiting int // commands unanswered
	held    int // their memory
	spare   int // that of the empty places in their queues
	unsent  int // the memory of replies that clients have not taken
	counts  Counts

	writeWaits, readWaits waitMeter
}

func newRelay(shared *common, cfg process.Config, l limits) *relay {
	r := &relay{
		common: shared, logger: cfg.Logger, leaderLog: cfg.Logger, limits: l,
		inbox:      make(chan envelope, inboxMessages),
		ended:      make(chan struct{}),
		work:       make(chan struct{}, 1),
		poller:     socket.NewPoller(),
		arrivals:   newQuota(mostArrivals, leastArrivals),
		handshakes: newQuota(mostHandshakes, leastHandshakes),
		stopBy:     math.MaxInt64,
		standings:  standings(nil).of(cfg.Layout.Current().Sites),
		pipelines:  members{set: map[*pipeline]struct{}{}, hosts: map[netip.Addr]*holdings{}},
	}
	r.stream, r.reads = newStream(r, false), newReads(r, false)
	r.writeGate, r.readGate = newGate(r, r.stream, &r.stream.window), newGate(r, r.reads, &r.reads.window)
	r.sharers = sharers{}
	r.heavyStream, r.heavyReads = newStream(r, true), newReads(r, true)
	for kind := range r.budgets {
		r.budgets[kind] = budget{rates: &r.limits.rates[kind], rate: max(r.limits.rates[kind].least, r.limits.rates[kind].usual)}
	}
	return r
}

// path is a way to the cluster: a stream, or a read path.
type path interface {
	flush()
	tick()
	follow()
	hurry()
}

// paths lists the light ones first.
func (r *relay) paths() [4]path { return [...]path{r.stream, r.reads, r.heavyStream, r.heavyReads} }

// lock also reads the clock, once for all that happens until unlock.
func (r *relay) lock() {
	r.mutex.Lock()
	r.now = r.clock.Monotonic()
	r.takeIn()
}

func (r *relay) tryLock() bool {
	if !r.mutex.TryLock() {
		return false
	}
	r.now = r.clock.Monotonic()
	r.takeIn()
	return true
}

func (r *relay) unlock() {
	for i := 0; i < len(r.touched); i++ { // advancing one may touch more
		p := r.touched[i]
		p.touched = false
		p.advance()
	}
	clear(r.touched)
	r.touched = r.touched[:0]
	r.noteExhaustion()
	if len(r.ready) == 0 {
		r.mutex.Unlock()
		return
	}
	ready := slices.Clone(r.ready)
	clear(r.ready)
	r.ready = r.ready[:0]
	r.mutex.Unlock()
	socket.Each(ready, (*pipeline).write)
}

// aside does work that may be large without the mutex, and then the rest with it.
// For a little work, which is quicker done than handed over, it does both at once.
func (r *relay) aside(large bool, work, rest func()) {
	if !large {
		work()
		rest()
		return
	}
	go func() {
		work()
		r.lock()
		defer r.unlock()
		rest()
	}()
}

// locker lets a sync.Cond go through lock and unlock.
type locker struct{ *relay }

func (l locker) Lock() { l.lock() }

func (l locker) Unlock() { l.unlock() }

// touch has p advanced at the next unlock, once however many of its replies came.
func (r *relay) touch(p *pipeline) {
	if !p.touched {
		p.touched = true
		r.touched = append(r.touched, p)
	}
}

// wake has the relay flush soon. It needs no mutex.
func (r *relay) wake() {
	if !r.woken.Load() && r.woken.CompareAndSwap(false, true) {
		select {
		case r.work <- struct{}{}:
		default:
		}
	}
}

// flush sends what can be sent, and counts the commands.
func (r *relay) flush() int {
	r.dropStale()
	r.chooseLeader()
	r.writeGate.serve()
	r.readGate.serve()
	for kind := range r.budgets {
		r.budgets[kind].serve(r.now)
	}
	before := r.stream.commands + r.reads.commands
	for _, path := range r.paths() {
		path.flush()
	}
	return r.stream.commands + r.reads.commands - before
}

func (r *relay) tick() {
	r.chooseLeader()
	if r.obstacle() != "" {
		r.unwritableAt = r.now
	}
	if r.now >= r.tidyAt {
		r.tidyAt = r.now + tidyEvery
		r.sharers.sweep()
	}
	r.keepAppointments()
	r.writeWaits.tick(r.now)
	r.readWaits.tick(r.now)
	for _, path := range r.paths() {
		path.tick()
	}
	r.tickGates()
	r.tickJoining()
	if r.now >= r.adjustAt {
		r.adjustAt = r.now + adjustEvery
		r.adjustBudgets()
	}
	if r.now-r.tickedAt >= closedLate { // it was held up, and must first hear of the clients that gave up meanwhile
		r.wake()
	} else if !r.woken.Load() {
		r.flush()
	}
	r.tickedAt = r.now
}

// greet asks every log for its standing, and tells it whether writes are held up.
func (r *relay) greet(heldUp bool, callers wire.Callers) {
	hello := wire.Hello{HeldUp: heldUp, Unheard: r.standings.unheard(r.now), Answered: r.answered.position()}
	hello.RetentionSetting = r.layout.Current().RetentionToReport()
	for _, s := range r.standings {
		if hello.Callers = wire.NoCallers; s.log == r.leader.log {
			hello.Callers = callers
		}
		r.network.Send(s.log, transport.Control, wire.Encode(&hello))
	}
}

func (r *relay) receive(from cluster.Process, message wire.Message) {
	switch m := message.(type) {
	case *wire.Standing:
		r.standings.hear(from, *m, r.answered.position(), r.now)
		if m.Leading || m.Opening {
			r.ledAt = time.Now()
		}
		if m.Leading {
			r.lastLed = max(r.lastLed, m.Term)
		}
		if m.Leading && m.Roster.Changes >= r.roster.Changes {
			if m.Roster != r.roster {
				r.forgetFloors()
			}
			r.roster = m.Roster
			r.noteNetworkFloor(m.Floor)
		}
		r.chooseLeader()
		if from == r.leader.log {
			r.census.elsewhere = m.Callers
			r.stream.echoed(m.Echo)
			r.heavyStream.echoed(m.Echo)
		}
	case *wire.Registered:
		r.stream.registered(m)
		r.heavyStream.registered(m)
	case *wire.Replies:
		r.answered.note(m.Released)
		r.stream.replied(m)
		r.heavyStream.replied(m)
	case *wire.Fetched:
		r.reads.fetched(m)
		r.heavyReads.fetched(m)
	case *wire.Attested:
		r.reads.confirmed()
		r.heavyReads.confirmed()
	}
	waiting := r.stream.waiting.len() + r.reads.waiting.len() + r.heavyStream.waiting.len() + r.heavyReads.waiting.len()
	if waiting > 0 || !r.writeGate.queue.Empty() || !r.readGate.queue.Empty() ||
		r.stream.again < r.stream.sent.tail || r.heavyStream.again < r.heavyStream.sent.tail {
		r.wake()
	}
}

// chooseLeader brings r.leader up to date, and tells both paths of a change.
func (r *relay) chooseLeader() {
	before := r.leader
	r.leader = r.standings.leader(r.now)
	if r.leader.log != before.log || r.leader.term != before.term {
		r.stream.since = r.now
	}
	switch {
	case r.leader == before:
	case !r.leader.known():
		r.leaderLog.Warn("lost the leader", "site", before.log.Place(), "reason", r.standings.whyLeaderless(r.now))
	case r.leader.log != r.lastKnown.log || r.leader.term != r.lastKnown.term:
		r.leaderLog.Info("following a new leader", "site", r.leader.log.Place(), "term", r.leader.term)
		r.lastKnown = r.leader
		r.forgetFloors()
		for _, path := range r.paths() {
			path.follow()
		}
	case r.leader.takesWrites(): // the same one is back, or has stopped refusing
		for _, path := range r.paths() {
			path.hurry()
		}
	}
}

func (r *relay) stopping() bool { return r.stopBy != math.MaxInt64 }

// stopReading has every connection end once it has answered what it has read.
func (r *relay) stopReading() {
	r.stopBy = r.now + stopGrace
	for _, p := range r.pipelines.all() {
		p.socket.SetReadDeadline(longAgo) // fails only if it is closed already
		r.touch(p)
	}
}

func (r *relay) disconnectAll() {
	r.stopBy = r.now
	for _, p := range r.pipelines.all() {
		p.disconnect()
	}
}
