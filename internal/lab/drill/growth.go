package drill

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/topology"
	"holdout/internal/operator/admin"
)

func shortLog(s *cluster.Settings) { s.LogBytes = 2 << 20 }

// boundedLog has no room to keep much for a second copy that is down.
func boundedLog(s *cluster.Settings) { s.LogBytes, s.LogLimitBytes = 2<<20, 6<<20 }

func growth() Drill {
	modest := func(s *cluster.Settings) { s.StoreMemoryBytes = 256 << 20 }
	return Drill{"growth", "stores, sites and entry points come and go", []Variant{
		{Name: "one-site", About: "the leader's site grows from 2 stores to 8, and is drained to 2 again", Schedule: leaderThrough(8, 2), Settings: modest},
		{Name: "two-to-eight", About: "the same, at every site at once", Schedule: through(topology.Sites(), 8, 2), Settings: modest},
		{Name: "sixteen", About: "every site grows to 16 stores; then the leader's site dies", Schedule: sixteen, Settings: modest},
		{Name: "kills", About: "mid-move, kill the source, the destination, their log and the leader", Schedule: killsInAMove, Settings: shortLog},
		{Name: "dead-store", About: "a store of the leader's site dies for good, and is replaced", Schedule: deadStore, Settings: shortLog},
		{Name: "two-copies", About: "the last site has two copies, and loses one machine after another", Schedule: lastSiteLosesMachines, Settings: boundedLog},
		{Name: "chaos", About: "five minutes of random changes, each struck by a random fault", Schedule: reshapeUnderFire, Settings: modest},
		{Name: "burnt", About: "a site and an entry point burn; new ones replace them, and end up alone", Schedule: burnt, Settings: shortLog},
	}}
}

func leaderThrough(sizes ...int) func(*Stage) {
	return func(s *Stage) { through([]string{s.AwaitWritable().Leader}, sizes...)(s) }
}

// through takes sites, all at once, through some numbers of stores.
func through(sites []string, sizes ...int) func(*Stage) {
	return func(s *Stage) {
		calm := s.Wait(s.Pick(30*time.Second, 2*time.Second))
		for _, stores := range sizes {
			what, from := fmt.Sprint("to ", stores, " stores"), s.Now()
			for _, site := range sites {
				s.resize(site, stores)
			}
			s.AwaitChange(planner.Change{})
			moving := s.Since(from)
			s.Mark(fmt.Sprintf("%d stores, after %s", stores, seconds(moving.To-from)))
			s.aimUsualWaits(what, moving, calm)
			s.AimWait(what, moving, time.Second)
			s.AimChanges(what, moving, 0, 0)
			s.aimUsualWaits(fmt.Sprint("with ", stores, " stores"), s.Wait(s.Pick(15*time.Second, time.Second)), calm)
			s.MustServe(what, s.Since(from))
			s.expectNoErrors(what, s.Since(from))
			s.expectCopiesAgree()
		}
	}
}

func sixteen(s *Stage) {
	through(topology.Sites(), 16)(s)
	leader, _ := s.Roles()
	from := s.Now()
	s.Do("kill %s", leader)
	s.AwaitVoters(4)
	s.Wait(s.Pick(failureGap, time.Second))
	s.MustServe("kill "+leader, s.Since(from))
	s.AimWait("kill "+leader, s.Since(from), 2*time.Second)
}

// crawl keeps a move going for long enough to be struck, however little there is to move.
const crawl = 16 << 10

// killsInAMove replaces a store once for each victim. The leader's site comes
// first, whose stores take the reads.
func killsInAMove(s *Stage) {
	s.Wait(s.Pick(10*time.Second, 0))
	from := s.Now()
	for _, victim := range []string{"source", "destination", "log", "leader"} {
		leader, followers := s.Roles()
		site := leader
		if victim == "log" || victim == "leader" {
			site = followers[0]
		}
		source := s.Demo.Cluster().Stores(site)[0]
		s.Change(planner.Change{Site: site, Drain: []cluster.Process{source}, AddStores: s.spareEndpoints(1), MoveRate: crawl})
		stores := s.Demo.Cluster().Stores(site)
		destination := stores[len(stores)-1]
		s.awaitMidMove(destination)

		struck := s.Now()
		p := map[string]cluster.Process{"source": source, "destination": destination, "log": cluster.LogAt(site), "leader": cluster.LogAt(leader)}[victim]
		s.DoAs(fmt.Sprintf("kill the %s, %s", victim, p), "kill "+string(p))
		s.Wait(s.Pick(4*time.Second, time.Second))
		if s.Demo.Cluster().Has(p) { // a move can end without its source
			s.Do("start %s", p)
		}
		s.AwaitService()
		s.Change(planner.Change{MoveRate: 32 << 20})
		s.AwaitChange(planner.Change{})
		s.awaitAllSound()
		s.AimWait("kill the "+victim, s.Since(struck), 2*time.Second)
	}
	s.MustServe("the moves", s.Since(from))
	s.expectNoErrors("the moves", s.Since(from))
	s.expectCopiesAgree()
}

