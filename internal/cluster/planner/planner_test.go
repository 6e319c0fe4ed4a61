package planner

import (
	"fmt"
	"holdout/internal/voting/quorum"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

// world is one site's stores, which hear of layouts late, report late, and crash.
type world struct {
	*testing.T
	history  []*cluster.Cluster // by version
	stores   map[cluster.Process]*fakeStore
	reports  map[cluster.Process]wire.Report // as the leader has them
	downtime map[cluster.Process]time.Duration
	ports    int
	copied   int
}

type fakeStore struct {
	layout          uint64
	serves, durable cluster.PartitionSet
	dead            bool
}

func newWorld(t *testing.T, stores, copies int) *world {
	c := cluster.Loopback([]string{"chi"}, []string{"nyc"}, stores, 1000)
	c.Sites[0].Copies = copies
	c.Sites[0].Deal()
	w := &world{T: t, history: []*cluster.Cluster{c}, stores: map[cluster.Process]*fakeStore{}, reports: map[cluster.Process]wire.Report{}, ports: 2000}
	for _, name := range c.Stores("chi") {
		w.stores[name] = &fakeStore{serves: c.PartitionsOf(name), durable: c.PartitionsOf(name)}
	}
	return w
}

func (w *world) current() *cluster.Cluster { return w.history[len(w.history)-1] }

func (w *world) endpoints(n int) (all []cluster.Endpoint) {
	for range n {
		w.ports += 2
		all = append(all, cluster.Endpoint{Peer: fmt.Sprint("h:", w.ports), Admin: fmt.Sprint("h:", w.ports+1)})
	}
	return all
}

func (w *world) try(change Change) error {
	change.Site = "chi"
	next, _, err := change.Apply(w.current())
	if err != nil {
		return err
	}
	w.history = append(w.history, next)
	for _, name := range next.Stores("chi") {
		if w.stores[name] == nil {
			w.stores[name] = &fakeStore{layout: next.Version}
		}
	}
	return nil
}

func (w *world) change(change Change) {
	w.Helper()
	if err := w.try(change); err != nil {
		w.Fatal(err)
	}
}

func (w *world) plan() bool {
	next, what := Step(w.current(), Facts{Reports: w.reports, Downtime: w.downtime})
	if next == nil {
		return false
	}
	if err := next.Validate(); err != nil || next.Version != uint64(len(w.history)) {
		w.Fatalf("layout %d, in which %s: %v", next.Version, what, err)
	}
	w.history = append(w.history, next)
	return true
}

// obey has a store take up a layout, and fails if that loses the site a partition.
func (w *world) obey(name cluster.Process, version uint64) {
	s := w.stores[name]
	placed := w.history[version].PartitionsOf(name)
	s.layout, s.serves, s.durable = version, s.serves.Intersect(placed), s.durable.Intersect(placed)
	lost := cluster.AllPartitions()
	for _, other := range w.stores {
		lost = lost.Without(other.durable)
	}
	if lost.Len() > 0 {
		w.Fatalf("under layout %d, %s dropped the only copy of %v", version, name, lost)
	}
}

func (w *world) acquire(name cluster.Process) {
	s := w.stores[name]
	placed := w.history[s.layout].PartitionsOf(name)
	w.copied += placed.Without(s.serves).Len()
	s.serves = placed
}

func (w *world) report(name cluster.Process) {
	s := w.stores[name]
	w.reports[name] = wire.Report{Layout: s.layout, Serving: true, Serves: s.serves, Durable: s.durable}
}

// settle lets the living stores and the planner do all that they can.
func (w *world) settle() {
	for again := true; again; again = w.plan() {
		for name, s := range w.stores {
			if delete(w.reports, name); !s.dead {
				w.obey(name, w.current().Version)
				w.acquire(name)
				s.durable = s.serves
				w.report(name)
			}
		}
	}
}

func (w *world) expectEven(stores int) {
	w.Helper()
	site := w.current().Sites[0]
	if moves := Moves(w.current(), w.reports); len(site.Stores) != stores || moves != nil {
		w.Fatalf("%d stores are left, want %d; still moving: %v", len(site.Stores), stores, moves)
	}
	var held [cluster.Partitions]int
	for _, name := range w.current().Stores("chi") {
		durable := w.stores[name].durable
		if least := site.Copies * cluster.Partitions / stores; durable.Len() < least || durable.Len() > least+1 {
			w.Fatalf("%s holds %d partitions, want %d", name, durable.Len(), least)
		}
		for p := range durable.All() {
			held[p]++
		}
	}
	for p, copies := range held {
		if copies != site.Copies {
			w.Fatalf("partition %d has %d copies, want %d", p, copies, site.Copies)
		}
	}
}

func TestLittleMoreMovesThanMust(t *testing.T) {
	for _, test := range []struct {
		stores, copies, add int
		drain               []cluster.Process
		newCopies, copied   int
	}{
		{stores: 2, copies: 1, add: 6, copied: 192},
		{stores: 15, copies: 1, add: 1, copied: 16},
		{stores: 2, copies: 2, add: 2, copied: 256},
		{stores: 4, copies: 1, drain: []cluster.Process{"chi/store-1"}, copied: 64},
		{stores: 4, copies: 2, drain: []cluster.Process{"chi/store-1"}, copied: 128},
		{stores: 8, copies: 2, add: 1, drain: []cluster.Process{"chi/store-3"}, copied: 64},
		{stores: 4, copies: 1, newCopies: 2, copied: 256},
		{stores: 4, copies: 2, newCopies: 1, copied: 0},
	} {
		w := newWorld(t, test.stores, test.copies)
		w.change(Change{AddStores: w.endpoints(test.add), Drain: test.drain, Copies: test.newCopies})
		w.settle()
		w.expectEven(test.stores + test.add - len(test.drain))
		if w.copied > test.copied+1 { // balance is greedy, and not quite optimal
			t.Errorf("%+v: %d partitions were copied", test, w.copied)
		}
	}
}

func TestFewPartitionsAreOnTheirWayAtOnce(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.change(Change{AddStores: w.endpoints(1)})
	for again := true; again; again = w.plan() {
		w.obey("chi/store-1", w.current().Version)
		w.report("chi/store-1")
	}
	if c := w.current(); c.PartitionsOf("chi/store-1").Len() != maxArriving || c.PartitionsOf("chi/store-0") != cluster.AllPartitions() {
		t.Errorf("the stores are to hold %v and %v", c.PartitionsOf("chi/store-0"), c.PartitionsOf("chi/store-1"))
	}
}

func TestADeadSourceIsReplacedAndADeadDestinationWaitedFor(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.stores["chi/store-0"].dead = true
	w.change(Change{AddStores: w.endpoints(1), Drain: []cluster.Process{"chi/store-0"}})
	w.stores["chi/store-2"].dead = true
	w.settle()
	if said := fmt.Sprint(Moves(w.current(), w.reports)); len(w.history) != 2 || !strings.Contains(said, "chi/store-2 is silent, and 128") {
		t.Fatalf("after %d layouts: %s", len(w.history), said)
	}
	w.stores["chi/store-2"].dead = false
	w.settle()
	w.expectEven(2)
}

func TestNothingIsLeftToAStoreThatIsNotSound(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Report){
		"behind":        func(r *wire.Report) { r.Time = 0 },
		"not serving":   func(r *wire.Report) { r.Serving = false },
		"not on disk":   func(r *wire.Report) { r.Durable = cluster.PartitionSet{} },
		"an old layout": func(r *wire.Report) { r.Layout-- },
	} {
		w := newWorld(t, 2, 2)
		w.change(Change{Copies: 1})
		for _, store := range w.current().Stores("chi") {
			w.reports[store] = wire.Report{Layout: 1, Serving: true, Times: engine.Times{Time: 2 * currentWithin}, Serves: cluster.AllPartitions(), Durable: cluster.AllPartitions()}
		}
		r := w.reports["chi/store-1"]
		spoil(&r)
		w.reports["chi/store-1"] = r
		if w.plan(); w.current().PartitionsOf("chi/store-0").Len() != 256 || w.current().PartitionsOf("chi/store-1").Len() != 128 {
			t.Errorf("%s: %+v", name, w.current().Sites[0].Stores)
		}
	}
}

