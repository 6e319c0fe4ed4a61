// Package replay gives every account's balances at one instant, while the cluster serves, and checks them against the postings.
//
// Accounts can be read only as they are now, a page at a time. But each posting has the balances after it, and its amount
// gives those before it. So an account's first posting after the instant tells what it had then, and an account with no such
// posting has not changed. After each page, the feed is read up to its end to tell the two apart.
package replay

import (
	"cmp"
	"context"
	"fmt"
	"math/big"

	"holdout/internal/codec"
	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/workdir"
	"holdout/internal/posting"
)

// maxFaultsListed bounds the memory of a replay in which everything is wrong.
const maxFaultsListed = 100

// State is all that a replay needs in order to go on, beside its records.
type State struct {
	Instant posting.Cursor // the last posting before it
	Span    ledgerclient.Span
	Scan    uint64 // the cursor of the next page of accounts
	Done    bool

	// WantsOpenings makes it a fault if an account has no open posting although the feed is whole.
	WantsOpenings bool
	Whole         bool // the replay has begun with the cluster's very first posting, or there was none

	Postings uint64 // read so far, up to the instant
	Unlisted int64  // accounts that had postings by the instant, and that no page has listed yet
	Captured string // a hold whose CAPTURE was the last posting, and has left a rest to release
	Payment  Payment
	Part     Part
	Assets   map[string]*Totals
	Faults   uint64
	Listed   []string // the first of the faults

	Unchecked Unchecked
}

// Totals is the money of one asset, available and held together.
type Totals struct {
	Accounts uint64 `json:"accounts"`
	// Older counts the accounts that were opened before the first posting that was read, and BroughtForward is what they had then.
	Older          uint64   `json:"older_accounts"`
	BroughtForward *big.Int `json:"brought_forward"`
	Opened         *big.Int `json:"opened"` // the balances that the other accounts were opened with
	Sum            *big.Int `json:"sum"`    // of all accounts at the instant
}

// Start replays the postings of a span, whose end is the instant. An empty span only finds the balances.
func Start(span ledgerclient.Span) State {
	return State{Instant: span.Last, Span: span, Whole: span.NoneYet, Assets: map[string]*Totals{}}
}

func (s *State) totals(asset string) *Totals {
	if s.Assets[asset] == nil {
		s.Assets[asset] = &Totals{BroughtForward: new(big.Int), Opened: new(big.Int), Sum: new(big.Int)}
	}
	return s.Assets[asset]
}

func (s *State) fault(format string, args ...any) {
	if s.Faults++; len(s.Listed) < maxFaultsListed {
		s.Listed = append(s.Listed, fmt.Sprintf(format, args...))
	}
}

func addTo(sum *big.Int, b posting.Balances) {
	sum.Add(sum, big.NewInt(b.Available)).Add(sum, big.NewInt(b.Held))
}

// bringForward takes on trust what an account had before its first posting that was read.
func (s *State) bringForward(account, asset string, b posting.Balances) {
	t := s.totals(asset)
	t.Older++
	addTo(t.BroughtForward, b)
	if s.WantsOpenings && s.Whole {
		s.fault("%q began with %d available and %d held, but every posting is kept and none opens it; if it is older than format 7, give --brought-forward",
			account, b.Available, b.Held)
	}
}

// record is what the postings so far say of one account.
type record struct {
	asset           string
	existed         bool // at the instant
	counted         bool // it had postings by the instant, so the totals have what it began with
	listed          bool // by an earlier page
	atInstant, last posting.Balances
	terms           terms // zero until a posting has given them
}

type terms struct{ floor, state, limits string }

func termsOf(floor, state string, limits ledgerclient.Limits) terms {
	return terms{floor, state, limits.String()}
}

