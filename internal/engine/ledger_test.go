package engine

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/posting"
)

var ledgerSeeds = flag.Uint64("ledger-seeds", 150, "how many random histories to compare with the naive ledger, as many again with limits, and a third as many that cite postings")

// newLedgerWorld is a world in which postings are made.
func newLedgerWorld(t testing.TB) *world {
	w := newWorld(t)
	w.x.Activate(format.Newest)
	w.commit()
	return w
}

// eachPosting visits the stored postings from a number on, and checks that the blocks follow each other.
func (w *world) eachPosting(from uint64, visit func(*posting.Posting)) {
	var d posting.Decoder
	var last posting.Cursor
	for last.Number < w.last.Postings {
		h := d.Reset(w.stored[string(schema.BlockKey(last.Number+1))].Value)
		if h.First != last.Number+1 || h.PreviousTime != last.Time {
			w.t.Fatalf("the block %+v follows the posting %v", h, last)
		}
		for last = h.Last(); last.Number >= from && d.Next(); {
			if d.Posting.Cursor.Number >= from {
				visit(&d.Posting)
			}
		}
	}
	if last != w.last.LastPosting() {
		w.t.Fatalf("the last posting is %v, but the entry says %v", last, w.last.LastPosting())
	}
}

// line writes a request as a client might, with its options in any order and case.
func (r request) line(dice *rand.Rand) string {
	var head, options []string
	option := func(present bool, keyword string, value ...any) {
		if present && dice.IntN(2) == 0 {
			keyword = strings.ToLower(keyword)
		}
		if present {
			options = append(options, strings.TrimSpace(fmt.Sprintln(append([]any{keyword}, value...)...)))
		}
	}
	option(r.seconds > 0, "EX", r.seconds)
	option(r.memo != "", "MEMO", r.memo)
	option(r.asset != "", "ASSET", r.asset)
	option(r.state != "", "STATE", r.state)
	option(r.strict, "STRICT")
	option(r.force, "FORCE")
	option(r.keep, "KEEP")
	option(r.daily != "", "DAILY", r.daily)
	option(r.monthly != "", "MONTHLY", r.monthly)
	option(r.ceiling != "", "CEILING", r.ceiling)
	option(r.zone != "", "ZONE", r.zone)
	option(r.late, "LATE")
	option(r.draws, "DRAWS")
	option(r.at != "", "AT", r.at)
	var legs string
	for _, leg := range r.legs {
		amount := cmp.Or(map[int64]string{0: "ALL", zeroLeg: "0"}[leg.amount], fmt.Sprint(leg.amount))
		if r.upTo {
			amount = "UPTO " + amount
		}
		legs += fmt.Sprintf(" %s %s %s", leg.from, leg.to, amount)
	}
	switch r.verb {
	case "OPEN":
		head = []string{r.account, fmt.Sprint(r.amount)}
		option(r.floor == "none", "UNLIMITED")
		option(r.floor != "none" && (r.floor != "0" || dice.IntN(2) == 0), "FLOOR", r.floor)
	case "ALTER":
		head = []string{r.id, r.account}
		option(r.floor != "", "FLOOR", r.floor)
	case "ACCOUNT":
		head = []string{r.account}
	case "ADJUST":
		head = []string{r.id, r.other, fmt.Sprint(r.amount)}
		if r.by {
			head[2] = "BY " + head[2]
		}
	case "CAPTURE":
		head = []string{strings.TrimSuffix(fmt.Sprint(r.id, " ", r.amount), " 0")}
	case "POST":
		head, legs = []string{r.id}, " LEGS"+legs
		option(r.link != "", strings.ToUpper(r.link), r.other)
	default:
		head, legs = []string{r.id + legs}, ""
	}
	dice.Shuffle(len(options), func(i, j int) { options[i], options[j] = options[j], options[i] })
	if r.ref != "" {
		options = slices.Insert(options, len(r.id)%(len(options)+1), "REF "+r.ref)
	}
	return strings.Join(slices.Concat([]string{r.verb}, head, options), " ") + legs
}

