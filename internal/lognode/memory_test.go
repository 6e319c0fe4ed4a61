package lognode

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simnet"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// bank is a rig with one stream, which numbers its batches itself.
type bank struct {
	*rig
	stream  engine.StreamID
	batches uint64
}

func newBank(t *testing.T, configure func(*cluster.Cluster), sites ...string) *bank {
	r := newRigWith(t, func(c *cluster.Cluster) {
		c.Settings.LogBytes, c.Settings.CheckEveryAnswer = 64<<20, true
		if configure != nil {
			configure(c)
		}
	}, sites...)
	r.start(r.cluster.Processes()...)
	return &bank{rig: r, stream: r.register(1)}
}

func (b *bank) batch(lines ...string) (replies []engine.Reply) {
	b.t.Helper()
	b.batches++
	batch := &wire.Batch{Stream: b.stream, Number: b.batches, Confirmed: b.batches - 1}
	for _, line := range lines {
		batch.Commands = append(batch.Commands, parse(line))
	}
	b.ask(transport.Bulk, func() wire.Message { return batch }, func(m wire.Message) bool {
		answer, ok := m.(*wire.Replies)
		if ok = ok && answer.Stream == b.stream && answer.Number == b.batches; ok {
			replies = answer.Replies
		}
		return ok && !slices.ContainsFunc(replies, func(r engine.Reply) bool { return r.Kind != engine.KindInteger && r.Kind != engine.KindError })
	})
	return replies
}

// expect sends one command, whose reply must be a number or begin with an error's code.
func (b *bank) expect(line string, want any) {
	b.t.Helper()
	reply := b.batch(line)[0]
	if code, isError := want.(string); isError && !strings.HasPrefix(string(reply.Text), code) || !isError && (reply.Kind != engine.KindInteger || reply.Int != int64(want.(int))) {
		b.t.Fatalf("%s gives %d %s, want %v", line, reply.Int, reply.Text, want)
	}
}

func numbered(n int, format string) (lines []string) {
	for i := range n {
		lines = append(lines, fmt.Sprintf(format, i))
	}
	return lines
}

func (b *bank) leader() (leader *Server) {
	b.t.Helper()
	b.await("a log leads", func() bool {
		for _, log := range b.logs {
			if log.Unconfirmed().Writable {
				leader = log
			}
		}
		return leader != nil
	})
	return leader
}

func (b *bank) awaitWarm() {
	b.t.Helper()
	for name, log := range b.logs {
		b.await(string(name)+" is warm", func() bool { return log.memory.Status().Warmth() == 1 })
	}
}

// restartLogs waits until the stores have everything, so that no overlay will.
func (b *bank) restartLogs() {
	time.Sleep(time.Second)
	b.stop(b.cluster.Logs()...)
	b.start(b.cluster.Logs()...)
}

func (b *bank) requireNoMismatch() {
	b.t.Helper()
	time.Sleep(time.Second)
	for _, log := range b.logs {
		if log.memory.Status().Mismatches > 0 {
			b.t.Fatalf("%s reports %v", log.self, log.events.list())
		}
	}
}

func TestANewLeaderPaysWithoutAskingAStore(t *testing.T) {
	simtest.Run(t, testANewLeaderPaysWithoutAskingAStore)
}

func testANewLeaderPaysWithoutAskingAStore(t *testing.T) {
	b := newBank(t, nil, "ash", "chi", "dal")
	b.awaitWarm()
	b.batch("OPEN alice 100", "OPEN bob 0", "OPEN carol 50", "HOLD h carol bob 20")
	time.Sleep(time.Second)
	b.stop(b.leader().self)
	leader := b.leader()
	time.Sleep(time.Second)
	before := leader.memory.Status()
	b.expect("TRANSFER t alice bob 30", 70)
	b.expect("CAPTURE h", 20)
	b.expect("TRANSFER u alice nobody 1", "NOACCOUNT")
	b.requireNoMismatch()
	if after := leader.memory.Status(); after.Misses > before.Misses || after.Hits < before.Hits+7 || after.Checked < before.Checked+7 {
		t.Fatalf("the leader's memory went from %+v to %+v", before, after)
	}
}

