package main

import (
	"fmt"
	"time"
)

// The ledger is for judging a state that may rightly lack the latest writes: a backup, or what a forced recovery keeps.
// Its transfers are never refused and never repeated, so the ids that a state has say exactly where it cuts the history.

const ledgerAccounts = 200

func ledgerBalances() command {
	c := command{"BALANCE"}
	for i := range ledgerAccounts {
		c = append(c, fmt.Sprint("ledger:", i))
	}
	return c
}

// startLedger keeps a history of its own, on the story's clock.
func (s *stage) startLedger() *crowd {
	var setup []command
	for _, name := range ledgerBalances()[1:] {
		setup = append(setup, cmd("OPEN %s 0 UNLIMITED", name))
	}
	s.prepare(setup)
	clerks := &crowd{history: &history{began: s.began}, dial: s.dial}
	for _, gateway := range entries {
		clerks.spawn("ledger", gateway, clerk)
		clerks.spawn("ledger", gateway, clerk)
	}
	return clerks
}

func clerk(c *client) func() {
	count := 0
	return func() {
		var ops []op
		for range 4 {
			count++
			from := c.IntN(ledgerAccounts)
			to := (from + 1 + c.IntN(ledgerAccounts-1)) % ledgerAccounts
			ops = append(ops, single("", "", cmd("TRANSFER ledger:%s:%d ledger:%d ledger:%d %d", c.name, count, from, to, 1+c.IntN(1000))))
		}
		c.pipeline(ops...)
		c.rest(20)
	}
}

// A cut is what a cluster now has of the ledger: for each transfer whether it is there, and the balances.
type cut struct {
	transfers []op
	has       []bool
	balances  reply
}

func (s *stage) readCut(transfers []op) cut {
	reads := []op{single("", audit, ledgerBalances())}
	for _, o := range transfers {
		reads = append(reads, single("", audit, command{"LOOKUP", o.Commands[0][1]}))
	}
	c := s.auditor(&history{began: s.began})
	defer c.hangUp()
	must(c.answer(reads))
	found := cut{transfers: transfers, balances: reads[0].Reply}
	for _, o := range reads[1:] {
		found.has = append(found.has, o.Reply.state() == "posted")
	}
	return found
}

// judge demands the state of one instant between from and to, and returns how many acknowledged transfers it lacks.
func (c cut) judge(v *verdict, p promise, from, to time.Duration) (lost int) {
	var newest op
	moved := map[string]int64{}
	for i, o := range c.transfers {
		if leg := o.Commands[0][2:]; c.has[i] {
			moved[leg[0]] -= atoi(leg[2])
			moved[leg[1]] += atoi(leg[2])
			v.check(p, o.Call < to && !o.Reply.refused(), "the state of before %v has %v", to, o)
			if o.Call > newest.Call {
				newest = o
			}
		}
	}
	for i, o := range c.transfers {
		if o.Reply.Kind == ':' && !c.has[i] {
			lost++
			v.check(p, o.Return >= from, "the state of after %v lacks %v", from, o)
			v.check(p, o.Return >= newest.Call, "it lacks %v, but has the later %v", o, newest)
		}
	}
	v.check(p, len(c.balances.Items) == ledgerAccounts, "the balances are %.100s", c.balances)
	for i, pair := range c.balances.Items {
		name := fmt.Sprint("ledger:", i)
		v.check(p, pair.String() == fmt.Sprintf("[:%d :0]", moved[name]), "%s has %v, but the ids leave %d", name, pair, moved[name])
	}
	return lost
}
