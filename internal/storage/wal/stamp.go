package wal

import (
	"errors"
	"fmt"

	"holdout/internal/storage/datadir"
)

// All logs have segments of the same names, and an operator can put back the wrong one.
// So each header has the stamp of its log, and a segment with another stamp is damage.
//
// Releases up to 1.1.0 wrote no stamps. An empty file therefore names the segment from which on all
// are stamped. Its name is that of a spare, so that 1.1.0 removes it when it starts after a rollback.
// An earlier segment needs no stamp, because it must end exactly where the next header says.
const stampedFromName = "stamped-from-%d" + spareSuffix

// readStampedFrom takes the number from a file's name, and reports whether it is that file.
func (f *files) readStampedFrom(name string) bool {
	var from segmentNumber
	if _, err := fmt.Sscanf(name, stampedFromName, &from); err != nil || f.stamp == 0 {
		return false
	}
	f.stampedFrom = max(f.stampedFrom, from)
	return true
}

// noteStamped records that a segment and all later ones are stamped, unless that is known of an earlier one.
func (f *files) noteStamped(s segmentNumber) error {
	if f.stamp == 0 || f.stampedFrom != 0 {
		return nil
	}
	file, err := f.openToWrite(fmt.Sprintf(stampedFromName, s))
	if err != nil {
		return err
	}
	f.stampedFrom = s
	return errors.Join(file.Close(), datadir.SyncDirOn(f.fs, f.dir))
}

// isForeign reports whether a whole header is another log's.
func (f *files) isForeign(h header) bool {
	if h.stamp == 0 {
		return f.stampedFrom != 0 && h.number >= f.stampedFrom
	}
	return f.stamp != 0 && h.stamp != f.stamp
}
