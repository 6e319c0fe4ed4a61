package gateway

import (
	"slices"
	"testing"
	"time"
)

func TestTheReportedLatencyIncludesTheTimeInTheSocket(t *testing.T) {
	atEachDoor(t, func(t *testing.T, d door) {
		const count, held = 100, 4 * time.Second
		c := d.call()
		began := d.clock.Monotonic()
		allow := func(bytes int) {
			d.server.shards.each(func(r *relay) {
				r.limits.heldEach = bytes
				r.touch(r.pipelines.all()[0])
			})
		}
		c.say("PING").expect("PONG")
		allow(0)
		c.say("PING") // the reader stops before this command or after it
		time.Sleep(5 * closedLate)
		c.say(slices.Repeat([]string{"SET k v"}, count)...)
		time.Sleep(5 * closedLate) // for the poller to see them
		d.idleFor(held)
		allow(defaultLimits.heldEach)
		c.expect("PONG")
		for range count {
			c.expect("OK")
		}
		took := d.clock.Monotonic() - began
		if mean := d.server.snapshot().WriteWaits.Seconds / count; mean < held.Seconds() || mean > took.Seconds() {
			t.Errorf("commands that waited between %v and %v are reported at %.3f s", held, took, mean)
		}
	})
}

func TestEachCommandOfABacklogIsDatedByItsOwnArrival(t *testing.T) {
	const commands, size, readBytes = 5000, 100, 16_000
	var u unread
	var dates inputDates
	for n := range commands {
		u.see(uint64(n+1)*size, time.Duration(n)*ms)
	}
	if u.pending.len() > 250 {
		t.Errorf("it keeps %d arrivals", u.pending.len())
	}
	for n, left := 0, 0; n < commands; n++ {
		if left == 0 {
			left = min(readBytes, (commands-n)*size)
			u.take(uint64(n*size+left), time.Minute, &dates)
			dates.given += uint64(left)
		}
		left -= size
		came := time.Duration(n) * ms
		if dated := dates.ofCommand(left, time.Minute); dated > came || dated < came-came/arrivalPrecision-finestArrival {
			t.Fatalf("a command that came at %v is dated %v", came, dated)
		}
	}
}
