package former

import (
	"fmt"

	"holdout/internal/engine/schema"
)

// All refunds of a hold share one bound. The two records that keep it are described in schema/paid.go.

// putSinceEnd is for a command that pays or refunds the hold with a number.
func (m *machine) putSinceEnd(number uint64, s schema.SinceEnd) {
	if s.ByDraws {
		s.ForgetAt = unsealed
	}
	key := schema.SinceEndKey(number)
	m.refuseIfDisputed(key)
	m.keepSinceEnd(key, s)
}

// markDraws is for a command that pays or refunds a hold which is still open, or that captures it.
func (m *machine) markDraws(hold *schema.Decision) {
	if hold.WhileOpen.ByDraws {
		m.putSinceEnd(hold.Number, schema.SinceEnd{PaidSums: schema.PaidSums{ByDraws: true}})
	}
}

func (m *machine) wroteInEntry(key []byte) bool {
	return m.ledger != nil && m.changes.Overlay.Find(m.hashesOf(key)) > m.changes.Start
}

func (m *machine) keepSinceEnd(key []byte, s schema.SinceEnd) {
	s.CheckAt = m.whenPassed(s.ForgetAt, s.ByDraws)
	m.write(key, s.Record(), nil, s.CheckAt)
}

// sinceEndOf reads the record of a hold that has ended.
func (m *machine) sinceEndOf(holdID []byte, number uint64) schema.SinceEnd {
	key := schema.SinceEndKey(number)
	if m.wroteInEntry(holdID) {
		record, _ := m.view(key) // the running batch may have ended the hold, and then nobody has fetched this
		return schema.DecodeSinceEnd(key, record)
	}
	return schema.DecodeSinceEnd(key, m.readFollowed(key))
}

// holdBook is both records of a hold that countsPaid.
type holdBook struct {
	id        []byte
	hold      schema.Decision
	later     schema.SinceEnd
	refunding int64 // by the running command
}

func (m *machine) bookOf(id []byte, hold *schema.Decision) holdBook {
	b := holdBook{id: id, hold: *hold}
	if hold.State.Ended() {
		b.later = m.sinceEndOf(id, hold.Number)
	}
	return b
}

// paid stops at the largest amount, so it may err only towards less that is refundable.
func (b *holdBook) paid() int64 {
	return schema.AddUpToMax(schema.AddUpToMax(b.hold.WhileOpen.Paid, b.hold.Captured), b.later.Paid)
}

func (b *holdBook) refundable() int64 {
	return b.paid() - b.hold.WhileOpen.Refunded - b.later.Refunded - b.refunding
}

// linkToGrant lets the postings of the command that has begun tell by which hold it pays, even once the hold's id is used again.
func (m *machine) linkToGrant(hold *schema.Decision) {
	if p := &m.ledger.posting; hold.CountsPaid && hold.Number < p.Cursor.Number { // or else a record is wrong, and the block must still decode
		p.Origin = hold.Number
	}
}

// countPaid counts a POST that names a hold. If that is open, the caller must write its record.
func (m *machine) countPaid(id []byte, hold *schema.Decision, amount int64) {
	if hold.State == schema.StateHeld {
		hold.WhileOpen.Paid = schema.AddUpToMax(hold.WhileOpen.Paid, amount)
		m.markDraws(hold)
		return
	}
	s := m.sinceEndOf(id, hold.Number)
	s.Paid, s.ByDraws, s.ForgetAt = schema.AddUpToMax(s.Paid, amount), s.ByDraws || hold.WhileOpen.ByDraws, m.forgetAt()
	m.putSinceEnd(hold.Number, s)
}

// bindToHold finds the hold, if there is one, that bounds a refund on its original's first pair. It reports false if
// that hold is forgotten and had a refund with DRAWS. Nothing then tells how much of the original has come back.
func (m *machine) bindToHold(r *refund, original *schema.Decision) bool {
	if original.CountsPaid {
		r.ofHold = new(m.bookOf(r.id, original))
	}
	if original.Hold == nil {
		return true
	}
	var hold schema.Decision
	if m.recall(original.Hold, &hold) && hold.CountsPaid && hold.Number == original.HoldNumber {
		r.ofHold = new(m.bookOf(original.Hold, &hold))
		return true
	}
	return !m.sinceEndOf(original.Hold, original.HoldNumber).ByDraws
}

// takeFromHold reports whether a leg of a refund stays within what is refundable, and then counts it.
func (m *machine) takeFromHold(r *refund, amount int64) bool {
	b := r.ofHold
	if b == nil {
		return true
	}
	if amount <= b.refundable() {
		b.refunding += amount
		return true
	}
	if m.resending.declared {
		m.resending.awaitWrite(fmt.Sprintf("the refund is above what its hold has paid (id %q)", shownName(b.id)))
	}
	return false
}

// countRefunded records what takeFromHold has counted.
func (m *machine) countRefunded(b *holdBook, byDraws bool) {
	sums := &b.later.PaidSums
	if b.hold.State == schema.StateHeld {
		sums = &b.hold.WhileOpen
	}
	sums.Refunded, sums.ByDraws = sums.Refunded+b.refunding, sums.ByDraws || byDraws
	if b.hold.State == schema.StateHeld {
		m.decide(b.id, &b.hold)
		m.markDraws(&b.hold)
		return
	}
	b.later.ForgetAt, b.later.ByDraws = max(b.later.ForgetAt, b.hold.ForgetAt), b.later.ByDraws || b.hold.WhileOpen.ByDraws
	m.putSinceEnd(b.hold.Number, b.later)
}
