package former

import (
	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
)

// Most commands are plain payments: a TRANSFER or a POST of one leg, under a new id, that is not refused. Such a command
// is known to succeed before it writes anything, and it is small. So it needs no savepoint and no meter, and with its
// arguments taken apart beforehand, it costs the executor less than half as much. It asks package money the same questions
// as any other payment, and writes through the same functions. Whatever is not plain is left to machine.pay.
//
// Invariant: a plain payment gives the same reply and the same entry as machine.pay would.

// plainPayment is the part of a preparedCommand for a payment that may be plain. Its keys are its id, its payer and its payee.
type plainPayment struct {
	amount    int64  // zero for any other command
	memoBytes uint16 // at the end of its body
	refEnd    uint16 // in its body
	refBytes  uint8
	verb      schema.Verb
}

// prepare fills in p if a command may be a plain payment.
func (p *plainPayment) prepare(c *Command) {
	var o command.Operation
	if o.Open(c.Body); o.Flags&^command.FlagRef != 0 || o.Numbers.Left != 1 || len(o.Keys.Bytes()) == 1 { // the last is an empty id
		return
	}
	p.amount, p.memoBytes, p.verb = o.Numbers.Number(), uint16(len(o.Memo())), schema.VerbPost
	if o.Code == command.OpTransfer {
		p.verb = schema.VerbTransfer
	} else if ref := o.Ref(); ref != nil {
		p.refEnd, p.refBytes = uint16(o.RefEnd(c.Body)), uint8(len(ref))
	}
}

// payPlainly runs a command if it is a plain payment. Otherwise it reports false, and has written nothing.
func (x *Executor) payPlainly(c *Command, reply *Reply) bool {
	p, t, l := x.prepared, x.table, x.ledger
	if p == nil || p.amount == command.AmountAll || x.noRoom != "" || x.bound.why != "" || x.importing {
		return false
	}
	numbers := (*[3]uint32)(t.needed[p.firstKey:])
	id, from, to := numbers[0], &l.posting.From, &l.posting.To
	isNew := t.fetched[id] && t.values[id] == nil && x.changes.Overlay.Find(t.hashesOf(id)) == 0
	if !isNew || !x.loadNumbered(numbers[1], &l.from, from) || !x.loadNumbered(numbers[2], &l.to, to) ||
		money.Admit(money.Leg{}, &from.Terms, &to.Terms).Refused() || !money.Affords(&from.Terms, from.Available, p.amount) || !mayDebit(c.Login, from) {
		return false
	}
	if from.Limits.KeepsSums() || to.Limits.Ceiling != 0 {
		if p.amount > min(money.Allowance(&from.Limits, x.millisOfDay()), money.Headroom(to)) {
			return false
		}
		x.spend(p.amount)
	}
	x.login, x.meter.copied, x.meter.granted, l.largeCommand = c.Login, 0, 0, false
	var d schema.Decision
	d.Number = x.begin(t.wanted.Keys[id], c.Body[len(c.Body)-int(p.memoBytes):], c.Body[p.refEnd-uint16(p.refBytes):p.refEnd])
	if !x.post(posting.Transfer, p.amount) {
		return false
	}
	d.Arguments, d.Verb, d.Legs, d.First, d.Result = p.arguments, p.verb, 1, p.amount, from.Available
	x.concludePayment(t.wanted.Keys[id], &d, nil, false)
	x.succeed(&d, false, reply)
	return true
}

// loadNumbered is load for a key of the table. It also reports false if the record has not been fetched.
func (m *machine) loadNumbered(number uint32, at *hashedKey, a *money.Account) bool {
	t := m.table
	at.key, at.hashes = t.wanted.Keys[number], t.hashesOf(number)
	return m.loadFound(at.key, m.changes.Overlay.Find(at.hashes), t.values[number], a)
}
