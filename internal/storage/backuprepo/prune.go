package backuprepo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/storage/objstore"
)

// dataName matches the names that a Part can have. Prune leaves any other object alone.
var dataName = regexp.MustCompile(`^` + dataDir + `\d{3}/` + idPattern + `(-\d+|-\d+\.fingerprints|\.outdated)$`)

// PruneOptions says what to keep.
type PruneOptions struct {
	Now  time.Time     // decides only the age of leaderless snapshots, and which drafts are dead
	Keep time.Duration // every moment of so much uptime before the newest snapshot stays restorable
	// KeepPostings is for how long, counted likewise, the postings of a snapshot outlive it. The repository remembers it, and nil means that value.
	KeepPostings *time.Duration
	DryRun       bool // deletes nothing; the flag --dry-run says why it is off
	// NoneMissing is the operator's word that no manifest without a receipt will be put back. The flag --none-missing says why it is off.
	NoneMissing bool
}

// Pruned says what Prune has deleted, or would delete.
type Pruned struct {
	Snapshots, Segments, DataObjects int
	Bytes                            int64
	Oldest                           Snapshot      // that is kept
	Why                              string        // that is kept, as a clause
	KeepPostings                     time.Duration // the value that counted
	// Deferred means that a backup is under way or was interrupted, so that no data was deleted. The next Prune after it does that.
	Deferred bool
	// KeepsVersions means that the bucket keeps what is deleted, so that the Bytes are not yet free.
	KeepsVersions bool
}

// Prune deletes all that no kept moment needs. It always keeps the newest snapshot and all after it. It needs no key.
// An older snapshot goes only once the one that replaces it has been read back: see chooseRetention.
// Nothing goes while a snapshot may be missing: see needlessReceipts and requireReceipts.
//
// It takes no lock, and may be interrupted anywhere. It is safe beside a backup because of the order of its steps:
//
//  1. It lists the postings that are to outlive their snapshots. Then it deletes the receipts and then the
//     manifests and lists that are not kept, and the markers of dead drafts.
//  2. It lists the data. Nothing that is written later is deleted.
//  3. It lists the markers, and stops if there is any. A draft that begins after this finds only kept manifests to build on.
//  4. It reads the provisional manifests, then the final ones, and then the lists. A draft without a marker in step 3 has written one of them, or will fail.
//  5. It deletes the data of step 2 that nothing of step 4 refers to.
//
// It writes nothing else until after that, since the repository may be full.
func (r *Repository) Prune(ctx context.Context, o PruneOptions) (Pruned, error) {
	catalog, err := r.confirmedCatalog(ctx)
	if err != nil {
		return Pruned{}, err
	}
	k, err := r.chooseRetention(ctx, catalog, o)
	if err != nil {
		return Pruned{}, err
	}
	kept := slices.DeleteFunc(slices.Clone(catalog.Snapshots), func(s Snapshot) bool { return !k.keeps(s) })
	complete, err := r.requireReceipts(ctx, kept, k, o.NoneMissing)
	if err != nil {
		return Pruned{}, err
	}
	provisional, err := r.allManifests(ctx, provisionalDir)
	if err != nil {
		return Pruned{}, err
	}
	postings, err := r.choosePostings(ctx, catalog, k, o.KeepPostings)
	if err != nil {
		return Pruned{}, err
	}
	receipts, err := r.needlessReceipts(ctx, catalog, k, postings.keep > 0)
	if err != nil {
		return Pruned{}, err
	}
	dead, err := r.deadDrafts(ctx, o.Now)
	if err != nil {
		return Pruned{}, err
	}
	done := Pruned{Oldest: k.oldest, Why: k.why, Snapshots: len(catalog.Snapshots) - len(kept), KeepPostings: postings.keep}
	var manifests, unneeded []string
	for _, s := range slices.Concat(catalog.Snapshots, provisional) {
		if !k.keeps(s) {
			manifests = append(manifests, s.name())
		}
	}
	for i, s := range catalog.Segments {
		if k.sound && s.Last.Compare(k.oldest.Position) < 0 && i < len(catalog.Segments)-1 { // the last one tells the archivers where to go on
			unneeded, done.Bytes = append(unneeded, s.name()), done.Bytes+s.Bytes
		}
	}
	done.Segments = len(unneeded)
	if !o.DryRun && r.savePostings(ctx, postings) != nil { // the repository may be full, and the old log can go without any write
		if err = r.deleteAll(ctx, unneeded, func() {}); err == nil {
			err = r.savePostings(ctx, postings)
		}
		if err != nil {
			return done, fmt.Errorf("no snapshot is pruned, because its postings could not be listed: %w", err)
		}
	}
	for _, name := range postings.expired {
		manifests, receipts = append(manifests, name), append(receipts, receiptsDir+name)
	}
	passOver, err := r.drop(ctx, receipts, manifests, dead, o.DryRun)
	if err != nil {
		return done, err
	}
	garbage, deferred, err := r.findGarbage(ctx, kept, passOver)
	if err != nil {
		return done, err
	}
	for _, list := range postings.fresh { // which a dry run has not written
		list.spare(garbage)
	}
	done.DataObjects, done.Deferred = len(garbage), deferred
	for _, name := range slices.Sorted(maps.Keys(garbage)) {
		unneeded, done.Bytes = append(unneeded, name), done.Bytes+garbage[name].Bytes
	}
	done.KeepsVersions, _ = objstore.KeepsVersions(ctx, r.bucket, kept[len(kept)-1].name()) // it only words the report
	if o.DryRun {
		return done, nil
	}
	if err := r.deleteAll(ctx, unneeded, r.counter(len(unneeded))); err != nil {
		return done, err
	}
	err = r.pruneEnds(ctx, catalog.Segments[done.Segments:])
	if err != nil || !hasReceipt(k.newestFormat) { // its cluster may go on writing snapshots without one
		return done, err
	}
	if err := r.supplyReceipts(ctx, kept, complete); err != nil {
		return done, fmt.Errorf("all that is not kept was deleted, but a receipt could not be written: %w", err)
	}
	return done, nil
}

