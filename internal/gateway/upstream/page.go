package upstream

import (
	"crypto/sha256"
	"math"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/wire"
)

// PageQuery asks for a page of keys or of postings. It travels alone, and only on the read path.
type PageQuery struct {
	wire.Scan
	// Step takes the answer to the scan, and gives the query for the next page or else the rendered reply.
	// It is called without the shard's mutex, and again if the page is fetched again.
	Step func(*wire.Fetched) (next *PageQuery, reply []byte)
	Cost int // of the scan, in bytes
	// Question is equal for the first queries of commands that would get the same reply.
	Question [sha256.Size]byte
	// Listing covers the earlier pages of the scan, and this one too once it has given the reply.
	Listing paging.Listing
	// Revise gives the reply again after some changes, from the last query's Listing if that is revisable. It reports false if they are malformed.
	Revise func(*paging.Listing, paging.Changes) (reply []byte, ok bool)
	// Options are those of a SCAN or ACCOUNTS, and nil for a count.
	Options *paging.Scan
	// InLog means that the log confirms the scan, by a command that has been released or by the Confirmation of its Listing.
	InLog bool

	Postings *PostingQuery // instead of the scan

	Refusal []byte // of a call that is no command's reply
}

// confirmedByLog reports that the read needs no round.
func (q *PageQuery) confirmedByLog() bool {
	return q != nil && (q.InLog || q.Postings != nil && q.Postings.Bookmark != nil)
}

// pageOf describes the answer to a scan. Accounts are in the order of their hashes only from one partition to the next.
func pageOf(scan wire.Scan, answer *wire.Fetched) paging.Page {
	p := paging.Page{Keys: answer.Keys, Records: answer.Values, First: scan.From, Last: answer.Next - 1, Next: answer.Next, At: answer.Time} // the end is zero, and wraps
	if scan.Accounts {
		p.First, p.Last = cluster.PartitionOfHash(p.First).FirstHash(), (cluster.PartitionOfHash(p.Last)+1).FirstHash()-1
	}
	return p
}

// LightPostings is the most that a light path may be asked for in one page. Their reply takes about HeavyBytes.
const LightPostings = 200

// PostingQuery is a command that is answered from pages of postings. Unless it has a bookmark, each page is a confirmed read of its own.
type PostingQuery struct {
	// Begin returns a reader that has had no page. It is called again whenever the connection has taken the call back.
	Begin func() PostingReader
	// Reader is the latest of those. Once the call has been completed, it is the one whose reply that was.
	Reader PostingReader

	// What it costs in bytes beyond any command: for certain, and as expected. What it does not use of the second is given back.
	Fixed, Expected int
	Heavy           bool // its first page takes the heavy path

	Account  []byte           // the key of a statement's account or of a reference; only such a query may be a local read
	Bookmark *paging.Bookmark // if this is set, Begin's reader must answer as of there
	// OfThePresent says that its answer can change, so that no bookmark serves. Among writes it keeps its place as a scan does.
	OfThePresent bool
	Question     [sha256.Size]byte // of such a query: see PageQuery
	// Ahead is such a query as it is read ahead, with a RevisableReader.
	Ahead *PostingQuery

	epoch uint32 // of the handle for which Reader was begun
	pages int    // that Reader has had
}

// PostingReader turns pages of postings into a reply. It may be called without the shard's mutex, but only by one goroutine at a time.
type PostingReader interface {
	// Query is for the next page.
	Query() wire.PostingQuery
	// Add takes that page, and reports whether it was the last that is needed. After an error the call starts again.
	Add(*wire.Fetched) (done bool, err error)
	// Reply is the rendered reply. The connection gets it as the text of a bulk string.
	Reply() []byte
}

// RevisableReader is a PostingReader whose reply can follow later changes.
type RevisableReader interface {
	// Page reports false if the reply cannot.
	Page() (paging.HoldsPage, bool)
	Revise(*paging.Listing, paging.Changes) (reply []byte, ok bool)
}

// Call returns a call that asks the query.
func (q *PostingQuery) Call() Call {
	return Call{Page: &PageQuery{Postings: q, Question: q.Question}, Cost: engine.Cost{Fixed: engine.CommandCost + q.Fixed}}
}

// Ahead is a query that asks the same before its turn, and shares nothing that changes.
func (q *PageQuery) Ahead(revisable bool) *PageQuery {
	copied := *q
	if copied.InLog = true; q.Postings != nil {
		copied.Postings = new(*q.Postings)
		if copied.Postings.Reader = nil; revisable {
			*copied.Postings = *q.Postings.Ahead
		}
	} else if revisable {
		copied.Listing = paging.Revisable(q.Options)
	}
	return &copied
}

