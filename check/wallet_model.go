package main

import (
	"maps"
	"slices"
)

// This file says what the ledger's commands mean. It was written from their description alone, and not from the engine.
// It leaves out overflows, which the load never comes near.

// refusalOrder is the order in which refusals outrank each other.
var refusalOrder = w("NOACCOUNT WRONGASSET NOHOLD SETTLED NOORIGINAL BLOCKED EXCEEDS NOFUNDS NOTEMPTY ERR")

type walletAccount struct {
	available, held int64
	floor           string // a number, or "none"
	asset, state    string
}

type accountPair struct{ from, to string }

// A walletID is what is remembered of a command that succeeded. A refused one is no hold and no original, like one that is unknown.
type walletID struct {
	answer map[string]string // which a repeat gets too
	lookup map[string]string // the fields of LOOKUP that never change
	state  string

	isHold, expires bool
	hold            accountPair
	left, drawn     int64
	endedBy         string // the verb that ended a hold
	endAmount       int64

	first          accountPair
	paid, refunded map[accountPair]int64 // paid is nil unless it is an original
}

type wallet struct {
	accounts map[string]walletAccount
	ids      map[string]walletID
}

// A draft is one command's work on a wallet, which does not change until the draft is committed.
type draft struct {
	wallet   // only what has changed
	base     *wallet
	shared   map[string]string // the fields that all its postings have
	postings []map[string]string
	refusals []string
	answer   map[string]string // a receipt's fields, or an integer under ""
}

func newWallet() wallet { return wallet{map[string]walletAccount{}, map[string]walletID{}} }

func (d *draft) commit() {
	maps.Copy(d.base.accounts, d.accounts)
	maps.Copy(d.base.ids, d.ids)
}

func (d *draft) account(name string) walletAccount {
	if a, changed := d.accounts[name]; changed {
		return a
	}
	return d.base.accounts[name]
}

func (d *draft) refuseIf(condition bool, code string) {
	if condition {
		d.refusals = append(d.refusals, code)
	}
}

// refusal is the one that the client gets, or "".
func (d *draft) refusal() string {
	for _, code := range refusalOrder {
		if slices.Contains(d.refusals, code) {
			return code
		}
	}
	return ""
}

// options reads the keywords of a command up to LEGS, and returns what follows that.
func options(words []string) (named map[string]string, legs []string) {
	named = map[string]string{}
	for i := 0; i < len(words); i++ {
		switch word := words[i]; word {
		case "LEGS":
			return named, words[i+1:]
		case "KEEP", "FORCE", "UNLIMITED":
			named[word] = "yes"
		default:
			i++
			named[word] = words[i]
		}
	}
	return named, nil
}

// try works out what a command would do now.
func (wa *wallet) try(c []string) *draft {
	d := &draft{wallet: newWallet(), base: wa, shared: map[string]string{"id": c[1]}}
	switch verb := c[0]; {
	case verb == "OPEN":
		d.open(c)
	case verb == "CAPTURE" || verb == "RELEASE" || verb == "expire":
		d.settle(c)
	case wa.ids[c[1]].answer != nil:
		d.answer = wa.ids[c[1]].answer
	case verb == "TRANSFER":
		d.post(c[1], nil, c[2:])
		d.remember(c[1], map[string]string{"": d.answer["balance"]})
	case verb == "POST":
		named, legs := options(c[2:])
		d.post(c[1], named, legs)
		d.remember(c[1], d.answer)
	case verb == "HOLD":
		d.hold(c)
	case verb == "ADJUST":
		d.adjust(c)
	case verb == "ALTER":
		d.alter(c)
	}
	return d
}

func (d *draft) remember(id string, answer map[string]string) {
	r := d.ids[id]
	if r.answer, d.answer = answer, answer; r.state == "" {
		r.state = "posted"
	}
	d.ids[id] = r
}

// emit adds a posting with the present balances of the sides that are named.
func (d *draft) emit(fields map[string]string, sides ...string) {
	maps.Copy(fields, d.shared)
	for _, side := range sides {
		a := d.account(fields[side])
		fields[side+"_available"], fields[side+"_held"], fields["asset"] = itoa(a.available), itoa(a.held), a.asset
	}
	maps.DeleteFunc(fields, func(_, value string) bool { return value == "" })
	d.postings = append(d.postings, fields)
}

// move makes a posting of one of the kinds that move money.
func (d *draft) move(kind string, p accountPair, amount int64) {
	change := func(name string, available, held int64) {
		a := d.account(name)
		a.available, a.held = a.available+available, a.held+held
		d.accounts[name] = a
	}
	sides := cmd("from")
	for _, e := range effectsOf(kind, amount) {
		if change(map[string]string{"from": p.from, "to": p.to}[e.side], e.available, e.held); e.side == "to" {
			sides = append(sides, "to")
		}
	}
	d.emit(map[string]string{"kind": kind, "from": p.from, "to": p.to, "amount": itoa(amount)}, sides...)
}

