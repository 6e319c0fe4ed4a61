package checkpoint

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/store/db"
)

// A checkpoint is linked by name, while the store reads through the files that it has open. So the store
// may not have noticed that a file was deleted or replaced, and only an older checkpoint has the right one.
//
// Invariant: a checkpoint gets its label, and so can displace an older one, only if it passes the checks of a start.
// Those do not read whole files, since a bad block in a file is in every checkpoint that links it.

// verifyUnlinkedFiles reads now the files that the newest checkpoint does not share. The checksum scan may need
// hours to come to a damaged one, and while no checkpoint can be made, the redo log grows.
func (s *Set) verifyUnlinkedFiles() {
	d := s.db
	if len(s.List()) == 0 {
		return
	}
	err := d.VerifyFiles(d.Lifetime(), func(name string) bool { return !s.newestHas(d.Dir.Current(), name) })
	if errors.Is(err, db.ErrDamaged) {
		d.Quarantine(err)
	}
}

// newestHas reports whether the newest checkpoint is linked to the very file that has a name in dir.
func (s *Set) newestHas(dir, name string) bool {
	all := s.List()
	if len(all) == 0 {
		return false
	}
	kept, keptErr := s.files.Stat(s.Path(all[len(all)-1].Name(), name))
	found, err := s.files.Stat(s.files.PathJoin(dir, name))
	return keptErr == nil && err == nil && sameFile(kept, found)
}

// sameFile is os.SameFile, which does not take the wrapped FileInfo of a vfs.FS. It is false if it cannot tell.
func sameFile(a, b vfs.FileInfo) bool {
	x, _ := a.Sys().(*syscall.Stat_t)
	y, _ := b.Sys().(*syscall.Stat_t)
	return x != nil && y != nil && x.Dev == y.Dev && x.Ino == y.Ino
}
