package engine

import (
	"holdout/internal/engine/command"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/money"
	"holdout/internal/engine/overlay"
	"holdout/internal/engine/plan"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/posting"
)

// Most commands are payments of one leg and steps of holds, which are not refused and are no repeats. Such a command is known
// to succeed before it writes anything, and it is small. So it needs no savepoint and no meter, and package plan has taken it apart beforehand.
// It is judged and posted by the same functions as any other command. Whatever would not simply succeed is left to machine.execute.
//
// Invariant: a step gives the same reply and the same entry as machine.execute would.
//
// Invariant: a step's copy of a record is used only if the overlay has no version of its key at the step's turn, or has that very record.

// followPlan runs a command if it has a step, and that succeeds. Otherwise it reports false, and has written nothing.
// The reply is valid until the next command.
func (x *Executor) followPlan(c *Command, reply *Reply) bool {
	p := x.prepared
	if p == nil || p.step == 0 || x.noRoom != "" || x.bound.why != "" || x.importing {
		return false
	}
	step := &x.table.plans.Steps[p.step-1]
	x.login, x.meter.copied, x.meter.granted, x.resending.declared, x.ledger.largeCommand = c.Login, 0, 0, false, false
	if step.Kind.EndsHold() {
		return x.endPlannedHold(step, c.Body, reply)
	}
	t, id := x.table, x.table.hashes[step.Key].Link
	if x.Overlay().Latest(id) != 0 || !step.IsNew && !t.isAbsent(step.Key) || !x.loadPlanned(step, c.Body) || x.admitLoaded(money.Leg{}).Refused() {
		return false
	}
	number := x.begin(step.ID.In(c.Body), step.Memo.In(c.Body), step.Ref.In(c.Body))
	if step.Kind == plan.Hold {
		return x.grantPlannedHold(step, id, number, reply)
	}
	if x.debit(posting.Transfer, step.Amount).Refused() {
		return false
	}
	l := x.ledger
	payment := overlay.Payment{Arguments: p.arguments, Legs: 1, Verb: uint8(schema.VerbTransfer), Result: l.posting.From.Available, Number: number}
	if step.Kind == plan.Post {
		payment.Verb, payment.First, payment.Time = uint8(schema.VerbPost), step.Amount, l.posting.Cursor.Time
		x.record = command.Receipt{Cursor: posting.Cursor{Time: payment.Time, Number: number}, Balance: payment.Result, Amount: step.Amount}.Append(x.record[:0])
		*reply = Reply{Kind: command.KindReceipt, Text: x.record}
	} else {
		*reply = Integer(payment.Result)
	}
	x.concludeUsualPayment(id, &payment)
	return true
}

// loadPlanned loads the accounts of a step into the next posting, and reports whether they exist. A release needs only the name of its payee.
func (x *Executor) loadPlanned(step *plan.Step, texts []byte) bool {
	l := x.ledger
	exist := x.loadAccount(&step.From, &l.from, &l.posting.From) && (step.Kind == plan.Release || x.loadAccount(&step.To, &l.to, &l.posting.To))
	l.posting.From.Name, l.posting.To.Name = step.From.Name.In(texts), step.To.Name.In(texts)
	return exist
}

// loadAccount also reports false if the record has not been fetched.
func (x *Executor) loadAccount(planned *plan.Account, hashes *overlay.Key, a *money.Account) bool {
	t, o := x.table, x.Overlay()
	*hashes = t.hashes[planned.Key]
	latest := o.Latest(hashes.Link)
	if latest == 0 && planned.Known {
		t.plans.Load(planned, a)
		return true
	}
	if latest != 0 && x.changes.TypedAccountAt(latest, a) {
		return true
	}
	return x.loadFound(t.wanted.Keys[planned.Key], latest, t.values[planned.Key], a)
}

func (x *Executor) grantPlannedHold(step *plan.Step, id overlay.Link, number uint64, reply *Reply) bool {
	l := x.ledger
	deadline, ok := x.deadlineAfter(step.Millis)
	if !ok || x.format < format.Fifth || x.debit(posting.Hold, step.Amount).Refused() {
		return false
	}
	p := &l.posting
	x.noteHoldDue(deadline.Due())
	x.putHold(id, step, &overlay.Hold{Result: p.From.Available, Deadline: int64(deadline), Number: number, Time: p.Cursor.Time, CountedOn: p.From.Limits.Day})
	l.ids = logentry.AppendHoldItem(l.ids, logentry.IDPaidHold, x.prepared.arguments, deadline, false)
	*reply = Integer(p.From.Available)
	return true
}

// isStillOpen reports whether a hold is as a step has found it in the table.
// The overlay often has the grant too, because it keeps all that the slowest store lacks. Nothing has followed the latest version, so the table's record is then that grant.
func (x *Executor) isStillOpen(key uint32, number uint64) bool {
	o := x.Overlay()
	latest := o.Latest(x.table.hashes[key].Link)
	return latest == 0 || o.At(latest).Kind == overlay.KindHold && o.At(latest).Hold().Number == number
}

func (x *Executor) endPlannedHold(step *plan.Step, body []byte, reply *Reply) bool {
	l, hold, form := x.ledger, &step.Open, x.table.plans.Form(step).Record
	if !x.isStillOpen(step.Key, hold.Number) || x.isPast(hold.Deadline) || !x.loadPlanned(step, form) || l.posting.From.Held < hold.Amount {
		return false
	}
	blanks := overlay.Hold{ForgetAt: x.forgetAt()}
	number := x.begin(step.ID.In(body), step.Memo.In(form), step.Ref.In(form))
	if step.Kind == plan.Release {
		x.postBack(hold, posting.Release, hold.Amount)
		*reply = Integer(hold.Amount)
	} else {
		if x.judgeCapture(step.Amount) != nil || !x.postCapture(hold, step.Amount) {
			return false
		}
		blanks.Capture, *reply = number, Integer(step.Amount)
	}
	x.putHold(x.table.hashes[step.Key].Link, step, &blanks)
	x.record = schema.AppendHold(x.record[:0], form, &blanks)
	l.ids = logentry.AppendWholeItem(l.ids, x.record)
	return true
}

func (x *Executor) putHold(id overlay.Link, step *plan.Step, blanks *overlay.Hold) {
	keyBytes, form := 1+len(x.ledger.posting.ID), x.table.plans.Form(step)
	x.meter.copied += keyBytes + len(form.Record)
	x.changes.PutHold(id, keyBytes, form, blanks)
}
