package gateway

import (
	"container/heap"
	"time"
)

// agenda is a heap of the pipelines that the tick has to look at, by when. One whose
// requests are answered in good time is looked at once in half a deadline, and an idle one never.
type agenda []*pipeline

// shrinkAfter this long, a pipeline that has fallen idle gives back the memory of its queue.
const shrinkAfter = time.Second

// appointment is a pipeline's place in its relay's agenda.
type appointment struct {
	listed bool
	index  int
	at     time.Duration
}

// makeAppointment covers each way in which time alone can change what the pipeline should do.
func (p *pipeline) makeAppointment() {
	switch r := p.relay; {
	case p.tray.closed.Load() && !p.claims(), p.next < p.requests.tail && !p.mayFetch(): // room may come with time, or from other connections
		p.lookAgainBy(r.now)
	case p.requests.len() == 0:
		if p.requests.oversized() && !p.ended {
			p.lookAgainBy(r.now + shrinkAfter)
		}
	case p.client != present:
		p.lookAgainBy(min(r.now-r.ageOf(p.requests.first())+lastChance, r.nextLook(p.requests.first())))
	case !p.appointment.listed:
		p.lookAgainBy(r.nextLook(p.requests.first()))
	}
}

// lookAgainBy has the first tick from then on expire and advance the pipeline.
func (p *pipeline) lookAgainBy(at time.Duration) {
	switch a := &p.appointment; {
	case !a.listed:
		a.at = at
		heap.Push(&p.relay.agenda, p)
	case at < a.at:
		a.at = at
		heap.Fix(&p.relay.agenda, a.index)
	}
}

// keepAppointments looks at the pipelines that are due. Each makes its next appointment as it advances.
func (r *relay) keepAppointments() {
	for len(r.agenda) > 0 && (r.agenda[0].appointment.at <= r.now || r.stopBy <= r.now) {
		p := heap.Pop(&r.agenda).(*pipeline)
		p.expire()
		p.requests.shrink()
		r.touch(p)
	}
}

func (a *agenda) forget(p *pipeline) {
	if p.appointment.listed {
		heap.Remove(a, p.appointment.index)
	}
}

func (a agenda) Len() int { return len(a) }

func (a agenda) Less(i, j int) bool { return a[i].appointment.at < a[j].appointment.at }

func (a agenda) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].appointment.index, a[j].appointment.index = i, j
}

func (a *agenda) Push(item any) {
	p := item.(*pipeline)
	p.appointment.listed, p.appointment.index = true, len(*a)
	*a = append(*a, p)
}

func (a *agenda) Pop() any {
	last := len(*a) - 1
	p := (*a)[last]
	(*a)[last], *a = nil, (*a)[:last]
	p.appointment.listed = false
	return p
}