// The operator changes course all the time, so partitions are given back to
// stores that have yet to hear that they lost them.
func TestTheOnlyCopyIsNeverDroppedUnderChaos(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, 2+random.IntN(3), 1+random.IntN(2))
		for range 1000 {
			names := w.current().Stores("chi")
			name := names[random.IntN(len(names))]
			switch s := w.stores[name]; random.IntN(16) {
			case 0: // refusals are fine
				w.try([]Change{{AddStores: w.endpoints(max(0, 4-len(names)))}, {Drain: []cluster.Process{name}}, {Copies: 1}, {Copies: 2}}[random.IntN(4)])
			case 1:
				s.serves = s.durable // a crash
			case 2, 3, 4:
				w.obey(name, s.layout+random.Uint64N(w.current().Version-s.layout+1))
			case 5, 6:
				w.acquire(name)
			case 7, 8:
				s.durable = s.serves
			case 9, 10, 11:
				w.report(name)
			default:
				w.plan()
			}
		}
		w.settle()
		w.expectEven(len(w.current().Sites[0].Stores))
	}
}

func TestAPlaceLeavesOnceItHasNoVoteAndNoOnlyCopy(t *testing.T) {
	c, _, err := Change{Retire: "ash"}.Apply(cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, 1000))
	if err != nil || c.Voting().Retired != quorum.Hosts(1) {
		t.Fatal(c, err)
	}
	whole := wire.Report{Layout: 1, Serving: true, Times: engine.Times{Time: engine.Time(1)}, Serves: cluster.AllPartitions(), Durable: cluster.AllPartitions()}
	for name, facts := range map[string]Facts{
		"it votes":             {Reports: map[cluster.Process]wire.Report{"chi/store-0": whole}},
		"it has the only copy": {Reports: map[cluster.Process]wire.Report{"ash/store-0": whole}, Gone: quorum.Hosts(1)},
	} {
		if next, what := Step(c, facts); next != nil {
			t.Errorf("although %s: %s", name, what)
		}
	}
	c, _ = Step(c, Facts{Reports: map[cluster.Process]wire.Report{"chi/store-0": whole}, Gone: quorum.Hosts(1)})
	if !c.Gone("ash/log") || c.Voting().Sites != quorum.Hosts(2) || c.Voting().Retired != quorum.Hosts(1) {
		t.Fatalf("%+v", c.Layout)
	}
	if _, _, err := (Change{AddSite: &cluster.Site{Name: "ash"}}).Apply(c); err == nil || !strings.Contains(err.Error(), "never rejoin") {
		t.Errorf("ash came back: %v", err)
	}
}

