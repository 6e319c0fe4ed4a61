package backuprepo

import (
	"context"
	"slices"
	"time"
)

// A snapshot from before format.Fourth has no receipt, so nothing shows that its manifest is missing. Its data then looks like garbage.
// Traces of a failed backup prove nothing about that data, since a later snapshot builds on what the failed one has saved.
//
// A doubt says which garbage such a snapshot could need, by when it was written. The zero value keeps none.
type doubt struct {
	// first means that the missing one may be the oldest to keep, which also needs the log before the oldest that is listed.
	first bool
	// later means that the missing one may follow the oldest that is kept.
	later bool
	// The oldest kept snapshot was taken between these times, whether the cluster's clock or the storage's is ahead.
	began, ended time.Time
	// next is when the manifest after the oldest was written, or zero if there is none.
	next time.Time
}

func (r *Repository) doubtBeside(ctx context.Context, kept []Snapshot, k retention) (doubt, error) {
	receipts, err := r.allManifests(ctx, receiptsDir)
	if err != nil {
		return doubt{}, err
	}
	d := doubt{first: k.oldest.Time().After(k.since), later: slices.ContainsFunc(kept, func(s Snapshot) bool {
		return !slices.ContainsFunc(receipts, func(receipt Snapshot) bool { return receipt.ID == s.ID })
	})}
	if !d.first && !d.later {
		return d, nil
	}
	manifests, err := r.list(ctx, snapshotsDir)
	times, chain := []time.Time{k.oldest.Time()}, vouched(kept)
	for _, o := range manifests {
		if o.Name == k.oldest.name() {
			times = append(times, o.Modified)
		} else if len(chain) > 1 && o.Name == chain[1].name() {
			d.next = o.Modified
		}
	}
	d.began = slices.MinFunc(times, time.Time.Compare).Truncate(time.Second) // as S3 does to the times of objects
	d.ended = slices.MaxFunc(times, time.Time.Compare)
	return d, err
}

// spare takes out of the garbage all that a missing snapshot could need, and says how much that is.
func (d doubt) spare(garbage inventory) (objects int, bytes int64) {
	// A later snapshot has no old objects but those of the oldest, unless the two were taken side by side. Then it may have any.
	sideBySide := false
	for _, o := range garbage {
		sideBySide = sideBySide || !o.Modified.Before(d.began) && (d.next.IsZero() || !o.Modified.After(d.next))
	}
	for name, o := range garbage {
		if d.first && !o.Modified.After(d.ended) || d.later && (sideBySide || !o.Modified.Before(d.began)) {
			objects, bytes = objects+1, bytes+o.Bytes
			delete(garbage, name)
		}
	}
	return objects, bytes
}
