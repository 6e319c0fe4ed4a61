package feed

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/gateway/admission"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// bulkLoad plays the stores of three voters, of which dal's is slow, and a gateway that obeys the leader.
type bulkLoad struct {
	*Stores
	window  admission.StoreWindow
	written []float64 // up to each entry, in steps of the load's full speed
	applied float64   // by dal
	at      int       // dal's last whole entry
	start   wire.Report
	// lastRelease has the gateway go by the debt alone, at a quarter of its highest rate, which halves with every three runs.
	lastRelease bool
}

// At its full speed the load writes stepBytes in each loadStep.
const loadStep, stepBytes = 20 * time.Millisecond, 320 << 10

// fullSpeed is the least mean pace of a load that is not slowed.
const fullSpeed = 0.995

func newBulkLoad() *bulkLoad { return newBulkLoadIn(format.Fifth) }

func newBulkLoadIn(active format.Version) *bulkLoad {
	c := cluster.Loopback([]string{"ash", "chi", "dal"}, nil, 1, 7000)
	c.Format = active
	return &bulkLoad{
		Stores: NewStores(cluster.NewLive(c), "ash", racingClock{time.Now(), 1}), written: []float64{0},
		window: admission.NewStoreWindow(admission.Stores, admission.LeastWindow, admission.LeastLoad),
	}
}

// run lets dal's store work at a part of the load's full speed. It also gives the part of that speed that the load had.
func (l *bulkLoad) run(length time.Duration, speed float64) (worstLag time.Duration, pace float64) {
	for range length / loadStep {
		last := len(l.written)
		part := l.write(logpos.Index(last))
		l.written = append(l.written, l.written[last-1]+part)
		l.applied = min(l.applied+speed, l.written[last])
		for l.at < last && l.written[l.at+1] <= l.applied {
			l.at++
		}
		time.Sleep(loadStep)
		l.report("ash/store-0", wire.Report{}, last)
		l.report("chi/store-0", wire.Report{}, last)
		l.report("dal/store-0", l.start, l.at)
		l.Refresh(0, logpos.Index(last), 0)
		worstLag, pace = max(worstLag, time.Duration(last-l.at)*loadStep), pace+part/float64(length/loadStep)
	}
	return worstLag, pace
}

// write gives the part of its full speed at which the load may write an entry.
func (l *bulkLoad) write(entry logpos.Index) float64 {
	applied, debt := l.Pace(l.followed.Voting().Sites)
	if l.lastRelease {
		return min(1, 4*math.Exp2(-float64(debt)/3))
	}
	w, now := &l.window, time.Duration(entry)*loadStep
	w.Hear(applied, debt)
	w.Tick(w.Full(), now)
	bytes := min(max(w.Limit()-w.UnderWay(), 0), stepBytes)
	w.Add(bytes)
	w.Replied(bytes, entry, now, now)
	return float64(bytes) / stepBytes
}

func (l *bulkLoad) report(from cluster.Process, r wire.Report, at int) {
	r.Serving, r.Applied.Index, r.Time = true, logpos.Index(at), engine.Time(time.Duration(at)*loadStep)
	l.Observe(from, r)
}

func TestABulkLoadIsSlowedToThePaceOfAVotersStore(t *testing.T) {
	for _, speed := range []float64{0.9, 0.7, 0.5, 0.35} {
		for _, roll := range []struct {
			active      format.Version
			lastRelease bool
		}{{format.Fifth, false}, {format.Fourth, false}, {format.Fourth, true}} {
			synctest.Test(t, func(t *testing.T) {
				l := newBulkLoadIn(roll.active)
				l.lastRelease = roll.lastRelease
				if lag, _ := l.run(time.Minute, speed); lag > voting.DefaultTiming().LagBound || l.applied < 0.6*speed*float64(time.Minute/loadStep) {
					t.Errorf("%+v, at %v of the load's speed: a store falls %v behind, and applies %.0f steps", roll, speed, lag, l.applied)
				}
			})
		}
	}
}

func TestTheLastReleaseIsNotToldHowFarTheStoresAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newBulkLoadIn(format.Fourth)
		l.run(time.Second, 1)
		if applied, _ := l.Pace(l.followed.Voting().Sites); applied != 0 {
			t.Errorf("it is told of entry %d, and would drop the message", applied)
		}
	})
}

func TestAStoreThatStopsOrRestartsSlowsNoWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newBulkLoad()
		l.run(time.Second, 1)
		l.run(time.Second, 0) // until then it may only be slow
		if _, pace := l.run(7*time.Second, 0); pace < fullSpeed {
			t.Errorf("a store that has stopped slows the load to %v", pace)
		}
		l.start.Start++
		if _, pace := l.run(8*time.Second, 3); pace < fullSpeed {
			t.Errorf("a store that catches up after a restart slows the load to %v", pace)
		}
	})
}

func TestAStoreThatIsHopelesslyBehindSlowsNoWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newBulkLoad()
		l.run(2*time.Second, 1)
		l.run(17*time.Second, 0)
		if _, pace := l.run(time.Minute, 0.05); pace < fullSpeed {
			t.Errorf("the load is still slowed to %v", pace)
		}
	})
}

// In format 8 a gateway goes by the debt alone.
func TestAStoreThatStopsRestartsOrIsHopelesslySlowMakesNoDebt(t *testing.T) {
	for _, lastRelease := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			begin := func() *bulkLoad {
				l := newBulkLoadIn(format.Fourth)
				l.lastRelease = lastRelease
				return l
			}
			expectNoDebt := func(l *bulkLoad, length time.Duration, speed float64) {
				t.Helper()
				for range length / loadStep {
					if _, debt := l.Pace(l.followed.Voting().Sites); debt != 0 {
						t.Fatalf("a store at %v of the load's speed makes a debt of %d", speed, debt)
					}
					l.run(loadStep, speed)
				}
			}
			l := begin()
			l.run(time.Second, 1)
			expectNoDebt(l, 8*time.Second, 0)
			l.start.Start++
			expectNoDebt(l, 8*time.Second, 3)

			l = begin()
			l.run(17*time.Second, 0.05)
			expectNoDebt(l, time.Minute, 0.05)
		})
	}
}

func TestABulkLoadDoesNotOutrunAStoreThatIsTenTimesSlower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if lag, _ := newBulkLoad().run(time.Minute, 0.1); lag > voting.DefaultTiming().HoleGrace {
			t.Errorf("the store falls %v behind, which costs its site the vote", lag)
		}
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
