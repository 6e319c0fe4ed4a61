package lognode

import (
	"context"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lognode/feed"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// Stores and gateways have seen released entries, and so can tell that a log has gone back. The voting
// core takes their word: see voting.Node.HearCommitted.

// hearReleased passes on a position that a store has applied or a gateway has answered from.
// Invariant: that comes before anything else is made of the message.
func (s *Server) hearReleased(from cluster.Process, at logpos.Position) {
	beyond := at.Index > s.log.Last().Index
	if wasBeyond, agreed := s.agreed.Load(from); !beyond && (wasBeyond == false || !agreed && at.Index == 0) {
		return
	}
	s.voter.step(func(now voting.Time) {
		if s.voter.node.HearCommitted(now, string(from), at) {
			s.agreed.Store(from, beyond)
		}
	})
}

// holdsFor is wire.Standing.Holds.
func (s *Server) holdsFor(gateway cluster.Process) (at logpos.Position) {
	if term, known := s.answered.Load(gateway); known {
		s.voter.between(func() { at = s.voter.node.LastOf(term.(logpos.Term)) })
	}
	return at
}

// outgrown reports a store that the log has been trimmed past, and whose last entry is not known to have been the log's.
// It must not be told to start over: see contradicts in package feed.
func (s *Server) outgrown(applied logpos.Position) (so bool) {
	if applied.Index != 0 && applied.Index < s.log.Base().Index {
		s.voter.between(func() { so = s.voter.node.Contradicts(applied) || s.voter.node.CannotProve(applied) })
	}
	return so
}

// whyForeign is why a store that has applied up to a position is neither fed nor started over, or empty.
func (s *Server) whyForeign(applied logpos.Position) (why string) {
	if applied.Index == 0 {
		return ""
	}
	s.voter.between(func() {
		term, leading := s.voter.node.Leading()
		beyond := leading && applied.Term <= term && applied.Term.Era() == term.Era() && s.voter.node.Last().Lacks(applied)
		if beyond || s.voter.node.Contradicts(applied) {
			why = "is of another history than the log at " + s.site + ", which does not have"
		} else if s.voter.node.CannotProve(applied) {
			why = "may be of another history than the log at " + s.site + ", which no longer knows"
		}
	})
	if why == "" {
		return ""
	}
	return fmt.Sprintf("its data %s its last entry, %v, and so it is left as it is; if that log's history is the right one, stop the store, move its folder "+
		"aside, start it empty, and restart any log that still refuses; if the store's is, that takes `holdout recover`", why, applied)
}

// tellOfForeignStores logs each change in that, for the stores of the own site.
func (s *Server) tellOfForeignStores(ctx context.Context) error {
	told := map[cluster.Process]bool{}
	return every(ctx, time.Second, func() error {
		for _, store := range s.layout.Current().Stores(s.site) {
			report, _ := s.stores.Last(store)
			why := s.whyForeign(report.Applied)
			if why != "" && !told[store] {
				s.logger.Warn("not feeding a store", "store", store, "why", why)
			}
			told[store] = why != ""
		}
		return nil
	})
}

// onReport records how far a store is. One whose history is not the log's does
// not count as a copy, whatever it says of itself.
func (s *Server) onReport(from cluster.Process, r wire.Report) {
	s.hearReleased(from, r.Applied)
	s.hearRetention(from, retentions{r.RetentionSetting, r.PostingRetentionSetting})
	if progress, _ := s.voter.watch(); feed.Diverged(s.log, progress.released.Index, r.Applied) || progress.leading && s.log.Last().Lacks(r.Applied) {
		r.Serving, r.Flushed, r.Durable = false, 0, cluster.PartitionSet{}
	}
	s.stores.Observe(from, r)
}
