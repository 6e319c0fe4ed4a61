package feed

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"holdout/internal/engine"
	"holdout/internal/engine/schema"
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
	text    []byte
}

func (r *holdsReader) Query() wire.PostingQuery {
	return wire.PostingQuery{Limit: r.count, Account: r.account, Holds: true, After: r.afterID}
}

func (r *holdsReader) Add(answer *wire.Fetched) (done bool, err error) {
	if answer.Postings == nil || len(answer.Keys) > r.count || !schema.AllSound(answer.Keys, answer.Values) {
		return false, errMalformedHolds
	}
	if answer.Postings.Status != wire.PageOK {
		refusal, err := refusalOf(answer)
		if err == nil {
			r.text = r.version.AppendReply(nil, *refusal)
		}
		return true, err
	}
	var items []byte
	taken, last := 0, r.afterID
	for i, key := range answer.Keys {
		record := answer.Values[i]
		if payer := schema.PayerOfHold(key, record); !schema.IsOpenHold(key, record) || !bytes.Equal(payer, r.account) || bytes.Compare(key, last) <= 0 {
			return false, errMalformedHolds
		}
		longer := r.version.AppendReply(items, engine.OpenHoldReply(key, record, answer.Times))
		if headingBytes+len(longer) > maxReplyBytes {
			break
		}
		items, taken, last = longer, taken+1, key
	}
	r.text = append(append(strconv.AppendInt([]byte{'*'}, int64(taken), 10), "\r\n"...), items...)
	return true, nil
}

func (r *holdsReader) Reply() []byte { return r.text }
