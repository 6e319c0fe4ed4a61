package store

import (
	"crypto/rand"

	"holdout/internal/storage/datadir"
)

// A store must write a little to start: Pebble's MANIFEST and OPTIONS, and the receipt. So it keeps
// a file that holds nothing, and deletes it when it starts on a full disk. It can then serve reads.

const (
	ballastFile    = "ballast"
	leastBallast   = 128 << 10
	dataPerBallast = 16 << 10 // the MANIFEST grows with the number of tables
)

func (s Dir) ballast() (path string, bytes uint64) {
	path = s.files.PathJoin(s.root, ballastFile)
	if info, err := s.files.Stat(path); err == nil {
		bytes = uint64(info.Size())
	}
	return path, bytes
}

// keepBallast does what it can. Without any the store is as sound, and a failing disk shows elsewhere.
func (s Dir) keepBallast(dataBytes uint64) {
	want := leastBallast + dataBytes/dataPerBallast
	path, have := s.ballast()
	if have >= want*3/4 {
		return
	}
	usage, err := s.files.GetDiskUsage(s.root)
	switch free := usage.AvailBytes; {
	case err != nil:
		return
	case have == 0 && leastBallast/8 < free && free < leastFree: // too little for a flush, so it is kept for the next start
		want = min(want, free*7/8)
	case free < 4*(want+leastFree):
		return
	}
	noise := make([]byte, want) // which no file system can compress
	rand.Read(noise)
	_ = datadir.WriteFileOn(s.files, path, noise)
}

func (s Dir) dropBallastIfFull() {
	path, have := s.ballast()
	if usage, err := s.files.GetDiskUsage(s.root); err == nil && usage.AvailBytes < have {
		_ = s.files.Remove(path)
		_ = datadir.SyncDirOn(s.files, s.root) // some free the space only then
	}
}
