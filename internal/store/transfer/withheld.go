package transfer

import (
	"errors"
	"fmt"

	"holdout/internal/cluster"
)

var errOldImage = errors.New("its disk is an image from before a repair, and may have the copy that was wrong")

// CheckNotWithheld keeps a copy that the scrub has found may be wrong from spreading to another store or into a backup. See cluster.Ruling.
func CheckNotWithheld(c *cluster.Cluster, self cluster.Process, wanted cluster.PartitionSet) error {
	return refuseToGive(self, c.Withheld(self).Intersect(wanted))
}

// withheldFrom returns the partitions that a store may not have from this one. A last resort gives an undecided one, since
// the cluster may have no other way back to the writes that settle the dispute. It gives a copy that has lost only to its
// own rebuild, where that stays suspect. Any other store would serve it.
func (s *Sender) withheldFrom(asker cluster.Process, lastResort bool) cluster.PartitionSet {
	switch layout := s.layout.Current(); {
	case !lastResort:
		return layout.Withheld(s.self)
	case asker != s.self:
		return layout.DecidedAgainst(s.self)
	}
	return cluster.PartitionSet{}
}

func refuseToGive(self cluster.Process, withheld cluster.PartitionSet) error {
	if withheld.Len() > 0 {
		return fmt.Errorf("the copies of partitions %v disagree, and that of %s may be the wrong one; see `holdout scrub --last`", withheld, self)
	}
	return nil
}
