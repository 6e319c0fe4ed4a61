package maintenance

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/recovery"
)

// storeAt has a store of chi hold its partitions as of an index of term 2.
func (f *fakeCluster) storeAt(n int, index, floor logpos.Index, writes uint64) {
	p := cluster.StoreAt("chi", n)
	f.change(p, func(fake *fakeProcess) {
		fake.holds = &storeapi.RecoveryInventory{At: backupfile.Moment{Term: 2, Index: index, Writes: writes}, Floor: floor, Partitions: f.Cluster.PartitionsOf(p)}
	})
}

// Every log ends at 100, after 100 writes. The stores of chi have gone on, to 200 and beyond.
func TestARecoveryGoesOnFromStoresThatNoLogLeadsUpTo(t *testing.T) {
	for name, c := range map[string]struct {
		index, floor logpos.Index    // of the second store; the first is at 200, after 150 writes
		past         [2]logpos.Index // its checkpoint, and how far that leads
		writes       uint64
		tornHold     bool
		logDown      bool
		choice       Choice
		end          logpos.Index // zero if it must refuse
		says         string
	}{
		"at one position":          {index: 200, floor: 200, writes: 150, end: 200, says: "Every write that they have is kept"},
		"idle entries apart":       {index: 230, floor: 230, writes: 150, end: 230, says: "Every write that they have is kept"},
		"writes apart, in reach":   {index: 230, floor: 190, writes: 157, end: 200, says: "the last 7 writes"},
		"an expiry apart":          {index: 230, floor: 230, writes: 150, tornHold: true, end: 230, says: "In 1 accounts"},
		"writes apart":             {index: 230, floor: 230, writes: 157, says: "7 writes apart"},
		"writes apart, by name":    {index: 230, floor: 230, writes: 157, choice: Choice{Site: "chi"}, says: "cannot go back to one position"},
		"crashed apart":            {index: 230, floor: 230, past: [2]logpos.Index{120, 230}, writes: 157, end: 200, says: "the last 7 writes"},
		"a checkpoint too late":    {index: 230, floor: 230, past: [2]logpos.Index{201, 230}, writes: 157, says: "7 writes apart"},
		"a redo log with a gap":    {index: 230, floor: 230, past: [2]logpos.Index{120, 199}, writes: 157, says: "7 writes apart"},
		"their log is not started": {index: 200, floor: 200, writes: 150, logDown: true, says: "start chi/log"},
		"given up by name":         {index: 200, floor: 200, writes: 150, choice: Choice{Site: "ash"}, end: 100, says: "THE STORES OF chi HAVE A WHOLE COPY"},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			f := newFakeClusterOf(t, 2)
			f.storeAt(0, 200, 200, 150)
			f.storeAt(1, c.index, c.floor, c.writes)
			f.change("chi/log", func(p *fakeProcess) { p.remains.Stores, p.down = nil, c.logDown })
			f.change("chi/store-1", func(p *fakeProcess) {
				p.tornHold = c.tornHold
				p.holds.Past = []storeapi.RecoverableRange{{From: c.past[0], Through: backupfile.Moment{Term: 2, Index: c.past[1]}, Partitions: p.holds.Partitions}}
			})
			r, err := planRecovery(t.Context(), f.Client, c.choice)
			if f.wantNoOrders(t); c.end == 0 {
				wantError(t, err, c.says)
				return
			} else if err != nil {
				t.Fatal(err)
			}
			if text := r.Warning(); r.era.End.Index != c.end || !strings.Contains(text, c.says) || !strings.Contains(text, "chi/store-1") {
				t.Fatalf("it would go on from %v, and says:\n%s", r.era.End, text)
			}
			if c.choice.Site == "ash" {
				return
			}
			if _, err := r.Force(t.Context()); err != nil {
				t.Fatal(err)
			}
			if era := f.layouts["chi/log"].Current().Era; era.Keeps(r.era.End) == c.tornHold {
				t.Errorf("a store that is really at %v must be kept just if the state is that position's; the era is %+v", r.era.End, era)
			}
			orders := f.ordersSoFar()
			before := orders[:max(0, slices.Index(orders, "chi/log found-on-stores"))]
			if !slices.Contains(before, "chi/store-0 align") || !slices.Contains(before, "chi/store-1 align") {
				t.Errorf("the orders were %q", orders)
			}
		}))
	}
}

