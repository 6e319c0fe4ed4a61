package engine

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// book is the ledger written the slow and obvious way: unbounded integers, commands
// remembered as text, and a copy of everything for each change. It gives errors as their codes, and pairs sorted by name.
type book struct {
	accounts map[string]bookAccount
	ids      map[string]bookID
	postings []string
	now      int64 // in Unix milliseconds
	user     string
}

type bookAccount struct {
	available, held      *big.Int
	floor                *big.Int // nil for none
	asset, state, opened string
}

type bookID struct {
	command, outcome string
	shown            map[string]string // by LOOKUP, as first decided
	state, endedBy   string
	settledAt        int64

	isHold          bool
	from, to, memo  string
	held, deadline  int64
	captured, drawn int64

	paid, refunded map[[2]string]int64 // nil unless it is an original
}

type bookLeg struct {
	from, to string
	amount   int64 // zero for ALL
}

// request is a command in the form that the generator makes and the book reads.
type request struct {
	verb, id, other, account string
	legs                     []bookLeg
	amount, seconds          int64
	floor, state, asset      string
	memo                     string
	link                     string // "hold" or "refund"
	keep, force, strict      bool
}

var refusalOrder = []string{"NOACCOUNT", "WRONGASSET", "NOHOLD", "SETTLED", "NOORIGINAL", "BLOCKED", "EXCEEDS", "NOFUNDS", "NOTEMPTY"}

func (b *book) clone() book {
	c := *b
	c.accounts, c.ids, c.postings = maps.Clone(b.accounts), maps.Clone(b.ids), slices.Clip(b.postings)
	return c
}

func sortedPairs(pairs map[string]string) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(pairs)) {
		parts = append(parts, name+"="+pairs[name])
	}
	return "{" + strings.Join(parts, " ") + "}"
}

func (a bookAccount) floorText() string {
	if a.floor == nil {
		return "none"
	}
	return a.floor.String()
}

func parseFloor(text string) *big.Int {
	floor, _ := new(big.Int).SetString(text, 10)
	return floor
}

func (b *book) nextCursor() string { return fmt.Sprint(b.now, "-", len(b.postings)+1) }

// post makes a posting, and tells whether all numbers still fit.
func (b *book) post(kind string, r request, from, to string, amount int64) (fits bool) {
	fields := map[string]string{"kind": kind, "id": r.id, "user": b.user, "memo": r.memo, "to": to, "asset": b.accounts[to].asset, "cursor": b.nextCursor()}
	fits = true
	change := func(side, name string, available, held int64) {
		a := b.accounts[name]
		a.available, a.held = sum(a.available, available), sum(a.held, held)
		b.accounts[name], fields[side+"_available"], fields[side+"_held"] = a, a.available.String(), a.held.String()
		fits = fits && a.available.IsInt64() && a.held.IsInt64() && new(big.Int).Add(a.available, a.held).IsInt64()
	}
	switch kind {
	case "open", "alter":
		change("to", to, amount, 0)
		fields["floor"], fields["state"] = b.accounts[to].floorText(), b.accounts[to].state
	case "transfer":
		change("from", from, -amount, 0)
		change("to", to, amount, 0)
	case "capture":
		change("from", from, 0, -amount)
		change("to", to, amount, 0)
	case "hold":
		change("from", from, -amount, amount)
	default:
		change("from", from, amount, -amount)
	}
	if from != "" {
		fields["from"] = from
	}
	if kind != "alter" {
		fields["amount"] = fmt.Sprint(amount)
	}
	if kind == "expire" {
		fields["user"] = ""
	}
	if r.link != "" {
		fields[r.link] = r.other
	}
	b.postings = append(b.postings, sortedPairs(fields))
	return fits
}

// forget drops the ids that have been settled for longer than a retention.
func (b *book) forget(retentionMillis int64) {
	maps.DeleteFunc(b.ids, func(_ string, d bookID) bool { return d.state != "held" && b.now-d.settledAt > retentionMillis })
}

func (b *book) end(id, state, by string) {
	h := b.ids[id]
	h.state, h.endedBy, h.settledAt = state, by, b.now
	b.ids[id] = h
}

func (b *book) expire(id string) {
	if h := b.ids[id]; h.state == "held" && h.deadline != 0 && b.now > h.deadline {
		b.post("expire", request{id: id, memo: h.memo}, h.from, h.to, h.held)
		b.end(id, "expired", "time")
	}
}

