package gateway

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"holdout/internal/engine"
	"holdout/internal/gateway/session"
	"holdout/internal/wire"
)

// The leader would take a batch with so deep a reply for garbage, and the stream would stand still.
func TestCommandDocsCannotStandInAMulti(t *testing.T) {
	converse(newWorld(t).connect(), `
		COMMAND DOCS release nonsense => [release [summary Returns a hold to the payer. since 1.0.0 group money arguments [[name id type string]]]]
		MULTI => OK
		INCR n => QUEUED
		COMMAND DOCS => -ERR Command not allowed inside a transaction
		EXEC => -EXECABORT...
		INCR n => 1`)
}

func TestDBSIZECountsFewKeysAndEstimatesMany(t *testing.T) {
	c := newWorld(t).connect()
	c.send("DBSIZE", "MSET a 1 b 2 c 3", "DEL c", "EXPIRE a 1000", "OPEN account 1", "DBSIZE").expect("0", "OK", "1", "1", "1", "2")
	c.send("INFO keyspace").expect("# Keyspace\r\ndb0:keys=2,expires=1,avg_ttl=0\r\n")
	const many = 3 * session.SampleKeys
	for first := 0; first < many; first += 5000 {
		var command strings.Builder
		for i := range 5000 {
			fmt.Fprintf(&command, " k%d v", first+i)
		}
		c.send("MSET" + command.String()).expect("OK")
	}
	if n, _ := strconv.Atoi(c.send("DBSIZE").read()); n < many*0.95 || n > many*1.05 {
		t.Errorf("%d keys are taken for %d", many, n)
	}
}

// Some clients ask for INFO as they connect, and give up on an error.
func TestINFOAnswersThoughItsSampleFails(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("SET k v").expect("OK")
	w.direct(every[*wire.Fetched](drop))
	c.send("INFO keyspace")
	w.await("the sample", func() bool { return len(seen[*wire.Fetched](w)) > 0 })
	w.clock.jump(w.layout.Settings.CommandDeadline)
	c.expect("# Keyspace\r\n")
}

// Each item of a reply is a byte or two while it is queued, and 64 at EXEC.
func TestAMULTICountsTheRepliesThatItWillDecode(t *testing.T) {
	c := newWorld(t).connect()
	c.send("MULTI", "COMMAND COUNT", "COMMAND INFO get nosuch", "EXEC").expect("OK", "QUEUED", "QUEUED", "[...")
	c.send("MULTI").expect("OK")
	for n := 0; c.send("COMMAND INFO"+strings.Repeat(" x", 20000)).read() == "QUEUED"; n++ {
		if decoded := n * 20000 * 64; decoded > engine.MaxBytes {
			t.Fatalf("a MULTI has queued replies that will take %d MiB", decoded>>20)
		}
	}
	c.send("EXEC").expect("-EXECABORT...")
}
