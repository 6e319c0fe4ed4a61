package links

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/sched"
)

// turnLength is how long one connection may fill a throttled wire before the
// next has its turn. It is what a heartbeat waits for each busy connection.
const turnLength = 5 * time.Millisecond

// conditions is the state of a wire. A published value never changes.
type conditions struct {
	healthyDelay   time.Duration
	delay          time.Duration
	bytesPerSecond float64 // zero: no cap
	cut            bool
	flapStart      time.Time
	flapPeriod     time.Duration // zero: no flap
	replaced       chan struct{} // closed when newer conditions are published
}

func (c *conditions) heal() {
	c.delay, c.bytesPerSecond, c.cut, c.flapPeriod = c.healthyDelay, 0, false, 0
}

// flapSilence is how much longer the flap keeps the wire silent; zero if it does not now.
func (c *conditions) flapSilence(now time.Time) time.Duration {
	if c.flapPeriod == 0 {
		return 0
	}
	elapsed := now.Sub(c.flapStart)
	if elapsed/c.flapPeriod%2 == 1 {
		return 0
	}
	return c.flapPeriod - elapsed%c.flapPeriod
}

// wire is one direction of a link, shared by all of the link's connections.
type wire struct {
	current atomic.Pointer[conditions]

	mu        sync.Mutex
	busyUntil time.Time // the end of the last turn given out under a throttle
}

func newWire(delay time.Duration) *wire {
	w := &wire{}
	w.current.Store(&conditions{healthyDelay: delay, delay: delay, replaced: make(chan struct{})})
	return w
}

func (w *wire) change(edit func(*conditions)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	old := w.current.Load()
	next := *old
	edit(&next)
	next.replaced = make(chan struct{})
	w.current.Store(&next)
	close(old.replaced)
}

// awaitOpen blocks while the wire is silent, and returns the conditions then in force.
func (w *wire) awaitOpen(ctx context.Context) (*conditions, error) {
	for ctx.Err() == nil {
		c := w.current.Load()
		var flapEnds <-chan time.Time
		if silence := c.flapSilence(time.Now()); silence > 0 {
			flapEnds = time.After(silence)
		} else if !c.cut {
			return c, nil
		}
		select {
		case <-c.replaced:
		case <-flapEnds:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// admit blocks until some of n bytes are on the wire, and says how many.
//
// Under a throttle each caller books one short turn and waits for it to end
// before it books another. The connections so take turns, and a small message
// never queues behind another connection's backlog.
func (w *wire) admit(ctx context.Context, n int) (int, error) {
	c, err := w.awaitOpen(ctx)
	if err != nil || c.bytesPerSecond == 0 {
		return n, err
	}
	n = int(min(float64(n), max(1, c.bytesPerSecond*turnLength.Seconds())))
	clock.Sleep(ctx, time.Until(w.book(time.Duration(float64(n)/c.bytesPerSecond*1e9))))
	return n, ctx.Err()
}

// book reserves the wire for a while, and returns the end of the reservation.
func (w *wire) book(length time.Duration) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	// A turn may start a little in the past, or oversleeping would cost bandwidth.
	if earliest := time.Now().Add(-turnLength); w.busyUntil.Before(earliest) {
		w.busyUntil = earliest
	}
	w.busyUntil = w.busyUntil.Add(length)
	return w.busyUntil
}

// awaitArrival blocks until something sent at the given time reaches the far end.
// What a cut catches in flight waits there until the cut ends. The result is a
// time such that everything sent up to it has arrived as well.
func (w *wire) awaitArrival(ctx context.Context, a *sched.Alarm, sent time.Time) (time.Time, error) {
	const recheck = 50 * time.Millisecond // so that a shortened delay takes effect soon
	for {
		c, err := w.awaitOpen(ctx)
		if err != nil {
			return time.Time{}, err
		}
		arrived := time.Now().Add(-c.delay)
		remaining := sent.Sub(arrived)
		if remaining <= 0 {
			return arrived, nil
		}
		a.Sleep(min(remaining, recheck))
	}
}

// cross blocks while a signal with no bytes, sent now, travels along the wire.
func (w *wire) cross(ctx context.Context) error {
	var a sched.Alarm
	defer a.Close()
	if _, err := w.awaitOpen(ctx); err != nil {
		return err
	}
	_, err := w.awaitArrival(ctx, &a, time.Now())
	return err
}
