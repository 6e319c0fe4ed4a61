package backuprepo

import (
	"context"
	"errors"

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

const format7Advice = "A snapshot of format 7 can mix two histories, if all hosts had gone back to old disks before it was taken, and no check can tell. " +
	"Retries after its restore would then pay twice. Did all hosts ever go back to old disks? If not, restore it with --unproven"

// doubt tells an operator why a restore of the snapshot needs their word, and how to decide. It is empty if it needs none.
func (m *Manifest) doubt() string {
	if isUnproven(m.At) {
		return format7Advice
	} else if m.isStripped() {
		return strippedAdvice
	}
	return ""
}

// Doubt says why a snapshot is unproven, and how to decide. It is empty unless the manifest shows that it is.
func (c Catalog) Doubt(s Snapshot) string { return c.doubts[s.ID] }

// findUnproven reads every manifest, since a name has no format. A restore refuses one that cannot be understood anyway.
func (r *Repository) findUnproven(ctx context.Context, c *Catalog) error {
	return inOrder(ctx, c.Snapshots, transfersAtOnce, func(ctx context.Context, s Snapshot) (string, error) {
		m, err := r.manifest(ctx, s)
		if isDamage(err) || errors.Is(err, format.ErrUnsupported) {
			return "", nil
		} else if err != nil {
			return "", err
		}
		return m.doubt(), nil
	}, func(s Snapshot, doubt string) error {
		c.doubts[s.ID] = doubt
		return nil
	})
}

// isOfFormat7 reports whether the log after a snapshot is unproven too.
func (c Catalog) isOfFormat7(s Snapshot) bool { return c.Doubt(s) == format7Advice }

// spansOf divides a chain where its moments begin or cease to be unproven. A restore starts from the last snapshot before its moment.
func (c Catalog) spansOf(ch chain) []Span {
	spans := []Span{{From: ch.snapshot.Position, To: ch.reach, Restorable: true, Unproven: c.isOfFormat7(ch.snapshot)}}
	for _, s := range c.Snapshots {
		last := &spans[len(spans)-1]
		if !s.Leaderless && s.Compare(last.From) > 0 && s.Compare(last.To) <= 0 && c.isOfFormat7(s) != last.Unproven {
			last.To = s.Position
			spans = append(spans, Span{From: s.Position, To: ch.reach, Restorable: true, Unproven: c.isOfFormat7(s)})
		}
	}
	return spans
}
