package votingsim

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/voting/quorum"
)

// Each lasting fault is followed, 15 s later, by each further loss. The cluster
// must do as well as the best arrangement that the twin can find, and say so.
func TestEveryLastingFault(t *testing.T) {
	for _, size := range [][2]int{{5, 3}, {4, 3}, {3, 3}, {2, 3}, {1, 3}, {4, 2}, {3, 2}, {2, 2}, {1, 2}, {3, 1}, {2, 1}, {1, 1}, {3, 0}, {2, 0}} {
		sites, witnesses := size[0], size[1]
		up := quorum.Hosts(listed(allSites)[:sites]...) | quorum.Hosts(listed(allWitnesses)[:witnesses]...)
		for i, fault := range lastingFaults(up) {
			if testing.Short() && i%40 != sites {
				continue
			}
			t.Run(fmt.Sprintf("%d sites and %d witnesses/%s", sites, witnesses, fault.name), func(t *testing.T) {
				t.Parallel()
				if serves, ok := faultsOfTheLastWitness[fault.name]; ok && sites == 1 && witnesses == 1 {
					tryFaultOfTheLastWitness(t, up, fault, serves)
				} else {
					tryLastingFault(t, up, fault)
				}
			})
		}
	}
}

// The last site cannot give up its last witness. These faults come between the two, and each says whether writes still go on.
var faultsOfTheLastWitness = map[string]bool{
	"ash-nyc is cut": false, "ash-nyc is cut outwards": false, "ash-nyc is cut inwards": false, "ash-nyc is slow": false,
	"the witness of nyc is dead": false, "ash-nyc is thin": true, "ash-nyc is lossy": true,
}

// tryFaultOfTheLastWitness demands that the witness keep its seat, that a refusal name it, and that mending the fault be enough.
func tryFaultOfTheLastWitness(t *testing.T, up quorum.HostSet, fault lastingFault, serves bool) {
	w := newWorld(0, Options{})
	err := w.play(func() {
		w.clients.writeBytes = lastingWrite
		w.startCluster()
		w.shrinkToThese(up)
		site, seated := w.hosts[listed(up)[0]], w.judge.seating
		fault.do(w)
		w.clients.resetGap()
		w.run(2 * time.Second)
		from := w.now
		w.run(spacing)
		switch {
		case w.judge.seating != seated:
			w.fail(expected, "the seating is now %v", w.judge.seating)
		case serves && w.clients.gap() >= maxGap:
			w.fail(resumes, "writes paused for %v", w.clients.gap())
		case !serves && w.clients.newestCall > from:
			w.fail(neverGuessed, "a write was acknowledged without the witness")
		case !serves && !w.await(time.Second, func() bool { return resembles(site.refusal(), "service resumes when...nyc") }):
			w.fail(expected, "the refusal is %q", site.refusal())
		}
		w.healNetwork()
		w.each(up, (*host).mend)
		healed := w.now
		w.demand(maxGap, "writes do not resume", func() bool { return w.clients.newestCall > healed })
	})
	if err != nil {
		t.Fatal(err)
	}
}

func tryLastingFault(t *testing.T, up quorum.HostSet, fault lastingFault) {
	var best, got merit
	var downfall []quorum.Host
	var covered bool
	for victim := range up.All() {
		w := newWorld(0, Options{})
		if *onePath == placeNames[victim] {
			w.Options = replaying()
		}
		err := w.play(func() {
			w.clients.writeBytes = lastingWrite
			w.startCluster()
			w.shrinkToThese(up)
			fault.do(w)
			w.clients.resetGap()
			w.run(spacing)
			if gap := w.clients.gap(); gap >= maxGap || w.serving() == 0 {
				w.fail(resumes, "writes paused for %v", gap)
			}
			best, got.served, downfall = w.bestArrangements(allHosts, w.endured())[0], w.servedBy(listed(w.serving())[0]), w.downfall()
			covered = where(w.up()&allSites, func(h quorum.Host) bool { return !w.covers(w.up() & allSites &^ quorum.Hosts(h)) }) == 0
			if !w.survives(victim, w.endured()) {
				got.fatal |= quorum.Hosts(victim)
			}
		})
		if err != nil {
			t.Fatalf("%v\nreplay with -path %s", err, placeNames[victim])
		}
	}
	if got.compare(best) < 0 {
		t.Errorf("it serves %d entry points and cannot lose %s; the twin's best serves %d, and cannot lose %s", got.served, names(got.fatal), best.served, names(best.fatal))
	}
	if spare := len(downfall) > 1; spare && got.fatal&allSites != 0 || !spare && covered && best.fatal&allSites == 0 {
		t.Errorf("its word is that writes stop after the loss of %v, but it cannot lose %s", downfall, names(got.fatal))
	}
}
