package planner

import (
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

func TestAnOperatorTrustsExactlyOneCopy(t *testing.T) {
	type stores = []cluster.Process
	const ash0, ash1, chi = "ash/store-0", "ash/store-1", "chi/store-0"
	for name, test := range map[string]struct {
		parties, earlierWinners stores
		trust                   string
		want                    cluster.Process // empty if the choice must be refused
	}{
		"a site whose two copies are parties":    {parties: stores{ash0, ash1, chi}, trust: "ash"},
		"a site with a loser and a winner away":  {parties: stores{ash1}, earlierWinners: stores{ash0, chi}, trust: "ash"},
		"one store of such a site":               {parties: stores{ash0, ash1, chi}, trust: ash1, want: ash1},
		"a site with one copy":                   {parties: stores{ash0, ash1, chi}, trust: "chi", want: chi},
		"a site whose second copy was not heard": {parties: stores{ash0, chi}, trust: "ash", want: ash0},
	} {
		c := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 2, 1000)
		c.Format, c.Sites[0].Copies = format.Oldest, 2
		c.Sites[0].Deal()
		c.SetRuling(0, cluster.Ruling{Disputed: true, Suspects: test.parties, Trusted: test.earlierWinners})
		next, _, err := Change{Trust: test.trust, TrustFor: c.Disputed}.Apply(c)
		if test.want == "" {
			if err == nil || !strings.Contains(err.Error(), ash0) || !strings.Contains(err.Error(), ash1) {
				t.Errorf("%s: got %v, want a refusal that names both stores", name, err)
			}
		} else if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if r := next.RulingOn(0); r.Disputed || len(r.Trusted) != 1 || r.Trusted[0] != test.want {
			t.Errorf("%s: the ruling is %+v", name, r)
		}
	}
}

func TestTrustSuspectsAStoreFromWhichThePartitionWasTaken(t *testing.T) {
	for name, change := range map[string]func(*world) Change{
		"fewer copies": func(*world) Change { return Change{Copies: 1} },
		"more stores":  func(w *world) Change { return Change{AddStores: w.endpoints(1)} },
	} {
		const twin = "chi/store-1"
		w := newWorld(t, 2, 2)
		w.change(change(w))
		w.settle()
		taken := cluster.AllPartitions().Without(w.current().PartitionsOf(twin))
		w.rule(taken, cluster.Ruling{Disputed: true, Suspects: []cluster.Process{"chi/store-0"}})
		w.change(Change{Trust: "chi/store-0", TrustFor: taken})
		if suspected := w.current().Suspected(twin); taken.Len() == 0 || suspected != taken {
			t.Errorf("with %s it may keep %v, and is suspected of %v", name, taken, suspected)
		}
	}
}

// rule records a ruling on some partitions, as the scrub does.
func (w *world) rule(partitions cluster.PartitionSet, r cluster.Ruling) {
	next := w.current().Clone()
	for p := range partitions.All() {
		next.SetRuling(p, r)
	}
	next.Format, next.Version = format.Oldest, next.Version+1
	w.history = append(w.history, next)
}

func TestFewerCopiesDropNoPartyUntilTheCopyThatStaysIsRight(t *testing.T) {
	w, disputed := newWorld(t, 2, 2), cluster.PartitionSet{}
	for p := range cluster.Partition(10) {
		disputed.Add(p)
	}
	parties := w.current().Stores("chi")
	expectKept := func(when string, stores ...cluster.Process) {
		w.settle()
		for _, name := range stores {
			if lost := disputed.Without(w.stores[name].durable); lost.Len() > 0 {
				t.Fatalf("%s, %s has dropped %v", when, name, lost)
			}
		}
	}
	w.rule(disputed, cluster.Ruling{Disputed: true, Suspects: parties})
	w.change(Change{Copies: 1})
	expectKept("during the dispute", parties...)
	if moves := Moves(w.current(), w.reports); len(moves) != 2 || moves[0].Going+moves[1].Going != disputed.Len() || !strings.Contains(moves[0].String(), "--trust") {
		t.Errorf("what is left to move is %v", moves)
	}
	w.change(Change{Trust: string(parties[0]), TrustFor: disputed})
	expectKept("before the repair", parties[0])
	w.rule(disputed, cluster.Ruling{})
	w.settle()
	w.expectEven(2)
}

func TestATrustedStoreDrainsOnlyOnceItsSuccessorHasBeenCompared(t *testing.T) {
	type stores = []cluster.Process
	const trusted, loser, successor = "chi/store-0", "chi/store-1", "chi/store-2"
	w, ruled := newWorld(t, 2, 2), cluster.PartitionSet{}
	ruled.Add(7)
	w.rule(ruled, cluster.Ruling{Trusted: stores{trusted}, Suspects: stores{loser}})
	w.change(Change{Copies: 1, AddStores: w.endpoints(1), Drain: stores{trusted, loser}})
	if w.settle(); w.stores[trusted].durable != ruled {
		t.Fatalf("the trusted store has %v", w.stores[trusted].durable)
	}
	w.rule(ruled, cluster.Ruling{Trusted: stores{trusted, successor}, Suspects: stores{loser}})
	w.settle()
	w.expectEven(1)
}

func TestNoSiteLeavesWithACopyThatMayBeTheOnlyRightOne(t *testing.T) {
	type stores = []cluster.Process
	const ash, chi, dal = "ash/store-0", "chi/store-0", "dal/store-0"
	for name, test := range map[string]struct {
		ruling          cluster.Ruling
		refused, leaves bool
	}{
		"a party":               {ruling: cluster.Ruling{Disputed: true, Suspects: stores{ash, dal}}, refused: true},
		"no party":              {ruling: cluster.Ruling{Disputed: true, Suspects: stores{ash, chi}}, leaves: true},
		"the only trusted copy": {ruling: cluster.Ruling{Suspects: stores{ash}, Trusted: stores{dal}}},
		"one of two trusted":    {ruling: cluster.Ruling{Suspects: stores{ash}, Trusted: stores{chi, dal}}, leaves: true},
		"a loser":               {ruling: cluster.Ruling{Suspects: stores{dal}, Trusted: stores{ash}}, leaves: true},
	} {
		c := cluster.Loopback([]string{"ash", "chi", "dal"}, []string{"nyc"}, 1, 1000)
		c.Format = format.Oldest
		c.SetRuling(0, test.ruling)
		if _, _, err := (Change{Retire: "dal"}).Apply(c); (err != nil) != test.refused {
			t.Errorf("%s: its retirement gives %v", name, err)
		}
		c.Sites[2].Retiring = true // as if that had been ordered before the ruling
		facts := Facts{Gone: quorum.Hosts(c.HostOf("dal")), Reports: map[cluster.Process]wire.Report{}}
		for store := range c.AllStores() {
			facts.Reports[store] = wire.Report{Serving: true, Serves: cluster.AllPartitions(), Durable: cluster.AllPartitions()}
		}
		if next, what := Step(c, facts); (next != nil) != test.leaves {
			t.Errorf("%s: the next step is %q", name, what)
		}
	}
}
