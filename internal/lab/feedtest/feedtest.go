// Package feedtest stands in for a gateway in the tests of exports, reconciliation and audits.
// Its postings lapse, or are given up, exactly when a test says so.
package feedtest

import (
	"fmt"
	"maps"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/auth/users"
	"holdout/internal/operator/ledgerclient"
	"holdout/internal/posting"
	"holdout/internal/resp"
)

// pageSize is the most postings in one reply.
const pageSize = 2

// Ledger is a feed and its accounts. While a command runs, only a function that was given to Once may change it.
type Ledger struct {
	// Lapsed is the number of the last posting that is no longer kept.
	Lapsed int
	// Decisions has what LOOKUP gives for each id.
	Decisions map[string][]any
	// BeforeFifth makes it a cluster in an earlier format.
	BeforeFifth bool
	// GapAfter is the number of a posting that ends a page, and from which the feed cannot be read on.
	GapAfter int
	// AfterPipeline is called once, when all requests that came in one packet have been answered.
	AfterPipeline func()

	mu       sync.Mutex
	now      uint64
	postings []entry
	accounts map[string]account
	cue      *regexp.Regexp
	onCue    func() // nil refuses the request
}

type account struct {
	asset     string
	available int64
}

type entry struct {
	cursor posting.Cursor
	fields []any
	after  map[string]account
}

// Start serves an empty ledger on the loopback interface until the test ends.
func Start(t *testing.T) (*Ledger, *ledgerclient.Client) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := &Ledger{now: 1e12, accounts: map[string]account{}}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go l.serve(conn)
		}
	}()
	client := ledgerclient.New([]ledgerclient.Gateway{{Address: listener.Addr().String()}}, users.Login{})
	t.Cleanup(func() { client.Close(); listener.Close() })
	return l, client
}

// Once calls change just before the next request that matches a pattern is answered.
func (l *Ledger) Once(pattern string, change func()) {
	l.cue, l.onCue = regexp.MustCompile(pattern), change
}

// OnceAfter is Once for the request that reads on from a posting.
func (l *Ledger) OnceAfter(number int, change func()) {
	l.Once(fmt.Sprintf(`^XRANGE postings \(\d+-%d `, number), change)
}

// Interrupt refuses the next request that matches a pattern, which ends the command.
func (l *Ledger) Interrupt(pattern string) { l.Once(pattern, nil) }

// InterruptAfter is Interrupt for the request that reads on from a posting.
func (l *Ledger) InterruptAfter(number int) { l.OnceAfter(number, nil) }

// Tick gives a moment that is after all postings so far, and before all later ones.
func (l *Ledger) Tick() time.Time {
	l.now++
	return time.UnixMilli(int64(l.now))
}

// PostNextAt gives the next posting a time, which may be that of the last.
func (l *Ledger) PostNextAt(at time.Time) { l.now = uint64(at.UnixMilli()) - 1 }

// Inherit makes an account that has no posting, as in a cluster that was upgraded.
func (l *Ledger) Inherit(name, asset string, balance int64) {
	l.accounts[name] = account{asset, balance}
}

// Open makes an account.
func (l *Ledger) Open(name, asset string, balance int64) {
	l.Inherit(name, asset, balance)
	l.post("kind", "open", "asset", asset, "to", name, "amount", balance, "to_available", balance, "to_held", 0)
}

// Pay makes a transfer, whose posting has any further fields and values that are given.
func (l *Ledger) Pay(id, from, to string, amount int64, fields ...any) {
	asset := l.accounts[from].asset
	l.accounts[from] = account{asset, l.accounts[from].available - amount}
	l.accounts[to] = account{asset, l.accounts[to].available + amount}
	l.post(append(fields, "kind", "transfer", "id", id, "asset", asset, "from", from, "to", to, "amount", amount,
		"from_available", l.accounts[from].available, "from_held", 0, "to_available", l.accounts[to].available, "to_held", 0)...)
}

// GiveUp goes back by so many postings, as a forced recovery does. Later postings use their numbers again.
func (l *Ledger) GiveUp(postings int) {
	l.postings = l.postings[:len(l.postings)-postings]
	l.accounts = maps.Clone(l.postings[len(l.postings)-1].after)
}

