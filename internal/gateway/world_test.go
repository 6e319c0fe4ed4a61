package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"holdout/internal/auth/users"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/schema"
	"holdout/internal/lab/ports"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/process"
	"holdout/internal/script"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

const (
	testGateway cluster.Process = "nyc/gateway"
	testStores                  = 2
	testTimeout                 = 60 * time.Second // only a failing test waits so long
)

// world is a real gateway, on the real transport, before two pretended sites.
// They share one state, run by the real engine, in which all is released at
// once. A test scripts what becomes of each message.
type world struct {
	t       *testing.T
	server  *Server
	layout  *cluster.Cluster
	address string
	clock   *jumpingClock
	stop    func()

	mutex     sync.Mutex
	networks  map[cluster.Process]*transport.Network
	leader    cluster.Process
	term      logpos.Term
	refusal   string
	users     *users.List   // the leader's file, unless it asks for none
	callers   wire.Callers  // at other gateways
	debt      uint8         // of the stores
	idle      time.Duration // since the last entry
	executor  *engine.Executor
	parker    *parker // nil unless the leader parks commands
	history   history
	script    func(parcel) fate
	held      []parcel
	longPages bool     // see shortPage
	log       []parcel // all that the script has seen
}

// parcel is a message between the gateway and a peer, either way.
type parcel struct {
	peer    cluster.Process
	message wire.Message
	deliver func()
}

type fate int

const (
	pass fate = iota
	drop
	hold
)

// history keeps every version of every record.
type history struct {
	times    []engine.Time // by index
	versions map[string][]version
}

type version struct {
	index logpos.Index
	value []byte
}

func (h *history) last() logpos.Index { return logpos.Index(len(h.times) - 1) }

func (h *history) at(index logpos.Index, key []byte) []byte {
	versions := h.versions[string(key)]
	for i := len(versions) - 1; i >= 0; i-- {
		if versions[i].index <= index {
			return versions[i].value
		}
	}
	return nil
}

func (h *history) Lookup(key []byte) ([]byte, bool) { return h.at(h.last(), key), true }

func (h *history) add(entry engine.Entry) {
	h.times = append(h.times, entry.Time)
	for _, e := range entry.Effects {
		h.versions[string(e.Key)] = append(h.versions[string(e.Key)], version{h.last(), e.Value})
	}
}

// jumpingClock lets a test reach a deadline without waiting for it.
//
// It also leaves out the time for which the machine holds up the test's process. The pretended sites are
// held up too, so the gateway would take them for silent, and would repeat or refuse what no test expects it to.
type jumpingClock struct {
	clock.Clock
	mutex         sync.Mutex
	ahead         time.Duration
	lastRead      time.Duration // by the machine's clock
	countsHoldUps bool
}

// longestStep is the most that a jumpingClock counts between two readings. A gateway reads it at every tick.
const longestStep = 3 * tickEvery

func (c *jumpingClock) Monotonic() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.Clock.Monotonic()
	if c.lastRead != 0 && !c.countsHoldUps {
		c.ahead -= max(now-c.lastRead-longestStep, 0)
	}
	c.lastRead = now
	return now + c.ahead
}

// keepPaceWithTimers has the clock leave nothing out from now on.
func (c *jumpingClock) keepPaceWithTimers() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.countsHoldUps = true
}

func (c *jumpingClock) jump(d time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ahead += d
}

func newWorld(t *testing.T, adjust ...func(*limits)) *world { return newShardedWorld(t, 1, adjust...) }

func newShardedWorld(t *testing.T, shards int, adjust ...func(*limits)) *world {
	return newWorldWith(t, shards, func(*cluster.Settings) {}, func(*Server) {}, adjust...)
}

// newWorldWith lets a test change the settings, and then the server before it runs.
func newWorldWith(t *testing.T, shards int, configure func(*cluster.Settings), prepare func(*Server), adjust ...func(*limits)) *world {
	w := startWorld(t, "ash/log", shards, configure, prepare, adjust...)
	w.await("a writable gateway", func() bool { return w.server.Status().Writable })
	return w
}

func startWorld(t *testing.T, leader cluster.Process, shards int, configure func(*cluster.Settings), prepare func(*Server), adjust ...func(*limits)) *world {
	c := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, testStores, ports.Reserve(t))
	c.Settings.CommandDeadline = 2 * testTimeout
	configure(&c.Settings)
	return startWorldOf(t, c, leader, shards, prepare, adjust...)
}

