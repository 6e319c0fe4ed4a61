package feed

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/engine/reach"
	"holdout/internal/gateway/upstream"
	"holdout/internal/posting"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

const (
	// maxReplyBytes ends a reply before its COUNT does.
	maxReplyBytes = 4 << 20
	// headingBytes is room for what stands before a reply's postings. That is written last, since it has their number.
	headingBytes = 32
	// renderedBytes is a little more than a posting takes in a reply, if its id and names are of the usual length.
	renderedBytes = 384
)

var (
	replyNothing   = engine.Reply{Kind: engine.KindNilArray}
	replyNoAccount = engine.Error("NOACCOUNT the account is unknown")
	replyTrimmed   = engine.Error("TRIMMED postings after this cursor are no longer kept; read from 0 for the oldest that is")
	replyForked    = engine.Error("FORKED this cursor belongs to history that a forced recovery or a restore has given up, or to another cluster")

	errMalformed = errors.New("a store has sent a malformed page of postings")
)

// rangeReader renders the reply to XREAD, XRANGE, XREVRANGE, STATEMENT or FIND from successive pages. It is an upstream.PostingReader.
//
// Invariant: the cursors in a reply are strictly ordered, and lie between its bounds. Going forward in the feed, their numbers
// have no gap. A page that would break this is refused, whichever store or cache it came from.
type rangeReader struct {
	Command
	version resp.Version
	feed    *Feed // is told what the pages show; it may be nil

	text    []byte // headingBytes, and then the postings so far
	taken   int
	last    posting.Cursor // of those
	head    posting.Cursor // the feed's last cursor, as the latest page showed it
	refusal *engine.Reply
}

// readsOn reports whether the command reads the whole feed forward, and so may be served from the cache.
func (c *Command) readsOn() bool { return !c.backward && c.account == nil }

// asOf narrows a command to the postings that there were at a bookmark, if it has one.
func (c Command) asOf(b *paging.Bookmark) Command {
	switch c.bookmark = b; {
	case b == nil:
	case c.backward && c.start.Compare(b.Last) > 0:
		c.start, c.inclusive = b.Last, true
	case !c.backward && c.end.Compare(b.Last) > 0:
		c.end = b.Last
	}
	return c
}

// Query is for the next page.
func (r *rangeReader) Query() wire.PostingQuery {
	q, from := wire.PostingQuery{Backward: r.backward, Limit: r.count - r.taken, Account: r.account}, r.last
	if r.taken == 0 {
		q.Inclusive, q.Limit, from = r.inclusive, r.firstLimit(), r.start
	}
	if r.account != nil {
		return r.bounded(q, from)
	}
	return startingAt(q, from)
}

// firstLimit spares a short range the price and the fetch of a whole page. It is only a guess, since a
// bound need not be a cursor, and the feed may have grown. If it is too low, a second page follows.
func (c *Command) firstLimit() int {
	if c.likelyFew {
		return min(c.count, upstream.LightPostings)
	}
	distance := c.end.Number - c.start.Number
	if c.backward {
		distance = -distance
	}
	if c.account == nil && c.start.Number != 0 && c.end.Number != 0 && distance < uint64(c.count) {
		return min(int(distance)+2, c.count)
	}
	return c.count
}

// Add takes the answer to Query, and reports whether the reply is complete.
func (r *rangeReader) Add(answer *wire.Fetched) (done bool, err error) {
	page, asked, before := answer.Postings, r.Query().Limit, r.taken
	if page == nil {
		return false, errMalformed
	}
	if r.head = answer.LastPosting(); r.feed != nil {
		r.feed.noteHead(answer)
	}
	if b := r.bookmark; b != nil {
		if r.head = b.Last; b.NoAccount {
			r.refusal = &replyNoAccount
			return true, nil
		}
	}
	if page.Status != wire.PageOK {
		// The postings so far are right, and the client meets the same refusal when it reads on from the last of them.
		if page.Status == wire.PageTrimmed && r.since != nil {
			r.refusal = &replyTrimmedSince
		} else if r.taken == 0 || page.Status == wire.PageDisputed {
			r.refusal, err = refusalOf(answer)
		}
		return true, err
	}
	done, err = r.addSpans(page.Spans)
	if page.More && r.taken == before && !done {
		err = errMalformed // or it would be asked for again for ever
	}
	if done = done || !page.More && r.taken-before < asked; done && err == nil && r.feed != nil {
		r.feed.noteReply(r)
	}
	return done, err
}

func refusalOf(answer *wire.Fetched) (*engine.Reply, error) {
	switch page := answer.Postings; page.Status {
	case wire.PageTrimmed:
		return &replyTrimmed, nil
	case wire.PageForked:
		for _, number := range page.Numbers {
			if g, found := answer.Gaps.Find(number); found {
				return new(engine.Error(fmt.Sprintf("FORKED the feed has a gap from the time %d until %d, where a recovery has given up "+
					"the postings of expired holds; start again from the balances at the second time", g.First.Time, g.Last.Time+1))), nil
			}
		}
		return &replyForked, nil
	case wire.PageNoAccount:
		return &replyNoAccount, nil
	case wire.PageDisputed:
		return &reach.ReplyDisputed, nil
	}
	return nil, errMalformed
}

