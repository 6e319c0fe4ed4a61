package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
)

// A lost segment shows through its successor, but the newest has none. So since format.Fourth each site records where its last segment ends.
//
// Invariant: a site's record exists before its first segment, and names a segment only once that is stored.
// So it is read before the segments are listed, and then no archiver that is at work can make one seem lost.

const endsDir = "ends/"

var endName = regexp.MustCompile(`^` + endsDir + `[a-z0-9-]+(\.\d+)?\.json$`)

// endNameOf names a record for each era, since each has an archive of its own.
func endNameOf(era uint64, site string) string {
	if era == 0 {
		return endsDir + site + ".json"
	}
	return fmt.Sprintf("%s%s.%d.json", endsDir, site, era)
}

// prepareEnd makes a record, unless it exists.
func (r *Repository) prepareEnd(ctx context.Context, name string) error {
	if recorded := r.recordedEnd.Load(); recorded != nil && *recorded == name {
		return nil
	}
	_, err := r.bucket.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return r.recordEnd(ctx, name, Position{})
	}
	return r.blame(name, err)
}

// recordEnd tries only once, as for the segment itself.
func (r *Repository) recordEnd(ctx context.Context, name string, end Position) error {
	text, err := r.encodeDocument(name, fmt.Sprintf("%d-%s", end.Era, end.inName()))
	if err == nil {
		err = r.bucket.Put(ctx, name, text)
	}
	if err == nil {
		r.recordedEnd.Store(&name)
	}
	return r.blame(name, err)
}

var endText = regexp.MustCompile(`^(\d+)-` + positionPattern + `$`)

func (r *Repository) readEnd(ctx context.Context, name string) (Position, error) {
	var text string
	if _, err := r.getDocument(ctx, name, &text); err != nil {
		return Position{}, err
	}
	m := endText.FindStringSubmatch(text)
	if m == nil {
		return Position{}, r.blame(name, errDamaged)
	}
	return parsePosition(m[1:]), nil
}

// recordedEnds returns the positions that the archive is known to have reached, in their order, and what is wrong with any record, by its name.
func (r *Repository) recordedEnds(ctx context.Context) (ends []Position, damage map[string]error, err error) {
	objects, err := r.list(ctx, endsDir)
	if err != nil {
		return nil, nil, err
	}
	damage = map[string]error{}
	for _, o := range objects {
		if !endName.MatchString(o.Name) {
			continue
		} else if o.Cold {
			damage[o.Name] = r.blame(o.Name, errCold)
		} else if end, err := r.readEnd(ctx, o.Name); isDamage(err) {
			damage[o.Name] = err
		} else if err != nil {
			return nil, nil, err
		} else {
			ends = append(ends, end)
		}
	}
	slices.SortFunc(ends, Position.Compare)
	return slices.Compact(ends), damage, nil
}

func inNameOrder(damage map[string]error) (all []error) {
	for _, name := range slices.Sorted(maps.Keys(damage)) {
		all = append(all, damage[name])
	}
	return all
}

// pruneEnds deletes the damaged records that go with no kept segment, since their sites may never replace them.
func (r *Repository) pruneEnds(ctx context.Context, kept []Segment) error {
	_, damage, err := r.recordedEnds(ctx)
	if err != nil || len(damage) == 0 {
		return err
	}
	for _, s := range kept {
		delete(damage, endNameOf(s.Last.Era, s.Site))
	}
	return r.deleteAll(ctx, slices.Sorted(maps.Keys(damage)), func() {})
}

// lostEnds finds the recorded ends that no segment reaches. Those up to the oldest snapshot may have been pruned.
func (r *Repository) lostEnds(c Catalog, ends []Position) (lost []error) {
	var oldest Position
	if kept := vouched(c.Snapshots); len(kept) > 0 {
		oldest = kept[0].Position
	}
	for _, end := range ends {
		if end.Compare(oldest) > 0 && len(c.segmentsAfter(Position{Era: end.Era, Index: end.Index - 1})) == 0 {
			lost = append(lost, r.errorLostEnd(end))
		}
	}
	return lost
}

func (r *Repository) errorLostEnd(end Position) error {
	return r.blame(segmentsFrom(end.Era, end.Index)+"-*", fmt.Errorf("%w, although the log was archived until %v", errMissing, end))
}
