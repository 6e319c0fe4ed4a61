package copies

import (
	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// Trim is a decision on how much of the log to drop.
type Trim struct {
	UpTo voting.Index
	// HeldFor names an own store that needs what follows UpTo, and has a
	// partition that no other store could give it. Empty if there is none.
	HeldFor cluster.Process
}

// Trim decides how far to trim a log that is within its configured size after
// index wanted, and within twice that after index forced.
//
// Up to twice the size, the log waits for an own store that is in touch: it is
// about to flush, and would otherwise have to be copied from the start. Any
// other store is left behind, to be rebuilt from a peer, but only as far as a
// peer that is in touch has each of its partitions on disk.
func (t *Table) Trim(now voting.Time, wanted, forced voting.Index) Trim {
	trim := Trim{UpTo: wanted}
	for _, s := range t.own() {
		if s.inTouch(now) {
			trim.UpTo = min(trim.UpTo, max(s.report.Needs, forced))
		}
	}
	serving := serving(now, t.all)
	for p := range cluster.AllPartitions().All() {
		if safe, keptFor := t.onDisk(serving, p); safe < trim.UpTo {
			trim = Trim{UpTo: safe, HeldFor: keptFor.name}
		}
	}
	return trim
}

// onDisk is the highest position at which some disk is known to hold p. The own
// stores count even while silent, since they are what the log is kept for. Nobody
// knows which of two will come back, so they count as the one that is further behind.
func (t *Table) onDisk(serving []*store, p cluster.Partition) (flushed voting.Index, keptFor *store) {
	for _, s := range t.own() {
		if s.layout.Partitions.Has(p) && (keptFor == nil || s.flushed(p) < flushed) {
			flushed, keptFor = s.flushed(p), s
		}
	}
	for _, s := range serving {
		flushed = max(flushed, s.flushed(p))
	}
	return flushed, keptFor
}

// flushed is how far a restart would keep p, unless the store is to drop it.
func (s *store) flushed(p cluster.Partition) voting.Index {
	if s.report.Durable.Has(p) && s.layout.Partitions.Has(p) {
		return s.report.Flushed
	}
	return 0
}
