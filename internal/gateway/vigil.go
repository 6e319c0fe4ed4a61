package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/resp"
	"holdout/internal/transport"
	"holdout/internal/wire"
)

// A gateway that has been frozen cannot tell the age of what it finds in its sockets. The client may have paid through
// another gateway long ago, and that id may be forgotten. So after a freeze of half of id_retention, it refuses all that it
// holds, and all that it reads from a connection until it has had to wait for that connection's input.
//
// The gateway's own clock shows such a freeze, unless it was frozen too. Then the log's does: the stream is forgotten
// sooner than any id (engine.StreamLife), so nothing runs before a new one is registered, and its id is the log's time.
//
// A clock that has run fast may be ahead by as much as it then misses. From format.Second the leader tells its time
// several times a second, so a long gap in that counts as a freeze, whatever the gateway's clock says. Before that
// format, the clock accounts for none of the time between two streams.
//
// What came before the gateway first heard the log's time is no older than a time that it heard in an earlier run, and kept.
// That must be of the same era, since a recovery may take the log's time back.
// A time that a log or two witnesses recall does as well, but only for what comes after the gateway was told of it.
// Without a recent one, nothing can date it. So the port then stays shut until that first hearing.
// If it has had to open sooner, to say that there is no leader, the hearing counts as the end of a freeze, and so does being told.

// wakingTicks is how long a gateway may take to find all the input that came while it was frozen.
// It counts ticks and not time, of which a second freeze could take all.
const wakingTicks = 100

// quietTicks end the waking from a start early, if no more of that input is found in so many.
const quietTicks = 10

const whyStale = "the gateway was frozen or without a leader, since its start or for half of id_retention, and cannot tell how old the command is"

var refusalStale = resp.AppendError(nil, "UNAVAILABLE "+whyStale)

// vigil counts a gateway's freezes.
type vigil struct {
	limit time.Duration // of one that does no harm

	mutex   sync.Mutex
	awakeAt time.Duration
	freezes uint32
	waking  int           // ticks to go
	past    atomic.Uint32 // the freezes from which it has woken

	shut  bool          // no client can have connected yet
	dated chan struct{} // closed, if there is one, once it has heard the log's time
	kept  engine.Time   // the log's time before any command that may still run came, or zero
	quiet atomic.Int32  // ticks to go, while it wakes from nothing but its start

	// The witness that recalls the latest time, which counts only as far as another bears it out: its key may be stolen.
	witness   cluster.Process
	witnessed engine.Time

	// One instant by both clocks. Until they have been compared, the time of day at the gateway's start stands in for the log's.
	logsTime engine.Time
	ownTime  time.Duration
	compared bool

	// The latest of the log's time that the gateway has heard of, and when. It is zero until a leader tells its time unasked.
	heard   engine.Time
	heardAt time.Duration
}

// check must come before anything is sent. It gives the number of freezes so far.
func (v *vigil) check(now time.Duration) uint32 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.missed(now - v.awakeAt)
	v.awakeAt = max(v.awakeAt, now)
	return v.freezes
}

// open must come before the gateway listens.
func (v *vigil) open() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.shut = false
}

// keptNear reports a kept time that is recent by the time of day. That is a guess, which begin does not rely on.
func (v *vigil) keptNear(day engine.Time) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.keptWithin(v.limit/2, day)
}

func (v *vigil) keptWithin(d time.Duration, of engine.Time) bool {
	return v.kept != 0 && time.Duration(of-v.kept).Abs() <= d
}

// latest is the last of the log's time that the gateway has heard. It must have heard some.
func (v *vigil) latest() engine.Time {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return max(v.logsTime, v.heard)
}

// keepTime keeps the log's time for the next run, until ctx ends. A failure costs only that run's first commands.
func (s *Server) keepTime(ctx context.Context) {
	v := &s.shards.vigil
	select {
	case <-v.dated:
	case <-ctx.Done():
		return
	}
	for kept := engine.Time(0); ; {
		if logs := v.latest(); logs != kept {
			if err := s.folder.KeepHint(s.era, uint64(logs)); err != nil {
				s.cfg.Logger.Warn("cannot keep the log's time for the next start", "error", err)
			} else {
				kept = logs
			}
		}
		select {
		case <-time.After(min(v.limit/8, time.Minute)):
		case <-ctx.Done():
			return
		}
	}
}

// begin takes the first of the log's time that the gateway hears.
func (v *vigil) begin(logs engine.Time, own time.Duration) {
	if v.compared {
		return
	}
	if v.dated != nil {
		close(v.dated)
	}
	if !v.shut && !v.keptWithin(v.limit, logs) {
		v.refuseUndated(logs, own)
	}
	v.logsTime, v.ownTime, v.compared = logs, own, true
}

