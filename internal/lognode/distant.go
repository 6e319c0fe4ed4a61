package lognode

import (
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/voting/quorum"
)

// distantGap is the least time between two writes of entries to a site that no release waits for.
const distantGap = 10 * time.Millisecond

// heldFrameBytes is the largest frame that waits. A larger one gains little, and a site that is catching up should not be slowed.
const heldFrameBytes = 128 << 10

// distantSites gathers the entries for the sites that voting.Node.DistantSites names. Several entries then
// share a write, the wake-ups at that site, a sync and an answer. See journal/where-the-cores-go.md.
//
// Each frame takes its place in its lane at once, so holding it back changes no order.
type distantSites struct {
	mu      sync.Mutex
	hosts   quorum.HostSet
	batch   *transport.Batch
	holding bool // the batch has frames
	resting bool // the timer is running
	timer   *sched.Timer
}

func newDistantSites(net *transport.Network) *distantSites {
	d := &distantSites{batch: net.NewBatch()}
	d.timer = sched.NewFuncTimer(func() {
		d.mu.Lock()
		d.resting = false
		d.mu.Unlock()
		d.flushSoon()
	})
	return d
}

func (d *distantSites) set(hosts quorum.HostSet) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hosts = hosts
}

// hold takes a frame if it is small and its host is distant. The caller must then call flushSoon.
func (d *distantSites) hold(host quorum.Host, log cluster.Process, frame []byte) (taken bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.hosts.Has(host) || len(frame) > heldFrameBytes {
		return false
	}
	d.batch.Send(log, transport.Bulk, frame)
	d.holding = true
	return true
}

// flushSoon sends the frames now, or else when the gap has passed. So an entry that comes alone does not wait.
func (d *distantSites) flushSoon() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.holding && !d.resting {
		d.batch.Flush()
		d.holding, d.resting = false, true
		d.timer.Reset(distantGap)
	}
}
