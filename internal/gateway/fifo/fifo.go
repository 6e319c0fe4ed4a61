// Package fifo has the queue in which a gateway keeps its requests, batches and replies.
package fifo

// Queue is a first-in, first-out ring. Its items are numbered from 0 as they
// are pushed, and keep their number until they are popped.
type Queue[T any] struct {
	ring       []T    // its length is a power of two
	Head, Tail uint64 // the numbers of the first item and of the next to be pushed; only the queue changes them
}

func (q *Queue[T]) Len() int { return int(q.Tail - q.Head) }

// At is valid until the next push or shrink.
func (q *Queue[T]) At(number uint64) *T { return &q.ring[number&uint64(len(q.ring)-1)] }

func (q *Queue[T]) First() *T { return q.At(q.Head) }

func (q *Queue[T]) Push(item T) { *q.PushZero() = item }

// PushZero pushes the zero value, for the caller to fill in. That spares a large item its copies.
func (q *Queue[T]) PushZero() *T {
	if q.Len() == len(q.ring) {
		q.Resize(max(1, 2*len(q.ring)))
	}
	q.Tail++
	return q.At(q.Tail - 1)
}

func (q *Queue[T]) Pop() {
	var zero T
	*q.First() = zero
	q.Head++
}

// Take pops n items into a slice of their own.
func (q *Queue[T]) Take(n int) []T {
	items := make([]T, 0, n)
	for len(items) < n { // twice if they wrap around
		from := int(q.Head & uint64(len(q.ring)-1))
		part := q.ring[from:min(from+n-len(items), len(q.ring))]
		items = append(items, part...)
		clear(part)
		q.Head += uint64(len(part))
	}
	return items
}

const leastRing = 16

func (q *Queue[T]) Oversized() bool { return len(q.ring) > leastRing }

// Shrink gives back the memory that a burst left behind.
func (q *Queue[T]) Shrink() {
	size := len(q.ring)
	for size > leastRing && q.Len() < size/8 {
		size /= 2
	}
	if size < len(q.ring) {
		q.Resize(size)
	}
}

func (q *Queue[T]) Resize(size int) {
	old := *q
	q.ring = make([]T, size)
	for number := q.Head; number < q.Tail; number++ {
		*q.At(number) = *old.At(number)
	}
}

// Cap is the number of places that the queue has memory for.
func (q *Queue[T]) Cap() int { return len(q.ring) }
