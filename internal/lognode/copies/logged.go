package copies

import (
	"cmp"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// Invariant: a voter's store that serves has logged every write that is as old as wire.CrashLossBound, or writes wait
// for it, or it is passed over. One that is passed over does not count as a copy that writes could go on with alone.
//
// It still serves, and its site still votes. Taking either away would bring no write onto its disk, and its site's log,
// which has them all, would stop counting too.

// Logged is how far the voters' stores could be recovered without any log. Each partition counts at the best of them
// that serves it, or else at the best that has just fallen silent: the leader goes on from its memory while that one is alive,
// and silence brings nothing onto a disk. It is zero if writes need not wait for that.
func (t *Table) Logged(now voting.Time, votes func(site string) bool) (least wire.Logged) {
	missing := cluster.AllPartitions()
	for _, inTouch := range []bool{true, false} {
		stores := slices.DeleteFunc(slices.Clone(t.all), func(s *store) bool {
			return !s.alive(now) || s.inTouch(now) != inTouch || s.report.Logged == (wire.Logged{}) || !votes(s.name.Place())
		})
		slices.SortFunc(stores, func(a, b *store) int { return cmp.Compare(b.report.Logged.Time, a.report.Logged.Time) })
		for _, s := range stores {
			if missing.Intersect(s.report.Serves).Len() > 0 && (least == wire.Logged{} || s.report.Logged.Time <= least.Time) {
				least = s.report.Logged
			}
			missing = missing.Without(s.report.Serves)
		}
	}
	return least
}

// PassedOver reports whether writes have gone on beyond the bound without a store's redo log. awaited is from Logged.
func (t *Table) PassedOver(now voting.Time, name cluster.Process, awaited wire.Logged) bool {
	s := t.byName[name]
	if s == nil || !s.serving(now) || s.report.Logged == (wire.Logged{}) || len(t.writes) == 0 || now-t.writes[0].at < wire.MaxUnlogged {
		return false
	}
	return s.report.Logged.Writes < min(t.writes[0].count, awaited.Writes)
}

type writeCount struct {
	count uint64
	at    voting.Time
}

// noteWrites keeps the last count that is as old as wire.MaxUnlogged, and some since.
// The log's time would not tell the age of a write, since it leaps after an outage.
func (t *Table) noteWrites(now voting.Time) {
	if n := len(t.writes); n == 0 || now-t.writes[n-1].at >= 50*time.Millisecond {
		t.writes = append(t.writes, writeCount{t.Furthest().Writes, now})
	}
	for len(t.writes) > 1 && now-t.writes[1].at >= wire.MaxUnlogged {
		t.writes = t.writes[1:]
	}
}
