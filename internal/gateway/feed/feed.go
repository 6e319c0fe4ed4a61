package feed

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/gateway/upstream"
	"holdout/internal/posting"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

const (
	// sharedTimeout is how long a command waits for a shared poll or page, before it asks for itself and under its own deadline.
	sharedTimeout = time.Second
	// pagesAhead of a reader are fetched, each of its COUNT but of at least leastPage postings.
	pagesAhead, leastPage = 8, 512

	// What a posting is expected to cost the cluster, in bytes. A statement's postings each lie in a block of their own.
	postingCost, statementCost = 64, renderedBytes
)

// Asker sends a query to the cluster and waits for the answer, until the gateway's deadline.
type Asker interface {
	// Ask returns a rendered error unless the query's Reader is complete.
	Ask(*upstream.PostingQuery) (refusal []byte)
}

// Client is the connection whose command is being answered. The command must get exactly one reply, by Forward or by Answer.
type Client interface {
	// Asker's queries take their turn behind the connection's earlier commands.
	Asker
	// Forward is Ask without the wait. The Reader's reply, or the refusal, is the command's.
	Forward(*upstream.PostingQuery)
	// Answer gives the command a rendered reply.
	Answer(text []byte)
	// Version is the connection's version of the protocol.
	Version() resp.Version
	// Reserve sets aside memory for a reply, until the next Answer, Forward or Ask. It reports false if there is none.
	Reserve(bytes int) bool
	// Line is that of the client's host.
	Line() *Line
	// Settle waits until the connection's earlier commands are answered, and reports whether none of them can still take effect.
	Settle() bool
	// Block calls wait, whose time counts towards no deadline. The channel is closed if the client closes its connection, or
	// the gateway stops. Block reports false if the client may no longer read, and has then answered the command itself.
	Block(wait func(interrupted <-chan struct{})) bool
}

// Feed is what the readers of one gateway share. It is safe for concurrent use.
type Feed struct {
	cluster    Asker
	layout     *cluster.Live
	clock      clock.Clock
	head       *head
	cache      cache
	recent     recentCursors
	prepared   preparedReplies
	blocked    atomic.Int64
	lastFork   atomic.Uint64 // see engine.Times
	background sync.WaitGroup
	turns      Line
}

// New returns a feed that asks the cluster outside any connection's order. It has a goroutine only while it has readers.
func New(asker Asker, layout *cluster.Live, clock clock.Clock, deadline time.Duration) *Feed {
	f := &Feed{cluster: asker, layout: layout, clock: clock}
	f.head = newHead(f.poll, deadline/2, &f.background)
	f.cache.fetch, f.cache.background = f.fetch, &f.background
	return f
}

// Wait returns once the feed has no query under way. No command may be running, or start meanwhile.
func (f *Feed) Wait() { f.background.Wait() }

// Blocked counts the readers that wait for a posting.
func (f *Feed) Blocked() int { return int(f.blocked.Load()) }

// Run answers a command.
func (f *Feed) Run(c Command, client Client) {
	switch {
	case c.constant != nil:
		client.Answer(client.Version().AppendReply(nil, *c.constant))
	case f.answerInFull(c, client):
	case c.blocks:
		f.follow(c, client)
	default:
		client.Forward(f.direct(c, client))
	}
}

// direct is the query with which the cluster answers a command that does not wait.
func (f *Feed) direct(c Command, client Client) *upstream.PostingQuery {
	// A reader that polls at the end of the feed would otherwise pay for its whole COUNT each time.
	if after, recent := f.after(&c); recent && f.head.latest().Number < after.Number+upstream.LightPostings/2 {
		c.likelyFew = true
	}
	limit, version := c.firstLimit(), client.Version()
	q := &upstream.PostingQuery{Expected: limit * postingCost, Heavy: limit > upstream.LightPostings}
	if c.account != nil {
		q.Expected, q.Account = limit*statementCost, c.account
	}
	if q.OfThePresent = c.verb == verbHolds; q.OfThePresent {
		q.Question = sha256.Sum256(fmt.Appendf(nil, "holds %d %d %q %q", version, c.count, c.account, c.afterID))
		q.Ahead = c.holdsAhead(version)
	}
	q.Begin = func() upstream.PostingReader {
		if c.verb == verbLength || c.verb == verbInfo || c.verb == verbBounds {
			return newSummaryReader(c, version, q.Bookmark)
		}
		if c.verb == verbPast {
			return &pastReader{account: c.account, moment: c.start, bookmark: q.Bookmark, version: version}
		}
		if c.verb == verbHolds {
			return &holdsReader{Command: c, version: version}
		}
		return &rangeReader{Command: c.asOf(q.Bookmark), version: version, feed: f}
	}
	return q
}

