package clustersim

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/posting"
)

// Feed has the faults of Mixed, while a client follows the feed through every gateway, and compares statements with it.
var Feed Plot = (*world).playFeed

const (
	feedPace = 150 * time.Millisecond
	// longAgo is an uptime since which anything may have lapsed.
	longAgo = time.Duration(math.MinInt64 / 2)
)

func (w *world) playFeed() {
	ctx, cancel := context.WithCancel(context.Background())
	r := &feedReader{w: w, teller: w.tellerWith(rand.New(rand.NewPCG(w.seed, 200)), w.dialCrowd)}
	r.startOver(0)
	buyer := w.tellerWith(rand.New(rand.NewPCG(w.seed, 201)), w.dialCrowd)
	var clients sync.WaitGroup
	clients.Go(func() { r.run(ctx) })
	clients.Go(func() { payWithReferences(ctx, buyer) })
	w.play()
	cancel()
	clients.Wait()
	if !w.await(recoverWithin, r.catchUp) {
		w.failWithStatus(Durable, "the feed cannot be read")
	}
}

// feedReader keeps every posting that it has been given, and replays them.
type feedReader struct {
	w      *world
	teller *teller

	seen     []seenPosting       // without a gap
	balances map[string][2]int64 // available and held, by the postings so far
	paid     map[string]int      // how many postings each of its own payments has
	owed     []string            // its payments that were acknowledged, and have yet to be looked for
	// caughtUp is the uptime before its last read that reached the end. Every later posting was made after that.
	caughtUp time.Duration
}

type seenPosting struct {
	cursor    posting.Cursor
	fields    map[string]string
	madeAfter time.Duration // in uptime
}

func (p seenPosting) String() string { return fmt.Sprint(p.cursor, p.fields) }

func (r *feedReader) startOver(caughtUp time.Duration) {
	r.seen, r.owed, r.caughtUp = nil, nil, caughtUp
	r.balances, r.paid = map[string][2]int64{}, map[string]int{}
}

func (r *feedReader) run(ctx context.Context) {
	for _, open := range [][]any{{"OPEN", "reader", 0, "UNLIMITED"}, {"OPEN", "payee", 0}} {
		if _, ok := r.teller.persist(ctx, open...); !ok {
			return
		}
	}
	for n := 0; clock.Sleep(ctx, feedPace); n++ {
		id := fmt.Sprint("feed-", n)
		if _, err := r.teller.call("TRANSFER", id, "reader", "payee", 1); err == nil {
			r.owed = append(r.owed, id)
		}
		if r.catchUp() && len(r.seen) > 0 {
			r.compareList()
			r.compareStatement(oneOf(r.teller.dice, "payee", "shop"))
			r.readAgain()
			r.comparePast()
		}
	}
}

// payWithReferences makes holds, partial captures, payments of two legs and refunds. It needs no answers, since the feed tells what came of them.
func payWithReferences(ctx context.Context, t *teller) {
	for _, open := range [][]any{{"OPEN", "buyer", 0, "UNLIMITED"}, {"OPEN", "seller", 0}} {
		if _, ok := t.persist(ctx, open...); !ok {
			return
		}
	}
	for step := 0; clock.Sleep(ctx, feedPace); step++ {
		id, earlier, ref := fmt.Sprint("ref-", step), fmt.Sprint("ref-", step-1), fmt.Sprint("order-", step%3)
		t.call([][]any{
			{"HOLD", id, "buyer", "seller", 5, "REF", ref, "EX", 2}, {"CAPTURE", earlier, 3},
			{"POST", id, "REF", ref, "LEGS", "buyer", "seller", 1, "buyer", "seller", 2}, {"POST", id, "REFUND", earlier, "LEGS", "seller", "buyer", 1},
		}[step%4]...)
	}
}

func (r *feedReader) mayHaveLapsed(madeAfter time.Duration) bool {
	return r.w.uptime()-madeAfter+uptimeSlack >= r.w.settings.IDRetention
}

// catchUp reads to the end of the feed, and reports whether it got there.
func (r *feedReader) catchUp() bool {
	for {
		var from posting.Cursor
		if len(r.seen) > 0 {
			from = r.seen[len(r.seen)-1].cursor
		}
		sent := r.w.uptime()
		reply, err := r.teller.call("XREAD", "COUNT", 1+r.teller.dice.IntN(50), "STREAMS", "postings", from)
		switch {
		case err != nil:
			return false
		case reply == "TRIMMED" && r.mayHaveLapsed(r.caughtUp):
			r.w.count("readers that fell behind the retention", 1)
			r.startOver(longAgo)
		case reply == nil:
			r.lookForOwed()
			r.caughtUp = sent
			return true
		default:
			streams, ok := reply.([]any)
			if !ok {
				r.w.fail(Durable, "the feed after %v is answered %v", from, reply)
			}
			for _, p := range r.parse(streams[0].([]any)[1]) {
				r.take(p)
			}
		}
	}
}

