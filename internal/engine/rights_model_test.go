package engine

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"holdout/internal/codec"
	"holdout/internal/format"
	"holdout/internal/posting"
)

// bookUser is a user as the flags of `holdout user add` describe it. It judges requests by the book alone, and shares no code with the engine.
type bookUser struct {
	name               string
	payments           bool
	allow, debit, read []string
}

func drawUser(dice *rand.Rand) bookUser {
	some := func(from ...string) []string {
		return slices.DeleteFunc(from, func(string) bool { return dice.IntN(2) == 0 })
	}
	u := bookUser{name: pick(dice, "shop", "bank", "desk"), payments: dice.IntN(2) == 0, debit: some("a", "[bc]", "lo*g")}
	if len(u.debit) > 0 && dice.IntN(3) > 0 {
		u.read = some("d", "c*", "??")
	}
	if u.payments {
		u.allow = some("restrict", "restrict", "force", "resend")
	}
	return u
}

func matchesAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { matches, _ := path.Match(pattern, name); return matches })
}

func (u bookUser) debits(name string) bool { return len(u.debit) == 0 || matchesAny(u.debit, name) }

func (u bookUser) reads(name string) bool {
	return len(u.read) == 0 || matchesAny(u.read, name) || matchesAny(u.debit, name)
}

func (u bookUser) lacks(allowance string) bool {
	return u.payments && !slices.Contains(u.allow, allowance)
}

// objection names the rule that forbids a well-formed request, if one does.
func (u bookUser) objection(b *book, r request) string {
	id, known := b.ids[r.id]
	switch r.verb {
	case "ACCOUNT":
		if !u.reads(r.account) {
			return "read"
		}
	case "LOOKUP":
		if known && len(u.read) > 0 && id.shown["user"] != u.name && (id.shown["from"] == "" || !u.reads(id.shown["from"]) && !u.reads(id.shown["to"])) {
			return "read"
		}
	case "OPEN":
		if u.payments && (r.amount != 0 || r.floor == "none" || r.floor[0] == '-') {
			return "role"
		} else if !u.debits(r.account) {
			return "debit"
		}
	case "ALTER":
		if _, exists := b.accounts[r.account]; u.lacks("restrict") {
			return "role"
		} else if !u.debits(r.account) {
			return "debit"
		} else if u.payments && !known && exists {
			return loosened(b.accounts[r.account], r)
		}
	case "CAPTURE", "RELEASE", "ADJUST":
		if r.verb == "ADJUST" {
			id = b.ids[r.other]
		}
		if id.isHold && !u.debits(id.from) {
			return "debit"
		}
	}
	if r.force && u.lacks("force") {
		return "role"
	} else if slices.ContainsFunc(r.legs, func(leg bookLeg) bool { return !u.debits(leg.from) }) {
		return "debit"
	}
	return ""
}

// loosened names what an ALTER would loosen.
func loosened(a bookAccount, r request) string {
	states := []string{"open", "nodebit", "frozen", "closed"}
	switch floor := parseFloor(r.floor); {
	case r.state != "" && slices.Index(states, r.state) < slices.Index(states, a.state):
		return "state"
	case r.zone != "" && strings.TrimPrefix(r.zone, "+00:00") != a.limits["zone"]:
		return "zone"
	case r.floor != "" && a.floor != nil && (floor == nil || floor.Cmp(a.floor) < 0):
		return "floor"
	case floor != nil && a.floor == nil && floor.Sign() < 0 && floor.Cmp(a.available) < 0:
		return "credit"
	}
	for name, asked := range map[string]string{"daily": r.daily, "monthly": r.monthly, "ceiling": r.ceiling} {
		if has := a.limits[name]; asked != "" && has != "" && (asked == "none" || parseFloor(asked).Cmp(parseFloor(has)) > 0) {
			return "limit"
		}
	}
	return ""
}

// touchesUnlimited reports a request that the role payments may or may not be refused: see TestTheRolePaymentsCannotMakeMoney.
func (b *book) touchesUnlimited(r request) bool {
	isUnlimited := func(leg bookLeg) bool { a, exists := b.accounts[leg.from]; return exists && a.floor == nil }
	return slices.ContainsFunc(r.legs, isUnlimited) || r.verb == "ADJUST" && isUnlimited(bookLeg{from: b.ids[r.other].from})
}