// after gives the cursor that a command's postings follow, and reports whether the cache may serve them.
// Redis's clients go on from a cursor either by excluding it, or by adding one to its number.
func (f *Feed) after(c *Command) (_ posting.Cursor, shared bool) {
	after := c.start
	if c.inclusive {
		if after.Number--; c.start.Number <= f.lastFork.Load() { // it may as well be the cursor of a posting that was given up
			return after, false
		}
	}
	return after, c.readsOn() && !c.fromNow && f.recent.has(after, f.clock.Monotonic()) && !f.anyDisputed()
}

// anyDisputed reports that the cluster must be asked for every posting, since it alone knows which lie in a partition whose copies differ.
func (f *Feed) anyDisputed() bool { return f.layout.Current().Disputed.Len() > 0 }

// answerInFull answers from the cache if the feed is known to have all the postings that a command may take.
// Such a reply is the same whenever it is made, so it waits for no poll and for no earlier command.
func (f *Feed) answerInFull(c Command, client Client) bool {
	after, shared := f.after(&c)
	if !shared || !f.hasAll(c, after) {
		return false
	}
	version := client.Version()
	r := f.prepared.take(replyKeyOf(c, after, version))
	if r == nil {
		r = f.render(c, after, version, client.Reserve)
	}
	if r == nil {
		return false
	}
	next := c
	if next.start, next.inclusive = r.last, false; r.taken >= leastPrepared && f.hasAll(next, r.last) {
		f.prepared.start(replyKeyOf(next, r.last, version), &f.background, func() *rangeReader {
			return f.render(next, next.start, version, func(int) bool { return true })
		})
	}
	f.answer(r, client)
	return true
}

func (f *Feed) hasAll(c Command, after posting.Cursor) bool {
	return f.head.latest().Number >= after.Number+uint64(c.count)
}

func (f *Feed) answer(r *rangeReader, client Client) {
	f.noteReply(r)
	client.Answer(r.Reply())
}

// render makes a reply from the cache, of the postings that follow a real cursor, up to the last that is known.
// There must be one. It returns nil if the cache cannot help, or if reserve finds no memory.
func (f *Feed) render(c Command, after posting.Cursor, version resp.Version, reserve func(bytes int) bool) *rangeReader {
	head := f.head.latest()
	return renderSpans(c, countUpTo(head, c, after), version, reserve, f.cached(c, after, head))
}

// countUpTo is about how many postings a command's reply will have.
func countUpTo(head posting.Cursor, c Command, after posting.Cursor) int {
	return int(min(after.Number+uint64(c.firstLimit()), head.Number) - after.Number)
}

// cached lists the postings from after to head, as the cache gets them. It ends with nil if the cache cannot help.
func (f *Feed) cached(c Command, after, head posting.Cursor) iter.Seq[[]wire.PostingSpan] {
	return func(yield func([]wire.PostingSpan) bool) {
		first, wanted, size := after.Number+1, after.Number+uint64(countUpTo(head, c, after)), max(c.count, leastPage)
		ahead := min(wanted+uint64(pagesAhead*size), head.Number)
		if c.end != lastPossible && c.end.Compare(head) < 0 && c.firstLimit() < c.count { // the range ends here
			ahead = wanted
		}
		timeout := time.NewTimer(sharedTimeout)
		defer timeout.Stop()
		for first <= head.Number {
			f.cache.cover(first, max(first, wanted), max(first, ahead), size)
			spans, ok := f.cache.get(first, head.Number, timeout.C)
			if !ok {
				yield(nil)
				return
			}
			if len(spans) == 0 {
				continue
			}
			if !yield(spans) {
				return
			}
			first = spans[len(spans)-1].Last + 1
		}
	}
}

// renderSpans makes a reply of about so many postings from what cached lists.
func renderSpans(c Command, postings int, version resp.Version, reserve func(bytes int) bool, list iter.Seq[[]wire.PostingSpan]) *rangeReader {
	r := &rangeReader{Command: c, version: version}
	for spans := range list {
		if spans == nil {
			return nil
		}
		if r.text == nil {
			if !reserve(min(postings*renderedBytes, maxReplyBytes)) {
				return nil
			}
			r.reserve(postings)
		}
		if full, err := r.addSpans(spans); err != nil {
			return nil
		} else if full {
			break
		}
	}
	return r
}