func (r *feedReader) parse(reply any) (postings []seenPosting) {
	list, ok := reply.([]any)
	if !ok {
		r.w.fail(Durable, "a read of postings is answered %v", reply)
	}
	for _, element := range list {
		p := seenPosting{fields: map[string]string{}, madeAfter: r.caughtUp}
		p.cursor, _ = posting.ParseCursor([]byte(element.([]any)[0].(string)), 0)
		for pair := range slices.Chunk(element.([]any)[1].([]any), 2) {
			p.fields[pair[0].(string)] = pair[1].(string)
		}
		postings = append(postings, p)
	}
	return postings
}

// take checks that a posting follows the last, and that it leads from the balances before it to those that it shows.
func (r *feedReader) take(p seenPosting) {
	if n := len(r.seen); n > 0 && (p.cursor.Number != r.seen[n-1].cursor.Number+1 || p.cursor.Time < r.seen[n-1].cursor.Time) {
		r.w.fail(Durable, "in the feed, %v follows %v", p, r.seen[n-1])
	} else if n == 0 && p.cursor.Number != 1 && !r.mayHaveLapsed(r.caughtUp) {
		r.w.fail(Durable, "the feed begins with %v", p)
	}
	if n := len(r.seen); n > 0 {
		r.checkPart(p, r.seen[n-1])
	}
	if ofBuyer := p.fields["from"] == "buyer" || p.fields["from"] == "seller"; ofBuyer != (p.fields["ref"] != "") {
		r.w.fail(Durable, "only the buyer's payments have a reference, and all of them do, but the feed has %v", p)
	}
	r.seen = append(r.seen, p)
	r.w.count("postings read from the feed", 1)
	if p.fields["from"] == "reader" {
		if r.paid[p.fields["id"]]++; r.paid[p.fields["id"]] > 1 {
			r.w.fail(PaidOnce, "the feed has a second %v", p)
		}
	}

	amount, _ := strconv.ParseInt(p.fields["amount"], 10, 64)
	changes := map[string]map[string][2]int64{
		"open": {"to": {amount, 0}}, "transfer": {"from": {-amount, 0}, "to": {amount, 0}}, "hold": {"from": {-amount, amount}},
		"capture": {"from": {0, -amount}, "to": {amount, 0}}, "release": {"from": {amount, -amount}}, "expire": {"from": {amount, -amount}},
	}
	for side, change := range changes[p.fields["kind"]] {
		var shown [2]int64
		shown[0], _ = strconv.ParseInt(p.fields[side+"_available"], 10, 64)
		shown[1], _ = strconv.ParseInt(p.fields[side+"_held"], 10, 64)
		before, known := r.balances[p.fields[side]]
		if (known || r.seen[0].cursor.Number == 1) && shown != [2]int64{before[0] + change[0], before[1] + change[1]} {
			r.w.fail(Money, "%v does not follow from the balances %v", p, before)
		}
		r.balances[p.fields[side]] = shown
	}
}

// checkPart expects the next part of a command until it has had its last, and then a first one or none.
func (r *feedReader) checkPart(p, last seenPosting) {
	follows := p.fields["part"] == "" || p.fields["part"] == "1"
	if part, _ := strconv.Atoi(last.fields["part"]); last.fields["part"] != last.fields["parts"] {
		follows = p.fields["part"] == fmt.Sprint(part+1) && p.fields["parts"] == last.fields["parts"] && p.fields["id"] == last.fields["id"]
	}
	if !follows {
		r.w.fail(Durable, "in the feed, %v follows %v", p, last)
	}
}