// The stores have the same writes, but one has the postings of three more expiries.
func TestStoresThatDifferInPostingsGoBackOrTheLossIsNamed(t *testing.T) {
	for floor, end := range map[logpos.Index]logpos.Index{190: 200, 230: 230} {
		t.Run(fmt.Sprint(floor), simtest.Subtest(func(t *testing.T) {
			f := newFakeClusterOf(t, 2)
			f.storeAt(0, 200, 200, 150)
			f.storeAt(1, 230, floor, 150)
			f.change("chi/store-1", func(p *fakeProcess) { p.holds.At.Postings = 3 })
			f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
			r, err := planRecovery(t.Context(), f.Client, Choice{})
			if err != nil {
				t.Fatal(err)
			}
			if text := r.Warning(); r.era.End.Index != end || strings.Contains(text, "\n3 postings") != (end == 230) || r.copy.pieced() != (end == 230) {
				t.Errorf("with a store that can go back to %d, it would go on from %v, and says:\n%s", floor, r.era.End, text)
			}
		}))
	}
}

// The stores had flushed up to 200. Their redo logs go further.
func TestARecoveryKeepsWhatEveryRedoLogHas(t *testing.T) {
	simtest.Run(t, testARecoveryKeepsWhatEveryRedoLogHas)
}

func testARecoveryKeepsWhatEveryRedoLogHas(t *testing.T) {
	f := newFakeClusterOf(t, 2)
	for n, end := range []backupfile.Moment{{Term: 2, Index: 240, Writes: 170}, {Term: 2, Index: 250, Writes: 174}} {
		f.storeAt(n, 200, 200, 150)
		f.change(cluster.StoreAt("chi", n), func(p *fakeProcess) {
			p.holds.Past = []storeapi.RecoverableRange{{From: 120, Through: end, Partitions: p.holds.Partitions}}
		})
	}
	f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
	r, err := planRecovery(t.Context(), f.Client, Choice{})
	if err != nil {
		t.Fatal(err)
	}
	if text := r.Warning(); r.era.End.Index != 240 || !strings.Contains(text, "the last 4 writes") {
		t.Fatalf("it would go on from %v, and says:\n%s", r.era.End, text)
	}
}

// The old log has all that the stores had flushed. It ends at 100, after 100 writes.
func TestAnOldLogIsNotPreferredToWhatTheStoresRedoLogsHave(t *testing.T) {
	for name, c := range map[string]struct {
		from, through logpos.Index // of the second store's past; the first one's is from 50 to 130
		end           logpos.Index
	}{
		"both have more":        {50, 120, 120},
		"only one has more":     {50, 98, 100},
		"no position in common": {20, 30, 100},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			f := newFakeClusterOf(t, 2)
			f.setDown(true, "ash/log", "sea/log")
			f.storeAt(0, 95, 95, 95)
			f.storeAt(1, 40, 40, 40)
			f.pastOf("chi/store-0", 50, 130)
			f.pastOf("chi/store-1", c.from, c.through)
			if r := f.plan(t, ""); r.era.End.Index != c.end || (r.copy == nil) != (c.end == 100) {
				t.Fatalf("it would go on from %v, and says:\n%s", r.era.End, r.Warning())
			}
		}))
	}
}

// pastOf has a store reach some indexes of term 2, each of which is one write.
func (f *fakeCluster) pastOf(name cluster.Process, from, through logpos.Index) {
	f.change(name, func(p *fakeProcess) {
		p.holds.Past = []storeapi.RecoverableRange{{From: from, Through: backupfile.Moment{Term: 2, Index: through, Writes: uint64(through)}, Partitions: p.holds.Partitions}}
	})
}

// redoLogsAhead has the stores of chi flush more than those of ash, which have more in their redo logs.
func (f *fakeCluster) redoLogsAhead() {
	for site, at := range map[string][2]logpos.Index{"chi": {200, 210}, "ash": {190, 260}} {
		for _, name := range f.Cluster.Stores(site) {
			f.change(name, func(p *fakeProcess) {
				p.holds = &storeapi.RecoveryInventory{At: backupfile.Moment{Term: 2, Index: at[0], Writes: uint64(at[0])}, Floor: at[0], Partitions: f.Cluster.PartitionsOf(name)}
			})
			f.pastOf(name, 150, at[1])
		}
		f.change(cluster.LogAt(site), func(p *fakeProcess) { p.remains.Stores = nil })
	}
}