func TestAColdLogLeadsByFetchingAndThenLoads(t *testing.T) {
	simtest.Run(t, testAColdLogLeadsByFetchingAndThenLoads)
}

func testAColdLogLeadsByFetchingAndThenLoads(t *testing.T) {
	const accounts = 600
	b := newBank(t, nil, "ash")
	b.batch(append(numbered(accounts, "OPEN a%d 100"), "OPEN shop 0", "HOLD h a0 shop 5")...)
	b.batch(numbered(accounts, "TRANSFER t%d a%[1]d shop 10")...)
	b.restartLogs()
	b.expect("TRANSFER t1 a1 shop 10", 90)
	b.expect("TRANSFER cold a2 shop 10", 80)
	if warmth := b.leader().memory.Status().Warmth(); warmth == 1 {
		t.Fatal("the log was to lead before it was warm")
	}
	b.awaitWarm()
	if m := b.leader().memory.Status(); m.Accounts != accounts+1 || m.IDs < accounts {
		t.Fatalf("the log has loaded %+v", m)
	}
	for i, reply := range b.batch(numbered(accounts, "TRANSFER t%d a%[1]d shop 10")...)[1:] {
		if reply.Int != 90 {
			t.Fatalf("the repeat of payment %d gives %d %s", i+1, reply.Int, reply.Text)
		}
	}
	b.expect("CAPTURE h", 5)
	b.expect("TRANSFER last shop a0 1", 10*accounts+10+5-1)
	b.requireNoMismatch()
}

func TestWhatALeaderNeverReleasedIsNotInItsMemory(t *testing.T) {
	simtest.Run(t, testWhatALeaderNeverReleasedIsNotInItsMemory)
}

func testWhatALeaderNeverReleasedIsNotInItsMemory(t *testing.T) {
	b := newBank(t, nil, "ash", "chi", "dal")
	b.awaitWarm()
	b.batch("OPEN alice 100", "OPEN bob 0")
	lost, old := b.register(2), b.leader()
	heal := b.env.Network().Impose(simnet.Fault{Between: func(from, to string) bool {
		return from != "nyc/gateway" && to != "nyc/gateway" && (cluster.Process(from).Place() == old.site) != (cluster.Process(to).Place() == old.site)
	}})
	bytes := old.log.Bytes()
	send(b.gateway, old.self, transport.Bulk, &wire.Batch{Stream: lost, Number: 1, Commands: []engine.Command{
		parse("TRANSFER t alice bob 60"), parse("OPEN ghost 1000"), parse("SET filler " + strings.Repeat("x", 32<<10)),
	}})
	b.await("the old leader has logged the payment", func() bool { return old.log.Bytes() > bytes+32<<10 })
	b.await("another log leads", func() bool { return b.leader() != old })
	b.expect("TRANSFER u alice bob 1", 99)
	heal()

	b.await("the old leader has the lead again", func() bool {
		leader := b.leader()
		leader.voter.step(func(now voting.Time) {
			if leader != old {
				_, _ = leader.voter.node.HandOver(now, b.cluster.HostOf(old.site)) // refused until it has caught up
			}
		})
		time.Sleep(100 * time.Millisecond)
		return leader == old
	})
	time.Sleep(time.Second)
	before := old.memory.Status()
	b.expect("TRANSFER v ghost bob 1", "NOACCOUNT")
	b.expect("TRANSFER t alice bob 90", 9)
	b.requireNoMismatch()
	if after := old.memory.Status(); after.Misses > before.Misses {
		t.Fatalf("the answers did not all come from its memory: %+v", after)
	}
}

func TestAccountsThatDoNotFitAreFetched(t *testing.T) {
	simtest.Run(t, testAccountsThatDoNotFitAreFetched)
}

