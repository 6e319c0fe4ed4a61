package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/workdir"
	"holdout/internal/posting"
)

var errInterrupted = errors.New("interrupted")

// busyLedger makes new postings during every call, and fails one call in failEvery.
type busyLedger struct {
	*rand.Rand
	names     []string
	balances  map[string]posting.Balances
	postings  []ledgerclient.Posting
	idle      bool
	failEvery int
}

func newLedger(seed uint64, postings int) *busyLedger {
	l := &busyLedger{Rand: rand.New(rand.NewPCG(seed, 0)), balances: map[string]posting.Balances{}}
	for len(l.postings) < postings {
		l.post()
	}
	return l
}

func (l *busyLedger) post() {
	amount := l.Int64N(50)
	p := ledgerclient.Posting{Cursor: posting.Cursor{Time: 1, Number: uint64(len(l.postings) + 1)}, Asset: "USD", Amount: &amount}
	if len(l.names) < 2 || l.IntN(6) == 0 {
		p.Kind, p.To = "open", fmt.Sprint("account-", len(l.names))
		p.ToAvailable, p.ToHeld = l.change(p.To, amount, 0)
		l.names, l.postings = append(l.names, p.To), append(l.postings, p)
		return
	}
	pair := l.Perm(len(l.names))
	p.From, p.To = l.names[pair[0]], l.names[pair[1]]
	p.Kind = []string{"transfer", "hold", "capture", "release", "alter"}[l.IntN(5)]
	l.move(p)
}

func (l *busyLedger) change(name string, available, held int64) (*int64, *int64) {
	b := posting.Balances{Available: l.balances[name].Available + available, Held: l.balances[name].Held + held}
	l.balances[name] = b
	return &b.Available, &b.Held
}

// move adds a posting, with the balances that it leaves.
func (l *busyLedger) move(p ledgerclient.Posting) {
	switch amount := *p.Amount; p.Kind {
	case "transfer":
		p.FromAvailable, p.FromHeld = l.change(p.From, -amount, 0)
		p.ToAvailable, p.ToHeld = l.change(p.To, amount, 0)
	case "capture":
		p.FromAvailable, p.FromHeld = l.change(p.From, 0, -amount)
		p.ToAvailable, p.ToHeld = l.change(p.To, amount, 0)
	case "hold":
		p.FromAvailable, p.FromHeld = l.change(p.From, -amount, amount)
	case "release", "expire":
		p.FromAvailable, p.FromHeld = l.change(p.From, amount, -amount)
	case "alter":
		p.ToAvailable, p.ToHeld = l.change(p.To, 0, 0)
		p.Amount = nil
	}
	l.postings = append(l.postings, p)
}

func (l *busyLedger) call() error {
	if !l.idle {
		l.post()
	}
	if l.failEvery > 0 && l.IntN(l.failEvery) == 0 {
		return errInterrupted
	}
	return nil
}

func (l *busyLedger) Newest(context.Context) (posting.Cursor, error) {
	return l.postings[len(l.postings)-1].Cursor, l.call()
}

func (l *busyLedger) Read(_ context.Context, span *ledgerclient.Span, visit func([]ledgerclient.Posting) error) error {
	for span.Left() > 0 {
		page := l.postings[span.Next-1:][:min(span.Left(), 20)]
		if err := l.call(); err != nil {
			return err
		}
		span.Next += uint64(len(page))
		if err := visit(page); err != nil {
			return err
		}
	}
	return nil
}

func (l *busyLedger) Accounts(_ context.Context, cursor uint64) (page []ledgerclient.Account, next uint64, err error) {
	for next = cursor; next < min(cursor+8, uint64(len(l.names))) && err == nil; next++ {
		page, err = append(page, ledgerclient.Account{Name: l.names[next], Asset: "USD", Balances: l.balances[l.names[next]]}), l.call()
	}
	if next == uint64(len(l.names)) {
		next = 0
	}
	return page, next, err
}

// run replays from a posting up to the present, resuming after each interruption, and gives what the visits saved.
func run(t *testing.T, l *busyLedger, first uint64) (final State, visited []ledgerclient.Account) {
	start := ledgerclient.Span{Next: first, Last: l.postings[len(l.postings)-1].Cursor}
	options := workdir.Options{Path: filepath.Join(t.TempDir(), "work"), Progress: io.Discard, CheckpointEvery: 1}
	for {
		state := struct {
			Replay  State
			Visited []ledgerclient.Account
		}{Replay: Start(start)}
		work, _, err := workdir.Open(options, "test", &state)
		if err != nil {
			t.Fatal(err)
		}
		err = (&Replay{State: &state.Replay, Client: l, Work: work}).Run(t.Context(), func(a ledgerclient.Account) error {
			state.Visited = append(state.Visited, a)
			return nil
		})
		if work.Close(&err); err == nil {
			return state.Replay, state.Visited
		} else if !errors.Is(err, errInterrupted) {
			t.Fatal(err)
		}
	}
}

