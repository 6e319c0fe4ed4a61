package maintenance

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting/quorum"
)

// addedLately has some places be new, which only some processes know. It gives a client with the file from before.
func (f *fakeCluster) addedLately(t *testing.T, places []string, knowers ...cluster.Process) *adminrpc.Client {
	t.Helper()
	old, current := f.Cluster.Clone(), f.Cluster.Clone()
	old.Sites = slices.DeleteFunc(old.Sites, func(s cluster.Site) bool { return slices.Contains(places, s.Name) })
	old.Entries = slices.DeleteFunc(old.Entries, func(e cluster.Entry) bool { return slices.Contains(places, e.Name) })
	current.Version++
	for _, p := range knowers {
		if err := f.layouts[p].Adopt(current); err != nil {
			t.Fatal(err)
		}
	}
	return f.For(old)
}

func (f *fakeCluster) hosts(places ...string) (set quorum.HostSet) {
	for _, name := range places {
		set = set.With(f.Cluster.HostOf(name))
	}
	return set
}

// chi was added while sea was away. Now ash, chi and den are out of reach.
func TestVotersThatTheClusterFileDoesNotListMustBeNamed(t *testing.T) {
	for name, c := range map[string]struct {
		voters  []string
		knowers []cluster.Process
		needed  string
	}{
		"a witness knows of it":     {[]string{"ash", "chi"}, []cluster.Process{"nyc/witness"}, "ash,chi"},
		"a gateway has its name":    {[]string{"ash", "chi"}, []cluster.Process{"nyc/gateway"}, "ash,chi"},
		"nobody has its name":       {[]string{"ash", "chi"}, nil, "ash,host-2"},
		"it may have a vote by now": {[]string{"ash"}, []cluster.Process{"nyc/gateway"}, "ash,chi"},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			f := newFakeCluster(t)
			f.setDown(true, "ash/log", "chi/log", "den/witness")
			f.change("nyc/witness", func(p *fakeProcess) {
				p.marker, p.bulletin.Voters = logpos.Position{Term: 2, Index: 150}, quorum.Seat(f.hosts(c.voters...), f.hosts("den", "nyc"))
			})
			r, err := planRecovery(t.Context(), f.addedLately(t, []string{"chi"}, c.knowers...), Choice{})
			if err != nil {
				t.Fatal(err)
			}
			wantError(t, r.RefuseIfUnfenced([]string{"ash"}), "`--destroyed "+c.needed+"`")
			if err := r.RefuseIfUnfenced(strings.Split(c.needed, ",")); err != nil {
				t.Error(err)
			}
		}))
	}
}

func TestALogThatOnlyAGatewayKnowsOfIsFound(t *testing.T) {
	simtest.Run(t, testALogThatOnlyAGatewayKnowsOfIsFound)
}

func testALogThatOnlyAGatewayKnowsOfIsFound(t *testing.T) {
	f := newFakeCluster(t)
	f.setDown(true, "ash/log")
	f.logEndsAt("chi", logpos.Position{Term: 2, Index: 300}, 300)
	old := f.addedLately(t, []string{"chi"}, "chi/log", "nyc/gateway")
	if r, err := planRecovery(t.Context(), old, Choice{}); err != nil || r.Phrase() != "recover from chi" {
		t.Fatalf("chi has the most writes, and is passed over: %v", err)
	}
	f.change("chi/log", func(p *fakeProcess) { p.leader = "ash" })
	_, err := planRecovery(t.Context(), old, Choice{})
	wantError(t, err, "ash leads")
}

func TestAnEntryPointThatNoLogKnowsOfIsAskedToo(t *testing.T) {
	simtest.Run(t, testAnEntryPointThatNoLogKnowsOfIsAskedToo)
}

func testAnEntryPointThatNoLogKnowsOfIsAskedToo(t *testing.T) {
	f := newFakeCluster(t)
	f.setDown(true, "ash/log", "chi/log")
	f.change("den/witness", func(p *fakeProcess) { p.marker, p.bulletin.Writes = logpos.Position{Term: 2, Index: 150}, 142 })
	old := f.addedLately(t, []string{"den"}, "nyc/gateway")
	r, err := planRecovery(t.Context(), old, Choice{})
	if err != nil || !strings.Contains(r.Warning(), "AT LEAST 42 WRITES") {
		t.Fatalf("it does not tell of the 42 writes that den's witness knows of: %v", err)
	}
	f.change("den/gateway", func(p *fakeProcess) { p.leader = "ash" })
	_, err = r.Force(t.Context())
	wantError(t, err, "ash leads")
	_, err = planRecovery(t.Context(), old, Choice{})
	wantError(t, err, "ash leads")
}

func TestAProcessThatAnswersAtAllIsNotTakenForDead(t *testing.T) {
	for name, spoil := range map[string]func(*fakeProcess){
		"it has other users":     func(p *fakeProcess) { p.answers = http.StatusUnauthorized },
		"it is busy":             func(p *fakeProcess) { p.answers = http.StatusTooManyRequests },
		"it cannot read its log": func(p *fakeProcess) { p.refuses = "survey" },
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			f := newFakeCluster(t)
			f.logEndsAt("chi", logpos.Position{Term: 2, Index: 300}, 300)
			f.change("chi/log", spoil)
			for _, choice := range []Choice{{}, {Site: "sea"}, {Destroyed: []string{"chi"}}} {
				_, err := planRecovery(t.Context(), f.Client, choice)
				wantError(t, err, "chi/log runs, but does not say what it has")
			}
			f.stop("chi/log")
			f.plan(t, "")
		}))
	}
}

func TestOnlyTheOperatorCanDismissAStrangerAtAnAddress(t *testing.T) {
	simtest.Run(t, testOnlyTheOperatorCanDismissAStrangerAtAnAddress)
}

func testOnlyTheOperatorCanDismissAStrangerAtAnAddress(t *testing.T) {
	f := newFakeCluster(t)
	file := f.Cluster.Clone()
	file.Sites[0].Log.Admin = file.Sites[1].Log.Admin
	_, err := planRecovery(t.Context(), f.For(file), Choice{})
	wantError(t, err, "ash/log may run")
	if _, err := planRecovery(t.Context(), f.For(file), Choice{Destroyed: []string{"ash"}}); err != nil {
		t.Error(err)
	}
}

func TestARecoveryIsNotAbandonedBesideAProcessThatDeniesTheLogin(t *testing.T) {
	simtest.Run(t, testARecoveryIsNotAbandonedBesideAProcessThatDeniesTheLogin)
}

func testARecoveryIsNotAbandonedBesideAProcessThatDeniesTheLogin(t *testing.T) {
	f := newFakeCluster(t)
	f.interrupt(t)
	f.change("den/witness", func(p *fakeProcess) { p.answers = http.StatusUnauthorized })
	_, err := AbandonRecovery(t.Context(), f.Client)
	wantError(t, err, "den/witness runs, and may know")
}
