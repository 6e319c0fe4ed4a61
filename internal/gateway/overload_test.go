package gateway

import (
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/fifo"
	"holdout/internal/gateway/meter"
	"holdout/internal/gateway/pause"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// flood is a shard without sockets, before a cluster that answers so many writes a millisecond
// and takes floodFloor to do it. Its clients send again as soon as they have any reply.
type flood struct {
	*shard
	writes   *modelPath
	capacity int
	further  time.Duration // comes on top of floodFloor
	dice     *rand.Rand    // chooses which client sends first
	underWay fifo.Queue[flight]
	clients  []*floodClient
	others   func() // runs once a millisecond, for clients of other kinds
}

// modelPath stands in for a stream, or for the read path.
type modelPath struct {
	leaderless bool
	waiting    fifo.Queue[upstream.Handle]
	commands   int // that have been sent
}

func (m *modelPath) Add(t upstream.Handle) { m.waiting.Push(t) }
func (m *modelPath) Serving() bool         { return !m.leaderless }
func (m *modelPath) Queued() int           { return m.waiting.Len() + m.commands }

// noNetwork loses every frame.
type noNetwork struct{}

func (noNetwork) Send(cluster.Process, transport.Lane, []byte) bool { return true }

// newBareShard has no goroutine, no connection and no cluster.
func newBareShard(t *testing.T) *shard {
	layout, quiet := cluster.NewLive(cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 7000)), slog.New(slog.DiscardHandler)
	shared := &common{costly: new(meter.CostlyClients), layout: layout, clock: clock.System(), deadline: 10 * time.Second, payments: new(admission.Payments), upstream: &upstream.Shared{Network: noNetwork{}}}
	shared.pauses = pause.New(math.MaxInt64, 0, 0)
	sh := newShard(shared, quiet, quiet, defaultLimits)
	t.Cleanup(sh.poller.Close)
	return sh
}

type flight struct {
	upstream.Handle
	sentAt time.Duration
}

type floodClient struct {
	*pipeline
	depth           int
	command         func() engine.Command // the next, if it is not an INCR
	served, refused int
	longest         time.Duration // of those served
	sentAt          fifo.Queue[time.Duration]
}

var floodSeed = flag.Uint64("flood-seed", 1, "decides the order in which the clients of a flood send")

const floodFloor = 40 * time.Millisecond

func newFlood(t *testing.T, capacity int) *flood {
	if testing.Short() {
		t.Skip("it has one goroutine, and is slow under the race detector")
	}
	f := &flood{shard: newBareShard(t), writes: new(modelPath), capacity: capacity, dice: rand.New(rand.NewPCG(*floodSeed, 0))}
	f.now, f.stopBy, f.gates.writes.path = time.Hour, 2*time.Hour, f.writes
	return f
}

func (f *flood) connect(host byte, connections, depth int) (clients []*floodClient) {
	for range connections {
		clients = append(clients, &floodClient{pipeline: &pipeline{shard: f.shard, host: netip.AddrFrom4([4]byte{10, 0, 0, host}), hostUsage: new(hostUsage)}, depth: depth})
	}
	f.clients = append(f.clients, clients...)
	return clients
}

var increment, _ = engine.Parse([][]byte{[]byte("INCR"), []byte("n")})