func TestAGatewayLeavesOnceItHasHadTimeAndItsNameStaysUnused(t *testing.T) {
	add := func(host string) Change {
		return Change{Entry: "nyc", AddGateways: []cluster.Gateway{{Endpoint: cluster.Endpoint{Peer: host + ":1", Admin: host + ":2"}, Client: host + ":3"}}}
	}
	c, _, _ := add("a").Apply(cluster.Loopback([]string{"chi"}, []string{"nyc"}, 1, 1000))
	c, _, _ = Change{Entry: "nyc", RemoveGateways: []cluster.Process{"nyc/gateway-1"}}.Apply(c)
	if next, what := Step(c, Facts{}); next != nil {
		t.Fatalf("before it could answer its last commands: %s", what)
	}
	c, _ = Step(c, Facts{Finished: c.Gateways("nyc")})
	c, _, _ = add("a").Apply(c)
	if got := c.Gateways("nyc"); !slices.Equal(got, []cluster.Process{"nyc/gateway", "nyc/gateway-2"}) || !c.Gone("nyc/gateway-1") {
		t.Errorf("nyc has %v", got)
	}
}

func TestAChangeThatCannotBeMadeSaysWhy(t *testing.T) {
	c := cluster.Loopback([]string{"chi"}, []string{"nyc"}, 2, 1000)
	before := string(c.EncodeLayout())
	for want, change := range map[string]Change{
		"change nothing":        {Site: "chi", Copies: 1},
		`no site "nyc"`:         {Site: "nyc", Copies: 2},
		"has no store":          {Site: "chi", Drain: []cluster.Process{"chi/log"}},
		"would have 0":          {Site: "chi", Drain: c.Stores("chi")},
		"would have 1":          {Site: "chi", Drain: c.Stores("chi")[:1], Copies: 2},
		"not -1":                {Site: "chi", Copies: -1},
		"are both":              {Site: "chi", AddStores: []cluster.Endpoint{c.Endpoint("chi/log")}},
		"already":               {AddEntry: &cluster.Entry{Name: "chi"}},
		"has 0 stores":          {AddSite: &cluster.Site{Name: "atl"}},
		"have no gateway":       {Entry: "nyc", RemoveGateways: c.Gateways("nyc")},
		"has no gateway":        {Entry: "nyc", RemoveGateways: []cluster.Process{"nyc/witness"}},
		"last site":             {Retire: "chi"},
		"last entry point":      {Retire: "nyc"},
		"has 3 addresses":       {Readdress: "nyc/gateway", Addresses: []string{"h:1", "h:2"}},
		"must name one machine": {Readdress: "nyc/gateway", Addresses: []string{"0.0.0.0:1", "h:2", "h:3"}},
		`no process "a/log"`:    {Readdress: "a/log"},
	} {
		if _, _, err := change.Apply(c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave %v, want %q", change, err, want)
		}
	}
	if string(c.EncodeLayout()) != before {
		t.Error("the layout was changed in place")
	}
}

