package feed

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/engine/schema"
	"holdout/internal/gateway/upstream"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

var errMalformedHolds = errors.New("a store has sent a malformed page of holds")

func parseHolds(account []byte, options [][]byte) (c Command, err error) {
	c = Command{verb: verbHolds, newInFifth: "HOLDS", count: statementPostings}
	if c.account, err = accountKey(account); err != nil {
		return c, err
	}
	for counted := false; len(options) > 0; options = options[2:] {
		switch option := lower(options[0]); {
		case option != "after" && option != "count":
			return c, errSyntax
		case len(options) < 2:
			return c, fmt.Errorf("%w: %s needs a value", errSyntax, bytes.ToUpper(options[0]))
		case option == "after" && c.afterID == nil:
			if len(options[1]) > engine.MaxNameBytes {
				return c, fmt.Errorf("ERR AFTER needs an id, which may be up to %d bytes", engine.MaxNameBytes)
			}
			c.afterID = append([]byte{engine.NamespaceID}, options[1]...)
		case option == "count" && !counted:
			if c.count, err = parseCount(options[1]); err != nil {
				return c, err
			}
			counted = true
		default:
			return c, fmt.Errorf("%w: %s is given twice", errSyntax, bytes.ToUpper(options[0]))
		}
	}
	return c, nil
}

// holdsReader answers HOLDS from one page, and so from one position. It is an upstream.PostingReader.
//
// Invariant: a reply has only open holds of its account, in rising order. A page that would break this is refused.
type holdsReader struct {
	Command
	version resp.Version
	spare   int // how many more it asks for than the reply needs
	text    []byte

	// These are only for a revision, and so are kept only with a spare.
	holds     []openHold
	times     engine.Times
	revisable bool
}

type openHold struct{ key, item []byte }

// spareHolds may end while a page that was read ahead waits for its turn, and the reply is still as long as it should be.
const spareHolds = 100

// holdsAhead is the query for reading a HOLDS ahead.
func (c Command) holdsAhead(version resp.Version) *upstream.PostingQuery {
	limit := c.count + spareHolds
	return &upstream.PostingQuery{
		Expected: limit * statementCost, Heavy: limit > upstream.LightPostings, Account: c.account, OfThePresent: true,
		Begin: func() upstream.PostingReader { return &holdsReader{Command: c, version: version, spare: spareHolds} },
	}
}

func (r *holdsReader) Query() wire.PostingQuery {
	return wire.PostingQuery{Limit: r.count + r.spare, Account: r.account, Holds: true, After: r.afterID}
}

func (r *holdsReader) Add(answer *wire.Fetched) (done bool, err error) {
	if answer.Postings == nil || len(answer.Keys) > r.count+r.spare || !schema.AllSound(answer.Keys, answer.Values) {
		return false, errMalformedHolds
	}
	if answer.Postings.Status != wire.PageOK {
		refusal, err := refusalOf(answer)
		if err == nil {
			r.text = r.version.AppendReply(nil, *refusal)
		}
		return true, err
	}
	r.times = answer.Times
	holds, last := make([]openHold, len(answer.Keys)), r.afterID
	for i, key := range answer.Keys {
		if !r.isOwn(key, answer.Values[i]) || bytes.Compare(key, last) <= 0 {
			return false, errMalformedHolds
		}
		holds[i], last = r.describe(key, answer.Values[i]), key
	}
	if r.text, r.revisable = r.render(holds), r.spare > 0 && !answer.Postings.More; r.revisable {
		r.holds = holds
	}
	return true, nil
}

func (r *holdsReader) isOwn(key, record []byte) bool {
	return schema.IsOpenHold(key, record) && bytes.Equal(schema.PayerOfHold(key, record), r.account)
}

func (r *holdsReader) describe(key, record []byte) openHold {
	return openHold{bytes.Clone(key), r.version.AppendReply(nil, engine.OpenHoldReply(key, record, r.times))}
}

// render lists as many of the first holds as are wanted, and fit.
func (r *holdsReader) render(holds []openHold) []byte {
	taken, size := 0, headingBytes
	for ; taken < min(len(holds), r.count) && size+len(holds[taken].item) <= maxReplyBytes; taken++ {
		size += len(holds[taken].item)
	}
	text := append(strconv.AppendInt(append(make([]byte, 0, size), '*'), int64(taken), 10), "\r\n"...)
	for _, h := range holds[:taken] {
		text = append(text, h.item...)
	}
	return text
}

func (r *holdsReader) Reply() []byte { return r.text }

func (r *holdsReader) Page() (paging.HoldsPage, bool) {
	page := paging.HoldsPage{At: r.times.Time, After: r.afterID, Spare: r.spare}
	for _, h := range r.holds {
		page.Bytes += len(h.key) + len(h.item)
	}
	if len(r.holds) == r.count+r.spare {
		page.Last = r.holds[len(r.holds)-1].key
	}
	return page, r.revisable
}

// Revise leaves the reader as it is, since equal commands share it.
func (r *holdsReader) Revise(_ *paging.Listing, changes paging.Changes) (reply []byte, ok bool) {
	holds := slices.Clone(r.holds)
	for _, c := range changes.List {
		at, listed := slices.BinarySearchFunc(holds, c.Key, func(h openHold, key []byte) int { return bytes.Compare(h.key, key) })
		if listed {
			holds = slices.Delete(holds, at, at+1)
		}
		if c.Exists && !schema.AllSound([][]byte{c.Key}, [][]byte{c.Record}) {
			return nil, false
		}
		if c.Exists && r.isOwn(c.Key, c.Record) { // the leader knows payers only by their hashes
			holds = slices.Insert(holds, at, r.describe(c.Key, c.Record))
		}
	}
	return r.render(holds), true
}
