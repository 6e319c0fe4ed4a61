package gateway

import (
	"context"
	"log/slog"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/confirm"
	"holdout/internal/engine"
	"holdout/internal/process"
	"holdout/internal/socket"
	"holdout/internal/transport"
	"holdout/internal/wire"
)

const (
	tickEvery = 10 * time.Millisecond
	tidyEvery = 250 * time.Millisecond
)

// relay carries the commands of all connections to the cluster, and the replies
// back. It is one state machine under one mutex, which is taken for a flush's
// worth of commands or a frame's worth of replies, and seldom for one connection.
type relay struct {
	self     cluster.Process
	network  *transport.Network
	rounds   *confirm.Rounds
	clock    clock.Clock
	logger   *slog.Logger
	limits   limits
	deadline time.Duration
	work     chan struct{} // there may be something to flush
	woken    atomic.Bool   // work has been signalled since the last flush
	intake   intake

	mutex        sync.Mutex
	now          time.Duration
	stopBy       time.Duration // caps every deadline once the gateway is stopping
	standings    standings
	roster       wire.Roster // the newest that a leader has told of
	leader       leader
	lastKnown    leader
	blame        blame
	stream       *stream
	reads        *reads
	pipelines    map[*pipeline]struct{}
	touched      []*pipeline // to advance before the mutex is let go
	ready        []*pipeline // to write to once it is
	agenda       agenda
	unwritableAt time.Duration // when a write last could not have been acknowledged
	helloAt      time.Duration
	tidyAt       time.Duration

	writeGate, readGate *gate
	originals           *originals
	joining             joining
	sharers             sharers

	heavyStream *stream
	heavyReads  *reads
	budgets     [kindsOfWork]budget
	unserved    unserved
	costly      *costlyClients
	adjustAt    time.Duration
	timeUntil   time.Duration // see probeEvery

	waiting int // commands unanswered
	held    int // their memory
	unsent  int // the memory of replies that clients have not taken
	counts  Counts

	writeWaits, readWaits waitMeter
}