func TestOfTwoSitesStoresThoseThatComeFurtherAreChosen(t *testing.T) {
	simtest.Run(t, testOfTwoSitesStoresThoseThatComeFurtherAreChosen)
}

func testOfTwoSitesStoresThoseThatComeFurtherAreChosen(t *testing.T) {
	f := newFakeClusterOf(t, 2)
	f.redoLogsAhead()
	if r := f.plan(t, ""); r.era.End.Index != 260 || r.Phrase() != "recover from ash" {
		t.Fatalf("it would go on from %v, and says:\n%s", r.era.End, r.Warning())
	}
}

func TestStoresOfTwoHistoriesAreNotPutTogether(t *testing.T) {
	for name, spoil := range map[string]func(*storeapi.RecoveryInventory){
		"another backup":            func(r *storeapi.RecoveryInventory) { r.Origin = "tuesday" },
		"another backup, and later": func(r *storeapi.RecoveryInventory) { r.Origin, r.At.Index, r.At.Writes = "tuesday", 230, 157 },
		"more writes at one index":  func(r *storeapi.RecoveryInventory) { r.At.Writes++ },
		"fewer writes at one index": func(r *storeapi.RecoveryInventory) { r.At.Writes-- },
		"another leader, and later": func(r *storeapi.RecoveryInventory) { r.At.Mark, r.At.Index, r.Floor = 7, 230, 230 },
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			f := newFakeClusterOf(t, 2)
			f.storeAt(0, 200, 200, 150)
			f.storeAt(1, 200, 200, 150)
			f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
			f.change("chi/store-1", func(p *fakeProcess) { spoil(p.holds) })
			_, err := planRecovery(t.Context(), f.Client, Choice{Site: "chi"})
			wantError(t, err, "different histories")
		}))
	}
}

// The log is only out of touch with its stores, and has more than they.
func TestStoresAreNotPreferredToALogThatLeadsUpToThem(t *testing.T) {
	simtest.Run(t, testStoresAreNotPreferredToALogThatLeadsUpToThem)
}

func testStoresAreNotPreferredToALogThatLeadsUpToThem(t *testing.T) {
	f := newFakeClusterOf(t, 2)
	f.setDown(true, "ash/log", "sea/log")
	f.storeAt(0, 90, 90, 90)
	f.storeAt(1, 90, 90, 90)
	f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
	_, err := planRecovery(t.Context(), f.Client, Choice{})
	wantError(t, err, "no store in touch with chi")
}

// The second store may have left the first one's history, and taken as many writes of its own. Going back shows that, and so does its lineage.
func TestStoresOfTwoTermsGoBackToOnePosition(t *testing.T) {
	for floor, end := range map[logpos.Index]logpos.Index{190: 200, 230: 230} { // one that cannot go back is still of use
		t.Run(fmt.Sprint(floor), simtest.Subtest(func(t *testing.T) {
			f := newFakeClusterOf(t, 2)
			f.storeAt(0, 200, 200, 150)
			f.storeAt(1, 230, floor, 150)
			f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
			f.change("chi/store-1", func(p *fakeProcess) { p.holds.At.Term = 5000 })
			if floor > 200 {
				f.lineageOf("chi/store-1", logpos.Position{Term: 2, Index: 210})
			}
			r, err := planRecovery(t.Context(), f.Client, Choice{Site: "chi"})
			if err != nil {
				t.Fatal(err)
			}
			if r.era.End.Index != end {
				t.Errorf("with a window from %d, it would go on from %v", floor, r.era.End)
			}
		}))
	}
}

// The histories parted after 140 writes, and each has taken ten more. Neither store can go back.
func TestStoresOfTwoHistoriesThatCannotGoBack(t *testing.T) {
	simtest.Run(t, testStoresOfTwoHistoriesThatCannotGoBack)
}