// addSpans reports whether the reply has reached its count, its end or its size.
func (r *rangeReader) addSpans(spans []wire.PostingSpan) (full bool, err error) {
	var offered uint64
	for _, span := range spans {
		offered += min(span.Last-span.First+1, wire.MaxPagePostings)
	}
	r.reserve(min(int(offered), r.count-r.taken))
	add := func(p *posting.Posting) bool {
		full, err = r.add(p)
		return !full && err == nil
	}
	var d posting.Decoder
	var reversed []posting.Posting
	for _, span := range spans {
		if !r.backward && !eachOf(&d, span, add) {
			return false, errMalformed
		}
		if reversed = reversed[:0]; r.backward && !eachOf(&d, span, func(p *posting.Posting) bool {
			reversed = append(reversed, *p)
			reversed[len(reversed)-1].ID = bytes.Clone(p.ID) // it may lie in the decoder
			return true
		}) {
			return false, errMalformed
		}
		for i := len(reversed) - 1; i >= 0 && add(&reversed[i]); i-- {
		}
		if full || err != nil {
			break
		}
	}
	return full, err
}

// eachOf visits the postings of a span in rising order, until visit returns false. It reports false if the span is malformed.
func eachOf(d *posting.Decoder, span wire.PostingSpan, visit func(*posting.Posting) bool) bool {
	if d.Reset(span.Block); span.Last-span.First >= wire.MaxPagePostings || !d.SkipTo(span.First) {
		return false
	}
	for visit(&d.Posting) && d.Posting.Cursor.Number < span.Last {
		if !d.Next() {
			return false
		}
	}
	return true
}

// reserve makes room for so many more postings.
func (r *rangeReader) reserve(postings int) {
	if r.text == nil {
		r.text = make([]byte, headingBytes)
	}
	r.text = slices.Grow(r.text, min(postings*renderedBytes, maxReplyBytes-len(r.text)))
}

func (r *rangeReader) add(p *posting.Posting) (full bool, err error) {
	if err := r.checkOrder(p); err != nil {
		return false, err
	}
	beyondEnd := r.compare(p.Cursor, r.end)
	if beyondEnd > 0 {
		return true, nil
	}
	longer := appendPosting(r.text, p, r.scope)
	if len(longer) > maxReplyBytes {
		return true, nil
	}
	r.text, r.last = longer, p.Cursor
	r.taken++
	return r.taken == r.count || beyondEnd == 0, nil
}

// compare orders two cursors as the reply does.
func (r *rangeReader) compare(a, b posting.Cursor) int {
	if r.backward {
		return b.Compare(a)
	}
	return a.Compare(b)
}

func (r *rangeReader) checkOrder(p *posting.Posting) error {
	switch {
	case r.account != nil && !p.ListedUnder(r.account):
		return fmt.Errorf("a store has sent posting %v for the list of another account or reference", p.Cursor)
	case r.taken == 0 && r.compare(p.Cursor, r.start) < 0, r.taken == 0 && p.Cursor == r.start && !r.inclusive:
		return fmt.Errorf("a store has sent posting %v, which is not past the bound %v", p.Cursor, r.start)
	case r.taken > 0 && r.compare(p.Cursor, r.last) <= 0, r.taken > 0 && r.readsOn() && p.Cursor.Number != r.last.Number+1:
		return fmt.Errorf("a store has sent posting %v right after %v", p.Cursor, r.last)
	}
	return nil
}

// empty reports a complete reply that has neither a posting nor an error.
func (r *rangeReader) empty() bool { return r.taken == 0 && r.refusal == nil }

// Reply is the rendered reply.
func (r *rangeReader) Reply() []byte {
	switch {
	case r.refusal != nil:
		return r.version.AppendReply(nil, *r.refusal)
	case r.taken == 0 && r.verb == verbRead:
		return r.version.AppendReply(nil, replyNothing)
	case r.taken == 0:
		return resp.AppendArray(nil, 0)
	}
	heading := make([]byte, 0, headingBytes)
	if r.verb == verbRead && r.version == resp.Version3 {
		heading = resp.AppendBulk(r.version.AppendMap(heading, 1), StreamName)
	} else if r.verb == verbRead {
		heading = resp.AppendBulk(resp.AppendArray(resp.AppendArray(heading, 1), 2), StreamName)
	}
	heading = resp.AppendArray(heading, r.taken)
	text := r.text[headingBytes-len(heading):]
	if copy(text, heading); cap(text) > len(text)+len(text)/2 { // a reply that waits is charged only for its length
		return bytes.Clone(text)
	}
	return text
}
