package bandwidth

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

const (
	step = time.Millisecond
	load = 4_000_000 // bytes a second
)

// bench joins two meters. Only the way from the first to the second is ever hindered.
type bench struct {
	*testing.T
	now            time.Duration
	near, far      *end
	delay          time.Duration
	backlog        time.Duration // of the Control lane
	capacity       int           // of the link, in bytes a second, or zero
	readRate       int           // of the far end's handler, likewise
	paused, closed bool          // the far end; its lanes for data
	offered, need  int

	out, in uint64 // as last read at the near end, and at the far one
	limited bool   // at any time in the last run
	proven  bool   // likewise
}

type end struct {
	*bench
	meter    *Meter
	lanes    [4][]frame // on their way to the other end
	usage    [4]transport.Usage
	overhead int
}

type frame struct {
	body []byte // nil for data
	left int
	due  time.Duration
}

func (b *bench) Monotonic() time.Duration { return b.now }
func (b *bench) Wall() time.Time          { return time.Time{} }

func newBench(t *testing.T, offered int) *bench {
	b := &bench{T: t, now: time.Minute, delay: 30 * time.Millisecond, offered: offered, need: load}
	b.near, b.far = &end{bench: b}, &end{bench: b}
	b.near.meter, b.far.meter = New(b.near, b), New(b.far, b)
	b.run(time.Second)
	return b
}

func (e *end) Send(_ cluster.Process, lane transport.Lane, body []byte) bool {
	e.overhead += len(body)
	e.push(lane, body, len(body))
	return true
}

func (e *end) push(lane transport.Lane, body []byte, size int) {
	e.usage[lane].Sent += uint64(size)
	due := e.now + e.delay
	if e == e.near && lane == transport.Control {
		due += e.backlog
	}
	e.lanes[lane] = append(e.lanes[lane], frame{body, size, due})
}

func (e *end) Usage(_ cluster.Process, lane transport.Lane) transport.Usage { return e.usage[lane] }

// carry moves up to so many bytes of a lane to the other end, and returns what is left of those.
func (e *end) carry(to *end, lane transport.Lane, room int) int {
	for room > 0 && len(e.lanes[lane]) > 0 && e.lanes[lane][0].due <= e.now {
		f := &e.lanes[lane][0]
		n := min(room, f.left)
		to.usage[lane].Received += uint64(n)
		if room, f.left = room-n, f.left-n; f.left > 0 {
			break
		}
		e.lanes[lane] = e.lanes[lane][1:]
		switch m, _ := wire.Decode(f.body); m := m.(type) {
		case *wire.LinkMark:
			to.meter.Marked("peer", m)
		case *wire.LinkReport:
			to.meter.Reported("peer", m)
		}
	}
	return room
}

func perStep(rate int) int {
	if rate == 0 {
		return 1 << 40
	}
	return rate / int(time.Second/step)
}

func (b *bench) run(d time.Duration) {
	b.limited, b.proven = false, false
	for end := b.now + d; b.now < end; b.now += step {
		if b.offered > 0 {
			b.near.push(transport.Bulk, nil, perStep(b.offered))
		}
		if b.now%Every == 0 {
			r := b.near.meter.Tick(map[cluster.Process]uint64{"peer": uint64(b.need)})["peer"]
			b.out, b.proven = r.Out, b.proven || r.Proven
			b.in = b.far.meter.Tick(map[cluster.Process]uint64{"peer": 0})["peer"].In
			b.limited = b.limited || b.out != 0
		}
		if b.paused {
			continue
		}
		b.near.carry(b.far, transport.Control, perStep(0))
		b.far.carry(b.near, transport.Control, perStep(0))
		if room := min(perStep(b.capacity), perStep(b.readRate)); !b.closed {
			left := b.near.carry(b.far, transport.Bulk, room/2) + room/2
			left = b.near.carry(b.far, transport.Bulk, b.near.carry(b.far, transport.Heavy, left))
			b.far.usage[transport.Bulk].Handling = b.readRate != 0 && left == 0
		}
	}
}

func (b *bench) expectLimit(when string) {
	b.Helper()
	for _, got := range []uint64{b.out, b.in} {
		if want := uint64(b.capacity); got < want*9/10 || got > want*11/10 {
			b.Fatalf("%s, the ends read %d and %d, and the link carries %d", when, b.out, b.in, want)
		}
	}
}

func TestALimitIsFoundKeptAndLifted(t *testing.T) {
	for _, capacity := range []int{load / 200, load / 3, load * 2 / 3} {
		for offered, within := range map[int]time.Duration{load: 1200 * time.Millisecond, 0: trialEvery + 2*time.Second} {
			b := newBench(t, offered)
			b.capacity = capacity
			b.run(within)
			b.expectLimit("soon after it has become thin")
			b.offered = min(offered, capacity/2)
			for range 300 {
				b.run(Every)
				b.expectLimit("while it stays thin")
			}
			b.capacity, b.offered = 0, offered
			b.run(trialEvery + time.Second)
			b.expectLimit("after it has recovered")
		}
	}
}

// Such a link carries the usual load, and "can lose" must yet not count on it.
func TestATrickleWithLittleRoomForBurstsIsFoundOut(t *testing.T) {
	b := newBench(t, 10_000)
	b.need, b.capacity = 10_000, 25_000
	b.run(3 * trialEvery)
	b.expectLimit("in use")
	b.capacity = 0
	b.run(2 * trialEvery)
	b.expectLimit("after it has recovered")
}

// Padding then overtakes its announcement, as it may on a sound link.
func TestALinkTooThinForItsControlLaneIsNeverProven(t *testing.T) {
	b := newBench(t, 0)
	b.need, b.capacity, b.backlog = LeastNeed, 1000, 3*time.Second
	b.run(proofLasts)
	if b.run(time.Minute); b.proven {
		t.Error("it passed for sound")
	}
	b.capacity, b.backlog = 0, 0
	b.run(2 * trialEvery)
	for range 600 {
		if b.run(Every); !b.proven {
			t.Fatal("it is not proven once it has recovered")
		}
	}
}

func TestOtherDelaysShowNoLimit(t *testing.T) {
	for name, hinder := range map[string]func(*bench, bool){
		"a long way":        func(b *bench, _ bool) { b.delay = 700 * time.Millisecond },
		"a slow reader":     func(b *bench, _ bool) { b.readRate = load / 2 },
		"a pause":           func(b *bench, on bool) { b.paused = on },
		"a lost connection": func(b *bench, on bool) { b.closed = on },
	} {
		b := newBench(t, load)
		for round := range 20 {
			hinder(b, round%2 == 0)
			if b.run(870 * time.Millisecond); b.limited {
				t.Fatalf("%s was taken for a thin link", name)
			}
		}
	}
}

func TestASoundLinkCostsLittle(t *testing.T) {
	for _, offered := range []int{0, load} {
		b := newBench(t, offered)
		b.capacity = 3 * load
		if b.run(time.Minute); b.limited || b.near.overhead+b.far.overhead > 60*load/100 {
			t.Errorf("with %d offered: a limit was seen: %v; measuring took %d bytes in a minute", offered, b.limited, b.near.overhead+b.far.overhead)
		}
	}
}

func TestAnIdleLinkHasARoundTrip(t *testing.T) {
	b := newBench(t, 0)
	b.need, b.delay = 0, 350*time.Millisecond
	b.run(3 * idleEvery)
	if got := b.near.meter.Tick(map[cluster.Process]uint64{"peer": 0})["peer"].RoundTrip; got != 2*b.delay {
		t.Errorf("the round trip is %v", got)
	}
}
