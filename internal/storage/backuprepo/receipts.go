package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"holdout/internal/cluster"
)

// No object refers to a manifest, so one that is lost would look like one that was pruned. Since format.Fourth each has a receipt: an object of the same name, mostly empty.
//
// Invariant: a receipt is written after its manifest, and deleted before it.

const receiptsDir = "receipts/"

// claimsAll is the receipt of a snapshot that referred to all the data there was, as the first one does. While it is kept, no earlier one can lose any.
const claimsAll = "This snapshot has all the data that was written before it.\n"

// receipt is the content of a manifest's receipt, given the data in the repository.
func (m *Manifest) receipt(data inventory) []byte {
	others := maps.Clone(data)
	m.claim(others)
	if len(others) > 0 {
		return nil
	}
	return []byte(claimsAll)
}

// claim takes out of some data all that the manifest refers to.
func (m *Manifest) claim(data inventory) {
	for p, part := range m.Parts {
		part.objects(cluster.Partition(p), func(name string) { delete(data, name) })
	}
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
func (r *Repository) needlessReceipts(ctx context.Context, c Catalog, k retention) (names []string, err error) {
	for _, s := range c.Snapshots {
		if !k.keeps(s) {
			names = append(names, s.receiptName())
		}
	}
	lost, err := r.lostSnapshots(ctx, c.Snapshots)
	for _, s := range lost {
		if k.keeps(s) { // its data and its log are needed if it is put back
			return nil, fmt.Errorf("nothing is pruned: %w. Put it back, or delete %s to give up that snapshot", r.blame(s.name(), errMissing), s.receiptName())
		}
		names = append(names, s.receiptName())
	}
	return names, err
}
