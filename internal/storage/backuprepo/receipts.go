package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// No object refers to a manifest, so one that is lost would look like one that was pruned. Since format.Fourth each has a receipt: an empty object of the same name.
//
// Invariant: a receipt is written after its manifest, and deleted before it.

const receiptsDir = "receipts/"

// receiptName is that of the final manifest's receipt.
func (s Snapshot) receiptName() string {
	_, rest, _ := strings.Cut(s.name(), "/")
	return receiptsDir + rest
}

// lostSnapshots finds the snapshots that have a receipt and no manifest, oldest first.
func (r *Repository) lostSnapshots(ctx context.Context, listed []Snapshot) (lost []Snapshot, err error) {
	receipts, err := r.allManifests(ctx, receiptsDir)
	if err != nil {
		return nil, err
	}
	for _, s := range receipts {
		if slices.ContainsFunc(listed, func(l Snapshot) bool { return l.ID == s.ID }) {
			continue
		}
		if _, err = r.get(ctx, s.name()); errors.Is(err, errMissing) { // otherwise a backup has just added it
			lost = append(lost, s)
		} else if err != nil {
			return nil, err
		}
	}
	if len(lost) == 0 {
		return nil, nil
	}
	receipts, err = r.allManifests(ctx, receiptsDir) // a prune may have taken both meanwhile
	return slices.DeleteFunc(lost, func(s Snapshot) bool { return !slices.Contains(receipts, s) }), err
}

// needlessReceipts names those of the snapshots that a prune deletes, and of the lost ones that it would have deleted.
func (r *Repository) needlessReceipts(ctx context.Context, c Catalog, k retention) (names []string, err error) {
	for _, s := range c.Snapshots {
		if !k.keeps(s) {
			names = append(names, s.receiptName())
		}
	}
	lost, err := r.lostSnapshots(ctx, c.Snapshots)
	k.sound = true // nothing is deleted for the sake of k.oldest here
	for _, s := range lost {
		if k.keeps(s) || k.oldest.Time().After(k.since) { // its data and its log are needed if it is put back
			return nil, fmt.Errorf("nothing is pruned: %w. Put it back, or delete %s to give up that snapshot", r.blame(s.name(), errMissing), s.receiptName())
		}
		names = append(names, s.receiptName())
	}
	return names, err
}
