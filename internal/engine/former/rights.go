package former

import (
	"bytes"

	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
)

// These are the parts of a user's rights that depend on records. Command.Forbidden has judged all that shows in the command.
//
// Invariant: what they refuse has written nothing, so its id is unspent. No refusal names an account that the command does not.

var (
	replyMakesMoney  = Error("NOPERM the role payments may not make money: it can pay out of an UNLIMITED account only as a refund, or from a hold")
	replyForeignHold = Error("NOPERM this user may not change the holds of that payer")
	replyForeignID   = Error("NOPERM this user may read neither account of that id's first leg, and did not decide it")
	replyLoosens     = Error("NOPERM this user may only restrict an account: it may not loosen a floor, a limit or a ceiling, change the zone, or move the state towards open")
	replyOpensCredit = Error("NOPERM the role payments may not make money: it can give an UNLIMITED account a negative floor only down to what that has available")
)

// mayDebit reports whether a user may take new money out of an account. No floor bounds what an UNLIMITED one gives.
// A refund and a draw on a hold need no such right, since they are bounded by what was paid in or set aside.
// A balance above zero is no exception: what was paid in could be taken out, and then be refunded as well.
func mayDebit(login Login, payer *money.Account) bool {
	return !payer.Terms.Unlimited || !login.OnlyPayments()
}

// isForeignHold reports whether an id is a hold, open or ended, whose payer the user may not debit.
// One that ended before format.Third has lost its payer, and so is foreign to all with patterns.
func (m *machine) isForeignHold(id []byte) bool {
	var d schema.Decision
	scope := m.login.Scope()
	return scope.LimitsDebits() && m.recall(id, &d) && d.State.Granted() && (d.From == nil || !scope.MayDebit(d.From[1:]))
}

// maySee reports whether the user may look up an id, whose record has been completed.
func (m *machine) maySee(d *schema.Decision) bool {
	scope := m.login.Scope()
	return !scope.LimitsReads() || d.Described && bytes.Equal(d.User, m.login.User()) ||
		len(d.From) > 0 && scope.MayRead(d.From[1:]) || len(d.To) > 0 && scope.MayRead(d.To[1:])
}

// forbiddenChange gives the error for an ALTER that the user may not make, and else nil.
func (m *machine) forbiddenChange(before, after *money.Account) *Reply {
	switch {
	case !m.login.OnlyPayments():
	case money.Loosens(before, after):
		return &replyLoosens
	case !mayDebit(m.login, before) && mayDebit(m.login, after) && after.Terms.Floor < min(after.Available, 0):
		return &replyOpensCredit // any floor is tighter than none, but the role could then pay out down to it
	}
	return nil
}
