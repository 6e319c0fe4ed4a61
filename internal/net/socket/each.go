package socket

import "sync/atomic"

// Each calls do for every item, in the background. It is for many short calls of which a few may block.
//
// Invariant: before a goroutine makes a call, another has been started for the rest. So a call that
// blocks holds up no other. Idle cores join in that way, and busy ones switch no goroutines.
func Each[T any](items []T, do func(T)) {
	var taken atomic.Int64
	var helper atomic.Bool // one has been started, and has not yet run
	var work func()
	work = func() {
		helper.Store(false)
		for n := taken.Add(1); n <= int64(len(items)); n = taken.Add(1) {
			if n < int64(len(items)) && !helper.Load() && helper.CompareAndSwap(false, true) {
				go work()
			}
			do(items[n-1])
		}
	}
	if len(items) > 0 {
		go work()
	}
}
