package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
)

// A Posting is one item of the feed or of a statement. Empty fields are left out.
type Posting struct {
	cursor       string
	time, number int64
	fields       map[string]string
}

func (p Posting) String() string { return fmt.Sprint(p.cursor, " ", p.fields) }

func (p Posting) equal(other Posting) bool {
	return p.cursor == other.cursor && maps.Equal(p.fields, other.fields)
}

func parseCursor(cursor string) (time, number int64) {
	t, n, _ := strings.Cut(strings.TrimPrefix(cursor, "("), "-")
	return atoi(t), atoi(n)
}

// pairs reads field/value pairs, or gives an integer under "".
func pairs(r Reply) map[string]string {
	fields := map[string]string{}
	if r.T == ':' {
		fields[""] = r.String()
	}
	for i := 0; i+1 < len(r.A); i += 2 {
		if value := r.A[i+1].String(); value != "" {
			fields[r.A[i].S] = value
		}
	}
	return fields
}

func postingsIn(items []Reply) (page []Posting) {
	for _, item := range items {
		var p Posting
		if len(item.A) == 2 {
			p.cursor, p.fields = item.A[0].S, pairs(item.A[1])
			p.time, p.number = parseCursor(p.cursor)
		}
		page = append(page, p)
	}
	return page
}

// postingsOf reads the reply to XREAD, XRANGE, XREVRANGE or STATEMENT.
func postingsOf(o *Op) []Posting {
	items := o.reply().A
	if o.name() == "XREAD" && len(items) == 1 && len(items[0].A) == 2 {
		items = items[0].A[1].A
	}
	return postingsIn(items)
}

// An effect is what a posting does to the account on one of its sides.
type effect struct {
	side            string
	available, held int64
}

// effectsOf is the documented rule for replaying the feed.
func effectsOf(kind string, amount int64) []effect {
	switch kind {
	case "open", "alter":
		return []effect{{"to", amount, 0}}
	case "transfer":
		return []effect{{"from", -amount, 0}, {"to", amount, 0}}
	case "hold":
		return []effect{{"from", -amount, amount}}
	case "capture":
		return []effect{{"from", 0, -amount}, {"to", amount, 0}}
	}
	return []effect{{"from", amount, -amount}}
}

// An accountStep is an account's balances just after one of its postings.
type accountStep struct{ number, available, held int64 }

// A bound ties a moment on the clients' clock to a posting's number.
type bound struct{ at, number int64 }

// A Feed is all the postings, as they were read at the end, and what the clients' record says about when each was made.
type Feed struct {
	*Judge
	postings   []Posting // posting number n is at n-1
	statements map[string][]accountStep
	byID       map[string][]Posting // of the command that made the id, and not those of its later CAPTURE, RELEASE or expiry
	byRef      map[string][]int64   // the numbers of the postings
	firstSent  map[string]*Op
	raise      Mark    // when format 9 became active, and the last posting before that. Both are 0 in a new cluster
	seen       []bound // by this moment, a client knew of this posting
	unsent     []bound // until this moment, the command of this posting had not been sent
}

var verbsWithIDs = w("TRANSFER HOLD POST ADJUST ALTER")

// feed judges a story in which the feed was read: see promises.md, "The ledger".
func (j *Judge) feed() {
	f := &Feed{Judge: j, statements: map[string][]accountStep{}, byID: map[string][]Posting{}, byRef: map[string][]int64{}, firstSent: map[string]*Op{}}
	for _, m := range j.marks("raise") {
		f.raise = *m
	}
	for _, o := range j.Ops {
		if unwrapResend(o); o.Kind == "feed" && o.Phase == "audit" {
			f.postings = append(f.postings, postingsOf(o)...)
		}
		if slices.Contains(verbsWithIDs, o.name()) && f.firstSent[o.Cmds[0][1]] == nil {
			f.firstSent[o.Cmds[0][1]] = o
		}
	}
	if len(f.postings) == 0 || !f.replay() {
		return
	}
	f.findBounds()
	for _, o := range j.Ops {
		switch name := o.name(); {
		case o.outcome() == refused && slices.Contains(o.Cmds[0], resent): // which is sent only once
			f.madeOnce(o)
		case !decided(o):
		case o.Kind == "feed":
			f.page(o)
		case listsPostings(o):
			f.statement(o)
		case asksOfThePast(o):
			f.pastAccount(o)
		case name == "BALANCE":
			f.balances(o)
		case slices.Contains(verbsWithIDs, name):
			f.madeOnce(o)
		}
	}
	for _, ops := range byObj(j.Ops, func(o *Op) bool { return o.Kind == "wallet" }) {
		f.wallet(ops)
	}
	f.coverage()
}

