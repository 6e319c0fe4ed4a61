package schema

import (
	"encoding/binary"
	"math"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
)

// Refunds is the record of what has been given back of an original. The record of the original's id never changes once it is settled.
//
// Invariant: it lasts as long as a refund can reach the original. For a payment of format.Fifth, AT can do that while its
// postings are kept, so the key has the number of the first. For an older one, the key has its id, and it is swept once that is forgotten.
type Refunds struct {
	Payment  uint64        // see decision.payment; a record with another number is left from an earlier use of the id
	ForgetAt int64         // by the horizon of postings, or else as in the original's record
	CheckAt  logclock.Time // when to see whether the horizon has reached ForgetAt
	Aside    []byte        // what the record of the id has no room for: see the engine's putPayeeAside and keepAlls
	Sums     []byte        // each pair that has been refunded, in rising order, and its sum
}

// Pair stands for a payer and a payee of an original. It is the place, among the original's postings, of the first that has them.
type Pair uint64

const FirstPair Pair = 0

// Each yields the pairs and their sums.
func (r Refunds) Each(yield func(Pair, int64) bool) {
	for in := codec.NewReader(r.Sums); in.Len() > 0 && yield(Pair(in.Uint()), in.Int()); {
	}
}

// OfFirstPair is what has been refunded between the accounts of the original's first leg.
func (r Refunds) OfFirstPair() int64 {
	if in := codec.NewReader(r.Sums); in.Len() > 0 && Pair(in.Uint()) == FirstPair {
		return in.Int()
	}
	return 0
}

func (r Refunds) sound() bool {
	for _, sum := range r.Each {
		if sum <= 0 { // as it also is where the encoding is malformed
			return false
		}
	}
	return true
}

const asideTag = 1

// Head is all of the record but its sums.
func (r Refunds) Head() []byte {
	return codec.AppendSoleField(codec.AppendInt(codec.AppendInt(codec.AppendUint(nil, r.Payment), r.ForgetAt), r.CheckAt), asideTag, r.Aside)
}

func DecodeRefunds(key, record []byte) Refunds {
	if record == nil {
		return Refunds{}
	}
	in := codec.NewReader(record)
	r := Refunds{Payment: in.Uint(), ForgetAt: in.Int(), CheckAt: logclock.Time(in.Int()), Aside: in.SoleField(asideTag), Sums: in.Rest()}
	MustBeWhole(in, key, record)
	return r
}

func RepaidKey(payment uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{command.NamespaceRepaid}, payment)
}

// AddUpToMax adds two amounts, and stops at the largest.
func AddUpToMax(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

// Route is a payer and a payee of an original, between whom a refund gives money back.
type Route struct {
	Found          bool // the original has it
	Pair           Pair
	Paid, Refunded int64
}

// Update replaces the sums of some routes, which are in the order of their pairs.
func (r *Refunds) Update(ordered []*Route) {
	sums := make([]byte, 0, len(r.Sums)+8*len(ordered))
	put := func(p Pair, sum int64) { sums = codec.AppendInt(codec.AppendUint(sums, p), sum) }
	for p, sum := range r.Each {
		replaced := false
		for ; len(ordered) > 0 && ordered[0].Pair <= p; ordered = ordered[1:] {
			put(ordered[0].Pair, ordered[0].Refunded)
			replaced = ordered[0].Pair == p
		}
		if !replaced {
			put(p, sum)
		}
	}
	for _, later := range ordered {
		put(later.Pair, later.Refunded)
	}
	r.Sums = sums
}
