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
		r.Whole = r.Whole || r.Span.IsVeryFirst(p.Cursor)
		r.checkPart(p)
		if err := r.applyToPayment(p); err != nil { // not for later ones, with which the replay must keep up
			return err
		}
		if r.Counted != nil {
			if err := r.Counted(p); err != nil {
				return err
			}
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

// Part is what the last posting said of its command. Both numbers are zero if that made only one, or is older than format 9.
type Part struct {
	ID, Ref    string
	Number, Of int64
}

// checkPart makes sure that a command's postings are all there, and agree. A replay may begin in the middle of one.
func (s *State) checkPart(p *ledgerclient.Posting) {
	var part Part
	if p.Part != nil && p.Parts != nil {
		part = Part{p.ID, p.Ref, *p.Part, *p.Parts}
	}
	switch last := s.Part; {
	case last.Number < last.Of && part != Part{last.ID, last.Ref, last.Number + 1, last.Of}:
		s.fault("the posting %v should be part %d of the %d of %q, with the same reference", p.Cursor, last.Number+1, last.Of, last.ID)
	case last.Number == last.Of && part.Number > 1 && s.Postings > 1:
		s.fault("the posting %v is part %d of %q, but does not follow part %d", p.Cursor, part.Number, p.ID, part.Number-1)
	}
	s.Part = part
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
	if counts && after.Available < before.Available && !opens {
		r.Unchecked.noteDebit(p, rec.terms, after.Available)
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
