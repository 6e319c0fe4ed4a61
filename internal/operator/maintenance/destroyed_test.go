package maintenance

import (
	"slices"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/voting/quorum"
)

// planAfterLoss plans to go on from sea. Every survivor knows the last voting set, and the lost places do not answer.
// Nothing listens on the addresses of the stopped processes.
func planAfterLoss(t *testing.T, sites, witnesses, lost string, stopped ...cluster.Process) *Recovery {
	f := newFakeCluster(t)
	hosts := func(names string) (set quorum.HostSet) {
		for name := range strings.FieldsSeq(names) {
			set |= quorum.Hosts(f.Cluster.HostOf(name))
		}
		return set
	}
	last := quorum.Seat(hosts(strings.ReplaceAll(sites, "+", " ")), hosts(witnesses))
	last.Twins = strings.Contains(sites, "+")
	for _, p := range f.Cluster.Processes() {
		f.change(p, func(fake *fakeProcess) {
			fake.remains.Bulletin.Voters, fake.bulletin.Voters, fake.down = last, last, strings.Contains(lost, p.Place())
		})
	}
	for _, p := range stopped {
		f.stop(p)
	}
	return f.plan(t, "sea")
}

func TestARecoveryIsRefusedUnlessTheVotersAreFencedOrDestroyed(t *testing.T) {
	for name, c := range map[string]struct{ sites, witnesses, lost, needed string }{
		"two witnesses fence the last site":         {"ash", "den nyc", "ash", ""},
		"the fence rests on one witness's disk":     {"ash", "nyc", "ash chi den", "ash"},
		"the lost sites are a quorum":               {"ash chi sea", "den nyc", "ash chi", "ash,chi"},
		"the last site may have taken back chi":     {"ash", "nyc", "ash chi nyc", "ash,chi"},
		"the fence rests on the last site's disk":   {"ash", "nyc", "chi den nyc", "nyc"},
		"the last site is itself the founder":       {"sea", "nyc", "ash chi den", ""},
		"twins are fenced by two witnesses":         {"ash+chi", "den nyc", "ash chi", ""},
		"twins could go on with the lost witnesses": {"ash+chi", "den nyc", "den nyc", "den,nyc"},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := planAfterLoss(t, c.sites, c.witnesses, c.lost)
			needed := strings.FieldsFunc(c.needed, func(r rune) bool { return r == ',' })
			if err := r.RefuseIfUnfenced(needed); err != nil {
				t.Errorf("with %v destroyed: %v", needed, err)
			}
			for n := range needed {
				wantError(t, r.RefuseIfUnfenced(needed[:n]), "`--destroyed "+c.needed+"`")
			}
			wantError(t, r.RefuseIfUnfenced(append(needed, "hsa")), `names "hsa"`)
		}))
	}
}

// If nyc went back to a snapshot, ash would take that for a restart, and lead again.
func TestAnOldDiskOfTheOnlyHostThatKnewOfARecovery(t *testing.T) {
	simtest.Run(t, testAnOldDiskOfTheOnlyHostThatKnewOfARecovery)
}

func testAnOldDiskOfTheOnlyHostThatKnewOfARecovery(t *testing.T) {
	r := planAfterLoss(t, "ash", "nyc", "ash chi den")
	wantError(t, r.RefuseIfUnfenced(nil), "`--destroyed ash`")
}

func TestOnlyARefusedConnectionShowsThatAVoterIsStopped(t *testing.T) {
	simtest.Run(t, testOnlyARefusedConnectionShowsThatAVoterIsStopped)
}

func testOnlyARefusedConnectionShowsThatAVoterIsStopped(t *testing.T) {
	r := planAfterLoss(t, "ash chi sea", "den nyc", "ash chi", "ash/log", "chi/store-0")
	stopped := r.StoppedButUnfenced()
	if !slices.Equal(stopped, []string{"ash"}) {
		t.Errorf("the stopped places are %v, want only ash", stopped)
	}
	wantError(t, r.RefuseIfUnfenced(stopped), "Start the log or witness of chi.")
}

// They could be started again where nobody who has heard of the recovery is in reach.
func TestVotersThatAreOnlyStoppedMustBeNamedToo(t *testing.T) {
	simtest.Run(t, testVotersThatAreOnlyStoppedMustBeNamedToo)
}

func testVotersThatAreOnlyStoppedMustBeNamedToo(t *testing.T) {
	r := planAfterLoss(t, "ash chi sea", "den nyc", "ash chi", "ash/log", "chi/log")
	wantError(t, r.RefuseIfUnfenced(nil), "`--destroyed ash,chi`")
}
