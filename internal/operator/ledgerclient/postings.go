package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"holdout/internal/posting"
)

const (
	postingsPerPage = 10_000
	fromOldest      = "-"
)

// Posting has the fields of one item of the feed. A number that it lacks is nil.
type Posting struct {
	Cursor                                       posting.Cursor
	Kind, ID, User, Memo, Asset, Hold, Refund    string
	From, To, Floor, State                       string
	Amount                                       *int64
	FromAvailable, FromHeld, ToAvailable, ToHeld *int64
	Limits                                       Limits
	Original                                     *int64 // of a refund whose original's id was forgotten: the number of that one's first posting
	Reply                                        string // the posting as a gateway has sent it
	Ref                                          string
	Part, Parts                                  *int64

	numbers [8]int64 // what those point at
}

// Set makes p, which must be zero, what the feed gives for a posting with these fields.
func (p *Posting) Set(cursor posting.Cursor, fields []posting.Field) {
	joined := make([]byte, 0, 512) // one string for all values takes one allocation
	for _, f := range fields {
		joined = append(joined, f.Value...)
	}
	values := string(joined)
	p.Cursor = cursor
	p.fill(func(yield func(field, value string) bool) {
		for i := 0; i < len(fields) && yield(fields[i].Name, values[:len(fields[i].Value)]); i++ {
			values = values[len(fields[i].Value):]
		}
	})
}

// fill reports false if a number is malformed.
func (p *Posting) fill(fields iter.Seq2[string, string]) bool {
	ok := true
	number := func(place int, value string) *int64 {
		var err error
		p.numbers[place], err = strconv.ParseInt(value, 10, 64)
		ok = ok && err == nil
		return &p.numbers[place]
	}
	for field, value := range fields {
		switch field {
		case "kind":
			p.Kind = value
		case "id":
			p.ID = value
		case "user":
			p.User = value
		case "memo":
			p.Memo = value
		case "asset":
			p.Asset = value
		case "hold":
			p.Hold = value
		case "refund":
			p.Refund = value
		case "from":
			p.From = value
		case "to":
			p.To = value
		case "floor":
			p.Floor = value
		case "state":
			p.State = value
		case "amount":
			p.Amount = number(0, value)
		case "from_available":
			p.FromAvailable = number(1, value)
		case "from_held":
			p.FromHeld = number(2, value)
		case "to_available":
			p.ToAvailable = number(3, value)
		case "to_held":
			p.ToHeld = number(4, value)
		case "original":
			p.Original = number(7, value)
		case "ref":
			p.Ref = value
		case "part":
			p.Part = number(5, value)
		case "parts":
			p.Parts = number(6, value)
		default:
			p.Limits.set(field, value)
		}
	}
	return ok
}

func (c *Client) page(ctx context.Context, verb, from, to string, count uint64) ([]Posting, error) {
	return c.postings(ctx, verb, "postings", from, to, "COUNT", count)
}

// Statement gives an account's postings, newest first. They are those before a cursor, unless that is empty.
func (c *Client) Statement(ctx context.Context, account, before string, count int) ([]Posting, error) {
	return c.list(ctx, "STATEMENT", account, before, count)
}

// WithRef is Statement for the postings that have a reference.
func (c *Client) WithRef(ctx context.Context, ref, before string, count int) ([]Posting, error) {
	return c.list(ctx, "FIND", ref, before, count)
}

func (c *Client) list(ctx context.Context, verb, name, before string, count int) ([]Posting, error) {
	command := []any{verb, name, "COUNT", count}
	if before != "" {
		command = append(command, "BEFORE", before)
	}
	return c.postings(ctx, command...)
}

// From gives the postings from a cursor on.
func (c *Client) From(ctx context.Context, cursor string, count uint64) ([]Posting, error) {
	return c.page(ctx, "XRANGE", cursor, "+", count)
}

func (c *Client) postings(ctx context.Context, command ...any) (page []Posting, err error) {
	err = c.persist(ctx, command[0], func(gateway *redis.Client) error {
		page, err = c.pages.ask(ctx, gateway, command)
		return err
	})
	return page, err
}

// one gives the cursor of the first posting of a range, or zero.
func (c *Client) one(ctx context.Context, verb, from, to string) (posting.Cursor, error) {
	page, err := c.page(ctx, verb, from, to, 1)
	if len(page) == 0 {
		return posting.Cursor{}, err
	}
	return page[0].Cursor, nil
}

// Bounds is the reply to XINFO BOUNDS.
type Bounds struct {
	Newest      posting.Cursor // zero if no posting is kept
	ClosedUntil time.Time      // no later posting has an earlier time
	GapEnd      posting.Cursor // the last posting of the last gap among those that are kept, or zero
	Base        uint64         // the number before that of the cluster's very first posting
}

var askBounds = []any{"XINFO", "BOUNDS", "postings"}

// Bounds tells how far the feed is final, and from where it is unbroken.
func (c *Client) Bounds(ctx context.Context) (Bounds, error) {
	replies, err := c.ask(ctx, askBounds)
	if err != nil {
		return Bounds{}, err
	}
	return parseBounds(replies[0])
}

