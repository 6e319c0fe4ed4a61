package engine

import (
	"bytes"

	"holdout/internal/engine/logclock"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
)

// lookupPairs is the most that the reply to a LOOKUP usually has.
const lookupPairs = 18

// lookup answers LOOKUP.
func (m *machine) lookup(id []byte) Reply {
	var d schema.Decision
	if !m.recall(id, &d) {
		return Nil()
	}
	if m.complete(id, &d); !m.maySee(&d) {
		return replyForeignID
	}
	var p fieldList
	if l := m.ledger; l != nil && l.replyIsBrief && l.lookedUp.pairs != nil {
		p = fieldList{l.lookedUp.pairs[:0], l.lookedUp.texts[:0]}
	} else if p = newFieldList(lookupPairs); l != nil && l.replyIsBrief {
		l.lookedUp = p
	}
	if book := m.listPairs(&p, id, &d); d.CountsPaid {
		p.number("refundable", book.refundable())
	}
	return Map(p.pairs...)
}

// complete adds to the record of a payment what it keeps elsewhere. That of a hold lacks nothing.
func (m *machine) complete(id []byte, d *schema.Decision) {
	if !d.Described && d.Block != 0 {
		m.describeFromBlock(d)
	}
	if d.PayeeLiesAside() {
		d.RestorePayee(new(m.refundsOf(id, d)))
	}
}

// listPairs lists all that LOOKUP gives of a complete record, except what is refundable. For an open hold it reads no other record.
// It gives the book of a hold that CountsPaid.
func (m *machine) listPairs(p *fieldList, id []byte, d *schema.Decision) (book holdBook) {
	if d.State == schema.StateHeld && m.keepsLedger() {
		d.UpgradeHold()
	}
	p.text("state", d.State.String())
	if d.State.Refused() { // the fields of release 1.1.0 come first, since a script may read them by their places
		if p.text("reason", refusalTexts[d.State].code); blamesLeg(d) {
			p.number("leg", refusedLeg(d))
		}
	}
	switch {
	case d.Verb.HasLegs() && d.From != nil:
		p.number("amount", d.First)
	case d.State.Granted():
		p.number("amount", d.Amount)
	}
	switch {
	case d.State == schema.StateVoided:
		p.text("hold", "none")
	case d.State == schema.StateCaptured:
		p.number("captured", d.Taken())
	}
	if d.From != nil {
		p.bytes("from", d.From[1:])
		p.bytes("to", d.To[1:])
	}
	if d.Verb != schema.VerbUnknown {
		m.listDetails(p, id, d)
	}
	if d.State.Granted() && d.State != schema.StateCaptured { // release 1.3.0 lacks the pair in these states, so it comes last
		p.number("captured", d.Taken())
	}
	if d.CountsPaid {
		book = m.bookOf(id, d)
		p.number("paid", book.paid())
	}
	if len(d.Ref) > 0 {
		p.bytes("ref", d.Ref)
	}
	return book
}

func (m *machine) listDetails(p *fieldList, id []byte, d *schema.Decision) {
	p.number("legs", d.Legs)
	if d.Described {
		p.number("time", int64(d.Time))
		p.bytes("user", d.User)
		p.bytes("memo", d.Memo)
	}
	if d.Number != 0 && d.Time != 0 {
		p.appended("cursor", posting.Cursor{Time: d.Time, Number: d.Number}.Append(p.texts))
	}
	if d.Payment() != 0 {
		p.number("refunded", m.refundsOf(id, d).OfFirstPair())
	}
	if d.State == schema.StateHeld {
		if p.number("held", d.Amount); d.Deadline != 0 {
			p.number("deadline", logclock.Shifted(int64(d.Deadline), m.holdClockBehind()))
		}
	}
}

// describeFromBlock completes a record that points at its postings. It leaves the record as it is if they are gone.
func (m *machine) describeFromBlock(d *schema.Decision) {
	var block posting.Decoder
	if !m.findPostings(d, &block) {
		return
	}
	// The reply must not refer to a block that is still being written.
	p := &block.Posting
	d.Described, d.Time, d.User, d.Memo, d.Ref = true, p.Cursor.Time, bytes.Clone(p.User), bytes.Clone(p.Memo), bytes.Clone(p.Ref)
	d.From, d.To = append([]byte{NamespaceAccount}, p.From.Name...), append([]byte{NamespaceAccount}, p.To.Name...)
	if d.Verb == schema.VerbTransfer {
		d.First = p.Amount
	}
}

// findPostings leaves a decoder at the first posting of a record that points at its block, and reports whether it is still kept.
func (m *machine) findPostings(d *schema.Decision, block *posting.Decoder) bool {
	if l := m.ledger; l != nil && l.scribe.First() != 0 && l.scribe.First() == d.Block {
		l.scribe.Open().Decode(block)
	} else {
		block.Reset(m.readFollowed(schema.BlockKey(d.Block)))
	}
	return block.SkipTo(d.Number)
}

// HOLDS is answered from an index that only the stores keep, outside the machine. Its answer travels as the records of the holds.

// OpenHoldReply is an item of the reply to HOLDS, for the sound record of an open hold at a position with some times.
func OpenHoldReply(key, record []byte, at Times) Reply {
	m := evaluators.Get().(*machine)
	defer evaluators.Put(m)
	m.setTimes(at)
	p := newFieldList(lookupPairs)
	m.listPairs(&p, key, new(schema.DecisionOf(key, record)))
	return Array(Bulk(key[1:]), Array(p.pairs...))
}
