package former

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/engine/reach"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

// isOfFifth reports whether the posting with a number was made in format.Fifth.
func (m *machine) isOfFifth(number uint64) bool {
	return m.firstInFifth != 0 && number >= m.firstInFifth
}

// noRefunds gives the key of a payment's record, and that record before any refund. The payment's id is forgotten at ForgetAt.
func (m *machine) noRefunds(id []byte, payment uint64, forgetAt int64) (key []byte, r schema.Refunds) {
	if m.isOfFifth(payment) {
		return schema.RepaidKey(payment), schema.Refunds{Payment: payment, ForgetAt: unsealed}
	}
	return schema.SiblingKey(NamespaceRefunds, id), schema.Refunds{Payment: payment, ForgetAt: forgetAt}
}

func (m *machine) putRefunds(key []byte, r schema.Refunds) {
	if r.ForgetAt == unsealed && r.Payment <= m.ledger.entryStart.Number {
		r.ForgetAt = m.sealedLapse()
	}
	m.refuseIfDisputed(key)
	r.CheckAt = m.whenPassed(r.ForgetAt, key[0] == NamespaceRepaid)
	m.write(key, r.Head(), r.Sums, r.CheckAt)
}

// mostNameBytes leaves room for the rest of a settled id's record in one block of the stores' archive. Three of the longest names fit.
const mostNameBytes = 3 * (1 + MaxNameBytes)

// putPayeeAside is for a POST that is described in place. With its hold's id it has four names. If those are too long for
// one record, its payee goes into the record of its refunds, which all who need the payee read anyway.
func (m *machine) putPayeeAside(id []byte, d *schema.Decision) {
	if len(id)+len(d.Hold)+len(d.From)+len(d.To) > mostNameBytes {
		key, r := m.noRefunds(id, d.Number, m.forgetAt())
		r.Aside, d.To = d.To, nil
		m.putRefunds(key, r)
	}
}

// refundsOf reads what has been refunded of an original.
func (m *machine) refundsOf(id []byte, original *schema.Decision) schema.Refunds {
	key, none := m.noRefunds(id, original.Payment(), original.ForgetAt)
	if byNumber := schema.RepaidKey(original.Payment()); m.ledger == nil && m.readFollowed(byNumber) != nil { // a read may not know the format
		key = byNumber
	}
	var record []byte
	if m.ledger != nil && original.Payment() > m.ledger.entryStart.Number {
		if at := m.changes.Overlay.Find(m.hashesOf(key)); at != 0 { // the original may be of the running batch, and then nobody has fetched this
			record = m.changes.RecordAt(at)
		}
	} else {
		record = m.readFollowed(key)
	}
	if r := schema.DecodeRefunds(key, record); r.Payment == original.Payment() {
		return r
	}
	return none
}

// routes holds those that a refund names, by the names of the original's payer and payee.
type routes map[[2]string]*schema.Route

// count adds what the original paid in one of its postings.
func (rs routes) count(from, to []byte, place schema.Pair, amount int64) {
	if r := rs[[2]string{string(from), string(to)}]; r != nil {
		if !r.Found {
			r.Found, r.Pair = true, place
		}
		r.Paid = schema.AddUpToMax(r.Paid, amount)
	}
}

var replyPostingsGone = Error("ERR the postings of the original are missing, so what it paid is unknown")

// countPayments finds what an original paid on some routes, and completes its record with its reference. It reports false if its postings are needed, and
// are missing or have not been paid for.
func (m *machine) countPayments(original *schema.Decision, rs routes) bool {
	switch {
	case original.Capture != 0:
		rs.count(original.From[1:], original.To[1:], schema.FirstPair, original.Captured)
		return true
	case original.PaysOnePair():
		rs.count(original.From[1:], original.To[1:], schema.FirstPair, original.First)
		return true
	}
	var block posting.Decoder
	if original.Described && !m.meter.admitsOriginal(m.blockWork(original)) || !m.findPostings(original, &block) {
		return false
	}
	original.Ref = bytes.Clone(block.Posting.Ref) // the block may still be written
	rs.countCommand(&block)
	return true
}

func pays(p *posting.Posting) bool { return p.Kind == posting.Transfer || p.Kind == posting.Capture }

// countCommand adds what a command paid. The decoder stands at its first posting.
func (rs routes) countCommand(block *posting.Decoder) {
	for place, p := schema.FirstPair, &block.Posting; place == schema.FirstPair || block.Next() && !p.StartsCommand; place++ {
		if pays(p) {
			rs.count(p.From.Name, p.To.Name, place, p.Amount)
		}
	}
}