func parseBounds(reply any) (_ Bounds, err error) {
	fields := maps.Collect(pairs(reply))
	cursor := func(field string) posting.Cursor {
		parsed, ok := posting.ParseCursor([]byte(fields[field]), 0)
		if !ok {
			err = fmt.Errorf("XINFO BOUNDS gave %.300v", reply)
		}
		return parsed
	}
	bounds := Bounds{Newest: cursor("newest"), ClosedUntil: TimeOf(cursor("closed_until")), GapEnd: cursor("gap_end")}
	if base, imported := fields["numbers_after"]; imported && err == nil {
		bounds.Base, err = strconv.ParseUint(base, 10, 64)
	}
	return bounds, err
}

// Newest is the cursor of the newest posting, or zero if none is kept.
func (c *Client) Newest(ctx context.Context) (posting.Cursor, error) {
	bounds, err := c.Bounds(ctx)
	return bounds.Newest, err
}

// A Span is the postings that a job has yet to read.
//
// Invariant: From, as a bound of XRANGE, gives posting number Next first. The exception is fromOldest,
// since the oldest postings lapse all the time: Next is then only the least that it can be.
type Span struct {
	From string
	Next uint64
	Last posting.Cursor

	GapEnd posting.Cursor // see Bounds; it is no bound that XRANGE takes
	Base   uint64         // see Bounds
	// BeforeFirst says that the period begins before the cluster's very first posting. A cluster that was upgraded has no postings of its earlier payments.
	BeforeFirst bool
	NoneYet     bool // the cluster had made no posting at all
}

// FromOldest is a span that begins with the oldest posting that is kept. It is empty until it is given its Last.
func FromOldest() Span { return Span{From: fromOldest} }

// IsVeryFirst reports whether the cluster has made no posting before one.
func (s Span) IsVeryFirst(c posting.Cursor) bool { return c.Number == s.Base+1 }

// Left is the number of postings in the span.
func (s Span) Left() uint64 { return max(s.Last.Number+1, s.Next) - s.Next }

// Period gives the postings from one moment until just before another. A zero from means the oldest that is kept,
// and a zero until means now. It fails with the gateway's TRIMMED if some of them are no longer kept.
func (c *Client) Period(ctx context.Context, from, until time.Time) (Span, error) {
	from, until = RoundUp(from), RoundUp(until)
	bounds, err := c.Bounds(ctx)
	if err != nil {
		return Span{}, err
	}
	lower, upper := fromOldest, "+"
	if !from.IsZero() {
		lower = boundAt(from)
	}
	if !until.IsZero() {
		if err := bounds.checkEnded(until); err != nil {
			return Span{}, err
		}
		upper = posting.Cursor{Time: uint64(max(1, until.UnixMilli()) - 1), Number: math.MaxUint64}.String()
	}
	// The last is asked for first, so that a posting which is made in between belongs to the time after the period.
	last, err := c.one(ctx, "XREVRANGE", upper, "-")
	if redis.HasErrorPrefix(err, "FORKED") && bounds.GapEnd.Number != 0 && (until.IsZero() || !until.Before(AfterGap(bounds.GapEnd))) {
		last = bounds.GapEnd
	} else if err != nil {
		return Span{}, err
	}
	first, err := c.one(ctx, "XRANGE", lower, "+")
	if err != nil {
		return Span{}, c.nameEarliest(ctx, err)
	}
	// The period ends before every posting that is kept. It is known to be empty only if it begins after one that has lapsed.
	if last.Number == 0 && !until.IsZero() && (first.Number == bounds.Base+1 || from.IsZero()) {
		err := fmt.Errorf("no posting from before %s is kept, so nothing is known of that time", until.UTC().Format(time.RFC3339Nano))
		if first.Number != 0 {
			err = fmt.Errorf("%w. The earliest moment that can be had is %s", err, TimeOf(first).Add(time.Millisecond).Format(time.RFC3339Nano))
		}
		return Span{}, err
	}
	span := Span{From: lower, Next: first.Number, Last: last, GapEnd: bounds.GapEnd}
	followsLapsed := last.Number == 0 && !until.IsZero() // so only its bound says where the later postings begin
	if first.Number == 0 || first.Number > last.Number && !followsLapsed {
		span = Span{From: fromOldest, Last: last, GapEnd: bounds.GapEnd}.Rest()
	}
	span.Base, span.NoneYet = bounds.Base, bounds.ClosedUntil.UnixMilli() == 0
	span.BeforeFirst = !from.IsZero() && (span.NoneYet || span.IsVeryFirst(first) && from.Before(TimeOf(first)))
	return span, nil
}

