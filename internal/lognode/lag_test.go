package lognode

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/known"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// bulkLoad plays the stores of three voters, of which dal's is slow, and a gateway that obeys the leader's debt.
type bulkLoad struct {
	*stores
	written []float64 // up to each entry, in steps of the load's full speed
	applied float64   // by dal
	at      int       // dal's last whole entry
	start   wire.Report
}

const loadStep = 20 * time.Millisecond

func newBulkLoad() *bulkLoad {
	c := cluster.Loopback([]string{"ash", "chi", "dal"}, nil, 1, 7000)
	return &bulkLoad{stores: newStores(cluster.NewLive(c), "ash", racingClock{time.Now(), 1}), written: []float64{0}}
}

// run lets dal's store work at a part of the load's full speed.
func (l *bulkLoad) run(length time.Duration, speed float64) (worstLag time.Duration, worstDebt uint8) {
	for range length / loadStep {
		debt, last := l.compactionDebt(l.followed.Voting().Sites), len(l.written)
		// The load wants a quarter of the gateway's highest rate, which halves with every three runs of debt.
		l.written = append(l.written, l.written[last-1]+min(1, 4*math.Exp2(-float64(debt)/3)))
		l.applied = min(l.applied+speed, l.written[last])
		for l.at < last && l.written[l.at+1] <= l.applied {
			l.at++
		}
		time.Sleep(loadStep)
		l.report("ash/store-0", wire.Report{}, last)
		l.report("chi/store-0", wire.Report{}, last)
		l.report("dal/store-0", l.start, l.at)
		l.refresh(0, logpos.Index(last))
		worstLag, worstDebt = max(worstLag, time.Duration(last-l.at)*loadStep), max(worstDebt, debt)
	}
	return worstLag, worstDebt
}

func (l *bulkLoad) report(from cluster.Process, r wire.Report, at int) {
	r.Serving, r.Applied.Index, r.Time = true, logpos.Index(at), engine.Time(time.Duration(at)*loadStep)
	l.observe(from, r)
}

func TestABulkLoadIsSlowedToThePaceOfAVotersStore(t *testing.T) {
	for _, speed := range []float64{0.9, 0.7, 0.5, 0.35} {
		synctest.Test(t, func(t *testing.T) {
			if lag, _ := newBulkLoad().run(time.Minute, speed); lag > voting.DefaultTiming().LagBound {
				t.Errorf("at %v of the load's speed, a store falls %v behind", speed, lag)
			}
		})
	}
}

func TestAStoreThatStopsOrRestartsSlowsNoWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newBulkLoad()
		l.run(time.Second, 1)
		if _, debt := l.run(8*time.Second, 0); debt != 0 {
			t.Errorf("a store that has stopped makes a debt of %d", debt)
		}
		l.start.Start++
		if _, debt := l.run(8*time.Second, 3); debt != 0 {
			t.Errorf("a store that catches up after a restart makes a debt of %d", debt)
		}
	})
}

func TestAStoreThatIsHopelesslyBehindSlowsNoWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newBulkLoad()
		l.run(17*time.Second, 0.05)
		if _, debt := l.run(time.Minute, 0.05); debt != 0 {
			t.Errorf("the debt is still %d", debt)
		}
	})
}

// What is written before the lag shows is already more than such a store can apply in time.
func TestABulkLoadDoesNotOutrunAStoreThatIsTenTimesSlower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var seen error
		if lag, _ := newBulkLoad().run(time.Minute, 0.1); lag > voting.DefaultTiming().HoleGrace {
			seen = fmt.Errorf("the store falls %v behind, which costs its site the vote", lag)
		}
		known.Bug(t, "bulk-load-outruns-a-store", "costs its site the vote", seen)
	})
}

// A store that is short of cores is silent now and then, and does not get level again by itself.
func TestABulkLoadIsSlowedForAStoreThatWasSilentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newBulkLoad()
		l.run(2*time.Second, 0.5)
		time.Sleep(1200 * time.Millisecond)
		if lag, _ := l.run(time.Minute, 0.5); lag > voting.DefaultTiming().HoleGrace {
			t.Errorf("the store falls %v behind, which costs its site the vote", lag)
		}
	})
}
