package main

import (
	"fmt"
	"slices"
	"strings"
)

// The bank workload is the bulk of the load: pipelined transfers among a few poor accounts. It repeats ids through
// another gateway, both at once and long after, and the audit rebuilds every balance from the ids' states.

const (
	bankAccounts = 24
	bankOpening  = 500
)

func bankBalances() command {
	c := command{"BALANCE"}
	for i := range bankAccounts {
		c = append(c, fmt.Sprint("bank:", i))
	}
	return c
}

func bankSetup() (setup []command) {
	for _, name := range bankBalances()[1:] {
		setup = append(setup, cmd("OPEN %s %d", name, bankOpening))
	}
	return setup
}

func teller(c, elsewhere *client) func() {
	var sent []command
	return func() {
		var fresh, repeats []op
		for range 20 {
			transfer := cmd("TRANSFER bank:%s:%d", c.name, len(sent))
			for range 1 + c.IntN(3) {
				from := c.IntN(bankAccounts)
				to := (from + 1 + c.IntN(bankAccounts-1)) % bankAccounts
				transfer = append(transfer, cmd("bank:%d bank:%d %d", from, to, 1+c.IntN(150))...)
			}
			sent = append(sent, transfer)
			fresh = append(fresh, single("bank", "", transfer))
		}
		repeats = append(repeats, fresh[0], single("bank", "", pick(c.Rand, sent...)), single("bank", "", bankBalances()))
		done := make(chan struct{})
		go func() { elsewhere.pipeline(repeats...); close(done) }()
		c.pipeline(fresh...)
		<-done
		c.rest(100)
	}
}

// ballast overwrites large values, so that a small log is trimmed and a site that was away needs a copy.
func ballast(c *client) func() {
	value := strings.Repeat("b", 32<<10)
	return func() {
		c.do(single("", "", command{"SET", fmt.Sprint("ballast:", c.IntN(200)), value}))
		c.rest(50)
	}
}

func auditBank(g string, ops []op) (reads []op) {
	seen := map[string]bool{}
	for _, o := range ops {
		if c := o.Commands[0]; c[0] == "TRANSFER" && !seen[c[1]] {
			seen[c[1]] = true
			reads = append(reads, single(g, audit, command{"LOOKUP", c[1]}))
		}
	}
	return append(reads, single(g, audit, bankBalances()))
}

func judgeBank(v *verdict, _ *history, _ string, ops []op) {
	attempts, moved := map[string][]op{}, map[string]int64{}
	for _, o := range ops {
		switch c := o.Commands[0]; {
		case c[0] == "TRANSFER":
			attempts[c[1]] = append(attempts[c[1]], o)
		case c[0] == "LOOKUP":
			judgeID(v, attempts[c[1]], o.Reply.state())
			for legs := attempts[c[1]][0].Commands[0][2:]; o.Reply.state() == "posted" && len(legs) > 0; legs = legs[3:] {
				moved[legs[0]] -= atoi(legs[2])
				moved[legs[1]] += atoi(legs[2])
			}
		case o.Reply.definite():
			judgeBalances(v, o, moved)
		}
	}
}

func judgeID(v *verdict, attempts []op, state string) {
	first := slices.IndexFunc(attempts, func(o op) bool { return o.Reply.definite() })
	if first < 0 {
		if !slices.ContainsFunc(attempts, func(o op) bool { return o.Reply.inDoubt() }) {
			v.check(unavailable, state == "", "it is %s: %v", state, attempts[0])
		}
		return
	}
	decided := attempts[first]
	c := decided.Commands[0]
	want := map[bool]string{true: "posted", false: "refused"}[decided.Reply.Kind == ':']
	v.check(conserved, decided.Reply.code() == "NOFUNDS" || decided.Reply.Kind == ':' && decided.Reply.number() >= 0, "%v", decided)
	v.check(durable, state == want, "its state is now %q: %v", state, decided)
	for _, o := range attempts[first+1:] {
		if o.Reply.definite() {
			v.check(decidedOnce, outcome(c, o.Reply) == outcome(c, decided.Reply), "%v, but %v", decided, o)
		}
	}
}

func judgeBalances(v *verdict, o op, moved map[string]int64) {
	total, sound := int64(0), len(o.Reply.Items) == bankAccounts
	for i, pair := range o.Reply.Items {
		if sound = sound && len(pair.Items) == 2 && pair.Items[0].number() >= 0; !sound {
			break
		}
		name, has := o.Commands[0][i+1], pair.Items[0].number()
		total += has
		if o.Role == audit {
			v.check(once, has == bankOpening+moved[name], "%s has %d, but its posted transfers leave %d", name, has, bankOpening+moved[name])
		}
	}
	v.check(conserved, sound && total == bankAccounts*bankOpening, "the total is %d: %v", total, o)
}
