package admin

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/voting/quorum"
)

func TestStatusNamesWhatIsSlow(t *testing.T) {
	c := cluster.Loopback(everybody, []string{"x"}, 1, 1000)
	for words, happen := range map[string]func(answers){
		"The disk of b/log takes 300 ms": func(a answers) {
			a.logs["a"].Outlook.Voting.Slow = map[quorum.Host]time.Duration{c.HostOf("b"): 300 * time.Millisecond}
		},
		"The disk of x/witness takes 40 ms": func(a answers) {
			a.logs["a"].Outlook.Voting.Slow = map[quorum.Host]time.Duration{c.HostOf("x"): 40 * time.Millisecond}
		},
		"For 80% of the time or more, x/witness cannot run": func(a answers) {
			a.logs["a"].Outlook.Voting.Short = map[quorum.Host]uint8{c.HostOf("x"): 80}
		},
		"The disk of c/store-0 takes 500 ms": func(a answers) { a.stores["c/store-0"].SyncSeconds, a.stores["b/store-0"].SyncSeconds = 0.5, 0.05 },
		"For 60% of the time or more, a/log and b/store-0 cannot run": func(a answers) {
			a.logs["a"].Starvation, a.stores["b/store-0"].Starvation, a.logs["c"].Starvation = 80, 60, 40
		},
	} {
		a := healthy(c)
		happen(a)
		if s := a.sumUp(c); s.Health != Healthy || len(s.Concerns) != 1 || !strings.HasPrefix(s.Concerns[0].Text, words) {
			t.Errorf("want only %q, and got:\n%v", words, s)
		}
	}
}

func TestStatusWarnsOfTheLastTwoSitesWhileTheOnlyEntryPointIsDown(t *testing.T) {
	c := cluster.Loopback(everybody, []string{"x"}, 1, 1000)
	two, witness := quorum.Hosts(c.HostOf("a"), c.HostOf("b")), quorum.Hosts(c.HostOf("x"))
	for _, scene := range []struct {
		voters, away quorum.HostSet
		warns        bool
	}{{two, witness, true}, {two, 0, false}, {two.With(c.HostOf("c")), witness, false}} {
		a := healthy(c)
		delete(a.gateways, "x/gateway")
		survey := &a.logs["a"].Outlook.Voting
		survey.Voters, survey.Fit = quorum.Seat(scene.voters, witness), survey.Fit&^scene.away
		if s := a.sumUp(c); strings.Contains(s.String(), "Losing a or b stops writes") != scene.warns {
			t.Errorf("%+v:\n%v", scene, s)
		}
	}
}

func TestStatusNamesTheRedoLogsThatWritesWaitFor(t *testing.T) {
	c := cluster.Loopback(everybody, []string{"x"}, 1, 1000)
	for _, scene := range []struct {
		format         format.Version
		slow           []cluster.Process
		reason, remedy string
	}{
		{format.Sixth, []cluster.Process{"a/store-0", "b/store-0", "c/store-0"}, "writes wait for the redo log of a/store-0", "HoldoutWritesSlow"},
		{format.Sixth, []cluster.Process{"a/store-0", "b/store-0"}, "no gateway is in touch", "All that is needed runs"},
		{format.Fifth, []cluster.Process{"a/store-0", "b/store-0", "c/store-0"}, "no gateway is in touch", "All that is needed runs"},
	} {
		c.Format = scene.format
		a := healthy(c)
		a.gateways["x/gateway"].Writable = false
		for _, p := range scene.slow {
			a.stores[p].RedoLagSeconds = 32
		}
		if s := a.sumUp(c); !strings.HasPrefix(s.Reason, scene.reason) || !strings.Contains(s.Remedy, scene.remedy) {
			t.Errorf("%+v:\n%v", scene, s)
		}
	}
}

func TestStatusSaysThatWritesGoOnWithoutAStoresRedoLog(t *testing.T) {
	for want, sites := range map[Health][]string{Degraded: {"a", "b"}, Healthy: everybody} {
		c := cluster.Loopback(sites, []string{"x"}, 1, 1000)
		a := healthy(c)
		a.logs["a"].Voters = sites
		a.logs["a"].Sites["b"] = logapi.SiteStatus{InTouch: true, Whole: true, Stores: map[cluster.Process]logapi.StoreStatus{"b/store-0": {PassedOver: true}}}
		if s := a.sumUp(c); s.Health != want || len(s.Concerns) != 1 || !strings.HasPrefix(s.Concerns[0].Text, "Writes go on without the redo log of b/store-0") {
			t.Errorf("with %d sites:\n%v", len(sites), s)
		}
	}
}

func TestStatusIsNotWritableWhileTheNextWriteWouldWaitForARedoLog(t *testing.T) {
	c := cluster.Loopback([]string{"a", "b"}, []string{"x"}, 1, 1000)
	for name, other := range map[string]func(answers){
		"hangs too": func(a answers) { a.stores["b/store-0"].RedoLagSeconds = 32 },
		"is down": func(a answers) {
			delete(a.stores, "b/store-0")
			a.logs["a"].Sites["b"] = logapi.SiteStatus{InTouch: true}
		},
	} {
		a := healthy(c) // its gateway has no write under way, and so calls itself writable
		a.logs["a"].Voters, a.stores["a/store-0"].RedoLagSeconds = []string{"a", "b"}, 32
		other(a)
		if s := a.sumUp(c); s.Health != NotWritable || !strings.HasPrefix(s.Reason, "writes wait for the redo log of a/store-0") {
			t.Errorf("if the other store %s:\n%v", name, s)
		}
	}
}