func (r record) encode() []byte {
	b := codec.AppendBool(codec.AppendBool(codec.AppendBytes(nil, r.asset), r.existed), r.counted)
	b = codec.AppendBool(b, r.listed)
	for _, n := range [...]int64{r.atInstant.Available, r.atInstant.Held, r.last.Available, r.last.Held} {
		b = codec.AppendInt(b, n)
	}
	return append(codec.AppendBytes(codec.AppendBytes(b, r.terms.floor), r.terms.state), r.terms.limits...)
}

// Ledger is what a replay needs of a ledgerclient.Client.
type Ledger interface {
	Newest(context.Context) (posting.Cursor, error)
	Read(ctx context.Context, span *ledgerclient.Span, visit func([]ledgerclient.Posting) error) error
	Accounts(ctx context.Context, cursor uint64) (accounts []ledgerclient.Account, next uint64, err error)
}

// Replay is one run of a job, which may be the continuation of an earlier one.
type Replay struct {
	*State
	Client Ledger
	Work   *workdir.Dir
	// Counted, if set, is given each posting up to the instant. What it puts into Work is saved together with the State.
	Counted func(*ledgerclient.Posting) error

	// unexplained has the balances in the current page that no posting has given yet.
	unexplained      map[string]posting.Balances
	unexplainedTerms map[string]terms // likewise
}

func accountKey(name string) string { return "a" + name }

func (r *Replay) record(account string) (rec record, found bool, err error) {
	data, err := r.Work.Get(accountKey(account))
	if data == nil {
		return record{}, false, err
	}
	in := codec.NewReader(data)
	rec = record{in.Text(), in.Bool(), in.Bool(), in.Bool(), posting.Balances{Available: in.Int(), Held: in.Int()}, posting.Balances{Available: in.Int(), Held: in.Int()}, terms{in.Text(), in.Text(), string(in.Rest())}}
	return rec, true, in.Finish()
}

// Run gives visit each account that existed at the instant, with its balances then.
func (r *Replay) Run(ctx context.Context, visit func(ledgerclient.Account) error) error {
	if err := r.catchUp(ctx, true); err != nil {
		return err
	}
	bar := r.Work.Bar("accounts", r.Scan, ledgerclient.ScanEnd)
	for !r.Done {
		accounts, next, err := r.Client.Accounts(ctx, r.Scan)
		if err == nil {
			err = r.page(ctx, accounts, visit)
		}
		if err != nil {
			return err
		}
		if r.Scan, r.Done = next, next == 0; r.Done {
			r.checkTotals()
		}
		if err := r.Work.CheckpointIfDue(); err != nil {
			return err
		}
		bar.Set64(int64(next))
	}
	return bar.Finish()
}

// catchUp reads the feed up to its present end.
func (r *Replay) catchUp(ctx context.Context, showProgress bool) error {
	newest, err := r.Client.Newest(ctx)
	if err != nil {
		return err
	}
	return r.readUpTo(ctx, newest, showProgress)
}

// catchUpWith reads every posting that some accounts may show. It fails if a recovery has since given up any of those.
func (r *Replay) catchUpWith(ctx context.Context, accounts []ledgerclient.Account) error {
	if len(accounts) > 0 && accounts[0].Newest.Number != 0 {
		if err := r.readUpTo(ctx, accounts[0].Newest, false); err != nil {
			return err
		}
	}
	return r.catchUp(ctx, false)
}

