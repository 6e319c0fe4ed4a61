package gateway

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/meter"
	"holdout/internal/wire"
)

var mebibyte = strings.Repeat("v", engine.MaxValueBytes)

// unmetered is for tests that move much, and are not about flow control.
func unmetered(l *limits) { l.leastWindow, l.ownWork = 1<<40, 1<<40 }

// holdHeavy holds up whatever is sent on the heavy paths.
func holdHeavy(p parcel) fate {
	batch, _ := p.message.(*wire.Batch)
	read, _ := p.message.(*wire.Read)
	if batch != nil && batch.Heavy || read != nil && read.Heavy {
		return hold
	}
	return pass
}

func TestOnlyLengthsCrossTheNetworkForCommandsThatNeedNoMore(t *testing.T) {
	w := newWorld(t, unmetered)
	c := w.connect()
	c.send("SET big " + mebibyte).expect("OK")
	c.send("EXISTS big", "STRLEN big", "TYPE big", "TTL big", "WATCH big").expect("1", "1048576", "string", "-1", "OK")
	for _, m := range seen[*wire.Fetched](w) {
		if size := len(wire.Encode(m)); size > 1000 {
			t.Fatalf("an answer has %d bytes", size)
		}
	}
}

func TestNothingLargeTakesALightPathOrHoldsOneUp(t *testing.T) {
	w := newWorld(t, unmetered)
	other := w.connect()
	other.send("SET big " + mebibyte).expect("OK")
	w.direct(holdHeavy)
	get := w.connect().send("GET big")
	expire := w.connect().send("EXPIRE big 100", "INCR after")
	set := w.connect().send("SET more " + mebibyte)
	exec := w.connect().send("MULTI", "INCR n", "GET big", "EXEC")
	w.await("all to turn to the heavy paths", func() bool { return w.server.snapshot().Counts.Deferred >= 3 })
	other.send("INCR m", "TTL big", "EXISTS after n more").expect("1", "-1", "0")
	for _, m := range seen[*wire.Replies](w) {
		if size := len(wire.Encode(m)); size > 1000 {
			t.Fatalf("a light batch has %d bytes of replies", size)
		}
	}
	w.release()
	get.expect(mebibyte)
	expire.expect("1", "1")
	set.expect("OK")
	exec.expect("OK", "QUEUED", "QUEUED", "[1 "+mebibyte+"]")
}

func TestAWriteWithAHugeReplyIsRefusedBeforeAnyOfItMoves(t *testing.T) {
	w := newWorld(t, unmetered)
	c := w.connect()
	c.send("SET big " + mebibyte).expect("OK")
	w.direct(holdHeavy)
	c = w.connect().send("MULTI", "INCR n", "MGET"+strings.Repeat(" big", 63), "EXEC", "EXISTS n")
	c.expect("OK", "QUEUED", "QUEUED", "-ERR a command or MULTI that writes may put up to 4194304 bytes into the log...", "0")
}

func TestAReadTooLargeForTheLogKeepsItsPlaceBetweenWrites(t *testing.T) {
	c := newWorld(t, unmetered).connect()
	c.send("SET big " + mebibyte).expect("OK")
	c.send("SET k 1", "MGET k"+strings.Repeat(" big", 5), "SET k 2", "GET k")
	c.expect("OK", "[1"+strings.Repeat(" "+mebibyte, 5)+"]", "OK", "2")
}

// Values of every size come and go under deep pipelines, which so change paths and are deferred
// again and again, while messages are lost and leaders change.
func TestOrderSurvivesDeferralsAndFailovers(t *testing.T) {
	w := newWorld(t, unmetered)
	w.beUnreliable(60, 60)
	var clients sync.WaitGroup
	for id := range 6 {
		c, random := w.connect(), rand.New(rand.NewPCG(3, uint64(id)))
		var script strings.Builder
		var due []string
		key, counter := fmt.Sprint("k", id), fmt.Sprint("n", id)
		for n := range 12 {
			value, count := mebibyte[:[]int{10, 1000, 5000, 30_000, 200_000}[random.IntN(5)]], strconv.Itoa(n+1)
			script.WriteString(frames("SET "+key+" "+value, "GET "+key, "INCR "+counter, "EXPIRE "+key+" 1000", "GET "+counter, "GETDEL "+key))
			due = append(due, "OK", value, count, "1", count, value)
		}
		clients.Go(func() { c.write(script.String()) })
		clients.Go(func() { c.expect(due...) })
	}
	clients.Wait()
	if w.server.snapshot().Counts.Deferred == 0 {
		t.Error("nothing was deferred")
	}
}

func TestALargeReplyIsNotCopiedToWaitForItsClient(t *testing.T) {
	const clients, copies = 8, 60
	w := newWorld(t, unmetered)
	w.connect().send("SET big " + mebibyte).expect("OK")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range clients {
		w.connect().send("MGET" + strings.Repeat(" big", copies))
	}
	w.await("the replies", func() bool { return w.server.snapshot().UnsentBytes > clients*copies<<20 })
	runtime.ReadMemStats(&after)
	if made := after.TotalAlloc - before.TotalAlloc; made > clients*copies<<20/4 {
		t.Fatalf("%d MiB were allocated", made>>20)
	}
}

