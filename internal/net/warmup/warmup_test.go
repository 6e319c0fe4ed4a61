package warmup

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/socket"
	"holdout/internal/net/transport"
)

const (
	firstWindow = 14_480
	roundTrip   = 60 * time.Millisecond
	// logRate is the peak's, in bytes a second.
	logRate = 12_000_000

	leader, successor, gateway cluster.Process = "ash/log", "chi/log", "nyc/gateway"
)

type line struct {
	peer cluster.Process
	lane transport.Lane
}

// connection has the slow start of Linux: each acknowledged byte adds one to the window, up to twice the largest flight.
type connection struct {
	socket.Window
	transport.Usage
	flights         []flight
	largest, padded int
}

type flight struct {
	bytes int
	acked time.Duration
}

// world is one process's connections, in simulated time.
type world struct {
	t         *testing.T
	watcher   *watcher
	layout    *cluster.Cluster
	lines     map[line]*connection
	roundTrip time.Duration
	now, next time.Duration
}

func newWorld(t *testing.T, self cluster.Process) *world {
	w := &world{t: t, lines: map[line]*connection{}, roundTrip: roundTrip, layout: cluster.Loopback([]string{"ash", "chi", "dal"}, []string{"nyc"}, 1, 8000)}
	w.watcher = &watcher{net: w, self: self, signs: AnyFrame(w)}
	return w
}

func (w *world) to(peer cluster.Process, lane transport.Lane) *connection {
	if w.lines[line{peer, lane}] == nil {
		w.lines[line{peer, lane}] = &connection{Window: socket.Window{Size: firstWindow, Grows: true, RoundTrip: w.roundTrip}}
	}
	return w.lines[line{peer, lane}]
}

func (w *world) Usage(peer cluster.Process, lane transport.Lane) transport.Usage {
	return w.to(peer, lane).Usage
}

func (w *world) Window(peer cluster.Process, lane transport.Lane) (socket.Window, bool) {
	return w.to(peer, lane).Window, true
}

func (w *world) Pad(peer cluster.Process, lane transport.Lane, bytes int) {
	c := w.to(peer, lane)
	if c.Used += bytes; c.Used > c.Size {
		w.t.Fatalf("at %v, padding for %s waits in front of frames: %d bytes in a window of %d", w.now, peer, c.Used, c.Size)
	}
	c.flights, c.largest, c.padded = append(c.flights, flight{bytes, w.now + c.RoundTrip}), max(c.largest, c.Used), c.padded+bytes
}

// run calls traffic, unless that is nil, in each millisecond.
func (w *world) run(length time.Duration, traffic func()) {
	for end := w.now + length; w.now < end; w.now += time.Millisecond {
		for _, c := range w.lines {
			for ; len(c.flights) > 0 && c.flights[0].acked <= w.now; c.flights = c.flights[1:] {
				c.Used, c.Size = c.Used-c.flights[0].bytes, max(c.Size, min(c.Size+c.flights[0].bytes, 2*c.largest))
			}
		}
		if traffic != nil {
			traffic()
		}
		if w.now >= w.next {
			w.next = w.now + w.watcher.step(w.layout, w.now)
		}
	}
}

func (w *world) entriesFrom(log cluster.Process) func() {
	return func() { w.to(log, transport.Bulk).Delivered += logRate / 1000 }
}

func (w *world) heartbeats() {
	if w.now%(60*time.Millisecond) == 0 {
		w.to(leader, transport.Control).Delivered += 50
	}
}

func (w *world) padded() (bytes int) {
	for _, c := range w.lines {
		bytes += c.padded
	}
	return bytes
}

// atThePeak is a follower that has been sent the log for a while.
func atThePeak(t *testing.T) *world {
	w := newWorld(t, "dal/log")
	w.run(3*time.Second, w.entriesFrom(leader))
	return w
}

func TestWindowsAreOpenWhenTheElectionEnds(t *testing.T) {
	const election = 280 * time.Millisecond
	for self, lines := range map[cluster.Process][]line{
		"dal/log":     {{successor, transport.Bulk}, {gateway, transport.Bulk}},
		"ash/store-0": {{gateway, transport.Reads}},
		gateway:       {{successor, transport.Bulk}, {successor, transport.Reads}},
	} {
		w := newWorld(t, self)
		w.run(3*time.Second, func() {
			if w.entriesFrom(leader)(); self == gateway {
				w.to(leader, transport.Bulk).Sent += 4000
				w.to(leader, transport.Reads).Sent += 4000
			}
		})
		if w.padded() != 0 {
			t.Errorf("%s has sent padding while the leader was heard", self)
		}
		w.run(election, nil)
		for _, l := range lines {
			if size := w.to(l.peer, l.lane).Size; size < 8*firstWindow {
				t.Errorf("the window from %s to %v has only %d bytes", self, l, size)
			}
		}
		if w.to(leader, transport.Bulk).padded != 0 {
			t.Errorf("%s has sent padding to the silent leader", self)
		}
	}
}

func TestPaddingEnds(t *testing.T) {
	for name, then := range map[string]func(*world){
		"when the leader is back":  func(w *world) { w.run(2*padEvery, w.entriesFrom(leader)) },
		"when another log leads":   func(w *world) { w.run(5*padEvery, w.entriesFrom(successor)) },
		"when nobody can be found": func(w *world) { w.run(longestWarmUp, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			w := atThePeak(t)
			w.run(200*time.Millisecond, nil)
			if w.watcher.silent == nil {
				t.Fatal("no warm-up has begun")
			}
			if then(w); w.watcher.silent != nil {
				t.Error("the warm-up goes on")
			}
		})
	}
}

func TestAnOutageCostsLessThanTheTrafficThatItStops(t *testing.T) {
	w := atThePeak(t)
	w.run(time.Minute, nil)
	if padded := w.to(successor, transport.Bulk).padded; padded > logRate/2 {
		t.Errorf("one link got %d bytes", padded)
	}
}

func TestTrafficInLumpsCostsLittlePadding(t *testing.T) {
	const length = time.Minute
	for _, every := range []time.Duration{15 * time.Millisecond, 45 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
		w := newWorld(t, "dal/log")
		w.run(length, func() {
			if w.heartbeats(); w.now%(2*every) < every {
				w.entriesFrom(leader)()
			}
		})
		if traffic := int(w.to(leader, transport.Bulk).Delivered); w.padded() > traffic/100 {
			t.Errorf("with a pause of %v after each lump, %d bytes of the log cost %d of padding", every, traffic, w.padded())
		}
	}
}

func TestAPathIsLeftAlone(t *testing.T) {
	for name, change := range map[string]func(*connection){
		"if it ends nearby":           func(c *connection) { c.RoundTrip = 100 * time.Microsecond },
		"if it has a queue":           func(c *connection) { c.Queueing = 2 * mostQueueing },
		"if slow start has ended":     func(c *connection) { c.Grows = false },
		"once it has its own traffic": func(c *connection) { c.Sent += 2 * inUse },
	} {
		t.Run(name, func(t *testing.T) {
			w := atThePeak(t)
			w.run(50*time.Millisecond, nil)
			c := w.to(successor, transport.Bulk)
			before := c.padded
			change(c)
			if w.run(120*time.Millisecond, nil); before == 0 || c.padded != before {
				t.Errorf("it had %d bytes of padding, and now has %d", before, c.padded)
			}
		})
	}
}
