package backuprepo

import (
	"context"
	"errors"
	"maps"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
)

// This file decides what a draft builds on.
//
// Invariant: no snapshot at a later position than a full one shares an object with what that replaces. Each draft writes
// its marker before it lists the others, so of a full draft and an incremental one, at least one sees the other.
// If the full one does, it withdraws the other before it chooses a position. Otherwise the incremental one passes over all that is not later.

// Base returns what a partition can build on as of a moment, or nil. A base counts only if the log is known to have passed through it on its way to the moment.
// The cluster's id does not prove that, because a cluster keeps its id when it goes back to old disks, or is formatted again from the same file.
func (d *Draft) Base(p cluster.Partition, at backupfile.Moment, log logpos.History) *Base {
	d.mu.Lock()
	defer d.mu.Unlock()
	b := d.bases[p]
	if b == nil || mayPassOnAGap(b.At, at) || b.At.Index > at.Index || log.Compare(positionOf(b.At)) != logpos.Contained || log.Compare(positionOf(at)) != logpos.Contained {
		return nil
	}
	return b
}

// A sibling is another draft that has its marker. Prune may be deleting the layers of one that has not.
type sibling struct {
	pending
	id, marker string
}

func (d *Draft) siblings(ctx context.Context) (all []sibling, err error) {
	drafts, err := d.repository.listPending(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(drafts)) {
		if id == d.ID || !drafts[id].marked {
			continue
		}
		if marker, err := d.repository.get(ctx, markerName(id)); err == nil {
			all = append(all, sibling{drafts[id], id, string(marker)})
		} else if !errors.Is(err, errMissing) {
			return nil, err
		}
	}
	return all, nil
}

// displaceIncrementalDrafts withdraws the drafts that may build on what this full one replaces.
func (d *Draft) displaceIncrementalDrafts(ctx context.Context) error {
	siblings, err := d.siblings(ctx)
	for _, s := range siblings {
		if err == nil && s.marker == incrementalMarker {
			err = d.repository.withdraw(ctx, s.id, s.pending)
		}
	}
	return err
}

// An offer is the bases that one snapshot or draft has.
type offer map[cluster.Partition]*Base

// replaces reports whether a full draft, which has finished these partitions, may be meant to replace another's base.
func (full offer) replaces(b *Base) bool {
	for _, own := range full {
		if positionOf(own.At).Before(positionOf(b.At)) {
			return false
		}
	}
	return true
}

// findBases passes over whatever is visibly damaged or is being replaced, so that the next snapshot is whole again.
func (d *Draft) findBases(ctx context.Context) error {
	r, offers := d.repository, map[string]offer{}
	siblings, err := d.siblings(ctx) // before the snapshots, so that a full draft which ends meanwhile is seen as one or the other
	if err != nil {
		return err
	}
	for _, s := range siblings {
		if offers[s.id], err = r.finishedBy(ctx, s); err != nil {
			return err
		}
	}
	newest, err := r.newestManifest(ctx)
	if err != nil || newest != nil && newest.At.Format >= format.Fifth && newest.mayHidePostings() { // the drafts may have built on it
		return err
	} else if newest != nil {
		offers["the newest snapshot"] = newest.offer()
	}
	sizes, err := r.inventory(ctx)
	if err != nil {
		return err
	}
	for _, from := range slices.Backward(slices.Sorted(maps.Keys(offers))) {
		for p, b := range offers[from] {
			replaced := slices.ContainsFunc(siblings, func(s sibling) bool { return s.marker == fullMarker && s.id != from && offers[s.id].replaces(b) })
			if old := d.bases[p]; !replaced && (old == nil || positionOf(old.At).Before(positionOf(b.At))) && r.checkPresent(sizes, p, b.Part) == nil {
				d.bases[p] = b
			}
		}
	}
	return nil
}

// newestManifest gives nil if no leader has vouched for any snapshot, or if the last such manifest is damaged.
func (r *Repository) newestManifest(ctx context.Context) (*Manifest, error) {
	snapshots, err := r.Snapshots(ctx)
	if snapshots = vouched(snapshots); err != nil || len(snapshots) == 0 {
		return nil, err
	}
	m, err := r.manifest(ctx, snapshots[len(snapshots)-1])
	if isDamage(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return m, nil
}

func (m *Manifest) offer() offer {
	bases := offer{}
	for p, part := range m.Parts {
		bases[cluster.Partition(p)] = &Base{At: m.At, Keys: m.Keys, Part: part}
	}
	return bases
}

func (r *Repository) finishedBy(ctx context.Context, s sibling) (offer, error) {
	bases := offer{}
	return bases, inOrder(ctx, slices.Collect(s.finished.All()), requestsAtOnce, func(ctx context.Context, p cluster.Partition) (*Base, error) {
		b := new(Base)
		if _, err := r.getDocument(ctx, finishedName(s.id, p), b); !isDamage(err) {
			return b, err
		}
		return nil, nil
	}, func(p cluster.Partition, b *Base) error {
		if b != nil {
			bases[p] = b
		}
		return nil
	})
}