// plain writes a reply as the book does.
func plain(r Reply) string {
	switch r.Kind {
	case KindError:
		return strings.Fields(show(r))[0]
	case KindMap:
		pairs := map[string]string{}
		for pair := range slices.Chunk(r.Items, 2) {
			pairs[string(pair[0].Text)] = string(pair[1].Text)
		}
		delete(pairs, "leg") // the stories check it
		return sortedPairs(pairs)
	case KindArray:
		var items []string
		for _, item := range r.Items {
			items = append(items, plain(item))
		}
		return fmt.Sprint(items)
	}
	return show(r)
}

// audit feeds the same random commands to the engine and to the book.
type audit struct {
	*world
	book, committed book
	dice            *rand.Rand
	made            []request
	checked         int                         // postings
	replayed        map[string]posting.Balances // from the postings alone
	seen            map[string]int
	// hasLimits makes a history of a few open accounts with limits and enough money, in which days go by.
	hasLimits bool
	// cites makes one in which postings outlast ids, ids are soon used again, and refunds have AT.
	cites bool
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

var auditAccounts = []string{"a", "b", "c", "d", strings.Repeat("long", 20)}

func (a *audit) amount() int64 {
	if a.dice.IntN(15) == 0 && (!a.hasLimits || a.dice.IntN(10) == 0) {
		return math.MaxInt64>>a.dice.IntN(2) - a.dice.Int64N(50)
	}
	return 1 + a.dice.Int64N(1+a.dice.Int64N(40))
}

// earlier is a recent request, if possible with one of some verbs.
func (a *audit) earlier(verbs ...string) (r request) {
	if a.hasLimits && slices.Equal(verbs, []string{"HOLD"}) && a.dice.IntN(3) > 0 {
		for _, r := range slices.Backward(a.made) {
			if r.verb == "HOLD" && a.book.ids[r.id].state == "held" {
				return r
			}
		}
	}
	for range 15 {
		if n := len(a.made); n > 0 {
			if r = a.made[n-1-a.dice.IntN(min(n, 40))]; slices.Contains(verbs, r.verb) && a.book.ids[r.id].state != "refused" {
				break
			}
		}
	}
	if r.id == "" {
		r.id = "unknown"
	}
	return r
}

func (a *audit) draw() request {
	dice := a.dice
	account := func() string { return pick(dice, auditAccounts...) }
	leg := func() bookLeg {
		from := dice.IntN(len(auditAccounts))
		return bookLeg{auditAccounts[from], auditAccounts[(from+1+dice.IntN(81)/20)%len(auditAccounts)], a.amount()}
	}
	floor := func() string {
		return pick(dice, "0", "0", "none", "-20", "15", fmt.Sprint(math.MinInt64), fmt.Sprint(math.MaxInt64))
	}
	r := request{id: pick(dice, fmt.Sprint("id", len(a.made)), fmt.Sprintf("f%031x", len(a.made)))}
	if dice.IntN(20) == 0 {
		r.id = a.earlier("RELEASE", "TRANSFER").id
	}
	r.verb = pick(dice, "OPEN", "ALTER", "ACCOUNT", "LOOKUP", "LOOKUP", "TRANSFER", "TRANSFER", "HOLD", "HOLD", "HOLD", "CAPTURE", "RELEASE", "ADJUST", "POST", "POST", "POST", "POST")
	if len(a.made) < 12 {
		r.verb = "OPEN"
	}
	switch r.verb {
	case "OPEN":
		r = request{verb: r.verb, account: account(), amount: pick(dice, 0, -10, 300, 300, a.amount()), floor: floor(), strict: dice.IntN(2) == 0}
		if dice.IntN(25) > 0 {
			r.asset = "USD"
		}
	case "ACCOUNT":
		r.account = account()
	case "ALTER":
		if r.account, r.state = account(), pick(dice, "", "open", "open", "open", "open", "open", "nodebit", "frozen", "closed"); r.state == "" || dice.IntN(3) == 0 {
			r.floor = floor()
		}
	case "LOOKUP":
		r.id = a.earlier(pick(dice, "TRANSFER", "POST", "HOLD", "")).id
	case "CAPTURE":
		r.id, r.amount = a.earlier(pick(dice, "HOLD", "HOLD", "")).id, pick(dice, 0, 1, a.amount())
	case "RELEASE":
		r.id = pick(dice, r.id, a.earlier("HOLD").id, a.earlier("HOLD").id, a.earlier().id)
	case "ADJUST":
		r.link, r.other, r.seconds = "hold", a.earlier(pick(dice, "HOLD", "HOLD", "")).id, dice.Int64N(3)
		r.amount = pick(dice, 0, a.book.ids[r.other].held, a.amount(), a.amount())
		if r.by = dice.IntN(2) == 0; r.by {
			r.amount *= pick[int64](dice, 1, -1)
		}
	case "HOLD":
		r.upTo = dice.IntN(3) == 0
		r.legs, r.seconds, r.memo = []bookLeg{leg()}, dice.Int64N(4), pick(dice, "", "room")
	default:
		for r.legs = []bookLeg{leg()}; dice.IntN(3) == 0; {
			r.legs = append(r.legs, leg())
		}
		if r.verb == "POST" {
			a.varyPost(&r)
		}
	}
	if r.verb == "HOLD" || r.verb == "POST" { // the choice takes no dice, so that the histories keep the rare outcomes that they had without it
		r.ref = []string{"", "order", "", r.id, strings.Repeat("r", posting.MaxRefBytes)}[len(a.made)%5]
	}
	if a.hasLimits && (r.verb == "OPEN" || r.verb == "ALTER") {
		a.varyLimits(&r)
	}
	if a.cites {
		a.varyCitations(&r)
	}
	return r
}

func (a *audit) varyCitations(r *request) {
	dice, postings := a.dice, a.book.postings
	switch r.verb {
	case "OPEN":
		r.amount, r.floor, r.asset = 3000, "0", "USD"
	case "ALTER":
		r.floor, r.state = "", "open"
	case "HOLD", "TRANSFER":
		if r.seconds = 0; len(postings) > 0 && dice.IntN(3) == 0 {
			r.id = cmp.Or(pick(dice, postings...)["id"], r.id)
		}
	}
	if r.verb != "POST" && r.verb != "ACCOUNT" || r.link == "hold" || r.draws && dice.IntN(30) > 0 || len(postings) == 0 || dice.IntN(5) == 0 {
		return
	}
	p := pick(dice, postings...)
	for range 10 { // mostly a payment, and often one by a hold
		if p["refund"] == "" && (p["kind"] == "capture" || p["kind"] == "transfer" && dice.IntN(3) == 0) {
			break
		}
		p = pick(dice, postings...)
	}
	amount, _ := strconv.ParseInt(p["amount"], 10, 64)
	*r = request{verb: "POST", id: r.id, draws: r.draws, link: "refund", other: cmp.Or(p["id"], "none"), at: p["cursor"]}
	r.legs = []bookLeg{{p["to"], cmp.Or(p["from"], "a"), max(1, pick(dice, amount, amount/2+1, 1))}}
	switch millis, number, _ := strings.Cut(r.at, "-"); dice.IntN(30) {
	case 0:
		r.at = pick(dice, postings...)["cursor"]
	case 1:
		r.at = pick(dice, millis+"1-"+number, millis+"-"+number+"000", millis+"-0")
	}
}

func (a *audit) varyLimits(r *request) {
	limit := func(usual int) string {
		if a.dice.IntN(2) == 0 {
			return ""
		}
		around := fmt.Sprint(usual/2 + a.dice.IntN(usual))
		return pick(a.dice, around, around, around, around, "0", fmt.Sprint(math.MaxInt64), map[string]string{"ALTER": "none"}[r.verb])
	}
	r.daily, r.monthly, r.ceiling = limit(80), limit(200), limit(500)
	r.zone = pick(a.dice, "", "", "", "+00:00", "+05:45", "-12:00", "+14:00")
	if r.verb == "OPEN" {
		r.amount, r.floor, r.asset = 300, "0", "USD"
	} else {
		r.floor, r.state = "", "open"
	}
}

func (a *audit) varyPost(r *request) {
	dice := a.dice
	r.memo, r.force, r.link = pick(dice, "", "rent"), dice.IntN(5) == 0, pick(dice, "", "hold", "refund")
	if dice.IntN(5) == 0 && (r.link == "" || dice.IntN(10) == 0) {
		r.legs[dice.IntN(len(r.legs))].amount = 0
	}
	defer func() {
		if i := dice.IntN(len(r.legs)); dice.IntN(4) == 0 && (i > 0 || dice.IntN(20) == 0) {
			r.legs[i].amount = zeroLeg
		}
	}()
	switch r.link {
	case "hold":
		hold := a.earlier("HOLD")
		r.late = dice.IntN(2) == 0
		if r.other, r.keep = hold.id, dice.IntN(2) == 0; len(hold.legs) > 0 && dice.IntN(10) > 0 {
			r.legs[0].from, r.legs[0].to = hold.legs[0].from, hold.legs[0].to
		}
	case "refund":
		original := a.earlier(pick(dice, "TRANSFER", "POST", "CAPTURE"))
		if r.draws = dice.IntN(3) == 0; r.draws && original.link == "hold" {
			original.id = original.other
		}
		if r.other = original.id; original.verb == "CAPTURE" {
			original.legs = []bookLeg{{a.book.ids[r.other].from, a.book.ids[r.other].to, 1}}
		}
		for i := range r.legs {
			if len(original.legs) > 0 && original.legs[0].from != "" && dice.IntN(10) > 0 {
				back := pick(dice, original.legs...)
				r.legs[i] = bookLeg{back.to, back.from, pick(dice, 1, 2, max(back.amount, 1))}
			}
		}
	}
}

// next gives a new request, or repeats a recent one.
func (a *audit) next() request {
	r := a.draw()
	if n := len(a.made); n > 0 && a.dice.IntN(6) == 0 {
		r = a.made[n-1-a.dice.IntN(min(n, 60))]
	}
	a.made = append(a.made, r)
	return r
}

// step runs a command, a script or a MULTI. A long MULTI gets a block of its own.
func (a *audit) step() {
	a.book.user = pick(a.dice, "", "shop", "bank")
	var c Command
	var lines, wants []string
	var want string
	switch form := a.dice.IntN(200); {
	case form < 20:
		var requests []request
		names := slices.Clone(auditAccounts)
		for range 1 + a.dice.IntN(4) {
			r := a.next()
			requests, lines, names = append(requests, r), append(lines, r.line(a.dice)), append(names, r.id, r.other)
		}
		c, _ = Script([]byte(strings.Join(lines, "\n")), words(strings.Join(names, " ")), nil, false)
		want = a.book.script(requests)
	case form < 40:
		var parts []Command
		if form < 25 {
			parts, wants = append(parts, mustParse(a.t, "SET k "+strings.Repeat("v", schema.LargeBlockBytes))), append(wants, "OK")
		}
		for range 1 + a.dice.IntN(8) {
			r := a.next()
			lines, wants = append(lines, r.line(a.dice)), append(wants, a.book.run(r))
			parts = append(parts, mustParse(a.t, lines[len(lines)-1]))
		}
		c, want = Transaction(parts, nil), fmt.Sprint(wants)
	default:
		r := a.next()
		_, forgotten := a.book.original(r)
		lines, want = []string{r.line(a.dice)}, a.book.run(r)
		c = mustParse(a.t, lines[0])
		outcome := "ok"
		if strings.HasPrefix(want, "-") && want[1] > '9' {
			outcome = want
		}
		a.seen[strings.TrimSpace(r.verb+" "+r.link)+" "+outcome]++
		for option, given := range map[string]bool{"UPTO": r.upTo, "BY": r.by, "LATE": r.late, "DRAWS": r.draws, "AT": r.at != "", "forgotten": forgotten, "reused": forgotten && a.book.ids[r.other].state != ""} {
			if given {
				a.seen[option+" "+outcome]++
			}
		}
	}
	in := codec.NewReader(c.By(NewLogin(a.book.user, false), format.Newest).Append(nil))
	if c = ReadCommand(in); in.Finish() != nil {
		a.t.Fatalf("the leader refuses %q", lines)
	}
	if got := plain(a.execute(c)); got != want {
		a.t.Fatalf("%q\n got %s\nwant %s", lines, got, want)
	}
}

// settle commits the entry, compares its postings with the book's, and checks that replaying them gives every balance.
func (a *audit) settle() {
	a.commit()
	a.book.lastTime = max(a.book.lastTime, int64(a.last.PostingFloor)) // period_test.go checks that
	a.committed = a.book.clone()
	a.eachPosting(uint64(a.checked)+1, func(p *posting.Posting) {
		pairs := map[string]string{"cursor": p.Cursor.String()}
		for _, f := range new(posting.Fields).Of(p) {
			pairs[f.Name] = string(f.Value)
		}
		if got := sortedPairs(pairs); a.checked >= len(a.book.postings) || got != sortedPairs(a.book.postings[a.checked]) {
			a.t.Fatalf("\n got %s\nwant %s", got, a.book.postings[a.checked:])
		}
		a.checked++
		again := *p
		again.From.Balances, again.To.Balances = a.replayed[string(p.From.Name)], a.replayed[string(p.To.Name)]
		money.Apply(&again)
		a.replayed[string(p.From.Name)], a.replayed[string(p.To.Name)] = again.From.Balances, again.To.Balances
	})
	if a.checked != len(a.book.postings) {
		a.t.Fatalf("these postings are missing: %s", a.book.postings[a.checked:])
	}
	excess := map[string]int64{}
	for key, e := range a.stored {
		if key[0] == NamespaceAccount {
			var stored money.Account
			if schema.DecodeAccount(e.Key, e.Value, &stored); stored.Balances != a.replayed[key[1:]] {
				a.t.Fatalf("%s has %v, but its postings give %v", key, stored.Balances, a.replayed[key[1:]])
			}
		}
		account, amount := schema.HoldBalance(e.Key, e.Value)
		excess[string(account)] += amount
	}
	for account, amount := range excess {
		if amount != 0 {
			a.t.Fatalf("%s holds %d more than its holds", account, amount)
		}
	}
}

// disturb ends entries, loses them, lets time pass and forgets ids.
func (a *audit) disturb() {
	switch n := a.dice.IntN(100); {
	case n < 10:
		a.settle()
	case n < 18:
		d := time.Second
		if n == 10 && a.dice.IntN(2) == 0 {
			d += testRetention
		}
		a.settle()
		a.wait(d)
		a.book.now += d.Milliseconds()
		a.book.forget(testRetention.Milliseconds())
		a.settle()
		if a.dice.IntN(2) == 0 {
			a.dropForgotten()
		}
	case n < 20:
		a.sweepAll()
	case n < 22:
		a.failOver()
		a.x.Activate(format.Newest)
		a.book = a.committed.clone()
	case n >= 95 && a.hasLimits:
		a.settle()
		a.book.skew += pick(a.dice, 5*time.Hour, 24*time.Hour, 24*time.Hour, -24*time.Hour, -24*time.Hour, -48*time.Hour, 9*24*time.Hour).Milliseconds()
		a.x.SetSkew(Skew(time.Duration(a.book.skew) * time.Millisecond))
		a.settle()
	case n < 23:
		a.settle()
		a.restore()
	case n < 24: // about half of the ids are then forgotten, such as a hold without its late payment
		a.settle()
		a.wait(testRetention/2 + time.Minute)
		a.book.now += (testRetention/2 + time.Minute).Milliseconds()
		a.book.forget(testRetention.Milliseconds())
		a.settle()
	case n < 26 && a.cites: // some of the sweeps come just before postings lapse
		d := pick(a.dice, testRetention, testRetention+time.Second)
		a.settle()
		a.wait(d)
		a.book.now += d.Milliseconds()
		a.book.forget(testRetention.Milliseconds())
		a.sweepAll()
	}
}

func (a *audit) sweepAll() {
	a.settle()
	var keys [][]byte
	for _, key := range slices.Sorted(maps.Keys(a.stored)) {
		if keys = append(keys, []byte(key)); key[0] == NamespaceID {
			a.book.expire(key[1:])
		}
	}
	a.execute(Sweep(keys))
}

// restore starts a new cluster from what a backup would have.
func (a *audit) restore() {
	maps.DeleteFunc(a.stored, func(_ string, e Effect) bool {
		return e.Key[0] != posting.Namespace && !schema.Lasting(e.Key, e.Value, a.last.Times)
	})
	a.last.Times, a.wall = a.last.Restored(), a.wall+Time(time.Second)
	a.failOver()
	a.x.Activate(format.Newest)
	a.book.now += time.Second.Milliseconds()
	a.x.AddUptime(time.Second)
	a.book.forget(testRetention.Milliseconds())
	a.x.ResumeExpiry()
	a.x.firstFork, a.x.lastFork = 0, 0 // fork_test.go checks the step that a fork may give the postings' time
	a.settle()
}

func TestTheLedgerAgreesWithANaiveBook(t *testing.T) {
	seen, histories := map[string]int{}, uint64(0)
	withLimits := *ledgerSeeds
	if testing.Short() { // the race detector makes it slow, and it has one goroutine
		withLimits /= 10
	}
	for seed := range *ledgerSeeds + withLimits + withLimits/3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			a := &audit{world: newLedgerWorld(t), dice: rand.New(rand.NewPCG(seed, 7)), replayed: map[string]posting.Balances{}, seen: seen, cites: seed >= *ledgerSeeds+withLimits}
			a.hasLimits = seed >= *ledgerSeeds && !a.cites
			a.book = book{accounts: map[string]bookAccount{}, ids: map[string]bookID{}, lumped: map[string]bool{}, past: map[int]bookID{}, now: testEpoch.Millis()}
			if a.cites {
				a.book.keptFor = (4 * testRetention).Milliseconds()
				a.x.RaisePostingRetention(4 * testRetention)
				a.commit()
			}
			a.committed = a.book.clone()
			for range 250 {
				a.step()
				a.disturb()
			}
			a.settle()
			histories++
		})
	}
	for command, outcomes := range map[string]string{
		"OPEN":        "ok -ERR -EXISTS",
		"ALTER":       "ok -NOACCOUNT -NOTEMPTY -IDCONFLICT",
		"TRANSFER":    "ok -ERR -NOACCOUNT -WRONGASSET -BLOCKED -NOFUNDS -LIMIT -CEILING -IDCONFLICT",
		"HOLD":        "ok -ERR -NOACCOUNT -WRONGASSET -BLOCKED -NOFUNDS -SETTLED",
		"CAPTURE":     "ok -ERR -NOHOLD -SETTLED -BLOCKED -CEILING",
		"ADJUST hold": "ok -NOHOLD -SETTLED -BLOCKED -NOFUNDS",
		"POST":        "ok -ERR -NOACCOUNT -WRONGASSET -BLOCKED -NOFUNDS",
		"POST hold":   "ok -ERR -NOACCOUNT -WRONGASSET -NOHOLD -SETTLED -BLOCKED -NOFUNDS",
		"POST refund": "ok -ERR -NOACCOUNT -WRONGASSET -NOORIGINAL -BLOCKED -EXCEEDS -NOFUNDS",
		"UPTO":        "ok -ERR -NOACCOUNT -BLOCKED -NOFUNDS -LIMIT -CEILING",
		"BY":          "ok -NOHOLD -SETTLED -BLOCKED -NOFUNDS -LIMIT -CEILING",
		"LATE":        "ok -NOHOLD -BLOCKED -NOFUNDS -LIMIT -CEILING",
		"DRAWS":       "ok -NOORIGINAL -BLOCKED -EXCEEDS",
		"AT":          "ok -ERR -NOORIGINAL -EXCEEDS",
		"forgotten":   "ok -NOORIGINAL -EXCEEDS",
		"reused":      "ok -EXCEEDS",
	} {
		for outcome := range strings.FieldsSeq(outcomes) {
			needsAll := outcome == "-LIMIT" || outcome == "-CEILING" || slices.Contains([]string{"AT", "forgotten", "reused"}, command)
			if (histories >= 300 || histories >= 100 && !needsAll) && seen[command+" "+outcome] == 0 {
				t.Errorf("no %s had the outcome %s", command, outcome)
			}
		}
	}
	t.Log(seen)
}
