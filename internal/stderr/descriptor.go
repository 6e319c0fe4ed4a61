package stderr

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// failWhenFull makes a pipe or a socket non-blocking. A pipe is often shared with the shell that started the process, and
// the flag would be too, so it is opened anew. If that fails, as without /proc, only writes that bypass the queue can wait.
func failWhenFull(fd int) {
	var s unix.Stat_t
	if unix.Fstat(fd, &s) != nil {
		return
	}
	switch s.Mode & unix.S_IFMT {
	case unix.S_IFSOCK:
		_ = unix.SetNonblock(fd, true)
	case unix.S_IFIFO:
		own, err := unix.Open(fmt.Sprint("/proc/self/fd/", fd), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err == nil {
			_ = unix.Dup2(own, fd)
			_ = unix.Close(own)
		}
	}
}

// descriptor is a writer that waits for room, whether or not it blocks.
type descriptor int

func (fd descriptor) Write(b []byte) (written int, err error) {
	for written < len(b) {
		switch n, err := unix.Write(int(fd), b[written:]); err {
		case nil:
			written += n
		case unix.EAGAIN:
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, -1) // the next write tells what is wrong
		case unix.EINTR:
		default:
			return written, err
		}
	}
	return written, nil
}
