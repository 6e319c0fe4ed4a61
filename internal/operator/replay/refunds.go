package replay

import (
	"hash/fnv"
	"math"

	"holdout/internal/codec"
	"holdout/internal/operator/ledgerclient"
	"holdout/internal/posting"
)

// A refund that gives back more than was paid leaves every balance consistent. This file therefore keeps
// what may still be refunded of each payment and each hold whose postings have all been read.
//
// A posting does not tell whether a refund had DRAWS, so one that names a hold may give back all that the hold has paid.
// An id that has been forgotten can be used again, while a refund with AT still reaches its earlier use. So a new use
// moves the record of the last one to earlierKey, and links to it.

func refundableKey(id string) string { return "r" + id }
func earlierKey(first uint64) string { return string(codec.AppendUint([]byte("e"), first)) }

// Refundable is the record of a payment or a hold.
type Refundable struct {
	First   posting.Cursor // of its first posting
	Earlier uint64         // the number of the first posting of the id's previous use, or zero
	Granted uint64         // the number of the first posting of the hold that it is, or that it names; or zero
	Hold    []byte         // the id of the hold that it names
	Legs    []byte         // the route of each leg, and what is left of its amount. A hold has one
}

func (f Refundable) encode() (b []byte) {
	for _, n := range [...]uint64{f.First.Time, f.First.Number, f.Earlier, f.Granted} {
		b = codec.AppendUint(b, n)
	}
	return append(codec.AppendBytes(b, f.Hold), f.Legs...)
}

// refundable has no legs if there is no such record.
func (r *Replay) refundable(key string) (Refundable, error) {
	data, err := r.Work.Get(key)
	if data == nil {
		return Refundable{}, err
	}
	in := codec.NewReader(data)
	return Refundable{posting.Cursor{Time: in.Uint(), Number: in.Uint()}, in.Uint(), in.Uint(), in.Bytes(), in.Rest()}, nil
}

// useAt finds the use of an id that a posting belongs to, and its key. It has no legs if that use's postings have not been read.
func (r *Replay) useAt(id string, number uint64) (key string, f Refundable, err error) {
	for key = refundableKey(id); ; key = earlierKey(f.Earlier) {
		if f, err = r.refundable(key); f.First.Number <= number {
			return key, f, err
		}
	}
}

// beginUse records a payment or a hold as the latest use of its id.
func (r *Replay) beginUse(id string, f Refundable) error {
	last, err := r.refundable(refundableKey(id))
	if f.Earlier = last.First.Number; f.Earlier != 0 {
		r.Work.Put(earlierKey(f.Earlier), last.encode())
		r.Unchecked.noteReuse(last.First, f.First)
	}
	r.Work.Put(refundableKey(id), f.encode())
	return err
}

// Payment is the command whose postings are being read.
type Payment struct {
	ID    string
	Begun bool // false before the first posting
	Whole bool // the replay did not begin in the middle of it
	Parts bool // its postings are numbered
	Refundable
}

// continuesWith reports whether a posting is of the same command. Before format 9 postings had no parts, but
// those of one command have always had one time, and two uses of an id are a retention apart.
func (c Payment) continuesWith(p *ledgerclient.Posting) bool {
	switch {
	case !c.Begun || p.ID != c.ID:
		return false
	case p.Part != nil:
		return *p.Part > 1
	}
	return !c.Parts && p.Cursor.Time == c.First.Time && (p.Original == nil || c.Legs == nil)
}

// endPayment records the command that has been read.
func (r *Replay) endPayment() error {
	last := r.Payment
	if r.Payment.Legs = nil; !last.Whole || last.Legs == nil {
		return nil
	}
	return r.beginUse(last.ID, last.Refundable)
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
	if !r.Payment.continuesWith(p) {
		if err := r.endPayment(); err != nil {
			return err
		}
		whole := r.Payment.Begun || r.Span.IsVeryFirst(p.Cursor) || p.Part != nil && *p.Part == 1
		r.Payment = Payment{ID: p.ID, Begun: true, Whole: whole, Parts: p.Part != nil, Refundable: Refundable{First: p.Cursor}}
	}
	switch along := route(p.From, p.To); {
	case p.Kind == "hold" && p.Hold == "":
		err = r.beginUse(p.ID, Refundable{First: p.Cursor, Granted: p.Cursor.Number, Legs: appendLeg(nil, along, 0)})
	case p.Kind != "transfer" && p.Kind != "capture" || p.Amount == nil:
	case p.Refund != "":
		err = r.applyRefund(p)
	case p.Kind == "capture" && p.Hold == "":
		_, err = r.countForHold(p.ID, along, *p.Amount)
	default:
		if r.Payment.Legs = appendLeg(r.Payment.Legs, along, *p.Amount); p.Hold != "" {
			r.Payment.Hold = []byte(p.Hold)
			r.Payment.Granted, err = r.countForHold(p.Hold, along, *p.Amount)
		}
	}
	if err == nil && p.Cursor.Number == r.Instant.Number {
		err = r.endPayment()
	}
	return err
}

// countForHold counts a payment that goes from a hold's payer to its payee. It returns Refundable.Granted.
func (r *Replay) countForHold(id string, along uint64, amount int64) (granted uint64, err error) {
	hold, err := r.refundable(refundableKey(id))
	if hold.Granted == 0 || len(hold.Hold) > 0 {
		return 0, err
	}
	if in := codec.NewReader(hold.Legs); in.Uint() == along {
		left := in.Int()
		hold.Legs = appendLeg(nil, along, left+min(amount, math.MaxInt64-left))
		r.Work.Put(refundableKey(id), hold.encode())
	}
	return hold.Granted, nil
}

func (r *Replay) applyRefund(p *ledgerclient.Posting) error {
	at := p.Cursor.Number
	if p.Original != nil {
		at = uint64(*p.Original)
	}
	key, original, err := r.useAt(p.Refund, at)
	if len(original.Legs) == 0 {
		r.Unchecked.Refunds++
		return err
	}
	if !r.giveBack(p, p.Refund, key, original) || len(original.Hold) == 0 || original.Granted == 0 {
		return nil
	}
	key, hold, err := r.useAt(string(original.Hold), original.Granted)
	if hold.First.Number == original.Granted && codec.NewReader(hold.Legs).Uint() == route(p.To, p.From) {
		r.giveBack(p, string(original.Hold), key, hold)
	}
	return err
}

// giveBack takes a refund off what an id has paid, and reports whether that covers it.
func (r *Replay) giveBack(p *ledgerclient.Posting, id, key string, f Refundable) bool {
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
	r.Work.Put(key, f.encode())
	return excess == 0
}
