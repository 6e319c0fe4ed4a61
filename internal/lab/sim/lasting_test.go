package sim

import (
	"fmt"
	"testing"

	"holdout/internal/voting"
)

// Each lasting fault is followed, 15 s later, by each further loss. The cluster
// must do as well as the best arrangement that the twin can find, and say so.
func TestEveryLastingFault(t *testing.T) {
	for _, size := range [][2]int{{5, 3}, {4, 3}, {3, 3}, {2, 3}, {1, 3}, {4, 2}, {3, 2}, {2, 2}, {1, 2}, {3, 1}, {2, 1}, {1, 1}, {3, 0}, {2, 0}} {
		sites, witnesses := size[0], size[1]
		up := voting.Hosts(listed(allSites)[:sites]...) | voting.Hosts(listed(allWitnesses)[:witnesses]...)
		for i, fault := range lastingFaults(up) {
			if testing.Short() && i%40 != sites {
				continue
			}
			t.Run(fmt.Sprintf("%d sites and %d witnesses/%s", sites, witnesses, fault.name), func(t *testing.T) {
				t.Parallel()
				tryLastingFault(t, up, fault)
			})
		}
	}
}

func tryLastingFault(t *testing.T, up voting.HostSet, fault lastingFault) {
	var best, got merit
	var downfall []voting.Host
	var covered bool
	for victim := range up.All() {
		w := newWorld(0, Options{})
		if *onePath == placeNames[victim] {
			w.Options = replaying()
		}
		err := w.play(func() {
			w.clients.writeBytes = lastingWrite
			w.startCluster()
			for h := range (allHosts &^ up).All() {
				w.killAndSettle(voting.Hosts(h))
			}
			fault.do(w)
			w.clients.resetGap()
			w.run(spacing)
			if gap := w.clients.gap(); gap >= maxGap || w.serving() == 0 {
				w.fail(resumes, "writes paused for %v", gap)
			}
			best, got.served, downfall = w.bestArrangements(allHosts, w.endured())[0], w.servedBy(listed(w.serving())[0]), w.downfall()
			covered = where(w.up()&allSites, func(h voting.Host) bool { return !w.covers(w.up() & allSites &^ voting.Hosts(h)) }) == 0
			if !w.survives(victim, w.endured()) {
				got.fatal |= voting.Hosts(victim)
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
