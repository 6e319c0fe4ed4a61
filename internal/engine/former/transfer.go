package former

import (
	"holdout/internal/engine/command"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/posting"
)

// payment is the legs of a TRANSFER or a POST.
type payment struct {
	accounts, amounts command.List
	forced            bool

	// Of a POST that draws on a hold.
	holder []byte // the key of the hold's payer
	rest   int64  // of the hold
	keeps  bool   // any rest stays held

	laterAlls laterAlls
}

// nextLeg describes a leg, whose amount is as the command has it, and draws on the hold for it.
func (p *payment) nextLeg(place int64, from []byte, amount int64) (leg money.Leg, drawn int64) {
	drawn = p.draw(from, max(amount, 0))
	return money.Leg{Place: place, Held: drawn > 0 && drawn == amount, Zero: amount == command.AmountNothing, Forced: p.forced}, drawn
}

// alongFirstLeg is the sum of the legs that have the accounts of the first. None may say ALL.
func (p payment) alongFirstLeg() int64 {
	payer, payee, sum := p.accounts.Bytes(), p.accounts.Bytes(), p.amounts.Number()
	for p.accounts.Left > 0 {
		from, to, amount := p.accounts.Bytes(), p.accounts.Bytes(), p.amounts.Number()
		if string(from) == string(payer) && string(to) == string(payee) {
			sum = schema.AddUpToMax(sum, max(amount, 0))
		}
	}
	return sum
}

// postings counts those that the payment will make: one for each leg, another if the hold covers only a part of one, and the release of any rest.
func (p payment) postings() int {
	count := p.amounts.Left
	for p.rest > 0 && p.accounts.Left > 0 {
		from, _, amount := p.accounts.Bytes(), p.accounts.Bytes(), p.amounts.Number()
		if drawn := p.draw(from, max(amount, 0)); drawn > 0 && drawn < amount {
			count++
		}
	}
	if p.rest > 0 && !p.keeps {
		count++
	}
	return count
}

// draw takes from the hold as much of a leg as it covers.
func (p *payment) draw(from []byte, amount int64) (drawn int64) {
	if p.rest > 0 && string(from) == string(p.holder) {
		drawn = min(amount, p.rest)
		p.rest -= drawn
	}
	return drawn
}

// pay runs a TRANSFER or a POST: all the legs or none. It records the outcome under the id.
func (m *machine) pay(o *command.Operation, arguments schema.Fingerprint, reply *Reply) {
	id := o.Keys.Bytes()
	var other []byte
	if o.Code == command.OpPostHold || o.Code == command.OpPostRefund {
		other = o.Keys.Bytes()
	}
	var d schema.Decision
	if m.recall(id, &d) {
		if d.Arguments == arguments {
			m.recallAlls(id, &d, o)
		}
		*reply = m.repeat(&d, arguments, o.Keys)
		return
	}
	d.Arguments, d.Verb, d.Legs, d.Memo, d.Ref = arguments, schema.VerbPost, int64(o.Numbers.Left), o.Memo(), o.Ref()
	var p payment
	p.accounts, p.amounts, p.forced = o.Keys, o.Numbers, o.Flags.Has(command.FlagForce)
	awaitedSweep := m.awaitsSweep
	var v money.Verdict
	switch {
	case o.Code == command.OpTransfer:
		d.Verb = schema.VerbTransfer
		fallthrough
	case o.Code == command.OpPost:
		d.Number = m.begin(id, d.Memo, d.Ref)
		v = m.postLegs(&p, &d)
	case m.isEmptyID(other):
		*reply = replyEmptyID
		return
	case o.Code == command.OpPostHold:
		v = m.postOnHold(&p, &d, id, other, o.Flags)
	default:
		r := refund{id: other, draws: o.Flags.Has(command.FlagDraws)}
		if o.Flags.Has(command.FlagAt) {
			r.at, r.cites = o.At()
		}
		var undecided *Reply
		if v, undecided = m.postRefund(&p, &d, id, &r); undecided != nil {
			*reply = *undecided
			return
		}
	}
	if !v.Refused() {
		if p.laterAlls.count > 0 {
			m.keepAlls(id, &d, p.laterAlls)
		}
		m.concludePayment(id, &d, &o.Keys, other != nil || d.LaterAlls != nil)
		d.LaterAlls = p.laterAlls.amounts
		m.succeed(&d, false, reply)
		return
	}
	// The later legs are looked at only now, so that a good payment reads each account once.
	if worst := m.screen(p).Or(v); worst.Refusal < money.NoFunds {
		v, m.awaitsSweep = worst, awaitedSweep // no release of a hold would change this
	}
	d.From, d.To, d.First = p.accounts.Bytes(), p.accounts.Bytes(), p.amounts.Number()
	d.Ref = o.Ref() // a refusal inherits none
	*reply = m.refuse(id, &d, v, o.Keys)
}

