package engine

import (
	"holdout/internal/keyhash"
	"holdout/internal/posting"
)

// AppendPostedID appends the record that the executor writes for the id of a successful TRANSFER or POST of one leg.
// The command made the posting p, in the block that begins with the number block, and in an entry with the times at.
//
// It lets bench/prefill make the ids of one store without executing the payments of all the others.
// A test there compares its records with the executor's.
func AppendPostedID(b []byte, secret keyhash.Secret, c Command, isPost bool, p *posting.Posting, block uint64, at Times) []byte {
	m := machine{secret: secret}
	m.setTimes(at)
	d := decision{
		state: statePosted, arguments: fingerprintOf(secret, c.Body), result: p.From.Available, forgetAt: m.forgetAt(),
		details: details{verb: verbTransfer, number: p.Cursor.Number, block: block, legs: 1},
	}
	if isPost {
		d.verb, d.time, d.first = verbPost, p.Cursor.Time, p.Amount
	}
	b, _ = d.append(b)
	return b
}
