package clustersim

import (
	"context"
	"fmt"
	"holdout/internal/voting/quorum"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/keyhash"
	"holdout/internal/lab/load"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/simhost"
	"holdout/internal/lab/simnet"
	"holdout/internal/lab/topology"
	"holdout/internal/voting"
)

// world is one run. One goroutine, which follows the schedule, owns all of it but the
// trace, the network and what the clients lock for themselves.
type world struct {
	*trace
	seed      uint64
	dice      *rand.Rand
	layout    *cluster.Cluster // the newest that any log has shown
	settings  cluster.Settings
	drift     float64 // by which monotonic clocks may run fast or slow, all the time
	network   *simnet.Network
	nodes     []*node // in the layout's order, then those added
	gateways  []load.Gateway
	served    []cluster.Process // the same, by name; some may since have been retired
	keepFiles bool              // nodes restart with old cluster files, as real machines do
	endpoints int               // how many have been made for stores that were added

	watch
	harms  []harm   // that this run draws from
	faults []*fault // in force
	// disturbed is when the last thing happened that the promises count as a failure.
	disturbed time.Duration
	// calmSince is from when the cluster owes normal service, as far as that is known. Any goroutine may read it.
	calmSince    atomic.Int64
	stalling     atomic.Bool // the stores pause whatever the seed: see pauseLeft
	dialCrowd    oracle.Dialer
	auditing     bool    // the clients have stopped
	disksLost    int     // emptied or rolled back
	lostSeats    []*node // the hosts with a seat whose disks were emptied or rolled back in this storm
	lostLastSite bool    // one of them had last said that it was the only voter
	storming     bool
	wasAhead     bool // some place's wall clocks have been

	tickets *tickets
	ledger  *ledger
	notes   *notes
}

// node is a machine, with what the schedule has done to it.
type node struct {
	*simhost.Machine
	down      int // how many faults keep it from running
	hampered  int // how many faults, those included, excuse it from doing its part
	frozen    bool
	destroyed bool // it never comes back
	// lostAt is when its disk was emptied or rolled back, until it has made that good.
	lostAt    time.Duration
	snapshots []snapshot
	file      *cluster.Cluster // its first
	seen      progress
}

type snapshot struct {
	image simhost.Image
	taken time.Duration
}

// A Plot is a kind of schedule.
type Plot func(*world)

// Mixed has faults of every kind, most of which are repaired. Lasting has a few that stay, and then losses of sites.
// OldDisks has every log go back at once.
var Mixed, Lasting, OldDisks Plot = (*world).play, (*world).playLasting, (*world).playOldDisks

// Clocks has wrong clocks, and little else.
var Clocks Plot = (*world).playClocks

// Run plays the schedule of a seed, and calls end with the result. It must run in a
// synctest bubble, and end must not return, since the servers are not stopped.
func Run(plot Plot, seed uint64, out io.Writer, end func(Result)) {
	w := &world{trace: newTrace(seed, out, end), seed: seed, dice: rand.New(rand.NewPCG(seed, 0))}
	if seed == DemoSeed {
		w.layOutDemo()
	} else {
		w.layOut()
	}
	for _, p := range w.layout.Processes() {
		n := w.addNode(p)
		if err := n.Format(w.layout); err != nil {
			w.fail(Crashed, "formatting %s: %v", p, err)
		}
		n.Start(w.layout)
	}
	stopClients := w.startClients()
	plot(w)
	stopClients()
	w.lastAudit()
	w.tallyServers()
	w.finish()
}

