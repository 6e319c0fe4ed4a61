// Package spawn starts child processes that die with this process, however it ends.
//
// Linux sends a child its parent-death signal when the thread that started it ends,
// not when the process does. Go ends a thread whenever a goroutine that is locked to
// it returns, and any goroutine may have run on that thread before. So a child that
// is started with Pdeathsig from an ordinary goroutine can be killed at any moment.
// This package starts every child from one thread, which never ends.
package spawn

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"holdout/internal/sched"
)

var starter = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			sched.RestoreThreadPriority() // a raised priority is for this process alone
			job()
		}
	}()
	return jobs
})

// Start is cmd.Start for a child that the kernel kills, even if it is paused, when this process ends.
func Start(cmd *exec.Cmd) error {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	Tie(cmd.SysProcAttr)
	started := make(chan error)
	starter() <- func() { started <- cmd.Start() }
	return <-started
}

// Run is Start, and then cmd.Wait.
func Run(cmd *exec.Cmd) error {
	if err := Start(cmd); err != nil {
		return err
	}
	return cmd.Wait()
}
