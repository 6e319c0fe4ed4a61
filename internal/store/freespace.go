package store

import "holdout/internal/storage/datadir"

const (
	// leastFree is what a flush of nothing may take, with the files that Pebble keeps about it.
	leastFree = 1 << 20
	// smallRoom is what a small store may use of the disk's reserve, if as much again stays free.
	smallRoom = 256 << 20
)

// room is datadir.Room, but lets a small store break into the reserve. That is sized for a
// disk that the cluster fills, and not for a few megabytes on one that is full of other things.
func (s shelf) room() int64 {
	room := datadir.Room(s.files, s.root)
	if usage, err := s.files.GetDiskUsage(s.root); err == nil && room < smallRoom {
		return max(room, int64(min(usage.AvailBytes, 2*smallRoom))-smallRoom)
	}
	return room
}
