package storedir

import (
	"crypto/rand"

	"holdout/internal/storage/datadir"
)

// A store must write a little to start: Pebble's MANIFEST and OPTIONS, and the receipt. So it keeps
// a file that holds nothing, and deletes it when it starts on a full disk. It can then serve reads.

const (
	ballastFile    = "ballast"
	LeastBallast   = 128 << 10
	dataPerBallast = 16 << 10 // the MANIFEST grows with the number of tables
)

// Ballast returns the path of that file, and its size.
func (s Dir) Ballast() (path string, bytes uint64) {
	path = s.Files.PathJoin(s.Root, ballastFile)
	if info, err := s.Files.Stat(path); err == nil {
		bytes = uint64(info.Size())
	}
	return path, bytes
}

// KeepBallast does what it can. Without any the store is as sound, and a failing disk shows elsewhere.
func (s Dir) KeepBallast(dataBytes uint64) {
	want := LeastBallast + dataBytes/dataPerBallast
	path, have := s.Ballast()
	if have >= want*3/4 {
		return
	}
	usage, err := s.Files.GetDiskUsage(s.Root)
	switch free := usage.AvailBytes; {
	case err != nil:
		return
	case have == 0 && LeastBallast/8 < free && free < LeastFree: // too little for a flush, so it is kept for the next start
		want = min(want, free*7/8)
	case free < 4*(want+LeastFree):
		return
	}
	noise := make([]byte, want) // which no file system can compress
	rand.Read(noise)
	_ = datadir.WriteFileOn(s.Files, path, noise)
}

// CanBeginDatabase reports whether the disk has the little that a new database takes, if need be without the ballast.
func (s Dir) CanBeginDatabase() bool {
	_, ballast := s.Ballast()
	if s.FreeBytes()+int64(ballast) >= LeastBallast/2 {
		s.DropBallastIfFull()
	}
	return s.FreeBytes() >= LeastBallast/2
}

// DropBallastIfFull deletes the ballast if the disk has less free than its size.
func (s Dir) DropBallastIfFull() {
	path, have := s.Ballast()
	if usage, err := s.Files.GetDiskUsage(s.Root); err == nil && usage.AvailBytes < have {
		_ = s.Files.Remove(path)
		_ = datadir.SyncDirOn(s.Files, s.Root) // some free the space only then
	}
}
