package admission

import (
	"container/list"
	"iter"
)

// Queue is a fair queue of connections. Each host has a Flow for each class of its connections, and
// the flows take turns. So however many connections a client opens, it waits only for itself.
//
// What queues is connections and not commands. Each waits with the first command that it has not
// sent off, so the order within a connection holds whatever the order among them. The zero value is empty.
type Queue[T any] struct {
	flows map[flowKey]*Flow[T]
	turns list.List // of those flows, none of which is empty
}

// Host is a client's IP address.
type Host [16]byte

type flowKey struct {
	host  Host
	class Class
}

// Flow is the waiting connections of one host and class, in the order in which they began to wait.
type Flow[T any] struct {
	flowKey
	waiting list.List
	turn    *list.Element
}

// Place is where a connection waits. The zero value is nowhere.
type Place[T any] struct {
	flow    *Flow[T]
	element *list.Element
}

// Empty reports that no connection waits.
func (q *Queue[T]) Empty() bool { return q.turns.Len() == 0 }

// Add puts a connection at the end of its flow. A new flow gets the last turn.
func (q *Queue[T]) Add(connection T, host Host, class Class) Place[T] {
	key := flowKey{host, class}
	f := q.flows[key]
	if f == nil {
		if q.flows == nil {
			q.flows = map[flowKey]*Flow[T]{}
		}
		f = &Flow[T]{flowKey: key}
		f.turn, q.flows[key] = q.turns.PushBack(f), f
	}
	return Place[T]{f, f.waiting.PushBack(connection)}
}

// Remove takes a connection out of its place, if it has one.
func (q *Queue[T]) Remove(place Place[T]) {
	f := place.flow
	if f == nil {
		return
	}
	if f.waiting.Remove(place.element); f.Empty() {
		q.turns.Remove(f.turn)
		delete(q.flows, f.flowKey)
	}
}

// Next gives the flow whose turn it is, and passes the turn on. The queue must not be empty.
func (q *Queue[T]) Next() *Flow[T] {
	f := q.turns.Front().Value.(*Flow[T])
	q.turns.MoveToBack(f.turn)
	return f
}

// Flows lists the flows. The queue must not change meanwhile.
func (q *Queue[T]) Flows() iter.Seq[*Flow[T]] { return values[*Flow[T]](&q.turns) }

// Class is that of all the flow's connections.
func (f *Flow[T]) Class() Class { return f.class }

// Empty reports that the flow has ended. A connection that waits again starts another.
func (f *Flow[T]) Empty() bool { return f.waiting.Len() == 0 }

// Oldest is the connection that began to wait first.
func (f *Flow[T]) Oldest() T { return f.waiting.Front().Value.(T) }

// Newest is the connection that began to wait last.
func (f *Flow[T]) Newest() T { return f.waiting.Back().Value.(T) }

// All lists the connections, the oldest first. The flow must not change meanwhile.
func (f *Flow[T]) All() iter.Seq[T] { return values[T](&f.waiting) }

func values[T any](l *list.List) iter.Seq[T] {
	return func(yield func(T) bool) {
		for e := l.Front(); e != nil && yield(e.Value.(T)); e = e.Next() {
		}
	}
}
