package engine

import (
	"time"

	"holdout/internal/engine/money"
	"holdout/internal/posting"
)

// An account's record says how much it has held, but not until when. So after an outage, and while the sweep
// is behind, a payer may seem to lack money that has long been free. NOFUNDS would spend the id for good.
//
// Invariant: while any hold may be overdue, no command takes effect whose outcome a release could change.
// The whole command is undone, be it a MULTI or a script, and its gateway sends it again.

// ShortestHold is the least lifetime of a hold that expires.
const ShortestHold = time.Second

var replyHoldsOverdue = Error("UNAVAILABLE the payer has money in holds that may have expired, and those are still being released; send it again")

// SetHoldsOverdue tells whether some hold may still be open that should have been released by now.
func (x *Executor) SetHoldsOverdue(maybe bool) { x.holdsOverdue = maybe }

// canPay reports whether a payer has an amount available. Every refusal for lack of funds must be decided here.
func (m *machine) canPay(payer *money.Account, amount int64) bool {
	if money.Affords(&payer.Terms, payer.Available, amount) {
		return true
	}
	if money.Affords(&payer.Terms, payer.Available+payer.Held, amount) && !m.expiryPaused { // or else refuse postpones it
		m.dependOnHolds()
	}
	return false
}

// allOf is the amount of a leg that says ALL. It is final too, so it must not leave out money that has long been free.
func (m *machine) allOf(payer *money.Account) int64 {
	released := *payer
	if released.Available += payer.Held; money.All(&released) != money.All(payer) || m.expiryPaused && m.holdsOverdue {
		m.dependOnHolds()
	}
	m.waitBehind(usesAccount, m.ledger.from.key)
	m.waitBehind(altersAccount, m.ledger.from.key)
	return money.All(payer)
}

// isEmpty reports whether an account may be closed. Every NOTEMPTY must be decided here.
func (m *machine) isEmpty(a *money.Account) bool {
	if a.Balances == (posting.Balances{}) {
		return true
	}
	if a.Available+a.Held == 0 && !m.expiryPaused { // or else refuse postpones it
		m.dependOnHolds()
	}
	return false
}

// dependOnHolds notes that the running command might do something else if some hold were released.
// While expiry is paused any hold may be one that had expired, since a HOLD that is sent again begins a new lifetime.
func (m *machine) dependOnHolds() {
	if m.expiryPaused {
		m.postpone("its amount may change when a hold expires")
	} else {
		m.awaitsSweep = m.holdsOverdue || m.reprieves.ending()
	}
}

// deferForSweep answers a command that was undone for that reason. A gateway of release 1.1.0 sends
// payments outside any chain, where later commands would overtake a deferred one, so those are refused.
// While a partition is disputed, there is no sweep to wait for.
func (m *machine) deferForSweep(c Command) Reply {
	if m.sweepDisputed {
		return replySweepDisputed
	}
	if c.Chain == 0 {
		return replyHoldsOverdue
	}
	return Need{}.Deferral()
}
