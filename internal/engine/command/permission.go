package command

import (
	"fmt"
	"slices"

	"holdout/internal/engine/rights"
	"holdout/internal/format"
)

// Forbidden judges all that shows in a command. A gateway asks it of each command of a client, and the leader of each that a script calls.
// The engine judges the rest from the records, in rights.go.
//
// Invariant: a command that may reach an account which it does not name carries its user's patterns. Any other has been
// judged whole by its gateway, so a payment travels and runs exactly as that of a user without patterns does.

var (
	replyOnlyPayments = Error("NOPERM the role payments may not make money or lift a rule: no OPEN with a balance, UNLIMITED or a negative floor, no ALTER, no FORCE and no RESEND")
	replyNotAllowed   = Error("NOPERM the role payments may not make money or lift a rule, and this user's --allow does not cover the command")
)

// By is c as a gateway must send it for a login, while a format is active. It is for every command of a
// client: for each one that a MULTI queues, and again for the transaction. A command that may not run becomes a Constant error.
func (c Command) By(login Login, active format.Version) Command {
	switch code := c.Code(); {
	case code == OpEval && active < format.Fifth && Flags(c.Body[1]).Has(FlagAt): // the stores may not know citations
		c.Body = slices.Clone(c.Body)
		c.Body[1] &^= byte(FlagAt)
	case code == OpExec || code == OpEval:
	case !code.OfMoney():
		return c
	case login.Confined() || active < format.Newest:
		if refusal := c.Unpack().Forbidden(login, active); refusal != nil {
			return c.Refused(*refusal)
		}
	}
	if login.HasScope() && c.MayFollow() && (!c.ReadOnly() || login.Scope().LimitsReads()) {
		c.Login = login
	} else if !c.ReadOnly() {
		c.Login = login.short()
	}
	return c
}

// Forbidden gives the error for a money command that a login may not run, or that a format cannot hold, and else nil.
func (o Operation) Forbidden(login Login, active format.Version) *Reply {
	if login.OnlyPayments() && o.beyondPayments(login) {
		if login.may(rights.AllAllowances) {
			return &replyNotAllowed
		}
		return &replyOnlyPayments
	}
	if active < format.Newest {
		if name, needed := o.Needs(); active < needed && name != "" {
			return new(NeedsFormat(name, needed))
		}
	}
	if login.HasScope() {
		return o.outOfScope(login.Scope())
	}
	return nil
}

// beyondPayments reports whether a command makes money, or lifts a rule that the login may not lift.
func (o Operation) beyondPayments(login Login) bool {
	switch o.Code {
	case OpOpen:
		start, terms := OpeningOf(o)
		return start.Balance != 0 || start.Floor < 0 || terms.Unlimited
	case OpPost, OpPostHold, OpPostRefund:
		return o.Flags.Has(FlagForce) && !login.may(rights.Force)
	case OpAlter:
		return !login.may(rights.Restrict) // whether it loosens anything depends on the account
	case OpResend:
		return !login.may(rights.Resend) || o.Numbers.Left > 0
	}
	return o.Code.IsImport()
}

// outOfScope gives the error for the first account that a command names and may not use. A write needs the right to debit all but its payees.
func (o *Operation) outOfScope(scope rights.Scope) *Reply {
	accounts := o.Keys
	for range o.Code.Ids() {
		accounts.Bytes()
	}
	for reads, namesPayees := o.Code.ReadOnly(), o.Code.HasLegs() || o.Code == OpHold || o.Code == OpImportHold; accounts.Left > 0; {
		switch name := accounts.Bytes()[1:]; {
		case reads && !scope.MayRead(name):
			return new(MayNotRead(name))
		case !reads && !scope.MayDebit(name):
			return new(Error(fmt.Sprintf("NOPERM this user may not open, alter or pay from the account %.128q", name)))
		case namesPayees:
			accounts.Bytes()
		}
	}
	return nil
}

// MayNotRead refuses a read of an account, whether or not that exists.
func MayNotRead(account []byte) Reply {
	return Error(fmt.Sprintf("NOPERM this user may not read the account %.128q", account))
}

// UnnamedPayersHold is the id of the hold that a command changes without naming its payer, or nil.
// A POST names that payer in its first leg, or else gets NOHOLD.
func (o Operation) UnnamedPayersHold() (id []byte) {
	if o.Code.holdsUsed() > 0 {
		for range o.Code.Ids() {
			id = o.Keys.Bytes()
		}
	}
	return id
}
