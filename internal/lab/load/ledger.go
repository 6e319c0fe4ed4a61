package load

import (
	"fmt"
	"runtime"
	"sync"
	"unsafe"

	"holdout/internal/store/pages"
)

// ledger knows the least and the most that each account can hold.
//
// A movement of money is possible from just before its request is first sent,
// and sure once it is acknowledged; a refused one was never possible. A request
// takes effect at some instant between its sending and its answer. So what it
// sees is at least the gains that were sure at the sending, less the losses
// possible at the answer, and at most the other way round. With nothing else
// under way on the account, which is usual, that is one exact number.
type ledger struct {
	prefix   string
	accounts []books // no pointers, so the collector skips them
}

// newLedger asks for huge pages, without which each random account would also cost a walk of the page tables.
func newLedger(prefix string, accounts int) *ledger {
	all := make([]books, accounts)
	pages.Huge(unsafe.Slice((*byte)(unsafe.Pointer(&all[0])), accounts*int(unsafe.Sizeof(all[0]))))
	return &ledger{prefix, all}
}

// books are one account's running totals. Those of held may wrap around: only
// their differences are used, and those are small.
// They fill one cache line together with their lock, so an account costs one wait for memory.
type books struct {
	sync.Mutex
	available gauge[int64]
	held      gauge[int32]
	padding   uint64 // never written, so that prefetch may read it without the lock
}

type totals[T int32 | int64] struct{ gains, losses T }

type gauge[T int32 | int64] struct{ sure, possible totals[T] }

// certainty is what was sure of an account at some instant.
type certainty struct {
	available totals[int64]
	held      totals[int32]
}

// stage is a change in what is known of a movement.
type stage uint8

const (
	offered stage = iota
	confirmed
	refused
)

func (g *gauge[T]) move(by int64, s stage) {
	t, sign := &g.possible, T(1)
	switch s {
	case confirmed:
		t = &g.sure
	case refused:
		sign = -1
	}
	if by > 0 {
		t.gains += sign * T(by)
	} else {
		t.losses -= sign * T(by)
	}
}

// since bounds every value that the gauge has had since an instant.
func (g *gauge[T]) since(then totals[T]) span {
	return span{int64(then.gains - g.possible.losses), int64(g.possible.gains - then.losses)}
}

type span struct{ least, most int64 }

func (s span) has(v int64) bool { return s.least <= v && v <= s.most }

func (s span) String() string {
	if s.least == s.most {
		return fmt.Sprint(s.least)
	}
	return fmt.Sprintf("%d to %d", s.least, s.most)
}

// prefetch loads the accounts of many requests. These loads do not depend on each other, so the
// processor waits for many at a time, whereas taking a lock waits for that one account alone.
func (l *ledger) prefetch(requests []Request) {
	var sum uint64
	for i := range requests {
		if r := &requests[i]; r.Kind == Read {
			sum += l.accounts[r.accounts[0]].padding + l.accounts[r.accounts[r.wide-1]].padding
		} else {
			sum += l.accounts[r.From].padding + l.accounts[r.To].padding
		}
	}
	runtime.KeepAlive(sum)
}

func (l *ledger) lock(a Account) *books {
	b := &l.accounts[a]
	b.Lock()
	return b
}

// begin sets an account's balance before the run.
func (l *ledger) begin(a Account, b Balance) {
	l.accounts[a] = books{}
	l.move(a, b, offered)
	l.move(a, b, confirmed)
}

func (l *ledger) move(a Account, by Balance, s stage) {
	b := l.lock(a)
	defer b.Unlock()
	b.available.move(by.Available, s)
	b.held.move(by.Held, s)
}

func (l *ledger) certainty(a Account) certainty {
	b := l.lock(a)
	defer b.Unlock()
	return certainty{b.available.sure, b.held.sure}
}

func (l *ledger) since(a Account, then certainty) (available, held span) {
	b := l.lock(a)
	defer b.Unlock()
	return b.available.since(then.available), b.held.since(then.held)
}

// book records a request's movements. The return of a hold that is to expire is
// possible as soon as the hold is, and sure once a Lookup has seen it.
func (l *ledger) book(r *Request, s stage) {
	returned := Balance{Available: r.Amount - r.Captured, Held: -r.Amount}
	switch r.Kind {
	case Transfer:
		l.move(r.From, Balance{Available: -r.Amount}, s)
		l.move(r.To, Balance{Available: r.Amount}, s)
	case Hold:
		l.move(r.From, Balance{Available: -r.Amount, Held: r.Amount}, s)
		if r.Expires && s != confirmed {
			l.move(r.From, returned, s)
		}
	case Capture:
		l.move(r.From, returned, s)
		l.move(r.To, Balance{Available: r.Captured}, s)
	case Release:
		l.move(r.From, returned, s)
	case Lookup:
		if s == confirmed {
			l.move(r.From, returned, s)
		}
	}
}

// offer must come before a request is first sent.
func (l *ledger) offer(r *Request) {
	for n, a := range r.Accounts() {
		r.before[n] = l.certainty(a)
	}
	if r.Kind == Transfer || r.Kind == Hold {
		r.before[0] = l.certainty(r.From)
	}
	l.book(r, offered)
}

// conclude checks a request's final outcome and books it. The error says why it is wrong.
func (l *ledger) conclude(r *Request) error {
	switch {
	case r.Outcome == Answered:
		err := l.checkAnswer(r)
		if err == nil || r.Kind.Pays() { // an acknowledged write is owed, whatever number came with it
			l.book(r, confirmed)
		}
		return err
	case r.Outcome == NoFunds && (r.Kind == Transfer || r.Kind == Hold):
		if after, _ := l.since(r.From, r.before[0]); after.least >= 0 {
			return fmt.Errorf("NOFUNDS, but the payer had at least %d", after.least+r.Amount)
		}
		l.book(r, refused)
	default:
		return fmt.Errorf("got %s", r.Text)
	}
	return nil
}

func (l *ledger) checkAnswer(r *Request) error {
	var want span
	switch r.Kind {
	case Read:
		for n, a := range r.Accounts() {
			if err := l.checkBalance(a, r.before[n], r.balances[n]); err != nil {
				return err
			}
		}
		return nil
	case Lookup:
		if r.Text != "expired" {
			return fmt.Errorf("the state is %q, for a hold that was left to expire", r.Text)
		}
		return nil
	case Transfer, Hold:
		// The answer has seen this very debit, and not its return.
		want, _ = l.since(r.From, r.before[0])
		if want.most -= r.Amount; r.Expires {
			want.most -= r.Amount
		}
		if r.Value < 0 {
			return fmt.Errorf("answered %d: the payer is overdrawn", r.Value)
		}
	case Capture:
		want = span{r.Captured, r.Captured}
	case Release:
		want = span{r.Amount, r.Amount}
	}
	if !want.has(r.Value) {
		return fmt.Errorf("answered %d, but must be %v", r.Value, want)
	}
	return nil
}

func (l *ledger) checkBalance(a Account, then certainty, got Balance) error {
	available, held := l.since(a, then)
	if !available.has(got.Available) || !held.has(got.Held) || min(got.Available, got.Held) < 0 {
		return fmt.Errorf("%s has %d available and %d held, but must have %v and %v, and nothing below zero",
			a.Name(l.prefix), got.Available, got.Held, available, held)
	}
	return nil
}
