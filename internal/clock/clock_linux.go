package clock

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Monotonic makes a raw call: an ordinary one would wake the runtime's monitor thread.
func (system) Monotonic() time.Duration {
	var now unix.Timespec
	if _, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); err != 0 {
		panic(fmt.Sprintf("clock: reading CLOCK_BOOTTIME: %v", err))
	}
	return time.Duration(now.Nano())
}
