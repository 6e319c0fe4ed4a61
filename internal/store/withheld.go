package store

import (
	"fmt"

	"holdout/internal/cluster"
)

// withheld is the partitions of which this store's copy may be wrong, as the scrub has found: see cluster.Ruling.
func (s *Server) withheld() cluster.PartitionSet { return s.layout.Current().Withheld(s.self) }

// checkNotWithheld keeps such a copy from spreading to another store or into a backup.
func (s *Server) checkNotWithheld(wanted cluster.PartitionSet) error {
	if withheld := s.withheld().Intersect(wanted); withheld.Len() > 0 {
		return fmt.Errorf("the copies of partitions %v disagree, and that of %s may be the wrong one; see `holdout scrub --last`", withheld, s.self)
	}
	return nil
}