func TestTimeLeftCountsWhatIsNotGivenYet(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.change(Change{AddStores: w.endpoints(1)})
	w.report("chi/store-1")
	w.plan()
	w.reports["chi/store-1"] = wire.Report{Arrival: wire.Arrival{Partitions: 16, TotalBytes: 16 << 20, BytesPerSecond: 2 << 20}}
	const want = "chi/store-1 has 128 partitions to come: 128.0 MiB, at 2.0 MiB/s; about 1m5s left"
	if got := Moves(w.current(), w.reports)[1].String(); got != want {
		t.Error(got)
	}
}

func TestARetiredSiteStaysWhileItHasTheOnlyRoom(t *testing.T) {
	c, _, _ := Change{Retire: "ash"}.Apply(cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, 1000))
	full := wire.Report{Layout: 1, Serving: true, Times: engine.Times{Time: engine.Time(1)}, Serves: cluster.AllPartitions(), Durable: cluster.AllPartitions(), Bytes: 1 << 30}
	roomy := full
	roomy.Room = 1 << 40
	leaves := func(ash, chi wire.Report) bool {
		next, _ := Step(c, Facts{Reports: map[cluster.Process]wire.Report{"ash/store-0": ash, "chi/store-0": chi}, Gone: quorum.Hosts(1)})
		return next != nil
	}
	if leaves(roomy, full) || !leaves(roomy, roomy) || !leaves(full, full) {
		t.Errorf("it leaves with the only room: %v, beside room: %v, and without room: %v", leaves(roomy, full), leaves(roomy, roomy), leaves(full, full))
	}
}

func TestARetiredEntryPointLeavesOnceItsGatewaysHaveHadTime(t *testing.T) {
	c, _, _ := Change{Retire: "lax"}.Apply(cluster.Loopback([]string{"chi"}, []string{"nyc", "lax"}, 1, 1000))
	if !c.IsLeaving("lax/gateway") || c.IsLeaving("nyc/gateway") {
		t.Error("lax's gateway alone should stop reading commands")
	}
	facts := Facts{Gone: quorum.Hosts(c.HostOf("lax"))}
	if next, what := Step(c, facts); next != nil {
		t.Fatalf("before its gateway could answer its last commands: %s", what)
	}
	facts.Finished = c.Gateways("lax")
	if next, _ := Step(c, facts); next == nil || !next.Gone("lax/gateway") {
		t.Error("it has not left")
	}
}
