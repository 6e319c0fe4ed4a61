package clustersim

import (
	"context"
	"slices"
	"time"
)

const (
	auditPace = 1500 * time.Millisecond
	// holdGrace is how soon a cluster in service releases a hold that has run out.
	holdGrace = time.Second
)

// audit reads every account at one instant, and reports whether it got an answer.
// Each must agree with what its payer was told, and all together hold what they were opened with.
func (l *ledger) audit() (held int64, answered bool) {
	l.mu.Lock()
	payments, sent := slices.Clone(l.payments), l.w.now()
	l.mu.Unlock()
	command := []any{"BALANCE", "shop"}
	for _, p := range payments {
		command = append(command, p.id)
	}
	reply, err := l.auditor.call(command...)
	if err != nil {
		return 0, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	balances, _ := reply.([]any)
	if len(balances) != len(command)-1 {
		l.w.fail(Linearizable, "a read of %d balances is answered %.80v", len(command)-1, reply)
	}
	var paid int64
	for n, balance := range balances {
		pair, _ := balance.([]any)
		if len(pair) != 2 {
			l.w.fail(l.w.missing(), "the account %s was opened, and now reads as %v", command[n+1], balance)
		}
		if n > 0 {
			available, aside := pair[0].(int64), pair[1].(int64)
			l.judgeAccount(payments[n-1], openingBalance-available-aside, aside, sent)
			paid, held = paid+openingBalance-available-aside, held+aside
		}
	}
	// Accounts that were opened while the read was under way may have paid too.
	shop, unread := balances[0].([]any)[0].(int64), int64(len(l.payments)-len(payments))
	if shop < paid || shop > paid+unread*price && !slices.ContainsFunc(l.payments[len(payments):], l.mayHaveRepeated) {
		l.w.fail(Money, "the shop has %d, but %d accounts have paid %d, and only %d more could have paid", shop, len(payments), paid, unread)
	}
	l.w.count("audits of all accounts", 1)
	return held, true
}

// judgeAccount holds what an account has paid and set aside against what was known when the read was sent.
func (l *ledger) judgeAccount(p *payment, paid, aside int64, sent time.Duration) {
	before := func(when time.Duration) bool { return when != 0 && when < sent }
	fail := func(check, why string) {
		l.w.fail(check, "%s has paid %d and set aside %d in a read sent at %.3f s, %s: %+v", p.id, paid, aside, sent.Seconds(), why, *p)
	}
	switch moved := paid + aside; {
	case paid < 0 || aside < 0 || paid%price != 0 || aside%price != 0 || aside > 0 && !p.hold:
		fail(Money, "which no payment explains")
	case moved > 0 && !p.tried || paid > 0 && p.hold && !p.capturing:
		fail(NeverGuesses, "though every attempt was refused for certain")
	case paid == 0 && (before(p.made) && !p.hold || before(p.captured)):
		fail(l.w.missing(), "after its payment was acknowledged")
	case l.mayHaveRepeated(p):
	case moved > price:
		fail(PaidOnce, "within the time in which a retry is safe")
	case moved > 0 && before(p.expired):
		fail(Linearizable, "after its hold was seen to have expired")
	case aside > 0 && p.made != 0 && before(p.made+holdLife+holdGrace) && p.firstSent > time.Duration(l.w.calmSince.Load()) && !l.w.timekeeping.mayEndLate(p.firstSent):
		fail(Expiry, "over a second after its hold ran out")
	case moved == 0 && before(p.made):
		l.noteExpiry(p)
	}
}

func (l *ledger) noteExpiry(p *payment) {
	if p.expired != 0 {
		return
	}
	if age := l.w.now() - p.firstSent; age < holdLife && !l.w.timekeeping.unmeasurable(p.firstSent) {
		l.w.fail(Expiry, "the hold %s is gone after %v of its %v", p.id, age, holdLife)
	}
	p.expired = l.w.now()
	l.w.count("holds that expired", 1)
}

// lookUp asks for the id of some payment that was acknowledged. It must be known for id_retention.
func (l *ledger) lookUp() {
	l.mu.Lock()
	made := slices.DeleteFunc(slices.Clone(l.payments), func(p *payment) bool { return p.made == 0 })
	l.mu.Unlock()
	if len(made) == 0 {
		return
	}
	p := oneOf(l.auditor.dice, made...)
	if record, err := l.auditor.call("LOOKUP", p.id); err != nil || record != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.mayBeForgotten(p, l.w.uptime()) {
		l.w.fail(PaidOnce, "the id %s, first sent at %.3f s, is forgotten after %.1f s of service", p.id, p.firstSent.Seconds(), (l.w.uptime() - p.firstUptime).Seconds())
	}
	l.w.count("ids seen to be forgotten", 1)
}

// missing names the promise that is broken when a read lacks a write. While faults go on, the read may be merely stale.
func (w *world) missing() string {
	if w.auditing {
		return Durable
	}
	return Linearizable
}

// lastAudit runs once the clients have stopped. All must still be there, and every hold must run out.
func (w *world) lastAudit() {
	w.auditing = true
	var held int64
	var answered bool
	w.await(recoverWithin, func() bool {
		held, answered = w.ledger.audit()
		return answered && held == 0
	})
	if !answered {
		w.failWithStatus(Durable, "the accounts cannot be read")
	} else if held > 0 {
		w.failWithStatus(Expiry, "%d are still set aside, %v after the last hold was made for %v", held, recoverWithin, holdLife)
	}
	patience := recoverWithin
	if w.keepFiles { // most of the clients' gateways may have been retired
		patience *= 5
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if !w.notes.readAll(ctx) {
		w.failWithStatus(Durable, "the keys cannot be read")
	}
}
