package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

// The present is past a key's deadline and the last entry is not, so a renewal may be on its way to release.
func TestOnlyTheLogDecidesWhetherAKeyHasExpired(t *testing.T) {
	names := strings.Repeat(" "+strings.Repeat("n", 1000), 4500) // too large for the log
	for _, c := range []struct{ read, renewed, expired string }{
		{"SCAN 0", "[0 [lease]]", "[0 []]"},
		{"DBSIZE", "1", "0"},
		{"EXISTS lease" + names, "1", "0"},
	} {
		for want, renew := range map[string]bool{c.renewed: true, c.expired: false} {
			t.Run(fmt.Sprintf("%.6s/renewed=%v", c.read, renew), func(t *testing.T) {
				w := newWorld(t)
				client := w.connect()
				client.send("SET lease mine PX 5").expect("OK")
				reads := 0
				w.direct(func(p parcel) fate {
					switch p.message.(type) {
					case *wire.Batch: // an empty one would move the log's time
						return drop
					case *wire.Read:
						if reads++; reads == 1 {
							w.idle = 10 * time.Millisecond
						} else if reads == 3 { // the log has been held up until now
							if renewal, _ := engine.Parse([][]byte{[]byte("PERSIST"), []byte("lease")}); renew {
								w.executor.Run(renewal)
							}
							w.executor.Advance(w.present())
							w.history.add(w.executor.Finish())
						}
					}
					return pass
				})
				client.send(c.read).expect(want)
			})
		}
	}
}

// The log's time always lags the present by a round trip, and in a busy cluster some key always expires in between.
func TestAScanEndsThoughKeysGoOnExpiring(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("SET first v PX 5").expect("OK")
	w.direct(func(p parcel) fate {
		if _, ok := p.message.(*wire.Read); ok {
			w.executor.Advance(w.present())
			next, _ := engine.Parse([][]byte{[]byte("PSETEX"), []byte("next"), []byte("5"), nil})
			w.executor.Run(next)
			w.history.add(w.executor.Finish())
			w.idle = 10 * time.Millisecond
		}
		return pass
	})
	c.send("SCAN 0").expect("[0 [next]]")
}

func TestDBSIZEIsExactAmongDeletedKeys(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	for round := range 5 {
		var pairs, keys strings.Builder
		for n := range 5000 {
			fmt.Fprintf(&pairs, " %d.%d v", round, n)
			if n >= 211 {
				fmt.Fprintf(&keys, " %d.%d", round, n)
			}
		}
		c.send("MSET"+pairs.String(), "DEL"+keys.String()).expect("OK", "4789")
	}
	c.send("DBSIZE").expect("1055")
	w.direct(func(p parcel) fate { // as among a great many, or where each store has every other partition
		if m, ok := p.message.(*wire.Read); ok {
			m.Scan.Limit = 600
		}
		return pass
	})
	c.send("DBSIZE").expect("1055")
}

// The position of a read is older than the read. A holder of a lock goes by its time to live, so that must not count from there.
func TestATimeToLiveCountsFromTheReadsArrival(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	ask := func(idle time.Duration, lines ...string) *client {
		c.send("SET lasting v", "SET lock mine PX 5000").expect("OK", "OK")
		w.do(func() { w.idle = idle })
		return c.send(lines...)
	}
	ask(150*time.Millisecond, "PTTL lock").expect("4850")
	ask(3*time.Second, "TTL lock").expect("2")
	ask(150*time.Millisecond, "MULTI", "PTTL lock", "EXEC").expect("OK", "QUEUED", "[4850]")

	ask(150 * time.Millisecond)
	logged := commandsIn(seen[*wire.Batch](w))
	c.send("TTL lock", "PTTL lasting", "PTTL none").expect("5", "-1", "-2")
	if commandsIn(seen[*wire.Batch](w)) != logged {
		t.Error("a read went through the stream, though its answer is the same at the present")
	}
}
