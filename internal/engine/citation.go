package engine

import (
	"math"

	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

// A refund with AT cites a posting of its original, whose id may have been forgotten, or used again. The postings of that
// command then stand in for the record of the id. Both lead to the same record of refunds: see refund.go.

// citationKey asks for the command of a posting, if a limit on values pays for that. Up to largeBlockBytes are free, as they are without AT.
func citationKey(number uint64, limit int) []byte {
	if limit >= MaxValueBytes {
		limit = math.MaxInt32
	}
	return stored.AppendCitationKey(nil, number, uint32(max(limit, largeBlockBytes)))
}

// holdOfPayment is the key of the hold by which a command paid, or nil if it has none that counts what it has paid.
func holdOfPayment(p *posting.Posting) []byte {
	switch {
	case p.Origin == 0 || p.Link == posting.LinkRefund:
		return nil
	case p.Link == posting.LinkHold:
		return append([]byte{NamespaceID}, p.Other...)
	}
	return append([]byte{NamespaceID}, p.ID...)
}

// followCitation visits the keys that a refund needs because of the command that it cites.
func followCitation(record []byte, visit func(key []byte)) {
	c, _ := stored.ParseCitation(record)
	var d posting.Decoder
	if d.Reset(c.Command); !d.Next() {
		return
	}
	visit(repaidKey(d.Posting.Cursor.Number))
	if hold := holdOfPayment(&d.Posting); hold != nil {
		visit(hold)
		visit(sinceEndKey(d.Posting.Origin))
	}
}

var replyCitedTooSoon = Error("UNAVAILABLE the posting that AT names has yet to reach the stores; send the command again")

// findCited takes the record of the id that a refund names, which is zero if that is unknown. It leaves there the original
// that the refund cites, or zero if there is none. The decoder stands at the original's first posting, unless the record is to be used alone.
func (m *machine) findCited(r *refund, original *decision) (_ *posting.Decoder, undecided *Reply) {
	remembered := *original
	*original = decision{}
	postings, inStores, undecided := m.commandOf(r.at.Number)
	var d posting.Decoder
	d.Reset(postings)
	p := &d.Posting
	switch found := d.SkipTo(r.at.Number); {
	case undecided != nil:
		return nil, undecided
	case found && p.Cursor != r.at, r.at.Number > m.lastPosting.Number:
		// A refund that succeeded once cited a real posting, so a fork has given that up. Its original has a new cursor when it is resent.
		if m.resending.declared && m.firstFork != 0 && min(r.at.Number, remembered.payment()) >= m.firstFork {
			*original = remembered
		}
		return nil, nil
	case !found, !pays(p), p.Link == posting.LinkRefund, string(p.ID) != string(r.id[1:]), !m.isOfFifth(r.at.Number):
		return nil, nil
	}
	d.Reset(postings)
	switch d.Next(); {
	case p.Cursor.Number == remembered.payment():
		*original = remembered
	case !inStores: // so nothing that it leads to has been fetched
		return nil, &replyCitedTooSoon
	default:
		r.forgotten = p.Cursor.Number
		*original = decision{state: statePosted, details: details{verb: verbPost, number: r.forgotten, hold: holdOfPayment(p), holdNumber: p.Origin}}
	}
	return &d, nil
}

// commandOf gives a block with the postings of the command that made one, or nil if that is not kept.
func (m *machine) commandOf(number uint64) (postings []byte, inStores bool, undecided *Reply) {
	record := m.read(citationKey(number, m.meter.limit))
	if record == nil || number > m.lastPosting.Number {
		return nil, false, nil
	}
	c, _ := stored.ParseCitation(record)
	if inStores = c.Lapses != 0; inStores && Uptime(c.Lapses) <= m.postingHorizon { // the store's position may be earlier
		return nil, false, nil
	}
	if !inStores && !m.meter.short {
		c.Command = m.unstoredBlock(number, c.Newest)
		c.Bytes = len(c.Command)
	}
	if c.Bytes > largeBlockBytes && !m.meter.admitsOriginal(min(c.Bytes, MaxValueBytes)) || len(c.Command) == 0 {
		return nil, false, &replyCitedTooSoon // unless the command is deferred, for its limit
	}
	if !inStores {
		c.Command = posting.CommandOf(c.Command, number)
	}
	return c.Command, inStores, nil
}

// unstoredBlock gives the block of a posting that follows the newest which a store had. The overlay has each such block, under its first number.
func (m *machine) unstoredBlock(number, newestStored uint64) []byte {
	if l := m.ledger; l.block.Header().Has(number) {
		return l.block.Block()
	}
	for first := number; first > newestStored; first-- {
		if at := m.changes.overlay.Find(overlayKey(m.secret, blockKey(first))); at != 0 {
			return m.changes.recordAt(at)
		}
	}
	return nil
}
