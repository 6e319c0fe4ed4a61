// Package simtest runs the tests of a server in virtual time, over a network in memory.
//
// Virtual time passes only while every goroutine of the test is blocked. Waiting therefore
// costs nothing, and a busy machine cannot make a timeout expire. A test is written as
//
//	func TestSomething(t *testing.T) { simtest.Run(t, testSomething) }
//
// and a subtest as t.Run(name, simtest.Subtest(func(t *testing.T) { ... })).
//
// Four kinds of test must stay on the real clock, as journal/virtual-time.md explains:
//   - One that sleeps in order to interrupt some work would wake only when that work is done.
//   - One that limits how long a computation takes would always pass.
//   - One that spins, or sleeps while another goroutine waits for its sync.Mutex, would hang.
//   - One that needs a write to a socket to block, or to fail after the peer hung up, would not see that.
package simtest

import (
	"testing"
	"testing/synctest"
	"time"
)

// windDown is how long goroutines have to end after a test's cleanups. Time stops
// after that, and package synctest panics if any of them is left.
const windDown = time.Minute

// Run runs body in virtual time, in parallel with other tests. The body must not call t.Parallel or t.Run.
func Run(t *testing.T, body func(*testing.T)) {
	t.Parallel()
	RunAlone(t, body)
}

// RunAlone is Run for a test that cannot share its process, such as one that calls t.Chdir.
func RunAlone(t *testing.T, body func(*testing.T)) {
	if needsOwnProcess() {
		runInOwnProcess(t)
		return
	}
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(windDown) })
		body(t)
	})
}

// Subtest gives a function for t.Run that runs body as Run does.
func Subtest(body func(*testing.T)) func(*testing.T) {
	return func(t *testing.T) { Run(t, body) }
}
