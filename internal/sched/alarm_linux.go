package sched

import (
	"io"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"holdout/internal/net/socket"
)

// Alarm sleeps more precisely than Go's timers, which wait in whole milliseconds
// when the process is idle. A timerfd wakes the network poller on time, and holds
// no thread. The zero value is ready, and takes its descriptor when it first sleeps.
type Alarm struct {
	fd   int
	file *os.File
	from io.Reader
	rang [8]byte
}

// Sleep blocks for d. One goroutine may use it at a time. In a process that is
// out of descriptors it is only as precise as time.Sleep.
func (a *Alarm) Sleep(d time.Duration) {
	if d > 0 && !a.ring(d) {
		time.Sleep(d)
	}
}

func (a *Alarm) ring(after time.Duration) (rang bool) {
	if a.file == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return false
		}
		a.fd, a.file = fd, os.NewFile(uintptr(fd), "timerfd")
		a.from = socket.Reader(a.file)
	}
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}
	if _, _, err := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); err != 0 {
		return false
	}
	_, err := a.from.Read(a.rang[:])
	return err == nil
}

// Close gives back the descriptor.
func (a *Alarm) Close() {
	if a.file != nil {
		a.file.Close()
		a.file = nil
	}
}