func testStoresOfTwoHistoriesThatCannotGoBack(t *testing.T) {
	f := newFakeClusterOf(t, 2)
	f.storeAt(0, 200, 200, 150)
	f.storeAt(1, 230, 230, 150)
	f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
	f.change("chi/store-1", func(p *fakeProcess) { p.holds.At.Term = 5000 })
	for _, lineage := range [][]logpos.Position{nil, {{Term: 2, Index: 190}}, {{Term: 2, Index: 210, Mark: 7}}} {
		f.lineageOf("chi/store-1", lineage...)
		for _, choice := range []Choice{{}, {Site: "chi"}} {
			_, err := planRecovery(t.Context(), f.Client, choice)
			if wantError(t, err, "nothing proves that they share one history"); strings.Contains(err.Error(), "add `--from chi`") {
				t.Errorf("it advises what would join them: %v", err)
			}
		}
	}
}

func (f *fakeCluster) lineageOf(name cluster.Process, ends ...logpos.Position) {
	f.change(name, func(p *fakeProcess) { p.holds.Lineage = ends })
}

// The second store was rebuilt in its present term, so it has no lineage.
func TestAStoreOfAnotherSiteCanProveOneHistory(t *testing.T) {
	simtest.Run(t, testAStoreOfAnotherSiteCanProveOneHistory)
}

func testAStoreOfAnotherSiteCanProveOneHistory(t *testing.T) {
	f := newFakeClusterOf(t, 2)
	f.storeAt(0, 200, 200, 150)
	f.storeAt(1, 230, 230, 150)
	f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
	f.change("chi/store-1", func(p *fakeProcess) { p.holds.At.Term = 5000 })
	f.change("ash/store-0", func(p *fakeProcess) {
		p.holds = &storeapi.RecoveryInventory{At: backupfile.Moment{Term: 5000, Index: 235, Writes: 150}, Lineage: []logpos.Position{{Term: 2, Index: 210}}}
	})
	if r := f.plan(t, ""); r.era.End.Index != 230 {
		t.Errorf("it would go on from %v", r.era.End)
	}
}

func TestFewerWritesOfAnotherLeaderOfTheTermAreLost(t *testing.T) {
	end := logpos.Position{Term: 2, Index: 200, Mark: 7}
	other := trace{at: logpos.Position{Term: 2, Index: 190, Mark: 8}, Bulletin: protocol.Bulletin{Tally: protocol.Tally{Writes: 140}}}
	if !lacks(recovery.Era{}.SuccessorAt(1, end), protocol.Tally{Writes: 150}, other) {
		t.Error("they pass for the first of the era's own")
	}
}

// The stores of ash have flushed less than those of chi, but come further by their redo logs.
func TestStoresThatComeFurtherAreNotPassedOverInSilence(t *testing.T) {
	simtest.Run(t, testStoresThatComeFurtherAreNotPassedOverInSilence)
}

func testStoresThatComeFurtherAreNotPassedOverInSilence(t *testing.T) {
	f := newFakeClusterOf(t, 2)
	f.redoLogsAhead()
	f.setDown(true, "ash/log")
	_, err := planRecovery(t.Context(), f.Client, Choice{})
	wantError(t, err, "start ash/log")
	if r := f.plan(t, "chi"); r.era.End.Index != 210 || !strings.Contains(r.Warning(), "THE STORES OF ash HAVE A WHOLE COPY") {
		t.Errorf("it would go on from %v, and says:\n%s", r.era.End, r.Warning())
	}
	f.pastOf("ash/store-1", 150, 205)
	if r := f.plan(t, ""); r.era.End.Index != 210 {
		t.Errorf("only one store of ash comes further, and it would go on from %v", r.era.End)
	}
}

// The log ends at 100, and has not heard from its stores yet. Only one of them has more.
func TestALogIsNotSetAsideForStoresThatComeLessFar(t *testing.T) {
	simtest.Run(t, testALogIsNotSetAsideForStoresThatComeLessFar)
}