// layOut favours few sites. They cost less, and are nearer to the states that are hard.
func (w *world) layOut() {
	sites := someOf(w.dice, topology.Sites(), oneOf(w.dice, 2, 2, 2, 3, 3, 3, 4, 5))
	entries := someOf(w.dice, topology.Entries(), oneOf(w.dice, 1, 2, 3, 3))
	if w.seed >= WideSeeds {
		sites = someOf(w.dice, append(topology.Sites(), "atl", "bos"), oneOf(w.dice, 1, 1, 2, 2, 2, 3, 3, 4, 6))
		entries = someOf(w.dice, append(topology.Entries(), "mia", "pdx"), oneOf(w.dice, 1, 2, 4, 4, 5))
	}
	stores := oneOf(w.dice, 1, 2, 2)
	c := cluster.Loopback(sites, entries, stores, 1000) // only names: no socket is opened
	c.HashSecret = keyhash.Secret{w.dice.Uint64(), w.dice.Uint64()}
	if w.oneIn(5) {
		c.Entries[0].AddGateway(newEndpoint(0), "127.0.0.1:999")
	}
	if site := &c.Sites[w.dice.IntN(len(sites))]; stores == 2 && w.oneIn(5) {
		site.Copies = 2
		site.Deal()
	}
	s := &c.Settings
	s.LogBytes = oneOf[int64](w.dice, 512<<10, 512<<10, 1<<20, 4<<20) // from 128 to 1,024 syncs of one block
	s.LogLimitBytes = s.LogBytes * oneOf[int64](w.dice, 0, 0, 2, 4)
	s.RebuildAfter = oneOf(w.dice, s.RebuildAfter, s.RebuildAfter, 3*time.Second, 12*time.Second)
	s.StoreMemoryBytes = 8 << 20
	s.IDRetention = oneOf(w.dice, 12*time.Second, 20*time.Second)
	s.CommandDeadline = oneOf(w.dice, 3*time.Second, 10*time.Second)
	s.ScrubEvery = oneOf(w.dice, 0, 0, 0, 20*time.Second)
	memoryDice := rand.New(rand.NewPCG(w.seed, 2)) // of its own, so that each seed keeps its faults
	s.LogMemoryBytes = oneOf(memoryDice, s.LogMemoryBytes, s.LogMemoryBytes, 256<<10, 48<<10, 0)
	s.CheckEveryAnswer = memoryDice.IntN(4) > 0
	if w.seed >= WideSeeds {
		w.widen(c)
	}
	if w.seed >= OldestFormatSeeds {
		c.Format = format.Oldest
	}
	w.drawRegions(c)
	w.drift = oneOf(w.dice, 0, 0, 0.1) // the most that promise 3 calls ordinary
	w.connectUp(c, oneOf(w.dice, 0, time.Millisecond, 10*time.Millisecond))
}

// DemoSeed has the demo's five sites and three entry points, with exact clocks and links. It is for plots that tell one story.
const DemoSeed = 0

func (w *world) layOutDemo() {
	c := cluster.Loopback(topology.Sites(), topology.Entries(), 2, 1000)
	c.HashSecret = keyhash.Secret{1, 2}
	c.Settings.StoreMemoryBytes, c.Settings.IDRetention, c.Settings.CommandDeadline = 8<<20, 20*time.Second, 3*time.Second
	w.connectUp(c, 0)
}

// connectUp takes the layout, and makes its network.
func (w *world) connectUp(c *cluster.Cluster, jitter time.Duration) {
	s := &c.Settings
	if err := c.Validate(); err != nil {
		w.fail(Crashed, "the layout is not valid: %v", err)
	}
	w.layout, w.settings, w.gateways, w.served = c, *s, load.GatewaysOf(c), c.AllGateways()

	dice := w.newDice()
	w.network = simnet.New(func(from, to string) time.Duration {
		paused := max(w.pauseLeft(from), w.pauseLeft(to))
		if from, to = placeOf(from), placeOf(to); from != to {
			return paused + topology.RoundTrip(from, to)/2 + upTo(dice, jitter)
		}
		return paused + 100*time.Microsecond
	})
	w.tracef("schedule", "seed %d: %v, jitter %v, drift %v, settings %+v", w.seed, c.Processes(), jitter, w.drift, *s)
}

// WideSeeds is the first of the seeds whose clusters have unusual shapes and settings. The others keep their schedules.
const WideSeeds = 1 << 40

// OldestFormatSeeds is the first of those whose clusters also begin in format.Oldest.
const OldestFormatSeeds = 2 * WideSeeds

func (w *world) widen(c *cluster.Cluster) {
	for i := range c.Sites {
		if site := &c.Sites[i]; site.Copies == 1 && len(site.Stores) == 2 && w.oneIn(2) {
			site.Stores = site.Stores[:1]
			site.Deal()
		}
	}
	if w.oneIn(2) {
		for i := range c.Entries {
			c.Entries[i].Host = quorum.Host(1 + i)
		}
		for i := range c.Sites {
			c.Sites[i].Host = quorum.MaxHost - quorum.Host(len(c.Sites)-1-i)
		}
	}
	s := &c.Settings
	s.ElectionTimeout = oneOf(w.dice, 180*time.Millisecond, s.ElectionTimeout, time.Second)
	s.LagBound = oneOf(w.dice, voting.LeastLagBound, voting.LongestLagBound)
	s.RebuildAfter = oneOf(w.dice, s.RebuildAfter, s.RebuildAfter, time.Millisecond)
	s.ScrubEvery = oneOf(w.dice, s.ScrubEvery, s.ScrubEvery, time.Second)
}

