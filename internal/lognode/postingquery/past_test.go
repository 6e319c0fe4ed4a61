package postingquery

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/keyhash"
	"holdout/internal/lab/postinggen"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

// books plays the stores of a ledger whose postings add up. It remembers every account's balances after every posting.
type books struct {
	*rand.Rand
	names    []string
	older    map[string]posting.Balances // the accounts from before postings began
	all      []bookEntry                 // posting number n is at n-1
	lapsed   uint64                      // the number of the last posting that is no longer kept
	times    engine.Times
	twin     string // its postings are in every account's index, as if it had the same hash
	rounds   int
	lostWith []posting.Cursor // by forks
}

type bookEntry struct {
	posting.Posting
	after     map[string]posting.Balances
	inStripe  bool // false for some postings of a gap
	inAccount bool // likewise: the account's store has applied it
}

const firstMillis = 1_800_000_000_000

func newBooks(seed uint64) *books {
	b := &books{Rand: rand.New(rand.NewPCG(seed, 7)), older: map[string]posting.Balances{}}
	for i := range 4 * (seed % 2) {
		name := fmt.Sprint("older-", i)
		b.names, b.older[name] = append(b.names, name), posting.Balances{Available: 100, Held: int64(i%2) * 30}
	}
	return b
}

func (b *books) balancesAfter(number uint64) map[string]posting.Balances {
	if number == 0 {
		return b.older
	}
	return b.all[number-1].after
}

// someAccount is far more often an early one, so that the others lie dormant.
func (b *books) someAccount() string { return b.names[b.IntN(1+b.IntN(len(b.names)))] }

func (b *books) post(kind posting.Kind, from, to string, amount int64) *bookEntry {
	t, after := &b.times, maps.Clone(b.balancesAfter(b.times.Postings))
	if b.gapOf(t.Postings) != nil {
		t.PostingTime++ // every posting after a gap has a later time
	}
	t.Postings, t.PostingTime = t.Postings+1, max(t.ClosedUntil(), firstMillis)+uint64(b.IntN(2)*b.IntN(4))
	p := posting.Posting{Cursor: t.LastPosting(), StartsCommand: true, Kind: kind, Amount: amount}
	p.From, p.To = posting.Side{Name: []byte(from), Balances: after[from]}, posting.Side{Name: []byte(to), Balances: after[to]}
	money.Apply(&p)
	for name := range p.Accounts {
		after[string(name)] = sideOf(&p, name).Balances
	}
	b.all = append(b.all, bookEntry{p, after, true, true})
	return &b.all[len(b.all)-1]
}

func (b *books) grow(postings int) {
	for range postings {
		if len(b.names) < 2 || b.IntN(12) == 0 {
			b.names = append(b.names, fmt.Sprint("account-", len(b.names)))
			b.post(posting.Open, "", b.names[len(b.names)-1], b.Int64N(100))
			continue
		}
		from, to, kind := b.someAccount(), b.someAccount(), posting.Alter+posting.Kind(b.IntN(6))
		held := b.balancesAfter(b.times.Postings)[from].Held
		switch {
		case from == to || kind == posting.Alter:
			b.post(posting.Alter, "", to, 0)
		case kind >= posting.Capture:
			b.post(kind, from, to, min(held, b.Int64N(90)))
		default:
			b.post(kind, from, to, b.Int64N(50))
		}
	}
}

// fork gives up the last postings, as a restore or a forced recovery does. Later ones use their numbers again, with later times.
func (b *books) fork() {
	kept := len(b.all)
	for kept > int(b.lapsed)+1 && len(b.all)-kept < 5 && b.all[kept-1].Kind != posting.Open && b.gapOf(uint64(kept)) == nil && b.gapOf(uint64(kept-1)) == nil {
		kept--
		b.lostWith = append(b.lostWith, b.all[kept].Cursor)
	}
	b.all, b.times.Postings, b.times.PostingTime = b.all[:kept], uint64(kept), b.times.ClosedUntil()+1
	b.grow(1)
}

