package oracle

import (
	"slices"
	"strconv"
)

// This file draws the commands that the ledger's clients send. books.go says what each must answer.

var ledgerParts = []part{
	{ledgerHistory, func(r *round, _ bool) operation { return r.readBooks() }},
	{ledgerHistory, (*round).keepBooks},
}

// order is what an id of the ledger's history stands for, whichever client sends it.
type order struct {
	id          int
	name        string // of the id
	verb        string // HOLD, POST, ADJUST or ALTER
	legs        []leg  // all from one payer, which is also the account of an ALTER
	option      string // of a POST: HOLD, REFUND or none
	other       int    // the id of the hold or the original
	keep, force bool
	floor       int    // of an ALTER
	state       string // likewise
}

type leg struct{ from, to, amount int }

// all stands for the amount ALL.
const all = -1

func (r *round) book(n int) string    { return r.prefix + "book" + strconv.Itoa(n) }
func (r *round) orderID(n int) string { return r.prefix + "order" + strconv.Itoa(n) }

func (r *round) oneIn(n int) bool { return r.dice.IntN(n) == 0 }

func (r *round) keepBooks(first bool) operation {
	if first {
		return r.openBooks()
	}
	if len(r.orders) == 0 || !r.oneIn(3) {
		r.orders = append(r.orders, r.newOrder())
		return r.send(r.orders[len(r.orders)-1])
	}
	o := r.recentOrder()
	switch {
	case o.verb != "HOLD" || r.oneIn(4):
		return r.send(o)
	case r.oneIn(3):
		return write(func(b *books) any { return o.settle(b, released) }, command{"RELEASE", o.name})
	}
	return write(func(b *books) any { return o.settle(b, captured) }, command{"CAPTURE", o.name})
}

func (r *round) recentOrder() order {
	return r.orders[len(r.orders)-1-r.dice.IntN(min(len(r.orders), recentIDs))]
}

func (r *round) openBooks() operation {
	commands := []command{{"MULTI"}}
	for a := range bookAccounts {
		commands = append(commands, command{"OPEN", r.book(a), roundBalance, "ASSET", assetOf(a), "STRICT"})
	}
	return write(func(b *books) any {
		if b.opened {
			return make([]int, bookAccounts)
		}
		b.opened = true
		for a := range b.accounts {
			b.accounts[a] = bookAccount{available: roundBalance, state: "open", newest: bookPosting{kind: "open", amount: roundBalance}}
		}
		return slices.Repeat([]int{1}, bookAccounts)
	}, append(commands, command{"EXEC"})...)
}

func (r *round) newOrder() order {
	accounts := r.dice.Perm(roundAccounts)
	first := leg{accounts[0], accounts[1], 1 + r.dice.IntN(roundMaxAmount)}
	if r.oneIn(20) {
		first.to = foreignAccount
	}
	o := order{id: len(r.orders), name: r.orderID(len(r.orders)), verb: "POST"}
	var earlier order
	if len(r.orders) > 0 {
		earlier = r.recentOrder()
	}
	switch o.other = earlier.id; {
	case earlier.verb == "HOLD" && r.oneIn(3):
		o.verb, first = "ADJUST", leg{earlier.legs[0].from, earlier.legs[0].to, first.amount / 20 * 20}
	case earlier.verb == "HOLD" && r.oneIn(2):
		o.option, o.keep, first.from, first.to = "HOLD", r.oneIn(2), earlier.legs[0].from, earlier.legs[0].to
	case (earlier.verb == "HOLD" || earlier.verb == "POST") && r.oneIn(3):
		o.option, first = "REFUND", leg{earlier.legs[0].to, earlier.legs[0].from, 1 + first.amount/2}
	case r.oneIn(3):
		o.verb = "HOLD"
	case r.oneIn(2):
		states := []string{"open", "open", "open", "open", "open", "nodebit", "frozen", "closed"}
		o.verb, o.floor, o.state = "ALTER", 20*(r.dice.IntN(4)-2), states[r.dice.IntN(len(states))]
	case r.oneIn(4):
		first.amount = all
	}
	o.legs, o.force = []leg{first}, o.verb == "POST" && r.oneIn(8)
	if o.verb == "POST" && o.option != "REFUND" && r.oneIn(4) {
		third := slices.IndexFunc(accounts, func(a int) bool { return a != first.from && a != first.to })
		o.legs = append(o.legs, leg{first.from, accounts[third], 1 + r.dice.IntN(roundMaxAmount/4)}) // a fee
	}
	return o
}

func (r *round) send(o order) operation {
	cmd, first := command{o.verb, o.name}, o.legs[0]
	switch o.verb {
	case "HOLD":
		cmd = append(cmd, r.book(first.from), r.book(first.to), first.amount)
	case "ADJUST":
		cmd = append(cmd, r.orderID(o.other), first.amount)
	case "ALTER":
		cmd = append(cmd, r.book(first.from), "FLOOR", o.floor, "STATE", o.state)
	case "POST":
		cmd = append(cmd, r.postArguments(o)...)
	}
	op := write(o.decide, cmd)
	op.trim = func(receipt any) any { return fields(receipt, "balance", "amount", "replayed") }
	return op
}

func (r *round) postArguments(o order) (words []any) {
	if o.option != "" {
		words = append(words, o.option, r.orderID(o.other))
	}
	if o.keep {
		words = append(words, "KEEP")
	}
	if o.force {
		words = append(words, "FORCE")
	}
	words = append(words, "LEGS")
	for _, l := range o.legs {
		if words = append(words, r.book(l.from), r.book(l.to), l.amount); l.amount == all {
			words[len(words)-1] = "ALL"
		}
	}
	return words
}

// readBooks asks for an account, or for the newest posting of its statement.
func (r *round) readBooks() operation {
	a := r.dice.IntN(roundAccounts)
	if r.oneIn(2) {
		op := read(func(b *books) any {
			if account := b.accounts[a]; b.opened {
				return []any{account.available, account.held, assetOf(a), account.floor, account.state}
			}
			return nil
		}, command{"ACCOUNT", r.book(a)})
		op.trim = func(account any) any { return fields(account, "available", "held", "asset", "floor", "state") }
		return op
	}
	op := read(func(b *books) any {
		account := b.accounts[a]
		answer := []any{account.newest.kind, account.newest.id, account.available, account.held}
		switch {
		case !b.opened:
			return "NOACCOUNT"
		case account.newest.kind == "alter":
			return answer
		}
		return append(answer, account.newest.amount)
	}, command{"STATEMENT", r.book(a), "COUNT", 1})
	op.trim = func(statement any) any { return newestPosting(statement, r.book(a)) }
	return op
}

// newestPosting picks from a statement of one posting what the model knows of it.
// Like fields, it leaves a reply of any other form as it is, for the model to disagree with.
func newestPosting(statement any, account string) any {
	postings, _ := statement.([]any)
	if len(postings) != 1 {
		return statement
	}
	posting, _ := postings[0].([]any)
	if len(posting) != 2 {
		return statement
	}
	side := "to"
	if shown(fields(posting[1], "from")) == shown([]any{account}) {
		side = "from"
	}
	return fields(posting[1], "kind", "id", side+"_available", side+"_held", "amount")
}

// fields gives the values of those names that a reply of pairs has.
func fields(reply any, names ...string) any {
	pairs, ok := reply.([]any)
	if !ok {
		return reply
	}
	var values []any
	for _, name := range names {
		for n := 0; n+1 < len(pairs); n += 2 {
			if pairs[n] == name {
				values = append(values, pairs[n+1])
			}
		}
	}
	return values
}
