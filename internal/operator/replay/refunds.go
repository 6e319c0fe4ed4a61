package replay

import (
	"hash/fnv"
	"math"

	"holdout/internal/codec"
	"holdout/internal/operator/ledgerclient"
)

// A refund that gives back more than was paid leaves every balance consistent. This file therefore keeps
// what may still be refunded of each payment and each hold whose postings have all been read.
//
// A posting does not tell whether a refund had DRAWS, so one that names a hold may give back all that the hold has paid.
// A payment's record is written without being read, and replaces that of any earlier use of its id.
// So a refund with AT is not checked once the id of its original has been used again.

func refundableKey(id string) string { return "r" + id }

// Refundable is the record of a payment or a hold.
type Refundable struct {
	First   uint64 // the number of its first posting
	Granted uint64 // the number of the first posting of the hold that it is, or that it names; or zero
	Hold    []byte // the id of the hold that it names
	Legs    []byte // the route of each leg, and what is left of its amount. A hold has one
}

func (r *Replay) putRefundable(id string, f Refundable) {
	r.Work.Put(refundableKey(id), append(codec.AppendBytes(codec.AppendUint(codec.AppendUint(nil, f.First), f.Granted), f.Hold), f.Legs...))
}

// refundable has no legs if the id's postings have not been read.
func (r *Replay) refundable(id string) (Refundable, error) {
	data, err := r.Work.Get(refundableKey(id))
	if data == nil {
		return Refundable{}, err
	}
	in := codec.NewReader(data)
	return Refundable{in.Uint(), in.Uint(), in.Bytes(), in.Rest()}, nil
}

// Payment is the command whose postings are being read.
type Payment struct {
	ID    string
	Begun bool // false before the first posting
	Whole bool // the replay did not begin in the middle of it
	Refundable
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

func (r *Replay) applyToPayment(p *ledgerclient.Posting) (err error) {
	if last := r.Payment; !last.Begun || p.ID != last.ID || p.Original != nil && last.Legs != nil {
		if last.Whole && last.Legs != nil {
			r.putRefundable(last.ID, last.Refundable)
		}
		r.Payment = Payment{ID: p.ID, Begun: true, Whole: last.Begun || p.Cursor.Number == 1, Refundable: Refundable{First: p.Cursor.Number}}
	}
	switch along := route(p.From, p.To); {
	case p.Kind == "hold" && p.Hold == "":
		r.putRefundable(p.ID, Refundable{First: p.Cursor.Number, Granted: p.Cursor.Number, Legs: appendLeg(nil, along, 0)})
	case p.Kind != "transfer" && p.Kind != "capture" || p.Amount == nil:
	case p.Refund != "":
		return r.applyRefund(p)
	case p.Kind == "capture" && p.Hold == "":
		_, err = r.countForHold(p.ID, along, *p.Amount)
	default:
		if r.Payment.Legs = appendLeg(r.Payment.Legs, along, *p.Amount); p.Hold != "" {
			r.Payment.Hold = []byte(p.Hold)
			r.Payment.Granted, err = r.countForHold(p.Hold, along, *p.Amount)
		}
	}
	return err
}

// countForHold counts a payment that goes from a hold's payer to its payee. It returns Refundable.Granted.
func (r *Replay) countForHold(id string, along uint64, amount int64) (granted uint64, err error) {
	hold, err := r.refundable(id)
	if hold.Granted == 0 || len(hold.Hold) > 0 {
		return 0, err
	}
	if in := codec.NewReader(hold.Legs); in.Uint() == along {
		left := in.Int()
		hold.Legs = appendLeg(nil, along, left+min(amount, math.MaxInt64-left))
		r.putRefundable(id, hold)
	}
	return hold.Granted, nil
}

func (r *Replay) applyRefund(p *ledgerclient.Posting) error {
	original, err := r.refundable(p.Refund)
	if len(original.Legs) == 0 || p.Original != nil && uint64(*p.Original) < original.First || !r.giveBack(p, p.Refund, original) || len(original.Hold) == 0 {
		return err
	}
	hold, err := r.refundable(string(original.Hold))
	if hold.Granted == original.Granted && hold.Granted != 0 && len(hold.Hold) == 0 && codec.NewReader(hold.Legs).Uint() == route(p.To, p.From) {
		r.giveBack(p, string(original.Hold), hold)
	}
	return err
}

// giveBack takes a refund off what an id has paid, and reports whether that covers it.
func (r *Replay) giveBack(p *ledgerclient.Posting, id string, f Refundable) bool {
	var legs []byte
	back, excess := route(p.To, p.From), *p.Amount
	for in := codec.NewReader(f.Legs); in.Len() > 0; {
		paid, left := in.Uint(), in.Int()
		if paid == back {
			left, excess = max(left-excess, 0), max(excess-left, 0)
		}
		legs = appendLeg(legs, paid, left)
	}
	if excess > 0 {
		r.fault("the refund at %v gives %q back %d more than %q paid to %q", p.Cursor, p.To, excess, id, p.From)
	}
	f.Legs = legs
	r.putRefundable(id, f)
	return excess == 0
}
