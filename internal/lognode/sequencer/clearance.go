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
}

// clearancePatience is how long a job waits for the links to prove themselves.
const clearancePatience = 2500 * time.Millisecond

// large is the wait of a job whose entry was discarded.
type large struct {
	bytes        int // of that entry
	since, asked voting.Time
	Clearance    // as last asked
}

// awaitsClearance counts only an unbroken wait, since the links are tried only while somebody asks.
func (s *Sequencer) awaitsClearance(j *job) bool {
	l, now := j.large, s.now.Now
	if l == nil {
		return false
	}
	if l.Bytes >= l.bytes || now-l.asked > clearancePatience/5 {
		l.since = now
	}
	l.Clearance, l.asked = s.heavy.clear(l.bytes), now
	return l.Bytes < l.bytes && !l.Final && now-l.since < clearancePatience
}

// runCleared runs a heavy job into the open entry, which is empty, and reports false if it has undone that.
func (s *Sequencer) runCleared(j *job) bool {
	if l := j.large; l != nil {
		s.executor.Bound(l.Bytes, l.Why)
		defer s.executor.Bound(0, "")
	}
	s.run(j)
	bytes := s.executor.Size()
	if j.large != nil || bytes <= voting.Oversize || s.heavy.clear == nil || bytes <= s.heavy.clear(bytes).Bytes {
		return true
	}
	s.executor.Discard()
	s.open, j.large = entry{}, &large{bytes: bytes, since: s.now.Now, asked: s.now.Now}
	return false
}
