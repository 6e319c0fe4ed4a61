package backuprepo

import (
	"context"
	"errors"
	"slices"

	"holdout/internal/logpos"
)

// Names place snapshots and segments by their indexes, which two histories of a cluster share. An archiver
// never writes a segment that passes a snapshot of another history, but that of release 1.2.0 could.
// So whoever relies on the log's going on from a snapshot asks here whether it does.

// continues reports whether what goes on from one position can follow what ends at another.
func continues(from, reached logpos.Position) bool {
	return from.Index == reached.Index && logpos.History{End: from}.Compare(reached) == logpos.Contained
}

// junction tells whether the history of a segment has the snapshot that the segment extends by its name. earlier is any segments before that one.
// The answer is Unknown if an object is damaged, or if the leader has changed within the segment and there is no key to read it.
func (r *Repository) junction(ctx context.Context, at logpos.Position, next Segment, earlier []Segment) (logpos.Relation, error) {
	if at == (logpos.Position{}) {
		return logpos.Unknown, nil
	}
	// A name has no term, but no two terms have the same mark.
	ifOneTerm := logpos.History{End: logpos.Position{Term: at.Term, Index: next.Last.Index, Mark: next.Mark}}.Compare(at)
	spansSnapshot := func(s Segment) bool { return s.Mark == next.Mark && s.Last.Index <= at.Index }
	if ifOneTerm == logpos.Contained || slices.ContainsFunc(earlier, spansSnapshot) {
		return ifOneTerm, nil
	} else if !r.canRead() {
		return logpos.Unknown, nil
	}
	run, err := r.readSegment(ctx, next)
	if isDamage(err) || errors.Is(err, errWrongKey) {
		return logpos.Unknown, nil
	} else if err != nil {
		return logpos.Unknown, err
	}
	if continues(run.at(at.Index), at) {
		return logpos.Contained, nil
	}
	return logpos.Diverged, nil
}

// junctionIn is junction for the first segment of a catalog that extends a snapshot. If none does, nothing contradicts the snapshot.
func (r *Repository) junctionIn(ctx context.Context, c Catalog, s Snapshot, at logpos.Position) (Segment, logpos.Relation, error) {
	later := c.segmentsAfter(s.Position)
	i := slices.IndexFunc(later, func(segment Segment) bool { return segment.Extends(s.Position) })
	if i < 0 || s.Leaderless {
		return Segment{}, logpos.Contained, nil
	}
	relation, err := r.junction(ctx, at, later[i], c.Segments)
	return later[i], relation, err
}

// findStrays notes each snapshot that would begin a chain of the catalog, but is of another history than the log that passes it.
func (r *Repository) findStrays(ctx context.Context, c *Catalog) error {
	c.stray = map[string]bool{}
	for {
		chains := c.chains()
		i := slices.IndexFunc(chains, func(ch chain) bool {
			_, checked := c.stray[ch.snapshot.ID]
			return !checked && len(ch.links) > 0
		})
		if i < 0 {
			return nil
		}
		stray, err := r.isStray(ctx, chains[i], c.Segments)
		if err != nil {
			return err
		}
		c.stray[chains[i].snapshot.ID] = stray
	}
}

// isStray reports whether a chain's log is known to be of another history than its snapshot.
func (r *Repository) isStray(ctx context.Context, c chain, earlier []Segment) (bool, error) {
	if len(c.links) == 0 {
		return false, nil
	}
	about, err := r.About(ctx, c.snapshot)
	if err != nil {
		return false, err
	}
	relation, err := r.junction(ctx, about.Position, c.links[0].Segment, earlier)
	return relation == logpos.Diverged, err
}