// run starts every client's counts afresh.
func (f *flood) run(length time.Duration) {
	for _, c := range f.clients {
		c.served, c.refused, c.longest = 0, 0, 0
	}
	s := f.writes
	for end := f.now + length; f.now < end; f.now += time.Millisecond {
		for n := 0; n < f.capacity && f.underWay.Len() > 0 && f.now-f.underWay.First().sentAt >= floodFloor+f.further; n++ {
			t := *f.underWay.First()
			f.underWay.Pop()
			s.commands--
			t.Window.Answered(int(t.Bytes), t.sentAt, f.now)
			if t.Stored > 0 {
				f.router.Stores.Replied(int(t.Stored), 1, t.sentAt, f.now)
			}
			t.Connection.Resolve(&t.Handle)
			t.Connection.Complete(&t.Handle, &engine.Reply{Kind: engine.KindInteger})
		}
		if f.now%tickEvery == 0 {
			f.tickGates(f.now)
		}
		for i := 0; i < len(f.touched); i++ {
			p := f.touched[i]
			p.touched = false
			p.advance()
		}
		f.touched, f.ready = f.touched[:0], f.ready[:0]
		first := f.dice.IntN(len(f.clients))
		for n := range f.clients {
			f.clients[(first+n)%len(f.clients)].goOn()
		}
		if f.others != nil {
			f.others()
		}
		for _, g := range f.gates.all() {
			g.serve()
		}
		f.serveOwnWork()
		for ; s.waiting.Len() > 0; s.waiting.Pop() {
			f.underWay.Push(flight{*s.waiting.First(), f.now})
			s.commands++
		}
	}
}

func (c *floodClient) goOn() {
	for c.sender.state.Swap(idle) != idle {
		for reply := range strings.Lines(string(c.sender.chunk.Text)) {
			if reply[0] == '-' {
				c.refused++
			} else {
				c.served, c.longest = c.served+1, max(c.longest, c.shard.now-*c.sentAt.First())
			}
			c.sentAt.Pop()
		}
		c.noteTaken()
		c.sendReplies()
	}
	if c.sentAt.Len() == c.depth {
		return
	}
	var requests []session.Request
	for c.sentAt.Len() < c.depth {
		c.sentAt.Push(c.shard.now)
		command := increment
		if c.command != nil {
			command = c.command()
		}
		requests = append(requests, session.Request{Call: upstream.Call{Command: command, Cost: command.Cost(), Write: true, Deadline: c.shard.now + c.shard.deadline}, Came: c.shard.now})
	}
	c.admitAll(requests)
	c.advance()
}

func sumOf(clients []*floodClient) (sum floodClient) {
	for _, c := range clients {
		sum.served, sum.refused, sum.longest = sum.served+c.served, sum.refused+c.refused, max(sum.longest, c.longest)
	}
	return sum
}

func TestUnderOverloadWhatIsAdmittedIsAnsweredQuicklyAndNoHostStarvesAnother(t *testing.T) {
	t.Run("pipelines that repeat their payments", func(t *testing.T) { checkSharesUnderOverload(t, true) })
	t.Run("patient pipelines", func(t *testing.T) { checkSharesUnderOverload(t, false) })
}

func checkSharesUnderOverload(t *testing.T, repeating bool) {
	const capacity, length = 5, 10 * time.Second
	f := newFlood(t, capacity)
	pool, pipelines, light := f.connect(1, 3000, 1), f.connect(2, 2*admission.ManyConnections, 1000), f.connect(3, 1, 1)
	if repeating {
		repeatPayments(pipelines)
	}
	f.run(20 * time.Second)
	f.run(length)
	all, most := sumOf(f.clients), capacity*int(length.Milliseconds())
	if all.served < most*95/100 {
		t.Errorf("%d were served, of %d that could be", all.served, most)
	}
	quickly := floodFloor + 150*time.Millisecond + 2*tickEvery
	if s := sumOf(pool); s.longest > quickly+admission.ShortWait || s.served < most/3 || s.refused == 0 || s.refused > 3000*int(length/admission.ShortWait) {
		t.Errorf("the pool had %d served, within %v, and %d refused", s.served, s.longest, s.refused)
	}
	if s := sumOf(pipelines); s.served < most/3 || (s.refused > 0) != repeating || repeating && s.longest > quickly+2*admission.LongWait {
		t.Errorf("the pipelines had %d served, within %v, and %d refused", s.served, s.longest, s.refused)
	}
	if s := sumOf(light); s.refused > 0 || s.served == 0 || s.longest > quickly {
		t.Errorf("the light client had %d served, within %v, and %d refused", s.served, s.longest, s.refused)
	}
}