func TestBalancesAreOfOneInstantThoughTheLedgerIsBusyAndTheJobIsInterrupted(t *testing.T) {
	const postings = 200
	for seed, first := range []uint64{1, 1, 120, 120, postings + 1, postings + 1} {
		l := newLedger(uint64(seed), postings)
		l.failEvery = 40
		want := maps.Clone(l.balances)
		state, visited := run(t, l, first)
		got := map[string]posting.Balances{}
		for _, a := range visited {
			got[a.Name] = a.Balances
		}
		if !maps.Equal(got, want) || len(visited) != len(want) || maps.Equal(l.balances, want) {
			t.Errorf("from posting %d: got %v, want %v", first, visited, want)
		}
		totals := state.Assets["USD"]
		if state.Faults > 0 || state.Postings != postings+1-first || totals.Accounts != uint64(len(want)) || (totals.Older == 0) != (first == 1) {
			t.Errorf("from posting %d: %+v, %+v", first, state, totals)
		}
	}
}

func TestAnAuditNamesWhatIsWrong(t *testing.T) {
	lastTransfer := func(l *busyLedger) *ledgerclient.Posting {
		for i := range slices.Backward(l.postings) {
			if l.postings[i].Kind == "transfer" {
				return &l.postings[i]
			}
		}
		return nil
	}
	for want, spoil := range map[string]func(*busyLedger){
		`"account-3" has`:           func(l *busyLedger) { l.balances["account-3"] = posting.Balances{Available: 1 << 40} },
		"but the transfer at":       func(l *busyLedger) { *lastTransfer(l).Amount++ },
		`of "EUR"`:                  func(l *busyLedger) { lastTransfer(l).Asset = "EUR" },
		"ACCOUNTS does not list":    func(l *busyLedger) { l.names = l.names[1:] },
		`of asset "USD" add up to `: func(l *busyLedger) { l.names = l.names[:len(l.names)/2] },
	} {
		l := newLedger(1, 100)
		l.idle = true
		spoil(l)
		if state, _ := run(t, l, 1); !strings.Contains(strings.Join(state.Listed, "\n"), want) {
			t.Errorf("the faults lack %q: %q", want, state.Listed)
		}
	}
}

func TestAnAccountThatIsListedTwiceCountsOnce(t *testing.T) {
	for _, first := range []uint64{1, 101} {
		l := newLedger(1, 100)
		l.idle, l.names = true, slices.Concat(l.names[:1], l.names, l.names[:3])
		if state, visited := run(t, l, first); state.Faults > 0 || len(visited) != len(l.balances) {
			t.Errorf("from posting %d, it gave %d rows for %d accounts, and the faults %q", first, len(visited), len(l.balances), state.Listed)
		}
	}
}

func TestAnAuditFollowsEachHold(t *testing.T) {
	for steps, want := range map[string]string{ // each has a kind, an amount, an id, and the hold that it names
		"hold 5 a, hold 7 b, capture 6 a":                          `"a" had 5, but the capture`,
		"hold 5 a, hold 7 b, capture 3 p a, capture 3 q a":         `"a" had 2, but the capture`,
		"hold 5 a, expire 4 a":                                     `"a" had 5, but the expire`,
		"hold 5 a, capture 3 a, release 1 a":                       `"a" had 2, but the release`,
		"hold 5 a, capture 4 a":                                    "was not released",
		"hold 5 a, capture 4 a, hold 7 b":                          "was not released",
		"hold 5 a, capture 3 a, release 2 a, hold 9 a, expire 9 a": "",
		"hold 5 a, hold 2 p a, release 1 q a, capture 6 a":         "",
		"hold 5 a, capture 3 p a":                                  "",
		"hold 2 p older, capture 9 older":                          "",
	} {
		l := newLedger(1, 2)
		l.idle = true
		for step := range strings.SplitSeq(steps, ", ") {
			p := ledgerclient.Posting{Cursor: posting.Cursor{Time: 1, Number: uint64(len(l.postings) + 1)}, Asset: "USD", From: l.names[0], To: l.names[1], Amount: new(int64)}
			fmt.Sscan(step, &p.Kind, p.Amount, &p.ID, &p.Hold)
			l.move(p)
		}
		if state, _ := run(t, l, 1); len(state.Listed) != min(1, len(want)) || !strings.Contains(strings.Join(state.Listed, ""), want) {
			t.Errorf("%s gave the faults %q", steps, state.Listed)
		}
	}
}

