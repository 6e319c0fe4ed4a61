package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

// keyIn finds a key that a given store owns.
func keyIn(store int) string {
	for n := 0; ; n++ {
		key := fmt.Sprint("key", n)
		if cluster.PartitionOf(cluster.KnownSecret, append([]byte{engine.NamespaceKey}, key...)).StoreNumber(testStores) == store {
			return key
		}
	}
}

func TestPlainReadsStayOutOfTheLog(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("SET k v").expect("OK")
	c.send("GET k", "MULTI", "GET k", "EXEC").expect("v", "OK", "QUEUED", "[v]")
	if logged := commandsIn(seen[*wire.Batch](w)); logged != 1 {
		t.Fatalf("%d commands went through the stream", logged)
	}
}

func TestReadDoesNotOvertakeAWrite(t *testing.T) {
	w := newWorld(t)
	w.direct(every[*wire.Batch](hold))
	c := w.connect().send("SET k new", "GET k")
	w.await("both to be sent", func() bool { return commandsIn(seen[*wire.Batch](w)) >= 2 })
	w.release()
	c.expect("OK", "new")
}

func TestALargeReplyDoesNotHoldUpThePaymentsAfterIt(t *testing.T) {
	const payments = 200
	w := newWorld(t)
	c, value := w.connect(), strings.Repeat("v", 512<<10)
	c.send("SET k "+value, "GET k").expect("OK", value)
	w.direct(every[*wire.Batch](hold))
	before := commandsIn(seen[*wire.Batch](w))
	for range payments {
		c.send("OPEN a 1")
	}
	w.await("all to be sent", func() bool { return commandsIn(seen[*wire.Batch](w)) >= before+payments })
	w.release()
}

func TestWriteDoesNotOvertakeARead(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("SET k old").expect("OK")
	w.direct(every[*wire.Read](hold))
	c.send("GET k")
	w.awaitHeld(1)
	c.send("SET k new")
	w.await("the write", func() bool { return len(seen[*wire.Replies](w)) >= 2 })
	w.release() // the read is served only now
	c.expect("old", "OK")
}

func TestReadsOfAConnectionNeverGoBack(t *testing.T) {
	for name, outcome := range map[string]fate{"the first is slow": hold, "the first is lost": drop} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			reader, writer := w.connect(), w.connect()
			writer.send("SET k 1").expect("OK")
			reads := 0
			w.direct(func(p parcel) fate {
				if _, ok := p.message.(*wire.Read); ok {
					if reads++; reads != 2 {
						return hold
					}
				}
				return pass
			})
			reader.send("GET k")
			w.awaitHeld(1)
			reader.send("GET k")
			w.await("the second read's answer", func() bool { return len(seen[*wire.Fetched](w)) >= 1 })
			writer.send("SET k 2").expect("OK")
			if outcome == drop {
				w.do(func() { w.held = w.held[1:] })
			}
			w.release()
			reader.expect("2", "2")
		})
	}
}

func TestReadOfSeveralStoresSeesOnePosition(t *testing.T) {
	w := newWorld(t)
	a, b := keyIn(0), keyIn(1)
	reader, writer := w.connect(), w.connect()
	writer.send("MSET " + a + " 1 " + b + " 1").expect("OK")
	w.direct(func(p parcel) fate {
		if p.peer == "ash/store-1" {
			return hold
		}
		return pass
	})
	reader.send("MGET " + a + " " + b)
	w.awaitHeld(1)
	writer.send("MSET " + a + " 2 " + b + " 2").expect("OK")
	w.do(func() { // the second store answers the same attempt, but from later on
		m := w.held[0].message.(*wire.Fetched)
		m.At = w.history.last()
		m.Values[0] = w.history.at(m.At, append([]byte{engine.NamespaceKey}, b...))
	})
	w.release()
	reader.expect("[2 2]")
}

