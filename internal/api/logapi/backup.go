package logapi

import (
	"time"

	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
)

// ReleasedHistory returns the log's terms, and the position up to which it is released. It shows whether an earlier snapshot is of this log's history.
const ReleasedHistory adminrpc.Operation[struct{}, logpos.History] = "released-history"

// Backup is what one log knows of the backup repository. It is zero if the log's cluster file names none.
type Backup struct {
	Repository string `json:"repository"`
	// Endpoint is the server that has the repository, if that is in S3.
	Endpoint string `json:"endpoint,omitempty"`
	// Found means that this log has seen a repository at that location, now or earlier. If the location then seems empty, something is wrong.
	Found bool `json:"found,omitempty"`
	// Keys is a hash of the recipients for which this log encrypts.
	Keys string `json:"keys,omitempty"`
	// Archiving means that this site wrote the newest segment of the log. The other sites look every few seconds.
	Archiving bool `json:"archiving"`
	// Restorable is the newest moment that a restore can reach, and Snapshot that of the snapshot it would start from.
	// Both are zero until there is a snapshot.
	Restorable time.Time `json:"restorable,omitzero"`
	Snapshot   time.Time `json:"snapshot,omitzero"`
	// Archived is the time of the newest entry in the archive.
	Archived time.Time `json:"archived,omitzero"`
	// Gap means that no snapshot leads to the newest entries, so that Restorable stands still until the next snapshot.
	Gap bool `json:"gap"`
	// Doubt is why a restore to Restorable may fail all the same, with the remedy.
	Doubt string `json:"doubt,omitempty"`
	// Error is why this log's last attempt to use the repository failed.
	Error string `json:"error,omitempty"`
}
