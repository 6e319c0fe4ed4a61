package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"holdout/internal/cluster"
)

// draftLife is how long a draft may finish no partition before Prune takes it for dead.
const draftLife = 24 * time.Hour

// dataName matches the names that a Part can have. Prune leaves any other object alone.
var dataName = regexp.MustCompile(`^` + dataDir + `\d{3}/` + idPattern + `(-\d+|-\d+\.fingerprints|\.outdated)$`)

// PruneOptions says what to keep.
type PruneOptions struct {
	Now    time.Time
	Keep   time.Duration // every moment of so long before Now stays restorable
	DryRun bool          // deletes nothing; the flag --dry-run says why it is off
}

// Pruned says what Prune has deleted, or would delete.
type Pruned struct {
	Snapshots, Segments, DataObjects int
	Bytes                            int64
	Oldest                           Snapshot // that is kept
	// Deferred means that a backup is under way or was interrupted, so that no data was deleted. The next Prune after it does that.
	Deferred bool
}

// Prune deletes all that no kept moment needs. It always keeps the newest snapshot and all after it. It needs no key.
//
// It takes no lock, and may be interrupted anywhere. It is safe beside a backup because of the order of its steps:
//
//  1. It deletes the manifests that are not kept, and the markers of dead drafts.
//  2. It lists the data. Nothing that is written later is deleted.
//  3. It lists the markers, and stops if there is any. A draft that begins after this finds only kept manifests to build on.
//  4. It reads the provisional manifests, and then the final ones. A draft without a marker in step 3 has written one of them, or will fail.
//  5. It deletes the data of step 2 that no manifest of step 4 refers to.
func (r *Repository) Prune(ctx context.Context, o PruneOptions) (Pruned, error) {
	catalog, err := r.Catalog(ctx)
	if err != nil {
		return Pruned{}, err
	}
	oldest, err := r.oldestToKeep(ctx, catalog, o.Now.Add(-o.Keep))
	if err != nil {
		return Pruned{}, err
	}
	provisional, err := r.listManifests(ctx, provisionalDir, Stamp{})
	if err != nil {
		return Pruned{}, err
	}
	done := Pruned{Oldest: oldest}
	var manifests, unneeded []string
	for _, s := range catalog.Snapshots {
		if s.Compare(oldest.Stamp) < 0 {
			manifests = append(manifests, s.name())
		}
	}
	done.Snapshots = len(manifests)
	for _, s := range provisional {
		if s.Compare(oldest.Stamp) < 0 {
			manifests = append(manifests, s.name())
		}
	}
	for i, s := range catalog.Segments {
		if s.Last.Compare(oldest.Stamp) < 0 && i < len(catalog.Segments)-1 { // the last one tells the archivers where to go on
			unneeded, done.Bytes = append(unneeded, s.name()), done.Bytes+s.Bytes
		}
	}
	done.Segments = len(unneeded)
	if !o.DryRun {
		if err := r.deleteAll(ctx, manifests, func() {}); err != nil {
			return done, err
		}
		if err := r.withdrawDead(ctx, o.Now); err != nil {
			return done, err
		}
	}
	garbage, deferred, err := r.findGarbage(ctx, manifests, o)
	if err != nil {
		return done, err
	}
	done.DataObjects, done.Deferred = len(garbage), deferred
	for _, name := range slices.Sorted(maps.Keys(garbage)) {
		unneeded, done.Bytes = append(unneeded, name), done.Bytes+garbage[name]
	}
	if o.DryRun {
		return done, nil
	}
	return done, r.deleteAll(ctx, unneeded, r.counter(len(unneeded)))
}

// oldestToKeep finds the last snapshot at or before a time, from which the moments after that time are restored.
func (r *Repository) oldestToKeep(ctx context.Context, catalog Catalog, from time.Time) (Snapshot, error) {
	candidates := vouched(catalog.Snapshots)
	if len(candidates) == 0 {
		return Snapshot{}, fmt.Errorf("%s has no snapshot that a leader vouched for, so nothing is pruned; `holdout backup` takes one", r)
	}
	oldest := candidates[0]
	for _, s := range candidates {
		if s.Time().After(from) {
			break
		}
		oldest = s
	}
	m, err := r.manifest(ctx, oldest)
	var sizes inventory
	if err == nil {
		sizes, err = r.inventory(ctx)
	}
	for p := 0; err == nil && p < cluster.Partitions; p++ {
		err = r.checkPresent(sizes, cluster.Partition(p), m.Parts[p])
	}
	if err != nil { // an older snapshot and the log after it may be the only way to those moments
		return oldest, fmt.Errorf("nothing is pruned, because the oldest snapshot to keep cannot be read: %w", err)
	}
	return oldest, nil
}

func (p pending) dead(now time.Time) bool { return !p.marked || now.Sub(p.active) > draftLife }

func (r *Repository) withdrawDead(ctx context.Context, now time.Time) error {
	drafts, err := r.listPending(ctx)
	for id, p := range drafts {
		if err == nil && p.dead(now) {
			err = r.withdraw(ctx, id, p)
		}
	}
	return err
}

// findGarbage takes steps 2 to 4 of Prune. A dry run has deleted nothing, so it passes over what a real one would have.
func (r *Repository) findGarbage(ctx context.Context, dropped []string, o PruneOptions) (garbage inventory, deferred bool, err error) {
	if garbage, err = r.inventory(ctx); err != nil {
		return nil, false, err
	}
	drafts, err := r.listPending(ctx)
	if err != nil {
		return nil, false, err
	}
	for _, p := range drafts {
		if p.marked && !(o.DryRun && p.dead(o.Now)) {
			return nil, true, nil
		}
	}
	maps.DeleteFunc(garbage, func(name string, _ int64) bool { return !dataName.MatchString(name) })
	for _, dir := range []string{provisionalDir, snapshotsDir} {
		kept, err := r.listManifests(ctx, dir, Stamp{})
		if err == nil {
			err = r.spare(ctx, garbage, slices.DeleteFunc(kept, func(s Snapshot) bool { return o.DryRun && slices.Contains(dropped, s.name()) }))
		}
		if errors.Is(err, errMissing) { // a backup or another prune is at work, and may have made a manifest that the listing lacks
			return nil, true, nil
		} else if err != nil {
			return nil, false, err
		}
	}
	return garbage, false, nil
}

// spare takes out of the garbage all that some snapshots refer to.
func (r *Repository) spare(ctx context.Context, garbage inventory, snapshots []Snapshot) error {
	return inOrder(ctx, snapshots, transfersAtOnce, r.manifest, func(_ Snapshot, m *Manifest) error {
		for p, part := range m.Parts {
			part.objects(cluster.Partition(p), func(name string) { delete(garbage, name) })
		}
		return nil
	})
}

func (r *Repository) delete(ctx context.Context, name string) error {
	return r.blame(name, persist(ctx, func() error { return r.bucket.Delete(ctx, name) }))
}

func (r *Repository) deleteAll(ctx context.Context, names []string, step func()) error {
	return inOrder(ctx, names, requestsAtOnce, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, r.delete(ctx, name)
	}, func(string, struct{}) error {
		step()
		return nil
	})
}
