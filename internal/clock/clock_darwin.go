package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Monotonic reads a clock that on macOS, unlike on Linux, goes on while the machine sleeps.
func (system) Monotonic() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now); err != nil {
		panic(fmt.Sprintf("clock: reading CLOCK_MONOTONIC_RAW: %v", err))
	}
	return time.Duration(now.Nano())
}
