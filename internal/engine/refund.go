package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/posting"
)

// refunds is the record of what has been given back of an original. The record of the original's id never changes once it is settled.
//
// Invariant: it lasts as long as a refund can reach the original. For a payment of format.Fifth, AT can do that while its
// postings are kept, so the key has the number of the first. For an older one, the key has its id, and it is swept once that is forgotten.
type refunds struct {
	payment  uint64 // see decision.payment; a record with another number is left from an earlier use of the id
	forgetAt int64  // by the horizon of postings, or else as in the original's record
	checkAt  Time   // when to see whether the horizon has reached forgetAt
	payee    []byte // see putPayeeAside
	sums     []byte // each pair that has been refunded, in rising order, and its sum
}

// pair stands for a payer and a payee of an original. It is the place, among the original's postings, of the first that has them.
type pair uint64

const firstPair pair = 0

// each yields the pairs and their sums.
func (r refunds) each(yield func(pair, int64) bool) {
	for in := codec.NewReader(r.sums); in.Len() > 0 && yield(pair(in.Uint()), in.Int()); {
	}
}

// ofFirstPair is what has been refunded between the accounts of the original's first leg.
func (r refunds) ofFirstPair() int64 {
	if in := codec.NewReader(r.sums); in.Len() > 0 && pair(in.Uint()) == firstPair {
		return in.Int()
	}
	return 0
}

func (r refunds) sound() bool {
	for _, sum := range r.each {
		if sum <= 0 { // as it also is where the encoding is malformed
			return false
		}
	}
	return true
}

func decodeRefunds(key, record []byte) refunds {
	if record == nil {
		return refunds{}
	}
	in := codec.NewReader(record)
	r := refunds{payment: in.Uint(), forgetAt: in.Int(), checkAt: Time(in.Int()), payee: in.SoleField(payeeTag), sums: in.Rest()}
	mustBeWhole(in, key, record)
	return r
}

func repaidKey(payment uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{NamespaceRepaid}, payment)
}

// isOfFifth reports whether the posting with a number was made in format.Fifth.
func (m *machine) isOfFifth(number uint64) bool {
	return m.firstInFifth != 0 && number >= m.firstInFifth
}

// noRefunds gives the key of a payment's record, and that record before any refund. The payment's id is forgotten at forgetAt.
func (m *machine) noRefunds(id []byte, payment uint64, forgetAt int64) (key []byte, r refunds) {
	if m.isOfFifth(payment) {
		return repaidKey(payment), refunds{payment: payment, forgetAt: unsealed}
	}
	return siblingKey(NamespaceRefunds, id), refunds{payment: payment, forgetAt: forgetAt}
}

func (m *machine) putRefunds(key []byte, r refunds) {
	if r.forgetAt == unsealed && r.payment <= m.ledger.entryStart.Number {
		r.forgetAt = m.sealedLapse()
	}
	m.refuseIfDisputed(key)
	r.checkAt = m.whenPassed(r.forgetAt, key[0] == NamespaceRepaid)
	head := codec.AppendInt(codec.AppendInt(codec.AppendUint(nil, r.payment), r.forgetAt), r.checkAt)
	m.write(key, codec.AppendSoleField(head, payeeTag, r.payee), r.sums, r.checkAt)
}

const (
	payeeTag = 1
	// mostNameBytes leaves room for the rest of a settled id's record in one block of the stores' archive. Three of the longest names fit.
	mostNameBytes = 3 * (1 + MaxNameBytes)
)

// putPayeeAside is for a POST that is described in place. With its hold's id it has four names. If those are too long for
// one record, its payee goes into the record of its refunds, which all who need the payee read anyway.
func (m *machine) putPayeeAside(id []byte, d *decision) {
	if len(id)+len(d.hold)+len(d.from)+len(d.to) > mostNameBytes {
		key, r := m.noRefunds(id, d.number, m.forgetAt())
		r.payee, d.to = d.to, nil
		m.putRefunds(key, r)
	}
}

func (d *decision) payeeLiesAside() bool { return d.hold != nil && d.described && len(d.to) == 0 }

