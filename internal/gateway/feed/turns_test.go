package feed

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/lab/simtest"
)

func TestReadersThatAPayrollWakesTakeTurnsToRender(t *testing.T) { simtest.Run(t, testTurns) }

// The test holds all the turns, as other readers would.
func testTurns(t *testing.T) {
	const readers, legs = 10, 5000
	r := newRig(t)
	last := r.post(10)
	r.connect().read("XREAD STREAMS postings 0")
	fill(&r.turns)
	var large, small sync.WaitGroup
	var answered atomic.Int64
	for range readers {
		large.Go(func() {
			r.expectRun(r.connect().read("XREAD BLOCK 0 STREAMS postings %v", last), 11, 10+legs)
			answered.Add(1)
		})
	}
	small.Go(func() { r.expectRun(r.connect().read("XREAD COUNT 5 BLOCK 0 STREAMS postings %v", last), 11, 15) })
	time.Sleep(time.Second)
	r.post(legs)
	small.Wait()
	if time.Sleep(2 * sharedTimeout); answered.Load() > 0 {
		t.Errorf("%d large replies were rendered out of turn", answered.Load())
	}
	r.takeQueries()
	r.turns.leave()
	large.Wait()
	if asked := len(r.takeQueries()); asked >= readers/2 {
		t.Errorf("after their wait, the readers made %d queries", asked)
	}
}

func fill(l *Line) {
	for range cap(l.places()) {
		l.enter(nil)
	}
}

// slowClient spends a second of its turn on reserving memory.
type slowClient struct {
	*client
	reserved *atomic.Int64 // counts the clients that have memory, and no reply yet
}

func (c slowClient) Reserve(int) bool {
	time.Sleep(time.Second / 2) // so that those before it have answered
	if n := c.reserved.Add(1); n > int64(cap(c.turns.places())) {
		c.t.Errorf("%d readers have memory at once", n)
	}
	time.Sleep(time.Second / 2)
	return true
}

func (c slowClient) Answer(text []byte) {
	c.reserved.Add(-1)
	c.client.Answer(text)
}

// The payroll lies in two of the cache's segments, since a reader has fetched its start.
func TestAHostsWokenReadersTakeOneTurnEachAndHoldUpNoOtherHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const legs, rounds = 2 * leastPage, 6
		r := newRig(t)
		last := r.post(10)
		r.connect().read("XREAD STREAMS postings 0")
		r.post(legs)
		r.connect().read("XREAD COUNT 5 BLOCK 0 STREAMS postings %v", last)
		command, _ := Parse(bytes.Fields(fmt.Appendf(nil, "XREAD BLOCK 0 STREAMS postings %v", last)))
		var herd sync.WaitGroup
		line, reserved := new(Line), new(atomic.Int64)
		for range rounds * cap(line.places()) {
			c := slowClient{r.connect(), reserved}
			c.line = line
			herd.Go(func() { r.Run(command, c) })
		}
		time.Sleep(time.Second / 2)
		began := time.Now()
		r.expectRun(r.connect().read("XREAD BLOCK 0 STREAMS postings %v", last), 11, 10+legs)
		if waited := time.Since(began); waited > time.Second {
			t.Errorf("another host's reader waited %v", waited)
		}
		if herd.Wait(); time.Since(began) < (rounds-1)*time.Second {
			t.Error("the readers took no turns")
		}
	})
}

func TestOnlyABlockingReadWaitsForATurnAndNotOnceItIsInterrupted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		last := r.post(10)
		r.connect().read("XREAD STREAMS postings 0")
		r.post(500)
		fill(&r.turns)
		blocked := r.connect()
		time.AfterFunc(time.Second/2, func() { close(blocked.interrupted) })
		r.expectRun(blocked.read("XREAD BLOCK 0 STREAMS postings %v", last), 11, 510)
		began := time.Now()
		if r.expectRun(r.connect().read("XREAD COUNT 200 STREAMS postings %v", last), 11, 210); time.Since(began) > 0 {
			t.Errorf("a page that is in the cache took %v", time.Since(began))
		}
	})
}
