package copies

import (
	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// Trim is a decision on how much of the log to drop.
type Trim struct {
	UpTo voting.Index
	// HeldFor names an own store that needs what follows UpTo, and has a
	// partition that no other site could give it. Empty if there is none.
	HeldFor cluster.Process
}

// Trim decides how far to trim a log that is within its configured size after
// index wanted, and within twice that after index forced.
//
// Up to twice the size, the log waits for an own store that is in touch: it is
// about to flush, or to finish a copy that would otherwise start again. Any
// other store is left behind, to be rebuilt from a peer, but only as far as a
// peer that is in touch has each of its partitions on disk.
func (t *Table) Trim(now voting.Time, wanted, forced voting.Index) Trim {
	trim := Trim{UpTo: wanted}
	for _, s := range t.sites[0] {
		if s.inTouch(now) {
			trim.UpTo = min(trim.UpTo, max(s.report.Needs, forced))
		}
	}
	for p := range cluster.AllPartitions().All() {
		if safe := t.onDisk(now, p); safe < trim.UpTo {
			trim = Trim{UpTo: safe, HeldFor: owner(t.sites[0], p).name}
		}
	}
	return trim
}

// onDisk is the highest position at which some disk is known to hold p. The own
// store counts even while silent: it is the one the log is kept for.
func (t *Table) onDisk(now voting.Time, p cluster.Partition) voting.Index {
	flushed := owner(t.sites[0], p).report.Flushed
	for _, site := range t.sites[1:] {
		if s := owner(site, p); s.serving(now) {
			flushed = max(flushed, s.report.Flushed)
		}
	}
	return flushed
}
