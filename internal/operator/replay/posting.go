package replay

import (
	"fmt"

	"holdout/internal/operator/ledgerclient"
	"holdout/internal/posting"
)

// rule says what a kind of posting adds to each account's balances, as multiples of its amount. It is nil for an account that it leaves alone.
type rule struct{ from, to *posting.Balances }

var rules = map[string]rule{
	"open":     {to: &posting.Balances{Available: 1}},
	"alter":    {to: &posting.Balances{}},
	"transfer": {from: &posting.Balances{Available: -1}, to: &posting.Balances{Available: 1}},
	"hold":     {from: &posting.Balances{Available: -1, Held: 1}},
	"capture":  {from: &posting.Balances{Held: -1}, to: &posting.Balances{Available: 1}},
	"release":  {from: &posting.Balances{Available: 1, Held: -1}},
	"expire":   {from: &posting.Balances{Available: 1, Held: -1}},
}

func (r *Replay) apply(p *ledgerclient.Posting) error {
	rule, known := rules[p.Kind]
	if !known {
		return fmt.Errorf("the posting %v is of the kind %q, which needs a later release of this command", p.Cursor, p.Kind)
	}
	if err := ledgerclient.CheckSameHistory(p.Cursor, r.Instant); err != nil {
		return err
	}
	if p.Cursor.Number <= r.Instant.Number {
		r.Postings++
		r.Whole = r.Whole || p.Cursor.Number == 1
		if err := r.applyToPayment(p); err != nil { // not for later ones, with which the replay must keep up
			return err
		}
	}
	if err := r.applyToHold(p); err != nil {
		return err
	}
	if rule.from != nil {
		if err := r.applySide(p, p.From, *rule.from, p.FromAvailable, p.FromHeld); err != nil {
			return err
		}
	}
	if rule.to != nil {
		return r.applySide(p, p.To, *rule.to, p.ToAvailable, p.ToHeld)
	}
	return nil
}

func (r *Replay) applySide(p *ledgerclient.Posting, account string, factors posting.Balances, available, held *int64) error {
	if available == nil || held == nil {
		return fmt.Errorf("the posting %v lacks the balances of %q", p.Cursor, account)
	}
	after := posting.Balances{Available: *available, Held: *held}
	before := after
	if p.Amount != nil {
		before = posting.Balances{Available: after.Available - factors.Available**p.Amount, Held: after.Held - factors.Held**p.Amount}
	}
	rec, found, err := r.record(account)
	if err != nil {
		return err
	}
	opens, counts := p.Kind == "open", p.Cursor.Number <= r.Instant.Number
	if !found {
		rec = record{asset: p.Asset, existed: !opens || counts, counted: counts}
		if !opens {
			rec.atInstant, rec.last = before, before
		}
		if counts {
			r.Unlisted++
		}
		if counts && opens {
			addTo(r.totals(p.Asset).Opened, after)
		} else if counts {
			r.bringForward(account, p.Asset, before)
		}
	}
	if rec.last != before || rec.asset != p.Asset || opens && found {
		r.fault("%q had %d available and %d held of asset %q, but the %s at %v leaves %d and %d of %q",
			account, rec.last.Available, rec.last.Held, rec.asset, p.Kind, p.Cursor, after.Available, after.Held, p.Asset)
	}
	if read, waiting := r.unexplained[account]; waiting && (read == after || !found && read == before) {
		delete(r.unexplained, account)
	}
	if opens || p.Kind == "alter" {
		rec.terms = termsOf(p.Floor, p.State, p.Limits)
		if r.unexplainedTerms[account] == rec.terms {
			delete(r.unexplainedTerms, account)
		}
	}
	if rec.last = after; counts {
		rec.atInstant = after
	}
	r.Work.Put(accountKey(account), rec.encode())
	return nil
}
