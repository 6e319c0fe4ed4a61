package datadir

import "golang.org/x/sys/unix"

// inodeAt asks for no times. Since Linux 6.13, that would have the next write to the file update its inode.
func inodeAt(path string) (inode, error) {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_TYPE, &s)
	return inode{unix.Mkdev(s.Dev_major, s.Dev_minor), s.Ino, s.Mode&unix.S_IFMT == unix.S_IFDIR}, err
}
