package admin

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/scrubapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/auth/certs"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/voting"
	"holdout/internal/voting/policy"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

// healthy is what a cluster of sites a, b and c and entry point x says when all is well.
func healthy(c *cluster.Cluster) answers {
	a := newAnswers()
	hosts := quorum.Hosts(c.HostOf("a"), c.HostOf("b"), c.HostOf("c"))
	outlook := logapi.Outlook{
		Voting: policy.Sound(hosts, quorum.Hosts(c.HostOf("x"))),
		Copies: map[quorum.Host]cluster.PartitionSet{},
	}
	whole := logapi.SiteStatus{InTouch: true, Whole: true}
	for _, site := range everybody {
		outlook.Copies[c.HostOf(site)] = cluster.AllPartitions()
		a.add(cluster.LogAt(site), &logapi.Status{
			Site: site, Voters: everybody, Panel: []string{"x"}, Writable: site == "a", Downfall: everybody, Outlook: outlook,
			Voting:     voting.Status{Term: 2, Leading: site == "a"},
			Sites:      map[string]logapi.SiteStatus{"a": whole, "b": whole, "c": whole},
			RoundTrips: map[string]float64{"a": 1, "b": 1, "c": 1, "x": 1},
		})
		a.add(cluster.StoreAt(site, 0), &storeapi.Status{Serving: true})
	}
	a.add("x/gateway", &gatewayapi.Status{Writable: true, Leader: "a"})
	a.add("x/witness", nil)
	return a
}

