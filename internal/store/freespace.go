package store

import "holdout/internal/storage/datadir"

const (
	// leastFree is what a flush of nothing may take, with the files that Pebble keeps about it.
	leastFree = 1 << 20
	// smallStoreBytes is what a small store may use of the disk's reserve, if as much again stays free.
	smallStoreBytes = 256 << 20
)

// FreeSpace is datadir.Room, but lets a small store break into the reserve. That is sized for a
// disk that the cluster fills, and not for a few megabytes on one that is full of other things.
func (s Dir) FreeSpace() int64 {
	space := datadir.Room(s.files, s.root)
	if usage, err := s.files.GetDiskUsage(s.root); err == nil && space < smallStoreBytes {
		return max(space, int64(min(usage.AvailBytes, 2*smallStoreBytes))-smallStoreBytes)
	}
	return space
}
