package command

import "holdout/internal/posting"

// IsResend reports whether the command is RESEND, which may only be the first of a transaction.
func (c *Command) IsResend() bool { return Opcode(c.Body[0]) == OpResend }

// Resends reports whether a transaction begins with RESEND.
func (o Operation) Resends() bool {
	return o.Values.Left > 0 && Opcode(o.Values.Bytes()[0]) == OpResend
}

// Resent is c as it stands in a RESEND. An OPEN has no id by which to tell its own repeat from another OPEN of its account.
// So one that has anything to lose becomes STRICT, or it would answer 0, and its balance and terms would be lost unseen.
func (c Command) Resent() Command {
	if c.Code() != OpOpen {
		return c
	}
	o := c.Unpack()
	start, terms := OpeningOf(o)
	if start == (Opening{}) && terms == (posting.Terms{}) && o.limitCount() == 0 {
		return c
	}
	c.Body = Draft{
		Code: OpOpen, Flags: o.Flags | FlagStrict, Names: [][]byte{o.Keys.Bytes()[1:]},
		Numbers: append([]int64{start.Balance, start.Floor}, o.limitNumbers()...), Values: [][]byte{terms.Asset.Bytes()},
	}.Pack().Body
	return c
}

// NamesEveryAmount reports that a command leaves no amount to be worked out from a balance.
func (o Operation) NamesEveryAmount() bool {
	switch o.Code {
	case OpEval:
		return false
	case OpHold:
		return !o.Flags.Has(FlagUpTo)
	case OpCapture, OpPost:
		for o.Numbers.Left > 0 {
			if o.Numbers.Number() == AmountAll {
				return false
			}
		}
	}
	return true
}