// blockWork is the cost of reading an original that has a large block. A refund pays for that as for a stored value, and is deferred until it has.
func (m *machine) blockWork(original *schema.Decision) int {
	work := original.LeastBlockWork()
	if block, fetched := m.view(schema.BlockKey(original.Block)); fetched { // or else it is still being written
		work = max(work, len(block))
	}
	return min(work, MaxValueBytes)
}

// foreseeOriginal is what a refund will have to pay for the postings of its original, as far as the records at hand tell.
func (m *machine) foreseeOriginal(o *command.Operation, limit int) int {
	for number := range o.Cited {
		record, _ := m.view(reach.CitationKey(number, limit))
		if c, _ := stored.ParseCitation(record); c.Bytes > schema.LargeBlockBytes {
			return min(c.Bytes, MaxValueBytes)
		}
		return 0
	}
	o.Keys.Bytes() // its own id
	id := o.Keys.Bytes()
	record, _ := m.view(id)
	if record == nil {
		return 0
	}
	if original := schema.DecisionOf(id, record); original.Described && original.Payment() != 0 && original.Capture == 0 && !original.PaysOnePair() {
		return m.blockWork(&original)
	}
	return 0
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
	ofOriginal schema.Refunds
	ofHold     *holdBook // nil unless it is bound by a hold
}

// judgeRefund checks legs against an original. It gives an error instead if it cannot tell.
func (m *machine) judgeRefund(r *refund, accounts, amounts command.List) (v money.Verdict, undecided *Reply) {
	var original schema.Decision
	var cited *posting.Decoder
	if m.recall(r.id, &original); r.cites {
		if cited, undecided = m.findCited(r, &original); undecided != nil {
			return v, undecided
		}
	}
	if r.draws && !original.CountsPaid || !r.draws && original.Payment() == 0 || !m.bindToHold(r, &original) {
		return money.Verdict{Refusal: money.NoOriginal}, nil
	}
	rs, legs := routes{}, make([]*schema.Route, amounts.Left)
	for i := range legs {
		from, to := accounts.Bytes(), accounts.Bytes()
		back := [2]string{string(to[1:]), string(from[1:])}
		if rs[back] == nil {
			rs[back] = new(schema.Route)
		}
		legs[i] = rs[back]
	}
	if r.draws {
		rs.count(original.From[1:], original.To[1:], schema.FirstPair, math.MaxInt64) // only the hold bounds it
	} else {
		r.ofOriginal = m.refundsOf(r.id, &original)
		original.RestorePayee(&r.ofOriginal)
		if cited != nil {
			original.Ref = cited.Posting.Ref
			rs.countCommand(cited)
		} else if !m.countPayments(&original, rs) {
			return v, &replyPostingsGone
		}
	}
	r.ref = original.Ref
	ordered := rs.recall(r.ofOriginal)
	for i, leg := range legs {
		amount, place := max(amounts.Number(), 0), 2*int64(i)
		switch {
		case !leg.Found:
			v = v.Or(money.Verdict{Refusal: money.NoOriginal, Place: place})
		case amount > leg.Paid-leg.Refunded, leg.Pair == schema.FirstPair && !m.takeFromHold(r, amount):
			v = v.Or(money.Verdict{Refusal: money.Exceeds, Place: place})
		default:
			leg.Refunded += amount
		}
	}
	if !v.Refused() {
		r.ofOriginal.Update(slices.DeleteFunc(ordered, func(r *schema.Route) bool { return r.Refunded == 0 }))
	}
	return v, nil
}

// countRefund records a refund that has been posted.
func (m *machine) countRefund(r *refund) {
	if !r.draws {
		key, _ := m.noRefunds(r.id, r.ofOriginal.Payment, 0)
		m.putRefunds(key, r.ofOriginal)
	}
	if r.ofHold != nil && r.ofHold.refunding > 0 {
		m.countRefunded(r.ofHold, r.draws)
	}
}

// recall gives the routes what has been refunded on them so far, and lists those that were found, in the order of their pairs.
func (rs routes) recall(earlier schema.Refunds) (ordered []*schema.Route) {
	for _, r := range rs {
		if r.Found {
			ordered = append(ordered, r)
		}
	}
	slices.SortFunc(ordered, func(a, b *schema.Route) int { return cmp.Compare(a.Pair, b.Pair) })
	rest := ordered
	for p, sum := range earlier.Each {
		for len(rest) > 0 && rest[0].Pair < p {
			rest = rest[1:]
		}
		if len(rest) > 0 && rest[0].Pair == p {
			rest[0].Refunded = sum
		}
	}
	return ordered
}
