package load

import (
	"container/heap"
	"sync"
	"time"
)

var requests = sync.Pool{New: func() any { return new(Request) }}

// waiting holds requests that may not go before their time. The earliest comes out first.
type waiting []delayed

type delayed struct {
	request *Request
	until   time.Duration
}

func (w *waiting) add(r *Request, until time.Duration) {
	kept := requests.Get().(*Request)
	*kept = *r
	*w = append(*w, delayed{kept, until})
	heap.Fix(w, len(*w)-1)
}

func (w *waiting) ready(now time.Duration) bool { return len(*w) > 0 && (*w)[0].until <= now }

// takeInto moves the earliest request to r.
func (w *waiting) takeInto(r *Request) {
	kept := heap.Pop(w).(*Request)
	*r = *kept
	requests.Put(kept)
}

func (w *waiting) Len() int           { return len(*w) }
func (w *waiting) Less(a, b int) bool { return (*w)[a].until < (*w)[b].until }
func (w *waiting) Swap(a, b int)      { (*w)[a], (*w)[b] = (*w)[b], (*w)[a] }
func (w *waiting) Push(item any)      { *w = append(*w, item.(delayed)) }

func (w *waiting) Pop() any {
	last := (*w)[len(*w)-1].request
	*w = (*w)[:len(*w)-1]
	return last
}
