// Package clock gives a server the time that its decisions rest on, so that a test
// or the demo can move it. Pauses and the timeouts of sockets go by real time.
package clock

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Clock reads the time. It is safe for concurrent use.
type Clock interface {
	// Monotonic never goes back, and counts time that the machine spent
	// suspended. Go's own monotonic clock does not, so a lease measured with it
	// could outlive its promises. The origin is arbitrary.
	Monotonic() time.Duration
	// Wall is the time of day. It may jump either way.
	Wall() time.Time
}

// System is the machine's clock.
func System() Clock { return system{} }

type system struct{}

// Monotonic makes a raw call: an ordinary one would wake the runtime's monitor thread.
func (system) Monotonic() time.Duration {
	var now unix.Timespec
	if _, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); err != 0 {
		panic(fmt.Sprintf("clock: reading CLOCK_BOOTTIME: %v", err))
	}
	return time.Duration(now.Nano())
}

func (system) Wall() time.Time { return time.Now() }
