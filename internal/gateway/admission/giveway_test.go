package admission

import (
	"testing"
	"time"

	"holdout/internal/gateway/fifo"
)

// cores is a machine that reads and payments share, and that is itself the limit. Each kind has a queue, and gets
// time in proportion to the work that it has waiting. While it is saturated, every answer is also late by a scheduling delay.
type cores struct {
	reads, writes kindOfWork
	waits         Waits
	now           time.Duration
	busyUntil     time.Duration
	jitter        time.Duration // that delays reads whatever the load
}

type kindOfWork struct {
	source
	cost, most int // in microseconds of the machine, and the most that some other part finishes in a millisecond
	floor      time.Duration
	flying     fifo.Queue[time.Duration] // when each was sent
	credit     int
}

const schedulingDelay = 60 * time.Millisecond

// newCores carries 100 payments a millisecond, or 400 reads. It has run at a third of that.
func newCores(jitter time.Duration) *cores {
	c := &cores{
		reads:  kindOfWork{source: *newSource(Reads, 60), cost: 25, most: 1000, floor: 30 * ms},
		writes: kindOfWork{source: *newSource(Writes, 15), cost: 100, most: 1000, floor: 45 * ms},
	}
	c.run(time.Second)
	c.jitter = jitter
	c.run(30 * time.Second)
	return c
}

func (c *cores) run(length time.Duration) {
	const perMillisecond = 10_000
	r, w := &c.reads, &c.writes
	r.answered, w.answered = 0, 0
	for end := c.now + length; c.now < end; c.now += ms {
		var delay time.Duration
		if c.now < c.busyUntil {
			delay = schedulingDelay
		}
		ofReads, ofWrites := r.due(c.now-delay-c.jitter)*r.cost, w.due(c.now-delay)*w.cost
		if all := ofReads + ofWrites; all > perMillisecond {
			ofReads, ofWrites = ofReads*perMillisecond/all, ofWrites*perMillisecond/all
			c.busyUntil = c.now + 500*ms
		}
		r.work(ofReads, c.now)
		w.work(ofWrites, c.now)
		if c.now%tickEvery == 0 {
			least := 0
			if c.waits.Standing(c.now) {
				least = ReadsBeside(&w.Window)
			}
			r.GiveWay(least)
			r.tick(r.backlog > 0, c.now)
			w.tick(w.backlog > 0, c.now)
		}
		r.send(c.now)
		if w.send(c.now) {
			c.waits.Note(time.Duration(w.backlog/w.rate)*ms, c.now)
		}
	}
}

// due counts the commands that need only the machine, if they were sent by a time.
func (k *kindOfWork) due(by time.Duration) (count int) {
	for n := k.flying.Head; n < k.flying.Tail && count < k.most && *k.flying.At(n) <= by-k.floor; n++ {
		count++
	}
	return count
}

func (k *kindOfWork) work(microseconds int, now time.Duration) {
	for k.credit += microseconds; k.credit >= k.cost && k.flying.Len() > 0; k.flying.Pop() {
		k.Answered(commandBytes, *k.flying.First(), now)
		k.credit, k.answered = k.credit-k.cost, k.answered+1
	}
}

// send drops what has waited for half a second, as a gate does.
func (k *kindOfWork) send(now time.Duration) (some bool) {
	for k.backlog = min(k.backlog+k.rate, 500*k.rate); k.backlog > 0 && !k.Full(); k.backlog-- {
		k.Add(commandBytes)
		k.flying.Push(now)
		some = true
	}
	return some
}

func TestPaymentsKeepFourFifthsOfTheirRateBesideAFloodOfReads(t *testing.T) {
	for phase := range time.Duration(4) {
		flood := func(reads int) *cores {
			c := newCores(0)
			c.run(phase * time.Second / 4)
			c.reads.rate, c.writes.rate = reads, 115
			c.run(15 * time.Second)
			return c
		}
		most, c := flood(0).writes.answered, flood(460)
		t.Logf("%d payments a second of %d, and %d reads", c.writes.answered/15, most/15, c.reads.answered/15)
		if c.writes.answered < most*4/5 || c.reads.answered < most/10 {
			t.Fail()
		}
		c.reads.rate, c.writes.rate = 60, 15
		if c.run(10 * time.Second); c.reads.backlog+c.writes.backlog > 0 {
			t.Errorf("10 s after the flood, %d reads and %d payments wait", c.reads.backlog, c.writes.backlog)
		}
	}
}

func TestReadsGoOnWhilePaymentsWaitForSomethingElse(t *testing.T) {
	for _, jitter := range []time.Duration{0, 40 * ms} {
		c := newCores(jitter)
		c.writes.most = 2
		if c.run(15 * time.Second); !c.waits.Standing(c.now) || c.reads.answered < 15_000*c.reads.rate*99/100 {
			t.Errorf("with a usual delay of %v, %d reads a second are answered", jitter, c.reads.answered/15)
		}
	}
}