func TestABulkLoadIsSlowedAndNotRefused(t *testing.T) {
	f := newFlood(t, 5)
	bulk, light := f.connect(1, 2, maxQueued), f.connect(1, 1, 1)
	if f.run(20 * time.Second); sumOf(f.clients).refused > 0 {
		t.Errorf("%d were refused", sumOf(f.clients).refused)
	}
	if f.run(5 * time.Second); light[0].longest > 2*(floodFloor+admission.WriteDelayTarget) || sumOf(bulk).served < 20_000 {
		t.Errorf("beside a bulk load of which %d were served, a client of the same host waited %v", sumOf(bulk).served, light[0].longest)
	}
}

// A new leader's stores start cold, so the backlog moves slowly at first.
func TestNothingIsRefusedForAnOutageOrASlowStartAfterIt(t *testing.T) {
	for _, leaderless := range []bool{false, true} {
		f := newFlood(t, 100)
		f.connect(1, 2000, 1)
		refusedIn := func(length time.Duration, capacity int) int {
			f.capacity = capacity
			f.run(length)
			return sumOf(f.clients).refused
		}
		refused := refusedIn(7*time.Second, 100)
		f.writes.leaderless = leaderless
		refused += refusedIn(3*time.Second, 0)
		f.writes.leaderless = false
		if refused += refusedIn(4*time.Second, 2); refused > 0 {
			t.Errorf("%d were refused", refused)
		}
		if refusedIn(3*time.Second, 2) == 0 {
			t.Error("a queue that stays too long is never taken for overload")
		}
	}
}

// withoutService makes the leader refuse writes, and returns what ends that.
func (w *world) withoutService() (resume func()) {
	w.do(func() { w.refusal = "not now" })
	w.await("the refusal", func() bool { return strings.Contains(w.server.Status().Reason, "not now") })
	return func() { w.do(func() { w.refusal = "" }) }
}

func (c *client) reset() {
	c.socket.SetLinger(0)
	c.socket.Close()
}

func TestNothingIsDoneForAClientThatHasGone(t *testing.T) {
	w := newWorld(t)
	resume := w.withoutService()
	patient, reset, closed := w.connect().send("INCR n"), w.connect().send("INCR n", "INCR n"), w.connect().send("INCR n")
	w.awaitWaiting(4)
	time.Sleep(4 * session.ClosedLate)
	reset.reset()
	closed.socket.CloseWrite()
	closed.expect("-UNAVAILABLE the client closed...")
	w.await("their connections to be freed", func() bool { return w.server.Status().Connections == 1 })
	resume()
	patient.expect("1")
	patient.send("GET n").expect("1")
}

// scriptInAnOutage gives a world in which a script has sent its commands and closed its side during an outage.
func scriptInAnOutage(t *testing.T, outage func(*world) func(), commands ...string) (w *world, script *client, resume func()) {
	for {
		w = newWorld(t)
		if resume, script = outage(w), w.connect(); script.sendAndClose(frames(commands...)) {
			return w, script, resume
		}
	}
}

func TestAScriptThatClosesBehindItsLastCommandGetsItsReplies(t *testing.T) {
	w, script, resume := scriptInAnOutage(t, (*world).withoutService, "INCR n", "GET n")
	w.awaitWaiting(2)
	time.Sleep(2 * lastChance)
	resume()
	script.expect("1", "1")
}

func commandsSent(w *world) (count int) {
	numbers := map[uint64]bool{}
	for _, b := range seen[*wire.Batch](w) {
		if !numbers[b.Number] {
			numbers[b.Number], count = true, count+len(b.Commands)
		}
	}
	return count
}

