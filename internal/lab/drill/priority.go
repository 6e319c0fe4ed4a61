package drill

import (
	"os"
	"sync"

	"holdout/internal/sched"
)

// linksPriority raises this process above the servers while a drill runs, since it carries their links:
// see journal/bug-busy-cores-look-like-bad-links.md. An audit can fill every core, and would then starve the
// servers of a drill beside it. So the process has its first priority for as long as any audit lasts.
var linksPriority priority

type priority struct {
	mu             sync.Mutex
	drills, audits int
}

// count adds one to one of p's counters, until ended is called.
func (p *priority) count(counter *int) (ended func()) {
	p.add(counter, 1)
	return func() { p.add(counter, -1) }
}

func (p *priority) add(counter *int, change int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	wasRaised := p.raised()
	*counter += change
	switch {
	case p.raised() && !wasRaised:
		sched.RaisePriority(os.Getpid())
	case !p.raised() && wasRaised:
		sched.RestorePriority(os.Getpid())
	}
}

func (p *priority) raised() bool { return p.drills > 0 && p.audits == 0 }