func TestAClientWaitsForItsOwnShareAndIsNamed(t *testing.T) {
	t.Parallel()
	w := newSlowWorld(t, 100_000)
	greedy, other := w.connect(), w.connect()
	greedy.send("CLIENT SETNAME loader").expect("OK")
	greedy.write(strings.Repeat(frames("SET bulk "+mebibyte[:50_000]), 100))
	other.send("SET k "+mebibyte[:3000], "INCR n").expect("OK", "1")
	w.await("status to name it", func() bool { return w.server.snapshot().CostlyClient != nil })
	if status, _ := json.Marshal(w.server.snapshot()); strings.Contains(string(status), "bulk") {
		t.Errorf("status shows the client's key: %s", status)
	}
	if c := w.server.snapshot().CostlyClient; c.Name != "loader" || c.Address != greedy.socket.LocalAddr().String() {
		t.Errorf("status names %+v", c)
	}
	if sent := commandsIn(seen[*wire.Batch](w)); sent > 50 {
		t.Errorf("%d commands have been sent", sent)
	}
	w.clock.jump(w.server.shards.deadline - 10*time.Second)
	w.await("it to be forgotten", func() bool { w.clock.jump(meter.NoticePeriod); return w.server.snapshot().CostlyClient == nil })
}

func TestAFloodThatWaitsForItsShareStaysInItsSocket(t *testing.T) {
	w := newSlowWorld(t, 100_000)
	go io.WriteString(w.connect().socket, strings.Repeat(frames("SET k "+mebibyte[:20_000]), 1000))
	w.await("it to be held back", func() bool { return w.server.snapshot().CostlyClient != nil })
	if held := w.server.snapshot().HeldBytes; held > 200_000 {
		t.Errorf("the gateway holds %d bytes of it", held)
	}
}

func TestAGatewayWhoseClientsGetNoWritesIsNotWritable(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.connections = 2 })
	hog := w.connect()
	hog.send("PING").expect("PONG")
	w.connect().send("PING").expect("PONG")
	var reason string
	w.await("status to say so", func() bool {
		w.connect().expect("-ERR max number of clients reached")
		time.Sleep(50 * time.Millisecond)
		reason = w.server.Status().Reason
		return strings.Contains(reason, "no room for more connections")
	})
	if !strings.Contains(reason, "127.0.0.1 has the most of it, on 2 connections") {
		t.Errorf("the reason is %q", reason)
	}
	hog.send("INCR n").expect("1")
	if reason := w.server.Status().Reason; strings.Contains(reason, "no writes") {
		t.Errorf("after a write, the reason is %q", reason)
	}
}

func TestThoseWhoFillTheMemoryCannotKeepOthersOut(t *testing.T) {
	w := newWorld(t, unmetered, func(l *limits) { l.heldInAll = 1 << 20 })
	w.direct(holdHeavy)
	w.connect().write(strings.Repeat(frames("SET k "+mebibyte[:1<<17-500]), 8) + strings.Repeat(frames("INCR m"), 10))
	w.await("the memory to be full", func() bool { return w.server.snapshot().Counts.Overloaded > 0 })
	w.connect().send("INCR n").expect("1")
	w.release()
}

func TestALargeCommandIsPaidForAsItIsRead(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.ownWork = 1 << 20 })
	go io.WriteString(w.connect().socket, frames("MSET"+strings.Repeat(" k "+mebibyte, 60)))
	w.await("it to be held back", func() bool { return w.server.snapshot().CostlyClient != nil })
	if read := w.server.snapshot().Counts.Commands; read > 0 {
		t.Error("all of it was read first")
	}
}

func TestCommandsThatNeedNoClusterArePaidForToo(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.ownWork = 1 << 20 })
	const pings = 300_000
	flood := w.connect()
	go io.WriteString(flood.socket, strings.Repeat("PING\r\n", pings))
	go io.Copy(io.Discard, flood.socket)
	w.await("status to name it", func() bool { return w.server.snapshot().CostlyClient != nil })
	w.connect().send("PING", "INCR n").expect("PONG", "1")
	if read := w.server.snapshot().Counts.Commands; read >= pings {
		t.Errorf("%d commands have been read", read)
	}
}

func TestLittleIsReadOfConnectionsThatWaitForTheirShare(t *testing.T) {
	const connections = 50
	w := newWorld(t, func(l *limits) { l.leastWindow, l.large.Start, l.large.Least = 1, 1, 1 })
	w.direct(every[*wire.Read](hold))
	for range connections {
		c := w.connect()
		defer c.reset()
		go io.WriteString(c.socket, strings.Repeat(frames("MGET"+strings.Repeat(" k", 63)), 1000))
	}
	w.await("them to be held back", func() bool { return w.heldBack() == connections })
	if read := w.server.snapshot().Counts.Commands; read > 20*connections {
		t.Errorf("%d commands have been read", read)
	}
	w.passDeadline()
}

// heldBack counts the connections that are not being read, and have nothing left to take in.
func (w *world) heldBack() (count int) {
	w.server.shards.each(func(sh *shard) {
		for _, p := range sh.pipelines.all() {
			if p.staging.closed.Load() && p.staging.left.Load() == 0 {
				count++
			}
		}
	})
	return count
}

func TestInputAfterAQuitIsPaidFor(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.ownWork = 100_000 })
	go io.WriteString(w.connect().socket, "QUIT\r\n"+strings.Repeat(mebibyte, 10))
	w.await("it to be held back", func() bool {
		w.server.shards.each(func(sh *shard) { // the connection lingers for only a few seconds of real time
			if sh.ownWork.waiting.Len() > 0 {
				w.clock.jump(tickEvery)
			}
		})
		return w.server.snapshot().CostlyClient != nil
	})
}

func TestNoMoreWorkIsDoneForAClientThatHasGone(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.ownWork = 50_000 })
	c := w.connect()
	c.write(strings.Repeat("COMMAND\r\n", 1500)) // which would take minutes
	w.await("the first replies", func() bool { return w.server.snapshot().Counts.Commands > 2 })
	c.reset()
	w.await("its connection to end", func() bool { return w.server.snapshot().Connections == 0 })
	if done := w.server.snapshot().Counts.Commands; done > 100 {
		t.Errorf("%d commands were answered", done)
	}
}
