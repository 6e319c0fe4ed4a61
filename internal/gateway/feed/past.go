package feed

import (
	"bytes"
	"math"

	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

var (
	replyNotEnded = engine.Error("ERR postings may yet be made before that time; ask again once the cluster has a later posting, " +
		"or a minute after that time if it has an earlier one")
	replyTooOld = engine.Error("TRIMMED the postings since that moment are no longer all kept, or the account and the moment are older than the first")
)

// parsePast takes the two values of ACCOUNT with AT. The engine's parser has checked the rest.
func parsePast(account, moment []byte) (c Command, err error) {
	c = Command{verb: verbPast, newInFifth: "ACCOUNT with AT", backward: true, count: 1}
	if c.account, err = accountKey(account); err != nil {
		return c, err
	}
	if c.start, err = parseMoment("AT", moment); err != nil {
		return c, err
	}
	// A query could not tell the first of these from a time, nor carry the second.
	if c.start.Number == 0 && bytes.ContainsRune(moment, '-') || c.start.Time > math.MaxInt64 {
		c.constant = &replyForked
	}
	return c, nil
}

// pastReader answers ACCOUNT with AT, from one page. It is an upstream.PostingReader.
//
// The past does not change, so the page may be of any position after the bookmark. Only whether the moment has passed must be judged as of there.
type pastReader struct {
	account  []byte
	moment   posting.Cursor
	bookmark *paging.Bookmark
	version  resp.Version
	reply    engine.Reply
}

func (r *pastReader) Query() wire.PostingQuery {
	return wire.PostingQuery{Time: int64(r.moment.Time), Number: r.moment.Number, Backward: true, Limit: 1, Account: r.account, Past: true}
}

func (r *pastReader) Add(answer *wire.Fetched) (done bool, err error) {
	page, last, closedUntil := answer.Postings, answer.LastPosting(), answer.ClosedUntil()
	if b := r.bookmark; b != nil {
		last, closedUntil = b.Last, b.ClosedUntil
	}
	switch query := r.Query(); {
	case page == nil:
		return false, errMalformed
	case query.IsAhead(last, closedUntil) && r.moment.Number == 0:
		r.reply = replyNotEnded
	case query.IsAhead(last, closedUntil):
		r.reply = replyForked
	case page.Status == wire.PageNoAccount:
		r.reply = engine.Nil()
	case page.Status == wire.PageTrimmed:
		r.reply = replyTooOld
	case page.Status != wire.PageOK:
		refusal, err := refusalOf(answer)
		if err != nil {
			return false, err
		}
		r.reply = *refusal
	case len(answer.Values) != 1 || answer.Values[0] == nil || !schema.Sound(r.account, answer.Values[0]):
		return false, errMalformed
	default:
		r.reply = engine.PastAccountReply(r.account, answer.Values[0])
	}
	return true, nil
}

func (r *pastReader) Reply() []byte { return r.version.AppendReply(nil, r.reply) }
