package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"holdout/internal/format"
)

// No object refers to a manifest, so one that is lost would look like one that was pruned, and its data like a failed backup's.
// So each has a receipt: an empty object of the same name. Snapshots of format 7 were written without one.
//
// Invariant: a receipt is written after its manifest, and deleted before it.
// Invariant: a prune deletes only if it knows that every snapshot to keep has its manifest or its receipt. So data that no manifest refers to is garbage.

const (
	receiptsDir = "receipts/"
	// receiptsComplete is an empty object which says that no snapshot is missing without a receipt.
	receiptsComplete = receiptsDir + "complete"
)

// putReceipt takes the receipt back if a prune has deleted the manifest meanwhile. A prune that deletes it later does that itself: see drop.
func (r *Repository) putReceipt(ctx context.Context, s Snapshot) error {
	return r.putReceiptOf(ctx, s.name(), s.receiptName())
}

func (r *Repository) putReceiptOf(ctx context.Context, name, receipt string) error {
	if err := r.put(ctx, receipt, nil); err != nil {
		return err
	}
	_, err := r.get(ctx, name)
	if errors.Is(err, errMissing) {
		return r.delete(ctx, receipt)
	}
	return err
}

// requireReceipts fails if a snapshot that is to be kept could be missing unnoticed.
// None from before the upgrade is kept once a snapshot of format 8 replaces all before it. But if one that is listed lacks its receipt, so may one that is not.
func (r *Repository) requireReceipts(ctx context.Context, kept []Snapshot, k retention, noneMissing bool) (complete bool, err error) {
	_, err = r.get(ctx, receiptsComplete)
	if !errors.Is(err, errMissing) {
		return err == nil, err
	}
	if noneMissing {
		return false, nil
	}
	if k.sound && hasReceipt(k.oldestFormat) {
		lacking, err := r.lackingReceipts(ctx, kept)
		if err != nil || len(lacking) == 0 {
			return false, err
		}
	}
	return false, fmt.Errorf("nothing is pruned, because %s has no object %s, as when an earlier release made it. So a snapshot whose manifest is missing could go unnoticed, "+
		"and lose its data. If `holdout backup list` shows every snapshot that you want, give --none-missing. Otherwise wait until every snapshot to keep has a receipt, and one of them is older than --keep", r, receiptsComplete)
}

// hasReceipt reports whether the snapshots of a format were written with receipts.
func hasReceipt(v format.Version) bool { return v >= format.Fourth }

func (r *Repository) lackingReceipts(ctx context.Context, snapshots []Snapshot) ([]Snapshot, error) {
	receipts, err := r.allManifests(ctx, receiptsDir)
	return slices.DeleteFunc(slices.Clone(snapshots), func(s Snapshot) bool {
		return slices.ContainsFunc(receipts, func(receipt Snapshot) bool { return receipt.ID == s.ID })
	}), err
}

// supplyReceipts writes those that some snapshots lack, as after a backup that was killed, and then says that all are there.
func (r *Repository) supplyReceipts(ctx context.Context, snapshots []Snapshot, complete bool) error {
	lacking, err := r.lackingReceipts(ctx, snapshots)
	if err != nil {
		return err
	}
	for _, s := range lacking {
		if err := r.putReceipt(ctx, s); err != nil {
			return err
		}
	}
	if complete {
		return nil
	}
	return r.put(ctx, receiptsComplete, nil)
}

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
func (r *Repository) needlessReceipts(ctx context.Context, c Catalog, k retention, keepsPostings bool) (names []string, err error) {
	for _, s := range c.Snapshots {
		if !k.keeps(s) {
			names = append(names, s.receiptName())
		}
	}
	lost, err := r.lostSnapshots(ctx, c.Snapshots)
	for _, s := range lost {
		if k.keeps(s) || keepsPostings { // its data and its log, or its postings, are needed if it is put back
			return nil, fmt.Errorf("nothing is pruned: %w. Put it back, or delete %s to give up that snapshot", r.blame(s.name(), errMissing), s.receiptName())
		}
		names = append(names, s.receiptName())
	}
	return names, err
}
