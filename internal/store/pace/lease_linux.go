package pace

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// isOnlyDescriptor asks the kernel, which grants a write lease only if nothing else has the file open or mapped, in any process.
func isOnlyDescriptor(file *os.File) (bool, error) {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	if errors.Is(err, unix.EAGAIN) {
		return false, nil
	} else if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err == nil, err
}
