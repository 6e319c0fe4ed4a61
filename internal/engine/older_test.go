package engine

import (
	"time"

	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
)

// isOfLedger reports a block of postings or an opening balance.
func isOfLedger(key []byte) bool {
	_, isBlock := posting.ParseKey(key)
	return isBlock || key[0] == NamespaceOpening
}

// beforeTheLedger turns what the store has into what release 1.1.0 would have left after the same commands, and
// elects a leader that has made no entry yet. TestTheEntriesOfEachFormatAreStillReadOrWritten holds it to that release's records.
func (w *world) beforeTheLedger() *world {
	for name, e := range w.stored {
		switch {
		case isOfLedger(e.Key):
			delete(w.stored, name)
			continue
		case e.Key[0] == NamespaceAccount:
			var a money.Account
			schema.DecodeAccount(e.Key, e.Value, &a)
			e.Value = schema.AppendAccount(nil, &a, 0)
		case e.Key[0] == NamespaceID:
			var d schema.Decision
			schema.DecodeDecision(e.Key, e.Value, &d)
			if d.Details = (schema.Details{}); d.State != schema.StateHeld {
				d.ForgetAt += int64(testRetention / time.Second)
			}
			e.Value, _ = d.Append(nil)
		}
		e.Due = schema.DueOf(e.Key, e.Value)
		w.stored[name] = e
	}
	w.last.Times = Times{Time: w.last.Time, Skew: w.last.Skew, Uptime: w.last.Uptime}
	w.failOver()
	return w
}
