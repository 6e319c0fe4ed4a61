package siblings

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/cluster"
)

var (
	three = []cluster.Process{"nyc/gateway", "nyc/gateway-1", "nyc/gateway-2"}
	well  = Health{Accepting: true, Writable: true, WritableFor: time.Hour}
)

// entry is an entry point whose gateways are well, unless a test says otherwise.
type entry struct {
	*Siblings
	mutex  sync.Mutex
	health map[cluster.Process]Health
	silent cluster.Process
	asked  int
}

func newEntry() *entry {
	e := &entry{health: map[cluster.Process]Health{three[0]: well, three[1]: well, three[2]: well}}
	e.Siblings = New(func(ctx context.Context, p cluster.Process) Health {
		e.mutex.Lock()
		health, silent := e.health[p], e.silent == p
		e.asked++
		e.mutex.Unlock()
		if silent {
			<-ctx.Done()
			return Health{}
		}
		return health
	})
	return e
}

// set also lets every earlier probe end, and grow old.
func (e *entry) set(change func()) {
	e.mutex.Lock()
	change()
	e.mutex.Unlock()
	time.Sleep(Timeout)
	synctest.Wait()
}

func (e *entry) choice(host string) cluster.Process {
	chosen, _ := e.Choose(three, host)
	return chosen
}

func TestHostsSpreadAndOnlyThoseOfADeadGatewayMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, before, share := newEntry(), map[string]cluster.Process{}, map[cluster.Process]int{}
		for n := range 600 {
			host := fmt.Sprintf("10.0.%d.%d", n/200, n%200)
			before[host] = e.choice(host)
			share[before[host]]++
		}
		synctest.Wait()
		if min(share[three[0]], share[three[1]], share[three[2]]) < 160 || e.asked != 3 {
			t.Errorf("the shares are %v, after %d probes", share, e.asked)
		}
		e.set(func() { e.health[three[1]] = Health{} })
		for host, old := range before {
			if now := e.choice(host); now == three[1] || now != old && old != three[1] {
				t.Fatalf("%s went from %s to %s", host, old, now)
			}
		}
	})
}

func TestAFailoverMovesNobodyButAGatewayThatIsCutOffLosesItsClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEntry()
		own := e.choice("a")
		for _, c := range []struct {
			others Health
			moves  bool
		}{
			{Health{Accepting: true}, false},
			{Health{Accepting: true, Writable: true, WritableFor: 100 * time.Millisecond}, false},
			{well, true},
		} {
			e.set(func() {
				e.health[three[0]], e.health[three[1]], e.health[three[2]] = c.others, c.others, c.others
				e.health[own] = Health{Accepting: true}
			})
			if now := e.choice("a"); (now != own) != c.moves {
				t.Errorf("with the others at %+v, the client of %s gets %s", c.others, own, now)
			}
		}
	})
}

func TestASilentGatewayIsWaitedForOnceAndTakenBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEntry()
		own := e.choice("a")
		e.set(func() { e.silent = own })
		for _, want := range []time.Duration{Timeout, 0, 0} {
			began := time.Now()
			if now := e.choice("a"); now == own || time.Since(began) != want {
				t.Errorf("got %s after %v, want another after %v", now, time.Since(began), want)
			}
		}
		e.set(func() { e.silent = "" })
		e.choice("a")
		e.set(func() {})
		if now := e.choice("a"); now != own {
			t.Errorf("%s is back, and its client gets %s", own, now)
		}
	})
}

func TestAnOldSilenceIsNotHeldAgainstAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEntry()
		own := e.choice("a")
		e.set(func() { e.silent = own })
		e.choice("a")
		e.set(func() { e.silent = "" })
		time.Sleep(suspectFor)
		if now := e.choice("a"); now != own {
			t.Errorf("%s has long been back, and its client gets %s", own, now)
		}
	})
}

func TestAGatewayWithoutRoomForAHostIsItsLastChoice(t *testing.T) {
	const host = "10.0.0.1"
	full, fullForIt, fullForAnother := well, well, well
	full.Full, fullForIt.FullFor, fullForAnother.FullFor = true, []string{host}, []string{"10.0.0.2"}
	for _, c := range []struct {
		own, others Health
		moves       bool
	}{
		{full, well, true},
		{fullForIt, well, true},
		{fullForAnother, well, false},
		{full, full, false},
		{full, Health{Accepting: true}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := newEntry()
			own := e.choice(host)
			e.set(func() {
				for _, gateway := range three {
					e.health[gateway] = c.others
				}
				e.health[own] = c.own
			})
			if now := e.choice(host); now == "" || (now != own) != c.moves {
				t.Errorf("with %+v, the host went from %s to %q", c, own, now)
			}
		})
	}
}
