package sequencer

import (
	"time"

	"holdout/internal/engine"
	"holdout/internal/voting"
)

// longestWait is how long the next step, or the release of an entry, may take in a cluster that counts as writable.
const longestWait = time.Second

// moment is a reading of the clocks. The zero value is none.
type moment struct {
	own, confirmed voting.Time
	log            engine.Time
}

// countUptime adds the time since the last step, if a write could have been
// acknowledged both then and now. Every doubt is settled by counting less, since
// an id that is kept too long costs some bytes, and one that is forgotten too
// soon can be paid twice. So a vacancy between leaders is never counted, nor a
// pause, and of the leader's clock, the log's and the other places' the slowest decides.
func (s *Sequencer) countUptime() {
	last := s.lastWritable
	s.lastWritable = moment{}
	if !s.now.Writable || s.now.NoRoom != "" || s.storesLag() || len(s.unreleased) > 0 && s.now.Now-s.unreleased[0].at > longestWait {
		return
	}
	s.lastWritable = moment{s.now.Now, s.now.Now - s.now.Unconfirmed, s.now.LogTime}
	byOwn, byLog := s.now.Now-last.own, time.Duration(s.now.LogTime-last.log)
	if last != (moment{}) && max(byOwn, byLog) <= longestWait {
		s.executor.AddUptime(min(s.lastWritable.confirmed-last.confirmed, byLog))
	}
}

// RetentionSettings is what a leader has heard of id_retention and posting_retention.
type RetentionSettings struct {
	Longest, LongestForPostings time.Duration
	// Complete says that every process that has a say has stated id_retention, and CompleteForPostings says so of posting_retention.
	Complete, CompleteForPostings bool
}

// adjustRetention raises the log's retention on the word of any process, and lowers it only on the word of all.
func (s *Sequencer) adjustRetention() {
	s.executor.RaiseRetention(s.now.Retention.Longest)
	s.executor.RaisePostingRetention(s.now.Retention.LongestForPostings) // before a shorter id_retention can take postings along
	if s.now.Retention.CompleteForPostings {
		s.executor.LowerPostingRetention(s.now.Retention.LongestForPostings)
	}
	if s.now.Retention.Complete {
		s.executor.LowerRetention(s.now.Retention.Longest, s.now.Retention.LongestForPostings)
	}
}
