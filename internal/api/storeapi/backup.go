package storeapi

import (
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/voting/recovery"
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

// Upload is Export for a cluster with a backup repository: the store saves the partition there itself.
// The answer is a row of UploadReports in JSON, of which all but the last are empty and only show that the store is alive.
//
// The request cannot say where to write, nor for which key. A store takes both from its own cluster file.
const Upload adminrpc.Download[UploadRequest] = "upload"

// MaxReaders bounds the processors and the memory that a backup takes at a store.
const MaxReaders = 4

// UploadRequest asks a store to save one partition of a pin.
type UploadRequest struct {
	Backup uint64 `json:"backup"` // as in the PinRequest
	Draft  string `json:"draft"`  // the id of the snapshot
	backuprepo.PartOrder
}

// UploadReport is one item of the answer to Upload.
type UploadReport struct {
	Saved *backuprepo.SavedPart `json:"saved,omitempty"`
	// Misconfigured is a failure that only an operator can mend.
	Misconfigured string `json:"misconfigured,omitempty"`
}

// Stock is what a store could export now.
type Stock struct {
	Applied    logpos.Index         `json:"Applied"`
	Partitions cluster.PartitionSet `json:"Partitions"`

	// Position is that of the applied entry, and Era is the latest that the store has heard of. Release 1.1.0 gives neither.
	Position logpos.Position `json:"position,omitzero"`
	Era      recovery.Era    `json:"era,omitzero"`
}

// PinRequest asks a store to keep a position readable.
type PinRequest struct {
	Backup     uint64               `json:"Backup"` // any number that tells this one from others
	At         logpos.Index         `json:"At"`
	Partitions cluster.PartitionSet `json:"Partitions"`
	// Disputed asks for this store's copy even of the partitions whose copies disagree.
	Disputed bool `json:"Disputed,omitempty"`
	// Readers is how many partitions may be read at once, up to MaxReaders. Zero means one.
	Readers int `json:"readers,omitempty"`
	// Yields lets any other backup take the place of this one.
	Yields bool `json:"yields,omitempty"`
}

// Part asks for the file of one partition.
type Part struct {
	Backup    uint64            `json:"Backup"`
	Partition cluster.Partition `json:"Partition"`
}
