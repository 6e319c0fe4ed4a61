// Package warmup opens the congestion windows that the next leader will need, while the election is still awaited.
//
// A connection that has been idle starts with ten packets a round trip, and doubles from there. At the peak, that takes
// six round trips on each hop of a write, just when there is a backlog to carry. Linux closes an idle window within
// a second, and no socket option prevents that, so to keep them all open would cost as much as the traffic itself.
//
// Instead each process watches the log with which it has most traffic (flow.go). When that log falls silent, the process
// sends padding wherever the traffic may go next (path.go). It needs no word from any other process, and decides nothing,
// so it can start long before an election may. Slow start makes a false alarm cheap: the first round trip carries ten packets.
// journal/failover-over-tcp.md has the measurements.
package warmup

import (
	"context"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/socket"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
)

const (
	// These are the times between two steps: without traffic, with it, and while padding is sent.
	// The last exceeds 2 ms, so that CUBIC does not take the acknowledgements for an unbroken train, and end slow start.
	idleEvery, watchEvery, padEvery = 250 * time.Millisecond, 8 * time.Millisecond, 4 * time.Millisecond
	// longestWarmUp outlasts the loss of one of the last two sites.
	longestWarmUp = time.Second
	// leastRate, in bytes a second, nearly fits the first window of a connection that crosses a continent.
	leastRate = 200_000
	// tookOver is the bytes of traffic with another log which show that it leads.
	tookOver = 64 << 10
)

// Network is the part of a transport.Network that this package uses.
type Network interface {
	Usage(peer cluster.Process, lane transport.Lane) transport.Usage
	Window(to cluster.Process, lane transport.Lane) (socket.Window, bool)
	Pad(to cluster.Process, lane transport.Lane, bytes int)
}

// Signs counts the signs of life from a log. A leader must give one at least every longestGap, however idle it is.
type Signs func(log cluster.Process) uint64

// AnyFrame gives the signs for a process that hears from the leader itself.
func AnyFrame(net Network) Signs {
	return func(log cluster.Process) uint64 {
		return net.Usage(log, transport.Bulk).Delivered + net.Usage(log, transport.Control).Delivered
	}
}

// Run serves a log, a store or a gateway until ctx ends.
func Run(ctx context.Context, net Network, layout *cluster.Live, self cluster.Process, signs Signs) {
	w, began, timer := &watcher{net: net, self: self, signs: signs}, time.Now(), sched.NewTimer()
	defer timer.Stop()
	for {
		timer.Reset(w.step(layout.Current(), time.Since(began)))
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
	}
}

type watcher struct {
	net    Network
	self   cluster.Process
	signs  Signs
	layout *cluster.Cluster // whose logs the flows are of
	flows  []*flow

	silent *flow // nil unless it is warming up
	paths  []*path
}

// step returns the time until the next.
func (w *watcher) step(layout *cluster.Cluster, now time.Duration) time.Duration {
	if layout != w.layout {
		w.follow(layout, now)
	}
	var busiest *flow
	for _, f := range w.flows {
		if f.observe(w.net, w.signs(f.log), now); busiest == nil || f.rates.total() > busiest.rates.total() {
			busiest = f
		}
	}
	switch {
	case w.silent != nil:
		w.checkEnd(now)
	case busiest == nil || busiest.rates.total() < leastRate:
		return idleEvery
	case busiest.hasFallenSilent(now):
		w.begin(busiest, now)
	}
	if w.silent == nil {
		return watchEvery
	}
	for _, p := range w.paths {
		p.pad(w.net, now)
	}
	return padEvery
}

// follow keeps what is known of the logs that stay.
func (w *watcher) follow(layout *cluster.Cluster, now time.Duration) {
	known := map[cluster.Process]*flow{}
	for _, f := range w.flows {
		known[f.log] = f
	}
	w.layout, w.flows = layout, nil
	for _, log := range layout.Logs() {
		if known[log] != nil {
			w.flows = append(w.flows, known[log])
		} else if log != w.self {
			w.flows = append(w.flows, newFlow(w.net, log, w.signs(log), now))
		}
	}
}

// The bytes that gateways get for each byte of the log, or that a store applies. No follower can measure them,
// so these are of the usual mix of commands. An error of a half costs one round trip.
const repliesPerByte, answersPerByte = 0.125, 1

// begin lists the paths that would take over the traffic of a silent log.
func (w *watcher) begin(silent *flow, now time.Duration) {
	w.silent, w.paths = silent, nil
	add := func(to cluster.Process, lane transport.Lane, rate float64) {
		w.paths = append(w.paths, newPath(w.net, to, lane, min(rate, float64(w.layout.Settings.MinLinkRate)), now))
	}
	role, rates, gateways := w.self.Role(), silent.rates, w.layout.AllGateways()
	for _, f := range w.flows {
		f.atAlarm = f.counts.total()
		switch {
		case f == silent:
		case role == cluster.RoleGateway:
			add(f.log, transport.Bulk, rates.bulkOut)
			add(f.log, transport.Reads, rates.readsOut)
		case role == cluster.RoleLog:
			add(f.log, transport.Bulk, rates.bulkIn)
		}
	}
	for _, gateway := range gateways {
		switch share := rates.bulkIn / float64(len(gateways)); role {
		case cluster.RoleLog:
			add(gateway, transport.Bulk, share*repliesPerByte)
		case cluster.RoleStore:
			add(gateway, transport.Reads, share*answersPerByte)
		}
	}
}

// checkEnd ends the warm-up once the silent log is heard again, or another has taken over, or none does.
func (w *watcher) checkEnd(now time.Duration) {
	gone := now-w.silent.heard > longestWarmUp
	for _, f := range w.flows {
		gone = gone || f != w.silent && f.counts.total()-f.atAlarm > tookOver
	}
	if gone {
		w.silent.rates = traffic{}
	}
	if gone || w.silent.heard == now {
		w.silent, w.paths = nil, nil
	}
}
