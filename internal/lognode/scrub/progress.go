package scrub

import (
	"encoding/json"
	"math/rand/v2"

	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// A pass over terabytes outlasts many leaders. So it goes in small steps, the logs tell each other which
// partitions it has compared, and a new leader takes up the rest. Progress that is lost is only made again.

// progress is what a log needs to take up the pass in its status.
type progress struct {
	stamp    logpos.Index
	compared cluster.PartitionSet
	ordered  bool
}

// advance stamps a change with the released index, which orders it even after changes that this log has not heard of.
func (p *progress) advance(released logpos.Index) { p.stamp = max(p.stamp+1, released) }

// Progress returns what to tell the other logs, or nil before the first pass.
func (s *Scrubber) Progress() *wire.ScrubProgress {
	s.mu.Lock()
	defer s.mu.Unlock()
	passes, err := json.Marshal(scrubapi.Status{Begun: s.status.Begun, Current: s.status.Current, Last: s.status.Last})
	if err != nil || s.progress.stamp == 0 {
		return nil
	}
	return &wire.ScrubProgress{Stamp: s.progress.stamp, Compared: s.progress.compared, Ordered: s.progress.ordered, Passes: string(passes)}
}

// Adopt takes up another log's progress if that is newer, unless this one has a pass of its own under way or on order.
func (s *Scrubber) Adopt(m *wire.ScrubProgress) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.Stamp <= s.progress.stamp || s.interrupt != nil || s.onOrder {
		return
	}
	var told scrubapi.Status
	if err := json.Unmarshal([]byte(m.Passes), &told); err != nil || told.Current.Partitions != m.Compared.Len() {
		s.logger.Warn("ignoring a malformed report of the scrub's progress", "error", err)
		return
	}
	s.progress = progress{m.Stamp, m.Compared, m.Ordered}
	s.status.Begun, s.status.Current, s.status.Last = told.Begun, told.Current, told.Last
}

// dropOrder is for the end of a leadership. The operator's command repeats an order that has not been begun.
func (s *Scrubber) dropOrder() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.takeOrder()
}

// takeOrder reports whether a pass was on order. It needs the lock.
func (s *Scrubber) takeOrder() (was bool) {
	select {
	case <-s.orders:
	default:
	}
	was, s.onOrder = s.onOrder, false
	return was
}

// unfinished reports whether an earlier leadership has left a pass to take up.
func (s *Scrubber) unfinished() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.status.Current.Number != 0
}

// nextStep picks some of the partitions that are left, and at most so many of each store. It picks
// at random, so that leaders which cannot tell each other their progress still cover all partitions.
func nextStep(left cluster.PartitionSet, copies map[cluster.Process]Copy, perStore, inAll int) (step cluster.PartitionSet) {
	for _, n := range rand.Perm(cluster.Partitions) {
		if p := cluster.Partition(n); left.Has(p) && step.Len() < inAll {
			step.Add(p)
			for _, has := range copies {
				if has.Serves.Intersect(step).Len() >= perStore {
					left = left.Without(has.Serves)
				}
			}
		}
	}
	return step
}
