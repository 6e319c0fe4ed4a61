package gateway

import (
	"fmt"
	"strings"
	"testing"

	"holdout/internal/format"
	"holdout/internal/wire"
)

// The record of a payment only points at its posting, so a LOOKUP takes two reads. It should not take an entry of the log.
func TestALookupFollowsAnIDToItsPostingWithoutTheLog(t *testing.T) {
	w := newWorld(t)
	w.do(func() { w.executor.Activate(format.Newest) })
	client := w.connect()
	client.send("OPEN a 100", "OPEN b 0").expect("1", "1")
	var reads []string
	for i := 1; i <= 10; i++ {
		client.send(fmt.Sprintf("TRANSFER t%d a b %d", i, i)).read()
		reads = append(reads, fmt.Sprint("LOOKUP t", i), "BALANCE b")
	}
	client.send("POST back REFUND t10 LEGS b a 4").read()
	logged := commandsIn(seen[*wire.Batch](w))
	client.send(reads...)
	for i := 1; i <= 10; i++ {
		got := client.read()
		if !strings.Contains(got, fmt.Sprintf("amount %d from a to b", i)) || strings.Contains(got, "refunded 4") != (i == 10) {
			t.Errorf("LOOKUP t%d gave %s", i, got)
		}
		client.expect("[[51 0]]")
	}
	if commandsIn(seen[*wire.Batch](w)) > logged {
		t.Error("a read went through the log")
	}
}

func TestManyLookupsInAMULTIFinishThoughOneIsPaidBetweenItsFetches(t *testing.T) {
	const count = 6000
	w := newLedgerWorld(t, unmetered)
	payer, commands := w.connect(), []string{"MULTI", "LOOKUP late"}
	for i := range count {
		payer.send(fmt.Sprint("TRANSFER t", i, " a b 1 b a 1"))
		commands = append(commands, fmt.Sprint("LOOKUP t", i))
	}
	for range count {
		payer.expectSuccess()
	}
	w.direct(func(p parcel) fate {
		if read, ok := p.message.(*wire.Read); ok && len(read.Keys) > count+1 {
			return hold
		}
		return pass
	})
	c := w.connect().send(append(commands, "EXEC")...)
	w.awaitHeld(1)
	payer.send("TRANSFER late a b 7").expect("993")
	w.release()
	for range commands {
		c.expectSuccess()
	}
	if got := c.read(); !strings.Contains(got, "amount 7") {
		t.Errorf("EXEC gave %.200s", got)
	}
}
