//go:build !linux

package load

import (
	"net"
	"slices"

	"golang.org/x/sys/unix"
)

// dialFromOwnAddress does nothing, since loopback has only one address here.
func dialFromOwnAddress(*net.Dialer, int) {}

// inputs tells which of a pool's descriptors have something to read. It asks about every one each time.
type inputs struct{ all []unix.PollFd }

func newInputs() *inputs { return new(inputs) }

func (in *inputs) add(fd int) error {
	in.all = append(in.all, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

func (in *inputs) remove(fd int) {
	in.all = slices.DeleteFunc(in.all, func(p unix.PollFd) bool { return int(p.Fd) == fd })
}

// await appends the descriptors. It waits so many milliseconds for the first, unless it is interrupted.
func (in *inputs) await(ready []int, milliseconds int) []int {
	if n, _ := unix.Poll(in.all, milliseconds); n > 0 {
		for _, p := range in.all {
			if p.Revents != 0 {
				ready = append(ready, int(p.Fd))
			}
		}
	}
	return ready
}

func (in *inputs) close() {}
