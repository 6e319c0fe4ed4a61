package transfer

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
)

// A copy to another site should take all that the link has to spare, and no more. TCP would fill the queue in front
// of the link, and every payment would wait in that queue. So a source times small probes to the site that it
// supplies, and keeps its rate just below that at which they begin to take longer.

const (
	probeEvery = 10 * time.Millisecond
	// probesPerStep are taken for each change of the rate. Only the quickest counts, since a standing
	// queue delays them all, whereas jitter or a busy processor delays only some.
	probesPerStep = 4
	// toleratedQueue is half of what a copy may add to a payment's wait.
	toleratedQueue = 5 * time.Millisecond
	// jitterAllowance times the probes' jitter is tolerated besides. Cores that are always busy delay even the quickest
	// probe, but each by a different time. A queue that the copy makes grows or drains steadily.
	jitterAllowance = 3
	// baseWindow is half of the time after which a longer route is no longer taken for a queue.
	baseWindow = 30 * time.Second

	// routeSlack is the burst that may follow a pause. All of it can end up in the link's queue.
	routeSlack = toleratedQueue

	// leastBytesPerSecond is where a copy begins. It also keeps one going on a link that others have filled.
	leastBytesPerSecond = 4 << 20
)

// A rateControl derives the rate of a copy from round-trip times. It does no I/O.
type rateControl struct {
	bytesPerSecond float64
	base           [2]time.Duration // the quickest round trips of this window and of the one before
	windowBegan    time.Duration
	lastQueue      time.Duration
	jitter         time.Duration // a moving average of jitterOf
	limit          float64       // the rate at which a queue last formed, or zero
}

func newRateControl(now time.Duration) *rateControl {
	return &rateControl{bytesPerSecond: leastBytesPerSecond, base: [2]time.Duration{math.MaxInt64, math.MaxInt64}, windowBegan: now}
}

// roundTrips are the times of one step's probes, in the order in which they were sent.
type roundTrips [probesPerStep]time.Duration

// jitterOf is by how much the round trips went both up and down. It is zero if they only rose, or only fell.
func jitterOf(trips roundTrips) time.Duration {
	var up, down time.Duration
	for i, next := range trips[1:] {
		up, down = up+max(0, next-trips[i]), down+max(0, trips[i]-next)
	}
	return min(up, down)
}

// step takes the last probes, and the bytes a second that were sent meanwhile.
func (c *rateControl) step(now time.Duration, trips roundTrips, achieved float64) {
	roundTrip := slices.Min(trips[:])
	c.jitter += (jitterOf(trips) - c.jitter) / 8
	tolerated := c.tolerated()
	if now-c.windowBegan >= baseWindow {
		c.base, c.windowBegan = [2]time.Duration{math.MaxInt64, c.base[0]}, now
	}
	c.base[0] = min(c.base[0], roundTrip)
	queue := roundTrip - min(c.base[0], c.base[1])
	switch {
	case queue > tolerated && queue < c.lastQueue*3/4: // it is draining already
	case queue > tolerated:
		c.limit = min(c.bytesPerSecond, max(achieved, c.bytesPerSecond/2))
		c.bytesPerSecond = max(0.75*c.limit, leastBytesPerSecond)
	case queue+trips[len(trips)-1]-roundTrip > tolerated: // one may be forming
	case achieved < 0.7*c.bytesPerSecond: // something else is the limit, so a higher rate would be untried
	case c.bytesPerSecond > 0.8*c.limit && c.bytesPerSecond < 1.2*c.limit:
		c.bytesPerSecond *= 1.01
	case c.limit > 0:
		c.bytesPerSecond *= 1.05
	default:
		c.bytesPerSecond *= 1.25
	}
	c.lastQueue = queue
}

