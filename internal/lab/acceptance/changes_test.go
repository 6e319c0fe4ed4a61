package acceptance

import (
	"fmt"
	"slices"
	"testing"

	"holdout/internal/api/logapi"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/stalls"
	"holdout/internal/lab/topology"
	"holdout/internal/operator/admin"
)

// changeCount holds a cluster to the changes of the voting set that a test causes.
type changeCount struct {
	t      *testing.T
	demo   *demotest.Demo
	stalls *stalls.Meter
	before int // A site that starts late is voted out at first, before anything can probe it.
}

func countChanges(t *testing.T, d *demotest.Demo) *changeCount {
	t.Helper()
	meter, err := stalls.Start(t.TempDir())
	must(t, err)
	t.Cleanup(meter.Stop)
	for _, p := range d.Manifest().Processes {
		meter.Watch(string(p.Name), p.Admin)
	}
	return &changeCount{t, d, meter, int(d.AwaitVoters(topology.Sites()...).VotingSetChanges)}
}

// expect demands that the status and the history both count exactly the changes that the test has caused, and returns
// the status's count. Only a shrink that follows a measured stall allows two more: itself, and the site's return.
func (c *changeCount) expect(caused int) int {
	c.t.Helper()
	var changes []logapi.Milestone
	demotest.Await(c.t, "a history that accounts for every change", func() error {
		s := admin.CollectWithHistory(c.t.Context(), demo.OperatorOf(c.demo.Dir, c.demo.Cluster()))
		changes = slices.DeleteFunc(s.History, func(m logapi.Milestone) bool { return m.Kind != "shrank" && m.Kind != "grew" })
		if !s.Writable || s.VotingSetChanges != uint64(len(changes)) || len(changes) < c.before+caused {
			return fmt.Errorf("the test has caused %d changes, the status counts %d, and the history has %v", caused, s.VotingSetChanges, changes)
		}
		return nil
	})
	allowed, measured, since := caused, c.stalls.Record(), changes[c.before:]
	for _, m := range since {
		if m.Kind == "shrank" && measured.ExplainsDrop(m.Time) {
			allowed += 2
		}
	}
	c.t.Logf("the voting set has changed %d times; the test has caused %d, and allows %d", len(since), caused, allowed)
	if len(since) > allowed {
		c.t.Fatalf("the voting set changed needlessly: %v\nThe stalls were: %v", since, measured)
	}
	return len(changes)
}
