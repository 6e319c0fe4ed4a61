package engine

import (
	"holdout/internal/engine/reach"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

// A refund with AT cites a posting of its original, whose id may have been forgotten, or used again. The postings of that
// command then stand in for the record of the id. Both lead to the same record of refunds: see refund.go.

var replyCitedTooSoon = Error("UNAVAILABLE the posting that AT names has yet to reach the stores; send the command again")

// findCited takes the record of the id that a refund names, which is zero if that is unknown. It leaves there the original
// that the refund cites, or zero if there is none. The decoder stands at the original's first posting, unless the record is to be used alone.
func (m *machine) findCited(r *refund, original *schema.Decision) (_ *posting.Decoder, undecided *Reply) {
	remembered := *original
	*original = schema.Decision{}
	postings, inStores, undecided := m.commandOf(r.at.Number)
	var d posting.Decoder
	d.Reset(postings)
	p := &d.Posting
	switch found := d.SkipTo(r.at.Number); {
	case undecided != nil:
		return nil, undecided
	case found && p.Cursor != r.at, r.at.Number > m.lastPosting.Number:
		// A refund that succeeded once cited a real posting, so a fork has given that up. Its original has a new cursor when it is resent.
		if m.resending.declared && m.firstFork != 0 && min(r.at.Number, remembered.Payment()) >= m.firstFork {
			*original = remembered
		}
		return nil, nil
	case !found, !pays(p), p.Link == posting.LinkRefund, string(p.ID) != string(r.id[1:]), !m.isOfFifth(r.at.Number):
		return nil, nil
	}
	d.Reset(postings)
	switch d.Next(); {
	case p.Cursor.Number == remembered.Payment():
		*original = remembered
	case !inStores: // so nothing that it leads to has been fetched
		return nil, &replyCitedTooSoon
	default:
		r.forgotten = p.Cursor.Number
		*original = schema.Decision{State: schema.StatePosted, Details: schema.Details{Verb: schema.VerbPost, Number: r.forgotten, Hold: reach.HoldOfPayment(p), HoldNumber: p.Origin}}
	}
	return &d, nil
}

// commandOf gives a block with the postings of the command that made one, or nil if that is not kept.
func (m *machine) commandOf(number uint64) (postings []byte, inStores bool, undecided *Reply) {
	source := m.sourceOf(number)
	record := m.read(source.Key)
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
	admitted := c.Bytes <= schema.LargeBlockBytes || m.meter.admitsOriginal(min(c.Bytes, MaxValueBytes))
	if source.TooMuch {
		return nil, false, &ReplyTooLarge
	} else if !admitted || len(c.Command) == 0 {
		return nil, false, &replyCitedTooSoon // unless the command is deferred, for its limit
	}
	if !inStores {
		c.Command = posting.CommandOf(c.Command, number)
	}
	return c.Command, inStores, nil
}

// sourceOf tells which record has a posting that the running command cites.
func (m *machine) sourceOf(number uint64) reach.Source {
	if m.meter.sources == nil {
		m.meter.sources = map[uint64]reach.Source{}
		reach.Citations(Command{Body: m.meter.body}.Limited(m.meter.limit), m.view, func(number uint64, s reach.Source) { m.meter.sources[number] = s })
	}
	return m.meter.sources[number]
}

// unstoredBlock gives the block of a posting that follows the newest which a store had. The overlay has each such block, under its first number.
func (m *machine) unstoredBlock(number, newestStored uint64) []byte {
	if open := m.openBlockWith(number); open != nil {
		return open.Block()
	}
	for first := number; first > newestStored; first-- {
		if at := m.changes.Overlay.Find(overlayKey(m.secret, schema.BlockKey(first))); at != 0 {
			return m.changes.RecordAt(at)
		}
	}
	return nil
}
