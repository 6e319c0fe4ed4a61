package engine

import (
	"holdout/internal/engine/money"
	"holdout/internal/engine/plan"
	"holdout/internal/posting"
)

// An account's limits and sums lie in its record, so a payment needs nothing more to check them. Package money has their arithmetic.
//
// Invariant: all money that leaves what an account has available is counted by spend, unless it is a refund.
// Money that is captured was counted when it was held.
//
// Invariant: money that a hold gives back comes off only such sums as have counted it.

// millisOfDay is the clock that TIME shows.
func (m *machine) millisOfDay() int64 { return m.now.OfDay(m.skew).Millis() }

// judgeLimits checks a debit of the next posting's payer and a credit of its payee. Every LIMIT and CEILING must be decided here.
func (m *machine) judgeLimits(place, debit, credit int64) money.Verdict {
	p := &m.ledger.posting
	if m.resending.declared || !p.From.Limits.KeepsSums() && p.To.Limits.Ceiling == 0 {
		return money.Verdict{}
	}
	if allowance := money.Allowance(&p.From.Limits, m.millisOfDay()); debit > allowance {
		if debit-p.From.Held <= allowance {
			m.dependOnHolds(&p.From)
		}
		return money.Verdict{Refusal: money.Limit, Place: place}
	}
	if credit > money.Headroom(&p.To) { // held money counts, so no expiry makes room
		return money.Verdict{Refusal: money.Ceiling, Place: place + 1}
	}
	return money.Verdict{}
}

// spend counts a debit of the next posting's payer.
func (m *machine) spend(amount int64) {
	payer := &m.ledger.posting.From
	if payer.Held == 0 { // no hold from before the sums is left, so the account's postings need not carry the number any longer
		payer.Limits.Since = 0
	}
	if payer.Limits.KeepsSums() {
		money.Spend(&payer.Limits, m.millisOfDay(), amount)
	}
}

// postBack makes a posting that gives money of a hold back to its payer, who is loaded.
func (m *machine) postBack(hold *plan.OpenHold, kind posting.Kind, amount int64) {
	l := &m.ledger.posting.From.Limits
	money.GiveBack(l, m.millisOfDay(), money.CountedOn(l, hold.Number, hold.CountedOn), amount)
	m.post(kind, amount)
}

// listLimits adds the pairs that ACCOUNT gives of them.
func (m *machine) listLimits(p *fieldList, l *posting.Limits) {
	for i, name := range posting.SettingNames {
		if value := l.AppendSetting(nil, i); value != nil {
			p.bytes(name, value)
		}
	}
	if l.KeepsSums() {
		onDay, inMonth, _ := money.Sums(l, m.millisOfDay())
		p.number("spent_day", onDay)
		p.number("spent_month", inMonth)
	}
}
