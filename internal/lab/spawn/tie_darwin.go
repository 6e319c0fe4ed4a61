package spawn

import "syscall"

// Tie does nothing on macOS, where a child outlives a parent that is killed.
func Tie(attr *syscall.SysProcAttr) *syscall.SysProcAttr { return attr }
