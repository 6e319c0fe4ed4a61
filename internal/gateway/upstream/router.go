package upstream

import (
	"fmt"
	"holdout/internal/fairshare"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"log/slog"
	"sync/atomic"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/auth/certs"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/fifo"
	"holdout/internal/gateway/pause"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// Network carries frames to the cluster. Send reports false if it will not take one now.
type Network interface {
	Send(to cluster.Process, lane transport.Lane, frame []byte) bool
}

// Rounds asks the voters whether a leader still leads: see readquorum.Rounds.
type Rounds interface {
	Next(logpos.Term) (round uint64)
	Confirmed(logpos.Term) (round uint64)
}

// Shared is what the routers of one gateway have in common. It is safe for concurrent use.
type Shared struct {
	Network   Network
	Rounds    Rounds
	Layout    *cluster.Live
	Keys      *certs.Ring // nil without TLS
	Stopwatch *clock.Stopwatch
	Pauses    *pause.Detector
	// StaleAfter is how long a stream may go without a batch and be sure that the cluster still knows it.
	StaleAfter time.Duration
	Originals  Originals
	// LocalReaders counts the connections that are in READONLY. Nil stands for none.
	LocalReaders *atomic.Int64

	answered answeredPosition
}

// Answered is the furthest position that the gateway has answered from.
func (s *Shared) Answered() logpos.Position { return s.answered.position() }

// AnsweredIndex is the index of Answered. It takes no lock.
func (s *Shared) AnsweredIndex() logpos.Index { return logpos.Index(s.answered.index.Load()) }

// logTime is by this gateway's clock. It lets a leader that stood still, together with its clock, notice that it did.
func (s *Shared) logTime() engine.Time { return engine.Time(s.Stopwatch.Read().LogTime()) }

// Shard is the owner of a router. It holds one mutex whenever it calls the router, and so whenever it is called.
type Shard interface {
	// Now is the monotonic time at which the mutex was taken.
	Now() time.Duration
	// Wake asks for a Flush soon.
	Wake()
	// Aside runs work, without the mutex if it is large, and then rest with the mutex.
	Aside(large bool, work, rest func())
	// ForgetFloors tells that the shortest round trip may have changed.
	ForgetFloors()
	// LocalSiteChanged tells that another site answers local reads, or none.
	LocalSiteChanged()
	// ResetReadTimeouts has every connection forget how often its reads have timed out.
	ResetReadTimeouts()
}

// Router is one shard's way to the cluster: the leader that it follows, and the four paths to that leader.
type Router struct {
	*Shared
	Stream, HeavyStream *Stream
	Reads, HeavyReads   *Reads
	Local               *LocalReads
	Stores              admission.StoreWindow // the shard sets it up, and keeps time for it

	shard             Shard
	counts            *gatewayapi.Counts
	logger, leaderLog *slog.Logger
	logs              logStatuses
	leader            Leader
	lastKnown         Leader
	kept              fifo.Queue[*Original] // answers that wait for their retries
	flushedEarly      int                   // commands: see FlushStream
}

// NewRouter returns a router that knows no site yet. It adds to the counts, and logs changes of leader to leaderLog.
func NewRouter(shared *Shared, shard Shard, counts *gatewayapi.Counts, logger, leaderLog *slog.Logger) *Router {
	r := &Router{Shared: shared, shard: shard, counts: counts, logger: logger, leaderLog: leaderLog}
	r.Stream, r.Reads = newStream(r, false), newReads(r, false)
	r.HeavyStream, r.HeavyReads = newStream(r, true), newReads(r, true)
	r.Local = newLocalReads(r)
	return r
}

// route is what a router does with each of its paths.
type route interface {
	flush()
	tick()
	follow()
	hurry()
}

// paths lists the light ones first.
func (r *Router) paths() [5]route {
	return [...]route{r.Stream, r.Reads, r.Local, r.HeavyStream, r.HeavyReads}
}

func (r *Router) now() time.Duration { return r.shard.Now() }

// SetSites tells which sites the cluster has.
func (r *Router) SetSites(sites []cluster.Site) { r.logs = r.logs.of(sites) }

// Leader is the log that was chosen last.
func (r *Router) Leader() Leader { return r.leader }

// FlushStream sends what the light stream can.
func (r *Router) FlushStream() {
	before := r.Stream.commands
	r.Stream.flush()
	r.flushedEarly += r.Stream.commands - before
}

// Flush sends what can be sent, and counts the light commands in that, with those of FlushStream since the last call.
func (r *Router) Flush() int {
	before := r.Stream.commands + r.Reads.commands + r.Local.inFlight() - r.flushedEarly
	r.flushedEarly = 0
	for _, path := range r.paths() {
		path.flush()
	}
	return r.Stream.commands + r.Reads.commands + r.Local.inFlight() - before
}

// UnderWay counts the light batches that await their answers, or the light requests for reads, if those are more.
func (r *Router) UnderWay() int { return max(r.Stream.sent.Len(), r.Reads.attempts.Len()) }

// Tick repeats what has been lost. It must be called every few milliseconds.
func (r *Router) Tick() {
	for _, path := range r.paths() {
		path.tick()
	}
	r.tickOriginals()
}

// EmptyExpired drops the commands of batches whose deadline has passed, without waiting for the next Tick.
func (r *Router) EmptyExpired() {
	r.Stream.emptyExpired()
	r.HeavyStream.emptyExpired()
}

// Greet asks every log for its status, and tells it whether writes are late. It must be called every HelloEvery.
func (r *Router) Greet(writesLate bool, callers wire.Callers, claim fairshare.Claim) {
	hello := wire.Hello{Unheard: r.logs.unheard(r.now()), Answered: r.Answered()}
	active := r.Layout.Current().Format
	if active < format.Sixth {
		claim = fairshare.Claim{}
	}
	hello.WritesLate = writesLate && active >= format.Fifth
	hello.RetentionSetting, hello.PostingRetentionSetting = r.Layout.Current().RetentionSettings()
	for _, s := range r.logs {
		hello.Callers, hello.Claim = wire.NoCallers, fairshare.Claim{}
		if s.log == r.leader.Log {
			hello.Callers, hello.Claim = callers, claim
		}
		r.Network.Send(s.log, transport.Control, wire.Encode(&hello))
	}
	r.Local.askForOffers()
}

// HeardLogs lists the logs that have answered lately.
func (r *Router) HeardLogs() []cluster.Process { return r.LogsHeardSince(r.now() - Silence) }

// LogsHeardSince lists the logs that have answered after a time.
func (r *Router) LogsHeardSince(t time.Duration) (logs []cluster.Process) {
	for _, s := range r.logs {
		if s.until != 0 && s.until-Silence > t {
			logs = append(logs, s.log)
		}
	}
	return logs
}

// Bottleneck is what the leader has last said of a link that is full, or is empty.
func (r *Router) Bottleneck() string { return r.logs.bottleneck(r.leader.Log) }

// Obstacle says why a write could not be acknowledged now, or is empty.
func (r *Router) Obstacle() string {
	site := r.leader.Log.Place()
	switch {
	case !r.leader.Known():
		return r.logs.whyLeaderless(r.now())
	case r.leader.refusal != "":
		return fmt.Sprintf("no safe leader; %s says: %s", site, r.leader.refusal)
	case !r.Stream.open:
		return fmt.Sprintf("the leader, %s, has not yet given this gateway a stream", site)
	case r.Stream.stalled():
		return fmt.Sprintf("the leader, %s, is heard but does not answer writes", site)
	}
	return ""
}

// Expects reports whether a message may concern this router. It alone needs no mutex, and may say yes to one that Receive will ignore.
func (r *Router) Expects(message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Replies:
		return uint64(m.Stream) == r.Stream.shownID.Load() || uint64(m.Stream) == r.HeavyStream.shownID.Load()
	case *wire.Fetched:
		const moreThanEver = 1 << 48
		return m.ID-r.Reads.firstID < moreThanEver || m.ID-r.HeavyReads.firstID < moreThanEver ||
			m.ID-r.Local.Ready.firstID < moreThanEver || m.ID-r.Local.Waiting.firstID < moreThanEver
	case *wire.Attested:
		return r.Reads.awaitsRound.Load() || r.HeavyReads.awaitsRound.Load()
	}
	return true
}