// explore takes one probe within a step, and the bytes a second that were sent meanwhile. A step lasts four round trips. So on a long
// link a rate beyond any known limit would take seconds to get anywhere, and then build a long queue before a step could tell.
func (c *rateControl) explore(trip time.Duration, achieved float64) {
	const longTrip = 100 * time.Millisecond
	base := min(c.base[0], c.base[1])
	if base == math.MaxInt64 || c.bytesPerSecond < 1.2*c.limit {
		return
	}
	factor := 1 + 0.25*float64(min(base, longTrip))/float64(longTrip)
	if trip-base > c.tolerated() {
		c.bytesPerSecond = max(c.bytesPerSecond/factor, leastBytesPerSecond)
	} else if achieved >= 0.7*c.bytesPerSecond {
		c.bytesPerSecond *= factor
	}
}

func (c *rateControl) tolerated() time.Duration { return toleratedQueue + jitterAllowance*c.jitter }

// A route is the way to one site that the store is supplying.
type route struct {
	throttle
	bytesPerSecond atomic.Int64
	sent           atomic.Int64
}

// routes keeps a route, and probes it, for as long as it is in use.
type routes struct {
	peers *Peers

	mu     sync.Mutex
	bySite map[string]*route
}

// pass waits until some bytes may be sent to a store, and reports whether ctx has outlasted that.
func (all *routes) pass(ctx context.Context, to cluster.Process, bytes int) bool {
	all.mu.Lock()
	r := all.bySite[to.Place()]
	if r == nil {
		r = &route{throttle: throttle{slack: routeSlack}}
		r.bytesPerSecond.Store(leastBytesPerSecond)
		all.bySite[to.Place()] = r
		go all.probe(ctx, to, r)
	}
	all.mu.Unlock()
	defer r.sent.Add(int64(bytes))
	return r.pass(ctx, bytes, r.bytesPerSecond.Load)
}

// probe ends, and forgets the route, once nothing has been sent on it for a while. Without answers the rate stays as it is.
func (all *routes) probe(ctx context.Context, to cluster.Process, r *route) {
	defer func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.bySite, to.Place())
	}()
	p := prober{Peers: all.peers, to: to}
	defer p.hangUp()
	control := newRateControl(p.Clock.Monotonic())
	for usedAt := p.Clock.Monotonic(); ctx.Err() == nil && p.Clock.Monotonic()-usedAt < p.Tuning.CopyStall; {
		began := p.Clock.Monotonic()
		last, before := began, int64(0)
		trips, err := p.measure(ctx, func(trip time.Duration) {
			now, sent := p.Clock.Monotonic(), r.sent.Load()
			control.explore(trip, float64(sent-before)/(now-last).Seconds())
			r.bytesPerSecond.Store(int64(control.bytesPerSecond))
			last, before = now, sent
		})
		if err != nil {
			p.hangUp()
			clock.Sleep(ctx, p.Tuning.CopyRetry)
		}
		now, sent := p.Clock.Monotonic(), r.sent.Swap(0)
		if sent > 0 {
			usedAt = now
		}
		if err == nil {
			control.step(now, trips, float64(sent)/(now-began).Seconds())
		}
		r.bytesPerSecond.Store(int64(control.bytesPerSecond))
	}
}

// A prober times round trips on a stream of its own, which shares only the link's queue with the copy.
type prober struct {
	*Peers
	to cluster.Process
	on *stream
}

// measure gives each round trip but the last to between.
func (p *prober) measure(ctx context.Context, between func(trip time.Duration)) (trips roundTrips, err error) {
	if p.on == nil {
		if p.on, err = p.dial(ctx, p.to); err != nil {
			return trips, err
		}
	}
	conn := p.on.conn
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for i := range trips {
		began := p.Clock.Monotonic()
		if err := p.on.send(request{echo: true}.encode()); err != nil {
			return trips, err
		}
		if _, err := p.on.receiveAnswer(); err != nil {
			return trips, err
		}
		if trips[i] = p.Clock.Monotonic() - began; !clock.Sleep(ctx, probeEvery-trips[i]) {
			return trips, ctx.Err()
		}
		if i < len(trips)-1 {
			between(trips[i])
		}
	}
	return trips, nil
}

func (p *prober) hangUp() {
	if p.on != nil {
		p.on.conn.Close()
		p.on = nil
	}
}
