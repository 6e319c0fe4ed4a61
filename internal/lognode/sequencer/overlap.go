package sequencer

import (
	"slices"

	"holdout/internal/voting"
)

// A leader with a backlog runs the jobs that have their records, and meanwhile
// prepares those behind them on another core. Jobs still run one at a time, in turn.
//
// Invariant: the two halves share only the overlay, which neither changes. One has the
// executor, the open entry, the order of the queues, and the jobs that were claimed. The
// other has the fetches and all other jobs. No fetch refers to a job that is prepared.

// overlap does prepare and execute at the same time if that is worth a second core, or else reports
// that it has done neither. What it prepares is left for the next Step, which can then overlap too.
func (s *Sequencer) overlap() bool {
	bytes := 0
	for _, q := range s.queues {
		if q.claimed, q.ran = 0, 0; s.mayBegin(q) {
			bytes += q.claim(s.overlay.floor)
		}
	}
	if bytes <= s.limits.OverlapBytes {
		return false
	}
	for _, q := range s.queues { // as in execute, the first in line does not wait for prepare
		if q.claimed > 0 || !s.mayBegin(q) {
			continue
		}
		if j := q.jobs[0]; j.awaited == 0 && s.readyToRun(j) {
			q.claimed = 1
		} else if !s.entryFull() {
			s.split(q)
		}
	}
	s.world.Together(s.runClaimed, s.prepare)
	s.queues = slices.DeleteFunc(s.queues, func(q *queue) bool {
		for range q.ran {
			s.dequeue(q)
		}
		if q.claimed < 0 {
			q.jobs[0].prepared = false
		}
		return q.empty()
	})
	return true
}

// claim marks the jobs that may run next without a fetch, and gives their size.
func (q *queue) claim(floor voting.Index) (bytes int) {
	for _, j := range q.jobs {
		if !j.prepared || j.asOf < floor {
			break
		}
		q.claimed, bytes = q.claimed+1, bytes+j.bytes
	}
	return bytes
}

// runClaimed leaves a queue's claim negative if its next job turns out to need more records.
func (s *Sequencer) runClaimed() {
	for waiting := 0; waiting < len(s.queues) && !s.entryFull(); waiting++ {
		q := s.queues[0]
		if s.queues = append(s.queues[1:], q); q.ran >= q.claimed {
			continue
		}
		j := q.jobs[q.ran]
		if s.show(j); len(j.needs(s.executor)) > 0 {
			q.claimed = -1
			continue
		}
		s.run(j)
		q.ran, waiting = q.ran+1, -1
	}
}
