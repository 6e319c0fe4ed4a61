// Package storeapi defines the status that a store reports, and the requests that an operator can send to it.
package storeapi

import (
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// Status describes a store to an operator.
type Status struct {
	Store      cluster.Process `json:"store"`
	Serving    bool            `json:"serving"`
	Problem    string          `json:"problem,omitempty"` // why it is not serving
	Applied    logpos.Position `json:"applied"`
	Flushed    logpos.Index    `json:"flushed"`
	Writes     uint64          `json:"writes"`     // client writes up to Applied
	Partitions int             `json:"partitions"` // that the layout gives it
	Missing    int             `json:"missing"`    // of those, the ones not yet on its disk
	Leaving    int             `json:"leaving"`    // taken away, and not yet cleared
	IDs        IDStats         `json:"ids"`        // the settled ones

	// What its postings take on its disk, and the index of their statements.
	PostingBytes   int64 `json:"posting_bytes"`
	StatementBytes int64 `json:"statement_bytes"`

	// AccountFiles is false in releases up to 1.3.0, which keep accounts in Pebble. Unconverted counts the partitions that still have some there.
	AccountFiles bool `json:"account_files"`
	Unconverted  int  `json:"unconverted,omitempty"`

	Rebuilding bool              `json:"rebuilding"` // it copies or catches up all its partitions, and serves nothing meanwhile
	Arrival    wire.Arrival      `json:"arrival"`
	Sources    []cluster.Process `json:"sources,omitempty"` // that are sending now
	HeldUp     string            `json:"held_up,omitempty"` // why nothing is arriving
	NoRoom     bool              `json:"no_room,omitempty"` // and that its own disk is the reason
	CatchUp
	GivingWay bool `json:"giving_way,omitempty"` // writes are late, so it supplies other stores only slowly

	SyncSeconds    float64 `json:"sync_seconds,omitempty"`     // the least of its last few syncs
	RedoLagSeconds float64 `json:"redo_lag_seconds,omitempty"` // of writes that it has applied, and that a crash with its log would lose
	Starvation     uint8   `json:"starved_percent,omitempty"`  // of the last second, for which it was kept from running

	// Since the process started.
	Effects     uint64 `json:"effects"`
	Fetches     uint64 `json:"fetches"`
	KeysRead    uint64 `json:"keys_read"`
	Refusals    uint64 `json:"refusals"`
	Copies      uint64 `json:"copies"` // rebuilds begun
	CopiedBytes uint64 `json:"copied_bytes"`
}

// CatchUp says in which way a rebuild is getting its data.
type CatchUp struct {
	ByDifference  bool   `json:"by_difference,omitempty"`  // it has kept its old data, and is sent what has changed
	Verifying     bool   `json:"verifying,omitempty"`      // it is checking that data against its checksums
	WaitingBehind string `json:"waiting_behind,omitempty"` // the site that its sources are supplying first

	// While it is verifying:
	VerifiedShare     float64 `json:"verified_share,omitempty"`
	VerifySecondsLeft float64 `json:"verify_seconds_left,omitempty"`
}

// TimeLeft is for a copy with this arrival. It is zero if partitions are missing and nothing is coming.
func (c CatchUp) TimeLeft(a wire.Arrival) (seconds float64) {
	if a.Partitions > 0 && a.Left() == 0 {
		return 0
	}
	return max(a.Left().Seconds(), c.VerifySecondsLeft)
}

// IDStats describes a store's archive of settled ids.
type IDStats struct {
	Records      uint64 `json:"records"` // in the index, which drops lapsed ones late
	Generations  int    `json:"generations"`
	Runs         int    `json:"runs"`
	DiskBytes    int64  `json:"disk_bytes"`
	MemoryBytes  int64  `json:"memory_bytes"`
	WrittenBytes int64  `json:"written_bytes"` // since it was opened
}
