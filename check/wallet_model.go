package main

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// This file says what the ledger's commands mean. It was written from their description alone, and not from the engine.
// It leaves out overflows, which the load never comes near.

// refusalOrder is the order in which refusals outrank each other. Of those that it leaves out, the first one met is given.
var refusalOrder = w("NOACCOUNT WRONGASSET NOHOLD SETTLED NOORIGINAL BLOCKED EXCEEDS")

type walletAccount struct {
	available, held int64
	floor           string // a number, or "none"
	asset, state    string
	limits
}

type accountPair struct{ from, to string }

// A walletID is what is remembered of a command that succeeded. A refused one is no hold and no original, like one that is unknown.
type walletID struct {
	answer map[string]string // which a repeat gets too
	lookup map[string]string // the fields of LOOKUP that never change
	state  string
	cursor string // of its first posting
	old    bool   // it was decided before format 9

	isHold, expires bool
	hold            accountPair
	left, drawn     int64
	endedBy         string // the verb that ended a hold
	endAmount       int64
	counted         bool  // in the payer's sums, when it was granted
	day             int64 // on which it was
	series          int   // of those sums
	paidInAll       int64 // LOOKUP's paid
	refundedInAll   int64

	first          accountPair
	paid, refunded map[accountPair]int64 // paid is nil unless it is an original
	ofHold         string                // the hold whose bound its refunds share
}