// checkEnds holds both accounts of a leg to the rules that do not depend on the payer's funds.
func (d *draft) checkEnds(p accountPair, force bool) {
	payer, payee := d.account(p.from), d.account(p.to)
	d.refuseIf(payer.state == "" || payee.state == "", "NOACCOUNT")
	d.refuseIf(payer.asset != payee.asset, "WRONGASSET")
	for _, a := range []walletAccount{payer, payee} {
		d.refuseIf(a.state == "closed" || a.state == "frozen" && !force, "BLOCKED")
	}
}

// checkDebit is for money that does not come from a hold.
func (d *draft) checkDebit(name string, amount int64) {
	a := d.account(name)
	d.refuseIf(a.state == "nodebit", "BLOCKED")
	d.refuseIf(amount > 0 && a.floor != "none" && a.available-amount < atoi(a.floor), "NOFUNDS")
}

func (d *draft) open(c []string) {
	if d.account(c[1]).state != "" {
		d.answer = map[string]string{"": "0"}
		return
	}
	named, _ := options(c[3:])
	a := walletAccount{available: atoi(c[2]), floor: itoa(atoi(named["FLOOR"])), asset: named["ASSET"], state: "open"}
	if named["UNLIMITED"] != "" {
		a.floor = "none"
	}
	d.accounts[c[1]], d.shared, d.answer = a, nil, map[string]string{"": "1"}
	d.emit(map[string]string{"kind": "open", "to": c[1], "amount": c[2], "floor": a.floor, "state": a.state}, "to")
}

func (d *draft) alter(c []string) {
	named, _ := options(c[3:])
	a := d.account(c[2])
	d.refuseIf(a.state == "", "NOACCOUNT")
	d.refuseIf(named["STATE"] == "closed" && (a.available != 0 || a.held != 0), "NOTEMPTY")
	if floor := named["FLOOR"]; floor != "" {
		a.floor = floor
	}
	if state := named["STATE"]; state != "" {
		a.state = state
	}
	d.accounts[c[2]] = a
	d.emit(map[string]string{"kind": "alter", "to": c[2], "floor": a.floor, "state": a.state}, "to")
	d.remember(c[1], map[string]string{"balance": itoa(a.available)})
}

func firstLeg(p accountPair, amount int64, legs int, memo string) map[string]string {
	return map[string]string{"from": p.from, "to": p.to, "amount": itoa(amount), "legs": itoa(int64(legs)), "memo": memo}
}

func (d *draft) hold(c []string) {
	named, _ := options(c[5:])
	p, amount := accountPair{c[2], c[3]}, atoi(c[4])
	d.shared["memo"] = named["MEMO"]
	d.checkEnds(p, false)
	d.checkDebit(p.from, amount)
	d.move("hold", p, amount)
	d.ids[c[1]] = walletID{
		state: "held", isHold: true, expires: named["EX"] != "", hold: p, first: p, left: amount, lookup: firstLeg(p, amount, 1, named["MEMO"]),
	}
	d.remember(c[1], map[string]string{"": itoa(d.account(p.from).available)})
}

// openHold gives a hold that a POST or an ADJUST names, and refuses the command if it is not open.
func (d *draft) openHold(id string) walletID {
	h := d.base.ids[id]
	d.shared["hold"] = id
	d.refuseIf(!h.isHold, "NOHOLD")
	d.refuseIf(h.state != "held", "SETTLED")
	return h
}

func (d *draft) adjust(c []string) {
	h, amount := d.openHold(c[2]), atoi(c[3])
	if d.refusal() != "" {
		return
	}
	if amount > h.left {
		d.checkEnds(h.hold, false)
		d.checkDebit(h.hold.from, amount-h.left)
	}
	if amount >= h.left {
		d.move("hold", h.hold, amount-h.left)
	} else {
		d.move("release", h.hold, h.left-amount)
	}
	if h.left, h.expires = amount, h.expires || len(c) > 4; amount == 0 {
		h.state, h.endedBy = "released", "ADJUST"
	}
	d.ids[c[2]] = h
	d.remember(c[1], map[string]string{"balance": itoa(d.account(h.hold.from).available), "amount": c[3]})
}

