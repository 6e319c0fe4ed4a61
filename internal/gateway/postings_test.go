package gateway

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/gateway/upstream"
	"holdout/internal/net/transport"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

// shortPage is the most postings that the world puts in a page, so that most replies take several.
const shortPage = 3

// newLedgerWorld has made two postings, which open the accounts a and b. The first has a thousand.
func newLedgerWorld(t *testing.T, adjust ...func(*limits)) *world {
	w := newWorld(t, adjust...)
	w.connect().send("OPEN a 1000", "OPEN b 0").expect("1", "1")
	return w
}

// fetchPostings answers as a leader that has kept every posting.
func (w *world) fetchPostings(m *wire.Read) {
	at, q, page := w.history.last(), m.Postings, new(wire.PostingPage)
	answer := &wire.Fetched{ID: m.ID, At: at, Term: m.Term, Present: w.present(), Postings: page}
	var d posting.Decoder
	for block := w.history.at(at, posting.AppendKey(nil, 1)); block != nil; block = w.history.at(at, posting.AppendKey(nil, answer.Times.Postings+1)) {
		for d.Reset(block); d.Next(); {
			c := d.Posting.Cursor
			answer.Times.Postings, answer.PostingTime = c.Number, c.Time
			side := c.Compare(posting.Cursor{Time: uint64(q.Time), Number: q.Number})
			if q.ByNumber {
				side = int(c.Number - q.Number)
			}
			listed := q.Account == nil || d.Posting.ListedUnder(q.Account) && (q.Since == nil || c.Compare(*q.Since) > 0)
			if (side != 0 && side < 0 == (q.Backward || q.Account != nil) || side == 0 && q.Inclusive) && listed {
				page.Spans = append(page.Spans, wire.PostingSpan{Block: block, First: c.Number, Last: c.Number})
			}
		}
	}
	if q.Past { // the present record stands in, since the tests here are of what a gateway adds
		answer.Keys, answer.Values = [][]byte{q.Account}, [][]byte{w.history.at(at, q.Account)}
	}
	if q.Holds { // it knows only one id
		key := []byte("ih")
		record := w.history.at(at, key)
		if payer := schema.PayerOfHold(key, record); schema.IsOpenHold(key, record) && string(payer) == string(q.Account) {
			answer.Keys, answer.Values = [][]byte{key}, [][]byte{record}
		}
		answer.Time = w.history.times[at]
		page.Spans, page.Numbers = nil, []uint64{uint64(schema.AccountDigest(w.history.at(at, q.Account)))}
		if w.history.at(at, q.Account) == nil {
			page.Status = wire.PageNoAccount
		}
	}
	if q.Backward {
		slices.Reverse(page.Spans)
	}
	limit := q.Limit
	if !w.longPages {
		limit = min(limit, shortPage)
	}
	page.More, page.Spans = len(page.Spans) > limit && limit < q.Limit, page.Spans[:min(len(page.Spans), limit)]
	w.send(cluster.StoreAt("ash", 0), transport.Reads.Or(m.Heavy), answer)
}

var cursorNumber = regexp.MustCompile(`\[\d{13}-(\d+) \[kind`)

// readNumbers gives the numbers of the postings in the next reply.
func (c *client) readNumbers() (numbers []int) {
	c.t.Helper()
	reply := c.read()
	if reply[0] == '-' {
		c.t.Fatalf("the reply is %s", reply)
	}
	for _, found := range cursorNumber.FindAllStringSubmatch(reply, -1) {
		number, _ := strconv.Atoi(found[1])
		numbers = append(numbers, number)
	}
	return numbers
}

func (c *client) expectNumbers(want ...int) {
	c.t.Helper()
	if got := c.readNumbers(); !slices.Equal(got, want) {
		c.t.Fatalf("the reply has the postings %v, and not %v", got, want)
	}
}

func (w *world) awaitBlocked(count int) {
	w.t.Helper()
	w.await("blocked readers", func() bool { return w.server.sessions.Feed.Blocked() == count })
}

var ledgerReads = []string{"XREAD STREAMS postings 0", "XRANGE postings - +", "XREVRANGE postings + -", "STATEMENT a", "FIND r", "ACCOUNT a AT 1000000000000", "ACCOUNTS 0", "XLEN postings", "XINFO STREAM postings"}

