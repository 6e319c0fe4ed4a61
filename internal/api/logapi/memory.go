package logapi

import "holdout/internal/cluster"

// Memory tells how much of what payments need a log has in its memory. For the rest, a leader asks the stores.
type Memory struct {
	Bytes int64 `json:"bytes"`
	Limit int64 `json:"limit"` // log_memory
	// Full means that log_memory has been too small for the accounts, the open holds or the filter of ids.
	Full bool `json:"full,omitempty"`

	Accounts int64 `json:"accounts"`
	IDs      int64 `json:"ids"` // settled ones, in the filter
	// AccountPartitions is the number of partitions of which it has every account, and
	// IDPartitions the number in which it can prove an id new.
	AccountPartitions int `json:"account_partitions"`
	IDPartitions      int `json:"id_partitions"`

	// The rest counts from the start of the process. Hits and Misses are the records that it found in memory
	// while it led, and those that it did not. Checked are the records that it has compared with a store's answer.
	Hits    uint64 `json:"hits"`
	Misses  uint64 `json:"misses"`
	Checked uint64 `json:"checked"`
	// Mismatches counts the times that its memory and a store disagreed. Any is a bug, or a fault of the hardware.
	Mismatches uint64 `json:"mismatches,omitempty"`
}

// Warmth is from 0 for a log that knows nothing for certain, to 1 for one whose ordinary payments ask no store.
func (m Memory) Warmth() float64 {
	return float64(m.AccountPartitions+m.IDPartitions) / (2 * cluster.Partitions)
}
