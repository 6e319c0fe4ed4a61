package replay

import (
	"hash/fnv"

	"holdout/internal/codec"
	"holdout/internal/operator/ledgerclient"
)

// A refund that gives back more than was paid leaves every balance consistent. This file therefore keeps
// what may still be refunded of each payment whose postings have all been read.
//
// A payment's record is written without being read, and replaces that of any earlier use of its id.

func paymentKey(id string) string { return "p" + id }

// Payment is the command whose postings are being read.
type Payment struct {
	ID    string
	Begun bool   // false before the first posting
	Whole bool   // the replay did not begin in the middle of it
	Legs  []byte // the route and the amount of each
}

// route stands for a payer and a payee, in less room than their names.
func route(from, to string) uint64 {
	h := fnv.New64a()
	h.Write(append(codec.AppendBytes(nil, from), to...))
	return h.Sum64()
}

func appendLeg(legs []byte, route uint64, amount int64) []byte {
	return codec.AppendInt(codec.AppendUint(legs, route), amount)
}

func (r *Replay) applyToPayment(p *ledgerclient.Posting) error {
	if last := r.Payment; !last.Begun || p.ID != last.ID {
		if last.Whole && last.Legs != nil {
			r.Work.Put(paymentKey(last.ID), last.Legs)
		}
		r.Payment = Payment{ID: p.ID, Begun: true, Whole: last.Begun || p.Cursor.Number == 1}
	}
	if p.Kind != "transfer" && p.Kind != "capture" || p.Amount == nil {
		return nil
	}
	if p.Refund != "" {
		return r.applyRefund(p)
	}
	r.Payment.Legs = appendLeg(r.Payment.Legs, route(p.From, p.To), *p.Amount)
	return nil
}

func (r *Replay) applyRefund(p *ledgerclient.Posting) error {
	data, err := r.Work.Get(paymentKey(p.Refund))
	if data == nil {
		return err
	}
	var legs []byte
	back, excess := route(p.To, p.From), *p.Amount
	for in := codec.NewReader(data); in.Len() > 0; {
		paid, left := in.Uint(), in.Int()
		if paid == back {
			left, excess = max(left-excess, 0), max(excess-left, 0)
		}
		legs = appendLeg(legs, paid, left)
	}
	if excess > 0 {
		r.fault("the refund at %v gives %q back %d more than %q paid to %q", p.Cursor, p.To, excess, p.Refund, p.From)
	}
	r.Work.Put(paymentKey(p.Refund), legs)
	return nil
}
