package demotest

import (
	"bytes"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"holdout/internal/lab/spawn"
)

// lastWords is how long a child has to finish printing, once it is told to quit or has ended.
const lastWords = 10 * time.Second

// Child is a process that belongs to one test. It ends with the test, even if the test
// times out or is killed, and no wait for it lasts longer than Patience.
type Child struct {
	*exec.Cmd
	t       testing.TB
	output  transcript
	ended   chan struct{}
	outcome error // set before ended is closed
}

// Command is the holdout binary with these arguments.
func Command(t testing.TB, args ...string) *exec.Cmd {
	t.Helper()
	return exec.Command(Binary(t), args...)
}

// Run runs the binary to its end, and returns all that it printed.
func Run(t testing.TB, args ...string) (output string, err error) {
	t.Helper()
	return runToEnd(t, Command(t, args...))
}

// LabCommand is Command for holdout-lab.
func LabCommand(t testing.TB, args ...string) *exec.Cmd {
	t.Helper()
	return exec.Command(LabBinary(t), args...)
}

// RunLab is Run for holdout-lab.
func RunLab(t testing.TB, args ...string) (output string, err error) {
	t.Helper()
	return runToEnd(t, LabCommand(t, args...))
}

func runToEnd(t testing.TB, cmd *exec.Cmd) (output string, err error) {
	t.Helper()
	child := startChild(t, cmd)
	err = child.Wait()
	return child.Output(), err
}

// Background is Spawn for the binary.
func Background(t testing.TB, args ...string) *Child {
	t.Helper()
	return Spawn(t, Command(t, args...))
}

// Spawn runs any program until the test ends, and shows its output after a failure.
func Spawn(t testing.TB, cmd *exec.Cmd) *Child {
	t.Helper()
	c := startChild(t, cmd)
	t.Cleanup(func() {
		c.Process.Kill()
		if <-c.ended; t.Failed() {
			t.Logf("%s printed:\n%s", c.Cmd, c.Output())
		}
	})
	return c
}

func startChild(t testing.TB, cmd *exec.Cmd) *Child {
	t.Helper()
	c := &Child{Cmd: cmd, t: t, ended: make(chan struct{})}
	if cmd.Stdout == nil {
		cmd.Stdout = &c.output
	}
	if cmd.Stderr == nil {
		cmd.Stderr = &c.output
	}
	cmd.WaitDelay = lastWords
	if err := spawn.Start(cmd); err != nil {
		t.Fatal(err)
	}
	go func() {
		c.outcome = cmd.Wait()
		close(c.ended)
	}()
	return c
}

// Wait returns how the child ended. If it has not after Patience, the test fails
// with the stacks of the child's goroutines, and the child is killed.
func (c *Child) Wait() error {
	c.t.Helper()
	if !c.endsWithin(Patience) {
		c.Process.Signal(syscall.SIGQUIT)
		c.endsWithin(lastWords)
		c.Process.Kill()
		<-c.ended
		c.t.Errorf("%s had not ended after %v. It printed:\n%s", c.Cmd, Patience, c.Output())
	}
	return c.outcome
}

func (c *Child) endsWithin(limit time.Duration) bool {
	select {
	case <-c.ended:
	case <-time.After(limit):
	}
	return c.Ended()
}

// Ended does not wait.
func (c *Child) Ended() bool {
	select {
	case <-c.ended:
		return true
	default:
		return false
	}
}

// Output is what the child has printed so far, on the streams that its command left unset.
func (c *Child) Output() string { return c.output.String() }

// transcript is a buffer that may be read while it is written.
type transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (w *transcript) Write(b []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.text.Write(b)
}

func (w *transcript) String() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.text.String()
}
