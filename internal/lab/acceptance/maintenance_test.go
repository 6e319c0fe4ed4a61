package acceptance

import (
	"os"
	"slices"
	"strings"
	"testing"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/topology"
	"holdout/internal/operator/admin"
)

// operate runs an operator's command on a demo, which must succeed and say the given words.
func operate(t *testing.T, d *demotest.Demo, command, words string) {
	t.Helper()
	output, err := demotest.Run(t, append(strings.Fields(command), "--dir", d.Dir)...)
	if err != nil || !strings.Contains(output, words) {
		t.Fatalf("holdout %s gave %v: %s; want %q", command, err, output, words)
	}
}

// awaitLeader names the leader, of which one status may know none on a busy machine.
func awaitLeader(d *demotest.Demo) string {
	return d.AwaitStatus("a leader", func(s admin.Status) bool { return s.Leader != "" }).Leader
}

// drainOnto drains sites in turn, each once the site that stays can carry the cluster. A busy
// machine may have cost that one its vote, and a drain is then rightly refused. None is tried twice.
func drainOnto(t *testing.T, d *demotest.Demo, stays string, sites ...string) {
	t.Helper()
	for _, site := range sites {
		d.AwaitStatus(stays+" to vote, with a whole copy", func(s admin.Status) bool {
			return s.Writable && s.Sites[stays].State == admin.Voting && s.Sites[stays].Whole
		})
		operate(t, d, "drain --yes "+site, "is drained")
	}
}

func TestDrainAndHandOver(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--stores", "1")
	changes := countChanges(t, d)
	traffic := startTraffic(t, d)
	d.AwaitStatus("whole copies", func(s admin.Status) bool {
		return s.Writable && len(s.Voters) == 5 && s.Sites["sea"].Problem == ""
	})

	operate(t, d, "handover sea", "sea leads")
	expectRefusal(t, "not confirmed", "drain", "sea", "--dir", d.Dir)
	expectRefusal(t, "no site", "drain", "paris", "--dir", d.Dir)
	changes.expectRefusal("nothing waits for your word", "vouch", "sea", "--yes", "--dir", d.Dir)
	voters, drained := topology.Sites(), []string{}
	for len(voters) > 1 {
		leader := d.AwaitVoters(voters...).Leader
		changes.willRemove(leader)
		operate(t, d, "drain --yes "+leader, "Without "+leader)
		voters, drained = without(voters, leader), append(drained, leader)
		if s := d.StatusFromLeader(); slices.Contains(s.Voters, leader) {
			t.Fatalf("%s was drained, and yet:\n%v", leader, s)
		}
		changes.expect(len(drained))
		traffic.goOn(2)
	}
	first, last := drained[0], d.AwaitVoters(voters...).Leader // The first is sea, unless there has been an election.
	changes.expectRefusal("no voter but", "drain", last, "--yes", "--dir", d.Dir)
	changes.expectRefusal("cannot lead", "handover", first, "--dir", d.Dir)

	// Of the four that are healthy and current, only the one that is let back votes again.
	d.Fault("kill", last+"/log")
	d.Fault("start", last)
	d.AwaitVoters(last)
	operate(t, d, "undrain "+first, "not drained")
	follower := without([]string{last, first}, d.AwaitVoters(last, first).Leader)[0]
	operate(t, d, "handover", follower+" leads")
	traffic.goOn(2)
	traffic.audit()
	d.AwaitVoters(last, first)
	changes.expect(len(drained) + 1)
}

func TestVouchForARestartedVoter(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	d.Fault("kill sea")
	d.Fault("kill sjc")
	d.AwaitVoters("ash", "chi", "dal")
	expect(t, d.Client("nyc"), "SET k v", "OK")
	d.AwaitVoters("ash", "chi", "dal")

	// One disk is lost, and the others restart before it can be voted out.
	killAtOnce(t, d, "ash", "chi", "dal")
	must(t, os.RemoveAll(d.Process("dal/log").Dir))
	faultEach(d, "start", "ash", "chi", "dal")
	d.AwaitStatus("the remedy", func(s admin.Status) bool { return strings.Contains(s.Reason, "`holdout vouch ash chi`") })
	expectRefusal(t, "CAN BE LOST", "vouch", "ash", "chi", "--dir", d.Dir)
	operate(t, d, "vouch ash chi --yes", "writable")
	expect(t, d.Client("den"), "GET k", "v")
}