func (l *Ledger) post(fields ...any) {
	cursor := posting.Cursor{Time: uint64(l.Tick().UnixMilli()), Number: uint64(len(l.postings) + 1)}
	l.postings = append(l.postings, entry{cursor, fields, maps.Clone(l.accounts)})
}

func (l *Ledger) serve(conn net.Conn) {
	defer conn.Close()
	in := resp.NewReader(packets{l, conn}, resp.Limits{Arguments: 16, ArgumentBytes: 1 << 10, CommandBytes: 1 << 14})
	for words, err := in.Read(); err == nil; words, err = in.Read() {
		var request []string
		for _, word := range words {
			request = append(request, string(word))
		}
		l.mu.Lock()
		reply := appendReply(nil, l.answer(request))
		l.mu.Unlock()
		conn.Write(reply)
	}
}

type packets struct {
	*Ledger
	conn net.Conn
}

func (p packets) Read(b []byte) (int, error) {
	p.mu.Lock()
	if p.AfterPipeline != nil {
		p.AfterPipeline()
		p.AfterPipeline = nil
	}
	p.mu.Unlock()
	return p.conn.Read(b)
}

type refusal string

func appendReply(b []byte, reply any) []byte {
	switch reply := reply.(type) {
	case refusal:
		return resp.AppendError(b, string(reply))
	case []any:
		b = resp.AppendArray(b, len(reply))
		for _, item := range reply {
			b = appendReply(b, item)
		}
		return b
	}
	return resp.AppendBulk(b, fmt.Sprint(reply))
}

func (l *Ledger) answer(request []string) any {
	if l.cue != nil && l.cue.MatchString(strings.Join(request, " ")) {
		if l.cue = nil; l.onCue == nil {
			return refusal("ERR interrupted")
		}
		l.onCue()
	}
	switch request[0] {
	case "XINFO":
		var newest posting.Cursor
		if len(l.postings) > l.Lapsed {
			newest = l.postings[len(l.postings)-1].cursor
		}
		return []any{"newest", newest, "closed_until", l.now * uint64(min(1, len(l.postings))), "gap_end", "0-0"}
	case "XRANGE":
		count, _ := strconv.Atoi(request[5])
		return l.forward(request[2], bound(request[3]), min(count, pageSize))
	case "XREVRANGE":
		for _, p := range slices.Backward(l.postings[l.Lapsed:]) {
			if p.cursor.Compare(bound(request[2])) <= 0 {
				return []any{[]any{p.cursor, p.fields}}
			}
		}
		return []any{}
	case "ACCOUNTS":
		names, next := slices.Sorted(maps.Keys(l.accounts)), 1
		if request[1] != "0" {
			names, next = nil, 0
		}
		var page []any
		for _, name := range names {
			page = append(page, name)
		}
		return []any{next, page}
	case "ACCOUNT":
		if a, found := l.accounts[request[1]]; found {
			return []any{"available", a.available, "held", 0, "asset", a.asset}
		}
		return []any{}
	case "CONFIG":
		if l.BeforeFifth {
			return []any{}
		}
		return []any{request[2], 60}
	case "LOOKUP":
		return l.Decisions[request[1]]
	}
	return refusal("ERR unknown command")
}

func bound(text string) posting.Cursor {
	if text == "+" {
		return posting.Cursor{Time: math.MaxUint64}
	}
	cursor, _ := posting.ParseCursor([]byte(strings.TrimPrefix(text, "(")), 0)
	return cursor
}

func (l *Ledger) forward(from string, end posting.Cursor, count int) any {
	start, page := bound(from), []any{}
	if n := int(start.Number); n > len(l.postings) || n > 0 && l.postings[n-1].cursor != start {
		return refusal("FORKED that posting was given up")
	} else if n > 0 && n == l.GapAfter {
		return refusal("FORKED the feed has a gap")
	}
	for i, p := range l.postings {
		if p.cursor.Compare(start) < 0 || p.cursor == start && (from[0] == '(' || i < l.Lapsed) {
			continue
		} else if i < l.Lapsed && from != "-" {
			return refusal("TRIMMED a posting after that one is no longer kept")
		} else if i >= l.Lapsed && p.cursor.Compare(end) <= 0 && len(page) < count {
			page = append(page, []any{p.cursor, p.fields})
		}
	}
	return page
}
