package feed

import (
	"strconv"

	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/posting"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

// summaryReader answers XLEN and XINFO. Its first page has the oldest posting that is kept and names the
// last one, and so decides the whole reply. XINFO STREAM then fetches that last posting, unless it lies in a gap. It is an upstream.PostingReader.
type summaryReader struct {
	oldest rangeReader
	newest *rangeReader // once it is wanted
	verb   verb
	times  engine.Times // of the first page
}

func newSummaryReader(c Command, version resp.Version, b *paging.Bookmark) *summaryReader {
	return &summaryReader{oldest: rangeReader{Command: Command{end: lastPossible, count: 1}.asOf(b), version: version}, verb: c.verb}
}

func (s *summaryReader) Query() wire.PostingQuery {
	if s.newest != nil {
		return s.newest.Query()
	}
	return s.oldest.Query()
}

func (s *summaryReader) Add(answer *wire.Fetched) (done bool, err error) {
	if s.newest != nil {
		return s.newest.Add(answer)
	}
	s.times = answer.Times
	if done, err = s.oldest.Add(answer); !done || err != nil || s.verb != verbInfo || s.oldest.taken == 0 {
		return done, err
	}
	if _, givenUp := s.times.Gaps.Find(s.oldest.head.Number); givenUp {
		return true, nil
	}
	s.newest = &rangeReader{Command: Command{start: s.oldest.head, inclusive: true, backward: true, count: 1}, version: s.oldest.version}
	return false, nil
}

func (s *summaryReader) Reply() []byte {
	v, head := s.oldest.version, s.oldest.head
	for _, r := range []*rangeReader{&s.oldest, s.newest} {
		if r != nil && r.refusal != nil {
			return r.Reply()
		}
	}
	var length uint64
	if s.oldest.taken > 0 {
		length = head.Number - s.oldest.last.Number + 1
	}
	if s.verb == verbBounds {
		return s.bounds()
	}
	if s.verb == verbLength {
		return v.AppendReply(nil, engine.Integer(int64(length)))
	}
	// These are the fields of Redis 7.0, in its order. Libraries refuse a reply that lacks some.
	const fields = 10
	b := v.AppendMap(nil, fields)
	number := func(name string, n uint64) { b = v.AppendReply(resp.AppendBulk(b, name), engine.Integer(int64(n))) }
	cursor := func(name string, c posting.Cursor) { b = resp.AppendBulk(resp.AppendBulk(b, name), c.String()) }
	entry := func(name string, r *rangeReader) {
		if b = resp.AppendBulk(b, name); r == nil || r.taken == 0 {
			b = v.AppendReply(b, engine.Nil())
		} else {
			b = append(b, r.text[headingBytes:]...)
		}
	}
	number("length", length)
	number("radix-tree-keys", 0)
	number("radix-tree-nodes", 0)
	cursor("last-generated-id", head)
	cursor("max-deleted-entry-id", posting.Cursor{}) // in Redis too, trimming leaves it alone
	number("entries-added", head.Number-min(head.Number, s.times.PostingBase))
	cursor("recorded-first-entry-id", s.oldest.last)
	number("groups", 0)
	entry("first-entry", &s.oldest)
	entry("last-entry", s.newest)
	return b
}

// bounds is the reply to XINFO BOUNDS, which tells a report how far the feed is final, and from where it is unbroken.
func (s *summaryReader) bounds() []byte {
	var newest, gapEnd posting.Cursor
	if s.oldest.taken > 0 {
		newest = s.oldest.head
		for g := range s.times.Gaps.All() {
			if g.Last.Number > s.oldest.last.Number {
				gapEnd = g.Last
			}
		}
	}
	closedUntil := s.times.ClosedUntil()
	if s.oldest.bookmark != nil {
		closedUntil = s.oldest.bookmark.ClosedUntil
	}
	pairs := []string{"newest", newest.String(), "closed_until", strconv.FormatUint(closedUntil, 10), "gap_end", gapEnd.String()}
	if base := s.times.PostingBase; base != 0 {
		pairs = append(pairs, "numbers_after", strconv.FormatUint(base, 10))
	}
	b := s.oldest.version.AppendMap(nil, len(pairs)/2)
	for _, text := range pairs {
		b = resp.AppendBulk(b, text)
	}
	return b
}

// pageReader keeps the answer to one query as it is. It is an upstream.PostingReader, whose reply goes to no client.
type pageReader struct {
	query  wire.PostingQuery
	answer *wire.Fetched
}

func (p *pageReader) Query() wire.PostingQuery { return p.query }

func (p *pageReader) Add(answer *wire.Fetched) (done bool, err error) {
	if p.answer = answer; answer.Postings == nil {
		return false, errMalformed
	}
	return true, nil
}

func (p *pageReader) Reply() []byte { return nil }
