package gateway

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

func TestAHostHasOneShareOfAWindowHoweverManyConnections(t *testing.T) {
	const crowd = 200
	w := newSlowWorld(t, 40_000)
	set := "SET k " + mebibyte[:3000]
	for range crowd {
		w.connect().send(set)
	}
	w.await("all to be read", func() bool { return w.server.snapshot().Counts.Commands == crowd })
	w.connectFrom(2).send(set).expect("OK")
	if sent := commandsIn(seen[*wire.Batch](w)); sent > crowd/2 {
		t.Errorf("it waited for %d commands of the crowd", sent)
	}
	w.passDeadline()
}

func TestAHostThatTakesAllConnectionsKeepsNoOtherOut(t *testing.T) {
	const limit = 32
	w := newWorld(t, func(l *limits) { l.connections = limit })
	for range limit {
		w.connect().send("PING").expect("PONG")
	}
	w.connect().expect("-ERR max number of clients reached")
	for host := range byte(limit / 2) {
		w.connectFrom(2 + host).send("PING").expect("PONG")
	}
	w.connectFrom(100).expect("-ERR max number of clients reached")
}

func TestAHostThatStallsInLargeCommandsKeepsNoOtherOut(t *testing.T) {
	const stalled, each = 4, 1 << 20
	w := newWorld(t, func(l *limits) { l.assembling = stalled * each })
	for range stalled {
		w.connect().write(fmt.Sprintf("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n", each))
	}
	w.await("their shares", func() bool { return w.server.sessions.Memory.Large.Load() > (stalled-1)*each })
	large := "SET k " + mebibyte[:320<<10]
	w.connect().send(large).expect("-UNAVAILABLE overload...")
	w.connectFrom(2).send(large).expect("OK")
}

func TestAHostThatFillsTheMemoryKeepsNoLargeCommandOfAnotherOut(t *testing.T) {
	w := newWorld(t, unmetered, func(l *limits) { l.heldInAll = 1 << 20 })
	w.direct(holdHeavy)
	for range 20 {
		w.connect().send("SET k " + mebibyte[:70_000])
	}
	w.await("all to be read", func() bool { return w.server.snapshot().Counts.Commands == 20 })
	other := w.connectFrom(2).send("SET k " + mebibyte[:70_000])
	w.await("it to be read", func() bool { return w.server.snapshot().Counts.Commands == 21 })
	w.release()
	other.expect("OK")
}

func TestRepliesThatAMultiNeverSendsArePaidForToo(t *testing.T) {
	const commands = 3000 // their "QUEUED"s alone would be paid for before status names anyone
	w := newWorld(t, func(l *limits) { l.ownWork = 1 << 20 })
	flood := w.connect()
	go io.WriteString(flood.socket, "MULTI\r\n"+strings.Repeat("COMMAND\r\n", commands))
	go io.Copy(io.Discard, flood.socket)
	w.await("status to name it", func() bool { return w.server.snapshot().CostlyClient != nil })
}

func TestAHostHasLittleUnderWayOnTheHeavyPaths(t *testing.T) {
	const connections = 20
	w := newWorld(t, unmetered)
	w.direct(holdHeavy)
	var all []*client
	for i := range connections {
		all = append(all, w.connect().send(fmt.Sprint("WATCH", strings.Repeat(fmt.Sprint(" k", i), engine.MaxWeight))))
	}
	w.awaitWaiting(connections)
	other := w.connectFrom(2).send("WATCH" + strings.Repeat(" other", 1000))
	w.await("the other host's read", func() bool {
		return slices.ContainsFunc(seen[*wire.Read](w), func(read *wire.Read) bool { return string(read.Keys[len(read.Keys)-1][1:]) == "other" })
	})
	w.server.shards.each(func(sh *shard) { // those seen would include reads that have timed out since
		if queued := sh.router.HeavyReads.Queued(); queued > 2 {
			t.Errorf("it is behind %d reads of one host", queued-1)
		}
	})
	w.release()
	for _, c := range append(all, other) {
		c.expect("OK")
	}
}

// startUnpipelinedClients has hosts of one connection each send small commands until the test ends.
func (w *world) startUnpipelinedClients() {
	for host := range byte(3) {
		c := w.connectFrom(10 + host)
		go func() {
			for reply := make([]byte, 5); ; {
				if _, err := io.WriteString(c.socket, frames("SET crowd 1")); err != nil {
					return
				}
				io.ReadFull(c.socket, reply)
			}
		}()
	}
	sh := w.server.shards.all[0]
	w.await("a census", func() bool { return sh.census.mostConnections.Load() > 0 })
}

func fewAreMany(l *limits) { l.crowd, l.usualConnections = 80, 8 }

