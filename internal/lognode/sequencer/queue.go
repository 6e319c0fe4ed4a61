package sequencer

import (
	"cmp"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// requestOverhead is charged for each request, so that empty ones count too.
const requestOverhead = 1 << 10

// queue holds one gateway's jobs of one stream by number, or else one sweep or swap. Only the
// first may run, while all of them fetch.
type queue struct {
	stream engine.StreamID
	from   cluster.Process
	sweep  *sweep // instead of a stream
	swap   *Swap  // likewise
	heavy  bool   // see heavyWork
	jobs   []*job

	claimed, ran int // so many of the first jobs, during an overlap
}

// job is a batch, a sweep or a swap on its way to the executor.
type job struct {
	queue    *queue
	from     cluster.Process
	batch    engine.Batch
	listed   *Listed  // until its first round
	nominees [][]byte // of a sweep
	bytes    int

	fetched      *engine.Table // nil before the first round
	asOf         voting.Index  // each fetched record is as of this position or later
	owed         int           // records of this round that have not come
	narrow       *engine.Batch // unless a round has fallen short: the only commands that may need more
	namedKeys    int           // its part of Sequencer.aheadKeys
	fetchedBytes int           // its part of Sequencer.fetchedBytes
	awaited      int           // records that it has asked for, and that may yet come
	keysPerRound int           // unless 0, the values have proved large: fetch only when first in line, and this many keys
	large        *large        // if it has made too large an entry, which was discarded
	prepared     bool          // it had all its records when that was last checked
	done         bool          // it has left its queue

	refused cluster.PartitionSet // see refuseDisputed
}

// Listed is a Batch with the part of its first round that needs no state.
type Listed struct {
	*wire.Batch
	named    *engine.Table // wants its stream's key, and those that its commands name
	numbers  []uint32      // all that named has
	indirect engine.Batch
}

// List may run on any goroutine, and so spares the sequencer's a third of its work.
func List(b *wire.Batch) *Listed {
	l := &Listed{Batch: b, named: engine.Batch(*b).Named(), indirect: engine.Batch(*b).Indirect()}
	l.numbers = make([]uint32, len(l.named.Keys()))
	for number := range l.numbers {
		l.numbers[number] = uint32(number)
	}
	return l
}

// LeastSize is what the batch counts for, however short its keys and commands are on the wire.
func (l *Listed) LeastSize() int { return 16 * (len(l.numbers) + len(l.Commands)) }

// Lookup makes a job the engine.View of its own records, which may be old.
func (j *job) Lookup(key []byte) ([]byte, bool) { return j.fetched.Lookup(key) }

func (j *job) first() bool { return j.queue.jobs[0] == j }

// enqueueBatch ignores a batch that is waiting already. One that has executed
// is queued like any other: the engine knows it, and replays its replies.
func (s *Sequencer) enqueueBatch(from cluster.Process, b *Listed, size int) {
	if b.Heavy && (s.heavy.queuedBytes >= s.limits.HeavyQueuedBytes || s.heavy.bytesOf(from) >= s.limits.HeavyQueuedBytes/4) {
		return // to hold it back would hold back light batches too; the gateway will send it again
	}
	q := s.queueOf(from, b.Stream, b.Heavy)
	at, waiting := slices.BinarySearchFunc(q.jobs, b.Number, func(j *job, number uint64) int {
		return cmp.Compare(j.batch.Number, number)
	})
	if !waiting {
		b.Sender = engine.OwnerOf(string(from))
		b.indirect.Sender = b.Sender
		s.enqueue(at, &job{queue: q, from: from, batch: engine.Batch(*b.Batch), listed: b, bytes: size})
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
		if q.sweep == nil && q.swap == nil && q.stream == stream && q.from == from {
			return q
		}
	}
	return &queue{stream: stream, from: from, heavy: heavy}
}

func (s *Sequencer) enqueue(at int, j *job) {
	queues, bytes := s.accountOf(j.queue.heavy)
	if len(j.queue.jobs) == 0 {
		*queues = append(*queues, j.queue)
	}
	j.queue.jobs = slices.Insert(j.queue.jobs, at, j)
	*bytes += requestOverhead + j.bytes
	if !j.queue.heavy {
		s.unfetched = append(s.unfetched, j)
	}
}

// dequeue removes a queue's first job.
func (s *Sequencer) dequeue(q *queue) {
	j := q.jobs[0]
	q.jobs[0], q.jobs = nil, q.jobs[1:]
	_, bytes := s.accountOf(q.heavy)
	*bytes -= requestOverhead + j.bytes
	s.forgetFetched(j)
	j.done = true
}
