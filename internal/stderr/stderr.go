// Package stderr is a process's standard error, which a server must never wait for.
//
// A server logs on the paths of commands, elections and its own stop. Whatever reads the lines can stall or go away, often
// at every site at once. So they wait in a queue of bounded size, and the oldest are dropped when that is full.
package stderr

import (
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// queueBytes is some 5,000 lines.
	queueBytes = 1 << 20
	// lastLinesWait is how long the end of a process may be put off for its last lines.
	lastLinesWait = time.Second
)

var detached atomic.Pointer[queue]

// Writer writes directly until Detach is called. Each Write should be whole lines, since it is kept or dropped whole.
var Writer io.Writer = writer{}

type writer struct{}

func (writer) Write(lines []byte) (int, error) {
	if q := detached.Load(); q != nil {
		q.add(lines)
		return len(lines), nil
	}
	return os.Stderr.Write(lines)
}

// Detach has Writer queue its lines from now on. Where some were dropped, notice makes the line that says how many.
//
// Go's report of a panic bypasses Writer, and so may a library. So a pipe or a socket behind standard output or
// error is also set to fail when it is full, and a write to a broken one no longer ends the process.
func Detach(notice func(dropped uint64) []byte) {
	signal.Ignore(syscall.SIGPIPE)
	failWhenFull(syscall.Stdout)
	failWhenFull(syscall.Stderr)
	detached.Store(newQueue(descriptor(syscall.Stderr), queueBytes, notice))
}

// Flush comes before the process exits. It waits until the queued lines are written, but no more than a second.
func Flush() {
	if q := detached.Load(); q != nil {
		q.flush(lastLinesWait)
	}
}

// Dropped counts the lines that found no room in the queue, or could not be written.
func Dropped() uint64 {
	if q := detached.Load(); q != nil {
		return q.dropped.Load()
	}
	return 0
}
