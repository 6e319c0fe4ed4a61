package feed

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/gateway/upstream"
	"holdout/internal/lab/postinggen"
	"holdout/internal/lab/simtest"
	"holdout/internal/posting"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

const (
	roundTrip = 40 * time.Millisecond
	deadline  = 10 * time.Second
)

var refusalDown = resp.AppendError(nil, "UNAVAILABLE no safe leader")

// rig is a feed before a pretended cluster, in virtual time. The cluster answers each page in the middle of a round trip.
type rig struct {
	*Feed
	t testing.TB

	mutex    sync.Mutex
	history  *postinggen.History
	blocks   [][]byte
	trimmed  uint64 // the postings up to this one are not kept
	pageSize int    // after which a page is cut short, if it is not zero
	downTill time.Time
	tamper   func(wire.PostingQuery, *wire.Fetched)
	queries  []wire.PostingQuery
	errors   []error // of the readers
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, history: postinggen.New(1, cluster.KnownSecret, 1, time.Hour)}
	r.Feed = New(r, cluster.NewLive(new(cluster.Cluster)), simtest.Clock(), deadline)
	t.Cleanup(r.Wait)
	return r
}

func (r *rig) do(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

// post makes so many postings, and returns the last cursor.
func (r *rig) post(count int) (last posting.Cursor) {
	r.do(func() {
		r.blocks = append(r.blocks, r.history.Blocks(count, 1)...)
		last = r.history.Times.LastPosting()
	})
	return last
}

func (r *rig) cursor(number int) (c posting.Cursor) {
	r.do(func() { c = r.history.All[number-1].Cursor })
	return c
}

// takeQueries returns those since it was last called.
func (r *rig) takeQueries() (queries []wire.PostingQuery) {
	r.do(func() { queries, r.queries = r.queries, nil })
	return queries
}

// Ask starts again after a reader's error, as a read path does.
func (r *rig) Ask(q *upstream.PostingQuery) (refusal []byte) {
	q.Reader = q.Begin()
	for until := time.Now().Add(deadline); time.Now().Before(until); {
		time.Sleep(roundTrip / 2)
		answer := r.answer(q.Reader.Query())
		if time.Sleep(roundTrip / 2); answer == nil {
			continue
		}
		if done, err := q.Reader.Add(answer); err != nil {
			r.do(func() { r.errors = append(r.errors, err) })
			q.Reader = q.Begin()
		} else if done {
			return nil
		}
	}
	return refusalDown
}

func (r *rig) answer(q wire.PostingQuery) *wire.Fetched {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Now().Before(r.downTill) {
		return nil
	}
	r.queries = append(r.queries, q)
	answer := &wire.Fetched{Times: r.history.Times, Postings: r.page(q)}
	if r.tamper != nil {
		r.tamper(q, answer)
	}
	return answer
}

func (r *rig) page(q wire.PostingQuery) *wire.PostingPage {
	all, bound, page := r.history.All, posting.Cursor{Time: uint64(q.Time), Number: q.Number}, new(wire.PostingPage)
	lower, upper := posting.Cursor{}, lastPossible
	if q.Since != nil {
		lower = *q.Since
	}
	if q.Account != nil && !q.Backward {
		bound, upper = lower, bound
	}
	place, found := slices.BinarySearchFunc(all, bound, func(p postinggen.Posting, c posting.Cursor) int { return p.Compare(c) })
	if found && q.Inclusive == q.Backward {
		place++
	}
	step := 1
	switch {
	case q.ByNumber:
		place = int(q.Number)
	case q.Backward:
		place, step = place-1, -1
	case bound == posting.Cursor{}:
		place = int(r.trimmed)
	}
	if q.Limit > 0 && !q.Backward && place < int(r.trimmed) || q.Since != nil && r.trimmed > 0 && all[r.trimmed-1].Compare(lower) > 0 {
		return &wire.PostingPage{Status: wire.PageTrimmed}
	}
	for taken := 0; taken < q.Limit && place >= int(r.trimmed) && place < len(all); place += step {
		if p := all[place]; q.Account != nil && (!p.ListedUnder(q.Account) || p.Compare(lower) <= 0 || p.Compare(upper) >= 0) {
			continue
		}
		if page.More = r.pageSize > 0 && taken == r.pageSize; page.More {
			break
		}
		r.addToPage(page, all[place].Number)
		taken++
	}
	return page
}

func (r *rig) addToPage(page *wire.PostingPage, number uint64) {
	if n := len(page.Spans); n > 0 {
		last := &page.Spans[n-1]
		if h, _ := posting.ReadHeader(last.Block); h.Has(number) && (number == last.Last+1 || number == last.First-1) {
			last.First, last.Last = min(last.First, number), max(last.Last, number)
			return
		}
	}
	i, _ := slices.BinarySearchFunc(r.blocks, number, func(block []byte, number uint64) int {
		h, _ := posting.ReadHeader(block)
		return int(int64(h.Last().Number - number))
	})
	page.Spans = append(page.Spans, wire.PostingSpan{Block: r.blocks[i], First: number, Last: number})
}

// client is a connection to the rig.
type client struct {
	*rig
	version     resp.Version
	replies     [][]byte
	unsettled   bool
	noMemory    bool
	line        *Line
	interrupted chan struct{}
}

func (r *rig) connect() *client {
	return &client{rig: r, version: resp.Version2, line: new(Line), interrupted: make(chan struct{})}
}

func (c *client) Forward(q *upstream.PostingQuery) {
	if refusal := c.Ask(q); refusal != nil {
		c.Answer(refusal)
	} else {
		c.Answer(q.Reader.Reply())
	}
}

func (c *client) Block(wait func(<-chan struct{})) bool {
	wait(c.interrupted)
	return true
}

func (c *client) Answer(text []byte)    { c.replies = append(c.replies, text) }
func (c *client) Version() resp.Version { return c.version }
func (c *client) Reserve(int) bool      { return !c.noMemory }
func (c *client) Line() *Line           { return c.line }
func (c *client) Settle() bool          { return !c.unsettled }

// run returns the reply to a command.
func (c *client) run(format string, args ...any) []byte {
	command, err := Parse(bytes.Fields(fmt.Appendf(nil, format, args...)))
	if err != nil {
		return resp.AppendError(nil, err.Error())
	}
	if c.Run(command, c); len(c.replies) != 1 {
		c.t.Errorf("%s got %d replies", fmt.Sprintf(format, args...), len(c.replies))
		return nil
	}
	reply := c.replies[0]
	c.replies = nil
	return reply
}

// read returns the cursors in the reply to a command, which must be no error.
func (c *client) read(format string, args ...any) []posting.Cursor {
	reply := c.run(format, args...)
	if reply[0] == '-' {
		c.t.Errorf("%s: %s", fmt.Sprintf(format, args...), reply)
	}
	return cursorsIn(reply)
}

func cursorsIn(reply []byte) (cursors []posting.Cursor) {
	for before := range bytes.SplitSeq(reply, []byte("\r\n$4\r\nkind\r\n")) {
		if end := bytes.LastIndex(before, []byte("\r\n*")); end >= 0 {
			if cursor, ok := posting.ParseCursor(before[bytes.LastIndexByte(before[:end], '\n')+1:end], 0); ok && cursor.Number != 0 {
				cursors = append(cursors, cursor)
			}
		}
	}
	return cursors
}

// expectRun checks that some cursors are those of the postings from first to last.
func (r *rig) expectRun(got []posting.Cursor, first, last int) {
	r.t.Helper()
	if len(got) != last-first+1 || len(got) > 0 && (got[0] != r.cursor(first) || got[len(got)-1] != r.cursor(last)) {
		r.t.Errorf("got %d postings, beginning %v, and not %d to %d", len(got), got[:min(len(got), 3)], first, last)
	}
}

var lengths = regexp.MustCompile(`\$\d+\r\n`)

// words shows a reply on one line, without the lengths of its strings.
func words(reply []byte) string {
	return strings.Join(strings.Fields(string(lengths.ReplaceAll(reply, nil))), " ")
}
