package maintenance

import (
	"errors"
	"strings"
	"testing"
	"time"

	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
)

// chi has lost only its log, and its store has 50 writes that no log has.
func newClusterWithAStoreAhead(t *testing.T) *fakeCluster {
	f := newFakeCluster(t)
	f.storeAt(0, 200, 200, 150)
	f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
	return f
}

func TestALogThatFallsSilentHidesNoOtherSurvivor(t *testing.T) {
	simtest.Run(t, testALogThatFallsSilentHidesNoOtherSurvivor)
}

func testALogThatFallsSilentHidesNoOtherSurvivor(t *testing.T) {
	f := newClusterWithAStoreAhead(t)
	f.change("nyc/witness", func(p *fakeProcess) { p.marker, p.bulletin.Writes = logpos.Position{Term: 2, Index: 210}, 153 })
	f.change("sea/log", func(p *fakeProcess) { p.hangsOn, p.thenDies = "survey", true })
	r := f.plan(t, "")
	if text := r.Warning(); r.era.End.Index != 200 || !strings.Contains(text, "AT LEAST 3 WRITES") || !strings.Contains(text, "not counted: [sea/log]") {
		t.Errorf("it would go on from %v, and says:\n%s", r.era.End, text)
	}
}

func TestAStoreThatHangsIsNotPassedOver(t *testing.T) {
	simtest.Run(t, testAStoreThatHangsIsNotPassedOver)
}

func testAStoreThatHangsIsNotPassedOver(t *testing.T) {
	f := newClusterWithAStoreAhead(t)
	f.change("chi/store-0", func(p *fakeProcess) { p.hangsOn = "remains" })
	_, err := planRecovery(t.Context(), f.Client, Choice{})
	wantError(t, err, "chi/store-0 runs, but does not say what it has")

	f.setDown(true, "chi/store-0")
	if r := f.plan(t, ""); r.era.End.Index != 100 {
		t.Errorf("once that store is stopped, it would go on from %v", r.era.End)
	}
}

// The store of chi has moved to another machine. Neither the operator's file nor any log knows where.
func TestAStoreThatTheClusterFileDoesNotListIsFound(t *testing.T) {
	simtest.Run(t, testAStoreThatTheClusterFileDoesNotListIsFound)
}

func testAStoreThatTheClusterFileDoesNotListIsFound(t *testing.T) {
	f := newClusterWithAStoreAhead(t)
	current := f.Cluster.Clone()
	current.Version++
	if err := errors.Join(f.layouts["chi/store-0"].Adopt(current), f.layouts["nyc/witness"].Adopt(current)); err != nil {
		t.Fatal(err)
	}
	old := f.Cluster.Clone()
	old.Sites[1].Stores[0].Admin = old.Sites[0].Log.Admin // where another process answers now
	r, err := planRecovery(t.Context(), f.For(old), Choice{})
	if err != nil {
		t.Fatal(err)
	}
	if r.era.End.Index != 200 || r.layout.Version != current.Version {
		t.Errorf("it would go on from %v in layout %d, and says:\n%s", r.era.End, r.layout.Version, r.Warning())
	}
}

func TestOnlyTheOperatorChoosesBetweenTwoClusters(t *testing.T) {
	simtest.Run(t, testOnlyTheOperatorChoosesBetweenTwoClusters)
}

func testOnlyTheOperatorChoosesBetweenTwoClusters(t *testing.T) {
	f := newFakeCluster(t)
	f.logEndsAt("ash", logpos.Position{Term: 2, Index: 300, Mark: 7}, 300)
	f.change("ash/log", func(p *fakeProcess) { p.origin = logpos.Position{Term: 2, Index: 2, Mark: 7} })
	f.change("sea/log", func(p *fakeProcess) { p.origin = logpos.Position{Term: 2, Index: 2, Mark: 8} })
	_, err := planRecovery(t.Context(), f.Client, Choice{})
	wantError(t, err, "ash/log, with 300 writes, and sea/log, with 100, were never one cluster")
	f.plan(t, "sea")
}

func TestAPreviousDatabaseThatIsStillBeingReadIsNotPassedOver(t *testing.T) {
	simtest.Run(t, testAPreviousDatabaseThatIsStillBeingReadIsNotPassedOver)
}

func testAPreviousDatabaseThatIsStillBeingReadIsNotPassedOver(t *testing.T) {
	f := newClusterWithAStoreAhead(t)
	f.change("chi/store-0", func(p *fakeProcess) { p.holds.Unverified = true })
	_, err := planRecovery(t.Context(), f.Client, Choice{})
	wantError(t, err, "the previous database of chi/store-0 is further along")
	f.plan(t, "ash")
	f.logEndsAt("ash", logpos.Position{Term: 2, Index: 300}, 300)
	f.plan(t, "")
}

// ash leads out of the operator's reach, and only the gateway of nyc knows.
func TestASlowGatewayIsNotTakenToKnowOfNoLeader(t *testing.T) {
	for want, slow := range map[string]func(*fakeProcess){
		"ash leads":   func(p *fakeProcess) { p.leader, p.delay = "ash", 1100*time.Millisecond },
		"nyc/gateway": func(p *fakeProcess) { p.leader, p.hangsOn = "ash", "/status" },
	} {
		t.Run(want, simtest.Subtest(func(t *testing.T) {
			f := newFakeCluster(t)
			f.setDown(true, "ash/log", "ash/store-0")
			planned := f.plan(t, "")
			f.change("nyc/gateway", slow)
			_, err := planRecovery(t.Context(), f.Client, Choice{})
			wantError(t, err, want)
			_, err = planned.Force(t.Context())
			wantError(t, err, want)
			f.wantNoOrders(t)
		}))
	}
}
