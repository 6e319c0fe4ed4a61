package backuprepo

import (
	"cmp"
	"context"
	"slices"

	"holdout/internal/logpos"
)

// A Gap is some entries that an archiver has left out, because its log lacked them.
type Gap struct {
	After logpos.Index
	// Previous ends at After. It is zero if the gap begins earlier than was asked for, and After is then the position of a snapshot.
	Previous  Segment
	Next      Segment
	Snapshots []Snapshot // from After to the end of Next
}

// Gaps lists the gaps of one era from a position on, and returns the end of that era's archive.
// It leaves out the entries that neither a segment nor a snapshot since that position leads to.
func (r *Repository) Gaps(ctx context.Context, from Position) (gaps []Gap, end Position, err error) {
	var segments []Segment
	err = r.Segments(ctx, from, func(s Segment) bool {
		if s.Last.Era == from.Era {
			segments, end = append(segments, s), s.Last
		}
		return s.Last.Era == from.Era
	})
	if err != nil || !slices.ContainsFunc(segments, func(s Segment) bool { return s.Fresh }) {
		return nil, end, err
	}
	snapshots, err := r.SnapshotsFrom(ctx, from)
	if err != nil {
		return nil, end, err
	}
	slices.SortStableFunc(segments, func(a, b Segment) int { return cmp.Compare(a.After, b.After) })
	var previous Segment
	for _, next := range segments {
		if next.Fresh {
			gap := Gap{After: previous.Last.Index, Previous: previous, Next: next}
			gap.Snapshots = slices.DeleteFunc(vouched(snapshots), func(s Snapshot) bool { return s.Index < gap.After || s.Compare(next.Last) > 0 })
			if gap.After == 0 && len(gap.Snapshots) > 0 {
				gap.After = gap.Snapshots[0].Index
			}
			if 0 < gap.After && gap.After < next.After {
				gaps = append(gaps, gap)
			}
		}
		if next.Last.Index > previous.Last.Index {
			previous = next
		}
	}
	return gaps, end, nil
}