func (r *Replay) readUpTo(ctx context.Context, newest posting.Cursor, showProgress bool) error {
	switch {
	case newest.Number == 0 && max(r.Span.Last.Number, r.Span.Next) != 0:
		return fmt.Errorf("%w: none is kept any more", ledgerclient.ErrLapsed)
	case newest.Number < r.Span.Last.Number:
		return fmt.Errorf("%w: the feed now ends at %v, before %v", ledgerclient.ErrGivenUp, newest, r.Span.Last)
	}
	if err := ledgerclient.CheckSameHistory(newest, r.Span.Last); err != nil {
		return err
	}
	r.Span.Last = newest
	advance := func(int) error { return nil }
	if showProgress && r.Span.Last.Number != 0 {
		bar := r.Work.Bar("postings", 0, r.Span.Left())
		advance = bar.Add
		defer bar.Finish()
	}
	return r.Client.Read(ctx, &r.Span, func(page []ledgerclient.Posting) error {
		names := make([]string, 0, 2*len(page))
		for i := range page {
			names = append(names, accountKey(page[i].From), accountKey(page[i].To))
			if id := holdOf(&page[i]); id != "" {
				names = append(names, holdKey(id))
			}
			if p := &page[i]; p.Cursor.Number <= r.Instant.Number {
				names = append(names, refundableKey(p.ID), refundableKey(cmp.Or(p.Refund, p.Hold, p.ID)))
			}
		}
		if err := r.Work.Prefetch(names); err != nil {
			return err
		}
		for i := range page {
			if err := r.apply(&page[i]); err != nil {
				return err
			}
		}
		advance(len(page))
		return r.Work.CheckpointIfDue()
	})
}

// page checks that each account had, at some moment while it was read, what its postings give.
func (r *Replay) page(ctx context.Context, accounts []ledgerclient.Account, visit func(ledgerclient.Account) error) error {
	names := make([]string, len(accounts))
	for i, a := range accounts {
		names[i] = accountKey(a.Name)
	}
	if err := r.Work.Prefetch(names); err != nil {
		return err
	}
	r.unexplained, r.unexplainedTerms = map[string]posting.Balances{}, map[string]terms{}
	for _, a := range accounts {
		rec, found, err := r.record(a.Name)
		if err != nil {
			return err
		}
		if !found || rec.last != a.Balances {
			r.unexplained[a.Name] = a.Balances
		}
		if read := termsOf(a.Floor, a.State, a.Limits); rec.terms != (terms{}) && rec.terms != read {
			r.unexplainedTerms[a.Name] = read
		}
	}
	if err := r.catchUpWith(ctx, accounts); err != nil {
		return err
	}
	for _, a := range accounts {
		rec, found, err := r.record(a.Name)
		if err != nil {
			return err
		} else if rec.listed { // ACCOUNTS may list an account twice
			continue
		}
		if _, unexplained := r.unexplained[a.Name]; found && (unexplained || rec.asset != a.Asset) {
			r.fault("%q has %d available and %d held of asset %q, but its postings give %d and %d of %q",
				a.Name, a.Available, a.Held, a.Asset, rec.last.Available, rec.last.Held, rec.asset)
		}
		if _, unexplained := r.unexplainedTerms[a.Name]; unexplained {
			r.fault("%q has the floor %s and is %s%s, but its postings give %s and %s%s", a.Name, a.Floor, a.State, a.Limits, rec.terms.floor, rec.terms.state, rec.terms.limits)
		}
		if !found {
			rec = record{asset: a.Asset, existed: true, atInstant: a.Balances, last: a.Balances}
		} else if !rec.existed {
			continue
		}
		a.Balances, rec.listed = rec.atInstant, true
		r.Work.Put(accountKey(a.Name), rec.encode())
		totals := r.totals(a.Asset)
		if rec.counted {
			r.Unlisted--
		} else {
			r.bringForward(a.Name, a.Asset, a.Balances)
		}
		totals.Accounts++
		addTo(totals.Sum, a.Balances)
		if err := visit(a); err != nil {
			return err
		}
	}
	return nil
}

func (s *State) checkTotals() {
	s.checkRestWasReleased()
	if s.Unlisted != 0 {
		s.fault("%d accounts have postings, but ACCOUNTS does not list them", s.Unlisted)
	}
	for asset, t := range s.Assets {
		if want := new(big.Int).Add(t.BroughtForward, t.Opened); want.Cmp(t.Sum) != 0 {
			s.fault("the accounts of asset %q add up to %v, but began with %v", asset, t.Sum, want)
		}
	}
}