// coverage counts the uses of the newer features, so that a promise about one holds only where the record has it.
func (f *Feed) coverage() {
	for _, o := range f.Ops {
		if o.Kind != "wallet" || !decided(o) {
			continue
		}
		code := o.reply().code()
		for promise, words := range map[string][]string{"D75": w("UPTO BY LATE DRAWS HOLDS"), "D76": w("LIMIT CEILING"), "D77": w("FIND ASC AFTER"), "D78": cmd(resent)} {
			if slices.ContainsFunc(words, func(word string) bool { return word == code || code == "" && slices.Contains(o.Cmds[0], word) }) {
				f.checked("seen", promise)
			}
		}
	}
}

// replay checks that the numbers have no gaps, and that each posting's balances follow from those before it.
func (f *Feed) replay() (whole bool) {
	for i, p := range f.postings {
		if f.checked("feed"); p.number != int64(i+1) || i > 0 && p.time < f.postings[i-1].time {
			f.found("feed", 0, "the feed's posting %d is %v, after %v", i+1, p, f.postings[max(0, i-1)])
			return false
		}
		for _, e := range effectsOf(p.fields["kind"], atoi(p.fields["amount"])) {
			account, last := p.fields[e.side], accountStep{}
			if steps := f.statements[account]; len(steps) > 0 {
				last = steps[len(steps)-1]
			}
			next := accountStep{p.number, atoi(p.fields[e.side+"_available"]), atoi(p.fields[e.side+"_held"])}
			if f.checked("replay"); next != (accountStep{p.number, last.available + e.available, last.held + e.held}) {
				f.found("replay", 0, "%s had %d available and %d held before %v", account, last.available, last.held, p)
			}
			f.statements[account] = append(f.statements[account], next)
		}
		id, ref := p.fields["id"], p.fields["ref"]
		f.byRef[ref] = append(f.byRef[ref], p.number)
		if sent := f.firstSent[id]; sent != nil && (sent.name() != "HOLD" || p.fields["kind"] == "hold") {
			f.byID[id] = append(f.byID[id], p)
		}
	}
	return true
}

func (f *Feed) findBounds() {
	for _, o := range f.Ops {
		if o.outcome() != answered {
			continue
		}
		if o.Kind == "feed" {
			for _, p := range postingsOf(o) {
				f.seen = append(f.seen, bound{o.Ret, p.number})
			}
		} else if slices.Contains(verbsWithIDs, o.name()) && o.reply().T != '-' && f.byID[o.Cmds[0][1]] != nil {
			f.seen = append(f.seen, bound{o.Ret, f.byID[o.Cmds[0][1]][0].number})
		}
	}
	for id, postings := range f.byID {
		f.unsent = append(f.unsent, bound{f.firstSent[id].Call, postings[0].number})
	}
	for _, bounds := range [][]bound{f.seen, f.unsent} {
		sort.Slice(bounds, func(a, b int) bool { return bounds[a].at < bounds[b].at })
	}
	for i := 1; i < len(f.seen); i++ {
		f.seen[i].number = max(f.seen[i].number, f.seen[i-1].number)
	}
	for i := len(f.unsent) - 2; i >= 0; i-- {
		f.unsent[i].number = min(f.unsent[i].number, f.unsent[i+1].number)
	}
}

// window gives the least and the most postings that can have existed when a request took effect between two moments.
func (f *Feed) window(call, ret int64) (least, most int64) {
	most = int64(len(f.postings))
	if i := sort.Search(len(f.seen), func(i int) bool { return f.seen[i].at >= call }); i > 0 {
		least = f.seen[i-1].number
	}
	if i := sort.Search(len(f.unsent), func(i int) bool { return f.unsent[i].at > ret }); i < len(f.unsent) {
		most = f.unsent[i].number - 1
	}
	return least, most
}

// madeOnce holds the outcome of a command with an id against the feed.
func (f *Feed) madeOnce(o *Op) {
	id, code := o.Cmds[0][1], o.reply().code()
	postings := f.byID[id]
	f.checked("feed")
	switch least, _ := f.window(f.firstSent[id].Call, forever); {
	case code == "IDCONFLICT" || !slices.Equal(o.Cmds[0], f.firstSent[id].Cmds[0]):
	case code != "" && postings != nil:
		f.found("feed", o.Call, "a refused command is in the feed as %v: %v", postings[0], o)
	case code != "":
	case postings == nil:
		f.found("feed", o.Call, "an acknowledged command is not in the feed: %v", o)
	case postings[0].number <= least:
		f.found("feed", o.Call, "%v is not after posting %d, which a client knew of before it sent %v", postings[0], least, o)
	case o.name() == "TRANSFER" && len(postings) != len(legsOf(o.Cmds[0]))/3 || o.name() == "HOLD" && len(postings) != 1:
		f.found("feed", o.Call, "the feed has %d postings of %v", len(postings), o)
	}
}

