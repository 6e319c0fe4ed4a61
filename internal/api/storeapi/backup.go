package storeapi

import (
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/storage/backupfile"
	"holdout/internal/voting"
)

// A backup asks each store what it has, pins one position on all of them, exports
// the partitions one by one, and unpins. The pin outlives a connection, so a broken
// download costs one partition and not the hours before it.
const (
	Inventory adminrpc.Operation[struct{}, Stock]               = "inventory"
	Pin       adminrpc.Operation[PinRequest, backupfile.Moment] = "pin"
	Export    adminrpc.Download[Part]                           = "export"
	Unpin     adminrpc.Operation[uint64, struct{}]              = "unpin" // takes PinRequest.Backup
)

// Evidence is Inventory for a backup of a disputed copy. A stranded store answers it too, because
// it may have the right copy, and no peer supplies what it needs to catch up during the dispute.
const Evidence adminrpc.Operation[struct{}, Stock] = "evidence"

// Stock is what a store could export now.
type Stock struct {
	Applied    logpos.Index         `json:"Applied"`
	Partitions cluster.PartitionSet `json:"Partitions"`

	// Position is that of the applied entry, and Era is the latest that the store has heard of. Release 1.1.0 gives neither.
	Position logpos.Position `json:"position,omitzero"`
	Era      voting.Era      `json:"era,omitzero"`
}

// PinRequest asks a store to keep a position readable.
type PinRequest struct {
	Backup     uint64               `json:"Backup"` // any number that tells this one from others
	At         logpos.Index         `json:"At"`
	Partitions cluster.PartitionSet `json:"Partitions"`
	// Disputed asks for this store's copy even of the partitions whose copies disagree.
	Disputed bool `json:"Disputed,omitempty"`
}

// Part asks for the file of one partition.
type Part struct {
	Backup    uint64            `json:"Backup"`
	Partition cluster.Partition `json:"Partition"`
}