func testALogIsNotSetAsideForStoresThatComeLessFar(t *testing.T) {
	f := newFakeClusterOf(t, 2)
	f.setDown(true, "ash/log", "sea/log")
	f.storeAt(0, 95, 95, 95)
	f.storeAt(1, 40, 40, 40)
	f.pastOf("chi/store-0", 50, 130)
	f.pastOf("chi/store-1", 30, 98)
	f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
	_, err := planRecovery(t.Context(), f.Client, Choice{})
	wantError(t, err, "no store in touch with chi")
	f.pastOf("chi/store-1", 30, 120)
	if r := f.plan(t, ""); r.era.End.Index != 120 {
		t.Errorf("both have more, and it would go on from %v", r.era.End)
	}
}

// The log of chi has just started. Its stores run, and it leads up to them.
func TestALogThatHasYetToHearItsStoresIsNotPassedOver(t *testing.T) {
	simtest.Run(t, testALogThatHasYetToHearItsStoresIsNotPassedOver)
}

func testALogThatHasYetToHearItsStoresIsNotPassedOver(t *testing.T) {
	f := newFakeClusterOf(t, 2)
	f.logEndsAt("chi", logpos.Position{Term: 2, Index: 120}, 120)
	f.storeAt(0, 110, 110, 110)
	f.storeAt(1, 110, 110, 110)
	f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
	_, err := planRecovery(t.Context(), f.Client, Choice{})
	wantError(t, err, "has yet to hear from its stores")
	if r := f.plan(t, "ash"); r.era.End.Index != 100 {
		t.Errorf("by name, it would go on from %v", r.era.End)
	}
	f.logEndsAt("chi", logpos.Position{Term: 2, Index: 120}, 120)
	if r := f.plan(t, ""); r.era.End.Index != 120 {
		t.Errorf("once they are in touch, it would go on from %v", r.era.End)
	}
}

// Every log ends at 100, after 100 writes. One store of chi has gone on to 130.
func TestAnotherSiteIsAdvisedOnlyIfAllItsStoresComeFurther(t *testing.T) {
	for name, c := range map[string]struct {
		floor, second logpos.Index // how far back the first store can go, and where the second stands
		advised       bool
	}{
		"the other has more too": {20, 120, true},
		"the other has less":     {20, 40, false},
		"no position in common":  {130, 120, false},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			f := newFakeClusterOf(t, 2)
			f.setDown(true, "chi/log")
			f.storeAt(0, 130, c.floor, 130)
			f.storeAt(1, c.second, c.second, uint64(c.second))
			text := f.plan(t, "ash").Warning()
			if strings.Contains(text, "--from chi") != c.advised || strings.Contains(text, "no recovery from chi keeps them") == c.advised {
				t.Errorf("it says:\n%s", text)
			}
		}))
	}
}

func TestAShorterHistoryIsToldOfButNotAdvised(t *testing.T) {
	simtest.Run(t, testAShorterHistoryIsToldOfButNotAdvised)
}

func testAShorterHistoryIsToldOfButNotAdvised(t *testing.T) {
	f := newFakeCluster(t)
	f.storeAt(0, 60, 60, 60)
	f.change("chi/store-0", func(p *fakeProcess) { p.holds.At.Mark = 7 })
	if text := f.plan(t, "ash").Warning(); strings.Contains(text, "recover --from chi") || !strings.Contains(text, "has 60 writes where this has 100") {
		t.Errorf("it says:\n%s", text)
	}
}

// Both stores have partition 0. The one that is further on, by entries without writes, has the copy that lost.
func TestARecoveryDropsNoCopyThatMayBeTheRightOne(t *testing.T) {
	for name, floor := range map[string]logpos.Index{"they can go back": 190, "they cannot": 230} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			f := newFakeClusterOf(t, 2)
			f.Cluster.SetRuling(0, cluster.Ruling{Trusted: []cluster.Process{"chi/store-0"}, Suspects: []cluster.Process{"chi/store-1"}})
			f.storeAt(0, 200, 200, 150)
			f.storeAt(1, 230, floor, 150)
			f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
			f.change("chi/store-1", func(p *fakeProcess) { p.holds.Partitions.Add(0) })
			r, err := planRecovery(t.Context(), f.Client, Choice{})
			if floor > 200 {
				wantError(t, err, "may be the only right one")
			} else if err != nil {
				t.Fatal(err)
			} else if !r.copy.shares["chi/store-0"].Partitions.Has(0) {
				t.Error("the trusted store is to drop its copy")
			}
		}))
	}
}
