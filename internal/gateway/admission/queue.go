package admission

import (
	"container/heap"
	"container/list"
	"iter"
	"math/bits"
	"time"
)

// Queue is a fair queue of connections. Each host has a Flow for each class of its connections, and the flow that has sent the
// fewest bytes goes next. So however many connections a client opens, and however large its commands are, it waits only for itself.
// This is start-time fair queueing: a flow that begins to wait is level with the one that was served last.
//
// What queues is connections and not commands. Each waits with the first command that it has not
// sent off, so the order within a connection holds whatever the order among them. The zero value is empty.
type Queue[T any] struct {
	flows       map[Key]*Flow[T]
	turns       flowHeap[T] // of those flows. An empty one stays until its turn, or it could shed what it has sent
	level       int64
	connections int
}

// Host is a client's IP address.
type Host [16]byte

// Key names a flow.
type Key struct {
	Host  Host
	Class Class
	Size  uint8 // keeps a host's smaller commands from waiting for its much larger ones
}

// SizeOf gives the same Size to commands within a factor of eight.
func SizeOf(bytes int) uint8 { return uint8(bits.Len(uint(bytes)) / 3) }

// Flow is the waiting connections of one key, in the order in which they began to wait.
type Flow[T any] struct {
	Key
	FirstTurn time.Duration // for its owner to set
	waiting   list.List
	sent      int64 // bytes, on top of the level at which it began
	index     int   // in the heap
}

// Place is where a connection waits. The zero value is nowhere.
type Place[T any] struct {
	flow    *Flow[T]
	element *list.Element
}

// Len is how many connections wait.
func (q *Queue[T]) Len() int { return q.connections }

// Empty reports that no connection waits.
func (q *Queue[T]) Empty() bool { return q.connections == 0 }

// Add puts a connection at the end of its flow.
func (q *Queue[T]) Add(connection T, key Key) Place[T] {
	f := q.flows[key]
	if f == nil {
		if q.flows == nil {
			q.flows = map[Key]*Flow[T]{}
		}
		f = &Flow[T]{Key: key, sent: q.level}
		q.flows[key] = f
		heap.Push(&q.turns, f)
	}
	q.connections++
	return Place[T]{f, f.waiting.PushBack(connection)}
}

// Remove takes a connection out of its place, if it has one.
func (q *Queue[T]) Remove(place Place[T]) {
	if place.flow != nil {
		place.flow.waiting.Remove(place.element)
		q.connections--
	}
}

// Next gives the flow whose turn it is, or nil if the queue is empty.
func (q *Queue[T]) Next() *Flow[T] {
	for len(q.turns) > 0 && q.turns[0].Empty() {
		delete(q.flows, heap.Pop(&q.turns).(*Flow[T]).Key)
	}
	if len(q.turns) == 0 {
		return nil
	}
	return q.turns[0]
}

// NextOf is Next among the flows that may go. It takes time in proportion to all of them.
func (q *Queue[T]) NextOf(mayGo func(*Flow[T]) bool) (next *Flow[T]) {
	q.Next()
	for f := range q.Flows() {
		if (next == nil || f.sent < next.sent) && mayGo(f) {
			next = f
		}
	}
	return next
}

// Charge ends the turn of the flow that was given last, which has sent so many bytes.
func (q *Queue[T]) Charge(f *Flow[T], bytes int) {
	q.level = max(q.level, f.sent)
	f.sent = q.level + int64(bytes)
	heap.Fix(&q.turns, f.index)
}

// Flows lists the flows that are not empty. The queue must not change meanwhile.
func (q *Queue[T]) Flows() iter.Seq[*Flow[T]] {
	return func(yield func(*Flow[T]) bool) {
		for _, f := range q.turns {
			if !f.Empty() && !yield(f) {
				return
			}
		}
	}
}

// Empty reports that none of the flow's connections waits.
func (f *Flow[T]) Empty() bool { return f.waiting.Len() == 0 }

// Oldest is the connection that began to wait first.
func (f *Flow[T]) Oldest() T { return f.waiting.Front().Value.(T) }

// Newest is the connection that began to wait last.
func (f *Flow[T]) Newest() T { return f.waiting.Back().Value.(T) }

// All lists the connections, the oldest first. The flow must not change meanwhile.
func (f *Flow[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for e := f.waiting.Front(); e != nil && yield(e.Value.(T)); e = e.Next() {
		}
	}
}

type flowHeap[T any] []*Flow[T]

func (h flowHeap[T]) Len() int           { return len(h) }
func (h flowHeap[T]) Less(i, j int) bool { return h[i].sent < h[j].sent }

func (h flowHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *flowHeap[T]) Push(item any) {
	f := item.(*Flow[T])
	f.index, *h = len(*h), append(*h, f)
}

func (h *flowHeap[T]) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return f
}
