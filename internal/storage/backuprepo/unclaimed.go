package backuprepo

import (
	"context"
	"errors"
	"slices"
)

// A snapshot from before format.Fourth has no receipt, so all that shows the loss of its manifest is unclaimed data, which no manifest refers to.
// A failed backup leaves such data too. Neither its traces nor the objects' times tell the two apart, and the
// missing snapshot may build on any other that was there when its backup began.
//
// Invariant: while unclaimed data may be that of a snapshot which is to be kept, no snapshot, log or data goes.

// mayMissASnapshot reports whether a snapshot that is to be kept could have neither its manifest nor a receipt.
func (r *Repository) mayMissASnapshot(ctx context.Context, kept []Snapshot, k retention) (bool, error) {
	receipts, err := r.allManifests(ctx, receiptsDir)
	lacksReceipt := func(s Snapshot) bool {
		return !slices.ContainsFunc(receipts, func(receipt Snapshot) bool { return receipt.ID == s.ID })
	}
	if err != nil || slices.ContainsFunc(kept, lacksReceipt) {
		return true, err
	} else if k.sound { // the oldest replaces all from before the upgrade
		return false, nil
	}
	receipt, err := r.get(ctx, k.oldest.receiptName())
	if errors.Is(err, errMissing) { // another prune has taken it
		err = nil
	}
	return string(receipt) != claimsAll, err
}

// findUnclaimed finds the data that not even a snapshot which is to go refers to. Beside a backup it cannot tell, and defers.
func (r *Repository) findUnclaimed(ctx context.Context, c Catalog, dead map[string]pending) (_ inventory, deferred bool, _ error) {
	markers := map[string]bool{}
	for id := range dead {
		markers[markerName(id)] = true
	}
	return r.findGarbage(ctx, c.Snapshots, markers)
}

// withheld turns what a prune meant to do into the report of one that has done nothing.
func (p Pruned) withheld(c Catalog, unclaimed inventory, deferred bool) Pruned {
	report := Pruned{Oldest: vouched(c.Snapshots)[0], Withheld: p.Snapshots, Unproven: p.Unproven, Deferred: deferred, Unclaimed: len(unclaimed)}
	for _, o := range unclaimed {
		report.UnclaimedBytes += o.Bytes
	}
	return report
}
