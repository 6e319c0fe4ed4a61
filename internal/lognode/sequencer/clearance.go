package sequencer

import (
	"time"

	"holdout/internal/voting"
)

// Invariant: no job puts more than voting.Oversize into the log unless the link to each voter has just been seen
// to carry that much in time. All later writes would wait behind it, or else it would cost that voter its seat.
//
// Only running a job tells its size. A heavy one has an entry to itself, so that entry is discarded if it is too large.
// The job then waits while the links are tried, and runs again. Its commands that still do not fit are refused.

// Clearance is what is known of the links to the voters.
type Clearance struct {
	Bytes int    // of the largest entry that may enter the log
	Why   string // no larger one may
	Final bool   // waiting will not raise it
	// Pending means that waiting may yet lower it. If the wait runs out first, it stands.
	Pending bool
}

func (c Clearance) covers(bytes int) bool { return bytes <= c.Bytes && !c.Pending }

// clearancePatience is how long a job waits for the links to prove themselves.
const clearancePatience = 2500 * time.Millisecond

// large is the wait of a job whose entry was discarded.
type large struct {
	bytes        int // of that entry
	since, asked voting.Time
	shown        voting.Time // when the leader's own links last sufficed, or zero
	Clearance                // as last asked
}

// awaitsClearance counts only an unbroken wait, since the links are tried only while somebody asks.
func (s *Sequencer) awaitsClearance(j *job) bool {
	l, now := j.large, s.now.Now
	if l == nil {
		return false
	}
	if l.covers(l.bytes) || now-l.asked > clearancePatience/5 {
		l.since = now
	}
	l.Clearance, l.asked = s.heavy.clear(l.bytes), now
	if l.Bytes >= l.bytes {
		l.shown = now
	}
	// A trial stands for a second, and a Pending wait outlasts it. It must not end in a refusal just while one is repeated.
	repeating := l.Bytes < l.bytes && l.shown != 0 && now-l.shown < clearancePatience/2
	return !l.covers(l.bytes) && !l.Final && (now-l.since < clearancePatience || repeating)
}

// runCleared runs a heavy job into the open entry, which is empty, and reports false if it has undone that.
func (s *Sequencer) runCleared(j *job) bool {
	if l := j.large; l != nil {
		s.executor.Bound(l.Bytes, l.Why)
		defer s.executor.Bound(0, "")
	}
	s.run(j)
	bytes := s.executor.Size()
	if j.large != nil || bytes <= voting.Oversize || s.heavy.clear == nil || s.heavy.clear(bytes).covers(bytes) {
		return true
	}
	s.executor.Discard()
	s.open, j.large = entry{}, &large{bytes: bytes, since: s.now.Now, asked: s.now.Now}
	return false
}
