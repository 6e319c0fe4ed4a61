package spawn

import "syscall"

// Tie has the kernel kill a child when the thread that starts it ends. It is for a
// caller that needs a thread of its own, and holds that until the child has ended.
func Tie(attr *syscall.SysProcAttr) *syscall.SysProcAttr {
	attr.Pdeathsig = syscall.SIGKILL
	return attr
}
