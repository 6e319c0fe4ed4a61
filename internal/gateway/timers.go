package gateway

import (
	"container/heap"
	"time"

	"holdout/internal/gateway/session"
)

// timerHeap is a heap of the pipelines that the tick has to look at, by when. One whose
// requests are answered in good time is looked at once in half a deadline, and an idle one never.
type timerHeap []*pipeline

// shrinkAfter this long, a pipeline that has fallen idle gives back the memory of its queue.
const shrinkAfter = time.Second

// timer is a pipeline's place in its shard's heap.
type timer struct {
	listed bool
	index  int
	at     time.Duration
}

// setTimer covers each way in which time alone can change what the pipeline should do.
func (p *pipeline) setTimer() {
	switch sh := p.shard; {
	case p.staging.closed.Load() && !p.debt.claiming(), p.next < p.requests.Tail && !p.mayFetch(): // room may come with time, or from other connections
		p.lookAgainBy(sh.now)
	case p.requests.Len() == 0:
		if p.requests.Oversized() && !p.ended {
			p.lookAgainBy(sh.now + shrinkAfter)
		}
	case p.client != session.Present:
		p.lookAgainBy(min(sh.now-sh.ageOf(p.requests.First())+lastChance, sh.nextLook(p.requests.First())))
	case !p.timer.listed:
		p.lookAgainBy(sh.nextLook(p.requests.First()))
	}
}

// lookAgainBy has the first tick from then on expire and advance the pipeline.
func (p *pipeline) lookAgainBy(at time.Duration) {
	switch a := &p.timer; {
	case !a.listed:
		a.at = at
		heap.Push(&p.shard.timers, p)
	case at < a.at:
		a.at = at
		heap.Fix(&p.shard.timers, a.index)
	}
}

// fireTimers looks at the pipelines that are due. Each sets its timer again as it advances.
func (sh *shard) fireTimers() {
	for len(sh.timers) > 0 && (sh.timers[0].timer.at <= sh.now || sh.stopBy <= sh.now) {
		p := heap.Pop(&sh.timers).(*pipeline)
		p.expire()
		p.requests.Shrink()
		sh.touch(p)
	}
}

func (a *timerHeap) forget(p *pipeline) {
	if p.timer.listed {
		heap.Remove(a, p.timer.index)
	}
}

func (a timerHeap) Len() int { return len(a) }

func (a timerHeap) Less(i, j int) bool { return a[i].timer.at < a[j].timer.at }

func (a timerHeap) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].timer.index, a[j].timer.index = i, j
}

func (a *timerHeap) Push(item any) {
	p := item.(*pipeline)
	p.timer.listed, p.timer.index = true, len(*a)
	*a = append(*a, p)
}

func (a *timerHeap) Pop() any {
	last := len(*a) - 1
	p := (*a)[last]
	(*a)[last], *a = nil, (*a)[:last]
	p.timer.listed = false
	return p
}