// compareList asks for the postings of a reference or an account between two that the feed has given, in either order.
func (r *feedReader) compareList() {
	const count = 8
	dice := r.teller.dice
	before := len(r.seen) - 1 - dice.IntN(min(len(r.seen), 100))
	after := dice.IntN(before + 1)
	command, field := []any{"FIND", fmt.Sprint("order-", dice.IntN(3))}, "ref"
	if dice.IntN(3) == 0 {
		command, field = []any{"STATEMENT", "payee"}, "to"
	}
	var want []seenPosting
	for _, p := range r.seen[min(after+1, before):before] {
		if p.fields[field] == command[1] && (field == "ref" || p.fields["to_available"] != "") {
			want = append(want, p)
		}
	}
	if command = append(command, "AFTER", r.seen[after].cursor, "BEFORE", r.seen[before].cursor, "COUNT", count); dice.IntN(2) == 0 {
		command = append(command, "ASC")
	} else {
		slices.Reverse(want)
	}
	switch reply, err := r.teller.call(command...); {
	case err != nil:
	case reply == "TRIMMED" && r.mayHaveLapsed(r.seen[after].madeAfter):
		r.w.count("lists refused as TRIMMED", 1)
	case fmt.Sprint(r.parse(reply)) != fmt.Sprint(want[:min(len(want), count)]):
		r.w.fail(Durable, "%v gives %v, where the feed has had %v", command, r.parse(reply), want)
	default:
		r.w.countIf("lists of a reference compared with the feed", field == "ref" && len(want) > 0)
	}
}

func (r *feedReader) lookForOwed() {
	for _, id := range r.owed {
		if r.paid[id] == 0 && !r.mayHaveLapsed(r.caughtUp) {
			r.w.fail(Linearizable, "the payment %s was acknowledged, and a later read of the feed ends without it", id)
		}
	}
	r.owed = nil
}

// compareStatement asks for the postings of an account before any that the feed has given.
func (r *feedReader) compareStatement(account string) {
	const count = 20
	before := len(r.seen) - 1 - r.teller.dice.IntN(min(len(r.seen), 300))
	var want []seenPosting
	for _, p := range slices.Backward(r.seen[:before]) {
		if len(want) < count && p.fields["to"] == account && p.fields["to_available"] != "" {
			want = append(want, p)
		}
	}
	if reply, err := r.teller.call("STATEMENT", account, "BEFORE", r.seen[before].cursor, "COUNT", count); err == nil && (reply != "NOACCOUNT" || len(want) > 0) {
		r.compareBackward("the statement of "+account, r.parse(reply), want)
	}
}

// comparePast asks what some account of the feed had at one of its cursors, or just before that cursor's millisecond.
func (r *feedReader) comparePast() {
	dice := r.teller.dice
	named, after := oneOf(dice, r.seen...), len(r.seen)-dice.IntN(min(len(r.seen), 300))
	account, moment := cmp.Or(named.fields[oneOf(dice, "from", "to")], named.fields["to"]), r.seen[after-1].cursor.String()
	if time := r.seen[after-1].cursor.Time; dice.IntN(2) == 0 {
		after, moment = slices.IndexFunc(r.seen, func(p seenPosting) bool { return p.cursor.Time == time }), fmt.Sprint(time)
	}
	var want any
	for _, p := range r.seen[:after] {
		for _, side := range []string{"from", "to"} {
			if p.fields[side] == account && p.fields[side+"_available"] != "" {
				want = []any{"available", p.fields[side+"_available"], "held", p.fields[side+"_held"], "asset", p.fields["asset"]}
			}
		}
	}
	if want == nil && r.seen[0].cursor.Number != 1 {
		return // the reader began too late to know
	}
	reply, err := r.teller.call("ACCOUNT", account, "AT", moment)
	switch {
	case err != nil:
	case reply == "TRIMMED" && r.mayHaveLapsed(r.seen[min(after, len(r.seen)-1)].madeAfter):
	case fmt.Sprint(reply) != fmt.Sprint(want):
		r.w.fail(Money, "%s had %v at %s, and is said to have had %v", account, want, moment, reply)
	default:
		r.w.count("past balances compared with the feed", 1)
	}
}

// readAgain checks that nothing in the feed has been taken back.
func (r *feedReader) readAgain() {
	const count = 10
	last := len(r.seen) - 1 - r.teller.dice.IntN(min(len(r.seen), 300))
	want := slices.Clone(r.seen[max(0, last+1-count) : last+1])
	slices.Reverse(want)
	if reply, err := r.teller.call("XREVRANGE", "postings", r.seen[last].cursor, "-", "COUNT", count); err == nil {
		r.compareBackward("the feed", r.parse(reply), want)
	}
}

// compareBackward lets a list end early only where its postings may have lapsed.
func (r *feedReader) compareBackward(what string, got, want []seenPosting) {
	same := func(a, b seenPosting) bool { return a.String() == b.String() }
	if len(got) > len(want) || !slices.EqualFunc(got, want[:len(got)], same) || len(got) < len(want) && !r.mayHaveLapsed(want[len(got)].madeAfter) {
		r.w.fail(Durable, "%s has %v, where the feed has had %v", what, got, want)
	}
	r.w.countIf("postings seen to have lapsed", len(got) < len(want))
	r.w.count("pages compared with the feed", 1)
}
