package siblings

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFaultsOfLinksDoNotMoveClientsToAndFro(t *testing.T) {
	const ms = time.Millisecond
	type fault func(at time.Duration) bool
	during := func(from, to time.Duration) fault {
		return func(at time.Duration) bool { return from <= at && at < to }
	}
	never := during(0, 0)
	for name, test := range map[string]struct {
		own, others fault
		moves       int
	}{
		"a stall of half a second":           {during(2000*ms, 2500*ms), never, 0},
		"a failover that it notices first":   {during(2000*ms, 3200*ms), during(2300*ms, 3000*ms), 0},
		"a long outage of the cluster":       {during(2000*ms, 9200*ms), during(2300*ms, 9000*ms), 0},
		"a cut":                              {during(2000*ms, 9000*ms), never, 2},
		"a handover during a cut":            {during(2000*ms, 30000*ms), during(9000*ms, 9200*ms), 2},
		"a failover during a cut":            {during(2000*ms, 30000*ms), during(9000*ms, 11000*ms), 2},
		"a failover before its first leader": {during(0, 30000*ms), during(9000*ms, 11000*ms), 2},
		"a handover soon after a failover":   {func(at time.Duration) bool { return during(2000*ms, 3500*ms)(at) || at == 7000*ms }, during(2000*ms, 3500*ms), 0},
		"a link that flaps":                  {func(at time.Duration) bool { return at < 20000*ms && at%(4000*ms) >= 2000*ms }, never, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := newEntry()
			home := e.choice("a")
			var own, others Outages
			named, moves := home, 0
			for at := time.Duration(0); at < time.Minute; at += 100 * ms {
				time.Sleep(100 * ms)
				e.mutex.Lock()
				for _, gateway := range three {
					health := others.Health(!test.others(at), at)
					if gateway == home {
						health = own.Health(!test.own(at), at)
					}
					health.Accepting = true
					e.health[gateway] = health
				}
				e.mutex.Unlock()
				if now := e.choice("a"); now != named {
					named, moves = now, moves+1
				}
			}
			if moves != test.moves || named != home {
				t.Errorf("%s: the client of %s moves %d times, and ends at %s", name, home, moves, named)
			}
		})
	}
}
