package engine

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// twin is the money rules written the slow and obvious way: unbounded integers,
// whole commands remembered as text, and a copy of all accounts for each change.
// It counts time in whole seconds, and answers errors with their code only.
type twin struct {
	accounts map[string]twinAccount
	ids      map[string]*twinID
	now      int64
	opened   big.Int // all the money there should be
}

type twinAccount struct {
	available, held *big.Int
	unlimited       bool
}

type twinID struct {
	command, outcome, state string
	hold                    *twinLeg // if one was granted
	expires, captured       int64
}

type twinLeg struct {
	from, to string
	amount   int64
}

func sum(a *big.Int, b int64) *big.Int { return new(big.Int).Add(a, big.NewInt(b)) }

// move changes one account, and tells whether its numbers still fit.
func move(accounts map[string]twinAccount, name string, available, held int64) bool {
	a := accounts[name]
	a.available, a.held = sum(a.available, available), sum(a.held, held)
	accounts[name] = a
	return a.available.IsInt64() && a.held.IsInt64() && new(big.Int).Add(a.available, a.held).IsInt64()
}

func (tw *twin) open(name string, balance int64, unlimited bool) string {
	if _, exists := tw.accounts[name]; exists {
		return "0"
	}
	tw.accounts[name] = twinAccount{big.NewInt(balance), new(big.Int), unlimited}
	tw.opened.Set(sum(&tw.opened, balance))
	return "1"
}

func (tw *twin) pay(legs []twinLeg, hold bool) string {
	for _, leg := range legs {
		if tw.accounts[leg.from].held == nil || tw.accounts[leg.to].held == nil {
			return "-NOACCOUNT"
		}
	}
	next := maps.Clone(tw.accounts)
	for _, leg := range legs {
		if payer := next[leg.from]; !payer.unlimited && sum(payer.available, -leg.amount).Sign() < 0 {
			return "-NOFUNDS"
		}
		if hold && !move(next, leg.from, -leg.amount, leg.amount) ||
			!hold && !(move(next, leg.from, -leg.amount, 0) && move(next, leg.to, leg.amount, 0)) {
			return "-ERR"
		}
	}
	tw.accounts = next
	return next[legs[0].from].available.String()
}

func (tw *twin) decide(command, id string, legs []twinLeg, seconds int64) string {
	hold := strings.HasPrefix(command, "HOLD")
	switch first := tw.ids[id]; {
	case slices.ContainsFunc(legs, func(leg twinLeg) bool { return leg.from == leg.to }):
		return "-ERR"
	case first == nil:
	case first.command == command:
		return first.outcome
	case first.command == "" && hold:
		return "-SETTLED"
	default:
		return "-IDCONFLICT"
	}
	record := &twinID{command: command, outcome: tw.pay(legs, hold), state: "posted", expires: math.MaxInt64}
	switch {
	case record.outcome == "-ERR":
		return "-ERR"
	case strings.HasPrefix(record.outcome, "-NO"):
		record.state = "refused"
	case hold:
		record.state, record.hold = "held", &legs[0]
		if seconds > 0 {
			record.expires = tw.now + seconds
		}
	}
	tw.ids[id] = record
	return record.outcome
}

func (tw *twin) end(h *twinID, state string, paid int64) bool {
	next := maps.Clone(tw.accounts)
	if !move(next, h.hold.from, h.hold.amount-paid, -h.hold.amount) || !move(next, h.hold.to, paid, 0) {
		return false
	}
	tw.accounts, h.state, h.captured = next, state, paid
	return true
}

func (tw *twin) expire(ids ...string) {
	for _, id := range ids {
		if h := tw.ids[id]; h != nil && h.state == "held" && tw.now > h.expires {
			tw.end(h, "expired", 0)
		}
	}
}

func (tw *twin) capture(id string, amount int64) string {
	tw.expire(id)
	h := tw.ids[id]
	if h == nil || h.state == "posted" || h.state == "refused" {
		return "-NOHOLD"
	}
	if amount == 0 && h.hold != nil {
		amount = h.hold.amount
	}
	if h.state == "held" && (amount > h.hold.amount || !tw.end(h, "captured", amount)) {
		return "-ERR"
	}
	if h.state != "captured" || h.captured != amount {
		return "-SETTLED"
	}
	return fmt.Sprint(amount)
}

func (tw *twin) release(id string) string {
	tw.expire(id)
	if tw.ids[id] == nil {
		tw.ids[id] = &twinID{state: "released", hold: &twinLeg{}}
	}
	h := tw.ids[id]
	if h.hold == nil {
		return "-NOHOLD"
	}
	if h.state == "held" {
		tw.end(h, "released", 0)
	}
	if h.state != "released" {
		return "-SETTLED"
	}
	return fmt.Sprint(h.hold.amount)
}

// trial feeds the same random commands to the engine and to its twin.
type trial struct {
	*world
	twin    twin
	random  *rand.Rand
	step    int
	history []func() (line, want string)
}

var trialAccounts = []string{"a", "b", "c", "d", "e"}

