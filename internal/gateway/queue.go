package gateway

// queue is a first-in, first-out ring. Its items are numbered from 0 as they
// are pushed, and keep their number until they are popped.
type queue[T any] struct {
	ring       []T // its length is a power of two
	head, tail uint64
}

func (q *queue[T]) len() int { return int(q.tail - q.head) }

// at is valid until the next push or shrink.
func (q *queue[T]) at(number uint64) *T { return &q.ring[number&uint64(len(q.ring)-1)] }

func (q *queue[T]) first() *T { return q.at(q.head) }

func (q *queue[T]) push(item T) {
	if q.len() == len(q.ring) {
		q.resize(max(1, 2*len(q.ring)))
	}
	*q.at(q.tail) = item
	q.tail++
}

func (q *queue[T]) pop() {
	var zero T
	*q.first() = zero
	q.head++
}

// take pops n items into a slice of their own.
func (q *queue[T]) take(n int) []T {
	items := make([]T, n)
	for i := range items {
		items[i] = *q.first()
		q.pop()
	}
	return items
}

const leastRing = 16

func (q *queue[T]) oversized() bool { return len(q.ring) > leastRing }

// shrink gives back the memory that a burst left behind.
func (q *queue[T]) shrink() {
	size := len(q.ring)
	for size > leastRing && q.len() < size/8 {
		size /= 2
	}
	if size < len(q.ring) {
		q.resize(size)
	}
}

func (q *queue[T]) resize(size int) {
	old := *q
	q.ring = make([]T, size)
	for number := q.head; number < q.tail; number++ {
		*q.at(number) = *old.at(number)
	}
}