func startWorldOf(t *testing.T, c *cluster.Cluster, leader cluster.Process, shards int, prepare func(*Server), adjust ...func(*limits)) *world {
	w := &world{
		t: t, layout: c, address: c.Entries[0].Gateways[0].Client, clock: &jumpingClock{Clock: clock.System()},
		networks: map[cluster.Process]*transport.Network{}, leader: leader, term: 1,
		history: history{versions: map[string][]version{}},
	}
	w.executor = engine.NewExecutor(&w.history, engine.Entry{Times: engine.Times{Time: logclock.TimeOf(time.Now())}}, time.Hour, cluster.KnownSecret)
	w.executor.Interpret(script.NewInterpreter())
	w.history.add(w.executor.Finish())
	quiet, links := slog.New(slog.DiscardHandler), simtest.LastingSockets{Except: w.address} // only a script loses messages
	for _, p := range append(c.Logs(), c.Stores("ash")...) {
		network, err := transport.Listen(process.Config{Layout: cluster.NewLive(c), Self: p, Clock: clock.System(), Sockets: links, Logger: quiet})
		must(t, err)
		t.Cleanup(func() { network.Close() })
		w.networks[p] = network
		network.Serve(func(_ cluster.Process, frame []byte) { w.receive(p, frame) })
	}
	limits := defaultLimits
	limits.shutFor = testTimeout
	for _, change := range adjust {
		change(&limits)
	}
	server, err := open(process.Config{Layout: cluster.NewLive(c), Self: testGateway, Dir: t.TempDir(), Clock: w.clock, Sockets: links, Logger: quiet}, shards, limits)
	must(t, err)
	prepare(server)
	w.start(server)
	return w
}

func (w *world) start(server *Server) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- server.Run(ctx) }()
	w.server, w.stop = server, cancel
	w.t.Cleanup(func() {
		cancel()
		must(w.t, <-ended)
		if s := server.Status(); s.Waiting != 0 || s.HeldBytes != 0 || s.UnsentBytes != 0 || server.sessions.Memory.Large.Load() != 0 || server.sessions.Memory.Modest.Load() != 0 {
			w.t.Errorf("the accounts of memory do not balance: %+v, assembling %d", s, server.sessions.Memory.Large.Load())
		}
	})
}

func (w *world) receive(self cluster.Process, frame []byte) {
	message, err := wire.Decode(frame)
	if err != nil {
		w.t.Errorf("%s got a bad frame: %v", self, err)
		return
	}
	w.do(func() { w.post(parcel{self, message, func() { w.serve(self, message) }}) })
}

func (w *world) post(p parcel) {
	w.log = append(w.log, p)
	decided := pass
	if w.script != nil {
		decided = w.script(p)
	}
	if decided == pass {
		p.deliver()
	} else if decided == hold {
		w.held = append(w.held, p)
	}
}

func (w *world) send(from cluster.Process, lane transport.Lane, m wire.Message) {
	w.post(parcel{from, m, func() { w.networks[from].Send(testGateway, lane, wire.Encode(m)) }})
}

func (w *world) serve(self cluster.Process, message wire.Message) {
	if hello, ok := message.(*wire.Hello); ok {
		lane := transport.Control
		if hello.Echo != 0 {
			lane = transport.Bulk.Or(hello.Heavy)
		}
		w.send(self, lane, &wire.Standing{Term: w.term, Leading: self == w.leader, Refusal: w.refusal, Echo: hello.Echo, Holds: w.holds(hello), Callers: w.callers, CompactionDebt: w.debt})
	}
	if m, ok := message.(*wire.Confirm); ok {
		a := protocol.Attestation{Round: m.Round, From: protocol.ID(w.layout.HostOf(self.Place())), Term: w.term}
		if self == w.leader {
			sites := w.layout.Voting().Sites
			a.Members = &protocol.Membership{Voters: quorum.Half{Sites: sites}}
			for h := range sites.All() {
				a.Members.IDs = append(a.Members.IDs, protocol.ID(h))
			}
		}
		w.send(self, transport.Control, &wire.Attested{Attestation: a})
	}
	if self != w.leader || w.turnsAway(message) {
		return
	}
	if w.parker != nil {
		w.parker.resume()
	}
	switch m := message.(type) {
	case *wire.Register:
		stream := w.executor.Register()
		w.history.add(w.executor.Finish())
		w.send(self, transport.Bulk, &wire.Registered{Nonce: m.Nonce, Stream: stream})
	case *wire.Batch:
		if w.parker != nil && !m.Heavy {
			w.parker.take(m)
			return
		}
		w.executor.Advance(w.present())
		replies, outcome := w.executor.RunBatch(engine.Batch(*m))
		w.history.add(w.executor.Finish())
		w.idle = 0
		if outcome != engine.Early && outcome != engine.Confirmed {
			w.send(self, transport.Bulk.Or(m.Heavy), &wire.Replies{Stream: m.Stream, Number: m.Number, Replies: replies, Forgotten: outcome == engine.Forgotten,
				Released: logpos.Position{Term: w.term, Index: w.history.last()}})
		}
	case *wire.Read:
		w.fetch(m)
	}
}