func TestTheLedgersReadsStandInNoMULTIAndNoScript(t *testing.T) {
	c := newLedgerWorld(t).connect()
	for _, command := range ledgerReads {
		c.send("MULTI", "INCR n", command, "EXEC").expect("OK", "QUEUED", "-ERR Command not allowed inside a transaction", "-EXECABORT...")
		c.send("EVAL return(redis.call(unpack(ARGV))) 0 " + command).expect("-ERR...")
	}
	c.send("TYPE postings", "SET postings v", "XLEN postings", "GET n").expect("none", "OK", "2", "nil")
	c.send("ACCOUNTS 0 TYPE string", "ACCOUNTS 0 COUNT 1 count 2", "ACCOUNTS x").expect("-ERR syntax error", "-ERR syntax error", "-ERR invalid cursor")
}

func TestPipelinedStatementsDoNotWaitForEachOther(t *testing.T) {
	const count = 20
	w := newLedgerWorld(t)
	w.direct(every[*wire.Fetched](hold))
	c := w.connect().send(slices.Repeat([]string{"STATEMENT a", "STATEMENT b"}, count/2)...)
	w.await("all of them to be asked at once", func() bool { // those seen would include repeats
		inFlight := 0
		w.server.shards.each(func(sh *shard) { inFlight = sh.router.Reads.InFlight() })
		return inFlight == count
	})
	w.release()
	for range count / 2 {
		c.expectNumbers(1)
		c.expectNumbers(2)
	}
}

// Only this connection pays, so each read has exactly the payments that were sent before it.
func TestPostingsKeepTheirPlaceInAPipelineThroughLossAndChangesOfLeader(t *testing.T) {
	t.Parallel()
	w, random := newLedgerWorld(t), rand.New(rand.NewPCG(1, 1))
	var commands []string
	var checks []func(*client)
	made := 2
	for range 120 {
		command, want := "", []int(nil)
		switch n := made; random.IntN(7) {
		case 0:
			made++
			commands = append(commands, fmt.Sprintf("TRANSFER t%d a b 1", made))
			checks = append(checks, func(c *client) { c.expect(fmt.Sprint(1000 - (n - 1))) })
			continue
		case 1:
			commands = append(commands, "BALANCE b")
			checks = append(checks, func(c *client) { c.expect(fmt.Sprintf("[[%d 0]]", n-2)) })
			continue
		case 2, 3:
			command = []string{"XREAD COUNT 100 STREAMS postings 0", "XREAD BLOCK 0 STREAMS postings 0", "XRANGE postings - +"}[random.IntN(3)]
			for number := 1; number <= n; number++ {
				want = append(want, number)
			}
		default:
			command = "STATEMENT b COUNT 5"
			for number := n; number >= max(2, n-4); number-- {
				want = append(want, number)
			}
		}
		commands, checks = append(commands, command), append(checks, func(c *client) { c.expectNumbers(want...) })
	}
	faults := 0
	w.direct(func(p parcel) fate {
		if _, isPage := p.message.(*wire.Fetched); !isPage || faults >= 6 || random.IntN(30) > 0 {
			return pass
		}
		if faults++; faults%2 == 0 {
			w.leader, w.term = map[cluster.Process]cluster.Process{"ash/log": "chi/log", "chi/log": "ash/log"}[w.leader], w.term+1
		}
		return drop
	})
	c := w.connect().send(commands...)
	for _, check := range checks {
		check(c)
	}
}

// The second reply is complete first, at an earlier position than the last page of the first.
func TestAReplyOfSeveralPagesIsNotOvertakenByALaterRead(t *testing.T) {
	w := newLedgerWorld(t)
	other := w.connect()
	other.send("TRANSFER 3 a b 1", "TRANSFER 4 a b 1").expect("999", "998")
	w.direct(func(p parcel) fate {
		if read, ok := p.message.(*wire.Read); ok && read.Postings != nil && read.Postings.Number == shortPage {
			return hold
		}
		return pass
	})
	c := w.connect().send("XREAD COUNT 10 STREAMS postings 0", "BALANCE b")
	w.awaitHeld(1)
	other.send("TRANSFER 5 a b 1").expect("997")
	w.release()
	c.expectNumbers(1, 2, 3, 4, 5)
	c.expect("[[3 0]]")
}

