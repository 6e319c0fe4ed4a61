// Package money holds the rules for moving money, as functions on typed values.
// Every command and script goes through them. They know nothing of records, ids or replies.
//
// Invariant: an account's held is not negative, and its available, its held and their sum each fit an int64.
// A credit is judged against that sum, not against available alone. So there is always room
// to return a hold, and a release or an expiry cannot fail.
package money

import (
	"fmt"
	"math"

	"holdout/internal/posting"
)

// Account is an account's name, balances and terms, as they also stand in a posting.
type Account = posting.Side

// Refusal is a reason not to run a command. Of several, the client is told the lowest.
type Refusal uint8

// The refusals. All but Overflow and MakesMoney spend the command's id.
const (
	Accepted Refusal = iota
	NoAccount
	WrongAsset
	NoHold
	Settled
	NoOriginal
	Blocked
	Exceeds
	NoFunds
	Limit
	Ceiling
	NotEmpty
	Overflow
	MakesMoney // and the user may not
)

// Verdict is a refusal and its place among a command's accounts: 0 for the first leg's payer, 1 for its payee, and so on.
type Verdict struct {
	Refusal Refusal
	Place   int64
}

// Refused reports whether there is a refusal.
func (v Verdict) Refused() bool { return v.Refusal != Accepted }

// Or gives the verdict that the client should be told, which is v if neither outranks the other.
func (v Verdict) Or(other Verdict) Verdict {
	if !v.Refused() || other.Refused() && other.Refusal < v.Refusal {
		return other
	}
	return v
}

// Leg describes a movement between two accounts, as far as their terms are concerned.
type Leg struct {
	Place  int64 // of its payer: see Verdict
	Held   bool  // all of it is drawn on a hold that was granted, so it is no new debit
	Zero   bool  // its amount is named as 0, so it is no debit either
	Forced bool
}

// Admit checks a leg against the assets and states of its accounts. Their balances do not matter here.
func Admit(leg Leg, from, to *posting.Terms) Verdict {
	barred := func(t *posting.Terms, lowest posting.State) bool {
		return t.State == posting.StateClosed || t.State >= lowest && !leg.Forced
	}
	switch {
	case from.Asset != to.Asset:
		return Verdict{WrongAsset, leg.Place + 1}
	case barred(from, posting.StateFrozen) || !leg.Held && !leg.Zero && barred(from, posting.StateNoDebit):
		return Verdict{Blocked, leg.Place}
	case barred(to, posting.StateFrozen):
		return Verdict{Blocked, leg.Place + 1}
	}
	return Verdict{}
}

// Loosens reports whether new terms and limits allow anything that the old ones forbade. Another zone may begin a new day, so it counts.
func Loosens(old, next *Account) bool {
	was, is := &old.Limits, &next.Limits
	raised := func(was, is posting.Limit) bool { return was != 0 && (is == 0 || is > was) }
	return next.Terms.State < old.Terms.State || !old.Terms.Unlimited && (next.Terms.Unlimited || next.Terms.Floor < old.Terms.Floor) ||
		raised(was.Daily, is.Daily) || raised(was.Monthly, is.Monthly) || raised(was.Ceiling, is.Ceiling) || is.Zone != was.Zone
}

// Affords reports whether a debit leaves at least the floor available. A debit of zero needs no funds.
func Affords(t *posting.Terms, available, amount int64) bool {
	return amount == 0 || t.Unlimited || available >= t.Floor && uint64(available-t.Floor) >= uint64(amount)
}

// Spendable is the largest debit that Affords.
func Spendable(a *Account) int64 {
	if a.Terms.Unlimited {
		return math.MaxInt64
	}
	return roomBetween(a.Terms.Floor, a.Available)
}

// roomBetween is high less low, but no less than zero and no more than the largest amount.
func roomBetween(low, high int64) int64 {
	if high <= low {
		return 0
	}
	return int64(min(uint64(high-low), math.MaxInt64))
}

// All is the amount of a leg that says ALL.
func All(a *Account) int64 {
	keep := max(a.Terms.Floor, 0)
	return max(a.Available, keep) - keep
}

// Apply changes the balances in a posting from those before it to those after it. It reports
// false on an overflow, and the balances must then be discarded. Whether the payer can afford it is not checked.
func Apply(p *posting.Posting) bool {
	from, to := &p.From.Balances, &p.To.Balances
	switch p.Kind {
	case posting.Open:
		*to = posting.Balances{Available: p.Amount}
	case posting.Transfer:
		return debit(from, p.Amount) && credit(to, p.Amount)
	case posting.Hold:
		from.Held += p.Amount
		return from.Held >= 0 && debit(from, p.Amount)
	case posting.Capture:
		draw(&p.From, p.Amount)
		return credit(to, p.Amount)
	case posting.Release, posting.Expire:
		draw(&p.From, p.Amount)
		from.Available += p.Amount
	}
	return true
}

// Undo reverses Apply: it gives a posting's accounts the balances that they had before it. An Open had none before.
func Undo(p *posting.Posting) {
	from, to := &p.From.Balances, &p.To.Balances
	switch p.Kind {
	case posting.Transfer:
		from.Available, to.Available = from.Available+p.Amount, to.Available-p.Amount
	case posting.Hold:
		from.Available, from.Held = from.Available+p.Amount, from.Held-p.Amount
	case posting.Capture:
		from.Held, to.Available = from.Held+p.Amount, to.Available-p.Amount
	case posting.Release, posting.Expire:
		from.Available, from.Held = from.Available-p.Amount, from.Held+p.Amount
	}
}

func debit(b *posting.Balances, amount int64) bool {
	before := b.Available
	b.Available -= amount
	return b.Available <= before
}

func credit(b *posting.Balances, amount int64) bool {
	sum := b.Available + b.Held
	b.Available += amount
	return sum+amount >= sum
}

func draw(a *Account, amount int64) {
	if a.Held < amount {
		panic(fmt.Sprintf("money: %d is drawn on a hold, but account %q holds %d", amount, a.Name, a.Held))
	}
	a.Held -= amount
}