// restorePayee reverses putPayeeAside. The name is empty if the record was not at hand.
func (d *decision) restorePayee(r *refunds) {
	if d.payeeLiesAside() {
		d.to = append([]byte{NamespaceAccount}, r.payee[min(1, len(r.payee)):]...)
	}
}

// payment is, for an original, the number of the posting with which it began to pay. For any other id it is zero.
func (d *decision) payment() uint64 {
	if d.state == statePosted && (d.verb == verbTransfer || d.verb == verbPost) {
		return d.number
	}
	return d.capture
}

// paysOnePair reports whether an original's record tells all that it paid.
func (d *decision) paysOnePair() bool { return d.described && d.legs == 1 }

// refundsOf reads what has been refunded of an original.
func (m *machine) refundsOf(id []byte, original *decision) refunds {
	key, none := m.noRefunds(id, original.payment(), original.forgetAt)
	if byNumber := repaidKey(original.payment()); m.ledger == nil && m.readFollowed(byNumber) != nil { // a read may not know the format
		key = byNumber
	}
	var record []byte
	if m.ledger != nil && original.payment() > m.ledger.entryStart.Number {
		if at := m.changes.overlay.Find(m.hashesOf(key)); at != 0 { // the original may be of the running batch, and then nobody has fetched this
			record = m.changes.recordAt(at)
		}
	} else {
		record = m.readFollowed(key)
	}
	if r := decodeRefunds(key, record); r.payment == original.payment() {
		return r
	}
	return none
}