// Receive takes a message from the cluster, and reports whether there is something to flush.
func (r *Router) Receive(from cluster.Process, message wire.Message) (flush bool) {
	switch m := message.(type) {
	case *wire.Standing:
		r.logs.hear(from, *m, r.Answered(), r.now())
		r.ChooseLeader()
		if from == r.leader.Log {
			r.Stream.echoed(m.Echo)
			r.HeavyStream.echoed(m.Echo)
		}
	case *wire.Registered:
		r.Stream.registered(m)
		r.HeavyStream.registered(m)
	case *wire.Replies:
		r.answered.note(m.Released)
		r.Stream.replied(m)
		r.HeavyStream.replied(m)
	case *wire.Fetched:
		r.Reads.fetched(m)
		r.HeavyReads.fetched(m)
		r.Local.Ready.fetched(m)
		r.Local.Waiting.fetched(m)
	case *wire.Users:
		r.resendTurnedAway()
	case *wire.Offer:
		r.Local.offered(from, m)
	case *wire.Attested:
		r.Reads.confirmed()
		r.HeavyReads.confirmed()
	}
	waiting := r.Stream.waiting.Len() + r.Reads.waiting.Len() + r.HeavyStream.waiting.Len() + r.HeavyReads.waiting.Len()
	return waiting+r.Local.unsent() > 0 || r.Stream.again < r.Stream.sent.Tail || r.HeavyStream.again < r.HeavyStream.sent.Tail
}

// ChooseLeader brings the leader up to date, and tells the paths of a change.
func (r *Router) ChooseLeader() {
	before := r.leader
	r.leader = r.logs.leader(r.now())
	if r.leader.Log != before.Log || r.leader.Term != before.Term {
		r.Stream.since = r.now()
	}
	switch {
	case r.leader == before:
	case !r.leader.Known():
		r.leaderLog.Warn("lost the leader", "site", before.Log.Place(), "reason", r.logs.whyLeaderless(r.now()))
	case r.leader.Log != r.lastKnown.Log || r.leader.Term != r.lastKnown.Term:
		r.leaderLog.Info("following a new leader", "site", r.leader.Log.Place(), "term", r.leader.Term)
		r.lastKnown = r.leader
		r.shard.ForgetFloors()
		for _, path := range r.paths() {
			path.follow()
		}
	case r.leader.takesWrites(): // the same one is back, or has stopped refusing
		for _, path := range r.paths() {
			path.hurry()
		}
	}
}
