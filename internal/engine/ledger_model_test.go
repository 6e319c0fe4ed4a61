package engine

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
)

// book is the ledger written the slow and obvious way: unbounded integers, commands
// remembered as text, and a copy of everything for each change. It gives errors as their codes, and pairs sorted by name.
type book struct {
	accounts map[string]bookAccount
	ids      map[string]bookID
	postings []map[string]string
	madeAt   []int64         // the time of each posting, by now
	keptFor  int64           // for how many milliseconds postings are kept
	past     map[int]bookID  // the originals whose ids are forgotten, by their first payment
	lumped   map[string]bool // the holds that have had a refund with DRAWS, by their cursors; it never forgets one
	now      int64           // in Unix milliseconds
	skew     int64           // what the clock of TIME has more than that
	lastTime int64           // of the postings, which never goes back
	user     string
}

type bookAccount struct {
	available, held      *big.Int
	floor                *big.Int // nil for none
	asset, state, opened string

	limits               map[string]string // daily, monthly, ceiling and zone, as ACCOUNT gives them
	date                 time.Time         // the midnight, in UTC, of the date to which the sums belong; zero while none are kept
	spentDay, spentMonth int64
	series               int // tells the present sums from those that were dropped
}

// today gives the account with the sums of the present.
func (b *book) today(name string) bookAccount {
	a := b.accounts[name]
	zone, _ := time.Parse("-07:00", cmp.Or(a.limits["zone"], "+00:00"))
	year, month, day := time.UnixMilli(b.now + b.skew).In(zone.Location()).Date()
	switch date := time.Date(year, month, day, 0, 0, 0, 0, time.UTC); {
	case a.limits["daily"] == "" && a.limits["monthly"] == "":
		a.date, a.spentDay, a.spentMonth = time.Time{}, 0, 0
	case date.Equal(a.date) || date.AddDate(0, 0, 1).Equal(a.date):
	case sameMonth(date, a.date):
		a.date, a.spentDay = date, 0
	default:
		a.date, a.spentDay, a.spentMonth = date, 0, 0
	}
	return a
}

func sameMonth(a, b time.Time) bool { return a.Year() == b.Year() && a.Month() == b.Month() }

func (b *book) setLimits(r request) {
	a := b.accounts[r.account]
	limits := map[string]string{}
	maps.Copy(limits, a.limits)
	for name, value := range map[string]string{"daily": r.daily, "monthly": r.monthly, "ceiling": r.ceiling, "zone": r.zone} {
		if value == "none" || value == "+00:00" {
			delete(limits, name)
		} else if value != "" {
			limits[name] = value
		}
	}
	if a.limits = limits; a.date.IsZero() {
		a.series++
	}
	if b.accounts[r.account] = a; a.date.IsZero() || b.today(r.account).date.IsZero() {
		b.accounts[r.account] = b.today(r.account)
	}
}

// beyondLimits gives the refusal, if any, of a debit of one account and a credit of another.
func (b *book) beyondLimits(from, to string, debit, credit int64) []string {
	passes := func(limit string, used *big.Int, amount int64) bool {
		return amount > 0 && limit != "" && sum(used, amount).Cmp(parseFloor(limit)) > 0
	}
	switch payer, payee := b.today(from), b.accounts[to]; {
	case passes(payer.limits["daily"], big.NewInt(payer.spentDay), debit), passes(payer.limits["monthly"], big.NewInt(payer.spentMonth), debit):
		return []string{"LIMIT"}
	case passes(payee.limits["ceiling"], new(big.Int).Add(payee.available, payee.held), credit):
		return []string{"CEILING"}
	}
	return nil
}

