package replay

import (
	"cmp"

	"holdout/internal/codec"
	"holdout/internal/operator/ledgerclient"
)

// An account's held money is one sum, so its balances cannot show that one hold has paid out of another.
// This file therefore follows what is left of each hold whose first posting has been read.

func holdKey(id string) string { return "h" + id }

// holdOf is the id of the hold that a posting changes, if any.
func holdOf(p *ledgerclient.Posting) string {
	if from := rules[p.Kind].from; from == nil || from.Held == 0 || p.Amount == nil {
		return ""
	}
	return cmp.Or(p.Hold, p.ID)
}

func (r *Replay) applyToHold(p *ledgerclient.Posting) error {
	id, ownCommand := holdOf(p), p.Hold == "" // as against a POST or an ADJUST, which may leave the hold open
	if id != r.Captured || p.Kind != "release" {
		r.checkRestWasReleased()
	}
	if r.Captured = ""; id == "" {
		return nil
	}
	had, granted := int64(0), route(p.From, p.To)
	if p.Kind != "hold" || !ownCommand {
		data, err := r.Work.Get(holdKey(id))
		if data == nil {
			if p.Cursor.Number <= r.Instant.Number {
				r.Unchecked.HoldPostings++
			}
			return err
		}
		in := codec.NewReader(data)
		granted, had = in.Uint(), in.Int()
	}
	if ownCommand && p.Kind == "capture" && granted != route(p.From, p.To) {
		r.fault("the hold %q was not from %q to %q, as its capture at %v is", id, p.From, p.To, p.Cursor)
	}
	left := had + rules[p.Kind].from.Held**p.Amount
	switch ends := ownCommand && p.Kind != "hold"; {
	case ends && left > 0 && p.Kind == "capture":
		r.Captured = id
	case left < 0 || ends && left > 0:
		r.fault("the hold %q had %d, but the %s at %v takes %d", id, had, p.Kind, p.Cursor, *p.Amount)
	}
	r.Work.Put(holdKey(id), appendLeg(nil, granted, left))
	return nil
}

func (s *State) checkRestWasReleased() {
	if s.Captured != "" {
		s.fault("the hold %q was captured in part, and its rest was not released", s.Captured)
	}
}