func (b *book) run(r request) string {
	switch r.verb {
	case "OPEN":
		return b.open(r)
	case "ACCOUNT":
		a, exists := b.accounts[r.account]
		if !exists {
			return "nil"
		}
		return sortedPairs(map[string]string{"available": a.available.String(), "held": a.held.String(), "asset": a.asset, "floor": a.floorText(), "state": a.state})
	case "LOOKUP":
		return b.lookup(r.id)
	case "CAPTURE":
		return b.capture(r)
	case "RELEASE":
		return b.release(r)
	}
	return b.decideOnce(r)
}

func (b *book) open(r request) string {
	floor, opened := parseFloor(r.floor), fmt.Sprint(r.amount, "/", r.floor, "/", r.asset)
	if r.amount < 0 && floor != nil && r.amount < floor.Int64() {
		return "-ERR"
	}
	if a, exists := b.accounts[r.account]; exists && r.strict && a.opened != opened {
		return "-EXISTS"
	} else if exists {
		return "0"
	}
	b.accounts[r.account] = bookAccount{new(big.Int), new(big.Int), floor, r.asset, "open", opened}
	b.post("open", request{}, "", r.account, r.amount)
	return "1"
}

func (b *book) lookup(id string) string {
	d, known := b.ids[id]
	if !known {
		return "nil"
	}
	pairs := maps.Clone(d.shown)
	pairs["state"] = d.state
	if d.paid != nil {
		pairs["refunded"] = fmt.Sprint(d.refunded[[2]string{pairs["from"], pairs["to"]}])
	}
	if d.state == "held" || d.state == "captured" || d.state == "expired" || d.state == "released" && pairs["hold"] != "none" {
		pairs["captured"] = fmt.Sprint(d.drawn)
	}
	if d.state == "held" {
		if pairs["held"] = fmt.Sprint(d.held); d.deadline != 0 {
			pairs["deadline"] = fmt.Sprint(d.deadline)
		}
	}
	return sortedPairs(pairs)
}

func (b *book) newID(r request) bookID {
	shown := map[string]string{"time": fmt.Sprint(b.now), "user": b.user, "memo": r.memo, "legs": fmt.Sprint(len(r.legs))}
	if len(r.legs) > 0 {
		shown["from"], shown["to"], shown["amount"] = r.legs[0].from, r.legs[0].to, fmt.Sprint(r.legs[0].amount)
	}
	return bookID{command: fmt.Sprint(r), shown: shown, state: "posted", settledAt: b.now}
}

func (b *book) decideOnce(r request) string {
	if r.malformed() {
		return "-ERR"
	}
	switch first, known := b.ids[r.id]; {
	case !known:
	case first.command == fmt.Sprint(r):
		return strings.Replace(first.outcome, "replayed=0", "replayed=1", 1)
	case first.endedBy == "void" && r.verb == "HOLD":
		return "-SETTLED"
	default:
		return "-IDCONFLICT"
	}
	if r.link == "hold" {
		b.expire(r.other)
	}
	next, d, cursor := b.clone(), b.newID(r), b.nextCursor()
	receipt := map[string]string{"cursor": cursor, "time": fmt.Sprint(b.now), "replayed": "0"}
	var refusals []string
	var payer string
	switch r.verb {
	case "ALTER":
		payer, refusals = r.account, next.alter(r)
	case "ADJUST":
		payer, refusals, receipt["amount"] = b.ids[r.other].from, next.adjust(r), fmt.Sprint(r.amount)
	case "HOLD":
		leg := r.legs[0]
		payer, refusals = leg.from, next.reserve(r, leg)
		d.isHold, d.state, d.from, d.to, d.memo, d.held = true, "held", leg.from, leg.to, r.memo, leg.amount
		if r.seconds > 0 {
			d.deadline = b.now + 1000*r.seconds
		}
	default:
		payer, refusals = r.legs[0].from, next.pay(r, &d)
		receipt["amount"] = d.shown["amount"]
	}
	if i := slices.IndexFunc(refusalOrder, func(code string) bool { return slices.Contains(refusals, code) }); i >= 0 {
		d = b.newID(r)
		d.state, d.outcome, d.shown["reason"] = "refused", "-"+refusalOrder[i], refusalOrder[i]
	} else if len(refusals) > 0 {
		return "-ERR"
	} else {
		*b = next
		d.shown["cursor"], receipt["balance"] = cursor, b.accounts[payer].available.String()
		if d.outcome = sortedPairs(receipt); r.verb == "TRANSFER" || r.verb == "HOLD" {
			d.outcome = receipt["balance"]
		}
	}
	b.ids[r.id] = d
	return d.outcome
}

