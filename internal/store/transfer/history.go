package transfer

import (
	"context"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
)

// ProveHistory asks peers whether some positions lie in the history that leads to start.
// If one proves that, it returns that peer's lineage.
//
// A marked term has one leader, which never changes an entry of its own. So a peer that has applied a
// term up to some index has passed through every position of that term and mark up to there. If one peer has
// passed through start and the other positions, they are on one line. Positions without a mark prove nothing.
func (s *Peers) ProveHistory(ctx context.Context, asked []cluster.Process, start logpos.Position, earlier []logpos.Position) (lineage []logpos.Position, proved bool) {
	all := append(slices.Clone(earlier), start)
	if slices.ContainsFunc(all, func(at logpos.Position) bool { return at.Mark == 0 || at.Index > start.Index }) {
		return nil, false
	}
	q := askForOffer(start.Index)
	q.wantsLineage = true
	for a := range s.askAll(ctx, asked, q) {
		history := logpos.HistoryThrough(a.At.Position, a.lineage)
		unproved := func(at logpos.Position) bool { return history.Compare(at) != logpos.Contained }
		if a.Refusal == nil && !slices.ContainsFunc(all, unproved) {
			return a.lineage, true
		}
	}
	return nil, false
}

// lineageOf is empty if the database cannot be read, which only means that less can be proved.
func lineageOf(d *db.DB) []logpos.Position {
	v, err := d.View(db.Latest)
	if err != nil {
		return nil
	}
	defer v.Close()
	return v.Lineage()
}