// joinApart makes a gap. Each expiry in it has reached its stripe, its account and its hold, or not, and the account then agrees with the hold.
func (b *books) joinApart() {
	b.times.PostingFloor = b.times.ClosedUntil() + b.Uint64N(4) // the cluster was idle for a while
	behind := b.times
	for _, name := range b.names {
		before := b.balancesAfter(b.times.Postings)
		if before[name].Held == 0 || b.IntN(2) == 0 {
			continue
		}
		e := b.post(posting.Expire, name, "shop", before[name].Held)
		e.inStripe, e.inAccount = b.IntN(3) == 0, b.IntN(2) == 0
		if openAgain := b.IntN(2) == 0; openAgain {
			e.after = before
		}
	}
	b.times = b.times.JoinedWith(behind)
}

func (b *books) gapOf(number uint64) *posting.Gap {
	if g, found := b.times.Gaps.Find(number); found {
		return &g
	}
	return nil
}

func (b *books) Divide(set cluster.PartitionSet) []cluster.PartitionSet {
	return []cluster.PartitionSet{set}
}

func (b *books) Forward(*wire.PostingStep) error { panic("a past balance needs no page of the feed") }

func (b *books) Ask(steps []*wire.PostingStep) ([]*wire.Fetched, error) {
	b.rounds++
	step, page := steps[0], new(wire.PostingPage)
	answer := &wire.Fetched{Times: b.times, Postings: page}
	var last uint64
	for i, e := range b.all {
		n := e.Cursor.Number
		kept := n > b.lapsed && e.inStripe
		switch {
		case step.Kind == wire.StepSeek && kept && e.Cursor.Time >= step.Time && page.Numbers == nil:
			page.Numbers = []uint64{n}
		case step.Kind == wire.StepPick && kept && slices.Contains(step.Numbers, n):
			var encoder posting.Encoder
			if i > 0 {
				encoder.Follow(b.all[i-1].Cursor.Time)
			}
			encoder.Add(&e.Posting)
			page.Spans = append(page.Spans, wire.PostingSpan{Block: encoder.Finish(), First: n, Last: n})
		case step.Kind == wire.StepNearest && e.inAccount:
			own := e.Concerns(step.Account[1:])
			if own {
				last = n
			}
			const lapsesLate = 10 // the index lets go of a posting some time after it has lapsed
			if (own || e.Concerns([]byte(b.twin))) && n+lapsesLate > b.lapsed && n < step.Number == step.Backward && (step.Backward || page.Numbers == nil) {
				page.Numbers = []uint64{n}
			}
		}
	}
	if step.Kind == wire.StepNearest {
		_, predates := b.older[string(step.Account[1:])]
		answer.Values = [][]byte{nil}
		if balances, exists := b.balancesAfter(b.times.Postings)[string(step.Account[1:])]; exists {
			answer.Values[0] = schema.AccountRecord(balances, posting.Terms{Predates: predates}, last)
		}
	}
	return []*wire.Fetched{answer}, nil
}

func (b *books) ask(t *testing.T, name string, moment posting.Cursor) string {
	t.Helper()
	key := postinggen.AccountKey(name)
	answer, err := Answer(b, keyhash.Secret{}, &wire.PostingQuery{Time: int64(moment.Time), Number: moment.Number, Backward: true, Limit: 1, Account: key, Past: true})
	if err != nil {
		t.Fatalf("%s at %v: %v", name, moment, err)
	}
	if status := answer.Postings.Status; status != wire.PageOK {
		return map[wire.PageStatus]string{wire.PageNoAccount: "nil", wire.PageTrimmed: "TRIMMED", wire.PageForked: "FORKED"}[status]
	}
	account, _ := schema.AccountOf(key, answer.Values[0])
	return fmt.Sprint(account.Balances)
}