func (b *book) alter(r request) []string {
	a, exists := b.accounts[r.account]
	switch {
	case !exists:
		return []string{"NOACCOUNT"}
	case r.state == "closed" && (a.available.Sign() != 0 || a.held.Sign() != 0):
		return []string{"NOTEMPTY"}
	}
	if r.state != "" {
		a.state = r.state
	}
	if r.floor != "" {
		a.floor = parseFloor(r.floor)
	}
	b.accounts[r.account] = a
	b.post("alter", r, "", r.account, 0)
	return nil
}

// rules gives the refusals of a leg that do not depend on balances.
func (b *book) rules(leg bookLeg, newDebit, force bool) (refusals []string) {
	from, to := b.accounts[leg.from], b.accounts[leg.to]
	if from.state == "" || to.state == "" {
		return []string{"NOACCOUNT"}
	}
	if from.asset != to.asset {
		refusals = append(refusals, "WRONGASSET")
	}
	if from.state == "closed" || to.state == "closed" || !force && (from.state == "frozen" || to.state == "frozen" || newDebit && from.state == "nodebit") {
		refusals = append(refusals, "BLOCKED")
	}
	return refusals
}

func (a bookAccount) lacks(amount int64) bool {
	return amount > 0 && a.floor != nil && sum(a.available, -amount).Cmp(a.floor) < 0
}

func (b *book) reserve(r request, leg bookLeg) []string {
	switch refusals := b.rules(leg, true, false); {
	case refusals != nil:
		return refusals
	case b.accounts[leg.from].lacks(leg.amount):
		return []string{"NOFUNDS"}
	case !b.post("hold", r, leg.from, leg.to, leg.amount):
		return []string{"overflow"}
	}
	return nil
}

// whyNotOpen is the refusal of an id that is not an open hold, or "".
func (h bookID) whyNotOpen() string {
	switch {
	case h.state == "held":
		return ""
	case h.isHold || h.endedBy == "void":
		return "SETTLED"
	}
	return "NOHOLD"
}

func (b *book) adjust(r request) (refusals []string) {
	h := b.ids[r.other]
	switch {
	case h.whyNotOpen() != "":
		return []string{h.whyNotOpen()}
	case r.amount > h.held:
		refusals = b.reserve(r, bookLeg{h.from, h.to, r.amount - h.held})
	case r.amount == h.held:
		b.post("hold", r, h.from, h.to, 0)
	default:
		b.post("release", r, h.from, h.to, h.held-r.amount)
	}
	if h.held = r.amount; r.seconds > 0 {
		h.deadline = b.now + 1000*r.seconds
	}
	if b.ids[r.other] = h; r.amount == 0 {
		b.end(r.other, "released", "ADJUST")
	}
	return refusals
}

func capped(a, b int64) int64 {
	if total := sum(big.NewInt(a), b); total.IsInt64() {
		return total.Int64()
	}
	return math.MaxInt64
}