// refuseUndated has all refused that has come since the start.
func (v *vigil) refuseUndated(logs engine.Time, own time.Duration) {
	if !v.missed(time.Duration(logs-v.logsTime) - (own - v.ownTime)) {
		if v.waking == 0 {
			v.quiet.Store(quietTicks)
		}
		v.freezes, v.waking = v.freezes+1, wakingTicks
	}
}

// recall takes a time that the log has reached, as a log or a witness recalls it. It matters only until a leader is heard.
func (v *vigil) recall(from cluster.Process, past engine.Time, own time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if from.Role() == cluster.RoleWitness {
		other, said := v.witness, v.witnessed
		if past > said {
			v.witness, v.witnessed = from, past
		}
		if past = min(past, said); from == other {
			return
		}
	}
	switch {
	case v.compared || past <= v.kept:
	case v.shut:
		v.kept = past
	case !v.keptWithin(v.limit, past): // what has come so far would be refused at the first hearing in any case
		v.refuseUndated(past, own)
		v.kept = past
	}
}

// undated reports that the gateway has yet to hear a leader's time.
func (v *vigil) undated() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return !v.compared
}

// askWitnesses is for an outage in which no log is in touch. Before format.Second no witness is told the log's time.
func (s *shards) askWitnesses() {
	if layout := s.layout.Current(); layout.Format >= format.Second && s.vigil.undated() {
		for _, p := range layout.Processes() {
			if p.Role() == cluster.RoleWitness {
				s.network.Send(p, transport.Control, wire.Encode(&wire.AskTime{}))
			}
		}
	}
}

// compare takes the log's time at which any of the gateway's light streams was registered, and the gateway's own.
// If its clock is known to be wrong, that accounts for none of the time since the last comparison.
func (v *vigil) compare(logs engine.Time, own time.Duration, wrong bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.begin(logs, own); v.heard != 0 {
		v.follow(logs, own)
	}
	if logs <= v.logsTime {
		return
	}
	if wrong {
		v.ownTime = own
	}
	v.missed(time.Duration(logs-v.logsTime) - (own - v.ownTime))
	v.logsTime, v.ownTime = logs, own
}

// hear takes the log's time as a leader has told it, and the gateway's own.
func (v *vigil) hear(logs engine.Time, own time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.begin(logs, own)
	v.follow(logs, own)
}

// told reports that a leader has told its time unasked.
func (v *vigil) told() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.heard != 0
}

func (v *vigil) follow(logs engine.Time, own time.Duration) {
	if logs <= v.heard {
		return
	}
	if v.heard != 0 && v.missed(time.Duration(logs-v.heard)-min(own-v.heardAt, v.limit/2)) {
		v.logsTime, v.ownTime = logs, own // or the next stream would show the same freeze
	}
	v.heard, v.heardAt = logs, own
}

func (v *vigil) missed(d time.Duration) bool {
	if d > v.limit {
		v.freezes, v.waking = v.freezes+1, wakingTicks
		v.quiet.Store(0)
	}
	return d > v.limit
}

func (v *vigil) tick(now time.Duration) {
	v.check(now)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.quiet.Load() > 0 && v.quiet.Add(-1) == 0 {
		v.waking = 0
	}
	if v.waking = max(v.waking-1, 0); v.waking == 0 {
		v.quiet.Store(0)
		v.past.Store(v.freezes)
	}
}

// found notes a connection, or input on one, and reports whether the gateway is waking from its start.
func (v *vigil) found() bool {
	if v.quiet.Load() == 0 {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.quiet.Load() > 0 {
		v.quiet.Store(quietTicks)
	}
	return true
}

// refusing reports that the gateway has yet to wake from a freeze, so that even a new command is taken for an old one.
func (v *vigil) refusing() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.past.Load() != v.freezes
}

// stale reports a request that may have come before the last freeze ended.
func (r *relay) stale(asked *request) bool { return asked.freezes < r.freezes }

// dropStale gives up on all that the relay holds from before a freeze.
func (r *relay) dropStale() {
	freezes := r.vigil.check(r.now)
	if freezes == r.freezes {
		return
	}
	r.freezes = freezes
	r.leaderLog.Warn("refusing commands that may be old", "reason", whyStale)
	for _, p := range r.pipelines.all() {
		p.expire()
	}
	r.stream.emptyExpired()
	r.heavyStream.emptyExpired()
}
