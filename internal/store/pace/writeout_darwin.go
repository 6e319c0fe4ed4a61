package pace

import "github.com/cockroachdb/pebble/v2/vfs"

// writeOut gives the disk all of a file so far.
func writeOut(file vfs.File, size int64) error {
	_, err := file.SyncTo(size)
	return err
}
