package acceptance

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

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

	planned map[string]time.Time // when the test set about removing each site
	terms   stalls.Terms
}

func countChanges(t *testing.T, d *demotest.Demo) *changeCount {
	t.Helper()
	meter, err := stalls.Start(t.TempDir())
	must(t, err)
	t.Cleanup(meter.Stop)
	meter.Watch(stalls.Links, d.Manifest().Dashboard)
	for _, p := range d.Manifest().Processes {
		meter.Watch(string(p.Name), p.Admin)
	}
	before := int(d.AwaitVoters(topology.Sites()...).VotingSetChanges)
	return &changeCount{t: t, demo: d, stalls: meter, before: before, planned: map[string]time.Time{}}
}

// willRemove must be called before the test kills or drains a site.
func (c *changeCount) willRemove(site string) {
	c.collect() // Only the winner of an election tells of it, so its history must be read while it runs.
	c.planned[site] = time.Now()
}

func (c *changeCount) collect() admin.Status {
	s := admin.CollectWithHistory(c.t.Context(), demo.OperatorOf(c.demo.Dir, c.demo.Cluster()))
	for _, m := range s.History {
		if m.Kind == "elected" && (c.terms == nil || m.Time.After(c.terms[len(c.terms)-1].From)) {
			c.terms = append(c.terms, stalls.Term{Leader: strings.Fields(m.Text)[0], From: m.Time})
		}
	}
	return s
}

// expect demands that the status and the history both count exactly the changes that the test has caused, and returns
// the status's count. Only an unplanned drop that a measured stall explains allows two more: itself, and the site's return.
func (c *changeCount) expect(caused int) int {
	c.t.Helper()
	var changes []logapi.Milestone
	demotest.Await(c.t, "a history that accounts for every change", func() error {
		s := c.collect()
		changes = slices.DeleteFunc(s.History, func(m logapi.Milestone) bool { return m.Kind != "shrank" && m.Kind != "grew" })
		if !s.Writable || s.VotingSetChanges != uint64(len(changes)) || len(changes) < c.before+caused {
			return fmt.Errorf("the test has caused %d changes, the status counts %d, and the history has %v", caused, s.VotingSetChanges, changes)
		}
		return nil
	})
	measured, since := c.stalls.Record(), changes[c.before:]
	c.t.Logf("the voting set has changed %d times, and the test has caused %d", len(since), caused)
	if err := c.judge(since, caused, measured); err != nil {
		c.t.Fatalf("%v: %v\nThe stalls were: %v", err, since, measured)
	}
	return len(changes)
}

// expectRefusal is for a refusal that only a leader can give. A stall can cost the leader its lease for a
// moment, so a command that is refused for another reason soon after one is repeated. It must never succeed.
func (c *changeCount) expectRefusal(want string, args ...string) {
	c.t.Helper()
	const election = 2 * time.Second
	demotest.Await(c.t, "the leader's own refusal", func() error {
		from := time.Now().Add(-election)
		output, err := demotest.Run(c.t, args...)
		if err != nil && strings.Contains(output, want) {
			return nil
		}
		wrong := fmt.Errorf("holdout %v gave %v: %s; want a refusal with %q", args, err, output, want)
		if c.collect(); err == nil || c.stalls.Record().Delay("", from, time.Now(), c.terms) == 0 {
			c.t.Fatal(wrong)
		}
		return wrong
	})
}

var lostItsVote = regexp.MustCompile(`(?:^|; )(?:dropped|voted out) (\w+):`)

func (c *changeCount) judge(changes []logapi.Milestone, caused int, measured stalls.Record) error {
	allowed, voters, planned := caused, len(topology.Sites()), maps.Clone(c.planned)
	for _, m := range changes {
		if m.Kind == "grew" {
			voters++
		}
		dropped := lostItsVote.FindAllStringSubmatch(m.Text, -1)
		voters -= len(dropped)
		for _, match := range dropped {
			site := match[1]
			if from, ok := planned[site]; ok && m.Time.After(from) {
				delete(planned, site)
			} else if _, explained := measured.CauseOf(stalls.Drop{Site: site, At: m.Time, VotersLeft: voters}, c.terms); explained {
				allowed += 2
			} else {
				return fmt.Errorf("%s lost its vote needlessly at %s", site, m.Time.Format(time.StampMilli))
			}
		}
	}
	if len(changes) > allowed {
		return fmt.Errorf("the voting set changed more than %d times", allowed)
	}
	return nil
}

func TestAStallPaysOnlyForTheDropThatItCaused(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	change := func(seconds int64, kind, text string) logapi.Milestone {
		return logapi.Milestone{Event: logapi.Event{Time: at(seconds), Kind: kind, Text: text}}
	}
	c := changeCount{planned: map[string]time.Time{"sea": at(10)}}
	killed, back := change(12, "shrank", "dropped sea: silent"), change(40, "grew", "took back dal: caught up")
	later := []logapi.Milestone{killed, change(30, "shrank", "dropped dal: silent"), back}
	together := []logapi.Milestone{change(12, "shrank", "dropped dal: silent; dropped sea: silent")}
	for name, row := range map[string]struct {
		changes []logapi.Milestone
		stall   stalls.Stall
		passes  bool
	}{
		"only the planned drop":                {later[:1], stalls.Stall{}, true},
		"a stall before the planned drop":      {later, stalls.Stall{Of: "core 0", From: at(8), To: at(10)}, false},
		"a stall before the other drop":        {later, stalls.Stall{Of: "dal/log", From: at(28), To: at(30)}, true},
		"a stall of a third site":              {later, stalls.Stall{Of: "chi/log", From: at(28), To: at(30)}, false},
		"two in one change, the victim stalls": {together, stalls.Stall{Of: "sea/log", From: at(8), To: at(10)}, false},
		"two in one change, the other stalls":  {together, stalls.Stall{Of: "dal/log", From: at(10), To: at(12)}, true},
	} {
		if err := c.judge(row.changes, 1, stalls.Record{row.stall}); (err == nil) != row.passes {
			t.Errorf("%s: the verdict is %v", name, err)
		}
	}
}
