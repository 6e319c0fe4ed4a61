package backuprepo

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"holdout/internal/logpos"
)

// A Catalog is what the names of a repository's objects say.
type Catalog struct {
	Snapshots []Snapshot // oldest first
	Segments  []Segment  // in the order of their ends

	stray  map[string]bool   // see findStrays
	doubts map[string]string // see Doubt
}

// Catalog lists the repository. It needs no key.
func (r *Repository) Catalog(ctx context.Context) (Catalog, error) {
	c, err := r.listCatalog(ctx)
	if err == nil {
		err = r.findUnproven(ctx, &c)
	}
	return c, err
}

// listCatalog calls no snapshot unproven, and so need not read every manifest.
func (r *Repository) listCatalog(ctx context.Context) (c Catalog, err error) {
	c.doubts = map[string]string{}
	if c.Snapshots, err = r.Snapshots(ctx); err != nil {
		return c, err
	}
	if c.Segments, err = r.allSegments(ctx); err == nil {
		err = r.findStrays(ctx, &c)
	}
	return c, err
}

func (r *Repository) allSegments(ctx context.Context) (all []Segment, err error) {
	err = persist(ctx, func() error {
		all = nil
		return r.Segments(ctx, Position{}, func(s Segment) bool {
			all = append(all, s)
			return true
		})
	})
	return all, err
}

// EndFrom returns the last position of any snapshot or segment, or from if none ends later. It lists only those that do.
func (r *Repository) EndFrom(ctx context.Context, from Position) (end Position, err error) {
	err = persist(ctx, func() error {
		snapshots, err := r.SnapshotsFrom(ctx, from)
		if end = from; err != nil {
			return err
		} else if len(snapshots) > 0 {
			end = snapshots[len(snapshots)-1].Position
		}
		return r.Segments(ctx, end, func(s Segment) bool {
			end = s.Last
			return true
		})
	})
	return end, err
}

// ErrorAhead is the error for a repository that goes on beyond the end of its cluster's log, and so has another history.
func (r *Repository) ErrorAhead(end logpos.Index) error {
	return fmt.Errorf("%s has a backup of position %d, which this cluster has not reached. If the cluster was formatted or restored again, "+
		"it needs a new location for its backups", r, end)
}

// A Span is a stretch of the cluster's life. If it is restorable, every moment in it is, with both its ends. Otherwise none between its ends is.
type Span struct {
	From, To   Position
	Restorable bool
	Unproven   bool // a restore of a moment before To needs the operator's word: see unproven.go
}

// Timeline divides the time from the oldest snapshot to the end of the archive into restorable spans and the gaps between them.
func (c Catalog) Timeline() (spans []Span) {
	addGapUntil := func(to Position) {
		if n := len(spans); n > 0 && to.Compare(spans[n-1].To) > 0 {
			spans = append(spans, Span{From: spans[n-1].To, To: to})
		}
	}
	for _, ch := range c.chains() {
		addGapUntil(ch.snapshot.Position)
		spans = append(spans, c.spansOf(ch)...)
	}
	if n := len(c.Segments); n > 0 {
		addGapUntil(c.Segments[n-1].Last)
	}
	return spans
}

// chains follows the archive from each snapshot that the chain before it does not pass.
func (c Catalog) chains() (all []chain) {
	for _, s := range c.Snapshots {
		if n := len(all); n > 0 && s.Compare(all[n-1].reach) <= 0 && !all[n-1].snapshot.Leaderless {
			continue
		}
		ch, stray := chain{snapshot: s, reach: s.Position}, c.stray[s.ID]
		for _, segment := range c.segmentsAfter(s.Position) {
			if !s.Leaderless && !stray && segment.Extends(ch.reach) {
				ch.links, ch.reach = append(ch.links, link{segment, ch.reach.Index, segment.Last.Index}), segment.Last
			}
		}
		all = append(all, ch)
	}
	return all
}

// segmentsAfter returns the segments of a position's era that end after it.
func (c Catalog) segmentsAfter(at Position) []Segment {
	place := func(s Position) int {
		i, _ := slices.BinarySearchFunc(c.Segments, s, func(segment Segment, s Position) int { return segment.Last.Compare(s) })
		return i
	}
	return c.Segments[place(Position{Era: at.Era, Index: at.Index + 1}):place(Position{Era: at.Era + 1})]
}

// lostSegments finds the holes in the archive that no archiver has declared. Each was an object once.
func (r *Repository) lostSegments(c Catalog) (lost []error) {
	for _, oldest := range slices.CompactFunc(vouched(c.Snapshots), func(a, b Snapshot) bool { return a.Era == b.Era }) {
		covered := oldest.Index
		byStart := slices.SortedStableFunc(slices.Values(c.segmentsAfter(oldest.Position)), func(a, b Segment) int { return cmp.Compare(a.After, b.After) })
		for _, s := range byStart {
			if s.After > covered && !s.Fresh {
				lost = append(lost, r.blame(segmentsFrom(oldest.Era, s.After)+"-*", fmt.Errorf("%w, with the entries from %d to %d", errMissing, covered+1, s.After)))
			}
			covered = max(covered, s.Last.Index)
		}
	}
	return lost
}