func (tr *trial) account() string { return trialAccounts[tr.random.IntN(len(trialAccounts))] }

func (tr *trial) amount() int64 {
	if tr.random.IntN(6) == 0 {
		return math.MaxInt64>>tr.random.IntN(2) - tr.random.Int64N(50)
	}
	return 1 + tr.random.Int64N(40)
}

// draw makes a command, as a function that gives its text and the twin's reply.
func (tr *trial) draw() func() (line, want string) {
	tw, id := &tr.twin, fmt.Sprint("id", tr.step/2+tr.random.IntN(6))
	legs := []twinLeg{{tr.account(), tr.account(), tr.amount()}}
	leg := legs[0]
	switch tr.random.IntN(10) {
	case 0:
		option := []string{"", "", " UNLIMITED"}[tr.random.IntN(3)]
		return func() (string, string) {
			return fmt.Sprint("OPEN ", leg.from, " ", leg.amount, option), tw.open(leg.from, leg.amount, option != "")
		}
	case 1, 2, 3:
		line := "TRANSFER " + id
		for tr.random.IntN(3) == 0 {
			legs = append(legs, twinLeg{tr.account(), tr.account(), tr.amount()})
		}
		for _, leg := range legs {
			line += fmt.Sprintf(" %s %s %d", leg.from, leg.to, leg.amount)
		}
		return func() (string, string) { return line, tw.decide(line, id, legs, 0) }
	case 4, 5, 6:
		seconds := tr.random.Int64N(3)
		line := strings.TrimSuffix(fmt.Sprintf("HOLD %s %s %s %d EX %d", id, leg.from, leg.to, leg.amount, seconds), " EX 0")
		return func() (string, string) { return line, tw.decide(line, id, legs, seconds) }
	case 7, 8:
		amount := leg.amount * tr.random.Int64N(2)
		line := strings.TrimSuffix(fmt.Sprintf("CAPTURE %s %d", id, amount), " 0")
		return func() (string, string) { return line, tw.capture(id, amount) }
	}
	return func() (string, string) { return "RELEASE " + id, tw.release(id) }
}

// command runs a new command, or repeats a recent one, and gives the kind of outcome.
func (tr *trial) command() string {
	next := tr.draw()
	if n := len(tr.history); n > 0 && tr.random.IntN(4) == 0 {
		next = tr.history[n-1-tr.random.IntN(min(n, 10))]
	}
	tr.history = append(tr.history, next)
	line, want := next()
	reply := tr.execute(mustParse(tr.t, line))
	got, _, _ := strings.Cut(show(reply), " ")
	if got != want {
		tr.t.Fatalf("step %d: %s: got %s, the twin says %s", tr.step, line, show(reply), want)
	}
	if reply.Kind == KindInteger {
		got = "ok"
	}
	return strings.Fields(line)[0] + " " + got
}

// audit compares the balances, and checks that no money was made or lost.
func (tr *trial) audit() {
	total := new(big.Int)
	for _, name := range trialAccounts {
		got, want := tr.execute(mustParse(tr.t, "BALANCE "+name)).Items[0], "nil"
		if a, exists := tr.twin.accounts[name]; exists {
			want = fmt.Sprintf("[%s, %s]", a.available, a.held)
		}
		if show(got) != want {
			tr.t.Fatalf("step %d: %s has %s, the twin says %s", tr.step, name, show(got), want)
		}
		for _, part := range got.Items {
			total = sum(total, part.Int)
		}
	}
	if total.Cmp(&tr.twin.opened) != 0 {
		tr.t.Fatalf("step %d: %s in all accounts, but %s was put in", tr.step, total, &tr.twin.opened)
	}
}

func (tr *trial) disturb() {
	switch tr.random.IntN(20) {
	case 0, 1, 2:
		tr.twin.now++
		tr.wait(time.Second)
	case 3:
		tr.commit()
		tr.sweep()
		tr.twin.expire(slices.Collect(maps.Keys(tr.twin.ids))...)
	case 4:
		tr.commit()
		tr.failOver()
	}
}

func (tr *trial) compareStates() {
	for id, want := range tr.twin.ids {
		if got := show(tr.execute(mustParse(tr.t, "LOOKUP "+id))); !strings.HasPrefix(got, `{"state" "`+want.state) {
			tr.t.Fatalf("%s is %s, the twin says %s", id, got, want.state)
		}
	}
}

func TestMoneyAgreesWithANaiveTwin(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			tr := &trial{world: newWorld(t), random: rand.New(rand.NewPCG(seed, 0))}
			tr.twin = twin{accounts: map[string]twinAccount{}, ids: map[string]*twinID{}}
			for tr.step = range 300 {
				seen[tr.command()]++
				tr.audit()
				tr.disturb()
			}
			tr.compareStates()
		})
	}
	// OPEN has one kind of outcome, TRANSFER five, HOLD six, CAPTURE four and RELEASE three.
	if ranAll := seen["OPEN ok"] > 1000; ranAll && len(seen) != 19 {
		t.Errorf("the commands did not reach every outcome: %v", seen)
	}
}