// concludePayment records the id of a payment that has been posted. The record is unusual if the postings do not tell all of it.
func (m *machine) concludePayment(id []byte, d *schema.Decision, accounts *command.List, unusual bool) {
	l := m.ledger
	d.State, d.Block = schema.StatePosted, l.block.First()
	if l.largeCommand {
		m.describe(d, d.Memo)
		d.From, d.To = accounts.Bytes(), accounts.Bytes()
		m.putPayeeAside(id, d)
	} else if d.Verb == schema.VerbTransfer {
		d.First = 0
	} else {
		d.Time = l.posting.Cursor.Time
	}
	switch {
	case unusual || l.largeCommand:
		m.conclude(id, d, logentry.IDWhole)
	case d.Verb == schema.VerbTransfer:
		m.conclude(id, d, logentry.IDTransfer)
	default:
		m.conclude(id, d, logentry.IDPost)
	}
}

// postLegs posts the legs in order, or none of them. If it refuses one, a later leg may have a refusal that outranks that.
// It puts into d the first posting, the first amount, and what the first payer has available after the last leg.
func (m *machine) postLegs(p *payment, d *schema.Decision) money.Verdict {
	if p.amounts.Left == 1 && p.rest == 0 { // a single posting is checked before anything is written
		return m.postEachLeg(p, d)
	}
	m.announceParts(p.postings())
	var before savepoint
	m.save(&before)
	rest := p.rest
	v := m.postEachLeg(p, d)
	if v.Refused() {
		m.rollBack(&before)
		p.rest = rest
	}
	return v
}

func (m *machine) postEachLeg(p *payment, d *schema.Decision) money.Verdict {
	payer, payee := &m.ledger.posting.From, &m.ledger.posting.To
	var firstPayer []byte
	accounts, amounts := p.accounts, p.amounts
	for place := int64(0); accounts.Left > 0; place += 2 {
		from, to, amount := accounts.Bytes(), accounts.Bytes(), amounts.Number()
		leg, drawn := p.nextLeg(place, from, amount)
		if v := m.admit(leg, from, to); v.Refused() {
			return v
		}
		if !leg.Held && d.Verb != schema.VerbRefund && !mayDebit(m.login, payer) {
			return money.Verdict{Refusal: money.MakesMoney}
		}
		switch amount {
		case command.AmountNothing:
			amount = 0
		case command.AmountAll:
			amount = m.allOf(payer)
			if place > 0 && m.format >= format.Fifth {
				p.laterAlls.add(amount)
			}
		}
		if !p.forced && !m.canPay(payer, amount-drawn) {
			return money.Verdict{Refusal: money.NoFunds, Place: place}
		}
		if !p.forced && d.Verb != schema.VerbRefund {
			if v := m.judgeLimits(place, amount-drawn, amount); v.Refused() {
				return v
			}
		}
		if d.Verb != schema.VerbRefund {
			m.spend(amount - drawn)
		}
		if drawn > 0 && !m.post(posting.Capture, drawn) || (drawn == 0 || drawn < amount) && !m.post(posting.Transfer, amount-drawn) {
			return money.Verdict{Refusal: money.Overflow}
		}
		switch {
		case place == 0:
			firstPayer, d.First, d.Result = from, amount, payer.Available
		case string(from) == string(firstPayer):
			d.Result = payer.Available
		case string(to) == string(firstPayer):
			d.Result = payee.Available
		}
	}
	return money.Verdict{}
}

