package demo

import (
	"bytes"
	"os/exec"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// awaitPaused blocks until the child has stopped, or has ended.
func (c *child) awaitPaused() {
	for ; c.running(); time.Sleep(time.Millisecond) {
		state, err := exec.Command("ps", "-o", "state=", "-p", strconv.Itoa(c.process.Pid)).Output()
		if err != nil || bytes.Contains(state, []byte("T")) {
			return
		}
	}
}

// machineMemory is in bytes, or zero if it is not known.
func machineMemory() int64 {
	size, _ := unix.SysctlUint64("hw.memsize")
	return int64(size)
}
