package demo

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"

	"holdout/internal/lab/disks"
	"holdout/internal/lab/spawn"
	"holdout/internal/sched"
)

// child is one start of one server process.
type child struct {
	process   *os.Process
	logFile   string
	logOffset int64         // where this start's output begins
	dismissed atomic.Bool   // the demo itself is ending it
	ended     chan struct{} // closed once it is reaped, its ports and folder free
	outcome   error         // set before ended is closed
}

// tiedToParent has the kernel kill a child, even a paused one, when the demo dies
// in any way. Linux ties the child to the thread that started it, so the caller
// must hold that thread until the child has ended. A process group of its own
// keeps the terminal's Ctrl-C from reaching the child ahead of the demo.
func tiedToParent() *syscall.SysProcAttr {
	return spawn.Tie(&syscall.SysProcAttr{Setpgid: true})
}

// startChild puts the child on a disk that can fail, unless that is nil.
func startChild(cmd *exec.Cmd, logFile string, disk *disks.Disk) (*child, error) {
	output, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	c := &child{logFile: logFile, ended: make(chan struct{})}
	if c.logOffset, err = output.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = output, output, tiedToParent()

	started := make(chan error)
	go func() {
		runtime.LockOSThread() // for good: a thread that was put on a disk must not be used again
		sched.RestoreThreadPriority()
		if disk != nil {
			detach, err := disk.Attach()
			if err != nil {
				started <- err
				return
			}
			defer detach()
		}
		err := cmd.Start()
		c.process = cmd.Process
		started <- err
		if err == nil {
			c.outcome = cmd.Wait()
			close(c.ended)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return c, nil
}

func (c *child) running() bool {
	select {
	case <-c.ended:
		return false
	default:
		return true
	}
}

// signal does nothing to a child that has ended, even if its pid is in use again.
func (c *child) signal(s syscall.Signal) { c.process.Signal(s) }

func (c *child) dismiss(s syscall.Signal) {
	c.dismissed.Store(true)
	c.signal(s)
}

// obituary says how an ended child ended, with its last words.
func (c *child) obituary() string {
	how := "exit status 0"
	if c.outcome != nil {
		how = c.outcome.Error()
	}
	if words := c.lastWords(); words != "" {
		how += ": " + words
	}
	return fmt.Sprintf("%s (see %s)", how, c.logFile)
}

// lastWords is the line with which this start panicked or gave up, if any.
func (c *child) lastWords() string {
	const searchBytes = 1 << 20
	f, err := os.Open(c.logFile)
	if err != nil {
		return ""
	}
	defer f.Close()
	size, _ := f.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(f, max(c.logOffset, size-searchBytes), searchBytes))
	for line := range bytes.Lines(tail) {
		for _, prefix := range []string{"holdout: ", "panic: ", "fatal error: "} {
			if bytes.HasPrefix(line, []byte(prefix)) {
				return string(bytes.TrimSpace(bytes.TrimPrefix(line, []byte("holdout: "))))
			}
		}
	}
	return ""
}