func TestWhatTheOperatorIsTold(t *testing.T) {
	c := cluster.Loopback(everybody, []string{"x"}, 1, 1000)
	arrival := wire.Arrival{Partitions: 100, DoneBytes: 1 << 30, TotalBytes: 4 << 30, BytesPerSecond: 32 << 20}
	for name, story := range map[string]struct {
		happen func(answers)
		health Health
		words  []string
	}{
		"nothing": {func(answers) {}, Healthy, []string{"HEALTHY: writable, 3 of 3 sites voting, can lose 2\n"}},
		"a log that the leader has not missed yet": {
			func(a answers) {
				delete(a.logs, "c")
				a.up["c/log"], a.ended["c/log"] = false, true
			},
			Degraded, []string{"(but c down), losing a stops writes"},
		},
		"a store without room": {
			func(a answers) {
				a.logs["a"].Sites["c"] = logapi.SiteStatus{InTouch: true, Whole: true, Stores: map[cluster.Process]logapi.StoreStatus{"c/store-0": {ShortOfSpace: true}}}
			},
			Degraded, []string{"The disk of c/store-0 is nearly full"},
		},
		"a store that will soon have no room": {
			func(a answers) {
				a.logs["a"].Sites["c"] = logapi.SiteStatus{InTouch: true, Whole: true, Stores: map[cluster.Process]logapi.StoreStatus{"c/store-0": {RunningLow: true}}}
			},
			Healthy, []string{"The disk of c/store-0 is filling up"},
		},
		"a loss, before the shrink": {
			func(a answers) {
				delete(a.logs, "c")
				delete(a.up, "c/log")
				a.logs["a"].Downfall = []string{"a", "b"}
			},
			Degraded, []string{"3 of 3 sites voting (but c down), can lose 1 more", "down to the last"},
		},
		"a start without formatting": {
			func(a answers) {
				for _, site := range everybody {
					a.add(cluster.LogAt(site), &logapi.Status{Site: site})
				}
			},
			NotWritable, []string{"it was not formatted", "If it has run before, format nothing"},
		},
		"empty logs beside stores with data": {
			func(a answers) {
				for _, site := range everybody {
					a.add(cluster.LogAt(site), &logapi.Status{Site: site})
				}
				a.stores["b/store-0"].Applied.Index = 90
			},
			NotWritable, []string{"The log of b is empty", "`holdout recover` goes on from the stores"},
		},
		"the last log begins after its store": {
			func(a answers) {
				a.logs["a"].Writable, a.logs["a"].Voters, a.logs["a"].Base, a.logs["a"].Voting.Last.Index = false, []string{"a"}, 100, 200
				a.stores["a/store-0"].Applied.Index = 90
			},
			NotWritable, []string{"no longer reaches back to", "`holdout recover` goes on from the stores"},
		},
		"a client that wants too much": {
			func(a answers) {
				a.gateways["x/gateway"].CostlyClient = &gatewayapi.CostlyClient{
					Client: gatewayapi.Client{User: "batch", Name: "loader\n"}, Address: "10.0.0.7:4242", BytesPerSecond: 8 << 20,
				}
			},
			Healthy, []string{"HoldoutClientHeldBack", `"loader\n"`, "10.0.0.7:4242"},
		},
		"a rebuild": {
			func(a answers) { a.add("b/store-0", &storeapi.Status{Rebuilding: true, Arrival: arrival}) },
			Degraded, []string{"HoldoutStoreNotServing", "25% of 4.0 GiB, at 32.0 MiB/s, 1m37s left"},
		},
		"a rebuild without a source": {
			func(a answers) {
				a.add("b/store-0", &storeapi.Status{Rebuilding: true, Arrival: arrival, HeldUp: "no peer has them"})
			},
			Degraded, []string{"HoldoutCopyStalled", "100 partitions to come, but no peer has them"},
		},
		"a store that answers, but that no log hears": {
			func(a answers) {
				for _, log := range a.logs {
					log.Sites["b"] = logapi.SiteStatus{InTouch: true, Problem: "a hole in its copy"}
				}
			},
			Degraded, []string{"b votes, but: a hole in its copy"},
		},
		"a dead store whose partitions have been rebuilt": {
			func(a answers) {
				delete(a.stores, "c/store-0")
				delete(a.up, "c/store-0")
				a.logs["a"].Outages = []planner.Outage{{Store: "c/store-0", Failed: true}}
			},
			Degraded, []string{"c/store-0 was down for too long"},
		},
		"a move": {
			func(a answers) {
				a.logs["a"].Moves = []planner.Move{{Store: "c/store-0", Coming: 100, Arrival: arrival}}
			},
			Healthy, []string{"receiving", "1m37s left"},
		},
		"a store of another history": {
			func(a answers) {
				a.logs["a"].Moves = []planner.Move{{Store: "c/store-0", Coming: 100}}
				a.logs["c"].Sites["c"] = logapi.SiteStatus{Stores: map[cluster.Process]logapi.StoreStatus{"c/store-0": {Foreign: "its data is of another history; start it empty"}}}
			},
			Degraded, []string{"ailing", "c/store-0 does not serve: its data is of another history; start it empty"},
		},
		"a cut": {
			func(a answers) {
				delete(a.logs["b"].RoundTrips, "c")
				delete(a.logs["c"].RoundTrips, "b")
				a.logs["a"].Downfall = []string{"a"}
			},
			Degraded, []string{"3 of 3 sites voting, losing a stops writes", "No answer crosses b-c,"},
		},
		"a drain": {
			func(a answers) { a.logs["a"].Voting.Members.Drained = quorum.Hosts(c.HostOf("c")) },
			Degraded, []string{"`holdout undrain c`"},
		},
		"doubt that only one log can name": {
			func(a answers) {
				a.logs["a"].Writable = false
				a.logs["b"].Voting.Doubted = quorum.Hosts(c.HostOf("a"), c.HostOf("b"))
				delete(a.logs, "c")
				delete(a.up, "c/log")
			},
			NotWritable, []string{"Start c/log.", "`holdout vouch a b`", "has a vote"},
		},
		"the last site beside one witness": {
			func(a answers) {
				a.logs["a"].Outlook.Voting.Voters = quorum.Seat(quorum.Hosts(c.HostOf("a")), quorum.Hosts(c.HostOf("x")))
			},
			Healthy, []string{"a cannot lose its last witness"},
		},
		"two sites with no witness": {
			func(a answers) {
				a.logs["a"].Outlook.Voting.Voters = quorum.Seat(quorum.Hosts(c.HostOf("a"), c.HostOf("b")), 0)
			},
			Healthy, []string{"nobody can speak for the disk of a"},
		},
		"a dispute": {
			func(a answers) {
				a.logs["a"].Scrub.Findings = []scrubapi.Finding{{Partition: 7, State: scrubapi.Disputed}, {Partition: 9, State: scrubapi.Disputed}}
			},
			Degraded, []string{"HoldoutCopiesDisagree", "The first of 2: partition 7"},
		},
		"a repair": {
			func(a answers) {
				a.logs["a"].Scrub.Findings = []scrubapi.Finding{{State: scrubapi.Repaired}, {Partition: 9, State: scrubapi.Repaired, Since: time.Now()}}
			},
			Healthy, []string{"HoldoutCopyWasWrong", "The first of 1: partition 9"},
		},
		"old keys": {
			func(a answers) {
				a.keys["x/witness"] = &certs.Status{Expires: time.Now().Add(time.Hour), Problem: "half a file"}
			},
			Healthy, []string{"HoldoutCertificateExpiring", "at x/witness", "HoldoutKeysRejected", "half a file"},
		},
	} {
		a := healthy(c)
		story.happen(a)
		status := a.sumUp(c)
		for _, words := range story.words {
			if status.Health != story.health || !strings.Contains(status.String(), words) {
				t.Errorf("after %s, want %s and %q:\n%v", name, story.health, words, status)
			}
		}
	}
}

