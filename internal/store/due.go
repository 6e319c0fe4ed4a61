package store

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/engine"
)

// queue is one part of the index of what is due. An expired hold keeps someone
// from their money, while the rest only takes up room; so holds have a queue
// to themselves, where no backlog of the rest can stand in front of them.
type queue uint8

const (
	holdQueue queue = iota
	keyQueue
	restQueue
	queues
)

const (
	maxNominees = 1 << 16
	// maxStalePerPass bounds the time for which a pass through one queue keeps
	// the other queues, and the writer, waiting.
	maxStalePerPass = 8192
	// sweepLookahead is how many live entries a sweep passes in search of stale ones.
	sweepLookahead = 48
)

func queueOf(path []byte, r record) queue {
	key := keyOfPath(path)
	switch {
	case isClientKey(key):
		return keyQueue
	case engine.Urgent(engine.Effect{Key: key, Value: r.value, Due: r.due}):
		return holdQueue
	}
	return restQueue
}

// dueIndex guards the index. An entry is stale once its record has another due
// time. It may go as soon as a layer shows that: after a crash the log brings
// the same layer again.
type dueIndex struct {
	// mu keeps commits out of a pass, which could otherwise judge an entry stale
	// and delete it just after it was written anew.
	mu sync.Mutex
	// cleanBefore is a time before which a queue is empty. Starting there spares
	// each pass the Pebble tombstones that earlier passes left.
	cleanBefore [queues]engine.Time
}

// pass is one search for keys that are due.
type pass struct {
	view       *view
	partitions cluster.PartitionSet
	until      engine.Time
	keys       [][]byte
	seen       map[string]bool
	unfinished bool // it stopped at maxStalePerPass
}

// nominate lists up to limit keys that are due, holds first, and deletes the
// stale entries that it meets. It reports whether more of those may be left.
func (r *replica) nominate(partitions cluster.PartitionSet, until engine.Time, limit int) (keys [][]byte, more bool, err error) {
	return r.searchDue(partitions, until, limit, true)
}

// sweep deletes stale entries that have come due. Only the leader's site is
// asked to nominate, so every store sweeps by itself.
//
// It leaves out the layers, which have nothing to delete. While a store catches up they span
// many seconds of the log's time, and most holds in them have come due: the writer would wait for that search.
func (r *replica) sweep() (more bool) {
	_, more, _ = r.searchDue(cluster.AllPartitions(), r.applied().time, sweepLookahead, false) // it has acted on any error
	return more
}

func (r *replica) searchDue(partitions cluster.PartitionSet, until engine.Time, limit int, layersToo bool) (keys [][]byte, more bool, err error) {
	r.due.mu.Lock()
	defer r.due.mu.Unlock()
	v, err := r.view(latest)
	if err != nil {
		return nil, false, err
	}
	defer v.close()

	p := &pass{view: v, partitions: partitions, until: min(until, never-1), seen: map[string]bool{}}
	limit = min(limit, maxNominees)
	for q := range queues {
		upTo := limit
		if q == keyQueue {
			upTo -= (limit - len(p.keys)) / 2 // the last queue gets its share
		}
		if err := p.searchIndex(q, upTo); err != nil {
			return nil, false, r.check(err)
		}
		if layersToo {
			p.searchLayers(q, upTo)
		}
	}
	return p.keys, p.unfinished, nil
}

func (p *pass) searchIndex(q queue, upTo int) error {
	r := p.view.replica
	cleanBefore := &r.due.cleanBefore[q]
	if *cleanBefore > p.until {
		return nil
	}
	it, err := r.db.NewIter(&pebble.IterOptions{
		LowerBound: appendDueKey(nil, q, *cleanBefore, nil),
		UpperBound: appendDueKey(nil, q, p.until+1, nil),
	})
	if err != nil {
		return err
	}
	defer it.Close()
	stale := r.db.NewBatch()
	defer stale.Close()

	firstLeft := p.until + 1
	for ok := it.First(); ok; ok = it.Next() {
		due, path := splitDueKey(it.Key())
		if len(p.keys) >= upTo || stale.Count() >= maxStalePerPass {
			firstLeft, p.unfinished = min(firstLeft, due), p.unfinished || len(p.keys) < upTo
			break
		}
		current, err := p.view.get(path, p.view.replica.secret.Hash(keyOfPath(path)))
		if err != nil {
			return err
		}
		if current.due == 0 || max(current.due, 0) != due {
			_ = stale.Delete(it.Key(), nil)
			continue
		}
		firstLeft = min(firstLeft, due)
		p.add(path)
	}
	if err := it.Error(); err != nil {
		return err
	}
	*cleanBefore = firstLeft
	return stale.Commit(pebble.NoSync)
}

// searchLayers finds what came due before it even reached the index.
func (p *pass) searchLayers(q queue, upTo int) {
	for _, l := range p.view.snapshots() {
		for i := 0; l.earliestDue <= p.until && i < len(l.dues) && len(p.keys) < upTo; i++ {
			v := &l.versions[l.dues[i]]
			if v.due > p.until || queueOf(l.path(v), l.record(v)) != q {
				continue
			}
			path := l.path(v)
			if current, _ := p.view.recent(path, p.view.replica.secret.Hash(keyOfPath(path))); current.due == v.due {
				p.add(path)
			}
		}
	}
}

func (p *pass) add(path []byte) {
	if key := keyOfPath(path); p.partitions.Has(partitionOfPath(path)) && !p.seen[string(key)] {
		p.seen[string(key)] = true
		p.keys = append(p.keys, bytes.Clone(key))
	}
}