// addUpToMax adds two amounts, and stops at the largest.
func addUpToMax(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

// route is a payer and a payee of an original, between whom a refund gives money back.
type route struct {
	found          bool // the original has it
	pair           pair
	paid, refunded int64
}

// routes holds those that a refund names, by the names of the original's payer and payee.
type routes map[[2]string]*route

// count adds what the original paid in one of its postings.
func (rs routes) count(from, to []byte, place pair, amount int64) {
	if r := rs[[2]string{string(from), string(to)}]; r != nil {
		if !r.found {
			r.found, r.pair = true, place
		}
		r.paid = addUpToMax(r.paid, amount)
	}
}

var replyPostingsGone = Error("ERR the postings of the original are missing, so what it paid is unknown")

// countPayments finds what an original paid on some routes, and completes its record with its reference. It reports false if its postings are needed, and
// are missing or have not been paid for.
func (m *machine) countPayments(original *decision, rs routes) bool {
	switch {
	case original.capture != 0:
		rs.count(original.from[1:], original.to[1:], firstPair, original.captured)
		return true
	case original.paysOnePair():
		rs.count(original.from[1:], original.to[1:], firstPair, original.first)
		return true
	}
	var block posting.Decoder
	if original.described && !m.meter.admitsOriginal(m.blockWork(original)) || !m.findPostings(original, &block) {
		return false
	}
	original.ref = bytes.Clone(block.Posting.Ref) // the block may still be written
	rs.countCommand(&block)
	return true
}

func pays(p *posting.Posting) bool { return p.Kind == posting.Transfer || p.Kind == posting.Capture }

// countCommand adds what a command paid. The decoder stands at its first posting.
func (rs routes) countCommand(block *posting.Decoder) {
	for place, p := firstPair, &block.Posting; place == firstPair || block.Next() && !p.StartsCommand; place++ {
		if pays(p) {
			rs.count(p.From.Name, p.To.Name, place, p.Amount)
		}
	}
}

// blockWork is the cost of reading an original that has a large block. A refund pays for that as for a stored value, and is deferred until it has.
func (m *machine) blockWork(original *decision) int {
	work := original.leastBlockWork()
	if block, fetched := m.view(blockKey(original.block)); fetched { // or else it is still being written
		work = max(work, len(block))
	}
	return min(work, MaxValueBytes)
}

// leastBlockWork is as much of that as the record of the original tells.
func (d *decision) leastBlockWork() int {
	const postingWork = 32
	return postingWork * int(min(d.number-d.block+uint64(d.legs), MaxValueBytes/postingWork))
}

// refund is a POST with REFUND while it is judged.
type refund struct {
	id    []byte // the key of the original
	draws bool
	cites bool // it has AT
	at    posting.Cursor

	ref       []byte // the original's, once the refund has passed
	forgotten uint64 // the original's first posting, if its id no longer leads there

	// Once it has passed, these count it.
	ofOriginal refunds
	ofHold     *holdBook // nil unless it is bound by a hold
}

// judgeRefund checks legs against an original. It gives an error instead if it cannot tell.
func (m *machine) judgeRefund(r *refund, accounts, amounts command.List) (v money.Verdict, undecided *Reply) {
	var original decision
	var cited *posting.Decoder
	if m.recall(r.id, &original); r.cites {
		if cited, undecided = m.findCited(r, &original); undecided != nil {
			return v, undecided
		}
	}
	if r.draws && !original.countsPaid || !r.draws && original.payment() == 0 || !m.bindToHold(r, &original) {
		return money.Verdict{Refusal: money.NoOriginal}, nil
	}
	rs, legs := routes{}, make([]*route, amounts.Left)
	for i := range legs {
		from, to := accounts.Bytes(), accounts.Bytes()
		back := [2]string{string(to[1:]), string(from[1:])}
		if rs[back] == nil {
			rs[back] = new(route)
		}
		legs[i] = rs[back]
	}
	if r.draws {
		rs.count(original.from[1:], original.to[1:], firstPair, math.MaxInt64) // only the hold bounds it
	} else {
		r.ofOriginal = m.refundsOf(r.id, &original)
		original.restorePayee(&r.ofOriginal)
		if cited != nil {
			original.ref = cited.Posting.Ref
			rs.countCommand(cited)
		} else if !m.countPayments(&original, rs) {
			return v, &replyPostingsGone
		}
	}
	r.ref = original.ref
	ordered := rs.recall(r.ofOriginal)
	for i, leg := range legs {
		amount, place := max(amounts.Number(), 0), 2*int64(i)
		switch {
		case !leg.found:
			v = v.Or(money.Verdict{Refusal: money.NoOriginal, Place: place})
		case amount > leg.paid-leg.refunded, leg.pair == firstPair && !m.takeFromHold(r, amount):
			v = v.Or(money.Verdict{Refusal: money.Exceeds, Place: place})
		default:
			leg.refunded += amount
		}
	}
	if !v.Refused() {
		r.ofOriginal.update(slices.DeleteFunc(ordered, func(r *route) bool { return r.refunded == 0 }))
	}
	return v, nil
}

// countRefund records a refund that has been posted.
func (m *machine) countRefund(r *refund) {
	if !r.draws {
		key, _ := m.noRefunds(r.id, r.ofOriginal.payment, 0)
		m.putRefunds(key, r.ofOriginal)
	}
	if r.ofHold != nil && r.ofHold.refunding > 0 {
		m.countRefunded(r.ofHold, r.draws)
	}
}

// recall gives the routes what has been refunded on them so far, and lists those that were found, in the order of their pairs.
func (rs routes) recall(earlier refunds) (ordered []*route) {
	for _, r := range rs {
		if r.found {
			ordered = append(ordered, r)
		}
	}
	slices.SortFunc(ordered, func(a, b *route) int { return cmp.Compare(a.pair, b.pair) })
	rest := ordered
	for p, sum := range earlier.each {
		for len(rest) > 0 && rest[0].pair < p {
			rest = rest[1:]
		}
		if len(rest) > 0 && rest[0].pair == p {
			rest[0].refunded = sum
		}
	}
	return ordered
}

// update replaces the sums of some routes, which are in the order of their pairs.
func (r *refunds) update(ordered []*route) {
	sums := make([]byte, 0, len(r.sums)+8*len(ordered))
	put := func(p pair, sum int64) { sums = codec.AppendInt(codec.AppendUint(sums, p), sum) }
	for p, sum := range r.each {
		replaced := false
		for ; len(ordered) > 0 && ordered[0].pair <= p; ordered = ordered[1:] {
			put(ordered[0].pair, ordered[0].refunded)
			replaced = ordered[0].pair == p
		}
		if !replaced {
			put(p, sum)
		}
	}
	for _, later := range ordered {
		put(later.pair, later.refunded)
	}
	r.sums = sums
}
