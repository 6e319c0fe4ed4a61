package disks

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Attach puts the calling thread on the disk, and with it every process that the
// thread starts. That cannot be undone: lock the goroutine to its thread first, and
// never unlock it. Call detach once those processes have ended.
func (d *Disk) Attach() (detach func(), err error) {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("%w (%w)", ErrUnsupported, err)
	}
	code := filter(d.OnlySyncs)
	program := unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, fmt.Errorf("%w (%w)", ErrUnsupported, errno)
	}
	var detached atomic.Bool
	go d.listen(int(listener), &detached)
	return func() { detached.Store(true) }, nil
}

// filter passes plain write(2) unasked, because sockets use it too. A file that is
// written that way meets its fault when it is created, or synced.
func filter(onlySyncs bool) []unix.SockFilter {
	const (
		load    = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		ifEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
		ifAnyOf = unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K
		answer  = unix.BPF_RET | unix.BPF_K
		// Where the kernel puts the call's number, and the low half of openat's flags.
		numberAt, flagsAt = 0, 32
	)
	ask, allow := unix.SockFilter{Code: answer, K: unix.SECCOMP_RET_USER_NOTIF}, unix.SockFilter{Code: answer, K: unix.SECCOMP_RET_ALLOW}
	code := []unix.SockFilter{{Code: load, K: numberAt}}
	askAbout := func(numbers ...uint32) {
		for _, number := range numbers {
			code = append(code, unix.SockFilter{Code: ifEqual, K: number, Jf: 1}, ask)
		}
	}
	if askAbout(unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNC_FILE_RANGE); onlySyncs {
		return append(code, allow)
	}
	askAbout(unix.SYS_PWRITE64, unix.SYS_PREAD64, unix.SYS_FALLOCATE, unix.SYS_STATFS)
	return append(code,
		unix.SockFilter{Code: ifEqual, K: unix.SYS_OPENAT, Jf: 3},
		unix.SockFilter{Code: load, K: flagsAt},
		unix.SockFilter{Code: ifAnyOf, K: unix.O_CREAT, Jf: 1},
		ask,
		allow)
}

// notification and response are the kernel's seccomp_notif and seccomp_notif_resp.
type notification struct {
	id     uint64
	thread uint32
	_      uint32
	number int32
	_      uint32
	_      uint64
	args   [6]uint64
}

type response struct {
	id    uint64
	_     int64
	errno int32
	flags uint32
}

// call is a system call that waits for an answer.
type call struct {
	notification
	listener int
}

func (d *Disk) listen(listener int, detached *atomic.Bool) {
	const pollMilliseconds = 200
	defer unix.Close(listener)
	defer d.forget(listener)
	for !detached.Load() {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, pollMilliseconds); err != nil || ready[0].Revents&unix.POLLIN == 0 {
			continue
		}
		c := call{listener: listener}
		if c.control(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&c.notification)) == 0 {
			d.ask(c)
		}
	}
}

func (c call) syncs() bool { return c.number == unix.SYS_FSYNC || c.number == unix.SYS_FDATASYNC }
func (c call) reads() bool { return c.number == unix.SYS_PREAD64 }

// flushes reports whether the call hands part of a file to the disk. Only Caps affect it.
func (c call) flushes() bool { return c.number == unix.SYS_SYNC_FILE_RANGE }

func (c call) measures() bool { return c.number == unix.SYS_STATFS }

// reportNoSpace answers a statfs in the kernel's place. The caller's buffer stays where it is until the call has an answer, even if a signal restarts it.
func (c call) reportNoSpace() {
	usage := unix.Statfs_t{Bsize: 4096, Frsize: 4096, Blocks: 1 << 24}
	const size = unsafe.Sizeof(usage)
	from := []unix.Iovec{{Base: (*byte)(unsafe.Pointer(&usage)), Len: uint64(size)}}
	if _, err := unix.ProcessVMWritev(int(c.thread), from, []unix.RemoteIovec{{Base: uintptr(c.args[1]), Len: int(size)}}, 0); err != nil {
		c.fail(unix.EFAULT)
		return
	}
	c.respond(response{id: c.id})
}

// written is what the call would write, if it is a write at an offset.
func (c call) written() *extent {
	if c.number != unix.SYS_PWRITE64 {
		return nil
	}
	path, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", c.thread, c.args[0]))
	if err != nil {
		return nil
	}
	return &extent{path, int64(c.args[3]), int64(c.args[2])}
}

func (c call) proceed() { c.respond(response{id: c.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}) }

func (c call) fail(errno unix.Errno) { c.respond(response{id: c.id, errno: -int32(errno)}) }

// respond fails only if the caller was interrupted or killed meanwhile, and then nobody waits.
func (c call) respond(r response) {
	for c.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&r)) == unix.EINTR {
	}
}

func (c call) control(request uintptr, argument unsafe.Pointer) unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(c.listener), request, uintptr(argument))
	return errno
}