// stepAs runs one request of a user alone, in a MULTI, in a script or, if it is forbidden, under RESEND.
func (a *audit) stepAs(u bookUser) {
	r := a.next()
	if r.verb == "ALTER" && a.hasLimits && a.dice.IntN(2) == 0 { // one change at a time is more often a restriction
		r = pick(a.dice, request{daily: r.daily}, request{monthly: r.monthly}, request{ceiling: r.ceiling}, request{zone: r.zone})
		r.verb, r.id, r.account, r.state = "ALTER", fmt.Sprint("alter", len(a.made)), pick(a.dice, auditAccounts...), "open"
	}
	u.payments = u.payments && !a.book.touchesUnlimited(r)
	a.book.user = u.name
	login, line := loginWith(a.t, u.name, u.payments, u.allow, u.debit, u.read), r.line(a.dice)
	c, objection, want := mustParse(a.t, line), "", "-NOPERM"
	if !c.IsConstant() {
		objection = u.objection(&a.book, r)
	}
	form := pick(a.dice, "alone", "alone", "MULTI", "script", "RESEND")
	if form == "RESEND" && (objection == "" || !c.Unpack().NamesEveryAmount()) {
		form = "alone"
	}
	switch {
	case form == "script" && objection == "":
		want = a.book.script([]request{r})
	case objection == "":
		want = a.book.run(r)
	case form == "script" && r.link == "hold": // a script that fails expires the overdue holds that it has tried
		a.book.expire(r.other)
	case form == "script" && (r.verb == "CAPTURE" || r.verb == "RELEASE"):
		a.book.expire(r.id)
	}
	a.seen[r.verb+" "+objection]++
	a.seen[form+" "+objection]++
	switch c = c.By(login, format.Newest); {
	case form == "script":
		c, _ = Script([]byte(line), words(strings.Join(append([]string{r.id, r.other}, auditAccounts...), " ")), nil, false)
	case c.IsConstant():
	case form == "MULTI":
		if c = Transaction([]Command{c}, nil); objection == "" {
			want = "[" + want + "]"
		}
	case form == "RESEND":
		c = Transaction([]Command{mustParse(a.t, "RESEND"), c}, nil)
	}
	in := codec.NewReader(c.By(login, format.Newest).Append(nil))
	if c = ReadCommand(in); in.Finish() != nil {
		a.t.Fatalf("the leader refuses %q", line)
	}
	run := a.execute
	if c.ReadOnly() && a.dice.IntN(2) == 0 { // as at a gateway
		a.settle()
		run = func(c Command) Reply { defer a.settle(); return a.do(c) }
	}
	if got := plain(run(c)); got != want {
		a.t.Fatalf("%q, %s, by %+v\n got %s\nwant %s %s", line, form, u, got, want, objection)
	}
}

// The book never hears of a forbidden request. So one that had spent an id or moved money would show in a later reply, or in the postings.
func TestRightsAgreeWithANaiveJudge(t *testing.T) {
	seen, seeds := map[string]int{}, uint64(120)
	if testing.Short() {
		seeds = 20
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			a := &audit{world: newLedgerWorld(t), dice: rand.New(rand.NewPCG(seed, 11)), replayed: map[string]posting.Balances{}, seen: seen, hasLimits: seed%2 == 1}
			a.book = book{accounts: map[string]bookAccount{}, ids: map[string]bookID{}, lumped: map[string]bool{}, past: map[int]bookID{}, now: testEpoch.Millis()}
			a.committed = a.book.clone()
			for range 300 {
				if len(a.made) < 12 || a.dice.IntN(3) == 0 {
					a.step()
				} else {
					a.stepAs(drawUser(a.dice))
				}
				a.disturb()
			}
			a.settle()
			seen["histories"]++
		})
	}
	for what, objections := range map[string]string{
		"ACCOUNT": "read", "LOOKUP": "read", "OPEN": "role debit", "ALTER": "role debit state zone floor credit limit", "TRANSFER": "debit", "POST": "role debit",
		"HOLD": "debit", "CAPTURE": "debit", "RELEASE": "debit", "ADJUST": "debit", "MULTI": "read debit limit", "script": "read debit role limit", "RESEND": "read debit role limit",
	} {
		for objection := range strings.FieldsSeq(objections) {
			if seen["histories"] >= 120 && seen[what+" "+objection] == 0 {
				t.Errorf("no %s was refused for %s", what, objection)
			}
		}
	}
}
