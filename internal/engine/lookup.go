package engine

import (
	"bytes"
	"time"

	"holdout/internal/posting"
)

// lookup answers LOOKUP.
func (m *machine) lookup(id []byte) Reply {
	var d decision
	if !m.recall(id, &d) {
		return Nil()
	}
	p := m.pairsOf(id, &d)
	if d.countsPaid {
		p.number("refundable", new(m.bookOf(id, &d)).refundable())
	}
	return Map(p...)
}

// pairsOf lists all that LOOKUP gives of a known id, except what is refundable. For an open hold it reads no other record.
func (m *machine) pairsOf(id []byte, d *decision) fieldList {
	if d.state == stateHeld && m.keepsLedger() {
		d.upgradeHold()
	}
	if !d.described && d.block != 0 {
		m.describeFromBlock(d)
	}
	if d.payeeLiesAside() {
		d.restorePayee(new(m.refundsOf(id, d)))
	}
	p := make(fieldList, 0, 32)
	p.text("state", d.state.String())
	if d.state.refused() { // the fields of release 1.1.0 come first, since a script may read them by their places
		if p.text("reason", refusalTexts[d.state].code); d.blamesLeg() {
			p.number("leg", d.refusedLeg())
		}
	}
	switch {
	case d.verb.hasLegs() && d.from != nil:
		p.number("amount", d.first)
	case d.state.granted():
		p.number("amount", d.amount)
	}
	switch {
	case d.state == stateVoided:
		p.text("hold", "none")
	case d.state == stateCaptured:
		p.number("captured", d.taken())
	}
	if d.from != nil {
		p.bytes("from", d.from[1:])
		p.bytes("to", d.to[1:])
	}
	if d.verb != verbUnknown {
		m.listDetails(&p, id, d)
	}
	if d.state.granted() && d.state != stateCaptured { // release 1.3.0 lacks the pair in these states, so it comes last
		p.number("captured", d.taken())
	}
	if d.countsPaid {
		p.number("paid", new(m.bookOf(id, d)).paid())
	}
	if len(d.ref) > 0 {
		p.bytes("ref", d.ref)
	}
	return p
}

// taken is all that CAPTURE and POST have drawn on a hold. One that is open, released or expired may have paid too.
func (d *decision) taken() int64 { return addUpToMax(d.drawn, d.captured) }

func (m *machine) listDetails(p *fieldList, id []byte, d *decision) {
	p.number("legs", d.legs)
	if d.described {
		p.number("time", int64(d.time))
		p.bytes("user", d.user)
		p.bytes("memo", d.memo)
	}
	if d.number != 0 && d.time != 0 {
		p.bytes("cursor", posting.Cursor{Time: d.time, Number: d.number}.Append(nil))
	}
	if d.payment() != 0 {
		p.number("refunded", m.refundsOf(id, d).ofFirstPair())
	}
	if d.state == stateHeld {
		if p.number("held", d.amount); d.deadline != 0 {
			p.number("deadline", shifted(int64(d.deadline), (m.holdLag+time.Duration(m.skew)).Milliseconds()))
		}
	}
}

// describeFromBlock completes a record that points at its postings. It leaves the record as it is if they are gone.
func (m *machine) describeFromBlock(d *decision) {
	var block posting.Decoder
	if !m.findPostings(d, &block) {
		return
	}
	// The reply must not refer to a block that is still being written.
	p := &block.Posting
	d.described, d.time, d.user, d.memo, d.ref = true, p.Cursor.Time, bytes.Clone(p.User), bytes.Clone(p.Memo), bytes.Clone(p.Ref)
	d.from, d.to = append([]byte{NamespaceAccount}, p.From.Name...), append([]byte{NamespaceAccount}, p.To.Name...)
	if d.verb == verbTransfer {
		d.first = p.Amount
	}
}

// findPostings leaves a decoder at the first posting of a record that points at its block, and reports whether it is still kept.
func (m *machine) findPostings(d *decision, block *posting.Decoder) bool {
	if l := m.ledger; l != nil && l.block.Header().First == d.block {
		l.block.Decode(block)
	} else {
		block.Reset(m.readFollowed(blockKey(d.block)))
	}
	return block.SkipTo(d.number)
}
