package engine

import (
	"holdout/internal/codec"
	"holdout/internal/format"
)

// Login is who sends a command. The zero value is nobody in particular, and may do anything.
// It is kept in the form in which it travels: a byte of flags, and the user's name.
type Login []byte

const (
	loginPayments = 1 // the user has the role payments

	loginTag     = 1 // of a command's only tagged field
	maxUserBytes = 64
)

// NewLogin is the login of a user, who may have the role payments.
func NewLogin(user string, payments bool) Login {
	if payments {
		return append(Login{loginPayments}, user...)
	}
	if user == "" {
		return nil
	}
	return append(Login{0}, user...)
}

func (l Login) user() []byte { return l[min(1, len(l)):] }

func (l Login) onlyPayments() bool { return len(l) > 0 && l[0] == loginPayments }

func readLogin(r *codec.Reader) Login {
	l := Login(r.SoleField(loginTag))
	if len(l) > 0 && l[0] > loginPayments || len(l.user()) > maxUserBytes {
		r.Fail()
	}
	return l
}

var (
	// ReplyNeedsUpgrade answers a command that needs a format which is not active yet.
	ReplyNeedsUpgrade = Error("ERR this needs format 7 (release 1.2.0), which is not active yet: upgrade every process, then run `holdout finish-upgrade`")

	replyOnlyPayments = Error("NOPERM the role payments may not make money or lift a rule: no OPEN with a balance, UNLIMITED or a negative floor, no ALTER and no FORCE")
)

// By is c as a gateway must send it for a login, while a format is active. It is for every command of a
// client: for each one that a MULTI queues, and again for the transaction. A command that may not run becomes a Constant error.
func (c Command) By(login Login, active format.Version) Command {
	switch code := c.code(); {
	case code == opExec || code == opEval:
		if active < format.Third && code == opEval && login.onlyPayments() && c.Writes() {
			return c.Refused(ReplyNeedsUpgrade) // the leader could not be told of the role
		}
	case !code.ofMoney():
		return c
	case active < format.Third || login.onlyPayments():
		if refusal := c.unpack().forbidden(login, active); refusal != nil {
			return c.Refused(*refusal)
		}
	}
	if active >= format.Third && !c.ReadOnly() {
		c.login = login
	}
	return c
}

// forbidden gives the error for a money command that a login may not run, or that a format cannot hold, and else nil.
func (o operation) forbidden(login Login, active format.Version) *Reply {
	switch {
	case login.onlyPayments() && o.privileged():
		return &replyOnlyPayments
	case active < format.Third && o.needsLedger():
		return &ReplyNeedsUpgrade
	}
	return nil
}

// privileged reports whether a command makes money or lifts a rule.
func (o operation) privileged() bool {
	switch o.code {
	case opOpen:
		start, terms := openingOf(o)
		return start.balance != 0 || start.floor < 0 || terms.Unlimited
	case opPost, opPostHold, opPostRefund:
		return o.flags.has(flagForce)
	}
	return o.code == opAlter
}

// needsLedger reports whether a command is one that release 1.1.0 does not know.
func (o operation) needsLedger() bool {
	return o.code >= opPost || (o.code == opOpen || o.code == opHold) && o.values.left > 0
}
