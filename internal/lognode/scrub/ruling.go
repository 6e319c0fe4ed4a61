package scrub

import (
	"context"
	"slices"
	"time"

	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
)

// recordTimeout bounds the wait for a log that takes no writes. The next look records the same again.
const recordTimeout = 5 * time.Second

// ruling is what the layout should say of a partition after a verdict.
func (v verdict) ruling(old cluster.Ruling) cluster.Ruling {
	heard, absent := storesOf(v.camps), v.unheardOf(old.Suspects)
	undecided := old.IsUndecided()
	isNewLoser := func(s cluster.Process) bool { return !slices.Contains(old.Suspects, s) }
	if undecided && v.majority || slices.ContainsFunc(v.outvoted, isNewLoser) {
		// Any copy that was not heard may have been made from the one that loses now.
		absent = slices.DeleteFunc(slices.Concat(v.unheard, v.unplaced), func(s cluster.Process) bool { return slices.Contains(old.Trusted, s) })
	}
	switch {
	case len(heard) == 0 || v.hearsOnlyLosers(old):
		return old
	case len(v.camps) > 1 && v.trusted:
		return cluster.Ruling{Suspects: sorted(storesOf(v.camps[1:]), absent), Trusted: sorted(v.camps[0].stores, v.unheardOf(old.Trusted))}
	case len(v.outvoted) > 0:
		return cluster.Ruling{Suspects: sorted(storesOf(v.camps[1:]), absent), Trusted: sorted(v.camps[0].stores)}
	case len(v.camps) > 1, undecided && !v.majority:
		// It is not enough that the copies in service agree: those that contradicted them may only be away.
		return cluster.Ruling{Disputed: true, Suspects: sorted(heard, absent)}
	case len(absent) > 0:
		return cluster.Ruling{Suspects: sorted(absent), Trusted: sorted(heard, v.unheardOf(old.Trusted))}
	}
	return cluster.Ruling{}
}

// hearsOnlyLosers reports that a ruling has decided against all the copies that were heard. They cannot overturn it.
func (v verdict) hearsOnlyLosers(r cluster.Ruling) bool {
	return !r.IsUndecided() && !slices.ContainsFunc(storesOf(v.camps), func(s cluster.Process) bool { return !slices.Contains(r.Suspects, s) })
}

// hasNewCopy reports whether a decided partition has a copy in service that its ruling does not name.
func hasNewCopy(p cluster.Partition, r cluster.Ruling, copies map[cluster.Process]Copy) bool {
	for store, has := range copies {
		if has.Serves.Has(p) && len(r.Trusted) > 0 && len(r.PartiesAt(string(store))) == 0 {
			return true
		}
	}
	return false
}

func (v verdict) unheardOf(stores []cluster.Process) []cluster.Process {
	return slices.DeleteFunc(slices.Clone(stores), func(s cluster.Process) bool { return !slices.Contains(v.unheard, s) })
}

func sorted(lists ...[]cluster.Process) []cluster.Process {
	return slices.Sorted(slices.Values(slices.Concat(lists...)))
}

// followService disputes a decided partition while only its suspects are in service, and serves it again when another copy is.
func (s *Scrubber) followService(ctx context.Context) {
	rulings := s.world.Rulings()
	if len(rulings) == 0 {
		return
	}
	var revisions []cluster.Revision
	copies := s.world.Copies()
	for p, old := range rulings {
		var suspects, others int
		for store, has := range copies {
			if has.Serves.Has(p) && slices.Contains(old.Suspects, store) {
				suspects++
			} else if has.Serves.Has(p) {
				others++
			}
		}
		next := old
		if others == 0 && suspects > 0 {
			next.Disputed = true
		} else if others > 0 && len(old.Trusted) > 0 {
			next.Disputed = false
		}
		if !next.Equal(old) {
			revisions = append(revisions, cluster.Revision{Partition: p, From: old, To: next})
		}
	}
	s.record(ctx, revisions)
}

// record reports whether the log has the revisions.
func (s *Scrubber) record(ctx context.Context, revisions []cluster.Revision) bool {
	if len(revisions) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	err := s.world.Record(ctx, revisions)
	if err != nil {
		s.logger.Warn("cannot put the scrub's findings into the log yet", "error", err)
	}
	return err == nil
}

// recall makes the open findings follow the rulings, which an earlier leader or an operator may have made. It needs the lock.
func (s *Scrubber) recall() {
	for p, r := range s.world.Rulings() {
		f, open := s.open[p]
		if !open {
			f = scrubapi.Finding{Partition: p, Difference: "an earlier leader found that the copies differ, and suspects those on " + list(r.Suspects)}
		}
		state := scrubapi.Repairing
		if r.Disputed {
			state = scrubapi.Disputed
		}
		if f.Stores = r.Suspects; f.State != state {
			f.State, f.Since = state, time.Now()
		}
		s.open[p] = f
	}
}
