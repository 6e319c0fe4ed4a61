package engine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/posting"
)

// refunds is the record of what has been given back of an original. It is kept beside the record of the
// original's id, which never changes once it is settled. It is swept once that id has been forgotten.
type refunds struct {
	payment  uint64 // see decision.payment; a record with another number is left from an earlier use of the id
	forgetAt int64  // as in the original's record
	checkAt  Time   // when to see whether the horizon has reached forgetAt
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
	r := refunds{payment: in.Uint(), forgetAt: in.Int(), checkAt: Time(in.Int()), sums: in.Rest()}
	mustBeWhole(in, key, record)
	return r
}

// putRefunds has the record checked when its id will be forgotten, unless an outage or a longer retention delays that.
func (m *machine) putRefunds(key []byte, r refunds) {
	r.checkAt = m.now.add(max(time.Duration(seconds(r.forgetAt)-m.horizon), 0) + time.Second)
	m.write(key, codec.AppendInt(codec.AppendInt(codec.AppendUint(nil, r.payment), r.forgetAt), r.checkAt), r.sums, r.checkAt)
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
	key := siblingKey(NamespaceRefunds, id)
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
	return refunds{payment: original.payment(), forgetAt: original.forgetAt}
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

// countPayments finds what an original paid on some routes. It reports false if its postings are needed, and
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
	for place, p := firstPair, &block.Posting; place == firstPair || block.Next() && !p.StartsCommand; place++ {
		if p.Kind == posting.Transfer || p.Kind == posting.Capture {
			rs.count(p.From.Name, p.To.Name, place, p.Amount)
		}
	}
	return true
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

// judgeRefund checks legs against an original. If they pass, the record that it returns counts them.
// It reports false if it cannot tell.
func (m *machine) judgeRefund(id []byte, accounts, amounts command.List) (r refunds, v money.Verdict, ok bool) {
	var original decision
	if m.recall(id, &original); original.payment() == 0 {
		return r, money.Verdict{Refusal: money.NoOriginal}, true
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
	if !m.countPayments(&original, rs) {
		return r, v, false
	}
	r = m.refundsOf(id, &original)
	ordered := rs.recall(r)
	for i, leg := range legs {
		switch amount := amounts.Number(); {
		case !leg.found:
			v = v.Or(money.Verdict{Refusal: money.NoOriginal, Place: 2 * int64(i)})
		case amount > leg.paid-leg.refunded:
			v = v.Or(money.Verdict{Refusal: money.Exceeds, Place: 2 * int64(i)})
		default:
			leg.refunded += amount
		}
	}
	if !v.Refused() {
		r.update(ordered)
	}
	return r, v, true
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
