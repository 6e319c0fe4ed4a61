package maintenance

import (
	"fmt"
	"math"
	"sort"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// What a stolen key answers at its admin address reaches `holdout recover`, which acts in an admin's name.

// highestThat is the last era for which something holds.
func highestThat(holds func(era uint64) bool) uint64 {
	return uint64(sort.Search(1<<50, func(era int) bool { return !holds(uint64(era)) }) - 1)
}

// Either the recovery is refused with nothing changed, and goes on once the thief is stopped, or it is numbered after the false era.
func TestARecoveryThatWasNumberedAfterAFalseEraCanBeAbandoned(t *testing.T) {
	abandonable := highestThat(func(era uint64) bool { return voting.LeavesNumbers(era, 0) })
	followed := highestThat(func(era uint64) bool { return voting.MayFollow(era, 0, time.Now()) })
	for thief, claim := range map[cluster.Process]func(*fakeCluster, *cluster.Live, uint64) error{
		"nyc/gateway": func(_ *fakeCluster, own *cluster.Live, era uint64) error {
			return own.Adopt(own.Current().InEra(voting.Era{Number: era}))
		},
		"nyc/witness": func(f *fakeCluster, _ *cluster.Live, era uint64) error {
			f.change("nyc/witness", func(p *fakeProcess) { p.marker.Term = voting.Era{Number: era}.FirstTerm() })
			return nil
		},
		"ash/store-0": func(_ *fakeCluster, own *cluster.Live, era uint64) error { return own.Abandon(era) },
	} {
		for era, refused := range map[uint64]bool{followed: false, abandonable: true, abandonable + 1: true} {
			t.Run(fmt.Sprint(thief, " ", era), func(t *testing.T) {
				f := newFakeCluster(t)
				if err := claim(f, f.layouts[thief], era); err != nil {
					t.Fatal(err)
				}
				if refused {
					_, err := planRecovery(t.Context(), f.Client, Choice{})
					wantError(t, err, fmt.Sprintf("%s names era %d", thief, era))
					f.wantNoOrders(t)
					f.setDown(true, thief)
				}
				f.interrupt(t)
				if !refused && f.eraOf("nyc/gateway") <= era {
					t.Errorf("it was numbered %d", f.eraOf("nyc/gateway"))
				}
				if refused && thief == "nyc/gateway" { // no other gateway was fenced
					return
				}
				if _, err := AbandonRecovery(t.Context(), f.Client); err != nil || f.eraOf("nyc/gateway") != 0 {
					t.Fatalf("the gateway is in era %d: %v", f.eraOf("nyc/gateway"), err)
				}
			})
		}
	}
}

// The first was ordered by a clock that was sixty years ahead, and never began.
func TestARecoveryFollowsAFarEraThatTwoPlacesKnowOf(t *testing.T) {
	f := newFakeCluster(t)
	far := f.Cluster.InEra(voting.Era{Number: voting.NumberAfter(0, time.Now().AddDate(60, 0, 0), 1)})
	for _, gateway := range f.Cluster.AllGateways() {
		if err := f.layouts[gateway].Adopt(far); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := f.plan(t, "sea").Force(t.Context()); err != nil || f.eraOf("sea/log") <= far.Era.Number {
		t.Errorf("it was numbered %d: %v", f.eraOf("sea/log"), err)
	}
}

// The gateways that the first recovery fenced name its number to the second, and no log knows of it.
func TestWhateverEraIsFollowedTheNextCanBeFollowedAndAbandoned(t *testing.T) {
	abandonable := highestThat(func(era uint64) bool { return voting.LeavesNumbers(era, 0) })
	for _, years := range []int{-100, 0, 40, 80} {
		now := time.Date(2027+years, 1, 1, 0, 0, 0, 0, time.UTC)
		for _, known := range []uint64{0, abandonable} {
			number := voting.NumberAfter(highestThat(func(era uint64) bool { return voting.MayFollow(era, known, now) }), now, voting.MaxHost)
			if !voting.LeavesNumbers(number, known) {
				t.Errorf("in %d, after era %d, era %d cannot be abandoned", now.Year(), known, number)
			}
			if years >= 0 && known == 0 && !voting.MayFollow(number, known, now.Add(5*time.Second)) {
				t.Errorf("in %d, no recovery can follow era %d", now.Year(), number)
			}
		}
	}
}

// withLayoutAtChi has chi's stores outrun every log, and has some processes know of a layout without nyc.
func withLayoutAtChi(t *testing.T, teller cluster.Process, others ...cluster.Process) *fakeCluster {
	f := newFakeCluster(t)
	f.storeAt(0, 200, 200, 150)
	f.change("chi/log", func(p *fakeProcess) { p.remains.Stores = nil })
	told := f.Cluster.Clone()
	told.Version, told.Entries = 7, told.Entries[:1]
	f.change(teller, func(p *fakeProcess) {
		if p.holds == nil {
			p.holds = new(*f.processes["chi/store-0"].holds)
			p.holds.Partitions = cluster.PartitionSet{}
		}
		p.holds.Layout = told.EncodeLayout()
	})
	for _, p := range append(others, teller) {
		if err := f.layouts[p].Adopt(told); err != nil {
			t.Fatal(err)
		}
	}
	return f
}

func TestAStoresKeyCannotSendALayoutThroughARecovery(t *testing.T) {
	for name, c := range map[string]struct {
		teller  cluster.Process
		others  []cluster.Process
		choice  Choice
		refused bool
		taken   bool
	}{
		"a store elsewhere":                {teller: "sea/store-0", refused: true},
		"a store elsewhere, chi is named":  {teller: "sea/store-0", choice: Choice{Site: "chi"}},
		"the store that is gone on from":   {teller: "chi/store-0", refused: true},
		"that store, and it is named":      {teller: "chi/store-0", choice: Choice{Site: "chi"}, taken: true},
		"that store, and a witness":        {teller: "chi/store-0", others: []cluster.Process{"den/witness"}, taken: true},
		"a store elsewhere, and a gateway": {teller: "sea/store-0", others: []cluster.Process{"den/gateway"}, choice: Choice{Site: "chi"}, taken: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := withLayoutAtChi(t, c.teller, c.others...)
			r, err := planRecovery(t.Context(), f.Client, c.choice)
			if c.refused {
				wantError(t, err, "only "+string(c.teller)+" knows of layout 7")
				wantError(t, err, "`--from chi`")
				return
			} else if err != nil {
				t.Fatal(err)
			}
			said := strings.Contains(r.Warning(), "taken from "+string(c.teller))
			if _, err := r.Force(t.Context()); err != nil {
				t.Fatal(err)
			}
			if taken := !f.layouts["ash/log"].Current().Has("nyc/gateway"); taken != c.taken || said != c.taken {
				t.Errorf("that the logs have the store's layout is %v, and that the plan says so is %v", taken, said)
			}
		})
	}
}

func TestOnlyALogIsAskedForItsLayoutByAnOperator(t *testing.T) {
	f := newFakeCluster(t)
	forged := f.Cluster.Clone()
	forged.Version = 7
	for _, p := range []cluster.Process{"nyc/gateway", "nyc/witness", "ash/store-0", "ash/log"} {
		if err := f.layouts[p].Adopt(forged); err != nil {
			t.Fatal(err)
		}
		if s, _ := survey(t.Context(), f.Client); (s.layout.Version == 7) != (p == "ash/log") {
			t.Errorf("once %s has layout 7, the operator goes by %d", p, s.layout.Version)
		}
	}
}

func TestAGatewaysCountOfChangesCannotSpoilTheClusterFile(t *testing.T) {
	f := withLayoutAtChi(t, "chi/store-0")
	f.change("den/gateway", func(p *fakeProcess) { p.changes = math.MaxUint64 - 1 })
	if _, err := f.plan(t, "chi").Force(t.Context()); err != nil {
		t.Fatal(err)
	}
	text, err := f.layouts["chi/log"].Current().Marshal()
	if err == nil {
		_, err = cluster.Parse(text)
	}
	if err != nil {
		t.Error(err)
	}
}
