package logapi

import (
	"time"

	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
)

// MarkOf returns the mark that a term has in the log, or zero if the log knows of no entry of that term.
// It shows whether an earlier snapshot is of this log's history.
const MarkOf adminrpc.Operation[logpos.Term, logpos.Mark] = "mark-of"

// Backup is what one log knows of the backup repository. It is zero if the log's cluster file names none.
type Backup struct {
	Repository string `json:"repository"`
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
	// Error is why this log's last attempt to use the repository failed.
	Error string `json:"error,omitempty"`
}