// SetBookmark has the query start again, and be answered as of a bookmark.
func (q *PostingQuery) SetBookmark(b paging.Bookmark) { q.Bookmark, q.Reader = &b, nil }

// fill puts the query into a read.
func (q *PageQuery) fill(read *wire.Read, t Handle) {
	p := q.Postings
	if p == nil {
		read.Scan = new(q.Scan)
		return
	}
	if p.Reader == nil || p.epoch != t.Epoch {
		p.Reader, p.epoch, p.pages = p.Begin(), t.Epoch, 0
	}
	read.Postings = new(p.Reader.Query())
}

// evaluateScan takes a confirmed page of keys.
func (s *Reads) evaluateScan(a *attempt) {
	t, page, present := a.handles[0], a.last, a.presents()[0]
	if !t.live() {
		s.end(a)
		return
	}
	query, secret := *t.call().Page, s.router.Layout.Current().HashSecret
	var listing paging.Listing
	var outdated bool
	var next *PageQuery
	var text []byte
	s.aside(page.ID, true, func() {
		if outdated = paging.PageOutdated(page.Keys, page.Values, page.Time, present); !outdated {
			next, text = query.Step(page) // which may cut the page short
			listing = query.Listing.With(pageOf(query.Scan, page), secret)
		}
	}, func(a *attempt) {
		switch c := t.call(); {
		case c == nil:
		case outdated:
			s.fail(a, whyUndecided)
			return
		case next != nil:
			c.Page, c.Cost.Fixed, c.present, next.Listing, next.InLog = next, next.Cost, 0, listing, query.InLog
			t.Connection.Unfinished(&t)
		default:
			c.At, c.Page.Listing = a.at, listing
			t.Connection.Complete(&t, new(engine.Bulk(text)))
		}
		s.end(a)
	})
}

// evaluatePostings gives a confirmed page to its reader, and then completes the call or asks for the next page.
//
// A reply of several pages is still that of one position, because postings are only ever appended. Going
// forward it is the position of the last page, and going backward that of the first.
func (s *Reads) evaluatePostings(a *attempt) {
	t, answer := a.handles[0], a.last
	c := t.call()
	if c == nil {
		s.end(a)
		return
	}
	q := c.Page.Postings
	reader := q.Reader
	query := reader.Query()
	if s.local != nil && skipsPostings(query, answer) {
		c.Local = false
		s.retry(a, 0)
		return
	}
	var done bool
	var err error
	var text []byte
	s.aside(answer.ID, query.Limit > 0, func() {
		if done, err = reader.Add(answer); done && err == nil {
			text = reader.Reply()
		}
	}, func(a *attempt) {
		if err != nil {
			s.fail(a, err.Error())
			return
		}
		if c := t.call(); c != nil {
			if q.pages++; q.pages == 1 || !query.Backward {
				c.At = a.at
			}
			if query.Holds {
				c.Page.Listing = listingOfHolds(query.Account, answer.Postings)
			}
			if r, ok := reader.(RevisableReader); ok {
				if page, ok := r.Page(); ok {
					c.Page.Listing, c.Page.Revise = c.Page.Listing.WithHolds(page), r.Revise
				}
			}
			if done {
				t.Connection.Complete(&t, new(engine.Bulk(text)))
			} else {
				s.askAgain(t, reader.Query())
			}
		}
		s.end(a)
	})
}

// listingOfHolds cannot be confirmed if the page has no digest, as when it is a refusal.
func listingOfHolds(payer []byte, page *wire.PostingPage) paging.Listing {
	var digest int64
	for _, number := range page.Numbers {
		digest = int64(number)
	}
	return paging.ListingOfHolds(payer, digest)
}

// skipsPostings reports whether a statement goes back from a cursor, and the answer's position lacks some postings before that cursor.
// The client may have the cursor from another connection, and would never learn of the gap between its two pages.
// Likewise, a site that has not reached the moment of a past balance must not refuse that moment, nor a cursor after which a statement begins.
func skipsPostings(query wire.PostingQuery, answer *wire.Fetched) bool {
	if query.Past {
		return query.IsAhead(answer.LastPosting(), answer.ClosedUntil())
	}
	if since := query.Since; since != nil && since.Number != math.MaxUint64 && since.Number > answer.LastPosting().Number {
		return true
	}
	fromTheEnd := query.Number == math.MaxUint64
	return !fromTheEnd && query.Number > answer.LastPosting().Number+1
}

// askAgain puts a call in line for its next page. A call that was expected to be small may turn out not to be.
func (s *Reads) askAgain(t Handle, next wire.PostingQuery) {
	path := s
	if next.Limit > LightPostings {
		path = s.router.HeavyReads
	}
	path.Add(t)
	s.router.shard.Wake()
}
