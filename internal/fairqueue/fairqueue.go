// Package fairqueue shares a server equally among senders, however much each has waiting. It does no I/O and reads no clock.
//
// It is self-clocked fair queueing: an item's rank is its cost above that of its sender's
// last item, or above that of the item in service if the sender has none waiting.
package fairqueue

import (
	"slices"
	"sort"
)

// Queue keeps each sender's items in their order. The zero value is empty.
type Queue[Sender comparable, Item any] struct {
	waiting []ranked[Item] // by rank, and then by arrival
	served  int64          // the rank of the last item that has left
	latest  map[Sender]int64
}

type ranked[Item any] struct {
	rank int64
	item Item
}

// Push adds an item in its sender's turn.
func (q *Queue[Sender, Item]) Push(from Sender, cost int, item Item) {
	if q.latest == nil {
		q.latest = map[Sender]int64{}
	}
	rank := max(q.served, q.latest[from]) + int64(cost)
	at := sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].rank > rank })
	q.waiting, q.latest[from] = slices.Insert(q.waiting, at, ranked[Item]{rank, item}), rank
}

// PushLast adds an item that leaves after all that are waiting now.
func (q *Queue[Sender, Item]) PushLast(item Item) {
	rank := q.served
	if n := len(q.waiting); n > 0 {
		rank = q.waiting[n-1].rank
	}
	q.waiting = append(q.waiting, ranked[Item]{rank, item})
}

// Len counts the items.
func (q *Queue[Sender, Item]) Len() int { return len(q.waiting) }

// Pop removes the next item. There must be one.
func (q *Queue[Sender, Item]) Pop() Item {
	next := q.waiting[0]
	q.waiting[0], q.served = ranked[Item]{}, next.rank
	if len(q.waiting) > 1 {
		q.waiting = q.waiting[1:]
	} else {
		q.waiting = q.waiting[:0]
		clear(q.latest)
	}
	return next.item
}
