package engine

import (
	"encoding/binary"
	"fmt"

	"holdout/internal/codec"
)

// A hold may be paid by one CAPTURE and by any number of POSTs, and refunded under the id of any of those or as a whole.
//
// Invariant: all those refunds together never pass what the hold has paid from its payer to its payee.
//
// While the hold is open, its own record has both sums. That record never changes once the hold has ended, so whatever comes
// later is counted in a second one, which few holds have. journal/card-holds.md has the other designs.

// paidSums counts money that went from a hold's payer to its payee, and money that came back.
type paidSums struct {
	paid, refunded int64
	byDraws        bool // some refund had DRAWS, and so counts for no single payment
}

func (s *paidSums) read(r *codec.Reader) {
	s.paid, s.refunded, s.byDraws = int64(r.Uint()), int64(r.Uint()), r.Bool()
}

func (s paidSums) append(b []byte) []byte {
	return codec.AppendBool(codec.AppendUint(codec.AppendUint(b, uint64(s.paid)), uint64(s.refunded)), s.byDraws)
}

func (s paidSums) sound() bool { return s.paid >= 0 && s.refunded >= 0 }

// sinceEnd is that second record. It is kept as long as the hold and its last late payment. Its key is made of the
// hold's number, since the hold's id may be forgotten and used again while a late payment is still remembered.
//
// After a refund with DRAWS it is kept as long as the postings of all the hold's payments, since it tells a refund with AT
// that those are no originals any more. For that it is written even while the hold is open, without sums.
type sinceEnd struct {
	paidSums
	forgetAt int64
	checkAt  Time // as in refunds
}

const sinceEndKeyBytes = 1 + 8

func sinceEndKey(holdNumber uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, sinceEndKeyBytes), NamespaceEnded), holdNumber)
}

// EndedHoldOf gives the number of the hold's first posting if a key is that of such a record.
func EndedHoldOf(key []byte) (number uint64, ok bool) {
	if len(key) != sinceEndKeyBytes || key[0] != NamespaceEnded {
		return 0, false
	}
	return binary.BigEndian.Uint64(key[1:]), true
}

func decodeSinceEnd(key, record []byte) (s sinceEnd) {
	if record != nil {
		r := codec.NewReader(record)
		s.read(r)
		s.forgetAt, s.checkAt = r.Int(), Time(r.Int())
		mustBeWhole(r, key, record)
	}
	return s
}

// putSinceEnd is for a command that pays or refunds the hold with a number.
func (m *machine) putSinceEnd(number uint64, s sinceEnd) {
	if s.byDraws {
		s.forgetAt = unsealed
	}
	key := sinceEndKey(number)
	m.refuseIfDisputed(key)
	m.keepSinceEnd(key, s)
}

// markDraws is for a command that pays or refunds a hold which is still open, or that captures it.
func (m *machine) markDraws(hold *decision) {
	if hold.whileOpen.byDraws {
		m.putSinceEnd(hold.number, sinceEnd{paidSums: paidSums{byDraws: true}})
	}
}

func (m *machine) wroteInEntry(key []byte) bool {
	return m.ledger != nil && m.changes.overlay.Find(m.hashesOf(key)) > m.changes.start
}

func (m *machine) keepSinceEnd(key []byte, s sinceEnd) {
	s.checkAt = m.whenPassed(s.forgetAt, s.byDraws)
	m.write(key, codec.AppendInt(codec.AppendInt(s.append(nil), s.forgetAt), s.checkAt), nil, s.checkAt)
}

// sinceEndOf reads the record of a hold that has ended.
func (m *machine) sinceEndOf(holdID []byte, number uint64) sinceEnd {
	key := sinceEndKey(number)
	if m.wroteInEntry(holdID) {
		record, _ := m.view(key) // the running batch may have ended the hold, and then nobody has fetched this
		return decodeSinceEnd(key, record)
	}
	return decodeSinceEnd(key, m.readFollowed(key))
}

// holdBook is both records of a hold that countsPaid.
type holdBook struct {
	id        []byte
	hold      decision
	later     sinceEnd
	refunding int64 // by the running command
}

func (m *machine) bookOf(id []byte, hold *decision) holdBook {
	b := holdBook{id: id, hold: *hold}
	if hold.state.ended() {
		b.later = m.sinceEndOf(id, hold.number)
	}
	return b
}

// paid stops at the largest amount, so it may err only towards less that is refundable.
func (b *holdBook) paid() int64 {
	return addUpToMax(addUpToMax(b.hold.whileOpen.paid, b.hold.captured), b.later.paid)
}

func (b *holdBook) refundable() int64 {
	return b.paid() - b.hold.whileOpen.refunded - b.later.refunded - b.refunding
}

// linkToGrant lets the postings of the command that has begun tell by which hold it pays, even once the hold's id is used again.
func (m *machine) linkToGrant(hold *decision) {
	if p := &m.ledger.posting; hold.countsPaid && hold.number < p.Cursor.Number { // or else a record is wrong, and the block must still decode
		p.Origin = hold.number
	}
}

// countPaid counts a POST that names a hold. If that is open, the caller must write its record.
func (m *machine) countPaid(id []byte, hold *decision, amount int64) {
	if hold.state == stateHeld {
		hold.whileOpen.paid = addUpToMax(hold.whileOpen.paid, amount)
		m.markDraws(hold)
		return
	}
	s := m.sinceEndOf(id, hold.number)
	s.paid, s.byDraws, s.forgetAt = addUpToMax(s.paid, amount), s.byDraws || hold.whileOpen.byDraws, m.forgetAt()
	m.putSinceEnd(hold.number, s)
}

// bindToHold finds the hold, if there is one, that bounds a refund on its original's first pair. It reports false if
// that hold is forgotten and had a refund with DRAWS. Nothing then tells how much of the original has come back.
func (m *machine) bindToHold(r *refund, original *decision) bool {
	if original.countsPaid {
		r.ofHold = new(m.bookOf(r.id, original))
	}
	if original.hold == nil {
		return true
	}
	var hold decision
	if m.recall(original.hold, &hold) && hold.countsPaid && hold.number == original.holdNumber {
		r.ofHold = new(m.bookOf(original.hold, &hold))
		return true
	}
	return !m.sinceEndOf(original.hold, original.holdNumber).byDraws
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
	sums := &b.later.paidSums
	if b.hold.state == stateHeld {
		sums = &b.hold.whileOpen
	}
	sums.refunded, sums.byDraws = sums.refunded+b.refunding, sums.byDraws || byDraws
	if b.hold.state == stateHeld {
		m.decide(b.id, &b.hold)
		m.markDraws(&b.hold)
		return
	}
	b.later.forgetAt, b.later.byDraws = max(b.later.forgetAt, b.hold.forgetAt), b.later.byDraws || b.hold.whileOpen.byDraws
	m.putSinceEnd(b.hold.number, b.later)
}
