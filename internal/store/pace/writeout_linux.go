package pace

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// writeOut waits for the part of a file that the disk has been given, and starts it on the rest.
// Pebble's SyncTo does that only on ext4. Elsewhere it syncs fully, which also flushes the disk's cache and the journal.
func writeOut(file vfs.File, size int64) error {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		if err := unix.SyncFileRange(int(fd), 0, size, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE); err != unix.ENOSYS {
			return os.NewSyscallError("sync_file_range", err)
		}
	}
	_, err := file.SyncTo(size)
	return err
}
