package lsm

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// PendingBytes counts what has left the buffer and has not been flushed, which the disk must still find room for.
// The end of a flush does not bring it to zero, because batches go on arriving while a flush runs.
type PendingBytes struct {
	atomic.Int64

	mu      sync.Mutex
	batches []pendingBatch // oldest first
	next    pebble.SeqNum  // at most that of the next batch
}

type pendingBatch struct {
	first pebble.SeqNum
	bytes int64
}

// Commit commits a batch and counts it. Calls must not overlap.
func (p *PendingBytes) Commit(b *pebble.Batch) error {
	bytes, count := int64(b.Len()), pebble.SeqNum(b.Count())
	if count == 0 {
		return nil
	}
	p.mu.Lock() // the batch is listed first, because its flush may end before Commit returns
	p.batches = append(p.batches, pendingBatch{p.next, bytes})
	p.Add(bytes)
	p.mu.Unlock()
	err := b.Commit(pebble.NoSync)
	p.next = max(p.next, b.SeqNum()) + count // a batch that is too large for a memtable does not tell its number
	return err
}

// HasBatchOf reports whether a batch of at least so many bytes has yet to be flushed.
func (p *PendingBytes) HasBatchOf(bytes int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.batches, func(b pendingBatch) bool { return b.bytes >= bytes })
}

// Flushed forgets the batches that a flush has written. A flush takes each batch whole.
func (p *PendingBytes) Flushed(tables []pebble.TableInfo) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range tables {
		for len(p.batches) > 0 && p.batches[0].first <= t.LargestSeqNum {
			p.Add(-p.batches[0].bytes)
			p.batches = p.batches[1:]
		}
	}
}
