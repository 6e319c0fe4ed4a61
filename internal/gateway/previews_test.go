package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"holdout/internal/engine/command"
	"holdout/internal/format"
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
	return w, w.previewBehind(scan, write)
}

func (w *world) previewBehind(scan, write string) *client {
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
	return c
}

func TestAPaymentDoesNotWaitForAScanThatWasReadAhead(t *testing.T) {
	for scan, want := range map[string]string{"SCAN 0": "[0 []]", "DBSIZE": "0", "ACCOUNTS 0": "[0 []]"} {
		w, c := withPreview(t, scan, "TRANSFER second a b 1")
		w.release()
		c.expect("999", want, "998", want, "997")
	}
}

func TestAScanThatWasReadAheadOfAChangeIsReadAgain(t *testing.T) {
	w := startInFormat(t, format.Fifth)
	w.connect().send("OPEN a 1000", "OPEN b 0").expect("1", "1")
	c := w.previewBehind("SCAN 0", "SET k v")
	w.release()
	c.expect("999", "[0 []]", "OK", "[0 [k]]", "998")
}

func TestAScanThatWasReadAheadOfAChangeIsRevised(t *testing.T) {
	long := strings.Repeat("n", 900) // two such names are more than the first confirmation pays for
	for _, c := range []struct{ scan, write, before, after string }{
		{"SCAN 0", "SET k v", "[0 [old]]", "[0 [k old]]"},
		{"SCAN 0", "DEL old", "[0 [old]]", "[0 []]"},
		{"SCAN 0 MATCH k* COUNT 10000", "MSET k v other v", "[0 []]", "[0 [k]]"},
		{"DBSIZE", "MSET k v old w", "1", "2"},
		{"DBSIZE", "MSET 1" + long + " v 2" + long + " v", "1", "3"},
	} {
		w := newLedgerWorld(t, unmetered)
		w.connect().send("SET old v").expect("OK")
		client := w.previewBehind(c.scan, c.write)
		w.release()
		client.expect("999", c.before)
		client.expectSuccess()
		if got := strings.Replace(client.read(), "old k", "k old", 1); got != c.after {
			t.Errorf("%s after %.20s gave %s", c.scan, c.write, got)
		}
		client.expect("998")
		if reads := seen[*wire.Read](w); len(reads) != 2 {
			t.Errorf("%s after %.20s took %d reads, so the preview was not used", c.scan, c.write, len(reads))
		}
	}
}

// The first round makes the leader note the changes of holds.
func TestAHOLDSThatWasReadAheadOfAChangeIsRevised(t *testing.T) {
	w := newLedgerWorld(t, unmetered)
	round := func(write string, replies ...string) (reads int) {
		before, c := len(seen[*wire.Read](w)), w.previewBehind("HOLDS a", write)
		w.release()
		c.expect(replies...)
		w.do(func() {
			w.log = slices.DeleteFunc(w.log, func(p parcel) bool { _, is := p.message.(*wire.Batch); return is })
		})
		return len(seen[*wire.Read](w)) - before
	}
	round("TRANSFER second a b 1", "999", "[]", "998", "[]", "997")
	reads := round("HOLD h a b 5", "999", "[]", "992", "[[h [state held amount 5...", "997")
	reads += round("ADJUST j h 7", "999", "[[h [state held amount 5...", "[cursor...", "[[h [state held amount 5...", "997")
	reads += round("RELEASE h", "999", "[[h [state held...", "7", "[]", "997")
	if reads != 6 {
		t.Errorf("six HOLDS took %d reads", reads)
	}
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