func TestAnAuditFollowsEachPayment(t *testing.T) {
	for steps, want := range map[string]string{ // each has a kind, a payer, a payee, an amount, an id, and the original that it refunds
		"transfer 0 1 5 a, transfer 1 0 6 r a":                                       `1 more than "a" paid`,
		"transfer 0 1 5 a, transfer 1 0 5 r a, transfer 1 0 2 s a":                   `2 more than "a" paid`,
		"transfer 0 1 5 a, transfer 0 1 3 r a":                                       `3 more than "a" paid`,
		"hold 0 1 5 a, capture 0 1 3 a, release 0 1 2 a, transfer 1 0 4 r a":         `1 more than "a" paid`,
		"hold 0 1 5 a, capture 1 0 5 a":                                              `"a" was not from`,
		"transfer 0 1 5 a, transfer 1 0 1 a, transfer 0 1 2 a, transfer 1 0 7 r a":   "",
		"transfer 0 1 5 a, transfer 1 0 5 r a, transfer 0 1 9 a, transfer 1 0 9 s a": "",

		// An id with a slash names a hold.
		"hold 0 1 9 h, capture 0 1 3 p/h, capture 0 1 6 h, transfer 0 1 2 q/h, transfer 1 0 11 r h":   "",
		"hold 0 1 9 h, capture 0 1 3 p/h, capture 0 1 6 h, transfer 0 1 2 q/h, transfer 1 0 12 r h":   `1 more than "h" paid`,
		"hold 0 1 9 h, capture 0 1 3 p/h, transfer 1 0 2 r h, transfer 1 0 2 s p":                     `1 more than "h" paid`,
		"hold 0 1 9 h, capture 0 1 3 p/h, transfer 1 0 2 r p, transfer 1 0 2 s h":                     `1 more than "h" paid`,
		"hold 0 1 9 h, capture 0 1 3 p/h, transfer 1 0 1 p/h, transfer 0 1 1 r p, transfer 1 0 3 s h": "",
		"hold 0 1 3 h, capture 0 1 3 p/h, hold 0 1 1 h, transfer 1 0 3 r p":                           "",
		"transfer 1 0 9 r older": "",

		// A number at the end is that of a forgotten original. Two accounts are opened first.
		"transfer 0 1 5 a, transfer 1 0 3 r a, transfer 1 0 3 s a 3":                                     `1 more than "a" paid`,
		"transfer 0 1 5 a, transfer 1 0 6 a a 3":                                                         `1 more than "a" paid`,
		"transfer 0 1 5 a, transfer 1 0 1 b, transfer 0 1 2 a, transfer 1 0 5 r a 3, transfer 1 0 2 s a": "",
		"transfer 0 1 5 a, transfer 1 0 1 b, transfer 0 1 9 a, transfer 1 0 6 r a 3":                     `1 more than "a" paid`,
		"hold 0 1 3 h, capture 0 1 3 p/h, transfer 1 0 1 r h, hold 0 1 9 h, transfer 1 0 3 s p":          `1 more than "h" paid`,
		"hold 0 1 5 h, capture 0 1 5 h, transfer 1 0 1 b, transfer 0 1 9 h, transfer 1 0 6 r h 4":        `1 more than "h" paid`,

		// A pause lets an id be forgotten, with no posting between its uses.
		"transfer 0 1 1 a, pause, hold 0 1 5 a, capture 0 1 5 a, transfer 1 0 5 r a":   "",
		"transfer 0 1 5 a, pause, transfer 0 1 2 a, transfer 1 0 3 r a":                `1 more than "a" paid`,
		"hold 0 1 5 a, capture 0 1 5 a, pause, transfer 0 1 1 a, transfer 1 0 5 r a 4": "",
	} {
		if state, _ := run(t, ledgerOf(steps), 1); len(state.Listed) != min(1, len(want)) || !strings.Contains(strings.Join(state.Listed, ""), want) {
			t.Errorf("%s gave the faults %q", steps, state.Listed)
		}
	}
	if state, _ := run(t, ledgerOf("transfer 0 1 5 a, transfer 0 1 2 a, transfer 1 0 7 r a"), 4); state.Faults > 0 {
		t.Errorf("a replay that begins within the original gave the faults %q", state.Listed)
	}
}