// awaitMidMove waits until a store has some of the bytes that are coming to it, and lacks others.
func (s *Stage) awaitMidMove(destination cluster.Process) {
	s.until(string(destination)+" to be in the middle of a move", func() bool {
		return slices.ContainsFunc(s.leaderStatus().Moves, func(m planner.Move) bool {
			return m.Store == destination && m.Coming > 0 && m.Arrival.DoneBytes > 0
		})
	})
}

func deadStore(s *Stage) {
	leader, _ := s.Roles()
	dead, from := firstStore(leader), s.Now()
	s.Do("kill %s", dead)
	s.Wait(s.Pick(failureGap, time.Second))
	s.AwaitChange(s.Change(planner.Change{Site: leader, Drain: []cluster.Process{dead}, AddStores: s.spareEndpoints(1)}))
	s.awaitAllSound()
	s.MustServe("the replacement", s.Since(from))
	s.AimWait("the replacement", s.Since(from), 2*time.Second)
	s.expectNoErrors("the replacement", s.Since(from))
	s.expectCopiesAgree()
}

// lastSiteLosesMachines empties each store in turn, so that in the end every
// record is one that was rebuilt from a neighbour.
func lastSiteLosesMachines(s *Stage) {
	for _, site := range topology.Sites() {
		s.Change(planner.Change{Site: site, AddStores: s.spareEndpoints(1), Copies: 2})
	}
	s.AwaitChange(planner.Change{})
	s.expectCopiesAgree()
	s.ShrinkTo(1)
	last, _ := s.Roles()
	from := s.Now()
	for _, store := range s.Demo.Cluster().Stores(last) {
		s.Do("kill %s", store)
		then := s.leaderStatus().Voting.Released.Index
		s.until("the log to be trimmed past the dead store", func() bool { return s.leaderStatus().Base > then })
		emptyDisk(s, store)
		s.until(string(store)+" to be rebuilt", func() bool {
			own, _ := ask[logapi.Status](s, cluster.LogAt(last))
			report := own.Sites[last].Stores[store]
			return report.InTouch && report.Serving && report.Flushed > then && len(own.Moves) == 0
		})
	}
	s.MustServe("the lost machines", s.Since(from))
	s.AimWait("the lost machines", s.Since(from), time.Second)
	s.expectNoErrors("the lost machines", s.Since(from))
}

func burnt(s *Stage) {
	leader, _ := s.Roles()
	from := s.Now()
	s.Do("kill %s", leader)
	s.AwaitVoters(4)
	s.AwaitChange(s.Change(planner.Change{Retire: leader}))
	site := &cluster.Site{Name: "atl", Proxy: demo.SpareIn(s.Demo.Cluster()).Proxy()}
	endpoints := s.spareEndpoints(4)
	site.Log, site.Stores = endpoints[0], []cluster.Store{{Endpoint: endpoints[1]}, {Endpoint: endpoints[2]}, {Endpoint: endpoints[3]}}
	s.AwaitChange(s.Change(planner.Change{AddSite: site}))
	s.Wait(s.Pick(5*time.Second, time.Second))
	s.MustServe("the new site", s.Since(from))
	s.expectNoErrors("the new site", s.Since(from))
	s.Wait(oracle.Tick) // errors are counted by the tick, and the next fault drops connections

	// The new entry point takes the old one's addresses, where its clients are.
	entry, _ := s.Demo.Cluster().Entry("den")
	s.Do("kill den")
	s.AwaitChange(s.Change(planner.Change{Retire: "den"}))
	s.AwaitChange(s.Change(planner.Change{AddEntry: &cluster.Entry{
		Name: "slc", Proxy: demo.SpareIn(s.Demo.Cluster()).Proxy(), Gateways: entry.Gateways, Witness: entry.Witness,
	}}))
	s.Await("slc to sit on the panel", func(status admin.Status) bool { return slices.Contains(status.Panel, "slc") })
	s.expectCopiesAgree()

	from = s.Now()
	for _, other := range s.Demo.Cluster().Sites[:4] {
		s.AwaitChange(s.Change(planner.Change{Retire: other.Name}))
	}
	s.AwaitVoters(1)
	s.MustServe("the retirements", s.Since(from))
	s.AimWait("the retirements", s.Since(from), time.Second)
}
