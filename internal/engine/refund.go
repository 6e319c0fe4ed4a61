package engine

import (
	"maps"
	"math"
	"slices"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/money"
	"holdout/internal/posting"
)

// refunds is the record of what has been given back of an original. It is kept beside the record of the
// original's id, which never changes once it is settled. It is swept once that id has been forgotten.
type refunds struct {
	payment  uint64 // see decision.payment; a record with another number is left from an earlier use of the id
	forgetAt int64  // as in the original's record
	checkAt  Time   // when to see whether the horizon has reached forgetAt
	sums     map[pair]int64
}

// pair stands for a payer and a payee of an original. It is the place, among the original's postings, of the first that has them.
type pair uint64

const firstPair pair = 0

func (r refunds) of(p pair) int64 { return r.sums[p] }

func decodeRefunds(key, record []byte) refunds {
	if record == nil {
		return refunds{}
	}
	in := codec.NewReader(record)
	r := refunds{payment: in.Uint(), forgetAt: in.Int(), checkAt: Time(in.Int()), sums: map[pair]int64{}}
	for in.Len() > 0 {
		p := pair(in.Uint())
		if r.sums[p] = in.Int(); r.sums[p] <= 0 {
			in.Fail()
		}
	}
	mustBeWhole(in, key, record)
	return r
}

// putRefunds has the record checked when its id will be forgotten, unless an outage or a longer retention delays that.
func (m *machine) putRefunds(key []byte, r refunds) {
	r.checkAt = m.now.add(max(time.Duration(seconds(r.forgetAt)-m.horizon), 0) + time.Second)
	b := codec.AppendInt(codec.AppendInt(codec.AppendUint(nil, r.payment), r.forgetAt), r.checkAt)
	for _, p := range slices.Sorted(maps.Keys(r.sums)) {
		b = codec.AppendInt(codec.AppendUint(b, p), r.sums[p])
	}
	m.write(key, b, nil, r.checkAt)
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
		record, _ = m.changes.get(key) // the original may be of the running batch, and then nobody has fetched this
	} else {
		record = m.readFollowed(key)
	}
	m.meter.copied += len(record)
	if r := decodeRefunds(key, record); r.payment == original.payment() {
		return r
	}
	return refunds{payment: original.payment(), forgetAt: original.forgetAt, sums: map[pair]int64{}}
}

// addUpToMax adds two amounts, and stops at the largest.
func addUpToMax(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

// route is the names of a payer and a payee.
type route struct{ from, to string }

// payments is what an original paid on each route.
type payments map[route]paid

type paid struct {
	pair   pair
	amount int64
}

var replyPostingsGone = Error("ERR the postings of the original are missing, so what it paid is unknown")

// paymentsOf reports false if the original's postings are needed and missing.
func (m *machine) paymentsOf(original *decision) (payments, bool) {
	if original.paysOnePair() || original.capture != 0 {
		amount := original.first
		if original.capture != 0 {
			amount = original.captured
		}
		return payments{{string(original.from[1:]), string(original.to[1:])}: {firstPair, amount}}, true
	}
	var block posting.Decoder
	if !m.findPostings(original, &block) {
		return nil, false
	}
	all, p := payments{}, &block.Posting
	for place := firstPair; place == firstPair || block.Next() && !p.StartsCommand; place++ {
		if p.Kind == posting.Transfer || p.Kind == posting.Capture {
			r := route{string(p.From.Name), string(p.To.Name)}
			sum, seen := all[r]
			if !seen {
				sum.pair = place
			}
			all[r] = paid{sum.pair, addUpToMax(sum.amount, p.Amount)}
			m.meter.copied += len(r.from) + len(r.to)
		}
	}
	// Reading a posting is about as much work as copying so many bytes. A MULTI must not read a huge block thousands of times.
	const postingWork = 64
	m.meter.copied += postingWork * int(p.Cursor.Number-original.block)
	return all, true
}

// judgeRefund checks legs against an original. If they pass, the record that it returns counts them.
// It reports false if it cannot tell.
func (m *machine) judgeRefund(id []byte, accounts, amounts list) (r refunds, v money.Verdict, ok bool) {
	var original decision
	if m.recall(id, &original); original.payment() == 0 {
		return r, money.Verdict{Refusal: money.NoOriginal}, true
	}
	all, ok := m.paymentsOf(&original)
	if !ok {
		return r, v, false
	}
	r = m.refundsOf(id, &original)
	for place := int64(0); accounts.left > 0; place += 2 {
		from, to, amount := accounts.bytes(), accounts.bytes(), amounts.number()
		switch paid, found := all[route{string(to[1:]), string(from[1:])}]; {
		case !found:
			v = v.Or(money.Verdict{Refusal: money.NoOriginal, Place: place})
		case amount > paid.amount-r.of(paid.pair):
			v = v.Or(money.Verdict{Refusal: money.Exceeds, Place: place})
		default:
			r.sums[paid.pair] += amount
		}
	}
	return r, v, true
}