func ledgerOf(steps string) *busyLedger {
	l := newLedger(1, 2)
	l.idle = true
	now := uint64(1)
	for step := range strings.SplitSeq(steps, ", ") {
		if step == "pause" {
			now += 1000
			continue
		}
		var from, to int
		p := ledgerclient.Posting{Cursor: posting.Cursor{Time: now, Number: uint64(len(l.postings) + 1)}, Asset: "USD", Amount: new(int64)}
		var original int64
		if fmt.Sscan(step, &p.Kind, &from, &to, p.Amount, &p.ID, &p.Refund, &original); original != 0 {
			p.Original = &original
		}
		p.ID, p.Hold, _ = strings.Cut(p.ID, "/")
		p.From, p.To = l.names[from], l.names[to]
		l.move(p)
	}
	return l
}

// frozenLedger lists its first account as frozen, and meanwhile alters that to each of some states.
type frozenLedger struct {
	*busyLedger
	states []string
}

func (l frozenLedger) Accounts(ctx context.Context, cursor uint64) ([]ledgerclient.Account, uint64, error) {
	page, next, err := l.busyLedger.Accounts(ctx, cursor)
	page[0].Floor, page[0].State = "0", "frozen"
	for _, state := range l.states {
		l.move(ledgerclient.Posting{Cursor: posting.Cursor{Time: 1, Number: uint64(len(l.postings) + 1)}, Kind: "alter", Asset: "USD", To: page[0].Name, Amount: new(int64), Floor: "0", State: state})
	}
	return page, next, err
}

func TestAnAuditComparesFloorsAndStates(t *testing.T) {
	for _, c := range []struct {
		opened    terms
		meanwhile []string
		faults    uint64
	}{
		{terms{"0", "open", ""}, nil, 1},
		{terms{"0", "frozen", "500"}, nil, 1},
		{terms{"-5", "frozen", ""}, nil, 1},
		{terms{"0", "open", ""}, []string{"nodebit"}, 1},
		{terms{"0", "open", ""}, []string{"frozen", "open"}, 0},
		{terms{"0", "frozen", ""}, []string{"open"}, 0},
		{terms{"0", "frozen", "500"}, []string{"frozen"}, 0},
		{terms{}, []string{"open"}, 0},
	} {
		l := frozenLedger{newLedger(1, 2), c.meanwhile}
		l.idle, l.postings[0].Floor, l.postings[0].State = true, c.opened.floor, c.opened.state
		l.postings[0].Limits.Daily = c.opened.limits
		state := Start(ledgerclient.Span{Next: 1, Last: l.postings[1].Cursor})
		if replayOnce(t, l, &state); state.Faults != c.faults {
			t.Errorf("%v gave the faults %q", c, state.Listed)
		}
	}
}

func replayOnce(t testing.TB, l Ledger, state *State) {
	work, _, err := workdir.Open(workdir.Options{Path: filepath.Join(t.TempDir(), "work"), Progress: io.Discard}, "test", state)
	if err != nil {
		t.Fatal(err)
	}
	err = (&Replay{State: state, Client: l, Work: work}).Run(t.Context(), func(ledgerclient.Account) error { return nil })
	if work.Close(&err); err != nil {
		t.Fatal(err)
	}
}

func TestAnAuditSaysWhatItCouldNotCheck(t *testing.T) {
	for steps, want := range map[string]Unchecked{
		"transfer 0 1 1 a, transfer 1 0 1 r a": {},
		"transfer 1 0 1 r older":               {Refunds: 1},
		"release 0 1 1 older":                  {HoldPostings: 1},
		"transfer 0 1 1 a, transfer 0 1 99 b, hold 0 1 1 c, transfer 0 1 0 d":       {Overrides: 2, FirstOverride: "1-4"},
		"transfer 1 0 1 a, pause, pause, transfer 1 0 1 a, pause, transfer 1 0 1 a": {Reuses: 2, SoonestReuse: "3001-5", SoonestMillis: 1000},
	} {
		l := ledgerOf(steps)
		l.postings[0].Floor, l.postings[0].State = "-5", "open"
		state, _ := run(t, l, 1)
		var printed strings.Builder
		state.Unchecked.print(&printed)
		if lines := strings.Count(printed.String(), "\n"); state.Unchecked != want || lines > 1 != (want != Unchecked{}) {
			t.Errorf("%s gave %+v, and printed %q", steps, state.Unchecked, printed.String())
		}
	}
}
