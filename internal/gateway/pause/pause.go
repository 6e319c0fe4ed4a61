// Package pause detects that a gateway has been frozen for so long that the commands it holds may no longer be safe to run.
//
// A gateway that has been frozen cannot tell the age of what it finds in its sockets. The client may have paid through
// another gateway long ago, and that id may be forgotten. So after a pause of half of id_retention, it refuses all that it
// holds, and all that it reads from a connection until it has had to wait for that connection's input.
//
// The gateway's own clock shows such a pause, unless it was frozen too. Then the log's does: the stream is forgotten
// sooner than any id (engine.StreamLife), so nothing runs before a new one is registered, and its id is the log's time.
//
// A clock that has run fast may be ahead by as much as it then misses. The leader tells its time
// several times a second, so a long gap in that counts as a pause, whatever the gateway's clock says. Before that
// format, the clock accounts for none of the time between two streams.
//
// What came before the gateway first heard the log's time is no older than a time that it heard in an earlier run, and kept.
// That must be of the same era, since a recovery may take the log's time back.
// Nor is it older than a time that any log had reached while the port was still shut.
// Without a recent one of those, nothing can date it. So the port then stays shut until that first hearing.
// If it has had to open sooner, to say that there is no leader, the hearing counts as the end of a pause.
package pause

import (
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/engine"
)

// wakingTicks is the default of the field WakingTicks.
const wakingTicks = 100

// quietTicks end the waking from a start early, if no more of that input is found in so many.
const quietTicks = 10

// Detector counts a gateway's pauses. It is safe for concurrent use, but its exported fields must be set before that.
type Detector struct {
	Limit time.Duration // the longest pause that does no harm
	Kept  engine.Time   // the log's time as an earlier run heard it, or zero
	// WakingTicks is how long the gateway may take to find all the input that came during a pause.
	// It counts ticks and not time, because a second pause could take all of the time.
	WakingTicks int

	mutex   sync.Mutex
	awakeAt time.Duration
	pauses  uint32
	waking  int           // ticks to go
	past    atomic.Uint32 // the pauses from which it has woken

	shut    bool          // no client can have connected yet
	reached engine.Time   // the latest that a log has told of while that was so
	dated   chan struct{} // closed, if there is one, once it has heard the log's time
	quiet   atomic.Int32  // ticks to go, while it wakes from nothing but its start

	// One instant by both clocks. Until they have been compared, the time of day at the gateway's start stands in for the log's.
	logsTime engine.Time
	ownTime  time.Duration
	compared bool

	// The latest of the log's time that the gateway has heard of, and when. It is zero until a leader tells its time unasked.
	heard   engine.Time
	heardAt time.Duration
}

// New returns the detector of a gateway that starts now, by its monotonic clock, and whose port is still shut.
func New(limit, now time.Duration, timeOfDay engine.Time) *Detector {
	return &Detector{Limit: limit, WakingTicks: wakingTicks, shut: true, dated: make(chan struct{}), awakeAt: now, logsTime: timeOfDay, ownTime: now}
}

// Dated is closed once the gateway has heard the log's time.
func (d *Detector) Dated() <-chan struct{} { return d.dated }

// Past counts the pauses from which the gateway has woken. Input that comes from now on is newer than all of those.
func (d *Detector) Past() uint32 { return d.past.Load() }

// Check must come before anything is sent. It gives the number of pauses so far.
func (d *Detector) Check(now time.Duration) uint32 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.missed(now - d.awakeAt)
	d.awakeAt = max(d.awakeAt, now)
	return d.pauses
}

// Open must come before the gateway listens.
func (d *Detector) Open() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.shut = false
}

// NoteReached takes a time that the log has reached. Once the port is open, a command may be older than that.
func (d *Detector) NoteReached(logs engine.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.shut {
		d.reached = max(d.reached, logs)
	}
}

func (d *Detector) KeptWithin(gap time.Duration, of engine.Time) bool { return within(d.Kept, gap, of) }

func within(t engine.Time, gap time.Duration, of engine.Time) bool {
	return t != 0 && time.Duration(of-t).Abs() <= gap
}

// Latest is the last of the log's time that the gateway has heard. It must have heard some.
func (d *Detector) Latest() engine.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(d.logsTime, d.heard)
}

// begin takes the first of the log's time that the gateway hears.
func (d *Detector) begin(logs engine.Time, own time.Duration) {
	if d.compared {
		return
	}
	if d.dated != nil {
		close(d.dated)
	}
	if !d.shut && !d.KeptWithin(d.Limit, logs) && !within(d.reached, d.Limit, logs) && !d.missed(time.Duration(logs-d.logsTime)-(own-d.ownTime)) {
		if d.waking == 0 {
			d.quiet.Store(quietTicks)
		}
		d.pauses, d.waking = d.pauses+1, d.WakingTicks
	}
	d.logsTime, d.ownTime, d.compared = logs, own, true
}

// Compare takes the log's time at which any of the gateway's light streams was registered, and the gateway's own.
// If its clock is known to be wrong, that accounts for none of the time since the last comparison.
func (d *Detector) Compare(logs engine.Time, own time.Duration, wrong bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.begin(logs, own); d.heard != 0 {
		d.follow(logs, own)
	}
	if logs <= d.logsTime {
		return
	}
	if wrong {
		d.ownTime = own
	}
	d.missed(time.Duration(logs-d.logsTime) - (own - d.ownTime))
	d.logsTime, d.ownTime = logs, own
}

// Hear takes the log's time as a leader has told it, and the gateway's own.
func (d *Detector) Hear(logs engine.Time, own time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.begin(logs, own)
	d.follow(logs, own)
}

// Told reports that a leader has told its time unasked.
func (d *Detector) Told() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.heard != 0
}

func (d *Detector) follow(logs engine.Time, own time.Duration) {
	if logs <= d.heard {
		return
	}
	if d.heard != 0 && d.missed(time.Duration(logs-d.heard)-min(own-d.heardAt, d.Limit/2)) {
		d.logsTime, d.ownTime = logs, own // or the next stream would show the same pause
	}
	d.heard, d.heardAt = logs, own
}

func (d *Detector) missed(gap time.Duration) bool {
	if gap > d.Limit {
		d.pauses, d.waking = d.pauses+1, d.WakingTicks
		d.quiet.Store(0)
	}
	return gap > d.Limit
}

func (d *Detector) Tick(now time.Duration) {
	d.Check(now)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.quiet.Load() > 0 && d.quiet.Add(-1) == 0 {
		d.waking = 0
	}
	if d.waking = max(d.waking-1, 0); d.waking == 0 {
		d.quiet.Store(0)
		d.past.Store(d.pauses)
	}
}

// Found notes a connection, or input on one, and reports whether the gateway is waking from its start.
func (d *Detector) Found() bool {
	if d.quiet.Load() == 0 {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.quiet.Load() > 0 {
		d.quiet.Store(quietTicks)
	}
	return true
}

// Refusing reports that the gateway has yet to wake from a pause, so that even a new command is taken for an old one.
func (d *Detector) Refusing() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.past.Load() != d.pauses
}
