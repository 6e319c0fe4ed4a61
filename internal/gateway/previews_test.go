package gateway

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"holdout/internal/engine/command"
	"holdout/internal/wire"
)

// holdConfirmations is a script that holds all batches from the first that would confirm a preview.
func holdConfirmations() func(parcel) fate {
	decided := pass
	return func(p parcel) fate {
		b, ok := p.message.(*wire.Batch)
		if !ok {
			return pass
		}
		for _, c := range b.Commands {
			if c.Code() == command.OpUnchanged {
				decided = hold
			}
		}
		return decided
	}
}

// withPreview has two equal scans with a write between them. It returns once the last payment has left, though the second scan has not run.
func withPreview(t *testing.T, scan, write string) (*world, *client) {
	w := newLedgerWorld(t, unmetered)
	w.direct(every[*wire.Batch](hold))
	c := w.connect().send("TRANSFER first a b 1", scan, write, scan, "TRANSFER last a b 1")
	w.awaitWaiting(5)
	w.await("a preview", func() (ready bool) {
		w.server.shards.each(func(sh *shard) {
			for _, p := range sh.pipelines.all() {
				p.lastWrite = sh.now // however slow the machine is
				p.advance()
				for r := range p.previewed {
					ready = r.preview.ready
				}
			}
		})
		return ready
	})
	w.do(func() {
		held := w.held
		w.script, w.held = holdConfirmations(), nil
		for _, p := range held {
			p.deliver()
		}
	})
	w.awaitSent("last")
	return w, c
}

func TestAPaymentDoesNotWaitForAScanThatWasReadAhead(t *testing.T) {
	for scan, want := range map[string]string{"SCAN 0": "[0 []]", "DBSIZE": "0", "ACCOUNTS 0": "[0 []]"} {
		w, c := withPreview(t, scan, "TRANSFER second a b 1")
		w.release()
		c.expect("999", want, "998", want, "997")
	}
}

func TestAScanThatWasReadAheadOfAChangeIsReadAgain(t *testing.T) {
	w, c := withPreview(t, "SCAN 0", "SET k v")
	w.release()
	c.expect("999", "[0 []]", "OK", "[0 [k]]", "998")
}

// Each key is written in one MULTI with a payment of 1 from a, so a count and a balance each tell how many of those they follow.
func TestScansKeepTheirPlaceWhileKeysAreWritten(t *testing.T) {
	w, random := newLedgerWorld(t, unmetered), rand.New(rand.NewPCG(1, 2))
	c, other := w.connect(), w.connect()
	c.send("OPEN c 1000").expect("1")
	paid := func(id string) []string {
		return []string{"MULTI", "TRANSFER " + id + " a b 1", "SET " + id + " v", "EXEC"}
	}
	shown := 0
	show := func(reply, format string, count func(int) int) {
		var n int
		if _, err := fmt.Sscanf(reply, format, &n); err != nil || count(n) < shown {
			t.Fatalf("%s follows a reply that showed %d keys", reply, shown)
		}
		shown = count(n)
	}
	ofBalance := func(n int) int { return 1000 - n }
	for round := range 10 {
		var own [60]bool
		var commands []string
		for i := range own {
			id := strconv.Itoa(round*len(own) + i)
			if own[i] = random.IntN(20) == 0; own[i] {
				commands = append(commands, paid("own"+id)...)
			}
			commands = append(commands, "TRANSFER "+id+" c b 1", "DBSIZE", "BALANCE a")
		}
		c.send(commands...)
		for i := range own {
			if i%20 == 0 {
				other.send(paid(fmt.Sprint("other", round, "-", i))...)
			}
			if own[i] {
				c.expect("OK", "QUEUED", "QUEUED")
				shown++
				show(c.read(), "[%d", ofBalance)
			}
			c.expectSuccess()
			show(c.read(), "%d", func(n int) int { return n })
			show(c.read(), "[[%d", ofBalance)
		}
	}
}
