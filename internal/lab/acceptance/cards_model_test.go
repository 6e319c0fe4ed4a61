package acceptance

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// cardModel is card holds and limits as docs/ledger.md states them, for small amounts and open accounts. It shares no code with the engine.
// Each method gives the code of its refusal, or nothing.
type cardModel struct {
	today    time.Time // the date in the accounts' zone
	accounts map[string]*cardAccount
	holds    map[string]*cardHold
	payments map[string]*cardPayment
}

const noLimit = -1

type cardAccount struct {
	available, held, daily, monthly, ceiling int
	date                                     time.Time // of the sums
	spentDay, spentMonth                     int
}

type cardHold struct {
	from, to, state                string
	held, captured, paid, refunded int
	counted                        time.Time
}

type cardPayment struct {
	hold       *cardHold
	refundable int
}

func (a cardAccount) keepsSums() bool { return a.daily != noLimit || a.monthly != noLimit }

func sameMonth(a, b time.Time) bool { return a.Format("2006-01") == b.Format("2006-01") }

// on gives the account with the sums of a date.
func (a cardAccount) on(date time.Time) cardAccount {
	if !a.keepsSums() {
		a.date, a.spentDay, a.spentMonth = time.Time{}, 0, 0
	} else if !date.Equal(a.date) && !date.AddDate(0, 0, 1).Equal(a.date) {
		if !sameMonth(date, a.date) {
			a.spentMonth = 0
		}
		a.date, a.spentDay = date, 0
	}
	return a
}

func (m *cardModel) judge(from, to string, debit, credit int) string {
	payer, payee := m.accounts[from].on(m.today), m.accounts[to]
	passes := func(limit, used, amount int) bool { return amount > 0 && limit != noLimit && used+amount > limit }
	switch {
	case debit > 0 && debit > payer.available:
		return "NOFUNDS"
	case passes(payer.daily, payer.spentDay, debit), passes(payer.monthly, payer.spentMonth, debit):
		return "LIMIT"
	case passes(payee.ceiling, payee.available+payee.held, credit):
		return "CEILING"
	}
	return ""
}

func (m *cardModel) debit(name string, amount int) {
	a := m.accounts[name]
	if a.available -= amount; a.keepsSums() && amount > 0 {
		*a = a.on(m.today)
		a.spentDay, a.spentMonth = a.spentDay+amount, a.spentMonth+amount
	}
}

func (m *cardModel) giveBack(h *cardHold, amount int) {
	a := m.accounts[h.from]
	h.held, a.held, a.available = h.held-amount, a.held-amount, a.available+amount
	before := a.on(m.today)
	after := before
	if sameMonth(h.counted, before.date) {
		after.spentMonth = max(after.spentMonth-amount, 0)
	}
	if h.counted.Equal(before.date) {
		after.spentDay = max(after.spentDay-amount, 0)
	}
	if after != before {
		*a = after
	}
}

func (m *cardModel) alter(name string, daily, monthly, ceiling int) {
	a := m.accounts[name]
	if !a.keepsSums() {
		for _, h := range m.holds {
			if h.from == name {
				h.counted = time.Time{}
			}
		}
	}
	if a.daily, a.monthly, a.ceiling = daily, monthly, ceiling; a.date.IsZero() || !a.keepsSums() {
		*a = a.on(m.today)
	}
}

func (m *cardModel) transfer(from, to string, amount int, force bool) string {
	if refusal := m.judge(from, to, amount, amount); refusal != "" && !force {
		return refusal
	}
	m.debit(from, amount)
	m.accounts[to].available += amount
	return ""
}

func (m *cardModel) holdUpTo(id, from, to string, amount int) string {
	for amount > 1 && m.judge(from, to, amount, amount) != "" {
		amount--
	}
	h := &cardHold{from: from, to: to, state: "held", counted: m.accounts[from].on(m.today).date}
	refusal := m.adjustBy(h, amount)
	if refusal == "" {
		m.holds[id] = h
	}
	return refusal
}

func (m *cardModel) adjustBy(h *cardHold, amount int) string {
	if h.state != "held" {
		return "SETTLED"
	}
	if amount <= 0 {
		if m.giveBack(h, min(-amount, h.held)); h.held == 0 {
			h.state = "released"
		}
		return ""
	}
	refusal := m.judge(h.from, h.to, amount, amount)
	if refusal == "" {
		m.debit(h.from, amount)
		h.held, m.accounts[h.from].held = h.held+amount, m.accounts[h.from].held+amount
	}
	return refusal
}

// payLate is a POST with HOLD and LATE.
func (m *cardModel) payLate(id string, h *cardHold, amount int, keep bool) string {
	drawn := min(amount, h.held)
	if refusal := m.judge(h.from, h.to, amount-drawn, amount); refusal != "" {
		return refusal
	}
	m.debit(h.from, amount-drawn)
	m.accounts[h.from].held -= drawn
	m.accounts[h.to].available += amount
	h.held, h.captured, h.paid, m.payments[id] = h.held-drawn, h.captured+drawn, h.paid+amount, &cardPayment{h, amount}
	if h.state == "held" && (h.held == 0 || !keep) {
		m.giveBack(h, h.held)
		h.state = "captured"
	}
	return ""
}

// refund has DRAWS if it names no payment.
func (m *cardModel) refund(h *cardHold, p *cardPayment, amount int) string {
	switch {
	case amount > h.paid-h.refunded, p != nil && amount > p.refundable:
		return "EXCEEDS"
	case amount > m.accounts[h.to].available:
		return "NOFUNDS"
	case p != nil:
		p.refundable -= amount
	}
	h.refunded += amount
	m.accounts[h.to].available -= amount
	m.accounts[h.from].available += amount
	return ""
}

// The rest gives pairs as cardHolder.pick does.

func (m *cardModel) account(name string) string {
	a := m.accounts[name].on(m.today)
	if !a.keepsSums() {
		return fmt.Sprintf("available=%d held=%d", a.available, a.held)
	}
	return fmt.Sprintf("available=%d held=%d spent_day=%d spent_month=%d", a.available, a.held, a.spentDay, a.spentMonth)
}

func (h *cardHold) lookup() string {
	return fmt.Sprintf("state=%s captured=%d paid=%d refundable=%d", h.state, h.captured, h.paid, h.paid-h.refunded)
}

func (m *cardModel) openHolds(name string) (holds []string) {
	for _, id := range slices.Sorted(maps.Keys(m.holds)) {
		if h := m.holds[id]; h.from == name && h.state == "held" {
			holds = append(holds, fmt.Sprintf("%s to=%s held=%d paid=%d", id, h.to, h.held, h.paid))
		}
	}
	return holds
}