// count changes the sums for a posting.
func (b *book) count(kind string, r request, payer string, amount int64) {
	before := b.today(payer)
	hold := b.ids[cmp.Or(r.other, r.id)]
	after, counted := before, hold.counted
	switch {
	case before.date.IsZero() || amount == 0:
		return
	case kind == "hold" || kind == "transfer" && r.link != "refund":
		after.spentDay, after.spentMonth = capped(after.spentDay, amount), capped(after.spentMonth, amount)
		b.accounts[payer] = after
	case (kind == "release" || kind == "expire") && hold.series == before.series && sameMonth(counted, before.date):
		if after.spentMonth = max(after.spentMonth-amount, 0); counted.Equal(before.date) {
			after.spentDay = max(after.spentDay-amount, 0)
		}
		if after.spentDay != before.spentDay || after.spentMonth != before.spentMonth {
			b.accounts[payer] = after
		}
	}
}

type bookID struct {
	command, outcome string
	shown            map[string]string // by LOOKUP, as first decided
	state, endedBy   string
	settledAt        int64

	isHold              bool
	from, to, memo, ref string
	held, deadline      int64
	captured, drawn     int64
	total, givenBack    int64     // what it has paid its payee, and all refunds of that
	counted             time.Time // the date on which its payer's sums counted it, if they did
	series              int       // of those sums
	hold, holdCursor    string    // of a POST that names a hold

	paid, refunded map[[2]string]int64 // nil unless it is an original
	payment        int                 // the number of the posting with which it then began to pay
}

type bookLeg struct {
	from, to string
	amount   int64 // zero for ALL, or zeroLeg
}

const zeroLeg = -1

// request is a command in the form that the generator makes and the book reads.
type request struct {
	verb, id, other, account      string
	legs                          []bookLeg
	amount, seconds               int64
	floor, state, asset           string
	memo, ref, at                 string
	link                          string // "hold" or "refund"
	keep, force, strict           bool
	daily, monthly, ceiling, zone string
	upTo, by, late, draws         bool
}

var refusalOrder = []string{"NOACCOUNT", "WRONGASSET", "NOHOLD", "SETTLED", "NOORIGINAL", "BLOCKED", "EXCEEDS", "NOFUNDS", "LIMIT", "CEILING", "NOTEMPTY"}

