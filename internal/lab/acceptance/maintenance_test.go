package acceptance

import (
	"os"
	"slices"
	"strings"
	"testing"

	"holdout/internal/lab/demotest"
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

func TestDrainAndHandOver(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--stores", "1")
	d.AwaitStatus("whole copies", func(s admin.Status) bool {
		return s.Writable && len(s.Voters) == 5 && s.Sites["sea"].Problem == ""
	})
	traffic := startTraffic(t, d)

	operate(t, d, "handover sea", "sea leads")
	expectRefusal(t, "not confirmed", "drain", "sea", "--dir", d.Dir)
	expectRefusal(t, "no site", "drain", "paris", "--dir", d.Dir)
	expectRefusal(t, "nothing waits for your word", "vouch", "sea", "--yes", "--dir", d.Dir)
	for voters := 5; voters > 1; voters-- {
		leader := d.Status().Leader
		operate(t, d, "drain --yes "+leader, "Without "+leader)
		if s := d.Status(); len(s.Voters) != voters-1 || slices.Contains(s.Voters, leader) {
			t.Fatalf("%s was drained, and yet:\n%v", leader, s)
		}
		traffic.goOn(2)
	}
	last := d.Status().Leader
	expectRefusal(t, "no voter but", "drain", last, "--yes", "--dir", d.Dir)
	expectRefusal(t, "cannot lead", "handover", "sea", "--dir", d.Dir)

	// Of the four that are healthy and current, only the one that is let back votes again.
	d.Fault("kill", last+"/log")
	d.Fault("start", last)
	d.AwaitVoters(last)
	operate(t, d, "undrain sea", "not drained")
	d.AwaitVoters(last, "sea")
	operate(t, d, "handover", "sea leads")
	traffic.goOn(2)
	traffic.audit()
	d.AwaitVoters(last, "sea")
}

func TestVouchForARestartedVoter(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	d.Fault("kill sea")
	d.Fault("kill sjc")
	d.AwaitVoters("ash", "chi", "dal")
	expect(t, d.Client("nyc"), "SET k v", "OK")

	// One disk is lost, and the others restart before it can be voted out.
	killAtOnce(t, d, "ash", "chi", "dal")
	must(t, os.RemoveAll(d.Process("dal/log").Dir))
	faultEach(d, "start", "ash", "chi", "dal")
	d.AwaitStatus("the remedy", func(s admin.Status) bool { return strings.Contains(s.Reason, "`holdout vouch ash chi`") })
	expectRefusal(t, "CAN BE LOST", "vouch", "ash", "chi", "--dir", d.Dir)
	operate(t, d, "vouch ash chi --yes", "writable")
	expect(t, d.Client("den"), "GET k", "v")
}
