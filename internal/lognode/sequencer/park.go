package sequencer

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/reach"
	"holdout/internal/voting"
)

// A batch that has waited ParkAfter for a store runs in parts. The commands that have their records run
// now. The others are parked, with those behind them on their connections, and the stream goes on.
// engine.Parking keeps that exact. This file decides only when a part runs, and what it may cost.
//
// The short wait is there because each part costs a record and a message, and most answers come within it.
// Under load, the entries set that wait instead. A part gains nothing while the entry is gathering,
// and when the entry leaves, it takes all that is ready, which would otherwise wait for the next.
//
// Invariant: a parked job waits only for the stores, for the clocks and for older parked jobs of its queue. The
// oldest is subject to none of the limits here, so a queue always drains. A parked job stays
// charged to QueuedBytes and FetchedBytes until it is done, so parking adds no unbounded memory.

// longestGathering is the most that an entry should gather for. It equals sched.LongestGap, the longest that a leader waits before its next entry.
const longestGathering = 2 * time.Millisecond

// WakeAt is when the caller should Step again even if there is no input, or zero.
func (s *Sequencer) WakeAt() voting.Time { return s.wakeAt }

// ParkedBatches counts the batches that have had commands parked in this term.
func (s *Sequencer) ParkedBatches() uint64 { return s.parkedBatches }

func (s *Sequencer) wakeBy(at voting.Time) {
	if s.wakeAt == 0 || at < s.wakeAt {
		s.wakeAt = at
	}
}

// partIsDue reports whether j has waited long enough, and otherwise sees to it that a Step comes when it has.
func (s *Sequencer) partIsDue(j *job) bool {
	switch {
	case s.now.Gathering: // its end brings a Step. It has no end while full entries follow each other.
		return s.now.Now >= j.partAt+longestGathering
	case s.gathered && !s.open.empty(), s.now.Now >= j.partAt:
		return true
	}
	s.wakeBy(j.partAt)
	return false
}

// mayBegin reports whether a queue has a job that may begin. One that is short of
// memory must be the oldest, because only the oldest is allowed to pass FetchedBytes.
func (s *Sequencer) mayBegin(q *queue) bool {
	return len(q.jobs) > 0 && (len(q.parked) == 0 || s.hasMemoryFor(q.jobs[0]))
}

func (s *Sequencer) hasMemoryFor(j *job) bool {
	return j.keysPerRound == 0 && s.fetchedBytes <= s.limits.FetchedBytes
}

// split begins the first of a queue's jobs without all its records, if that lets any command go on. It reports whether it did.
func (s *Sequencer) split(q *queue) bool {
	j := q.jobs[0]
	alone := len(q.jobs) == 1 && len(j.batch.Commands) < 2 // nobody else waits, so no timer is needed
	if q.sweep != nil || q.errand != nil || alone || !s.hasMemoryFor(j) || s.parkedKeys >= s.limits.ParkedKeys ||
		!j.mayPark || !s.partIsDue(j) || !slices.ContainsFunc(q.jobs, (*job).hasReadyCommand) || !s.runReady(j) {
		return false
	}
	s.dequeue(q)
	return true
}

// hasReadyCommand goes by the job's own records, which may be old. It only decides whether a part is worth its cost.
func (j *job) hasReadyCommand() bool {
	if j.changed && !j.hasReady && j.fetched != nil {
		j.hasReady = j.prepared || slices.ContainsFunc(j.batch.Commands, func(c engine.Command) bool { return !engine.Lacks(&c, j.fetched, nil) })
	}
	j.changed = false
	return j.hasReady
}

// park moves a job that has begun to the parked jobs of its queue. What it has asked
// for no longer counts against the other jobs, or one stalled store would stop all fetching.
func (s *Sequencer) park(j *job) {
	q := j.queue
	if n := len(q.parked); n > 0 && q.parked[n-1].batch.Number >= j.batch.Number {
		panic(fmt.Sprintf("sequencer: batch %d of stream %d is parked after batch %d", j.batch.Number, q.stream, q.parked[n-1].batch.Number))
	}
	s.fetchingKeys, s.parkedKeys, s.aheadKeys = s.fetchingKeys-j.awaited, s.parkedKeys+j.awaited, s.aheadKeys-j.namedKeys
	j.parked, j.namedKeys, j.partAt = true, 0, s.now.Now+s.limits.ParkAfter
	q.parked, s.parkedBatches = append(q.parked, j), s.parkedBatches+1
}

// resume runs the parked commands that no longer have to wait. It goes through
// each queue from its oldest job, so one pass follows a chain through any number of batches.
func (s *Sequencer) resume() {
	s.queues = slices.DeleteFunc(s.queues, func(q *queue) bool {
		for i := 0; i < len(q.parked) && !s.entryFull(); {
			j := q.parked[i]
			if s.resumeJob(j); j.unfinished {
				i++
			} else {
				q.parked = slices.Delete(q.parked, i, i+1)
				s.finish(j)
			}
		}
		return q.empty()
	})
}

func (s *Sequencer) resumeJob(j *job) {
	if s.awaitsProof(j) && !j.changed {
		return
	}
	worthAPart := j.changed && j.rewritten < s.limits.RewrittenBytes
	switch {
	case j.awaited == 0 && (j.first() || j.prepared && worthAPart) && s.readyToRun(j):
		s.run(j) // which spares looking for each command's records
	case worthAPart && (j.awaited == 0 || s.partIsDue(j)) && s.runReady(j):
		j.partAt = s.now.Now + s.limits.ParkAfter
	default:
		return
	}
	q := j.queue
	for _, number := range q.parking.TakeUnblocked() {
		if at, found := findJob(q.parked, number); found {
			q.parked[at].changed = true
		}
	}
}

// runReady runs those commands of a job that have their records. It reports false if it cannot tell which those are.
func (s *Sequencer) runReady(j *job) bool {
	if j.fetched == nil || j.asOf < s.overlay.floor {
		return false // it will start over once its fetches have ended
	}
	s.show(j)
	j.refused = j.refused.Union(s.now.Routes.Refused)
	supplied := false
	obtain := func(key []byte) { supplied = s.obtain(j, key) || supplied }

	header := j.batch
	for header.Commands = nil; ; supplied = false {
		missing := engine.MissingForBatch(header, s.executor)
		if len(missing) == 0 {
			break
		}
		if obtain(missing[0]); !supplied {
			return false
		}
	}
	s.runPart(j, func(index int) bool {
		for supplied = false; engine.Lacks(&j.batch.Commands[index], s.executor, obtain); supplied = false {
			if !supplied { // or else look again, since a record may name further keys
				return false
			}
		}
		if j.refused.Len() > 0 {
			reach.RefuseDisputed(j.batch.Commands[index:index+1], s.now.Routes.KeysIn(j.refused), s.executor)
		}
		return true
	})
	return true
}

// obtain gets a job a record that it lacks, unless it has asked for that before. It reports whether the record is there now.
func (s *Sequencer) obtain(j *job, key []byte) bool {
	listed := len(j.fetched.Keys())
	number := j.fetched.Want(key)
	if int(number) < listed {
		return false
	}
	numbers := s.supply(j, []uint32{number})
	if len(numbers) > 0 {
		s.unsent, j.owed, j.prepared = s.appendWants(s.unsent, j, numbers), j.owed+1, false
	}
	return len(numbers) == 0
}