// settle is CAPTURE, RELEASE, or the expiry that the feed shows.
func (d *draft) settle(c []string) {
	verb, h := c[0], d.base.ids[c[1]]
	d.refuseIf(!h.isHold || verb == "expire" && !h.expires, "NOHOLD")
	if h.state != "held" {
		d.refuseIf(h.endedBy != verb, "SETTLED") // the load captures a hold with one amount only
		d.answer = map[string]string{"": itoa(h.endAmount)}
		return
	}
	d.shared["memo"], h.endedBy, h.endAmount = h.lookup["memo"], verb, h.left
	switch verb {
	case "CAPTURE":
		if len(c) > 2 {
			h.endAmount = atoi(c[2])
		}
		d.refuseIf(h.endAmount > h.left, "ERR")
		d.checkEnds(h.hold, false)
		if d.move("capture", h.hold, h.endAmount); h.left > h.endAmount {
			d.move("release", h.hold, h.left-h.endAmount)
		}
		h.state, h.drawn, h.paid = "captured", h.drawn+h.endAmount, map[accountPair]int64{h.hold: h.endAmount}
	case "RELEASE":
		d.move("release", h.hold, h.left)
		h.state = "released"
	default:
		d.move("expire", h.hold, h.left)
		h.state = "expired"
	}
	d.ids[c[1]], d.answer = h, map[string]string{"": itoa(h.endAmount)}
}

func (d *draft) post(id string, named map[string]string, legs []string) {
	force, own := named["FORCE"] != "", walletID{first: accountPair{legs[0], legs[1]}, paid: map[accountPair]int64{}}
	d.shared["memo"] = named["MEMO"]
	var h walletID
	if named["HOLD"] != "" {
		h = d.openHold(named["HOLD"])
		d.refuseIf(h.hold != own.first, "NOHOLD")
	}
	for leg := range slices.Chunk(legs, 3) {
		p, amount := accountPair{leg[0], leg[1]}, atoi(leg[2])
		if payer := d.account(p.from); leg[2] == "ALL" {
			amount = max(0, payer.available-max(0, atoi(payer.floor)))
		}
		if own.lookup == nil {
			own.lookup = firstLeg(p, amount, len(legs)/3, named["MEMO"])
		}
		own.paid[p] += amount
		d.checkEnds(p, force)
		if named["REFUND"] != "" {
			d.refund(named["REFUND"], p, amount)
		}
		if drawn := min(h.left, amount); drawn > 0 && p.from == h.hold.from {
			d.move("capture", p, drawn)
			h.drawn += drawn
			if h.left, amount = h.left-drawn, amount-drawn; amount == 0 {
				continue
			}
		}
		if !force {
			d.checkDebit(p.from, amount)
		}
		d.move("transfer", p, amount)
	}
	if h.isHold {
		if named["KEEP"] == "" && h.left > 0 {
			d.move("release", h.hold, h.left)
			h.left = 0
		}
		if h.left == 0 {
			h.state, h.endedBy = "captured", "POST"
		}
		d.ids[named["HOLD"]] = h
	}
	if named["REFUND"] != "" {
		own.paid = nil
	}
	d.ids[id] = own
	d.answer = map[string]string{"balance": itoa(d.account(own.first.from).available), "amount": own.lookup["amount"]}
}

// refund counts one leg against its original.
func (d *draft) refund(id string, leg accountPair, amount int64) {
	original, changed := d.ids[id]
	if !changed {
		original = d.base.ids[id]
		earlier := original.refunded
		original.refunded = map[accountPair]int64{}
		maps.Copy(original.refunded, earlier)
	}
	reversed := accountPair{leg.to, leg.from}
	paid, isPair := original.paid[reversed]
	original.refunded[reversed] += amount
	d.refuseIf(!isPair, "NOORIGINAL")
	d.refuseIf(original.refunded[reversed] > paid, "EXCEEDS")
	d.ids[id], d.shared["refund"] = original, id
}

// read gives fields that the reply to ACCOUNT or LOOKUP must have now. It is nil where the reply must be.
func (wa *wallet) read(c []string) map[string]string {
	if c[0] == "ACCOUNT" {
		a, exists := wa.accounts[c[1]]
		if !exists {
			return nil
		}
		return map[string]string{"available": itoa(a.available), "held": itoa(a.held), "asset": a.asset, "floor": a.floor, "state": a.state}
	}
	r := wa.ids[c[1]] // the load looks up only what it was told had succeeded
	fields := map[string]string{"state": r.state}
	maps.Copy(fields, r.lookup)
	if r.endedBy != "" {
		delete(fields, "amount") // a settled hold's amount has had another meaning since before the ledger
	}
	if r.isHold {
		fields["captured"] = itoa(r.drawn)
	}
	if r.state == "held" {
		fields["held"] = itoa(r.left)
	}
	if r.paid != nil {
		fields["refunded"] = itoa(r.refunded[r.first])
	}
	return fields
}
