package transfer

import (
	"fmt"

	"holdout/internal/cluster"
)

// CheckNotWithheld keeps a copy that the scrub has found may be wrong from spreading to another store or into a backup. See cluster.Ruling.
func CheckNotWithheld(c *cluster.Cluster, self cluster.Process, wanted cluster.PartitionSet) error {
	if withheld := c.Withheld(self).Intersect(wanted); withheld.Len() > 0 {
		return fmt.Errorf("the copies of partitions %v disagree, and that of %s may be the wrong one; see `holdout scrub --last`", withheld, self)
	}
	return nil
}