func testAccountsThatDoNotFitAreFetched(t *testing.T) {
	const accounts = 3000
	b := newBank(t, func(c *cluster.Cluster) { c.Settings.LogMemoryBytes = 64 << 10 }, "ash")
	b.batch(append(numbered(accounts, "OPEN a%d 100"), "OPEN shop 0")...)
	b.restartLogs()
	time.Sleep(10 * time.Second)
	for i, reply := range b.batch(numbered(accounts, "TRANSFER t%d a%[1]d shop 10")...) {
		if reply.Int != 90 {
			t.Fatalf("payment %d gives %d %s", i, reply.Int, reply.Text)
		}
	}
	b.expect("TRANSFER u nobody shop 1", "NOACCOUNT")
	b.requireNoMismatch()
	if m := b.leader().memory.Status(); !m.Full || m.Bytes > m.Limit || m.Accounts > accounts/2 || m.Hits < accounts/4 || m.Misses < accounts/2 {
		t.Fatalf("the log's memory is %+v", m)
	}
}

// plantAmnesia makes a log believe that it has loaded everything from stores which had nothing.
func plantAmnesia(log *Server) {
	log.memory.Exclude(cluster.AllPartitions())
	log.memory.Exclude(cluster.PartitionSet{})
	for scan := log.memory.BeginScan(cluster.AllPartitions()); scan != nil; scan = log.memory.BeginScan(cluster.AllPartitions()) {
		scan.Request()
		must(scan.Take(&wire.Preloaded{At: log.memory.Position()}))
		scan.Close()
	}
}

func TestAWrongMemoryRaisesTheAlarmAndIsLoadedAgain(t *testing.T) {
	for name, provoke := range map[string]func(*bank){
		"by a spot check": func(b *bank) { b.expect("TRANSFER t alice bob 1", "NOACCOUNT") },
		"by the scrub":    func(*bank) { time.Sleep(8 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				b := newBank(t, func(c *cluster.Cluster) {
					c.Settings.CheckEveryAnswer, c.Settings.ScrubEvery = false, 8*time.Second
				}, "ash")
				b.batch("OPEN alice 100", "OPEN bob 0")
				b.restartLogs()
				b.awaitWarm()
				log := b.leader()
				plantAmnesia(log)
				b.stream, b.batches = b.register(2), 0 // the old one is forgotten too
				provoke(b)
				if time.Sleep(time.Second); log.memory.Status().Mismatches == 0 {
					t.Fatalf("there is no alarm: %+v", log.memory.Status())
				}
				b.expect("TRANSFER u alice bob 30", 70)
				b.awaitWarm()
				if m := log.memory.Status(); m.Accounts != 2 {
					t.Fatalf("the log has loaded %+v", m)
				}
			})
		})
	}
}

func TestFollowersNoticeAnIDThatTheLeaderTakesForNew(t *testing.T) {
	simtest.Run(t, testFollowersNoticeAnIDThatTheLeaderTakesForNew)
}

func testFollowersNoticeAnIDThatTheLeaderTakesForNew(t *testing.T) {
	b := newBank(t, nil, "ash", "chi")
	b.awaitWarm()
	b.batch("OPEN alice 100", "OPEN bob 0", "TRANSFER t alice bob 30")
	b.restartLogs()
	b.awaitWarm()
	leader := b.leader()
	leader.memory.Reset(leader.memory.Position())
	plantAmnesia(leader)
	b.stream, b.batches = b.register(2), 0
	b.batch("RELEASE t") // the leader has forgotten the accounts too, and this needs none
	time.Sleep(time.Second)
	for _, log := range b.logs {
		if events := fmt.Sprint(log.events.list()); log != leader && !strings.Contains(events, `took the id "t" for new`) {
			t.Fatalf("%s reports only %s", log.self, events)
		}
	}
}

func TestASiteCountsAsColdOnlyWhileItsLogLoads(t *testing.T) {
	simtest.Run(t, testASiteCountsAsColdOnlyWhileItsLogLoads)
}

func testASiteCountsAsColdOnlyWhileItsLogLoads(t *testing.T) {
	b := newBank(t, nil, "ash")
	isWarm := func() bool { return !b.leader().refreshCopy().Cold }
	b.awaitWarm()
	b.await("the new site counts as warm", isWarm)
	b.restartLogs()
	b.await("the site counts as cold, though its stores are warm", func() bool { return !isWarm() })
	b.await("the site counts as warm again", isWarm)
	if status := b.leader().memory.Status(); status.AccountPartitions < cluster.Partitions || status.IDPartitions < cluster.Partitions {
		t.Errorf("the site counts as warm with %+v", status)
	}
}
