package sequencer

import (
	"holdout/internal/cluster"
	"holdout/internal/logpos"
)

// keyOverhead is what each key of a heavy job weighs beside its bytes.
const keyOverhead = 128

// heavyWork is the jobs that go behind all others. They have queues, memory and a worker
// at each store to themselves, so a light job never waits for their records. They share
// only the executor and the log, and take those in slices: one job at a time, in an
// entry of its own, and only while little of their earlier work is still on its way to the stores.
type heavyWork struct {
	queues      []*queue // those that have jobs, in the order of their turns
	queuedBytes int
	underWay    []slice // proposed, and not yet applied by the stores
}

// slice is the entry of one heavy job.
type slice struct {
	index logpos.Index
	bytes int
}

// bytesOf is one gateway's part of queuedBytes.
func (h *heavyWork) bytesOf(gateway cluster.Process) (bytes int) {
	for _, q := range h.queues {
		if q.from == gateway {
			for _, j := range q.jobs {
				bytes += requestOverhead + j.bytes
			}
		}
	}
	return bytes
}

// hasRoom forgets the slices that have been applied, and reports whether another may follow the rest.
func (h *heavyWork) hasRoom(applied logpos.Index, limit int) bool {
	for len(h.underWay) > 0 && h.underWay[0].index <= applied {
		h.underWay = h.underWay[1:]
	}
	for _, s := range h.underWay {
		limit -= s.bytes
	}
	return limit > 0
}

const tooLargeForLinks = "overload: the write is more than min_link_rate carries in half of lag_bound; split the command"

// runWithinBacklog refuses the commands that would make the entry too large for the slowest sound link. Only running them tells their size.
func (s *Sequencer) runWithinBacklog(j *job) {
	if s.now.LargestEntry > 0 {
		s.executor.Bound(s.now.LargestEntry, tooLargeForLinks)
		defer s.executor.Bound(0, "")
	}
	s.run(j)
}

// executeHeavy runs at most one job into the open entry, which is empty, and reports whether it did.
// Each queue's first job may fetch meanwhile.
func (s *Sequencer) executeHeavy() bool {
	h := &s.heavy
	room := h.hasRoom(s.now.Routes.Applied, s.limits.HeavyBytes)
	for range len(h.queues) {
		q := h.queues[0]
		h.queues = h.queues[1:]
		j := q.jobs[0]
		ran := !s.awaitsProof(j) && j.awaited == 0 && (room || j.fetched == nil) && s.readyToRun(j) && room
		if ran {
			s.runWithinBacklog(j)
			s.open.heavyBytes = requestOverhead + j.bytes + keyOverhead*len(j.fetched.Keys())
			s.dequeue(q)
		}
		if len(q.jobs) > 0 {
			h.queues = append(h.queues, q)
		}
		if ran {
			return true
		}
	}
	return false
}