// page checks a reader's page against the final feed: nothing was taken back, skipped or held back.
func (f *Feed) page(o *Op) {
	c, page := o.Cmds[0], postingsOf(o)
	least, most := f.window(o.Call, o.Ret)
	if f.checked("feed"); o.reply().T == '-' {
		f.found("feed", o.Call, "the feed could not be read: %v", o)
		return
	}
	count, last := atoi(c[slices.Index(c, "COUNT")+1]), int64(0) // last is the number of the newest posting that the reply shows to exist
	switch c[0] {
	case "XREAD":
		_, last = parseCursor(c[len(c)-1])
	case "XRANGE":
		_, last = parseCursor(c[2])
	case "XREVRANGE":
		if slices.Reverse(page); len(page) > 0 {
			last, count = page[0].number-1, math.MaxInt64
		}
	}
	for _, p := range page {
		if last++; last < 1 || last > int64(len(f.postings)) || !p.equal(f.postings[last-1]) {
			f.found("feed", o.Call, "a reader got %v, which is not posting %d of the final feed: %v", p, last, o)
			return
		}
	}
	if int64(len(page)) < count && last < least || last > most {
		f.found("feed", o.Call, "a page ends at posting %d, when there were %d to %d: %v", last, least, most, o)
	}
}

// stepsIn gives the indexes of the first and the last of an account's steps that can have been its latest. -1 is before it was opened.
func stepsIn(steps []accountStep, least, most int64) (first, last int) {
	upTo := func(number int64) int {
		return sort.Search(len(steps), func(i int) bool { return steps[i].number > number }) - 1
	}
	return upTo(least), upTo(most)
}

func (f *Feed) balances(o *Op) {
	least, most := f.window(o.Call, o.Ret)
	for i, r := range o.reply().A {
		steps := f.statements[o.Cmds[0][i+1]]
		first, last := stepsIn(steps, least, most)
		fits := func(s accountStep) bool { return len(r.A) == 2 && s.available == r.A[0].N && s.held == r.A[1].N }
		if f.checked("replay"); !slices.ContainsFunc(steps[max(0, first):max(0, first, last+1)], fits) {
			f.found("replay", o.Call, "postings %d to %d never give %s the balances of %v", least, most, o.Cmds[0][i+1], o)
		}
	}
}

func asksOfThePast(o *Op) bool { return o.name() == "ACCOUNT" && len(o.Cmds[0]) == 4 }

// pastAccount judges ACCOUNT with AT. The load gives only the cursors of receipts, and their times.
func (f *Feed) pastAccount(o *Op) {
	c, r := o.Cmds[0], o.reply()
	steps, upTo := f.statements[c[1]], f.postingsUpTo(c[3])
	last, _ := stepsIn(steps, upTo, upTo)
	right := r.T == '_'
	if last >= 0 {
		step := steps[last]
		right = r.field("available") == itoa(step.available) && r.field("held") == itoa(step.held) && r.field("asset") == f.postings[step.number-1].fields["asset"]
	}
	if f.checked("statement"); !right {
		f.found("statement", o.Call, "it is not what the account had after posting %d: %v", upTo, o)
	}
}

func listsPostings(o *Op) bool { return o.name() == "STATEMENT" || o.name() == "FIND" }

// statement judges STATEMENT and FIND.
func (f *Feed) statement(o *Op) {
	c, page := o.Cmds[0], postingsOf(o)
	named, _ := options(c[2:])
	length, number := len(f.byRef[c[1]]), func(i int) int64 { return f.byRef[c[1]][i] }
	if steps := f.statements[c[1]]; c[0] == "STATEMENT" {
		length, number = len(steps), func(i int) int64 { return steps[i].number }
	}
	if f.checked("statement"); o.reply().code() != map[bool]string{true: "NOACCOUNT"}[c[0] == "STATEMENT" && length == 0] {
		f.found("statement", o.Call, "the feed has %d such postings: %v", length, o)
	}
	upTo := func(n int64) int { return sort.Search(length, func(i int) bool { return number(i) > n }) }
	least, most := f.window(o.Call, o.Ret)
	if before := named["BEFORE"]; before != "" {
		limit := f.postingsUpTo(before)
		if strings.Contains(before, "-") {
			limit--
		}
		least, most = min(least, limit), min(most, limit)
	}
	first := upTo(f.postingsUpTo(named["AFTER"]))
	for end := upTo(least); end <= upTo(most); end++ {
		var want []Posting
		for n := range min(end-first, int(atoi(named["COUNT"]))) {
			i := end - 1 - n
			if named["ASC"] != "" {
				i = first + n
			}
			want = append(want, f.postings[number(i)-1])
		}
		if slices.EqualFunc(page, want, Posting.equal) {
			return
		}
	}
	f.found("statement", o.Call, "it is not that part of the feed up to any posting from %d to %d: %v", least, most, o)
}

// postingsUpTo counts the postings up to a cursor, or before a time.
func (f *Feed) postingsUpTo(moment string) int64 {
	time, number := parseCursor(moment)
	if number == 0 {
		return int64(sort.Search(len(f.postings), func(i int) bool { return f.postings[i].time >= time }))
	}
	return number
}