// admit loads the accounts of a leg into the next posting, and checks all that does not depend on their balances.
func (m *machine) admit(leg money.Leg, from, to []byte) money.Verdict {
	p := &m.ledger.posting
	switch {
	case !m.loadFrom(from):
		return money.Verdict{Refusal: money.NoAccount, Place: leg.Place}
	case !m.loadTo(to):
		return money.Verdict{Refusal: money.NoAccount, Place: leg.Place + 1}
	}
	v := money.Admit(leg, &p.From.Terms, &p.To.Terms)
	if v.Refusal == money.Blocked && m.resending.declared {
		return money.Verdict{}
	}
	return v
}

// screen admits all the legs, and gives the refusal that outranks the others.
func (m *machine) screen(p payment) (v money.Verdict) {
	for place := int64(0); p.accounts.Left > 0 && v.Refusal != money.NoAccount; place += 2 {
		from, to, amount := p.accounts.Bytes(), p.accounts.Bytes(), p.amounts.Number()
		leg, _ := p.nextLeg(place, from, amount)
		v = v.Or(m.admit(leg, from, to))
	}
	return v
}

// postOnHold posts legs that draw on a hold, and then ends the hold or keeps its rest.
func (m *machine) postOnHold(p *payment, d *schema.Decision, id, holdID []byte, flags command.Flags) money.Verdict {
	var hold schema.Decision
	m.currentHold(holdID, &hold)
	first := p.accounts
	if from, to := first.Bytes(), first.Bytes(); hold.From != nil && (string(from) != string(hold.From) || string(to) != string(hold.To)) {
		return money.Verdict{Refusal: money.NoHold}
	}
	switch {
	case hold.State == schema.StateHeld:
		p.holder, p.rest, p.keeps = hold.From, hold.Amount, flags.Has(command.FlagKeep)
	case m.resending.declared && hold.State.IsOver(): // the payer has the hold's money back, and pays from that
	case flags.Has(command.FlagLate) && hold.State.Ended() && hold.From != nil: // one that ended before format.Third has lost its accounts
	default:
		return money.Verdict{Refusal: notOpen(hold.State)}
	}
	d.Inherit(hold.Ref)
	d.Number = m.begin(id, d.Memo, d.Ref)
	m.link(posting.LinkHold, holdID)
	m.linkToGrant(&hold)
	if v := m.postLegs(p, d); v.Refused() {
		return v
	}
	if hold.CountsPaid {
		d.Hold, d.HoldNumber = holdID, hold.Number
		m.countPaid(holdID, &hold, p.alongFirstLeg())
	}
	if hold.State != schema.StateHeld {
		return money.Verdict{}
	}
	hold.UpgradeHold()
	hold.Drawn, hold.Amount = schema.AddUpToMax(hold.Drawn, hold.Amount-p.rest), p.rest
	if !p.keeps || p.rest == 0 {
		hold.State, hold.EndedElsewhere = schema.StateCaptured, true
		if p.rest > 0 {
			d.Result = m.postReturn(&hold, posting.Release, p.rest)
		}
	}
	m.decide(holdID, &hold)
	return money.Verdict{}
}

// postRefund posts legs that give back what an original paid. It gives an error instead if it cannot tell what that was.
func (m *machine) postRefund(p *payment, d *schema.Decision, id []byte, r *refund) (v money.Verdict, undecided *Reply) {
	d.Verb = schema.VerbRefund
	if v, undecided = m.judgeRefund(r, p.accounts, p.amounts); undecided != nil || v.Refused() {
		return v, undecided
	}
	d.Inherit(r.ref)
	d.Number = m.begin(id, d.Memo, d.Ref)
	m.link(posting.LinkRefund, r.id)
	m.ledger.posting.Origin = r.forgotten
	if v = m.postLegs(p, d); !v.Refused() {
		m.countRefund(r)
	}
	return v, nil
}
