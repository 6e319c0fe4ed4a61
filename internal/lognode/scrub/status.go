package scrub

import (
	"context"
	"maps"
	"slices"
	"time"

	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
)

const maxClosedFindings = 32

// Status returns a copy.
func (s *Scrubber) Status() scrubapi.Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recall()
	status := s.status
	status.Current.Skipped, status.Findings = maps.Clone(status.Current.Skipped), nil
	for _, p := range slices.Sorted(maps.Keys(s.open)) {
		status.Findings = append(status.Findings, s.open[p])
		if s.open[p].State == scrubapi.Disputed {
			status.Disputed++
		} else {
			status.Repairing++
		}
	}
	status.Findings = append(status.Findings, s.status.Findings...)
	return status
}

// begin notes the start of the work on a pass, and says how far that is. An order replaces an unfinished pass.
func (s *Scrubber) begin(interrupt context.CancelFunc) (from progress, anew bool) {
	released := s.world.Released()
	s.mu.Lock()
	defer s.mu.Unlock()
	isOrdered := s.takeOrder()
	if anew = isOrdered || s.status.Current.Number == 0; anew {
		s.status.Begun++
		s.status.Current = scrubapi.Pass{Number: s.status.Begun, Began: time.Now()}
		s.progress.compared, s.progress.ordered = cluster.PartitionSet{}, isOrdered
		s.progress.advance(released)
	}
	if s.status.Current.Skipped == nil {
		s.status.Current.Skipped = map[cluster.Process]string{}
	}
	s.interrupt = interrupt
	return s.progress, anew
}

func (s *Scrubber) count(c *comparison) {
	s.mu.Lock()
	defer s.mu.Unlock()
	pass := &s.status.Current
	for p := range c.partitions.All() {
		v := c.judge(p, s.lineage, cluster.Ruling{})
		pass.Partitions++
		pass.Copies += len(c.sums[p])
		if len(c.sums[p]) < 2 {
			pass.Alone++
		}
		if len(v.camps) > 1 {
			pass.Differing++
		}
		if len(v.camps) > 0 {
			for _, sum := range v.camps[0].sums {
				pass.Records += sum.Count
			}
		}
		for _, store := range v.unheard {
			pass.Skipped[store] = "it was not serving all its partitions"
		}
	}
	maps.Copy(pass.Skipped, c.failures)
	s.progress.compared = s.progress.compared.Union(c.partitions)
	s.progress.advance(c.at)
}

// end leaves a pass that is unfinished in the status, for the next leadership.
func (s *Scrubber) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if pass := s.status.Current; pass.Partitions == cluster.Partitions {
		pass.Ended = time.Now()
		s.status.Last, s.status.Current, s.progress.compared = pass, scrubapi.Pass{}, cluster.PartitionSet{}
		s.progress.advance(0)
		s.logger.Info("scrubbed all partitions", "copies", pass.Copies, "records", pass.Records, "differing", pass.Differing,
			"skipped", len(pass.Skipped), "took", pass.Ended.Sub(pass.Began).Round(time.Millisecond))
	}
	s.interrupt = nil
}

// unsettled gives the open findings that are worth another look. A repair is not while all of its suspects are out of service,
// unless a new copy has yet to be compared, for which a move may be waiting. It also gives the copies of those partitions that are in service.
func (s *Scrubber) unsettled() (set cluster.PartitionSet, inService map[replica]scrubapi.State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.recall(); len(s.open) == 0 {
		return set, nil
	}
	copies, inService := s.world.Copies(), map[replica]scrubapi.State{}
	rulings := s.world.Rulings()
	for p, f := range s.open {
		present := func(store cluster.Process) bool {
			has, inLayout := copies[store]
			return has.Serves.Has(p) || has.Lacks.Has(p) || !inLayout
		}
		if f.State == scrubapi.Repairing && len(f.Stores) > 0 && !slices.ContainsFunc(f.Stores, present) && !hasNewCopy(p, rulings[p], copies) {
			continue
		}
		set.Add(p)
		for store, has := range copies {
			if has.Serves.Has(p) {
				inService[replica{p, store}] = f.State
			}
		}
	}
	return set, inService
}

// note opens, changes or closes the finding of a partition.
func (s *Scrubber) note(p cluster.Partition, v verdict, ruling cluster.Ruling) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old, wasOpen := s.open[p]
	if len(v.camps) <= 1 {
		if wasOpen && len(v.camps) == 1 && !v.missesAny(old.Stores) && ruling.Equal(cluster.Ruling{}) {
			if old.State == scrubapi.Repairing { // a store that was suspected while it was away may have had no copy
				old.Stores = slices.DeleteFunc(slices.Clone(old.Stores), func(store cluster.Process) bool { return !slices.Contains(v.camps[0].stores, store) })
			}
			s.close(old)
		}
		return
	}
	f := scrubapi.Finding{Partition: p, State: scrubapi.Repairing, Stores: ruling.Suspects, Difference: v.difference(), Index: v.at, Since: time.Now()}
	message := "a copy is wrong, and will be replaced: suspect its machine, or a bug"
	if ruling.Disputed {
		f.State = scrubapi.Disputed
		message = "COPIES DISAGREE AND NO MAJORITY SAYS WHICH IS RIGHT; nothing is repaired: see docs/maintenance.md"
	}
	if f.State == old.State && slices.Equal(f.Stores, old.Stores) {
		f.Since = old.Since
	} else {
		s.logger.Error(message, "partition", p, "index", v.at, "difference", f.Difference)
	}
	s.open[p] = f
}

func (s *Scrubber) close(f scrubapi.Finding) {
	if f.State == scrubapi.Disputed {
		f.State = scrubapi.Resolved
	} else {
		f.State = scrubapi.Repaired
		s.status.Repaired++
	}
	f.Since = time.Now()
	delete(s.open, f.Partition)
	closed := append(s.status.Findings, f)
	s.status.Findings = closed[max(0, len(closed)-maxClosedFindings):]
	s.logger.Info("the copies agree again", "partition", f.Partition, "stores", f.Stores)
}
