package engine

import (
	"fmt"
	"time"

	"holdout/internal/format"
)

var (
	replyNoHold       = Error("NOHOLD the id is not a hold that was granted")
	replyAboveTheHold = Error("ERR the amount is above that of the hold")
)

func replySettled(s state) Reply { return Error("SETTLED the hold is already " + stateNames[s]) }

// SetHoldClock tells the clock by which holds begin and end, which is lag behind the log's time.
// Their deadlines and due times are on that clock, so each is delayed only by the lag that is added while it is open.
// A hold runs out a margin after its deadline. Before format.Third no entry can carry a lag.
func (x *Executor) SetHoldClock(lag, margin time.Duration) {
	if x.holdMargin = margin; x.format >= format.Third {
		x.holdLag = max(x.holdLag, lag)
	}
}

func (m *machine) holdTime() Time { return m.now - Time(m.holdLag) }

// ranOut reports whether an id is an open hold that must now expire. Nothing else decides that.
func (m *machine) ranOut(d decision) bool {
	return d.state == stateHeld && !m.expiryPaused && d.deadline.passed(m.holdTime()-Time(m.holdMargin))
}

// hold sets the amount aside. The payee must exist, but is not touched before a capture.
func (m *machine) hold(o operation, arguments fingerprint) Reply {
	id := o.keys.bytes()
	accounts := o.keys
	from, to := o.keys.bytes(), o.keys.bytes()
	amount, ms := o.numbers.number(), o.numbers.number()
	d := decision{arguments: arguments}
	if first := m.decision(id); first.state == stateVoided {
		return replySettled(first.state)
	} else if first.state != stateUnknown {
		return first.repeat(d.arguments, accounts)
	}
	if ms != 0 {
		var ok bool
		if d.deadline, ok = deadlineAfter(m.holdTime(), ms); !ok {
			return invalidExpiry("hold")
		}
	}
	switch payer := m.account(from); {
	case !payer.exists:
		d.state = stateNoAccount
	case m.read(to) == nil:
		d.state, d.result = stateNoAccount, 1
	case !m.canPay(payer, amount):
		d.state = stateNoFunds
	case !payer.reserve(amount):
		return replyMoneyOverflow
	default:
		m.putAccount(from, payer)
		d.state, d.result, d.amount, d.from, d.to = stateHeld, payer.available, amount, from, to
	}
	m.decide(id, d)
	return d.outcome(accounts)
}

// currentHold reads an id, first expiring it if it is a hold that has run out
// and that no sweep has reached. So a late capture never succeeds.
func (m *machine) currentHold(id []byte) decision {
	d := m.decision(id)
	if m.ranOut(d) {
		return m.settle(id, d, stateExpired)
	}
	return d
}

// settle ends an open hold, and returns to the payer what was not captured.
func (m *machine) settle(id []byte, d decision, as state) decision {
	payer := m.account(d.from)
	if payer.held < d.amount {
		panic(fmt.Sprintf("engine: hold %q is for %d, but account %q holds %d", id, d.amount, d.from, payer.held))
	}
	payer.held -= d.amount
	payer.available += d.amount - d.captured
	m.putAccount(d.from, payer)
	d.state = as
	m.decide(id, d)
	return d
}

// capture takes amount, or the whole hold if that is zero.
func (m *machine) capture(id []byte, amount int64) Reply {
	d := m.currentHold(id)
	if amount == 0 {
		amount = d.amount
	}
	switch {
	case d.state == stateCaptured && d.captured == amount:
		return Integer(amount)
	case d.state != stateHeld:
		return notOpen(d.state)
	case amount > d.amount:
		return replyAboveTheHold
	}
	payee := m.account(d.to)
	if !payee.credit(amount) {
		return replyMoneyOverflow
	}
	m.putAccount(d.to, payee)
	d.captured = amount
	m.settle(id, d, stateCaptured)
	return Integer(amount)
}

// release of an unknown id records it, so that its HOLD, if only late, sets nothing aside.
func (m *machine) release(id []byte) Reply {
	d := m.currentHold(id)
	switch d.state {
	case stateUnknown:
		m.decide(id, decision{state: stateVoided})
	case stateHeld:
		m.settle(id, d, stateReleased)
	case stateReleased, stateVoided: // a repeat
	default:
		return notOpen(d.state)
	}
	return Integer(d.amount)
}

// notOpen refuses to settle an id that is not an open hold.
func notOpen(s state) Reply {
	if s.granted() || s == stateVoided {
		return replySettled(s)
	}
	return replyNoHold
}
