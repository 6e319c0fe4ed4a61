// Package scrubapi defines what the leader reports about its comparison of the copies of each partition.
package scrubapi

import (
	"fmt"
	"holdout/internal/logpos"
	"time"

	"holdout/internal/cluster"
)

// Status is what the scrubber has done since its process started. From format 8 on, the passes include those of other leaders.
type Status struct {
	Begun   uint64 `json:"begun"`            // passes
	Current Pass   `json:"current,omitzero"` // zero between passes
	Last    Pass   `json:"last,omitzero"`    // that was finished

	Repairing int    `json:"repairing"` // partitions, now
	Disputed  int    `json:"disputed"`  // partitions, now: these need an operator
	Repaired  uint64 `json:"repaired"`  // in all
	// Findings are all that are open, by partition, and then the latest that are not.
	Findings []Finding `json:"findings,omitempty"`
}

// Pass is one comparison of all partitions.
type Pass struct {
	Number     uint64    `json:"number"`
	Began      time.Time `json:"began"`
	Ended      time.Time `json:"ended,omitzero"`
	Partitions int       `json:"partitions"` // done so far
	Copies     int       `json:"copies"`     // of those, that gave a digest
	Records    uint64    `json:"records"`    // in one copy of each
	Differing  int       `json:"differing"`  // partitions
	Alone      int       `json:"alone"`      // partitions with no second copy to compare
	// Skipped says why some copies of a store gave no digest.
	Skipped map[cluster.Process]string `json:"skipped,omitempty"`
}

// State is what has become of a finding.
type State string

// The first two are open.
const (
	Repairing State = "repairing" // a minority has been told to copy the partition anew
	Disputed  State = "disputed"  // no copy in service is known to be right, so the partition is refused
	Repaired  State = "repaired"  // the minority agrees now
	Resolved  State = "resolved"  // the parties to a dispute agree now
)

// Finding is a partition whose copies differed.
type Finding struct {
	Partition  cluster.Partition `json:"partition"`
	State      State             `json:"state"`
	Stores     []cluster.Process `json:"stores"` // the minority, or all parties to a dispute
	Difference string            `json:"difference"`
	Index      logpos.Index      `json:"index"` // at which it was seen
	Since      time.Time         `json:"since"` // in this state
}

func (f Finding) String() string {
	return fmt.Sprintf("partition %d, %s: %s", f.Partition, f.State, f.Difference)
}