func TestARetryJoinsItsOriginal(t *testing.T) {
	w := newWorld(t)
	w.connect().send("OPEN a 100", "OPEN b 0").expect("1", "1")
	listed := func(count int) {
		w.await("the originals", func() bool { return w.server.shards.upstream.Originals.Len() == count })
	}
	w.direct(every[*wire.Batch](hold))
	original, early := w.connect().send("TRANSFER t a b 30"), w.connect().send("CAPTURE h")
	listed(2)
	original.reset()
	w.awaitWaiting(1)
	retry, other := w.connect().send("TRANSFER t a b 30", "BALANCE a"), w.connect().send("TRANSFER t a b 31")
	hold := w.connect().send("HOLD h a b 5")
	w.awaitWaiting(5)
	capture := w.connect().send("CAPTURE h")
	w.awaitWaiting(6)
	w.release()
	retry.expect("70", "[[65 ...")
	other.expect("-IDCONFLICT...")
	hold.expect("65")
	early.expect("-NOHOLD...")
	capture.expect("5") // NOHOLD decides nothing, so it does not speak for a later attempt
	if sent, joined := commandsSent(w), w.server.Status().Counts.Joined; sent != 7 || joined != 1 {
		t.Errorf("%d commands were sent, and %d joined", sent, joined)
	}
	listed(0)
}

func TestWhatIsAdmittedIsAnsweredInTimeForClientsThatTimeOut(t *testing.T) {
	const timeout = 100 * time.Millisecond
	f := newFlood(t, 5)
	f.connect(1, 3000, 1)
	for range 10 * time.Second / admission.TimeoutPeriod {
		for range 2 * admission.ManyTimeouts {
			f.timeouts.Note(timeout, f.now)
		}
		f.run(admission.TimeoutPeriod)
	}
	if latency := f.now - f.underWay.First().sentAt; latency >= timeout || sumOf(f.clients).served < 5*95 {
		t.Errorf("%d were served in the last %v, after %v in the cluster", sumOf(f.clients).served, admission.TimeoutPeriod, latency)
	}
}

func TestARoundLetsInAFewConnectionsAndALateOneFewer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sh, q := &shard{common: &common{work: make(chan struct{}, 1)}}, admission.NewQuota(8, 1)
		for range 8 + 2 + 1 + 8 + 3 {
			go sh.awaitTurn(q)
		}
		for _, round := range []struct {
			passed int
			late   time.Duration
		}{{8, 2 * admission.HalveAfter}, {2, time.Hour}, {1, 0}, {8, 0}, {3, 0}, {0, 0}} {
			synctest.Wait()
			if woken, passed := sh.woken.Swap(false), q.Renew(round.late); passed != round.passed || woken != (passed > 0) {
				t.Fatalf("a round let in %d and not %d, or was not asked for", passed, round.passed)
			}
		}
	})
}

// The link carries too little for the writes alone, so reads always have too much delay.
func TestFloorsDoNotPushEachOtherUp(t *testing.T) {
	const perTick, bytes, floor = 80, 270, 20 * time.Millisecond
	f := newFlood(t, 0)
	f.gates.reads.path = new(modelPath)
	gates, sent := []*gate{&f.gates.writes, &f.gates.reads}, map[*admission.Window]int{}
	for _, g := range gates {
		f.dial(1).setWait(wait{gate: g, class: admission.Bulk})
	}
	var link fifo.Queue[flight]
	var worst time.Duration
	for began := f.now; f.now < began+time.Minute; f.now += tickEvery {
		if f.now == began+time.Minute/2 {
			worst, sent = 0, map[*admission.Window]int{}
		}
		for n := 0; n < perTick && link.Len() > 0 && f.now-link.First().sentAt >= floor; n++ {
			link.First().Window.Answered(bytes, link.First().sentAt, f.now)
			worst = max(worst, f.now-link.First().sentAt)
			link.Pop()
		}
		f.tickGates(f.now)
		for _, g := range gates {
			for ; !g.window.Full(); sent[g.window]++ {
				g.window.Add(bytes)
				link.Push(flight{upstream.Handle{Window: g.window}, f.now})
			}
		}
	}
	if writes, reads := sent[gates[0].window], sent[gates[1].window]; worst > floor+300*time.Millisecond || writes < 3*reads {
		t.Errorf("%d writes and %d reads were sent, and took up to %v", writes, reads, worst)
	}
}