// confirmedCatalog has the segments of two listings. If one lacked them, a snapshot of a lost history would seem to have no log that contradicts it.
func (r *Repository) confirmedCatalog(ctx context.Context) (Catalog, error) {
	earlier, err := r.allSegments(ctx)
	if err != nil {
		return Catalog{}, err
	}
	c, err := r.listCatalog(ctx)
	c.Segments = append(c.Segments, earlier...)
	slices.SortFunc(c.Segments, func(a, b Segment) int {
		return cmp.Or(a.Last.Compare(b.Last), cmp.Compare(a.After, b.After), cmp.Compare(a.Site, b.Site))
	})
	c.Segments = slices.Compact(c.Segments)
	return c, err
}

// drop takes step 1 of Prune. A dry run returns the names of the manifests and markers instead.
func (r *Repository) drop(ctx context.Context, receipts, manifests []string, drafts map[string]pending, dryRun bool) (left map[string]bool, err error) {
	left = map[string]bool{}
	if dryRun {
		for _, name := range manifests {
			left[name] = true
		}
		for id := range drafts {
			left[markerName(id)] = true
		}
		return left, nil
	}
	for _, names := range [][]string{receipts, manifests, receipts} { // a backup or another prune may have just written a receipt
		if err == nil {
			err = r.deleteAll(ctx, names, func() {})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(drafts)) {
		if err == nil {
			err = r.withdraw(ctx, id, drafts[id])
		}
	}
	return left, err
}

// findGarbage takes steps 2 to 4 of Prune. A dry run has deleted nothing, so it passes over the manifests and drafts that a real one would have.
func (r *Repository) findGarbage(ctx context.Context, kept []Snapshot, passOver map[string]bool) (garbage inventory, deferred bool, err error) {
	if garbage, err = r.inventory(ctx); err != nil {
		return nil, false, err
	}
	maps.DeleteFunc(garbage, func(name string, _ objstore.Object) bool { return !dataName.MatchString(name) })
	read := maps.Clone(passOver)
	for range 2 { // no single listing proves that nothing else needs an object
		drafts, err := r.listPending(ctx)
		if err != nil {
			return nil, false, err
		}
		for id, p := range drafts {
			if p.marked && !passOver[markerName(id)] {
				return nil, true, nil
			}
		}
		for _, dir := range []string{provisionalDir, snapshotsDir} {
			listed, err := r.allManifests(ctx, dir)
			if listed = slices.DeleteFunc(listed, func(s Snapshot) bool { return read[s.name()] }); err == nil {
				err = r.spare(ctx, garbage, listed)
			}
			if errors.Is(err, errMissing) { // a backup or another prune is at work, and may have made a manifest that the listing lacks
				return nil, true, nil
			} else if err != nil {
				return nil, false, err
			}
			for _, s := range listed {
				read[s.name()] = true
			}
		}
		if err := r.spareLists(ctx, garbage, read); err != nil {
			return nil, false, fmt.Errorf("no data is deleted: %w", err)
		}
	}
	if i := slices.IndexFunc(kept, func(s Snapshot) bool { return !read[s.name()] }); i >= 0 {
		return nil, false, r.blame(kept[i].name(), errors.New("it is to be kept but is no longer listed, so no data is deleted; prune again, once no other prune is running"))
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