func TestWhatIsLeavingIsMissedUntilItHasLeft(t *testing.T) {
	for dead, leave := range map[cluster.Process]func(*cluster.Cluster){
		"c/store-0": func(c *cluster.Cluster) { c.Sites[2].Retiring = true },
		"x/witness": func(c *cluster.Cluster) { c.Entries[0].Retiring = true },
		"y/gateway": func(c *cluster.Cluster) { c.Entries[1].Gateways[0].Leaving = true },
	} {
		c := cluster.Loopback(everybody, []string{"x", "y"}, 1, 1000)
		a := healthy(c)
		a.add("y/gateway", &gatewayapi.Status{Writable: true, Leader: "a"})
		a.add("y/witness", nil)
		for _, log := range a.logs {
			log.Panel, log.RoundTrips["y"] = []string{"x", "y"}, 1
		}
		if status := a.sumUp(c); status.Health != Healthy {
			t.Fatalf("before anything leaves:\n%v", status)
		}
		leave(c)
		delete(a.up, dead)
		delete(a.stores, dead)
		delete(a.gateways, dead)
		if status := a.sumUp(c); status.Health != Degraded || !strings.Contains(status.String(), "`holdout layout follow`") {
			t.Errorf("%s is dead, and has yet to leave:\n%v", dead, status)
		}
	}
}

func TestAWarningCountsTheCopiesThatWouldBeLeft(t *testing.T) {
	c := cluster.Loopback(everybody, []string{"x"}, 1, 1000)
	a := healthy(c)
	if warning := a.sumUp(c).Without("c"); !strings.Contains(warning, "can lose 1 more") {
		t.Errorf("with whole copies: %s", warning)
	}
	delete(a.logs["a"].Outlook.Copies, c.HostOf("b"))
	if warning := a.sumUp(c).Without("c"); !strings.Contains(warning, "losing a would stop writes") {
		t.Errorf("with a hole at b: %s", warning)
	}
}

func TestRetiringTheLastWitnessSaysThatRestartsWillNeedVouching(t *testing.T) {
	c := cluster.Loopback(everybody, []string{"x", "y"}, 1, 1000)
	for voters, want := range map[int]string{1: "`holdout vouch a`", 2: "`holdout vouch`", 3: "`holdout vouch`"} {
		a := healthy(c)
		a.logs["a"].Voters = everybody[:voters]
		if warning := a.sumUp(c).Without("x"); !strings.Contains(warning, "every restart") || !strings.Contains(warning, want) {
			t.Errorf("with %d voters: %s", voters, warning)
		}
		a.add("y/witness", nil)
		if warning := a.sumUp(c).Without("x"); strings.Contains(warning, "vouch") {
			t.Errorf("with %d voters and another witness: %s", voters, warning)
		}
	}
}
