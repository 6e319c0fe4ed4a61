package sequencer

import (
	"cmp"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/lognode/logtime"
	"holdout/internal/logpos"
	"holdout/internal/voting"
)

// requestOverhead is charged for each request, so that empty ones count too.
const requestOverhead = 1 << 10

// queue holds one gateway's jobs of one stream by number, or else one sweep or errand. Only the
// first may begin, while all of them fetch. One that has begun and has commands left is parked: see park.go.
type queue struct {
	stream engine.StreamID
	from   cluster.Process
	sweep  *sweep // instead of a stream
	errand errand // likewise
	heavy  bool   // see heavyWork
	jobs   []*job

	parked  []*job // by number
	parking engine.Parking
}

// job is a batch, a sweep or an errand on its way to the executor.
type job struct {
	queue    *queue
	from     cluster.Process
	batch    engine.Batch
	listed   *Listed  // until its first round
	nominees [][]byte // of a sweep
	bytes    int

	fetched      *engine.Table // nil before the first round
	asOf         logpos.Index  // each fetched record is as of this position or later
	owed         int           // records of this round that have not come
	narrow       *engine.Batch // unless a round has fallen short: the only commands that may need more
	namedKeys    int           // its part of Sequencer.aheadKeys
	fetchedBytes int           // its part of Sequencer.fetchedBytes
	awaited      int           // records that it has asked for, and that may yet come
	keysPerRound int           // unless 0, the values have proved large: fetch only when first in line, and this many keys
	prepared     bool          // it had all its records when that was last checked
	done         bool          // it has left its queue

	refused cluster.PartitionSet // see refuseDisputed

	arrival    logtime.Arrival
	mayPark    bool // it is a light batch whose commands are all in chains
	needsProof bool // of its arrival: see proof.go

	unfinished bool        // its last part has left commands parked
	parked     bool        // it is in queue.parked
	changed    bool        // more of its commands may be ready than when they were last looked at
	hasReady   bool        // some command was ready then, and the job has not begun
	partAt     voting.Time // from when it may run a part that leaves commands parked
	wrote      int         // bytes, by its parts so far
	rewritten  int         // bytes of replies that its parts have recorded
}

// first reports whether j is the oldest job of its queue, and so waits for no other.
func (j *job) first() bool {
	if q := j.queue; len(q.parked) > 0 {
		return q.parked[0] == j
	}
	return j.queue.jobs[0] == j
}

func (q *queue) empty() bool { return len(q.jobs)+len(q.parked) == 0 }

// all lists the queue's jobs, parked or not.
func (q *queue) all() []*job { return slices.Concat(q.parked, q.jobs) }

// findJob is where a batch is among jobs that are ordered by number, or where it would go.
func findJob(jobs []*job, number uint64) (at int, found bool) {
	return slices.BinarySearchFunc(jobs, number, func(j *job, number uint64) int { return cmp.Compare(j.batch.Number, number) })
}

// enqueueBatch ignores a batch that is waiting or parked already. One that has executed
// is queued like any other: the engine knows it, and replays its replies.
func (s *Sequencer) enqueueBatch(from cluster.Process, b *Listed, size int) {
	if b.Heavy && (s.heavy.queuedBytes >= s.limits.HeavyQueuedBytes || s.heavy.bytesOf(from) >= s.limits.HeavyQueuedBytes/4) {
		return // to hold it back would hold back light batches too; the gateway will send it again
	}
	q := s.queueOf(from, b.Stream, b.Heavy)
	_, parked := findJob(q.parked, b.Number)
	if at, waiting := findJob(q.jobs, b.Number); !waiting && !parked {
		b.Sender = schema.OwnerOf(string(from))
		if b.indirect.Sender = b.Sender; b.asOf != 0 && b.asOf >= s.overlay.floor {
			s.pin = min(s.pin, b.asOf)
		}
		s.enqueue(at, &job{queue: q, from: from, batch: engine.Batch(*b.Batch), listed: b, bytes: size, arrival: b.Arrival, mayPark: b.mayPark, needsProof: b.needsProof})
		s.proofs.unasked = true
	}
}

// accountOf gives the queues of one kind of work, and the bytes in them.
func (s *Sequencer) accountOf(heavy bool) (queues *[]*queue, bytes *int) {
	if heavy {
		return &s.heavy.queues, &s.heavy.queuedBytes
	}
	return &s.queues, &s.queuedBytes
}

func (s *Sequencer) queueOf(from cluster.Process, stream engine.StreamID, heavy bool) *queue {
	queues, _ := s.accountOf(heavy)
	for _, q := range *queues {
		if q.sweep == nil && q.errand == nil && q.stream == stream && q.from == from {
			return q
		}
	}
	return &queue{stream: stream, from: from, heavy: heavy}
}

func (s *Sequencer) enqueue(at int, j *job) {
	queues, bytes := s.accountOf(j.queue.heavy)
	if j.queue.empty() {
		*queues = append(*queues, j.queue)
	}
	j.queue.jobs = slices.Insert(j.queue.jobs, at, j)
	*bytes += requestOverhead + j.bytes
	if !j.queue.heavy {
		s.unfetched = append(s.unfetched, j)
	}
}

// dequeue removes the first of a queue's jobs, which has just run.
func (s *Sequencer) dequeue(q *queue) {
	j := q.jobs[0]
	if q.jobs[0], q.jobs = nil, q.jobs[1:]; j.unfinished {
		s.park(j)
	} else {
		s.finish(j)
	}
}

// finish frees what a job is charged for. A fetch that is still under way for it needs its keys.
func (s *Sequencer) finish(j *job) {
	_, bytes := s.accountOf(j.queue.heavy)
	*bytes -= requestOverhead + j.bytes
	records := j.fetched
	if s.forgetFetched(j); j.awaited > 0 {
		j.fetched = records
	}
	j.done = true
}