func TestFailedReadIsTriedAgainUntilItsDeadline(t *testing.T) {
	w := newWorld(t)
	w.direct(func(p parcel) fate {
		if m, ok := p.message.(*wire.Fetched); ok {
			*m = wire.Fetched{ID: m.ID, Failure: "the store is copying"}
		}
		return pass
	})
	c := w.connect().send("GET k")
	w.await("retries", func() bool { return len(seen[*wire.Read](w)) >= 3 })
	w.server.shards.all[0].age(w.server.shards.deadline)
	c.expect("-UNAVAILABLE...")
	c.send("GET k")
	w.awaitWaiting(1)
	w.release()
	c.expect("nil")
}

func TestOnlyTheReadThatIsTooLargeFails(t *testing.T) {
	w := newWorld(t)
	a := keyIn(0)
	w.direct(func(p parcel) fate {
		if m, ok := p.message.(*wire.Fetched); ok && len(m.Slots) > 1 {
			*m = wire.Fetched{ID: m.ID, At: m.At, TooLarge: true}
		}
		return pass
	})
	w.connect().send("GET "+a, "MGET a b c d e f", "GET "+a).expect("nil", "-ERR a command or MULTI may read...", "nil")
}

func TestBusyConnectionReturnsToTheReadPath(t *testing.T) {
	w := newWorld(t)
	w.direct(func(p parcel) fate {
		if b, ok := p.message.(*wire.Batch); ok && b.Number > 1 {
			return hold
		}
		return every[*wire.Replies](hold)(p)
	})
	c := w.connect().send("SET k v")
	w.awaitHeld(1)
	c.send("GET k") // behind the write, so in the stream, where it stays unanswered
	w.await("the read's batch", func() bool {
		return slices.ContainsFunc(seen[*wire.Batch](w), func(b *wire.Batch) bool { return b.Number == 2 })
	})
	w.do(func() { w.held[0].deliver() })
	c.expect("OK")
	w.clock.jump(returnToReadPath)
	c.send("GET k").expect("v", "v")
}

func TestScanVisitsEveryLiveKeyOnce(t *testing.T) {
	w := newWorld(t)
	c, want := w.connect(), []string{}
	for n := range 50 {
		c.send(fmt.Sprintf("MSET a%d v b%d v agone%d v", n, n, n), fmt.Sprint("DEL agone", n)).expect("OK", "1")
		want = append(want, fmt.Sprint("a", n))
	}
	var got []string
	for cursor := "0"; ; {
		page := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(c.send("SCAN " + cursor + " MATCH a* COUNT 7").read()))
		if cursor, got = page[0], append(got, page[1:]...); cursor == "0" {
			break
		}
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Fatalf("got %v", got)
	}
	c.send("SET z v", "SCAN 0 MATCH z COUNT 1000", "DEL z").expect("OK", "[0 [z]]", "1")
}

// The last entry is older than the key's deadline, and the present is not.
func TestAKeyIsNeverReadAfterItHasExpired(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	expire := func() {
		c.send("SET other 1", "SET k v PX 5").expect("OK", "OK")
		w.do(func() { w.idle = 10 * time.Millisecond })
	}
	expire()
	c.send("GET other", "EXISTS other k", "GET other").expect("1", "1", "1")
	expire()
	c.send("MULTI", "EXISTS k", "EXEC").expect("OK", "QUEUED", "[0]")
	expire()
	c.send("WATCH other k").expect("OK") // a key that had expired already has not changed
	c.send("MULTI", "SET other 2", "EXEC").expect("OK", "QUEUED", "[OK]")

	expire()
	logged := commandsIn(seen[*wire.Batch](w))
	c.send("GET other").expect("1")
	if commandsIn(seen[*wire.Batch](w)) != logged {
		t.Fatal("a read of another key went through the stream")
	}
}

func TestAReadThatIsGivenUpIsCancelled(t *testing.T) {
	w := newWorld(t)
	w.direct(every[*wire.Read](drop))
	w.connect().send("GET k")
	w.await("a cancellation", func() bool { return len(seen[*wire.Cancel](w)) > 0 })
	if read, cancel := seen[*wire.Read](w)[0], seen[*wire.Cancel](w)[0]; cancel.IDs[0] != read.ID {
		t.Fatalf("read %d was given up, and %v cancelled", read.ID, cancel.IDs)
	}
}
