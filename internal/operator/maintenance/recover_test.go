package maintenance

import (
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
	"holdout/internal/voting/recovery"
)

func (f *fakeCluster) plan(t *testing.T, site string) *Recovery {
	t.Helper()
	r, err := planRecovery(t.Context(), f.Client, Choice{Site: site})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestARecoveryGoesOnFromTheFurthestLogThatHasItsData(t *testing.T) {
	simtest.Run(t, testARecoveryGoesOnFromTheFurthestLogThatHasItsData)
}

func testARecoveryGoesOnFromTheFurthestLogThatHasItsData(t *testing.T) {
	f := newFakeCluster(t)
	f.logEndsAt("ash", logpos.Position{Term: 2, Index: 300}, 300)
	f.logEndsAt("chi", logpos.Position{Term: 3, Index: 200}, 200)
	if got := f.plan(t, "").Phrase(); got != "recover from chi" {
		t.Errorf("the latest term must win over the longest log, but the phrase is %q", got)
	}
	if r := f.plan(t, "sea"); r.Phrase() != "recover from sea" || !strings.Contains(r.Warning(), "AT LEAST 100 WRITES WILL BE LOST") {
		t.Errorf("the operator chose sea, which lacks 100 of chi's writes, and is told:\n%s", r.Warning())
	}

	f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
	if got := f.plan(t, "").Phrase(); got != "recover from ash" {
		t.Errorf("chi has no store, but the phrase is %q", got)
	}
	_, err := planRecovery(t.Context(), f.Client, Choice{Site: "chi"})
	wantError(t, err, "no store in touch with chi")

	f.change("ash/log", func(p *fakeProcess) {
		store := p.remains.Stores[storeOf("ash")]
		p.remains.Base, store.Applied.Index = 250, 240
		p.remains.Stores[storeOf("ash")] = store
	})
	if got := f.plan(t, "").Phrase(); got != "recover from sea" {
		t.Errorf("ash's log no longer reaches back to its store, but the phrase is %q", got)
	}
	f.wantNoOrders(t)
}

func TestNoEraIsFoundedWhereTheClockStandsStill(t *testing.T) {
	simtest.Run(t, testNoEraIsFoundedWhereTheClockStandsStill)
}

func testNoEraIsFoundedWhereTheClockStandsStill(t *testing.T) {
	f := newFakeCluster(t)
	f.change("ash/log", func(p *fakeProcess) { p.still = true })
	if got := f.plan(t, "").Phrase(); got != "recover from chi" {
		t.Errorf("chi has all that ash has, and could lead, but the phrase is %q", got)
	}
	_, err := planRecovery(t.Context(), f.Client, Choice{Site: "ash"})
	wantError(t, err, "the clock of ash stands still")

	f.logEndsAt("ash", logpos.Position{Term: 3, Index: 300}, 300) // only the operator may give those up
	_, err = planRecovery(t.Context(), f.Client, Choice{})
	wantError(t, err, "the clock of ash stands still")
	f.change("ash/log", func(p *fakeProcess) { p.still = false })
	if got := f.plan(t, "").Phrase(); got != "recover from ash" {
		t.Errorf("its clock runs again, but the phrase is %q", got)
	}
	f.wantNoOrders(t)
}

func TestTheWarningCountsWritesThatOnlyAWitnessHeardOf(t *testing.T) {
	simtest.Run(t, testTheWarningCountsWritesThatOnlyAWitnessHeardOf)
}

func testTheWarningCountsWritesThatOnlyAWitnessHeardOf(t *testing.T) {
	f := newFakeCluster(t)
	f.setDown(true, "ash/log", "chi/log")
	if text := f.plan(t, "").Warning(); strings.Contains(text, "AT LEAST") || !strings.Contains(text, "WILL BE LOST") {
		t.Errorf("no loss is known, and none can be ruled out, but it says:\n%s", text)
	}
	f.change("nyc/witness", func(p *fakeProcess) { p.marker, p.bulletin.Writes = logpos.Position{Term: 2, Index: 150}, 142 })
	if text := f.plan(t, "").Warning(); !strings.Contains(text, "AT LEAST 42 WRITES WILL BE LOST") {
		t.Errorf("nyc's witness knows of 42 more writes, but it says:\n%s", text)
	}
}

// Sea has helped ash to drop it and chi, with a marker. Its log and chi's still name all three as voters.
func TestTheWarningHeedsTheMarkerOfASite(t *testing.T) {
	simtest.Run(t, testTheWarningHeedsTheMarkerOfASite)
}

func testTheWarningHeedsTheMarkerOfASite(t *testing.T) {
	f := newFakeCluster(t)
	f.setDown(true, "ash/log", "den/witness", "nyc/witness")
	hosts := func(places ...string) (all quorum.HostSet) {
		for _, place := range places {
			all = all.With(f.Cluster.HostOf(place))
		}
		return all
	}
	three := quorum.Seat(hosts("ash", "chi", "sea"), hosts("den", "nyc"))
	for _, log := range []cluster.Process{"chi/log", "sea/log"} {
		f.change(log, func(p *fakeProcess) { p.remains.Bulletin.Voters = three })
	}
	if text := f.plan(t, "").Warning(); !strings.Contains(text, "can be fenced") {
		t.Errorf("two of three voters are a fence, but it says:\n%s", text)
	}
	f.change("sea/log", func(p *fakeProcess) {
		change := protocol.Bulletin{Voters: quorum.Seat(hosts("ash"), hosts("den", "nyc")), Outgoing: three, Tally: protocol.Tally{Writes: 142}}
		p.remains.Skipped = protocol.Skipped{Marker: logpos.Position{Term: 3, Index: 150}, Bulletin: change}
	})
	text := f.plan(t, "").Warning()
	for _, want := range []string{"CANNOT BE FENCED", "AT LEAST 42 WRITES WILL BE LOST", "lacks those entries"} {
		if !strings.Contains(text, want) {
			t.Errorf("it does not say %q:\n%s", want, text)
		}
	}
}

func TestNoRecoveryIsForcedWhileOnlyAGatewayHearsALeader(t *testing.T) {
	simtest.Run(t, testNoRecoveryIsForcedWhileOnlyAGatewayHearsALeader)
}

func testNoRecoveryIsForcedWhileOnlyAGatewayHearsALeader(t *testing.T) {
	f := newFakeCluster(t)
	f.setDown(true, "ash/log", "chi/log")
	planned := f.plan(t, "")
	f.change("den/gateway", func(p *fakeProcess) { p.leader = "ash" })
	_, err := planRecovery(t.Context(), f.Client, Choice{})
	wantError(t, err, "ash leads")
	_, err = planned.Force(t.Context())
	wantError(t, err, "ash leads")
	f.wantNoOrders(t)
}

func TestAPlanForALogThatHasMovedOnChangesNothing(t *testing.T) {
	simtest.Run(t, testAPlanForALogThatHasMovedOnChangesNothing)
}

func testAPlanForALogThatHasMovedOnChangesNothing(t *testing.T) {
	f := newFakeCluster(t)
	r := f.plan(t, "sea")
	f.logEndsAt("sea", logpos.Position{Term: 2, Index: 101}, 101)
	_, err := r.Force(t.Context())
	wantError(t, err, "sea/log has changed")
	f.wantNoOrders(t)
}

func TestEveryGatewayIsFencedBeforeTheFounderIsGivenItsOrder(t *testing.T) {
	simtest.Run(t, testEveryGatewayIsFencedBeforeTheFounderIsGivenItsOrder)
}

func testEveryGatewayIsFencedBeforeTheFounderIsGivenItsOrder(t *testing.T) {
	f := newFakeCluster(t)
	f.setDown(true, "ash/log", "chi/log")
	// Another recovery, ordered by a clock that was a year ahead, got no further than this witness.
	rival := recovery.Era{Number: recovery.NumberAfter(0, time.Now().AddDate(1, 0, 0), 1)}
	f.change("den/witness", func(p *fakeProcess) { p.marker.Term = rival.FirstTerm() })
	if _, err := f.plan(t, "").Force(t.Context()); err != nil {
		t.Fatal(err)
	}
	orders := f.ordersSoFar()
	before := orders[:max(0, slices.Index(orders, "sea/log found"))]
	if slices.Sort(before); !slices.Equal(before, []string{"den/gateway enter-era", "den/witness suspend", "nyc/gateway enter-era", "nyc/witness suspend", "sea/log suspend"}) {
		t.Errorf("the orders were %q", orders)
	}
	for _, p := range []cluster.Process{"sea/log", "sea/store-0", "den/gateway", "nyc/gateway", "den/witness", "nyc/witness"} {
		if era := f.eraOf(p); era != f.eraOf("sea/log") || era <= rival.Number {
			t.Errorf("%s is in era %d and the founder in %d, which must be after %d", p, era, f.eraOf("sea/log"), rival.Number)
		}
	}
	_, err := AbandonRecovery(t.Context(), f.Client)
	wantError(t, err, "cannot be undone")
}

func TestAGatewayHasTheOrderOnlyOnceTheEraHasBegun(t *testing.T) {
	simtest.Run(t, testAGatewayHasTheOrderOnlyOnceTheEraHasBegun)
}

func testAGatewayHasTheOrderOnlyOnceTheEraHasBegun(t *testing.T) {
	f := newFakeCluster(t)
	f.interrupt(t)
	if order := f.layouts["nyc/gateway"].Current().Order; order != "" {
		t.Errorf("a recovery that can still be abandoned has left the order %q", order)
	}
	f.change("den/gateway", func(p *fakeProcess) { p.refuses = "" })
	if _, err := f.plan(t, "sea").Force(t.Context()); err != nil {
		t.Fatal(err)
	}
	for p, live := range f.layouts {
		if live.Current().Order == "" {
			t.Errorf("%s has no order to show", p)
		}
	}
}

// Whoever has seen the order stays out, so freeing that gateway would restore nothing.
func TestARecoveryIsNotAbandonedOnceAGatewayHasItsOrder(t *testing.T) {
	simtest.Run(t, testARecoveryIsNotAbandonedOnceAGatewayHasItsOrder)
}

func testARecoveryIsNotAbandonedOnceAGatewayHasItsOrder(t *testing.T) {
	f := newFakeCluster(t)
	f.interrupt(t)
	begun := f.layouts["nyc/gateway"].Current().Clone()
	begun.Order = "unsigned"
	if err := f.layouts["nyc/gateway"].Adopt(begun); err != nil {
		t.Fatal(err)
	}
	_, err := AbandonRecovery(t.Context(), f.Client)
	wantError(t, err, "has begun, as nyc/gateway shows")
}

// interrupt has a recovery from sea fence nyc's gateway, and fail at den's.
func (f *fakeCluster) interrupt(t *testing.T) {
	t.Helper()
	f.change("den/gateway", func(p *fakeProcess) { p.refuses = string(enterEra) })
	_, err := f.plan(t, "sea").Force(t.Context())
	wantError(t, err, "[den/gateway] could not be fenced")
}

func TestAGatewayThatCannotBeFencedStopsTheRecovery(t *testing.T) {
	simtest.Run(t, testAGatewayThatCannotBeFencedStopsTheRecovery)
}

func testAGatewayThatCannotBeFencedStopsTheRecovery(t *testing.T) {
	f := newFakeCluster(t)
	f.interrupt(t)
	if orders := f.ordersSoFar(); !slices.Equal(orders, []string{"nyc/gateway enter-era"}) {
		t.Errorf("the orders were %q", orders)
	}
}

func TestARecoveryIsAbandonedOnlyOnceEveryLogHasRenouncedIt(t *testing.T) {
	simtest.Run(t, testARecoveryIsAbandonedOnlyOnceEveryLogHasRenouncedIt)
}

func testARecoveryIsAbandonedOnlyOnceEveryLogHasRenouncedIt(t *testing.T) {
	f := newFakeCluster(t)
	f.interrupt(t)
	f.setDown(true, "sea/log")
	_, err := AbandonRecovery(t.Context(), f.Client)
	if wantError(t, err, "[sea/log] may hold the order"); f.eraOf("nyc/gateway") == 0 {
		t.Fatal("the gateway was given back to the old voters all the same")
	}
	era, hosts := f.eraOf("nyc/gateway"), []cluster.Process{"ash/log", "chi/log", "sea/log", "den/witness", "nyc/witness"}
	for _, host := range hosts {
		if f.layouts[host].Abandoned() != 0 {
			t.Errorf("%s was told that the era is void, though a log may begin it", host)
		}
	}
	f.setDown(false, "sea/log")
	freed, err := AbandonRecovery(t.Context(), f.Client)
	if err != nil || !slices.Equal(freed, []cluster.Process{"nyc/gateway"}) || f.eraOf("nyc/gateway") != 0 {
		t.Errorf("it freed %v, and the gateway is in era %d: %v", freed, f.eraOf("nyc/gateway"), err)
	}
	for _, host := range hosts {
		if got := f.layouts[host].Abandoned(); got != era {
			t.Errorf("%s takes era %d for abandoned, not %d", host, got, era)
		}
	}
}

func TestAGatewayThatMissedAnAbandonmentIsFreedThoughASiteHasDied(t *testing.T) {
	simtest.Run(t, testAGatewayThatMissedAnAbandonmentIsFreedThoughASiteHasDied)
}

func testAGatewayThatMissedAnAbandonmentIsFreedThoughASiteHasDied(t *testing.T) {
	f := newFakeCluster(t)
	f.interrupt(t)
	fenced := f.layouts["nyc/gateway"].Current()
	if _, err := AbandonRecovery(t.Context(), f.Client); err != nil {
		t.Fatal(err)
	}
	if err := f.layouts["den/gateway"].Adopt(fenced); err != nil {
		t.Fatal(err)
	}
	f.change("den/gateway", func(p *fakeProcess) { p.refuses = "" })
	f.setDown(true, "sea/log")
	if _, err := AbandonRecovery(t.Context(), f.Client); err != nil || f.eraOf("den/gateway") != 0 {
		t.Fatalf("the gateway is in era %d: %v", f.eraOf("den/gateway"), err)
	}

	// That does not go for the next recovery, however soon it comes.
	f.setDown(false, "sea/log")
	f.interrupt(t)
	f.setDown(true, "sea/log")
	_, err := AbandonRecovery(t.Context(), f.Client)
	wantError(t, err, "[sea/log] may hold the order")
}

func TestARecoveryIsAbandonedThoughEveryGatewayThatItFencedHasDied(t *testing.T) {
	simtest.Run(t, testARecoveryIsAbandonedThoughEveryGatewayThatItFencedHasDied)
}

func testARecoveryIsAbandonedThoughEveryGatewayThatItFencedHasDied(t *testing.T) {
	f := newFakeCluster(t)
	f.interrupt(t)
	era := f.eraOf("nyc/gateway")
	f.layouts["ash/log"].NoteFence(era)
	f.setDown(true, "nyc/gateway", "sea/log")
	_, err := AbandonRecovery(t.Context(), f.Client)
	wantError(t, err, "[sea/log] may hold the order")
	f.setDown(false, "sea/log")
	if _, err := AbandonRecovery(t.Context(), f.Client); err != nil || f.layouts["ash/log"].Abandoned() != era {
		t.Fatalf("the log that heard of era %d takes %d for abandoned: %v", era, f.layouts["ash/log"].Abandoned(), err)
	}
	_, err = AbandonRecovery(t.Context(), f.Client)
	wantError(t, err, "nothing was changed")
}

// A gateway's key is enough to name any era, and what is abandoned is kept for good.
func TestAFalseEraThatIsAbandonedDoesNotBarEveryRecovery(t *testing.T) {
	simtest.Run(t, testAFalseEraThatIsAbandonedDoesNotBarEveryRecovery)
}

func testAFalseEraThatIsAbandonedDoesNotBarEveryRecovery(t *testing.T) {
	f := newFakeCluster(t)
	f.layouts["ash/log"].NoteFence((^logpos.Term(0)).Era())
	_, _ = AbandonRecovery(t.Context(), f.Client)
	f.interrupt(t)
	if _, err := AbandonRecovery(t.Context(), f.Client); err != nil || f.eraOf("nyc/gateway") != 0 {
		t.Fatalf("the gateway is in era %d: %v", f.eraOf("nyc/gateway"), err)
	}
}

// Every true recovery is then numbered among those that are kept in reserve.
func TestTheHighestEraThatCanBeAbandonedLeavesLaterOnesAbandonable(t *testing.T) {
	simtest.Run(t, testTheHighestEraThatCanBeAbandonedLeavesLaterOnesAbandonable)
}

func testTheHighestEraThatCanBeAbandonedLeavesLaterOnesAbandonable(t *testing.T) {
	f := newFakeCluster(t)
	highest := sort.Search(1<<50, func(era int) bool { return !recovery.LeavesNumbers(uint64(era), 0) }) - 1
	f.layouts["ash/log"].NoteFence(uint64(highest))
	for range 3 {
		if _, err := AbandonRecovery(t.Context(), f.Client); err != nil || f.eraOf("nyc/gateway") != 0 {
			t.Fatalf("the gateway is in era %d: %v", f.eraOf("nyc/gateway"), err)
		}
		f.interrupt(t)
	}
}

// A recovery is numbered after any era that a gateway names, and no log knows of that one.
func TestNoRecoveryIsNumberedSoThatItCannotBeAbandoned(t *testing.T) {
	simtest.Run(t, testNoRecoveryIsNumberedSoThatItCannotBeAbandoned)
}

func testNoRecoveryIsNumberedSoThatItCannotBeAbandoned(t *testing.T) {
	f := newFakeCluster(t)
	tooHigh := sort.Search(1<<50, func(era int) bool { return !recovery.LeavesNumbers(uint64(era), 0) })
	gateway := f.layouts["nyc/gateway"]
	if err := gateway.Adopt(gateway.Current().InEra(recovery.Era{Number: uint64(tooHigh)})); err != nil {
		t.Fatal(err)
	}
	_, err := planRecovery(t.Context(), f.Client, Choice{})
	wantError(t, err, "nyc/gateway names era")
	f.wantNoOrders(t)

	f.stop("nyc/gateway")
	f.interruptAtTheOrder(t)
	if _, err := AbandonRecovery(t.Context(), f.Client); err != nil || f.eraOf("den/gateway") != 0 {
		t.Fatalf("the other gateway is in era %d: %v", f.eraOf("den/gateway"), err)
	}
}

func TestNoRecoveryIsForcedWhileOnlyAFollowerHearsALeader(t *testing.T) {
	simtest.Run(t, testNoRecoveryIsForcedWhileOnlyAFollowerHearsALeader)
}

func testNoRecoveryIsForcedWhileOnlyAFollowerHearsALeader(t *testing.T) {
	f := newFakeCluster(t)
	f.setDown(true, "ash/log", "chi/log", "den/gateway", "nyc/gateway")
	f.change("sea/log", func(p *fakeProcess) { p.leader = "chi" })
	_, err := planRecovery(t.Context(), f.Client, Choice{})
	wantError(t, err, "chi leads")
}

// sea led, and was cut off with 50 writes that nobody else got. Its successor acknowledged one.
func TestALossIsNotDeniedByCountingAnotherHistorysWrites(t *testing.T) {
	simtest.Run(t, testALossIsNotDeniedByCountingAnotherHistorysWrites)
}

func testALossIsNotDeniedByCountingAnotherHistorysWrites(t *testing.T) {
	f := newFakeCluster(t)
	f.setDown(true, "ash/log", "chi/log")
	parted := time.Date(2027, 1, 1, 10, 0, 0, 0, time.UTC)
	time.Sleep(time.Until(parted.AddDate(0, 0, 7)))
	f.change("sea/log", func(p *fakeProcess) {
		p.remains.Committed = &protocol.Tally{Writes: 50, Time: uint64(parted.UnixNano())}
		p.remains.Bulletin.Time = uint64(parted.Add(time.Minute).UnixNano())
	})
	for _, writes := range []uint64{51, 120} {
		f.change("nyc/witness", func(p *fakeProcess) { p.marker, p.bulletin.Writes = logpos.Position{Term: 3, Index: 60}, writes })
		if text := f.plan(t, "").Warning(); strings.Contains(text, "No survivor knows of a write") || !strings.Contains(text, "acknowledged after 2027-01-01 10:00:00") {
			t.Errorf("a witness has counted %d writes of a later leader, and it says:\n%s", writes, text)
		}
	}
}

// Two old disks have elected a leader, whose term is the latest. Then the site returned that has what they lost.
func TestARecoveryPassesOverALogThatLacksCommittedWrites(t *testing.T) {
	simtest.Run(t, testARecoveryPassesOverALogThatLacksCommittedWrites)
}

func testARecoveryPassesOverALogThatLacksCommittedWrites(t *testing.T) {
	f := newFakeCluster(t)
	f.logEndsAt("ash", logpos.Position{Term: 900, Index: 400}, 50)
	f.logEndsAt("chi", logpos.Position{Term: 900, Index: 400}, 50)
	f.logEndsAt("sea", logpos.Position{Term: 2, Index: 300}, 300)
	for committed, want := range map[uint64]string{50: "recover from ash", 51: "recover from sea"} {
		f.change("sea/log", func(p *fakeProcess) { p.remains.Committed = &protocol.Tally{Writes: committed} })
		if got := f.plan(t, "").Phrase(); got != want {
			t.Errorf("sea knows %d writes to be committed, and the phrase is %q", committed, got)
		}
	}
	f.logEndsAt("ash", logpos.Position{Term: recovery.Era{Number: 101}.FirstTerm() + 1, Index: 400}, 50)
	f.change("sea/log", func(p *fakeProcess) { p.remains.Committed = &protocol.Tally{Writes: 300} })
	if got := f.plan(t, "").Phrase(); got != "recover from ash" {
		t.Errorf("an earlier recovery gave up sea's writes, but the phrase is %q", got)
	}
}

// The first was ordered from a machine whose clock was ahead. Hosts heed no gateway's word of an era up to that one.
func TestARecoveryIsNumberedAfterOneThatWasAbandoned(t *testing.T) {
	simtest.Run(t, testARecoveryIsNumberedAfterOneThatWasAbandoned)
}

func testARecoveryIsNumberedAfterOneThatWasAbandoned(t *testing.T) {
	f := newFakeCluster(t)
	abandoned := recovery.NumberAfter(0, time.Now().Add(time.Hour), 1)
	if err := f.layouts["nyc/witness"].Abandon(abandoned); err != nil {
		t.Fatal(err)
	}
	if _, err := f.plan(t, "sea").Force(t.Context()); err != nil {
		t.Fatal(err)
	}
	if era := f.eraOf("sea/log"); era <= abandoned {
		t.Errorf("era %d has begun, which passes for abandoned, as all do up to %d", era, abandoned)
	}
}

// The first was ordered from a machine whose clock was ahead. All who were in its era are gone, but one had shown the order.
func TestAnOrderThatIsOnlyRememberedIsOutrankedAndNotAbandoned(t *testing.T) {
	simtest.Run(t, testAnOrderThatIsOnlyRememberedIsOutrankedAndNotAbandoned)
}

func testAnOrderThatIsOnlyRememberedIsOutrankedAndNotAbandoned(t *testing.T) {
	f := newFakeCluster(t)
	ordered := recovery.NumberAfter(0, time.Now().Add(time.Hour), 1)
	f.layouts["nyc/witness"].NoteFence(ordered)
	f.layouts["nyc/witness"].NoteOrder(ordered)
	if _, err := AbandonRecovery(t.Context(), f.Client); err == nil || !strings.Contains(err.Error(), "recover again") {
		t.Errorf("the order stops the old voters whatever is abandoned, but the answer is: %v", err)
	}
	f.layouts["nyc/witness"].NoteOrder(ordered + 10_000) // of which nothing else tells
	if _, err := f.plan(t, "sea").Force(t.Context()); err != nil {
		t.Fatal(err)
	}
	if era := f.eraOf("sea/log"); era <= ordered+10_000 {
		t.Errorf("era %d has begun, which the order of era %d stops", era, ordered+10_000)
	}
}

// The clock is behind the present era, whose terms have leapt some times.
func TestTheShownTermRisesAtARecoveryWhateverTheClock(t *testing.T) {
	simtest.Run(t, testTheShownTermRisesAtARecoveryWhateverTheClock)
}

func testTheShownTermRisesAtARecoveryWhateverTheClock(t *testing.T) {
	f := newFakeCluster(t)
	term := recovery.Era{Number: recovery.NumberAfter(0, time.Now().Add(time.Hour), 1)}.FirstTerm() + 3_000_000
	f.change("nyc/witness", func(p *fakeProcess) { p.marker.Term = term })
	if _, err := f.plan(t, "sea").Force(t.Context()); err != nil {
		t.Fatal(err)
	}
	if first := f.layouts["sea/log"].Current().Era.FirstTerm(); first.Shown() <= term.Shown() {
		t.Errorf("the term that is shown falls from %d to %d", term.Shown(), first.Shown())
	}
}

func TestNoBackupIsAdvisedBesideALogThatHasEveryEntry(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := newFakeCluster(t)
		for base, advised := range map[logpos.Index]bool{1: false, voting.Restored.Index: true, 50: true} {
			f.change("chi/log", func(p *fakeProcess) { p.remains.Base, p.remains.Stores = base, nil })
			_, err := planRecovery(t.Context(), f.Client, Choice{Site: "chi"})
			if wantError(t, err, "no store in touch with chi"); strings.Contains(err.Error(), "restore a backup") != advised {
				t.Errorf("with a log that begins after %d: %v", base, err)
			}
		}
	})
}
