package maintenance

import (
	"slices"
	"strings"
	"testing"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
)

var fakeVoters = []cluster.Process{"ash/log", "chi/log", "den/witness", "nyc/witness", "sea/log"}

func (f *fakeCluster) wantSuspended(t *testing.T, want ...cluster.Process) {
	t.Helper()
	got := slices.DeleteFunc(f.Cluster.Processes(), func(p cluster.Process) bool { return f.layouts[p].Suspended() == 0 })
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Fatalf("%v are suspended, want %v", got, want)
	}
}

// interruptAtTheOrder has a recovery from sea put up its whole fence, and get no further.
func (f *fakeCluster) interruptAtTheOrder(t *testing.T) {
	t.Helper()
	f.change("sea/log", func(p *fakeProcess) { p.refuses = string(logapi.Found) })
	_, err := f.plan(t, "sea").Force(t.Context())
	wantError(t, err, "has not begun the era")
	f.change("sea/log", func(p *fakeProcess) { p.refuses = "" })
}

func TestVotersStaySuspendedUntilARecoveryIsAbandonedOrFinished(t *testing.T) {
	simtest.Run(t, testVotersStaySuspendedUntilARecoveryIsAbandonedOrFinished)
}

func testVotersStaySuspendedUntilARecoveryIsAbandonedOrFinished(t *testing.T) {
	f := newFakeCluster(t)
	f.setDown(true, "den/gateway", "nyc/gateway") // so that only the voters know of it
	f.interruptAtTheOrder(t)
	f.setDown(true, "sea/log")
	_, err := AbandonRecovery(t.Context(), f.Client)
	wantError(t, err, "[sea/log] may hold the order")
	f.wantSuspended(t, fakeVoters...)

	f.setDown(false, "sea/log")
	if _, err := AbandonRecovery(t.Context(), f.Client); err != nil {
		t.Fatal(err)
	}
	f.wantSuspended(t)

	f.interruptAtTheOrder(t)
	f.wantSuspended(t, fakeVoters...)
	f.setDown(false, "nyc/gateway")
	if _, err := f.plan(t, "chi").Force(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.wantSuspended(t)
}

func TestARecoveryThatALeaderStopsNamesTheUnfinishedOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := newFakeCluster(t)
		f.setDown(true, "den/gateway", "nyc/gateway")
		f.interruptAtTheOrder(t)
		f.setDown(false, "den/gateway", "nyc/gateway")
		f.change("ash/log", func(*fakeProcess) { f.leader = "ash" })
		_, err := planRecovery(t.Context(), f.Client, Choice{})
		wantError(t, err, "give that up with --abandon")
	})
}

// The operator's file names no format, as one that is written by hand need not.
func TestAVoterThatCannotBeFencedStopsTheRecovery(t *testing.T) {
	simtest.Run(t, testAVoterThatCannotBeFencedStopsTheRecovery)
}

func testAVoterThatCannotBeFencedStopsTheRecovery(t *testing.T) {
	f := newFakeCluster(t)
	f.change("den/witness", func(p *fakeProcess) { p.refuses = string(suspend) })
	file := f.Cluster.Clone()
	file.Format = format.Oldest
	r, err := planRecovery(t.Context(), f.For(file), Choice{Site: "sea"})
	if err == nil {
		_, err = r.Force(t.Context())
	}
	if wantError(t, err, "den/witness could not be fenced"); slices.Contains(f.ordersSoFar(), "sea/log found") {
		t.Error("sea was given the order all the same")
	}
}

func TestVouchingForAFounderDoesNotDenyTheLoss(t *testing.T) {
	if text := (Doubt{{process: "chi/log", founds: true}}).Warning(); strings.Contains(text, "nothing is lost") || !strings.Contains(text, "IS GIVEN UP") {
		t.Errorf("it says:\n%s", text)
	}
}

// ash founds an era while sea is down, and is then lost with chi. The witnesses are in a later era than any log that is left.
func TestWitnessesOfALostEraAreFencedByTheNextRecovery(t *testing.T) {
	simtest.Run(t, testWitnessesOfALostEraAreFencedByTheNextRecovery)
}