func (b *book) pay(r request, d *bookID) (refusals []string) {
	other := b.ids[r.other]
	rest := int64(0)
	if r.link == "hold" {
		if other.isHold && (other.from != r.legs[0].from || other.to != r.legs[0].to) {
			refusals = append(refusals, "NOHOLD")
		} else if why := other.whyNotOpen(); why != "" {
			refusals = append(refusals, why)
		}
		rest = other.held
	}
	other.refunded = maps.Clone(other.refunded)
	drawn := make([]int64, len(r.legs))
	for i, leg := range r.legs {
		if leg.from == other.from {
			drawn[i] = min(rest, leg.amount)
			rest -= drawn[i]
		}
		refusals = append(refusals, b.rules(leg, drawn[i] == 0 || drawn[i] < leg.amount, r.force)...)
		if r.link != "refund" {
			continue
		}
		back := [2]string{leg.to, leg.from}
		if paid, found := other.paid[back]; !found {
			refusals = append(refusals, "NOORIGINAL")
		} else if sum(big.NewInt(other.refunded[back]), leg.amount).Cmp(big.NewInt(paid)) > 0 {
			refusals = append(refusals, "EXCEEDS")
		} else {
			other.refunded[back] += leg.amount
		}
	}
	if refusals != nil {
		return refusals
	}
	paid := map[[2]string]int64{}
	for i, leg := range r.legs {
		payer := b.accounts[leg.from]
		if leg.amount == 0 {
			above := new(big.Int).Set(payer.available)
			if payer.floor != nil && payer.floor.Sign() > 0 {
				above.Sub(above, payer.floor)
			}
			if above.Sign() > 0 {
				leg.amount = above.Int64()
			}
		}
		switch excess := leg.amount - drawn[i]; {
		case !r.force && payer.lacks(excess):
			return []string{"NOFUNDS"}
		case drawn[i] > 0 && !b.post("capture", r, leg.from, leg.to, drawn[i]),
			(excess > 0 || drawn[i] == 0) && !b.post("transfer", r, leg.from, leg.to, excess):
			return []string{"overflow"}
		}
		pair := [2]string{leg.from, leg.to}
		paid[pair] = capped(paid[pair], leg.amount)
		if i == 0 {
			d.shown["amount"] = strconv.FormatInt(leg.amount, 10)
		}
	}
	switch r.link {
	case "refund":
		b.ids[r.other] = other
		return nil
	case "hold":
		other.drawn, other.held = capped(other.drawn, other.held-rest), rest
		if b.ids[r.other] = other; rest > 0 && !r.keep {
			b.post("release", r, other.from, other.to, rest)
		}
		if rest == 0 || !r.keep {
			b.end(r.other, "captured", "POST")
		}
	}
	d.paid, d.refunded = paid, map[[2]string]int64{}
	return nil
}

func (b *book) capture(r request) string {
	b.expire(r.id)
	h, amount := b.ids[r.id], r.amount
	if amount == 0 {
		amount = h.held
	}
	next := b.clone()
	switch r.memo = h.memo; {
	case h.endedBy == "CAPTURE" && h.captured == amount:
		return fmt.Sprint(amount)
	case h.whyNotOpen() != "":
		return "-" + h.whyNotOpen()
	case amount > h.held:
		return "-ERR"
	case b.rules(bookLeg{from: h.from, to: h.to}, false, false) != nil:
		return "-BLOCKED"
	case !next.post("capture", r, h.from, h.to, amount):
		return "-ERR"
	}
	if *b = next; amount < h.held {
		b.post("release", r, h.from, h.to, h.held-amount)
	}
	h.captured, h.drawn = amount, capped(h.drawn, amount)
	h.paid, h.refunded = map[[2]string]int64{{h.from, h.to}: amount}, map[[2]string]int64{}
	b.ids[r.id] = h
	b.end(r.id, "captured", "CAPTURE")
	return fmt.Sprint(amount)
}

func (b *book) release(r request) string {
	b.expire(r.id)
	switch h, known := b.ids[r.id]; {
	case !known:
		h = b.newID(r)
		h.command, h.shown["hold"] = "", "none"
		b.ids[r.id] = h
		b.end(r.id, "released", "void")
	case h.state == "held":
		r.memo = h.memo
		b.post("release", r, h.from, h.to, h.held)
		b.end(r.id, "released", "RELEASE")
	case h.endedBy != "RELEASE" && h.endedBy != "void":
		return "-" + h.whyNotOpen()
	}
	return fmt.Sprint(b.ids[r.id].held)
}

// script runs commands until one gets an error. That undoes them all, but for expiries and for a refusal that spent an id.
func (b *book) script(requests []request) (reply string) {
	before := b.clone()
	for i, r := range requests {
		if reply = b.run(r); reply[0] != '-' || reply[1] <= '9' {
			continue
		}
		refused := b.ids[r.id]
		*b = before
		for _, tried := range requests[:i+1] {
			if tried.verb == "CAPTURE" || tried.verb == "RELEASE" {
				b.expire(tried.id)
			} else if tried.link == "hold" && !tried.malformed() {
				b.expire(tried.other)
			}
		}
		if _, known := b.ids[r.id]; !known && refused.outcome == reply && refused.command == fmt.Sprint(r) {
			b.ids[r.id] = refused
		}
		break
	}
	return reply
}

func (r request) malformed() bool {
	return slices.ContainsFunc(r.legs, func(leg bookLeg) bool { return leg.from == leg.to || leg.amount == 0 && r.link != "" })
}
