package links

import (
	"context"
	"io"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"holdout/internal/socket"
)

// alarm sleeps more precisely than Go's timers, which wait in whole milliseconds
// when the process is idle. Every hop would gain that error, and a write makes
// four hops. A timerfd wakes the network poller on time, and holds no thread.
// The zero value is ready, and takes its descriptor when it first sleeps.
type alarm struct {
	fd   int
	file *os.File
	from io.Reader
	rang [8]byte
}

// sleep blocks for d, which must be above zero. One goroutine may use it at a time.
func (a *alarm) sleep(d time.Duration) error {
	if a.file == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("timerfd_create", err)
		}
		a.fd, a.file = fd, os.NewFile(uintptr(fd), "timerfd")
		a.from = socket.Reader(a.file)
	}
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	if _, _, err := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); err != 0 {
		return os.NewSyscallError("timerfd_settime", err)
	}
	_, err := a.from.Read(a.rang[:])
	return err
}

func (a *alarm) close() {
	if a.file != nil {
		a.file.Close()
	}
}

// sleep is for waits in which a millisecond does not matter.
func sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
