package backuprepo

import (
	"context"
	"fmt"
	"slices"

	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/trail"
)

// The records of the trail lie in layers of history of their own, which a prune keeps as it keeps those of postings.
// An entry may be in several layers, and a later one may know its outcome. A restore takes the last, and a reader merges them.

// addTrail leaves out a record that the layers of history as of an earlier moment have.
// Invariant: a record that was written after that moment has no less uptime.
func (w *layerWriter) addTrail(key, value []byte, since engine.Times) error {
	record := schema.DecodeTrail(key, value)
	if record.Kept < since.Uptime {
		return nil
	}
	w.Trail, w.Lapses = true, max(w.Lapses, record.Lapses())
	return w.add(key, value)
}

// Trail visits every entry that the repository has, in any order and maybe several times: see trail.Entry.Merge.
// That includes those which a forced recovery has given up, since their actions did happen.
func (r *Repository) Trail(ctx context.Context, visit func(trail.Entry) error) error {
	c, err := r.confirmedCatalog(ctx)
	if err != nil {
		return err
	} else if len(c.Snapshots) == 0 {
		return fmt.Errorf("%s has no snapshot, and so no trail; `holdout backup` takes one", r)
	}
	var moments []*postingList // of the snapshots
	var pieces []piece
	seen, newest := map[string]bool{}, format.Version(0)
	add := func(list *postingList) {
		for _, l := range list.Layers {
			if l.Trail && !seen[l.ID] {
				seen[l.ID], pieces = true, append(pieces, l.part().pieces(l.Partition)...)
			}
		}
	}
	err = inOrder(ctx, c.Snapshots, transfersAtOnce, r.manifest, func(_ Snapshot, m *Manifest) error {
		add(m.postingList())
		moments, newest = append(moments, &postingList{At: m.At}), max(newest, m.At.Format)
		return nil
	})
	if err != nil {
		return err
	}
	names, err := r.namesOfLists(ctx) // after the manifests, which is the order in which a prune moves layers
	if err == nil {
		err = inOrder(ctx, names, requestsAtOnce, r.readList, func(_ string, list *postingList) error {
			if list != nil {
				add(list)
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	segments := slices.DeleteFunc(c.Segments, func(s Segment) bool { return isCovered(s, moments) })
	step := r.counter(len(pieces) + len(segments))
	visitAll := func(entries []trail.Entry) (err error) {
		for i := 0; i < len(entries) && err == nil; i++ {
			err = visit(entries[i])
		}
		step()
		return err
	}
	if err := inOrder(ctx, pieces, transfersAtOnce, r.trailInPiece, func(_ piece, entries []trail.Entry) error { return visitAll(entries) }); err != nil {
		return err
	}
	err = inOrder(ctx, segments, transfersAtOnce, r.trailInSegment, func(_ Segment, found segmentTrail) error {
		newest = max(newest, found.format)
		return visitAll(found.entries)
	})
	if err == nil && newest < format.Sixth {
		return fmt.Errorf("reading the trail of %s: %s", r, engine.NeedsFormat("the trail", format.Sixth).Text)
	}
	return err
}

// isCovered reports whether a snapshot has all entries of the trail that a segment has. It spares reading the log of every day that is kept.
func isCovered(s Segment, snapshots []*postingList) bool {
	var began engine.Uptime // at the latest, before the segment
	for _, snapshot := range snapshots {
		switch at := snapshot.position(); {
		case at.Era != s.Last.Era:
		case at.Index <= s.After:
			began = snapshot.At.Uptime
		case at.Index >= s.Last.Index:
			return snapshot.At.PostingHorizon() <= began
		}
	}
	return false
}

func (r *Repository) trailInPiece(ctx context.Context, p piece) (entries []trail.Entry, err error) {
	payload, err := r.getPiece(ctx, p)
	for in := codec.NewReader(payload); in.Len() > 0; {
		if key, value := in.Bytes(), in.Bytes(); trail.IsKey(key) {
			entries = append(entries, schema.DecodeTrail(key, value).Entry)
		}
	}
	return entries, err
}

type segmentTrail struct {
	entries []trail.Entry
	format  format.Version
}

func (r *Repository) trailInSegment(ctx context.Context, s Segment) (found segmentTrail, err error) {
	run, err := r.readSegment(ctx, s)
	for _, archived := range run.Entries {
		if len(archived.Data) == 0 {
			continue
		}
		e, err := logentry.DecodeExplicit(archived.Data)
		if err != nil {
			return found, r.blame(s.name(), err)
		}
		found.format = max(found.format, e.Format)
		for _, effect := range e.Effects {
			if !trail.IsKey(effect.Key) || effect.Value == nil {
				continue
			} else if !schema.Sound(effect.Key, effect.Value) {
				return found, r.blame(s.name(), errDamaged)
			}
			found.entries = append(found.entries, schema.DecodeTrail(effect.Key, effect.Value).Entry)
		}
	}
	return found, err
}

// checkKeptTrail is the part of Verify for the layers of the trail that have outlived their snapshots.
func (v *verifier) checkKeptTrail(ctx context.Context, sizes inventory, layers []placedLayer, read bool) error {
	return inOrder(ctx, layers, transfersAtOnce, func(ctx context.Context, l placedLayer) (problem, _ error) {
		problem = v.checkPresent(sizes, l.Partition, l.part())
		for _, p := range l.part().pieces(l.Partition) {
			if problem == nil && read {
				_, problem = v.getPiece(ctx, p)
			}
		}
		return problem, nil
	}, func(_ placedLayer, problem error) error { return v.note(ctx, problem) })
}
