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
	l, step := x.ledger, &x.table.plans.Steps[p.step-1]
	x.login, x.meter.copied, x.meter.granted, x.resending.declared, l.largeCommand, l.step = c.Login, 0, 0, false, false, p.step
	*reply = Reply{}
	var followed bool
	switch id := x.table.links[step.Key]; step.Kind {
	case plan.Hold:
		followed = x.admitPlanned(step, id) && x.grantPlannedHold(step, id, reply)
	case plan.Capture, plan.Release:
		followed = x.endPlannedHold(step, id, reply)
	default:
		followed = x.admitPlanned(step, id) && x.payPlanned(step, id, reply)
	}
	l.step = 0
	return followed
}

// No step makes its block a large one: see ledger.outgrown. Besides its texts, it has at most two postings of 256 bytes.
const _ = uint(schema.LargeBlockBytes - (posting.MostBytesPerWeight*posting.BlockWeight + plan.MostTextBytes + 2*256))

// admitPlanned is admit for a step whose id must be new.
func (x *Executor) admitPlanned(step *plan.Step, id overlay.Link) bool {
	isNew := x.Overlay().Latest(id) == 0 && (step.IsNew || x.table.isAbsent(step.Key))
	return isNew && x.loadPlanned(step) && !x.admitLoaded(money.Leg{}).Refused()
}

func (x *Executor) payPlanned(step *plan.Step, id overlay.Link, reply *Reply) bool {
	l, number := x.ledger, x.beginWithoutTexts()
	if x.debit(posting.Transfer, step.Amount).Refused() {
		return false
	}
	v := x.putPayment(id, step.KeyBytes(), number, l.posting.From.Available)
	p := v.Payment()
	p.Arguments = x.prepared.arguments
	if p.Legs = 1; step.Kind == plan.Transfer {
		p.Verb, reply.Kind, reply.Int = uint8(schema.VerbTransfer), KindInteger, p.Result
	} else {
		p.Verb, p.First, p.Time = uint8(schema.VerbPost), step.Amount, l.posting.Cursor.Time
		x.record = command.Receipt{Cursor: posting.Cursor{Time: p.Time, Number: number}, Balance: p.Result, Amount: p.First}.Append(x.record[:0])
		reply.Kind, reply.Text = command.KindReceipt, x.record
	}
	l.scribe.ConcludeDrafts(v, logentry.ItemBytes(p.ForgetAt))
	return true
}

// loadPlanned loads the accounts of a step into the next posting, and reports whether they exist. A release needs only the name of its payee.
func (x *Executor) loadPlanned(step *plan.Step) bool {
	l := x.ledger
	exist := x.loadAccount(&step.From, &l.from, &l.posting.From) && (step.Kind == plan.Release || x.loadAccount(&step.To, &l.to, &l.posting.To))
	l.posting.From.Name, l.posting.To.Name = x.table.plans.Names(step)
	return exist
}

// loadAccount also reports false if the record has not been fetched.
func (x *Executor) loadAccount(planned *plan.Account, hashes *overlay.Key, a *money.Account) bool {
	t, o := x.table, x.Overlay()
	hashes.Link = t.links[planned.Key] // which is all that a write needs
	latest := o.Latest(hashes.Link)
	if latest == 0 && planned.IsKnown() {
		t.plans.Load(planned, a)
		return true
	}
	if latest != 0 && x.changes.TypedAccountAt(latest, a) {
		return true
	}
	return x.loadFound(t.wanted.Keys[planned.Key], latest, t.values[planned.Key], a)
}

func (x *Executor) grantPlannedHold(step *plan.Step, id overlay.Link, reply *Reply) bool {
	l, number := x.ledger, x.beginWithoutTexts()
	deadline, ok := x.deadlineAfter(x.table.plans.HoldOf(step).Millis)
	if !ok || x.format < format.Fifth || x.debit(posting.Hold, step.Amount).Refused() {
		return false
	}
	p := &l.posting
	x.noteHoldDue(deadline.Due())
	v := x.putHold(id, step, &overlay.Hold{Result: p.From.Available, Deadline: int64(deadline), Number: number, Time: p.Cursor.Time, CountedOn: p.From.Limits.Day})
	l.scribe.ConcludeDrafts(v, logentry.ItemBytes(int64(deadline))+1)
	x.notePlannedHold(step)
	reply.Kind, reply.Int = KindInteger, p.From.Available
	return true
}

// isStillOpen reports whether a hold is as a step has found it in the table.
// The overlay often has the grant too, because it keeps all that the slowest store lacks. Nothing has followed the latest version, so the table's record is then that grant.
func (x *Executor) isStillOpen(key uint32, number uint64) bool {
	o := x.Overlay()
	latest := o.Latest(x.table.links[key])
	return latest == 0 || o.At(latest).Kind == overlay.KindHold && o.At(latest).Hold().Number == number
}

func (x *Executor) endPlannedHold(step *plan.Step, id overlay.Link, reply *Reply) bool {
	l, hold := x.ledger, &x.table.plans.HoldOf(step).Open
	if !x.isStillOpen(step.Key, hold.Number) || x.isPast(hold.Deadline) || !x.loadPlanned(step) || l.posting.From.Held < hold.Amount {
		return false
	}
	blanks := overlay.Hold{ForgetAt: x.forgetAt()}
	number := x.beginWithoutTexts()
	if step.Kind == plan.Release {
		x.postBack(hold, posting.Release, hold.Amount)
		reply.Kind, reply.Int = KindInteger, hold.Amount
	} else {
		if x.judgeCapture(step.Amount) != nil || !x.postCapture(hold, step.Amount) {
			return false
		}
		blanks.Capture, reply.Kind, reply.Int = number, KindInteger, step.Amount
	}
	v := x.putHold(id, step, &blanks)
	l.scribe.ConcludeDrafts(v, int(v.Hold().Bytes)) // which is generous enough for its framing
	x.notePlannedHold(step)
	return true
}

func (x *Executor) notePlannedHold(step *plan.Step) {
	if !x.skipsHoldChange() {
		keys := x.table.wanted.Keys
		x.noteHoldChange(keys[step.Key], keys[step.From.Key], step.Kind == plan.Hold)
	}
}

func (x *Executor) putHold(id overlay.Link, step *plan.Step, blanks *overlay.Hold) *overlay.Version {
	form := x.table.plans.Form(step)
	x.meter.copied += step.KeyBytes() + len(form.Record)
	return x.changes.PutHold(id, step.KeyBytes(), form, blanks)
}
