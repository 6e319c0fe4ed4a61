package schema

import (
	"encoding/binary"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
)

// A hold may be paid by one CAPTURE and by any number of POSTs, and refunded under the id of any of those or as a whole.
//
// Invariant: all those refunds together never pass what the hold has paid from its payer to its payee.
//
// While the hold is open, its own record has both sums. That record never changes once the hold has ended, so whatever comes
// later is counted in a second one, which few holds have. journal/card-holds.md has the other designs.

// PaidSums counts money that went from a hold's payer to its payee, and money that came back.
type PaidSums struct {
	Paid, Refunded int64
	ByDraws        bool // some refund had DRAWS, and so counts for no single payment
}

func (s *PaidSums) read(r *codec.Reader) {
	s.Paid, s.Refunded, s.ByDraws = int64(r.Uint()), int64(r.Uint()), r.Bool()
}

func (s PaidSums) append(b []byte) []byte {
	return codec.AppendBool(codec.AppendUint(codec.AppendUint(b, uint64(s.Paid)), uint64(s.Refunded)), s.ByDraws)
}

func (s PaidSums) sound() bool { return s.Paid >= 0 && s.Refunded >= 0 }

// SinceEnd is that second record. It is kept as long as the hold and its last late payment. Its key is made of the
// hold's number, since the hold's id may be forgotten and used again while a late payment is still remembered.
//
// After a refund with DRAWS it is kept as long as the postings of all the hold's payments, since it tells a refund with AT
// that those are no originals any more. For that it is written even while the hold is open, without sums.
type SinceEnd struct {
	PaidSums
	ForgetAt int64
	CheckAt  logclock.Time // as in refunds
}

const sinceEndKeyBytes = 1 + 8

func SinceEndKey(holdNumber uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, sinceEndKeyBytes), command.NamespaceEnded), holdNumber)
}

// EndedHoldOf gives the number of the hold's first posting if a key is that of such a record.
func EndedHoldOf(key []byte) (number uint64, ok bool) {
	if len(key) != sinceEndKeyBytes || key[0] != command.NamespaceEnded {
		return 0, false
	}
	return binary.BigEndian.Uint64(key[1:]), true
}

func (s SinceEnd) Record() []byte {
	return codec.AppendInt(codec.AppendInt(s.append(nil), s.ForgetAt), s.CheckAt)
}

func DecodeSinceEnd(key, record []byte) (s SinceEnd) {
	if record != nil {
		r := codec.NewReader(record)
		s.read(r)
		s.ForgetAt, s.CheckAt = r.Int(), logclock.Time(r.Int())
		MustBeWhole(r, key, record)
	}
	return s
}