func newEndpoint(n int) cluster.Endpoint {
	return cluster.Endpoint{Peer: fmt.Sprint("127.0.0.1:", 2000+2*n), Admin: fmt.Sprint("127.0.0.1:", 2001+2*n)}
}

func (w *world) addNode(p cluster.Process) *node {
	n := &node{Machine: simhost.New(simhost.Options{
		Name: p, Network: w.network, Dice: w.newDice(), Log: w.logger(p),
		Clock:     simhost.NewClock(time.Minute+upTo(w.dice, time.Hour), 1+w.drift*oneOf(w.dice, -1.0, 0, 1)),
		DiskBytes: 1 << 40,
		SyncTime:  oneOf(w.dice, 0, 500*time.Microsecond, 5*time.Millisecond),
		Failed:    func(err error) { w.fail(Crashed, "%s has stopped: %v", p, err) },
	})}
	n.file, w.nodes = w.layout, append(w.nodes, n)
	return n
}

// startClients returns a function that stops them, and waits for their last outcomes.
func (w *world) startClients() (stop func()) {
	hosts := map[string]*simnet.Host{}
	for _, g := range w.gateways {
		hosts[g.Entry] = w.network.Attach(g.Entry + "/clients")
	}
	dialer := func(who string) oracle.Dialer {
		return func(g load.Gateway) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			conn, err := hosts[g.Entry].Dial(ctx, g.Address)
			return w.tap(conn, who+"@"+g.Entry), err
		}
	}
	w.tickets, w.ledger, w.notes = newTickets(w), newLedger(w, dialer), newNotes(w, dialer("notes"))

	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for n, g := range w.gateways {
		clients.Go(func() { w.tickets.draw(ctx, n, oracle.NewClient(g, dialer("tickets"))) })
	}
	watcher, pipelines := w.newTeller(dialer("watcher")), w.newTeller(dialer("pipelines"))
	clients.Go(func() { w.tickets.drawWatched(ctx, watcher) })
	clients.Go(func() { sendPipelines(ctx, w.trace, pipelines) })
	w.dialCrowd = dialer("crowd")
	orders := w.tellerWith(rand.New(rand.NewPCG(w.seed, 1)), dialer("orders")) // dice of its own, so that each seed keeps its faults
	clients.Go(func() { placeOrders(ctx, w.trace, orders) })
	clients.Go(func() { w.ledger.run(ctx) })
	clients.Go(func() { w.notes.run(ctx) })
	clients.Go(func() {
		contest := oracle.Contest{
			Gateways: w.gateways, Dial: dialer("rounds"), Pace: 400 * time.Millisecond, Seed: w.seed,
			IDRetention: w.settings.IDRetention, MaxUnsure: 6,
		}
		if v := contest.Run(ctx); v.Failed() {
			w.fail(Linearizable, "%s", strings.Join(append(v.Examples, v.Doubts...), "; "))
		}
	})
	return func() {
		cancel()
		clients.Wait()
	}
}

func (w *world) node(p cluster.Process) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.Name == p })]
}

// where lists those of the layout's nodes that are not destroyed, and pass a test.
func (w *world) where(test func(*node) bool) (nodes []*node) {
	for _, n := range w.nodes {
		if !n.destroyed && w.layout.Has(n.Name) && test(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (w *world) at(place string) []*node {
	return w.where(func(n *node) bool { return n.Name.Place() == place })
}

func (w *world) inRole(role cluster.Role) []*node {
	return w.where(func(n *node) bool { return n.Name.Role() == role })
}

func placeOf(host string) string { return cluster.Process(host).Place() }

func (w *world) newDice() *rand.Rand { return rand.New(rand.NewPCG(w.dice.Uint64(), 0)) }

func (w *world) oneIn(n int) bool { return w.dice.IntN(n) == 0 }

func oneOf[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

func someOf[T any](dice *rand.Rand, all []T, n int) []T {
	all = slices.Clone(all)
	dice.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:n]
}

func upTo(dice *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(dice.Float64() * float64(d))
}