func testWitnessesOfALostEraAreFencedByTheNextRecovery(t *testing.T) {
	f := newFakeCluster(t)
	f.setDown(true, "sea/log", "sea/store-0")
	if _, err := f.plan(t, "ash").Force(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.setDown(true, "ash/log", "chi/log")
	f.setDown(false, "sea/log", "sea/store-0")
	f.change("ash/log", func(*fakeProcess) { f.leader = "" })
	f.interruptAtTheOrder(t)
	f.wantSuspended(t, "den/witness", "nyc/witness", "sea/log")
	if _, err := f.plan(t, "sea").Force(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.wantSuspended(t)
}

// The first command gets no further than the gateways, and the old voters then elect a leader.
func TestARecoveryCanBeFinishedBesideALeaderThatItsFenceKeepsFromWriting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := newFakeCluster(t)
		f.change("den/gateway", func(p *fakeProcess) { p.refuses = string(enterEra) })
		_, err := f.plan(t, "sea").Force(t.Context())
		wantError(t, err, "could not be fenced")
		f.change("den/gateway", func(p *fakeProcess) { p.refuses = "" })

		f.change("ash/log", func(p *fakeProcess) { f.leader, p.refusal = "ash", "its disk is full" })
		_, err = planRecovery(t.Context(), f.Client, Choice{Site: "sea"})
		wantError(t, err, "ash leads")

		f.change("ash/log", func(p *fakeProcess) { p.refusal = logapi.MissedRecovery })
		agreed := f.plan(t, "sea")
		f.change("ash/log", func(p *fakeProcess) { p.refusal = "" })
		_, err = agreed.Force(t.Context())
		wantError(t, err, "ash leads")
		f.wantSuspended(t)

		f.change("ash/log", func(p *fakeProcess) { p.refusal = logapi.MissedRecovery })
		_, err = f.plan(t, "sea").Force(t.Context())
		if wantError(t, err, "run this again"); slices.Contains(f.ordersSoFar(), "sea/log found") {
			t.Error("sea was given an order while its log could still grow")
		}
		f.wantSuspended(t, fakeVoters...)

		f.change("ash/log", func(*fakeProcess) { f.leader = "" })
		if _, err := f.plan(t, "sea").Force(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}

// The leader has not restarted, so it does not heed the fence. Its followers do, and confirm nothing.
func TestARecoveryCanBeFinishedBesideALeaderThatMissedTheFence(t *testing.T) {
	const noQuorum = "no quorum of the voters has confirmed that ash still leads"
	fenced := gatewayapi.Status{Era: 1}
	for name, c := range map[string]struct {
		refusal, unconfirmed string
		den, nyc             gatewayapi.Status
		want                 string
		suspended            []cluster.Process
	}{
		"every gateway is fenced":         {noQuorum, noQuorum, fenced, fenced, "run this again to finish", fakeVoters},
		"one gateway is fenced":           {noQuorum, noQuorum, fenced, gatewayapi.Status{Leader: "ash"}, "run this again to finish", fakeVoters},
		"no gateway is fenced":            {refusal: noQuorum, unconfirmed: noQuorum, want: "ash leads"},
		"a gateway takes writes":          {noQuorum, noQuorum, fenced, gatewayapi.Status{Leader: "ash", Writable: true}, "ash leads", nil},
		"a gateway hears another leader":  {noQuorum, noQuorum, fenced, gatewayapi.Status{Leader: "sea"}, "leads, so there is nothing", nil},
		"the leader has only a full disk": {"its disk is full", "", fenced, fenced, "ash leads", nil},
		"the leader could write":          {"", "", fenced, fenced, "--abandon", nil},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			f := newFakeCluster(t)
			f.change("ash/log", func(p *fakeProcess) { f.leader, p.refusal, p.unconfirmed = "ash", c.refusal, c.unconfirmed })
			f.change("den/gateway", func(p *fakeProcess) { p.says = &c.den })
			f.change("nyc/gateway", func(p *fakeProcess) { p.says = &c.nyc })
			r, err := planRecovery(t.Context(), f.Client, Choice{Site: "ash"})
			if err == nil {
				_, err = r.Force(t.Context())
			}
			if wantError(t, err, c.want); slices.Contains(f.ordersSoFar(), "ash/log found") {
				t.Error("ash was given an order while it led")
			}
			f.wantSuspended(t, c.suspended...)
		}))
	}
}
