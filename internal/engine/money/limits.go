package money

import (
	"math"
	"time"

	"holdout/internal/posting"
)

// The sums belong to the day on which they last changed, and nothing resets them at midnight. Whoever reads them compares
// that day with the present one. The day before counts as that day too, so a clock that is corrected across midnight, or
// a new leader whose clock is a little behind, grants no second allowance. Any other day begins anew, so
// a clock that was years ahead cannot keep an account from spending until then. journal/spending-limits.md has the reasons.
//
// Each function takes the time of day, in Unix milliseconds.

const (
	millisPerQuarterHour = 15 * 60 * 1000
	millisPerDay         = 96 * millisPerQuarterHour
)

func dayAt(now int64, zone posting.Zone) posting.Day {
	return posting.Day((max(now, 0) + int64(zone)*millisPerQuarterHour + int64(posting.EpochDay)*millisPerDay) / millisPerDay)
}

func inOneMonth(a, b posting.Day) bool {
	firstOfMonth := func(d posting.Day) posting.Day {
		return d - posting.Day(time.UnixMilli((int64(d)-int64(posting.EpochDay))*millisPerDay).UTC().Day()-1)
	}
	return a == b || firstOfMonth(a) == firstOfMonth(b)
}

// Sums gives what has been spent on the present day and in its month, and that day. It is for limits that keep sums.
func Sums(l *posting.Limits, now int64) (onDay, inMonth int64, day posting.Day) {
	switch today := dayAt(now, l.Zone); {
	case today == l.Day || today == l.Day-1:
		return l.SpentDay, l.SpentMonth, l.Day
	case inOneMonth(today, l.Day):
		return 0, l.SpentMonth, today
	default:
		return 0, 0, today
	}
}

// Allowance is the largest debit that an account's limits allow.
func Allowance(l *posting.Limits, now int64) int64 {
	if !l.KeepsSums() {
		return math.MaxInt64
	}
	onDay, inMonth, _ := Sums(l, now)
	return min(roomUnder(l.Daily, onDay), roomUnder(l.Monthly, inMonth))
}

// Headroom is the largest credit that an account's ceiling allows.
func Headroom(a *Account) int64 { return roomUnder(a.Limits.Ceiling, a.Available+a.Held) }

func roomUnder(limit posting.Limit, used int64) int64 {
	if limit == 0 {
		return math.MaxInt64
	}
	return roomBetween(used, limit.Amount())
}

// Spend counts a debit, whether or not the limits allow it.
func Spend(l *posting.Limits, now, amount int64) {
	if l.KeepsSums() && amount > 0 {
		onDay, inMonth, day := Sums(l, now)
		l.SpentDay, l.SpentMonth, l.Day = onDay+min(amount, math.MaxInt64-onDay), inMonth+min(amount, math.MaxInt64-inMonth), day
	}
}

// CountedOn gives the day on which an account's sums counted a hold, or zero if they never did. The hold has the number of its first
// posting, and the day of the sums that were kept then. Those may have been dropped since, and others begun.
func CountedOn(l *posting.Limits, number uint64, day posting.Day) posting.Day {
	if number < l.Since {
		return 0
	}
	return day
}

// GiveBack takes released money off the sums that have its hold. That was counted on some day, or never if that is zero.
func GiveBack(l *posting.Limits, now int64, countedOn posting.Day, amount int64) {
	if !l.KeepsSums() || countedOn == 0 {
		return
	}
	onDay, inMonth, day := Sums(l, now)
	var offDay, offMonth int64
	if countedOn == day {
		offDay = min(amount, onDay)
	}
	if inOneMonth(countedOn, day) {
		offMonth = min(amount, inMonth)
	}
	if offDay > 0 || offMonth > 0 {
		l.SpentDay, l.SpentMonth, l.Day = onDay-offDay, inMonth-offMonth, day
	}
}

// StartOrDropSums is for limits that have just been set or removed. Sums that were kept, and still are, stay as they are.
func StartOrDropSums(l *posting.Limits, now int64) {
	if !l.KeepsSums() {
		l.SpentDay, l.SpentMonth, l.Since, l.Day = 0, 0, 0, 0
	} else if l.Day == 0 {
		l.Day = dayAt(now, l.Zone)
	}
}