func newRelay(cfg process.Config, network *transport.Network) *relay {
	deadline := cfg.Layout.Current().Settings.CommandDeadline
	r := &relay{
		self: cfg.Self, network: network, clock: cfg.Clock, logger: cfg.Logger, limits: defaultLimits,
		rounds:    confirm.New(network, cfg.Layout),
		deadline:  max(deadline-deadlineMargin, deadline/2),
		work:      make(chan struct{}, 1),
		stopBy:    math.MaxInt64,
		standings: standings(nil).of(cfg.Layout.Current().Sites),
		pipelines: map[*pipeline]struct{}{},
	}
	r.stream, r.reads = newStream(r, false), newReads(r, false)
	r.writeGate, r.readGate = newGate(r, r.stream, &r.stream.window), newGate(r, r.reads, &r.reads.window)
	r.originals, r.sharers = new(originals), sharers{}
	r.costly = new(costlyClients)
	r.heavyStream, r.heavyReads = newStream(r, true), newReads(r, true)
	for kind := range r.budgets {
		r.budgets[kind] = budget{rates: &r.limits.rates[kind], rate: r.limits.rates[kind].usual}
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

// takeLayout has the relay ask the logs of this layout from now on.
func (r *relay) takeLayout(c *cluster.Cluster) {
	r.lock()
	defer r.unlock()
	r.standings = r.standings.of(c.Sites)
}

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
	if len(r.ready) == 0 {
		r.mutex.Unlock()
		return
	}
	d := &delivery{pipelines: slices.Clone(r.ready)}
	clear(r.ready)
	r.ready = r.ready[:0]
	r.mutex.Unlock()
	go d.work()
}

// aside does work that may be large without the mutex, and then the rest with it.
// For light work, which is quicker done than handed over, it does both at once.
func (r *relay) aside(heavy bool, work, rest func()) {
	if !heavy {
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

// wake has run flush soon. It needs no mutex.
func (r *relay) wake() {
	if !r.woken.Load() && r.woken.CompareAndSwap(false, true) {
		select {
		case r.work <- struct{}{}:
		default:
		}
	}
}

// attach returns nil if there are too many connections.
func (r *relay) attach(conn net.Conn) *pipeline {
	r.lock()
	defer r.unlock()
	if len(r.pipelines) >= r.limits.connections {
		r.noteFailure(nil, "it has no room for more connections")
		return nil
	}
	p := &pipeline{relay: r, socket: conn, host: hostOf(conn), sender: sender{output: socket.Writer(conn)}}
	p.readerWake.L = locker{r}
	r.pipelines[p] = struct{}{}
	return p
}

func (r *relay) detach(p *pipeline) {
	r.lock()
	defer r.unlock()
	delete(r.pipelines, p)
	r.agenda.forget(p)
}

// run sends batches and keeps time until ctx ends.
func (r *relay) run(ctx context.Context) {
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			r.tick()
		case <-r.work:
		}
		if commands := r.flush(); commands > 0 {
			time.Sleep(flushGap(commands))
		}
	}
}

// flush sends what can be sent, and counts the commands.
func (r *relay) flush() int {
	r.lock()
	defer r.unlock()
	r.woken.Store(false)
	r.takeIn() // what was left since the mutex was taken has woken nobody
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
	r.lock()
	defer r.unlock()
	r.chooseLeader()
	if r.obstacle() != "" {
		r.unwritableAt = r.now
	}
	if r.now >= r.helloAt {
		r.helloAt = r.now + helloEvery
		r.greet()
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
	r.writeGate.tick()
	r.readGate.tick()
	r.tickJoining()
	if r.now >= r.adjustAt {
		r.adjustAt = r.now + adjustEvery
		r.adjustBudgets()
	}
}

// greet asks every log for its standing, and tells the leader how long it keeps this gateway waiting.
func (r *relay) greet() {
	unheard := r.standings.unheard(r.now)
	for _, s := range r.standings {
		hello := wire.Hello{Wall: engine.TimeOf(r.clock.Wall()), Unheard: unheard}
		if s.log == r.leader.log {
			hello.Sent = r.stream.lastUnanswered()
			hello.Waited = r.blame.of(s.log, r.stream.waited(), r.now)
		}
		r.network.Send(s.log, transport.Control, wire.Encode(&hello))
	}
}

func (r *relay) receive(from cluster.Process, frame []byte) {
	message, err := wire.Accept(from, r.self, frame)
	if err != nil {
		r.logger.Warn("dropping a frame", "from", from, "error", err)
		return
	}
	if m, ok := message.(*wire.Attested); ok && !r.rounds.Receive(from, m) {
		return
	}
	r.lock()
	defer r.unlock()
	switch m := message.(type) {
	case *wire.Standing:
		r.standings.hear(from, *m, r.now)
		if m.Leading && m.Roster.Changes >= r.roster.Changes {
			if m.Roster.Changes > r.roster.Changes {
				r.forgetFloors()
			}
			r.roster = m.Roster
		}
		r.chooseLeader()
		if from == r.leader.log {
			r.stream.echoed(m.Echo)
			r.heavyStream.echoed(m.Echo)
		}
	case *wire.Sounding:
		r.network.Send(from, transport.Control, wire.Encode(&wire.Sounding{Sent: m.Sent}))
	case *wire.Registered:
		r.stream.registered(m)
		r.heavyStream.registered(m)
	case *wire.Replies:
		r.stream.replied(m)
		r.heavyStream.replied(m)
	case *wire.Fetched:
		r.reads.fetched(m)
		r.heavyReads.fetched(m)
	case *wire.Attested:
		r.reads.confirmed()
		r.heavyReads.confirmed()
	}
	if r.writeGate.turns.Len()+r.readGate.turns.Len() > 0 {
		r.wake()
	}
	if r.stream.waiting.len()+r.reads.waiting.len()+r.heavyStream.waiting.len()+r.heavyReads.waiting.len() > 0 || r.stream.again < r.stream.sent.tail {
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
		r.logger.Warn("lost the leader", "site", before.log.Place(), "reason", r.standings.whyLeaderless(r.now))
	case r.leader.log != r.lastKnown.log || r.leader.term != r.lastKnown.term:
		r.logger.Info("following a new leader", "site", r.leader.log.Place(), "term", r.leader.term)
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
func (r *relay) stopReading(grace time.Duration) {
	r.lock()
	defer r.unlock()
	r.stopBy = r.now + grace
	for p := range r.pipelines {
		p.socket.SetReadDeadline(longAgo) // fails only if it is closed already
	}
}

func (r *relay) disconnectAll() {
	r.lock()
	defer r.unlock()
	r.stopBy = r.now
	for p := range r.pipelines {
		p.disconnect()
	}
}
