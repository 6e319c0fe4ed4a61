package copies

import (
	"cmp"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// Logged is how far the voters' stores could be recovered without any log. Each partition counts at the best of them
// that serves it. It is zero if writes need not wait for that.
func (t *Table) Logged(now voting.Time, votes func(site string) bool) (least wire.Logged) {
	stores := slices.DeleteFunc(serving(now, t.all), func(s *store) bool { return !votes(s.name.Place()) })
	missing := cluster.AllPartitions()
	for _, s := range stores {
		if s.report.Logged == (wire.Logged{}) {
			missing = missing.Without(s.report.Serves)
		}
	}
	slices.SortFunc(stores, func(a, b *store) int { return cmp.Compare(b.report.Logged.Time, a.report.Logged.Time) })
	for _, s := range stores {
		if missing.Intersect(s.report.Serves).Len() > 0 {
			least, missing = s.report.Logged, missing.Without(s.report.Serves)
		}
	}
	return least
}
