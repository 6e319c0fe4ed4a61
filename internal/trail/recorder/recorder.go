// Package recorder keeps a process's entries of the trail in its own folder, until the leader has them.
//
// An entry is always complete: while its action runs, its outcome is trail.Unknown. It is merely held back from the leader
// meanwhile. So whatever is in the folder after a crash is forwarded as it stands.
//
// Invariant: no caller waits for the log, and none waits for the disk for longer than diskTimeout.
package recorder

import (
	"crypto/rand"
	"strconv"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/trail"
)

const (
	// silence is how long an entry is held back after the last report of its tool.
	silence = 3 * time.Second
	forEver = 100 * 365 * 24 * time.Hour

	// In each minute a process records so many refusals, and so many actions of a user who need be no admin.
	refusalsPerMinute = 100
	actionsPerMinute  = 600
	// maxBacklog is how many entries may wait before a process takes only those of admins. It bounds the file in a long outage.
	maxBacklog = 5000
	// refusalBytes bounds the arguments of a refusal, since anybody can cause one.
	refusalBytes = 256
)

// Recorder is safe for concurrent use. One that is nil records nothing.
type Recorder struct {
	self   string
	clock  clock.Clock
	active func() bool
	began  time.Time

	mu      sync.Mutex
	entries map[trail.ID]*pending
	users   roster
	changes daysChanges
	minute  minute
	disk    disk
	failure error // of the last attempt to forward
}

type pending struct {
	trail.Entry
	heldUntil time.Duration
}

// minute is what has been recorded since a minute began. The first entry after its end begins the next.
type minute struct {
	ends     time.Duration
	refusals map[trail.ID]bool
	actions  map[string]int // by user
	excess   trail.ID       // of the entry that counts the latest of the other refusals
	inExcess int            // how many that has
	counted  int
}

// New makes the recorder of a process. It records nothing unless active reports true, and saves nothing until Run is called.
func New(self string, c clock.Clock, active func() bool) *Recorder {
	return &Recorder{self: self, clock: c, active: active, began: time.Now(), entries: map[trail.ID]*pending{}, disk: newDisk()}
}

// now is not the process's clock, which a test may stop.
func (r *Recorder) now() time.Duration { return time.Since(r.began) }

// newID is for an entry that no other process makes.
func newID() trail.ID { return trail.IDOf(rand.Text()) }

func (r *Recorder) isOff() bool { return r == nil || !r.active() }

// Saved waits until an entry is on the disk, or the disk has failed or is slow.
type Saved func()

func nothingToSave() {}

// put adds an entry, or merges it with the one of its ID. The mutex must be held.
func (r *Recorder) put(e trail.Entry, heldUntil time.Duration) Saved {
	e = e.Clipped()
	e.Millis = max(r.clock.Wall().UnixMilli(), 0)
	p := r.entries[e.ID]
	if p != nil {
		e = p.Merge(e)
	}
	if e.Outcome != trail.Unknown {
		heldUntil = r.now()
	}
	if r.entries[e.ID] = (&pending{e, heldUntil}); p == nil || p.Entry != e {
		r.changed()
	}
	return r.saved()
}

func (r *Recorder) record(e trail.Entry, heldFor time.Duration) {
	r.mu.Lock()
	saved := r.put(e, r.now()+heldFor)
	r.mu.Unlock()
	saved()
}

// Report takes a tool's report of its action, and returns once that is saved.
func (r *Recorder) Report(e trail.Entry) {
	if !r.isOff() {
		r.record(e, silence)
	}
}

// Begin saves the entry of an action that this process carries out by itself. It sets the ID.
func (r *Recorder) Begin(e trail.Entry) (end func(outcome string)) {
	if r.isOff() {
		return func(string) {}
	}
	e.ID, e.Outcome = newID(), trail.Unknown
	r.record(e, forEver)
	return func(outcome string) {
		e.Outcome = outcome
		r.record(e, 0)
	}
}

// Admits reports whether a user who need be no admin may begin an action, and counts it. Otherwise any reader could fill the stores.
func (r *Recorder) Admits(e trail.Entry) bool {
	if r.isOff() {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.entries[e.ID] != nil {
		return true
	}
	m := r.thisMinute()
	m.actions[e.User]++
	return m.actions[e.User] <= actionsPerMinute && len(r.entries) < maxBacklog
}

// Refused records or counts a refused login or a NOPERM, and never waits. An entry without an ID gets a new one.
func (r *Recorder) Refused(e trail.Entry) Saved {
	if r.isOff() {
		return nothingToSave
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.thisMinute()
	switch {
	case m.refusals[e.ID]: // a tool has tried again
	case len(m.refusals) >= refusalsPerMinute || len(r.entries) >= maxBacklog:
		r.count(m)
	default:
		if e.ID == (trail.ID{}) {
			e.ID = newID()
		}
		m.refusals[e.ID], e.Arguments = true, trail.Clip(e.Arguments, refusalBytes)
		return r.put(e, 0)
	}
	return nothingToSave
}

// count adds one to the entry of refusals that is still held back, or begins one. The next tick saves it.
// While nothing can be forwarded, one entry serves for the whole minute, so that a flood does not swell the backlog.
func (r *Recorder) count(m *minute) {
	m.counted++
	p := r.entries[m.excess]
	if p == nil || p.heldUntil <= r.now() {
		m.excess, m.inExcess = newID(), 0
		r.put(trail.Entry{ID: m.excess, Address: r.self, Action: "refusals", Outcome: trail.OK}, 0)
		p = r.entries[m.excess]
		if p.heldUntil = r.now() + silence; r.failure != nil {
			p.heldUntil = m.ends
		}
	}
	m.inExcess++
	p.Arguments, r.disk.stale = strconv.Itoa(m.inExcess), true
}

func (r *Recorder) thisMinute() *minute {
	if now := r.now(); now >= r.minute.ends {
		r.minute = minute{ends: now + time.Minute, refusals: map[trail.ID]bool{}, actions: map[string]int{}}
	}
	return &r.minute
}

// Status is the recorder's part of its process's status. It is zero if all is well.
type Status struct {
	DiskProblem string `json:"disk_problem,omitempty"`
	// Overdue is how many entries could have been forwarded a minute ago, and ForwardProblem says why they were not.
	Overdue        int    `json:"overdue,omitempty"`
	ForwardProblem string `json:"forward_problem,omitempty"`
	// Counted is how many refusals of the present minute have no entry of their own.
	Counted int `json:"counted,omitempty"`
}

func (r *Recorder) Status() (s Status) {
	if r == nil {
		return s
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	s.DiskProblem = r.disk.problem(now)
	for _, p := range r.entries {
		if p.heldUntil < now-time.Minute && r.failure != nil {
			s.Overdue, s.ForwardProblem = s.Overdue+1, r.failure.Error()
		}
	}
	if now < r.minute.ends {
		s.Counted = r.minute.counted
	}
	return s
}
