package main

import (
	"regexp"
	"slices"
	"strings"
)

// ledgerLies are the ways in which the selftest doctors the record of the story ledger-selftest.
func ledgerLies(r *Record) []lie {
	// find gives an op from the middle of those of a command whose reply has a text.
	// ACCOUNT AT counts as a command of its own, since another rule judges it.
	nameOf := func(o *Op) string {
		if asksOfThePast(o) {
			return "ACCOUNT AT"
		}
		return o.name()
	}
	find := func(name, text string) *Op {
		all := slices.DeleteFunc(slices.Clone(r.Ops), func(o *Op) bool {
			return nameOf(o) != name || len(o.Raw) == 0 || !strings.Contains(o.Raw[0], text) || o.Raw[0][0] == '-' && text[0] != '-'
		})
		return all[len(all)/2]
	}
	// alter changes the last digit of the first value of a field in a reply.
	alter := func(o *Op, field string) {
		end := regexp.MustCompile(`\n` + field + `\r\n\$\d+\r\n[-\d]+`).FindStringIndex(o.Raw[0])[1]
		o.Raw = cmd(o.Raw[0][:end-1] + string(o.Raw[0][end-1]^1) + o.Raw[0][end:])
	}
	answerAll := func(o *Op, raw []string) {
		for _, x := range r.Ops {
			if slices.Equal(x.Cmds[0], o.Cmds[0]) {
				x.Raw = raw
			}
		}
	}
	delay := func(o *Op) { o.Call, o.Ret = o.Call+2*sec, o.Ret+2*sec }
	return []lie{
		{"feed", "a posting is taken back", func() { alter(find("XREAD", "\namount"), "amount") }},
		{"feed", "a reader skips postings", func() { o := find("XREAD", "kind"); o.Cmds = [][]string{w("XREAD COUNT 500 STREAMS postings 0")} }},
		{"feed", "the end of the feed is stale", func() { delay(find("XREVRANGE", "kind")) }},
		{"feed", "a refused command is in the feed", func() { answerAll(find("POST", "cursor"), cmd("-NOFUNDS\r\n")) }},
		{"feed", "an acknowledged command is not in the feed", func() { answerAll(find("POST", "-BLOCKED"), find("POST", "cursor").Raw) }},
		{"replay", "a posting has a wrong balance", func() { alter(find("XRANGE", "from_held"), "from_held") }},
		{"statement", "a statement has a wrong amount", func() { alter(find("STATEMENT", "\namount"), "amount") }},
		{"statement", "a statement is empty", func() { find("STATEMENT", "kind").Raw = cmd("*0\r\n") }},
		{"statement", "an account has a wrong past balance", func() { alter(find("ACCOUNT AT", "available"), "held") }},
		{"rules", "a receipt has a wrong balance", func() { alter(find("POST", "cursor"), "balance") }},
		{"rules", "a receipt hides that it is a repeat", func() { alter(find("POST", "replayed\r\n$1\r\n1"), "replayed") }},
		{"rules", "a refusal has the wrong code", func() { answerAll(find("POST", "-WRONGASSET"), cmd("-NOFUNDS\r\n")) }},
		{"rules", "a refund is counted wrongly", func() { alter(find("LOOKUP", "refunded"), "refunded") }},
		{"rules", "an account has a wrong balance", func() { alter(find("ACCOUNT", "available"), "held") }},
		{"rules", "a payment moves another amount than it asked for", func() {
			o := find("TRANSFER", ":")
			other := slices.Clone(o.Cmds[0])
			other[4] += "0"
			for sent := o.Cmds[0]; ; {
				i := slices.IndexFunc(r.Ops, func(x *Op) bool { return slices.Equal(x.Cmds[0], sent) })
				if i < 0 {
					return
				}
				r.Ops[i].Cmds = [][]string{other}
			}
		}},
	}
}