func TestBesideManyUnpipelinedClientsAHostsHugeWritesAreSpacedOut(t *testing.T) {
	w := newWorld(t, unmetered, fewAreMany)
	w.startUnpipelinedClients()
	huge := "MSET" + strings.Repeat(" k "+mebibyte[:512<<10], 3)
	c, began := w.connect(), w.clock.Monotonic()
	c.send(huge).expect("OK")
	w.connectFrom(2).send(huge).expect("OK")
	w.connect().send("SET k " + mebibyte).expect("OK")
	c.send(huge).expect("OK")
	if took := w.clock.Monotonic() - began; took < time.Second {
		t.Errorf("two huge writes took %v", took)
	}
}

// Each holds up the log, and so the clients of all other gateways, of which the leader tells this one.
func TestAloneAtItsGatewayAHostsHugeWritesAreSpacedOut(t *testing.T) {
	self, other := callerAt(netip.MustParseAddr("127.0.0.1")), callerAt(netip.MustParseAddr("127.0.0.2"))
	for elsewhere, want := range map[wire.Callers]bool{wire.NoCallers: false, self: false, other: true, wire.SeveralCallers: true} {
		w := newWorld(t, unmetered)
		w.do(func() { w.callers = elsewhere })
		w.await("the leader's word", func() (heard bool) {
			w.server.shards.each(func(sh *shard) { heard = sh.census.elsewhere == elsewhere })
			return heard
		})
		w.connect().send("MSET" + strings.Repeat(" k "+mebibyte[:512<<10], 3)).expect("OK")
		w.server.shards.each(func(sh *shard) {
			if rests := !sh.cooldowns.Begin(netip.MustParseAddr("127.0.0.1").As16(), 0, 0); rests != want {
				t.Errorf("beside the callers %d: a pause is %v", elsewhere, rests)
			}
		})
	}
}

func TestTheLeaderIsToldWhichHostsCall(t *testing.T) {
	w := newWorld(t)
	for host, want := range []wire.Callers{callerAt(netip.MustParseAddr("127.0.0.1")), wire.SeveralCallers} {
		first, last := w.connect(), w.connectFrom(byte(1+host))
		w.await("a hello with the callers", func() bool {
			first.send("SET k v").expect("OK")
			last.send("GET k").expect("v")
			return slices.ContainsFunc(seen[*wire.Hello](w), func(h *wire.Hello) bool { return h.Callers == want })
		})
	}
}

func TestBesideManyUnpipelinedClientsAnOutsizedHostPaysForItsConnections(t *testing.T) {
	w := newWorld(t, fewAreMany, func(l *limits) { l.ownWork = 1 })
	w.startUnpipelinedClients()
	for range 8 {
		w.connect().send("PING").expect("PONG")
	}
	w.connect().send("PING")
	w.await("it to wait", func() (waits bool) {
		w.server.shards.each(func(sh *shard) { waits = sh.ownWork.waiting.Len() > 0 })
		return waits
	})
	w.connectFrom(2).send("PING").expect("PONG")
}

func TestAHeavyReadDoesNotWaitForAnotherHostsHugeOne(t *testing.T) {
	w, value := newWorld(t, unmetered), mebibyte[:100_000]
	w.connect().send("SET big "+mebibyte, "SET k "+value).expect("OK", "OK")
	isHuge := func(p parcel) bool {
		read, _ := p.message.(*wire.Read)
		return read != nil && string(read.Keys[0][1:]) == "big" && read.Limits[0] == engine.MaxValueBytes
	}
	w.direct(func(p parcel) fate { return map[bool]fate{true: hold}[isHuge(p)] })
	w.connect().send("MGET" + strings.Repeat(" big", 60))
	w.awaitHeld(1)
	w.connectFrom(2).send("GET k").expect(value)
	w.passDeadline()
}

func TestBesideACrowdAPatientPipelineGivesWay(t *testing.T) {
	for _, crowd := range []bool{false, true} {
		f := limitedFlood(t, 8, false)
		f.census.crowd = crowd
		bulk, others := &loader{sockets: f.dialMany(1, 4), window: 1 << 30}, f.connect(2, 50, 1)
		f.others = bulk.step
		f.run(5 * time.Second)
		bulk.paid = 0
		f.run(5 * time.Second)
		if gaveWay := sumOf(others).longest < floodFloor+50*time.Millisecond; gaveWay != crowd || bulk.refused > 0 || bulk.paid < 4*5000 {
			t.Errorf("beside a crowd (%v), the others took %v, and the load had %d paid and %d refused", crowd, sumOf(others).longest, bulk.paid, bulk.refused)
		}
	}
}

func TestTheGatewaysOwnWorkGivesWayAndIsOtherwiseNotCapped(t *testing.T) {
	sh := newBareShard(t)
	for _, step := range []struct {
		crowd, wanted bool
		late          time.Duration
		part          float64
	}{{false, true, 0, 1}, {false, true, tickEvery, leastOwnWork}, {true, true, 0, 1}, {true, false, 0, usualOwnWork}} {
		for range time.Minute / tickEvery {
			sh.census.crowd, sh.ownWork.wanted = step.crowd, step.wanted
			sh.tickOwnWork(step.late)
		}
		if sh.ownWork.part != step.part {
			t.Errorf("%+v: it gets %v of its rate", step, sh.ownWork.part)
		}
	}
}