func (w *world) turnsAway(message wire.Message) bool {
	var serial int64
	switch m := message.(type) {
	case *wire.Batch:
		serial = m.Users
	case *wire.Read:
		serial = m.Users
	default:
		return false
	}
	outdated := w.users != nil && serial < w.users.Serial()
	if outdated {
		w.send(w.leader, transport.Bulk, &wire.Users{Of: w.leader, Text: string(w.users.Marshal())})
	}
	return outdated
}

// holds takes every term for a part of the one history.
func (w *world) holds(hello *wire.Hello) logpos.Position {
	if hello.Answered.Term == 0 {
		return logpos.Position{}
	}
	return logpos.Position{Term: hello.Answered.Term, Index: w.history.last()}
}

func (w *world) present() engine.Time { return w.executor.Time() + engine.Time(w.idle) }

func (w *world) fetch(m *wire.Read) {
	if m.Postings != nil {
		w.fetchPostings(m)
		return
	}
	at := w.history.last()
	var answers [testStores]wire.Fetched
	for slot, key := range m.Keys {
		a := &answers[cluster.PartitionOf(cluster.KnownSecret, key).StoreNumber(testStores)]
		value, _ := schema.Abridge(key, w.history.at(at, key), (&wire.Fetch{Abridge: true, Limits: m.Limits}).Limit(slot))
		a.Slots, a.Values = append(a.Slots, uint32(slot)), append(a.Values, value)
	}
	if m.Scan != nil {
		answers[0] = w.history.page(m.Scan)
	}
	for n, a := range answers {
		a.Present = w.present()
		if a.ID, a.At, a.Term, a.Time = m.ID, at, m.Term, w.history.times[at]; len(a.Slots) > 0 || len(m.Keys) == 0 && n == 0 {
			w.send(cluster.StoreAt("ash", n), transport.Reads.Or(m.Heavy), &a)
		}
	}
}

func (h *history) page(scan *wire.Scan) (page wire.Fetched) {
	var keys [][]byte
	for key := range h.versions {
		if key[0] == engine.NamespaceKey && cluster.KnownSecret.Hash([]byte(key)) >= scan.From {
			keys = append(keys, []byte(key))
		}
	}
	slices.SortFunc(keys, func(a, b []byte) int { return cmp.Compare(cluster.KnownSecret.Hash(a), cluster.KnownSecret.Hash(b)) })
	if len(keys) > scan.Limit {
		keys, page.Next = keys[:scan.Limit], cluster.KnownSecret.Hash(keys[scan.Limit])
	}
	for _, key := range keys {
		page.Keys, page.Values = append(page.Keys, key), append(page.Values, h.at(h.last(), key))
	}
	return page
}

func (w *world) do(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
}

func (w *world) direct(script func(parcel) fate) { w.do(func() { w.script = script }) }

// every is a script that gives all messages of one type a fate.
func every[M wire.Message](decided fate) func(parcel) fate {
	return func(p parcel) fate {
		if _, ok := p.message.(M); ok {
			return decided
		}
		return pass
	}
}

// release ends the script, and delivers what it held.
func (w *world) release() {
	w.do(func() {
		held := w.held
		w.script, w.held = nil, nil
		for _, p := range held {
			p.deliver()
		}
	})
}

// seen lists the messages of one type so far, whatever their fate.
func seen[M wire.Message](w *world) (messages []M) {
	w.do(func() {
		for _, p := range w.log {
			if m, ok := p.message.(M); ok {
				messages = append(messages, m)
			}
		}
	})
	return messages
}

func (w *world) awaitHeld(count int) {
	w.t.Helper()
	w.await("a held message", func() (enough bool) {
		w.do(func() { enough = len(w.held) >= count })
		return enough
	})
}

func (w *world) awaitWaiting(count int) {
	w.t.Helper()
	w.await("waiting commands", func() bool { return w.server.Status().Waiting == count })
}

func (w *world) await(what string, condition func() bool) {
	w.t.Helper()
	for start := time.Now(); !condition(); time.Sleep(time.Millisecond) {
		if time.Since(start) > testTimeout {
			w.t.Fatalf("waited in vain for %s; status %+v", what, w.server.Status())
		}
	}
}

func (w *world) passDeadline() { w.clock.jump(w.server.cfg.Layout.Current().Settings.CommandDeadline) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
