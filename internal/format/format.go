// Package format lists the version of everything that Holdout writes to a disk
// or a connection.
//
// Raise a version with each change that an older binary would misread. A binary
// reads exactly one version of each format, and refuses any other by name: it
// must never take a newer format for damage, which it would "repair" by erasing.
package format

import (
	"errors"
	"fmt"
)

// Format is one thing that has a version.
type Format struct {
	Name    string
	Version uint64
	Covers  string
	remedy  string
}

const (
	runItsWriter = "run the version of holdout that wrote it"
	runOneOnly   = "run one version of holdout everywhere"
)

// The formats.
var (
	Folder = Format{"folder", 4, "all that a process keeps on disk", runItsWriter}
	Log    = Format{"log", 1, "the files of a site's log", runItsWriter}
	Entry  = Format{"entry", 2, "an entry of the log, and the records in it", runItsWriter}
	Peer   = Format{"peer", 4, "messages and copies between processes", runOneOnly}
	Admin  = Format{"admin", 1, "status and operations on the admin address", runOneOnly}
	Backup = Format{"backup", 2, "a backup's manifest and files", runItsWriter}
)

// All lists the formats.
func All() []Format { return []Format{Folder, Log, Entry, Peer, Admin, Backup} }

// ErrMismatch marks something that is whole, but of another version.
var ErrMismatch = errors.New("another version")

// Check refuses any version but this binary's.
func (f Format) Check(version uint64) error {
	if version == f.Version {
		return nil
	}
	return fmt.Errorf("%w: met %s format %d, and this binary has format %d; %s", ErrMismatch, f.Name, version, f.Version, f.remedy)
}
