package datadir

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	// maxReserve is 100 s of a log at the peak load, which is ample time to vote its site out.
	maxReserve = 2 << 30
	// unknownRoom is more than any disk has, and can still be added to.
	unknownRoom = 1 << 60
)

// Room is how many more bytes a process may plan to put in dir. It leaves a tenth of the
// disk free, or 2 GiB if that is less, and is negative once those have been broken into.
// A file system that cannot be asked is taken to have room: a failed write stops the process.
func Room(files vfs.FS, dir string) int64 {
	free, reserve := measure(files, dir)
	return free - reserve
}

// Free is Room with the reserve.
func Free(files vfs.FS, dir string) int64 {
	free, _ := measure(files, dir)
	return free
}

func measure(files vfs.FS, dir string) (free, reserve int64) {
	usage, err := files.GetDiskUsage(dir)
	if err != nil {
		return unknownRoom, 0
	}
	return int64(min(usage.AvailBytes, unknownRoom)), int64(min(usage.TotalBytes/10, maxReserve))
}