// allowed lists the answers that the manual allows, from the whole history.
func (b *books) allowed(name string, moment posting.Cursor) (answers []string) {
	var before uint64 // the postings up to this one count
	isPostings := moment.Number == 0
	for _, e := range b.all {
		if e.Cursor.Compare(moment) <= 0 {
			before = e.Cursor.Number
		}
		isPostings = isPostings || e.Cursor == moment && b.gapOf(e.Cursor.Number) == nil
	}
	if !isPostings && moment.Number < b.lapsed {
		return []string{"FORKED", "TRIMMED"}
	} else if !isPostings {
		answers = []string{"FORKED"}
		if moment.Number == b.lapsed && b.gapOf(b.lapsed+1) != nil { // no kept posting tells its time
			answers = append(answers, "TRIMMED")
		}
		return answers
	}
	within, gapFollows := false, false
	for g := range b.times.Gaps.All() {
		if moment.Number == 0 && g.First.Time < moment.Time && moment.Time <= g.Last.Time {
			within, before = true, g.First.Number-1
		}
		gapFollows = gapFollows || g.First.Number > before
	}
	for n := before + 1; n <= b.lapsed; n++ {
		if b.gapOf(n) == nil {
			return []string{"TRIMMED"}
		}
	}
	if before <= b.lapsed && b.gapOf(before+1) != nil && !within { // no kept posting shows that the moment is after those that have lapsed
		answers = []string{"TRIMMED"}
	}
	balances, existed := b.balancesAfter(before)[name]
	switch {
	case !existed:
		return append(answers, "nil")
	case before == 0 && !within:
		return []string{"TRIMMED"}
	case within && balances.Held > 0:
		return []string{"FORKED"}
	}
	answers = append(answers, fmt.Sprint(balances))
	// With a gap still to come, only a kept posting can prove what the account had, and only if no earlier gap may have changed that.
	proven := false
	for _, e := range b.all[min(b.lapsed, before):before] {
		if b.gapOf(e.Cursor.Number) != nil {
			proven = proven && b.balancesAfter(e.Cursor.Number - 1)[name].Held == 0
		} else if e.Concerns([]byte(name)) {
			proven = true
		}
	}
	if gapFollows && !proven {
		answers = append(answers, "FORKED")
	}
	return answers
}

func (b *books) someMoment() posting.Cursor {
	near := b.all[len(b.all)-1-b.IntN(1+b.IntN(len(b.all)))].Cursor
	switch n := b.IntN(10); {
	case n < 4:
		return near
	case n < 8:
		return posting.Cursor{Time: near.Time + uint64(b.IntN(3)) - 1}
	case n == 8 && b.lostWith != nil:
		return b.lostWith[b.IntN(len(b.lostWith))]
	}
	return posting.Cursor{Time: near.Time + uint64(b.IntN(2)), Number: near.Number + uint64(b.IntN(3))}
}

func TestAPastBalanceIsWhatANaiveReplayGives(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(48) {
		b := newBooks(seed)
		b.grow(3)
		if seed%3 == 0 {
			b.twin = b.names[1]
		}
		for round := range 25 {
			switch n := b.IntN(10); {
			case b.gapOf(b.times.Postings) != nil && n < 5:
				b.joinApart() // two gaps in a row
			case n < 2 && seed%4 >= 2:
				b.joinApart()
			case n == 2:
				b.fork()
			case n < 5 && round > 8:
				b.lapsed = min(b.times.Postings, b.lapsed+b.Uint64N(60))
			default:
				b.grow(b.IntN(15))
			}
			for range 60 {
				name, moment := slices.Concat(b.names, []string{"nobody"})[b.IntN(len(b.names)+1)], b.someMoment()
				got, want := b.ask(t, name, moment), b.allowed(name, moment)
				if !slices.Contains(want, got) {
					t.Fatalf("seed %d: %s at %v is %s, want one of %v; %d of %d postings have lapsed, and the gaps are %q",
						seed, name, moment, got, want, b.lapsed, b.times.Postings, b.times.Gaps)
				}
				if len(want) == 1 {
					seen[got[:1]]++
				}
			}
		}
	}
	for _, first := range []string{"{", "n", "T", "F"} {
		if seen[first] < 1000 {
			t.Errorf("too few cases had only one right answer: %v", seen)
		}
	}
}

func TestAPastBalanceTakesFewStepsHoweverLongTheHistory(t *testing.T) {
	const mostRounds = 8
	b := newBooks(1)
	b.grow(1500)
	b.lapsed = 700
	for range 300 {
		name, moment := b.someAccount(), b.someMoment()
		b.rounds = 0
		if got := b.ask(t, name, moment); b.rounds > mostRounds {
			t.Fatalf("%s at %v is %s, and took %d rounds", name, moment, got, b.rounds)
		}
	}
}