type wallet struct {
	accounts map[string]walletAccount
	ids      map[string]walletID
	open     map[string]bool // the ids of the holds that are open
	now      int64           // in Unix milliseconds
	old      bool            // format 9 is not active yet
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

func newWallet() wallet {
	return wallet{accounts: map[string]walletAccount{}, ids: map[string]walletID{}, open: map[string]bool{}}
}

// commit is given the cursor of the draft's first posting.
func (d *draft) commit(cursor string) {
	maps.Copy(d.base.accounts, d.accounts)
	for id, r := range d.ids {
		r.cursor = cmp.Or(r.cursor, cursor)
		if d.base.ids[id], d.base.open[id] = r, true; r.state != "held" {
			delete(d.base.open, id)
		}
	}
}

func (d *draft) id(name string) walletID {
	if r, changed := d.ids[name]; changed {
		return r
	}
	return d.base.ids[name]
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
	return cmp.Or(d.refusals...)
}

// options reads the keywords of a command up to LEGS, and returns what follows that.
func options(words []string) (named map[string]string, legs []string) {
	named = map[string]string{}
	for i := 0; i < len(words); i++ {
		switch word := words[i]; word {
		case "LEGS":
			return named, words[i+1:]
		case "KEEP", "FORCE", "UNLIMITED", "LATE", "DRAWS", "ASC", resent:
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
	if parts := int64(len(d.postings)); parts > 1 && !wa.old {
		for i, p := range d.postings {
			p["part"], p["parts"] = itoa(int64(i+1)), itoa(parts)
		}
	}
	return d
}

func (d *draft) remember(id string, answer map[string]string) {
	r := d.ids[id]
	if r.answer, d.answer = answer, answer; r.state == "" {
		r.state = "posted"
	}
	r.old = d.base.old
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
	d.refuseIf(amount > max(0, a.funds()), "NOFUNDS")
}

func (a walletAccount) funds() int64 {
	if a.floor == "none" {
		return forever
	}
	return a.available - atoi(a.floor)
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
	a.setLimits(named, d.base.now)
	d.accounts[c[1]], d.shared, d.answer = a, nil, map[string]string{"": "1"}
	d.emit(a.withLimits(map[string]string{"kind": "open", "to": c[1], "amount": c[2], "floor": a.floor, "state": a.state}), "to")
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
	a.setLimits(named, d.base.now)
	d.accounts[c[2]], d.shared["memo"] = a, named["MEMO"]
	d.emit(a.withLimits(map[string]string{"kind": "alter", "to": c[2], "floor": a.floor, "state": a.state}), "to")
	d.remember(c[1], map[string]string{"balance": itoa(a.available)})
}

func (d *draft) firstLeg(p accountPair, amount int64, legs int) map[string]string {
	return map[string]string{"from": p.from, "to": p.to, "amount": itoa(amount), "legs": itoa(int64(legs)), "memo": d.shared["memo"], "ref": d.shared["ref"]}
}

func (d *draft) hold(c []string) {
	p, amount, rest, upTo := accountPair{c[2], c[3]}, atoi(c[4]), c[5:], c[4] == "UPTO"
	if payer := d.account(p.from); upTo {
		amount, rest = max(1, min(atoi(c[5]), payer.funds(), payer.allowance(d.base.now), d.account(p.to).room())), c[6:]
	}
	named, _ := options(rest)
	d.shared["memo"], d.shared["ref"] = named["MEMO"], named["REF"]
	d.reserve(p, amount)
	payer := d.account(p.from)
	d.ids[c[1]] = walletID{
		state: "held", isHold: true, expires: named["EX"] != "", hold: p, first: p, left: amount, lookup: d.firstLeg(p, amount, 1),
		counted: payer.counts(), day: payer.day, series: payer.series,
	}
	if d.remember(c[1], map[string]string{"": itoa(payer.available)}); upTo {
		d.remember(c[1], map[string]string{"balance": itoa(payer.available), "amount": itoa(amount)})
	}
}

// reserve is what a HOLD or an ADJUST adds.
func (d *draft) reserve(p accountPair, amount int64) {
	if amount > 0 {
		d.checkEnds(p, false)
		d.checkDebit(p.from, amount)
		d.spend(p.from, amount, true)
		d.checkCredit(p.to, amount)
	}
	d.move("hold", p, amount)
}

// namedHold gives a hold that a POST or an ADJUST names. Unless the command may be late, it is refused if that is not open.
func (d *draft) namedHold(id string, late bool) walletID {
	h := d.base.ids[id]
	d.shared["hold"], d.shared["ref"] = id, cmp.Or(d.shared["ref"], h.lookup["ref"])
	d.refuseIf(!h.isHold, "NOHOLD")
	d.refuseIf(h.state != "held" && !late, "SETTLED")
	return h
}

func (d *draft) adjust(c []string) {
	h, amount := d.namedHold(c[2], false), atoi(c[3])
	if d.refusal() != "" {
		return
	}
	if c[3] == "BY" {
		amount = max(0, h.left+atoi(c[4]))
	}
	if amount >= h.left {
		d.reserve(h.hold, amount-h.left)
	} else {
		d.giveBack("release", h, h.left-amount)
	}
	if h.left, h.expires = amount, h.expires || slices.Contains(c, "EX"); amount == 0 {
		h.state, h.endedBy = "released", "ADJUST"
	}
	d.ids[c[2]] = h
	d.remember(c[1], map[string]string{"balance": itoa(d.account(h.hold.from).available), "amount": itoa(amount)})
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
	d.shared["memo"], d.shared["ref"], h.endedBy, h.endAmount = h.lookup["memo"], h.lookup["ref"], verb, h.left
	switch verb {
	case "CAPTURE":
		if len(c) > 2 {
			h.endAmount = atoi(c[2])
		}
		d.refuseIf(h.endAmount > h.left, "ERR")
		d.checkEnds(h.hold, false)
		d.checkCredit(h.hold.to, h.endAmount)
		if d.move("capture", h.hold, h.endAmount); h.left > h.endAmount {
			d.giveBack("release", h, h.left-h.endAmount)
		}
		h.paidInAll, h.ofHold = h.paidInAll+h.endAmount, c[1]
		h.state, h.drawn, h.paid = "captured", h.drawn+h.endAmount, map[accountPair]int64{h.hold: h.endAmount}
	case "RELEASE":
		d.giveBack("release", h, h.left)
		h.state = "released"
	default:
		d.giveBack("expire", h, h.left)
		h.state = "expired"
	}
	d.ids[c[1]], d.answer = h, map[string]string{"": itoa(h.endAmount)}
}

func (d *draft) post(id string, named map[string]string, legs []string) {
	again, isRefund := named[resent] != "", named["REFUND"] != ""
	force, own := named["FORCE"] != "" || again, walletID{first: accountPair{legs[0], legs[1]}, paid: map[accountPair]int64{}, ofHold: named["HOLD"]}
	d.shared["memo"], d.shared["ref"] = named["MEMO"], cmp.Or(named["REF"], d.base.ids[named["REFUND"]].lookup["ref"])
	var h walletID
	if named["HOLD"] != "" {
		h = d.namedHold(named["HOLD"], named["LATE"] != "" || again)
		d.refuseIf(h.hold != own.first, "NOHOLD")
	}
	var laterAlls []string
	for leg := range slices.Chunk(legs, 3) {
		p, amount, drawn := accountPair{leg[0], leg[1]}, atoi(leg[2]), int64(0)
		if payer := d.account(p.from); leg[2] == "ALL" {
			if amount = max(0, payer.available-max(0, atoi(payer.floor))); own.lookup != nil && !d.base.old {
				laterAlls = append(laterAlls, itoa(amount))
			}
		}
		if own.lookup == nil {
			own.lookup = d.firstLeg(p, amount, len(legs)/3)
		}
		own.paid[p] += amount
		if d.checkEnds(p, force); isRefund {
			d.refund(named, p, amount)
		}
		if h.state == "held" && p.from == h.hold.from {
			drawn = min(h.left, amount)
			h.left, h.drawn = h.left-drawn, h.drawn+drawn
		}
		if !force && (amount > drawn || leg[2] == "ALL") {
			d.checkDebit(p.from, amount-drawn)
		}
		if !isRefund {
			if d.spend(p.from, amount-drawn, !force); !force {
				d.checkCredit(p.to, amount)
			}
		}
		if drawn > 0 {
			d.move("capture", p, drawn)
		}
		if amount > drawn || drawn == 0 {
			d.move("transfer", p, amount-drawn)
		}
	}
	if h.state == "held" && (named["KEEP"] == "" || h.left == 0) {
		if h.left > 0 {
			d.giveBack("release", h, h.left)
		}
		h.left, h.state, h.endedBy = 0, "captured", "POST"
	}
	if h.isHold {
		h.paidInAll += own.paid[h.hold]
		d.ids[named["HOLD"]] = h
	}
	if isRefund {
		own.paid = nil
	}
	if again {
		d.refusals = slices.DeleteFunc(d.refusals, func(code string) bool { return code == "BLOCKED" })
	}
	d.ids[id] = own
	d.answer = map[string]string{"balance": itoa(d.account(own.first.from).available), "amount": own.lookup["amount"], "all": strings.Join(laterAlls, " ")}
}

// refund counts one leg against its original, and against the hold that the money was paid by.
func (d *draft) refund(named map[string]string, leg accountPair, amount int64) {
	id, reversed := named["REFUND"], accountPair{leg.to, leg.from}
	original := d.id(id)
	holdID := original.ofHold
	if d.shared["refund"] = id; named["DRAWS"] != "" {
		holdID = id
		d.refuseIf(!original.isHold || original.old || original.hold != reversed, "NOORIGINAL")
	} else {
		earlier := original.refunded
		original.refunded = map[accountPair]int64{}
		maps.Copy(original.refunded, earlier)
		paid, isPair := original.paid[reversed]
		original.refunded[reversed] += amount
		d.refuseIf(!isPair || named["AT"] != "" && (original.old || named["AT"] != original.cursor), "NOORIGINAL")
		d.refuseIf(original.refunded[reversed] > paid, "EXCEEDS")
		d.ids[id] = original
	}
	if h := d.id(holdID); h.isHold && !h.old && h.hold == reversed {
		h.refundedInAll += amount
		d.refuseIf(h.refundedInAll > h.paidInAll, "EXCEEDS")
		d.ids[holdID] = h
	}
}

// read gives fields that the reply to ACCOUNT or LOOKUP must have now. It is nil where the reply must be, and a field is empty where the reply must lack it.
func (wa *wallet) read(c []string) map[string]string {
	if c[0] == "ACCOUNT" {
		a, exists := wa.accounts[c[1]]
		if !exists {
			return nil
		}
		fields := map[string]string{"available": itoa(a.available), "held": itoa(a.held), "asset": a.asset, "floor": a.floor, "state": a.state, "spent_day": "", "spent_month": ""}
		if today := a.on(wa.now); a.counts() {
			fields["spent_day"], fields["spent_month"] = itoa(today.spentDay), itoa(today.spentMonth)
		}
		return a.withLimits(fields)
	}
	r := wa.ids[c[1]] // the load looks up only what it was told had succeeded
	fields := map[string]string{"state": r.state}
	maps.Copy(fields, r.lookup)
	if r.endedBy != "" {
		delete(fields, "amount") // a settled hold's amount has had another meaning since before the ledger
	}
	if r.isHold && (!wa.old || r.state == "captured") { // release 1.3.0 gives it in no other state
		fields["captured"] = itoa(r.drawn)
	}
	if r.isHold && !r.old {
		fields["paid"], fields["refundable"] = itoa(r.paidInAll), itoa(r.paidInAll-r.refundedInAll)
	}
	if r.state == "held" {
		fields["held"] = itoa(r.left)
	}
	if r.paid != nil {
		fields["refunded"] = itoa(r.refunded[r.first])
	}
	return fields
}

// holds gives the ids that HOLDS must list now.
func (wa *wallet) holds(c []string) []string {
	named, _ := options(c[2:])
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(wa.open)), func(id string) bool { return wa.ids[id].hold.from != c[1] || id <= named["AFTER"] })
	return ids[:min(len(ids), int(atoi(named["COUNT"])))]
}
