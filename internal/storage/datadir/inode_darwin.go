package datadir

import "golang.org/x/sys/unix"

func inodeAt(path string) (inode, error) {
	var s unix.Stat_t
	err := unix.Stat(path, &s)
	return inode{uint64(s.Dev), s.Ino, s.Mode&unix.S_IFMT == unix.S_IFDIR}, err
}