// nameEarliest adds to a TRIMMED the first moment from which all postings are kept. It leaves any other error alone.
func (c *Client) nameEarliest(ctx context.Context, cause error) error {
	if !redis.HasErrorPrefix(cause, "TRIMMED") {
		return cause
	}
	oldest, err := c.one(ctx, "XRANGE", fromOldest, "+")
	if err != nil || oldest.Number == 0 {
		return errors.Join(fmt.Errorf("%w. No posting is kept, so only the present can be had", cause), err)
	}
	earliest := TimeOf(oldest)
	if _, err := c.one(ctx, "XRANGE", boundAt(earliest), "+"); err != nil { // some postings of that millisecond have lapsed
		earliest = earliest.Add(time.Millisecond)
	}
	return fmt.Errorf("%w. The earliest moment that can be had now is %s; it moves on as postings lapse", cause, earliest.Format(time.RFC3339Nano))
}

// Following gives the postings after a cursor, up to the newest. It fails unless that cursor is zero or a posting's, and the next posting is kept.
func (c *Client) Following(ctx context.Context, after posting.Cursor) (Span, error) {
	bounds, err := c.Bounds(ctx)
	if err != nil {
		return Span{}, err
	}
	span := Span{From: "(" + after.String(), Next: after.Number + 1, Last: after, Base: bounds.Base}
	if after.Number == 0 {
		span.From, span.Next = boundAt(time.Time{}), bounds.Base+1
	}
	if bounds.Newest.Number > after.Number {
		span.Last = bounds.Newest
	}
	_, err = c.one(ctx, "XRANGE", span.From, "+")
	return span, err
}

// RequireFifth fails until format 9 is active. Only then does a gateway tell the setting posting_retention.
func (c *Client) RequireFifth(ctx context.Context, what string) error {
	replies, err := c.ask(ctx, []any{"CONFIG", "GET", "posting_retention"})
	if err == nil && len(list(replies[0])) == 0 {
		return fmt.Errorf("ERR %s needs format 9, which is not active yet: upgrade every process, then run `holdout finish-upgrade`", what)
	}
	return err
}

// RoundUp gives the whole millisecond that divides the postings as a moment does. Their times are
// whole milliseconds, so a posting is before the moment exactly if it is before the result.
func RoundUp(moment time.Time) time.Time {
	return moment.Add(time.Millisecond - time.Nanosecond).Truncate(time.Millisecond)
}

func boundAt(moment time.Time) string {
	return posting.Cursor{Time: uint64(max(1, moment.UnixMilli()))}.String()
}

// checkEnded refuses a moment before which more postings may yet be made.
func (b Bounds) checkEnded(moment time.Time) error {
	if b.ClosedUntil.Before(moment) {
		return fmt.Errorf("postings may yet be made before %s; try again once the cluster has a later posting, or a minute after that time if it has an earlier one",
			moment.UTC().Format(time.RFC3339Nano))
	}
	return nil
}

// AfterGap is the first moment after the gap that ends with a cursor.
func AfterGap(end posting.Cursor) time.Time { return TimeOf(end).Add(time.Millisecond) }

// TimeOf is when a posting was made.
func TimeOf(c posting.Cursor) time.Time { return time.UnixMilli(int64(c.Time)).UTC() }

// Read gives the postings of a span to visit, a page at a time, while it fetches the next page.
// The span is moved past each page just before visit gets it, so that visit can save it with its own results.
func (c *Client) Read(ctx context.Context, span *Span, visit func([]Posting) error) error {
	group, ctx := errgroup.WithContext(ctx)
	pages, ahead := make(chan []Posting), *span
	group.Go(func() error {
		defer close(pages)
		for ahead.Last.Number != 0 && ahead.Left() > 0 {
			page, err := c.page(ctx, "XRANGE", ahead.From, ahead.Last.String(), postingsPerPage)
			if err == nil {
				err = ahead.pass(page)
			}
			if err != nil {
				return err
			}
			select {
			case pages <- page:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		for page := range pages {
			if err := errors.Join(span.pass(page), visit(page)); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// pass moves the span past a page, which must be its next postings.
func (s *Span) pass(page []Posting) error {
	if s.From == fromOldest && len(page) == 0 { // they have all lapsed since
		*s = s.Rest()
		return nil
	} else if s.From == fromOldest {
		s.Next = page[0].Cursor.Number
	} else if len(page) == 0 {
		return fmt.Errorf("%w: the feed no longer has %v", ErrGivenUp, s.Last)
	}
	for i := range page {
		at := page[i].Cursor
		if at.Number != s.Next {
			return fmt.Errorf("the feed has %v where posting %d should be", at, s.Next)
		}
		if err := CheckSameHistory(at, s.Last); err != nil {
			return err
		}
		s.Next = at.Number + 1
	}
	s.From = "(" + page[len(page)-1].Cursor.String()
	return nil
}

// CheckSameHistory fails if a posting has the number of one that was seen earlier, but is another.
func CheckSameHistory(now, earlier posting.Cursor) error {
	if now.Number == earlier.Number && now != earlier {
		return fmt.Errorf("%w: the feed has %v in place of %v", ErrGivenUp, now, earlier)
	}
	return nil
}

// Rest is the empty span that follows this one.
func (s Span) Rest() Span {
	if s.Last.Number == 0 {
		return s
	}
	if s.From, s.Next = "("+s.Last.String(), s.Last.Number+1; s.Last == s.GapEnd {
		s.From = boundAt(AfterGap(s.GapEnd))
	}
	return s
}