func TestNoPageIsAnsweredUntilAQuorumHasConfirmedItsLeader(t *testing.T) {
	w := newLedgerWorld(t)
	w.direct(func(p parcel) fate { // a quorum can confirm it in a round, or by the release of an entry
		return max(every[*wire.Attested](drop)(p), every[*wire.Replies](drop)(p))
	})
	c := w.connect().send("STATEMENT a")
	w.await("its page, and then an attempt through the log", func() bool {
		return len(seen[*wire.Fetched](w)) > 0 && commandsIn(seen[*wire.Batch](w)) > 2
	})
	w.passDeadline()
	c.expect("-UNAVAILABLE...")
}

func TestABlockedWaitCountsTowardsNoDeadline(t *testing.T) {
	w := newLedgerWorld(t)
	c := w.connect().send("XREAD BLOCK 0 STREAMS postings $", "INCR n")
	w.awaitBlocked(1)
	for range 8 { // in steps, none of which is a deadline's worth of an outage
		polls := len(seen[*wire.Read](w))
		w.clock.jump(w.server.shards.deadline / 4)
		w.await("two more polls", func() bool { return len(seen[*wire.Read](w)) > polls+2 })
	}
	w.connect().send("INFO clients", "TRANSFER t a b 1").expect("# Clients\r\nconnected_clients:...", "999")
	c.expectNumbers(3)
	c.expect("1")
}

func TestAWaitEndsWhenItsConnectionClosesOrTheGatewayStops(t *testing.T) {
	const forever = "XREAD BLOCK 0 STREAMS postings $"
	w := newLedgerWorld(t)
	staying, closing, resetting := w.connect().send(forever), w.connect().send(forever, "PING"), w.connect().send(forever)
	w.awaitBlocked(3)
	closing.socket.Close()
	resetting.reset()
	w.connect().send(forever).socket.Close()
	w.await("their connections to go", func() bool { return w.server.snapshot().Connections == 2 }) // with the one that opened the accounts
	w.awaitBlocked(1)
	w.stop()
	staying.expect("nil")
	staying.expectClosed()
}

func TestAReaderThatTakesNoRepliesCostsOnlyItsLimit(t *testing.T) {
	const limit, legs = 1 << 20, 900
	const reply = 400 * legs
	for name, command := range map[string]string{"direct": "XRANGE postings - + COUNT 900", "blocking": "XREAD COUNT 900 BLOCK 0 STREAMS postings 0"} {
		w := newLedgerWorld(t, unmetered, func(l *limits) { l.unsentEach = limit })
		w.do(func() { w.longPages = true })
		for n := range legs / 10 {
			w.connect().send(fmt.Sprint("TRANSFER t", n, strings.Repeat(" a b 1", 10))).read()
		}
		c, most := w.connect().send(slices.Repeat([]string{command}, 100)...), int64(0)
		for quiet := 0; quiet < 100; quiet++ {
			time.Sleep(time.Millisecond)
			if status := w.server.snapshot(); status.UnsentBytes+status.HeldBytes > most || most < limit {
				most, quiet = max(most, status.UnsentBytes+status.HeldBytes), 0
			}
		}
		if most > limit+3*reply {
			t.Errorf("%s: it costs %d bytes", name, most)
		}
		if got := len(c.readNumbers()); got != legs {
			t.Errorf("%s: its first reply has %d postings", name, got)
		}
		c.reset()
	}
}

// A bound need not be a cursor, so a range may be far longer than the numbers in its bounds suggest.
func TestNoLargePageOfPostingsTakesTheLightPath(t *testing.T) {
	w := newLedgerWorld(t)
	w.connect().send("TRANSFER t a b 1 a b 1 a b 1").expect("997")
	w.connect().send("XRANGE postings 1-1 9999999999999-1").expectNumbers(1, 2, 3, 4, 5)
	for i, read := range seen[*wire.Read](w) {
		if large := read.Postings.Limit > upstream.LightPostings; large != read.Heavy || i == 0 && large {
			t.Errorf("page %d is asked for %d postings, and heavy is %v", i, read.Postings.Limit, read.Heavy)
		}
	}
}
