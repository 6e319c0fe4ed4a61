package clustersim

import (
	"sync"
	"testing"
	"time"
)

// The leader's clock stands while a lock is taken, and races as it runs out. Several clients then ask for it, each 10 ms after the last.
func TestOneWrongClockGivesNoLockTwoHolders(t *testing.T) {
	const life, contenders = 3 * time.Second, 30
	story(t, func(w *world) {
		w.clocksErred = true
		holder, clock := w.connect("nyc"), w.leader.Clock
		w.must(holder, "PING")
		for _, stood := range []time.Duration{50 * time.Millisecond, 70 * time.Millisecond, 90 * time.Millisecond} {
			lock := stood.String()
			clock.SetRate(0)
			w.run(stood)
			time.AfterFunc(50*time.Millisecond, func() { clock.SetRate(1) })
			mayEnd := w.now() + life
			w.must(holder, "SET", lock, "first", "NX", "PX", life.Milliseconds())

			var group sync.WaitGroup
			granted := make([]time.Duration, contenders)
			for i := range contenders {
				c := w.connect("nyc")
				group.Go(func() {
					w.must(c, "PING")
					time.Sleep(mayEnd - w.now() + time.Duration(i-contenders/2)*10*time.Millisecond)
					if w.must(c, "SETNX", lock, "second") == int64(1) {
						granted[i] = w.now()
					}
				})
			}
			w.run(mayEnd - w.now() - 140*time.Millisecond)
			clock.SetRate(10)
			w.run(140 * time.Millisecond)
			clock.SetRate(1)
			w.run(3 * time.Second) // so that the clock is trusted again
			group.Wait()

			holders := 0
			for _, at := range granted {
				if at != 0 && at < mayEnd {
					w.fail(Expiry, "the clock stood for %s, and the lock was granted again %v early", lock, mayEnd-at)
				} else if at != 0 {
					holders++
				}
			}
			if holders != 1 {
				w.fail(Expiry, "the clock stood for %s, and the lock was then granted to %d clients", lock, holders)
			}
		}
	})
}
