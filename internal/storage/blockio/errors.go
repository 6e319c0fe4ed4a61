package blockio

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"holdout/internal/machine"
)

func isAny(err error, numbers ...syscall.Errno) bool {
	return err != nil && slices.ContainsFunc(numbers, func(n syscall.Errno) bool { return errors.Is(err, n) })
}

// Unreadable reports whether the error of a read says that the disk has lost those bytes.
// Any other error says nothing about the file, and must not be taken for damage.
func Unreadable(err error) bool { return isAny(err, lostBytes...) }

// Full reports whether a write was refused for want of room, on the disk or under a quota.
func Full(err error) bool { return isAny(err, syscall.ENOSPC, syscall.EDQUOT) }

// Diagnose says what is to blame for an error from the file system, and what an operator should do before the next start.
func Diagnose(err error) (cause, remedy string) {
	switch {
	case isAny(err, syscall.EDQUOT):
		return "the disk's quota is used up", "free some space or raise the quota"
	case Full(err):
		return "the disk failed", "free some space or grow the disk"
	case Unreadable(err) || isAny(err, syscall.ENODEV, syscall.ENXIO, syscall.ENOLINK, syscall.ETIMEDOUT, syscall.ESTALE):
		return "the disk failed", "repair or replace the disk"
	case isAny(err, syscall.EROFS):
		return "the file system is read-only", "see in the kernel's log whether the disk failed, and mount it for writing"
	case isAny(err, syscall.EMFILE):
		return fmt.Sprintf("the process has reached its limit of %d open files", machine.OpenFiles()), machine.RaiseOpenFiles
	case isAny(err, syscall.ENFILE):
		return "the machine has reached its limit on open files", "raise fs.file-max"
	case isAny(err, syscall.ENOMEM):
		return "memory has run out", "give the process more memory"
	case isAny(err, syscall.EFBIG):
		return "a file has reached the limit on its size", "raise `ulimit -f`, or LimitFSIZE in the unit"
	case isAny(err, syscall.EACCES, syscall.EPERM):
		return "access was denied", "let the process's user read and write all of its folder"
	}
	return "an error of unknown cause", "report this if it comes back, and leave its files as they are"
}
