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

func (a *Alarm) ring(after time.Duration) (rang bool) { return a.open() && a.set(after) && a.wait() }

func (a *Alarm) open() bool {
	if a.file == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return false
		}
		a.fd, a.file = fd, os.NewFile(uintptr(fd), "timerfd")
		a.from = socket.Reader(a.file)
	}
	return true
}

// set may be called during wait. Zero turns the alarm off.
func (a *Alarm) set(after time.Duration) bool {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}
	_, _, err := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	return err == 0
}

func (a *Alarm) wait() bool {
	_, err := a.from.Read(a.rang[:])
	return err == nil
}

// UseKernelTimer has each later Timer and Ticker of this process run on one Alarm, if the system gives it one.
// A test in virtual time must not call it.
func UseKernelTimer() {
	if precise.Load() == nil {
		precise.Store(startSchedule())
	}
}

// monitorEvery is about the longest that one busy goroutine can hold up the timers and the messages of a process that ticks more often than that.
const monitorEvery = 30 * time.Millisecond

// startSchedule returns nil if the system gives no alarm.
func startSchedule() *schedule {
	alarm, began := new(Alarm), time.Now()
	if !alarm.ring(1) {
		alarm.Close()
		return nil
	}
	const broken = "sched: the kernel's timer has failed, so this process would miss its deadlines"
	s := &schedule{now: func() time.Duration { return time.Since(began) }}
	s.arm = func(in time.Duration) {
		if !alarm.set(in) {
			panic(broken)
		}
	}
	go func() {
		// While the thread that the poller woke is busy, no other polls, so the alarm goes unheard until Go's
		// monitor steps in. The monitor sleeps until the next of Go's own timers, so one must always be near.
		monitor := time.AfterFunc(monitorEvery, func() {})
		for alarm.wait() {
			monitor.Reset(monitorEvery)
			s.fire()
		}
		panic(broken)
	}()
	return s
}

// Close gives back the descriptor.
func (a *Alarm) Close() {
	if a.file != nil {
		a.file.Close()
		a.file = nil
	}
}
