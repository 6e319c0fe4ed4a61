package copies

import (
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/voting"
)

// WriteGap is the time to leave for each write, so that every partition has a voter's store that keeps up. A slow store
// thus delays nobody while another can stand in. One that is well behind cannot, however fast it is.
func (t *Table) WriteGap(now voting.Time, votes func(site string) bool) (gap time.Duration) {
	stores := slices.DeleteFunc(serving(now, t.all), func(s *store) bool { return !votes(s.name.Place()) })
	for _, s := range stores {
		if s.report.WriteGap <= gap {
			continue
		}
		var relieved cluster.PartitionSet
		for _, other := range stores {
			if other.report.WriteGap < s.report.WriteGap && other.report.Time+switchMargin >= s.report.Time {
				relieved = relieved.Union(other.report.Serves)
			}
		}
		if s.report.Serves.Without(relieved).Len() > 0 {
			gap = s.report.WriteGap
		}
	}
	return gap
}

// AppliedByOwn is an index that every store of the own site had applied when it was last heard.
func (t *Table) AppliedByOwn() logpos.Index {
	least := t.own()[0].report.Applied.Index
	for _, s := range t.own() {
		least = min(least, s.report.Applied.Index)
	}
	return least
}
