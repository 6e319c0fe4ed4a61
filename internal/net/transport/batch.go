package transport

import (
	"slices"

	"holdout/internal/cluster"
)

// Batch sends several frames, so that those for one peer and lane share a system call.
// Each frame takes its place in its lane at once, and leaves at the next Flush or sooner.
// One goroutine may use it at a time.
type Batch struct {
	network *Network
	senders []*sender
}

// NewBatch returns an empty Batch, which can be used again after each Flush.
func (n *Network) NewBatch() *Batch { return &Batch{network: n} }

// Send is like Network.Send.
func (b *Batch) Send(to cluster.Process, lane Lane, frame []byte) bool {
	s := b.network.enqueue(to, lane, frame)
	if s != nil && !slices.Contains(b.senders, s) {
		b.senders = append(b.senders, s)
	}
	return s != nil
}

// Flush sends the frames on their way, and never blocks.
func (b *Batch) Flush() { b.finish((*sender).flush) }

// FlushInBackground leaves the system calls to other goroutines. That costs
// more in all, so it is for a caller that has other work waiting.
func (b *Batch) FlushInBackground() { b.finish((*sender).wakePump) }

func (b *Batch) finish(flush func(*sender)) {
	for _, s := range b.senders {
		flush(s)
	}
	clear(b.senders)
	b.senders = b.senders[:0]
}
