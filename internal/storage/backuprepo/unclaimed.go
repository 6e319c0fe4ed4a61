package backuprepo

import (
	"context"
	"slices"
	"time"
)

// A snapshot from before format.Fourth has no receipt, so nothing shows that its manifest is missing. Its data then looks like garbage.
//
// A doubt is the time in which such a snapshot would have written objects that a prune must keep. The zero value has no such time.
type doubt struct {
	// first means that the missing one may be the oldest to keep, which also needs the log before the oldest that is listed.
	first          bool
	oldest, newest time.Time // of the listed snapshots that are kept
	// recent, if set, means that the missing one may be the newest. Later data stays if it was written after this time.
	recent time.Time
}

func (d doubt) covers(written time.Time) bool {
	if written.After(d.newest) {
		return !d.recent.IsZero() && written.After(d.recent)
	}
	return d.first || written.After(d.oldest)
}

// doubtBeside has a doubt only while some kept snapshot lacks a receipt.
func (r *Repository) doubtBeside(ctx context.Context, kept []Snapshot, k retention, o PruneOptions, dead map[string]pending) (doubt, error) {
	receipts, err := r.allManifests(ctx, receiptsDir)
	lacksReceipt := func(s Snapshot) bool {
		return !slices.ContainsFunc(receipts, func(receipt Snapshot) bool { return receipt.ID == s.ID })
	}
	if err != nil || !slices.ContainsFunc(kept, lacksReceipt) {
		return doubt{}, err
	}
	newest := kept[len(kept)-1]
	d := doubt{first: k.oldest.Time().After(k.since), oldest: k.oldest.Time(), newest: newest.Time()}
	// A failed backup may have filled the repository, so that no later snapshot can be taken. Its data must not wait for one.
	if lacksReceipt(newest) && len(dead) == 0 {
		d.recent = o.Now.Add(-o.Keep)
	}
	return d, nil
}
