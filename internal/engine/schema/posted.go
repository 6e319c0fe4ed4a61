package schema

import (
	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
)

// AppendPostedID appends the record that the executor writes for the id of a successful TRANSFER or POST of one leg.
// The command made the posting p, in the block that begins with the number block, and in an entry with the times at.
//
// It lets bench/prefill make the ids of one store without executing the payments of all the others.
// A test there compares its records with the executor's.
func AppendPostedID(b []byte, secret keyhash.Secret, c command.Command, isPost bool, p *posting.Posting, block uint64, at logclock.Times) []byte {
	d := Decision{
		State: StatePosted, Arguments: FingerprintOf(secret, c.Body), Result: p.From.Available, ForgetAt: at.Uptime.NextSecond(),
		Details: Details{Verb: VerbTransfer, Number: p.Cursor.Number, Block: block, Legs: 1},
	}
	if isPost {
		d.Verb, d.Time, d.First = VerbPost, p.Cursor.Time, p.Amount
	}
	b, _ = d.Append(b)
	return b
}
