package sched

import (
	"iter"
	"sync"
)

// Ahead yields the numbers from 0 up to count in order, each once prepare has returned for it. While the caller handles
// one number, up to depth later ones are prepared on other goroutines. With a depth of zero, no goroutine is started.
//
// Invariant: a number is prepared only after the caller has finished with the one that is depth+1 before it. So a
// ring of depth+1 places is enough for the results. No call of prepare outlasts the loop.
func Ahead(count, depth int, prepare func(i int)) iter.Seq[int] {
	return func(yield func(int) bool) {
		if depth == 0 || count < 2 {
			for i := range count {
				if prepare(i); !yield(i) {
					return
				}
			}
			return
		}
		underWay := make([]sync.WaitGroup, depth+1)
		defer func() {
			for i := range underWay {
				underWay[i].Wait()
			}
		}()
		started := 1
		for i := range count {
			for ; started <= i+depth && started < count; started++ {
				later := started
				underWay[later%len(underWay)].Go(func() { prepare(later) })
			}
			if i == 0 {
				prepare(0)
			}
			if underWay[i%len(underWay)].Wait(); !yield(i) {
				return
			}
		}
	}
}