// follow answers an XREAD that may block.
func (f *Feed) follow(c Command, client Client) {
	var timeout <-chan time.Time
	settled := client.Settle()
	if c.timeout > 0 {
		timer := time.NewTimer(c.timeout)
		defer timer.Stop()
		timeout = timer.C
	}
	// $ is read by a query of its own, which leaves at once. A shared poll could leave after a payment that the client has gone on to make.
	upToDate := c.fromNow
	if c.fromNow {
		q := pageQuery(headQuery)
		if refusal := client.Ask(q); refusal != nil {
			client.Answer(refusal)
			return
		}
		answer := q.Reader.(*pageReader).answer
		if c.start, c.fromNow = f.noteHead(answer), false; endsInGap(answer) {
			c.start.Number = math.MaxUint64 // the end of its millisecond, since the cursor itself is refused
		}
	}
	nextPoll := f.head.watch()
	defer f.head.unwatch()
	_, shared := f.after(&c)
	shared = shared && (upToDate || settled && f.head.awaitPoll(nextPoll, sharedTimeout))

	// Invariant: unless it asks directly first, the command's cursor is a real one, and the head is as recent as the command.
	for seen := c.start; ; shared = false {
		if !shared {
			q := f.direct(c, client)
			if refusal := client.Ask(q); refusal != nil {
				client.Answer(refusal)
				return
			}
			r := q.Reader.(*rangeReader)
			if !r.empty() {
				client.Answer(r.Reply())
				return
			}
			if shared = r.head == c.start && c.start.Number != 0; r.head.Compare(seen) > 0 {
				seen = r.head // nothing up to there is kept
			}
		}
		if !f.awaitPosting(seen, timeout, client) {
			return
		}
		if shared && !f.anyDisputed() && f.answerInTurn(c, client) {
			return
		}
	}
}

// awaitPosting reports whether the feed has gone past a cursor. If it has not, the command has been answered.
func (f *Feed) awaitPosting(after posting.Cursor, timeout <-chan time.Time, client Client) (beyond bool) {
	if f.head.latest().Compare(after) > 0 {
		return true
	}
	var refusal []byte
	f.blocked.Add(1)
	allowed := client.Block(func(interrupted <-chan struct{}) { beyond, refusal = f.head.awaitBeyond(after, timeout, interrupted) })
	f.blocked.Add(-1)
	switch {
	case !allowed:
		return false
	case refusal != nil:
		client.Answer(refusal)
	case !beyond:
		client.Answer(client.Version().AppendReply(nil, replyNothing))
	}
	return beyond
}

// pageQuery is for one page as it is. Its whole cost is known beforehand, since it asks only for postings that exist.
func pageQuery(query wire.PostingQuery) *upstream.PostingQuery {
	return &upstream.PostingQuery{
		Begin: func() upstream.PostingReader { return &pageReader{query: query} },
		Fixed: query.Limit * postingCost, Heavy: query.Limit > upstream.LightPostings,
	}
}

func (f *Feed) poll() (refusal []byte) {
	q := pageQuery(headQuery)
	if refusal = f.cluster.Ask(q); refusal == nil {
		f.noteHead(q.Reader.(*pageReader).answer)
	}
	return refusal
}

func (f *Feed) fetch(first uint64, limit int) []wire.PostingSpan {
	q := pageQuery(wire.PostingQuery{Number: first - 1, ByNumber: true, Limit: limit})
	if f.cluster.Ask(q) != nil {
		return nil
	}
	answer := q.Reader.(*pageReader).answer
	f.noteHead(answer)
	return answer.Postings.Spans
}

// noteHead takes any confirmed answer, and returns the last cursor at its position.
func (f *Feed) noteHead(answer *wire.Fetched) posting.Cursor {
	last := answer.LastPosting()
	f.lastFork.Store(answer.LastFork)
	if !endsInGap(answer) {
		f.recent.add(last, f.clock.Monotonic())
	}
	f.head.advance(last)
	return last
}

// endsInGap reports whether the last posting at an answer's position has been given up.
func endsInGap(answer *wire.Fetched) bool {
	_, found := answer.Gaps.Find(answer.LastPosting().Number)
	return found
}

// noteReply takes a complete reply.
func (f *Feed) noteReply(r *rangeReader) {
	if r.readsOn() && r.taken > 0 {
		f.recent.add(r.last, f.clock.Monotonic())
	}
}
