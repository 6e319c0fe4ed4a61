package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
)

// A lost segment shows through its successor, but the newest has none. So since format.Fourth each site records where its last segment ends.
//
// Invariant: a site's record exists before its first segment, and names a segment only once that is stored.
// So it is read before the segments are listed, and then no archiver that is at work can make one seem lost.

const endsDir = "ends/"

var endName = regexp.MustCompile(`^` + endsDir + `[a-z0-9-]+\.json$`)

func endNameOf(site string) string { return endsDir + site + ".json" }

// prepareEnd gives a site a record, unless it has one.
func (r *Repository) prepareEnd(ctx context.Context, site string) error {
	if recorded := r.endRecordedBy.Load(); recorded != nil && *recorded == site {
		return nil
	}
	_, err := r.bucket.Get(ctx, endNameOf(site))
	if errors.Is(err, fs.ErrNotExist) {
		return r.recordEnd(ctx, site, Stamp{})
	}
	return r.blame(endNameOf(site), err)
}

// recordEnd tries only once, as for the segment itself.
func (r *Repository) recordEnd(ctx context.Context, site string, end Stamp) error {
	name := endNameOf(site)
	text, err := r.encodeDocument(name, fmt.Sprintf("%d-%s", end.Era, end.inName()))
	if err == nil {
		err = r.bucket.Put(ctx, name, text)
	}
	if err == nil {
		r.endRecordedBy.Store(&site)
	}
	return r.blame(name, err)
}

var endText = regexp.MustCompile(`^(\d+)-` + stampPattern + `$`)

func (r *Repository) readEnd(ctx context.Context, name string) (Stamp, error) {
	var text string
	if _, err := r.getDocument(ctx, name, &text); err != nil {
		return Stamp{}, err
	}
	m := endText.FindStringSubmatch(text)
	if m == nil {
		return Stamp{}, r.blame(name, errDamaged)
	}
	return parseStamp(m[1:]), nil
}

// recordedEnds returns the positions that the archive is known to have reached, in their order, and what is wrong with any record.
func (r *Repository) recordedEnds(ctx context.Context) (ends []Stamp, damage []error, err error) {
	objects, err := r.list(ctx, endsDir)
	if err != nil {
		return nil, nil, err
	}
	for _, o := range objects {
		if !endName.MatchString(o.Name) {
			continue
		} else if o.Cold {
			damage = append(damage, r.blame(o.Name, errCold))
		} else if end, err := r.readEnd(ctx, o.Name); isDamage(err) {
			damage = append(damage, err)
		} else if err != nil {
			return nil, nil, err
		} else {
			ends = append(ends, end)
		}
	}
	slices.SortFunc(ends, Stamp.Compare)
	return slices.Compact(ends), damage, nil
}

// lostEnds finds the recorded ends that no segment reaches. Those up to the oldest snapshot may have been pruned.
func (r *Repository) lostEnds(c Catalog, ends []Stamp) (lost []error) {
	var oldest Stamp
	if kept := vouched(c.Snapshots); len(kept) > 0 {
		oldest = kept[0].Stamp
	}
	for _, end := range ends {
		if end.Compare(oldest) > 0 && len(c.segmentsAfter(Stamp{Era: end.Era, Index: end.Index - 1})) == 0 {
			lost = append(lost, r.errorLostEnd(end))
		}
	}
	return lost
}

func (r *Repository) errorLostEnd(end Stamp) error {
	return r.blame(segmentsFrom(end.Era, end.Index)+"-*", fmt.Errorf("%w, although the log was archived until %v", errMissing, end))
}
