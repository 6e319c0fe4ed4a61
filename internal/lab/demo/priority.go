package demo

import (
	"os"
	"sync"

	"holdout/internal/sched"
)

// PutLinksFirst raises this process above the servers until done is called, since it carries their links.
// A real network does not wait for the servers' cores. One that did would be a bad network: see journal/bug-busy-cores-look-like-bad-links.md.
func PutLinksFirst() (done func()) { return priority.count(&priority.raisers) }

// YieldToServers suspends PutLinksFirst until done is called. It is for work that can fill every core, and would starve the servers of another demo.
func YieldToServers() (done func()) { return priority.count(&priority.yielders) }

var priority priorityClaims

type priorityClaims struct {
	mu                sync.Mutex
	raisers, yielders int
}

// count adds one to one of p's counters, until done is called.
func (p *priorityClaims) count(counter *int) (done func()) {
	p.add(counter, 1)
	return func() { p.add(counter, -1) }
}

func (p *priorityClaims) add(counter *int, change int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	*counter += change
	if p.raisers > 0 && p.yielders == 0 {
		sched.RaisePriority(os.Getpid())
	} else {
		sched.RestorePriority(os.Getpid())
	}
}
