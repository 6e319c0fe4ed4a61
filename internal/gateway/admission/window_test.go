package admission

import (
	"testing"
	"time"

	"holdout/internal/gateway/fifo"
)

const tickEvery, commandBytes = 10 * time.Millisecond, 256

// room is in commands.
func (w *Window) room() int { return (w.Limit() - w.underWay + commandBytes - 1) / commandBytes }

func (w *Window) tick(wanted bool, now time.Duration) {
	w.Tick(wanted, now)
	w.Probe(now, now)
}

// link answers so many commands a millisecond, in the order of their sending, and none sooner than its floor.
type link struct {
	capacity int
	floor    time.Duration
	now      time.Duration
	flying   fifo.Queue[flight]
	worst    time.Duration // latency of the last run
}

type flight struct {
	*source
	sentAt time.Duration
}

// source wants to send so many commands a millisecond, and drops those that find no room for long.
type source struct {
	Window
	rate, backlog, answered int
	yieldsTo                *time.Duration // the others' delay, or nil
}

func newSource(terms Terms, rate int) *source {
	return &source{Window: NewWindow(terms, LeastWindow), rate: rate}
}

// run counts the answers afresh.
func (l *link) run(length time.Duration, sources ...*source) {
	l.worst = 0
	for _, s := range sources {
		s.answered = 0
	}
	for end := l.now + length; l.now < end; l.now += time.Millisecond {
		for n := 0; n < l.capacity && l.flying.Len() > 0 && l.now-l.flying.First().sentAt >= l.floor; n++ {
			f := l.flying.First()
			f.Answered(commandBytes, f.sentAt, l.now)
			f.answered, l.worst = f.answered+1, max(l.worst, l.now-f.sentAt)
			l.flying.Pop()
		}
		for _, s := range sources {
			if l.now%tickEvery == 0 && s.yieldsTo != nil {
				s.Tick(s.backlog > 0, l.now)
				s.Yield(*s.yieldsTo)
			} else if l.now%tickEvery == 0 {
				s.tick(s.backlog > 0, l.now)
			}
			for s.backlog = min(s.backlog+s.rate, 100*s.rate); s.backlog > 0 && !s.Full(); s.backlog-- {
				s.Add(commandBytes)
				l.flying.Push(flight{s, l.now})
			}
		}
	}
}

func TestAnOutageDoesNotShrinkTheWindow(t *testing.T) {
	l, s := &link{floor: 60 * time.Millisecond}, newSource(Reads, 50)
	for _, steady := range []time.Duration{3000, 3060, 3120, 3180, 3260, 3520, 3780} { // the outage begins anywhere between two probes
		l.capacity = 100
		l.run(steady*time.Millisecond, s)
		before := s.Limit()
		l.capacity = 0
		if l.run(5*time.Second, s); s.Limit() < before*99/100 { // it fades for one tick, before it is full
			t.Errorf("the backlog of an outage meets a window of %d, where it was %d before", s.Limit(), before)
		}
	}
	l.capacity, s.rate = 100, 0
	if l.run(30*time.Second, s); s.Limit() != Reads.Start {
		t.Errorf("an idle path keeps a window of %d", s.Limit())
	}
}

func TestTheWindowOpensAgainWhenTheWayHasOnlyBecomeLonger(t *testing.T) {
	for _, terms := range []Terms{Writes, Reads, Large} {
		for _, latency := range []time.Duration{45 * time.Millisecond, 125 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond} {
			l, s := &link{capacity: 1000, floor: 20 * time.Millisecond}, newSource(terms, 25)
			s.SetNetworkFloor(l.floor)
			l.run(3*time.Second, s)
			l.floor = latency
			l.run(max(10*time.Second, 36*latency), s)
			if l.run(3*time.Second, s); s.answered < 3000*s.rate*99/100 {
				t.Errorf("with a target of %v, and a latency of %v whatever the load, %d of %d are answered", terms.Target, latency, s.answered, 3000*s.rate)
			}
		}
	}
}

func TestAFullWindowKeepsItsTargetAndLosesNoThroughput(t *testing.T) {
	for _, floor := range []time.Duration{time.Millisecond, 70 * time.Millisecond, 300 * time.Millisecond} {
		l, s := &link{capacity: 1000, floor: floor}, newSource(Writes, 2000)
		l.run(10*time.Second, s)
		if l.run(5*time.Second, s); s.answered < 5000*l.capacity*97/100 || l.worst > max(floor+Writes.Target, floor*3/2)*5/4 {
			t.Errorf("with a floor of %v, %d a second are answered, within %v", floor, s.answered/5, l.worst)
		}
	}
}

func TestReadsMakeWayForWritesInAQueueThatTheyShare(t *testing.T) {
	l, reads, writes := &link{capacity: 100, floor: 20 * time.Millisecond}, newSource(Reads, 200), newSource(Writes, 80)
	l.run(15*time.Second, reads, writes)
	for range 12 {
		if l.run(5*time.Second, reads, writes); writes.answered < 5000*writes.rate*99/100 || l.worst > l.floor+150*time.Millisecond {
			t.Errorf("beside a flood of reads, %d writes a second get through, in %v", writes.answered/5, l.worst)
		}
	}
}

// The stall may begin at any moment of a probe, whose first answers then show a latency as long as the stall.
func TestAWindowCarriesItsBacklogSoonAfterAStallHoweverLongThatWas(t *testing.T) {
	for _, stall := range []time.Duration{2 * time.Second, 5 * time.Second, 27 * time.Second} {
		for phase := time.Duration(0); phase < 2*time.Second; phase += 100 * time.Millisecond {
			l, s := &link{capacity: 20, floor: 45 * time.Millisecond}, newSource(Writes, 40)
			l.run(4*time.Second+phase, s)
			l.capacity = 0
			l.run(stall, s)
			l.capacity = 100
			l.run(time.Second, s)
			if l.run(time.Second, s); s.answered < 1000*s.rate {
				t.Errorf("in the second second after a stall of %v, in phase %v, %d of %d are answered", stall, phase, s.answered, 1000*s.rate)
			}
		}
	}
}
