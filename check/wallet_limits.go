package main

import (
	"strings"
	"time"
)

// This file says what an account's limits mean. Like the rest of the model, it was written from their description alone.

type limits struct {
	daily, monthly, ceiling, zone string // as ACCOUNT gives them, or empty
	spentDay, spentMonth          int64
	day                           int64 // on which the sums last changed, counted from 1970
	series                        int   // how often sums have begun; a hold comes off only those that were kept when it was granted
}

func (l limits) counts() bool { return l.daily != "" || l.monthly != "" }

func (l limits) withLimits(fields map[string]string) map[string]string {
	fields["daily"], fields["monthly"], fields["ceiling"], fields["zone"] = l.daily, l.monthly, l.ceiling, l.zone
	return fields
}

func (l *limits) setLimits(named map[string]string, now int64) {
	counted := l.counts()
	for option, field := range map[string]*string{"DAILY": &l.daily, "MONTHLY": &l.monthly, "CEILING": &l.ceiling, "ZONE": &l.zone} {
		if value := named[option]; value == "NONE" || value == "+00:00" {
			*field = ""
		} else if value != "" {
			*field = value
		}
	}
	if !counted {
		l.spentDay, l.spentMonth, l.day = 0, 0, l.date(now)
		l.series++
	}
}

func (l limits) date(now int64) int64 {
	offset, _ := time.ParseDuration(strings.Replace(l.zone, ":", "h", 1) + "m")
	return (now + offset.Milliseconds()) / (24 * time.Hour).Milliseconds()
}

func monthOf(day int64) string { return time.Unix(day*24*3600, 0).UTC().Format("2006-01") }

// on gives the sums that count at a moment.
func (l limits) on(now int64) limits {
	today := l.date(now)
	if today == l.day || today == l.day-1 {
		return l
	}
	if monthOf(today) != monthOf(l.day) {
		l.spentMonth = 0
	}
	l.spentDay, l.day = 0, today
	return l
}

// allowance is what the limits let an account spend.
func (l limits) allowance(now int64) int64 {
	l = l.on(now)
	return min(leftOf(l.daily, l.spentDay), leftOf(l.monthly, l.spentMonth))
}

// room is what the ceiling lets an account receive.
func (a walletAccount) room() int64 { return leftOf(a.ceiling, a.available+a.held) }

func leftOf(limit string, used int64) int64 {
	if limit == "" {
		return forever
	}
	return max(0, atoi(limit)-used)
}

func (d *draft) checkCredit(name string, amount int64) {
	d.refuseIf(amount > d.account(name).room(), "CEILING")
}

// spend counts a debit in the payer's sums.
func (d *draft) spend(name string, amount int64, checked bool) {
	a := d.account(name)
	if !a.counts() || amount == 0 {
		return
	}
	d.refuseIf(checked && amount > a.allowance(d.base.now), "LIMIT")
	a.limits = a.on(d.base.now)
	a.spentDay, a.spentMonth = a.spentDay+amount, a.spentMonth+amount
	d.accounts[name] = a
}

// giveBack makes a release or an expiry, which comes off the sums in which its hold was counted.
func (d *draft) giveBack(kind string, h walletID, amount int64) {
	a := d.account(h.hold.from)
	before := a.on(d.base.now)
	after := before
	if h.day == after.day {
		after.spentDay = max(0, after.spentDay-amount)
	}
	if monthOf(h.day) == monthOf(after.day) {
		after.spentMonth = max(0, after.spentMonth-amount)
	}
	if h.counted && h.series == a.series && after != before {
		a.limits = after
		d.accounts[h.hold.from] = a
	}
	d.move(kind, h.hold, amount)
}
