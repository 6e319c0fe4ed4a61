package feed

import (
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
	for range cap(r.turns) {
		r.turns <- struct{}{}
	}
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
	if time.Sleep(2 * sharedPatience); answered.Load() > 0 {
		t.Errorf("%d large replies were rendered out of turn", answered.Load())
	}
	r.takeQueries()
	<-r.turns
	large.Wait()
	if asked := len(r.takeQueries()); asked >= readers/2 {
		t.Errorf("after their wait, the readers made %d queries", asked)
	}
}
