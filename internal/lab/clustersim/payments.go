package clustersim

import (
	"context"
	"fmt"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/oracle"
)

const (
	payers      = 2
	paymentPace = 250 * time.Millisecond
	// Each payment has an account of its own, which opens with this much and pays the shop once.
	// So a balance tells how often its payment was made, and a lost partition cannot be written over.
	openingBalance, price = 1000, 10
	holdLife              = 2 * time.Second
	// uptimeSlack covers the grain of world.uptime.
	uptimeSlack = 2 * lookEvery
	never       = time.Duration(1<<63 - 1)
)

// ledger has payers make payments with the safe retry of docs/commands.md, and an auditor read them back.
type ledger struct {
	w       *world // only its trace, its settings, uptime, calmSince and timekeeping
	payers  []*teller
	auditor *teller

	mu       sync.Mutex
	payments []*payment // whose accounts are open
}

// payment is guarded by the ledger's mutex.
type payment struct {
	id   string // and the name of its account
	hold bool   // it is a hold, and is captured or left to expire

	tried       bool          // an attempt may have taken effect
	firstSent   time.Duration // of those attempts
	firstUptime time.Duration
	// lastUptime bounds when the last of them took effect. It is never while one has no outcome.
	lastUptime time.Duration
	vague      bool // one attempt will never have an outcome

	made      time.Duration // when it was first acknowledged; zero until then
	capturing bool
	captured  time.Duration // likewise
	expired   time.Duration // when it was first seen so
}

func newLedger(w *world, dialer func(who string) oracle.Dialer) *ledger {
	l := &ledger{w: w, auditor: w.newTeller(dialer("auditor"))}
	for n := range payers {
		l.payers = append(l.payers, w.newTeller(dialer(fmt.Sprint("payer", n))))
	}
	return l
}

func (l *ledger) run(ctx context.Context) {
	if _, ok := l.auditor.persist(ctx, "OPEN", "shop", 0); !ok {
		return
	}
	var clients sync.WaitGroup
	for n, payer := range l.payers {
		clients.Go(func() { l.pay(ctx, n, payer) })
	}
	for clock.Sleep(ctx, auditPace) {
		l.audit()
		l.lookUp()
	}
	clients.Wait()
}

func (l *ledger) pay(ctx context.Context, payer int, t *teller) {
	var own []*payment
	for clock.Sleep(ctx, paymentPace) {
		if len(own) > 0 && t.dice.IntN(4) == 0 { // as if the reply had been lost
			l.send(ctx, t, own[len(own)-1-t.dice.IntN(min(len(own), 20))])
			continue
		}
		p := &payment{id: fmt.Sprint("p", payer, "-", len(own)), hold: t.dice.IntN(4) == 0}
		if _, ok := t.persist(ctx, "OPEN", p.id, openingBalance); !ok {
			return
		}
		l.mu.Lock()
		own, l.payments = append(own, p), append(l.payments, p)
		l.mu.Unlock()
		if l.send(ctx, t, p) && p.hold && t.dice.IntN(2) == 0 {
			l.capture(t, p)
		}
	}
}

// send tries a payment until it has an outcome, or a retry is no longer safe.
func (l *ledger) send(ctx context.Context, t *teller, p *payment) (answered bool) {
	command := []any{"TRANSFER", p.id, p.id, "shop", price}
	if p.hold {
		command = []any{"HOLD", p.id, p.id, "shop", price, "EX", int(holdLife.Seconds())}
	}
	for ; ctx.Err() == nil; clock.Sleep(ctx, retryPause) {
		l.mu.Lock()
		before := *p
		if p.tried && l.mayBeForgotten(p, l.w.uptime()+time.Second) {
			l.mu.Unlock()
			return false
		}
		if p.lastUptime = never; !p.tried {
			p.tried, p.firstSent, p.firstUptime = true, l.w.now(), l.w.uptime()
		}
		l.mu.Unlock()

		reply, err := t.call(command...)
		l.mu.Lock()
		switch {
		case err == nil:
			l.takeOutcome(p, reply, before.tried)
		case oracle.NoEffect(err):
			p.tried, p.lastUptime = before.tried, before.lastUptime
		default:
			p.vague = true
		}
		if l.mu.Unlock(); err == nil {
			return true
		}
	}
	return false
}

func (l *ledger) takeOutcome(p *payment, reply any, repeated bool) {
	if !p.vague {
		p.lastUptime = l.w.uptime()
	}
	if reply != int64(openingBalance-price) && !l.mayHaveRepeated(p) {
		check := Durable
		if balance, _ := reply.(int64); balance > 0 && balance < openingBalance-price {
			check = PaidOnce
		}
		l.w.fail(check, "%s is answered %v, and not %d; it was first sent at %.3f s, %.1f s of service ago",
			p.id, reply, openingBalance-price, p.firstSent.Seconds(), (l.w.uptime() - p.firstUptime).Seconds())
	}
	if p.made == 0 {
		p.made = l.w.now()
		l.w.count("payments", 1)
	}
	l.w.countIf("payments sent again", repeated)
	l.w.countIf("payments sent again, safe only since outages do not count", repeated && l.w.now()-p.firstSent > l.w.settings.IDRetention)
}

func (l *ledger) capture(t *teller, p *payment) {
	l.mu.Lock()
	p.capturing = true
	l.mu.Unlock()
	reply, err := t.call("CAPTURE", p.id)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case err != nil:
		p.capturing = !oracle.NoEffect(err)
	case reply == int64(price):
		p.captured = l.w.now()
	case reply == "SETTLED":
		l.noteExpiry(p)
	case !l.mayBeForgotten(p, l.w.uptime()):
		l.w.fail(Durable, "the capture of %s is answered %v", p.id, reply)
	}
}

// mayBeForgotten reports whether a payment's id may rightly be unknown, once the cluster has been writable for so long.
func (l *ledger) mayBeForgotten(p *payment, uptime time.Duration) bool {
	return uptime-p.firstUptime+uptimeSlack >= l.w.settings.IDRetention
}

// mayHaveRepeated reports whether an attempt may have taken effect after id_retention, and so as a new payment.
func (l *ledger) mayHaveRepeated(p *payment) bool {
	return p.tried && l.mayBeForgotten(p, min(p.lastUptime, l.w.uptime()))
}