func (b *book) clone() book {
	c := *b
	c.accounts, c.ids, c.postings = maps.Clone(b.accounts), maps.Clone(b.ids), slices.Clip(b.postings)
	c.lumped, c.past, c.madeAt = maps.Clone(b.lumped), maps.Clone(b.past), slices.Clip(b.madeAt)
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

func (b *book) postingTime() int64 { return max(b.now+b.skew, b.lastTime) }

func (b *book) nextCursor() string { return fmt.Sprint(b.postingTime(), "-", len(b.postings)+1) }

// post makes a posting, and tells whether all numbers still fit.
func (b *book) post(kind string, r request, from, to string, amount int64) (fits bool) {
	fields := map[string]string{"kind": kind, "id": r.id, "user": b.user, "memo": r.memo, "to": to, "asset": b.accounts[to].asset, "cursor": b.nextCursor()}
	fits, b.lastTime = true, b.postingTime()
	b.count(kind, r, from, amount)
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
		maps.Copy(fields, b.accounts[to].limits)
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
	if r.ref != "" {
		fields["ref"] = r.ref
	}
	if o, forgotten := b.original(r); forgotten {
		fields["original"] = fmt.Sprint(o.payment)
	}
	b.postings, b.madeAt = append(b.postings, fields), append(b.madeAt, b.now)
	return fits
}

// numberParts is for the postings of one command, which follow so many others.
func (b *book) numberParts(before int) {
	for i, fields := range b.postings[before:] {
		if parts := len(b.postings) - before; parts > 1 {
			fields["part"], fields["parts"] = fmt.Sprint(i+1), fmt.Sprint(parts)
		}
	}
}

// forget drops the ids that have been settled for longer than a retention.
func (b *book) forget(retentionMillis int64) {
	for id, d := range b.ids {
		if d.state == "held" || b.now-d.settledAt <= retentionMillis {
			continue
		}
		if delete(b.ids, id); d.isHold {
			d.isHold, d.holdCursor = false, d.shown["cursor"]
		}
		b.past[d.payment] = d
	}
}

// original gives what is known of the other id of a request, or with AT of the payment that it cites.
func (b *book) original(r request) (o bookID, forgotten bool) {
	if r.at == "" {
		return b.ids[r.other], false
	}
	i := slices.IndexFunc(b.postings, func(p map[string]string) bool { return p["cursor"] == r.at })
	if i < 0 || b.madeAt[i]+2000 <= b.now-b.keptFor {
		return bookID{}, false
	}
	p := b.postings[i]
	part, _ := strconv.Atoi(cmp.Or(p["part"], "1"))
	switch first := i + 2 - part; {
	case p["id"] != r.other || p["kind"] != "transfer" && p["kind"] != "capture" || p["refund"] != "":
		return bookID{}, false
	case b.ids[r.other].payment == first:
		return b.ids[r.other], false
	default:
		return b.past[first], true
	}
}

func (b *book) end(id, state, by string) {
	h := b.ids[id]
	h.state, h.endedBy, h.settledAt = state, by, b.now
	b.ids[id] = h
}

func (b *book) expire(id string) {
	if h := b.ids[id]; h.state == "held" && h.deadline != 0 && b.now > h.deadline {
		b.post("expire", request{id: id, memo: h.memo, ref: h.ref}, h.from, h.to, h.held)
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
		pairs := map[string]string{"available": a.available.String(), "held": a.held.String(), "asset": a.asset, "floor": a.floorText(), "state": a.state}
		if maps.Copy(pairs, a.limits); !a.date.IsZero() {
			pairs["spent_day"], pairs["spent_month"] = fmt.Sprint(b.today(r.account).spentDay), fmt.Sprint(b.today(r.account).spentMonth)
		}
		return sortedPairs(pairs)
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
	b.accounts[r.account] = bookAccount{available: new(big.Int), held: new(big.Int), floor: floor, asset: r.asset, state: "open", opened: opened}
	b.setLimits(r)
	b.post("open", request{}, "", r.account, r.amount)
	return "1"
}

func (b *book) lookup(id string) string {
	d, known := b.ids[id]
	if !known {
		return "nil"
	}
	pairs := maps.Clone(d.shown)
	if pairs["state"] = d.state; d.ref != "" {
		pairs["ref"] = d.ref
	}
	if d.paid != nil {
		pairs["refunded"] = fmt.Sprint(d.refunded[[2]string{pairs["from"], pairs["to"]}])
	}
	if d.state == "held" || d.state == "captured" || d.state == "expired" || d.state == "released" && pairs["hold"] != "none" {
		pairs["captured"], pairs["paid"], pairs["refundable"] = fmt.Sprint(d.drawn), fmt.Sprint(d.total), fmt.Sprint(d.total-d.givenBack)
	}
	if d.state == "held" {
		if pairs["held"] = fmt.Sprint(d.held); d.deadline != 0 {
			pairs["deadline"] = fmt.Sprint(d.deadline + b.skew)
		}
	}
	return sortedPairs(pairs)
}

func (b *book) newID(r request) bookID {
	shown := map[string]string{"time": fmt.Sprint(b.postingTime()), "user": b.user, "memo": r.memo, "legs": fmt.Sprint(len(r.legs))}
	if len(r.legs) > 0 {
		shown["from"], shown["to"], shown["amount"] = r.legs[0].from, r.legs[0].to, fmt.Sprint(r.legs[0].amount)
	}
	if r.upTo {
		shown["amount"] = "0"
	}
	return bookID{command: fmt.Sprint(r), shown: shown, state: "posted", settledAt: b.now, ref: r.ref}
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
	receipt := map[string]string{"cursor": cursor, "time": fmt.Sprint(b.postingTime()), "replayed": "0"}
	asked := r
	other, _ := b.original(r)
	r.ref = cmp.Or(r.ref, other.ref)
	d.ref = r.ref
	var refusals []string
	var payer string
	switch r.verb {
	case "ALTER":
		payer, refusals = r.account, next.alter(r)
	case "ADJUST":
		payer, refusals = b.ids[r.other].from, next.adjust(r)
		receipt["amount"] = fmt.Sprint(next.ids[r.other].held)
	case "HOLD":
		leg := r.legs[0]
		if r.upTo {
			leg.amount = b.largestHold(r, leg)
		}
		receipt["amount"], d.shown["amount"] = fmt.Sprint(leg.amount), fmt.Sprint(leg.amount)
		payer, refusals = leg.from, next.reserve(r, leg)
		d.isHold, d.state, d.from, d.to, d.memo, d.held = true, "held", leg.from, leg.to, r.memo, leg.amount
		if d.counted, d.series = b.today(leg.from).date, b.accounts[leg.from].series; r.seconds > 0 {
			d.deadline = b.now + 1000*r.seconds
		}
	default:
		payer, refusals = r.legs[0].from, next.pay(r, &d, receipt)
		receipt["amount"] = d.shown["amount"]
	}
	if i := slices.IndexFunc(refusalOrder, func(code string) bool { return slices.Contains(refusals, code) }); i >= 0 {
		d = b.newID(asked)
		d.state, d.outcome, d.shown["reason"] = "refused", "-"+refusalOrder[i], refusalOrder[i]
	} else if len(refusals) > 0 {
		return "-ERR"
	} else {
		next.numberParts(len(b.postings))
		*b = next
		d.shown["cursor"], receipt["balance"] = cursor, b.accounts[payer].available.String()
		if d.outcome = sortedPairs(receipt); r.verb == "TRANSFER" || r.verb == "HOLD" && !r.upTo {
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
	b.setLimits(r)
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
	case b.beyondLimits(leg.from, leg.to, leg.amount, leg.amount) != nil:
		return b.beyondLimits(leg.from, leg.to, leg.amount, leg.amount)
	case !b.post("hold", r, leg.from, leg.to, leg.amount):
		return []string{"overflow"}
	}
	return nil
}

// largestHold tries amounts up to that of a leg, and gives the largest that is not refused, or else 1.
func (b *book) largestHold(r request, leg bookLeg) int64 {
	return 1 + int64(sort.Search(int(leg.amount-1), func(i int) bool {
		refusals := new(b.clone()).reserve(r, bookLeg{leg.from, leg.to, int64(i) + 2})
		return refusals != nil && refusals[0] != "overflow"
	}))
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
	if r.by && h.whyNotOpen() == "" {
		wanted := sum(big.NewInt(h.held), r.amount)
		if !wanted.IsInt64() {
			return b.reserve(r, bookLeg{h.from, h.to, r.amount})
		}
		r.amount = max(wanted.Int64(), 0)
	}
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

// holdBehind gives the id of the hold, if one is remembered, whose money a refund of an id may give back.
func (b *book) holdBehind(id string, original bookID) string {
	if original.isHold {
		return id
	} else if hold := b.ids[original.hold]; hold.isHold && hold.shown["cursor"] == original.holdCursor {
		return original.hold
	}
	return ""
}

// refund counts a leg of a refund, unless it is refused.
func (b *book) refund(r request, leg bookLeg) (refusals []string) {
	original, forgotten := b.original(r)
	holdID, back := b.holdBehind(r.other, original), [2]string{leg.to, leg.from}
	hold := b.ids[holdID]
	ofHold := holdID != "" && back == [2]string{hold.from, hold.to}
	paid, found := original.paid[back]
	if r.draws {
		found = original.isHold && ofHold
	}
	switch {
	case !found, holdID == "" && b.lumped[original.holdCursor]:
		return []string{"NOORIGINAL"}
	case !r.draws && sum(big.NewInt(original.refunded[back]), leg.amount).Cmp(big.NewInt(paid)) > 0,
		ofHold && sum(big.NewInt(hold.givenBack), leg.amount).Cmp(big.NewInt(hold.total)) > 0:
		return []string{"EXCEEDS"}
	case r.draws:
		b.lumped[hold.shown["cursor"]] = true
	default:
		original.refunded = maps.Clone(original.refunded)
		if original.refunded[back] += leg.amount; forgotten {
			b.past[original.payment] = original
		} else {
			b.ids[r.other] = original
		}
	}
	if hold = b.ids[holdID]; ofHold {
		hold.givenBack += leg.amount
		b.ids[holdID] = hold
	}
	return nil
}

func (b *book) pay(r request, d *bookID, receipt map[string]string) (refusals []string) {
	other := b.ids[r.other]
	rest, late := int64(0), r.late && other.isHold && other.state != "held"
	if r.link == "hold" {
		if other.isHold && (other.from != r.legs[0].from || other.to != r.legs[0].to) {
			refusals = append(refusals, "NOHOLD")
		} else if why := other.whyNotOpen(); why != "" && !late {
			refusals = append(refusals, why)
		}
		if !late {
			rest = other.held
		}
	}
	drawn := make([]int64, len(r.legs))
	for i, leg := range r.legs {
		debits := leg.amount != zeroLeg
		leg.amount = max(leg.amount, 0)
		if leg.from == other.from {
			drawn[i] = min(rest, leg.amount)
			rest -= drawn[i]
		}
		refusals = append(refusals, b.rules(leg, debits && (drawn[i] == 0 || drawn[i] < leg.amount), r.force)...)
		if r.link == "refund" {
			refusals = append(refusals, b.refund(r, leg)...)
		}
	}
	if refusals != nil {
		return refusals
	}
	paid, first := map[[2]string]int64{}, len(b.postings)+1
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
			if i > 0 {
				receipt["all"] = strings.TrimSpace(fmt.Sprint(receipt["all"], " ", leg.amount))
			}
		}
		leg.amount = max(leg.amount, 0)
		switch excess := leg.amount - drawn[i]; {
		case !r.force && payer.lacks(excess):
			return []string{"NOFUNDS"}
		case !r.force && r.link != "refund" && b.beyondLimits(leg.from, leg.to, excess, leg.amount) != nil:
			return b.beyondLimits(leg.from, leg.to, excess, leg.amount)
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
		return nil
	case "hold":
		d.hold, d.holdCursor = r.other, other.shown["cursor"]
		other.total = capped(other.total, paid[[2]string{other.from, other.to}])
		if b.ids[r.other] = other; late {
			break
		}
		other.drawn, other.held = capped(other.drawn, other.held-rest), rest
		if b.ids[r.other] = other; rest > 0 && !r.keep {
			b.post("release", r, other.from, other.to, rest)
		}
		if rest == 0 || !r.keep {
			b.end(r.other, "captured", "POST")
		}
	}
	d.paid, d.refunded, d.payment = paid, map[[2]string]int64{}, first
	return nil
}

func (b *book) capture(r request) string {
	b.expire(r.id)
	h, amount := b.ids[r.id], r.amount
	if amount == 0 {
		amount = h.held
	}
	next := b.clone()
	switch r.memo, r.ref = h.memo, h.ref; {
	case h.endedBy == "CAPTURE" && h.captured == amount:
		return fmt.Sprint(amount)
	case h.whyNotOpen() != "":
		return "-" + h.whyNotOpen()
	case amount > h.held:
		return "-ERR"
	case b.rules(bookLeg{from: h.from, to: h.to}, false, false) != nil:
		return "-BLOCKED"
	case b.beyondLimits(h.from, h.to, 0, amount) != nil:
		return "-CEILING"
	case !next.post("capture", r, h.from, h.to, amount):
		return "-ERR"
	}
	if *b, h.payment = next, len(next.postings); amount < h.held {
		b.post("release", r, h.from, h.to, h.held-amount)
		b.numberParts(len(b.postings) - 2)
	}
	h.captured, h.drawn, h.total = amount, capped(h.drawn, amount), capped(h.total, amount)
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
		r.memo, r.ref = h.memo, h.ref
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
	return r.draws && r.at != "" || len(r.legs) > 0 && r.legs[0].amount == zeroLeg || slices.ContainsFunc(r.legs, func(leg bookLeg) bool { return leg.from == leg.to || leg.amount == 0 && r.link != "" })
}
