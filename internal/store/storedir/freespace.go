package storedir

import "holdout/internal/storage/datadir"

const (
	// LeastFree is what a flush of nothing may take, with the files that Pebble keeps about it.
	LeastFree = 1 << 20
	// SmallStoreBytes is what a small store may use of the disk's reserve, if as much again stays free.
	SmallStoreBytes = 256 << 20
)

// Room is datadir.Room, but lets a small store break into the reserve. That is sized for a
// disk that the cluster fills, and not for a few megabytes on one that is full of other things.
func (s Dir) Room() int64 {
	return max(datadir.Room(s.Files, s.Root), min(s.FreeBytes(), 2*SmallStoreBytes)-SmallStoreBytes)
}

// FreeBytes is all that the disk has free, with its reserve.
func (s Dir) FreeBytes() int64 { return datadir.Free(s.Files, s.Root) }
