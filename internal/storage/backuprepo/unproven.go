package backuprepo

import (
	"context"
	"errors"
	"fmt"

	"holdout/internal/format"
	"holdout/internal/storage/backupfile"
)

// Release 1.2.0 could build a snapshot on one of a history that old disks had given up, and its manifest does not say what it built on.
// No check can tell such a snapshot from a sound one, so all of format 7 are unproven, and with them the log that is replayed on them.
//
// Invariant: no snapshot builds on an unproven one, and none is restored without the operator's word.

func isUnproven(at backupfile.Moment) bool { return at.Format < format.Fourth }

// mayPassOnAGap reports whether a snapshot as of a moment could inherit the fault from a base. Release 1.3.0 built on the empty
// partitions of unproven snapshots, so any snapshot of format 8 may lack their ids. The first of a later format is therefore whole.
func mayPassOnAGap(base, at backupfile.Moment) bool {
	return isUnproven(base) || base.Format < format.Fifth && at.Format >= format.Fifth
}

// UnprovenAdvice tells an operator what is wrong with an unproven snapshot, and how to decide.
const UnprovenAdvice = "A snapshot of format 7 can mix two histories, if all hosts had gone back to old disks before it was taken, and no check can tell. " +
	"Retries after its restore would then pay twice. Did all hosts ever go back to old disks? If not, restore it with --unproven"

func (r *Repository) errorUnproven(s Snapshot) error {
	return fmt.Errorf("snapshot %s in %s is unproven. %s", s.ID, r, UnprovenAdvice)
}

// Unproven reports whether a snapshot's manifest is known to be of format 7.
func (c Catalog) Unproven(s Snapshot) bool { return c.unproven[s.ID] }

// findUnproven reads every manifest, since a name has no format. A restore refuses one that cannot be understood anyway.
func (r *Repository) findUnproven(ctx context.Context, c *Catalog) error {
	return inOrder(ctx, c.Snapshots, transfersAtOnce, func(ctx context.Context, s Snapshot) (bool, error) {
		m, err := r.manifest(ctx, s)
		if isDamage(err) || errors.Is(err, format.ErrUnsupported) {
			return false, nil
		}
		return err == nil && isUnproven(m.At), err
	}, func(s Snapshot, unproven bool) error {
		c.unproven[s.ID] = unproven
		return nil
	})
}

// spansOf divides a chain where its moments begin or cease to be unproven. A restore starts from the last snapshot before its moment.
func (c Catalog) spansOf(ch chain) []Span {
	spans := []Span{{From: ch.snapshot.Position, To: ch.reach, Restorable: true, Unproven: c.Unproven(ch.snapshot)}}
	for _, s := range c.Snapshots {
		last := &spans[len(spans)-1]
		if !s.Leaderless && s.Compare(last.From) > 0 && s.Compare(last.To) <= 0 && c.Unproven(s) != last.Unproven {
			last.To = s.Position
			spans = append(spans, Span{From: s.Position, To: ch.reach, Restorable: true, Unproven: c.Unproven(s)})
		}
	}
	return spans
}
