// Package disks makes the disks of other processes misbehave, with no help from
// those processes and no privileges.
//
// A running process is reached through a seccomp filter, which has the kernel ask
// this one before each call that touches a file's blocks. The call then goes
// ahead, fails with the error that a real disk would give, or waits. The folder of
// a process that is down is simply edited: see files.go.
package disks

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// ErrUnsupported reports a machine on which a running process's disk cannot be made to fail.
var ErrUnsupported = errors.New("this machine cannot inject disk faults: that needs seccomp's user notification, in Linux 5.5 or later and not barred by a container")

// State is how a disk behaves.
type State string

// The states.
const (
	Sound       State = "sound"
	FailingSync State = "failing its syncs" // with EIO
	Full        State = "full"              // new files, writes at an offset and syncs get ENOSPC
	Crowded     State = "nearly full"       // it reports no free space, but every write still succeeds
	Slow        State = "slow"              // each sync takes SlowSync longer
	Stalled     State = "stalled"           // reads, writes at an offset and syncs do not return
	// Tearing lets writes at an offset reach the file, and stalls from the next sync
	// on. A power cut may then do anything to the last of them: see Disk.Tear.
	Tearing State = "stuck in a write"
)

// SlowSync is how long a Slow disk holds up each sync.
const SlowSync = 500 * time.Millisecond

// Disk outlives the processes that use it. The zero value is sound.
type Disk struct {
	// OnlySyncs lets every other call pass unasked, and so at full speed. It must be set before Attach.
	OnlySyncs bool

	mu        sync.Mutex
	state     State
	waiting   []call // at most one for each thread of the process
	unsynced  *extent
	queue     *queue // nil without caps
	decisions int    // how often the waiting calls were decided again, which voids their timers
}

type extent struct {
	path          string
	offset, bytes int64
}

// Set is in force at once. Calls that were waiting are treated as new ones.
func (d *Disk) Set(state State) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.state, d.unsynced = state, nil
	d.decideAgain()
}

func (d *Disk) decideAgain() {
	waiting := d.waiting
	d.waiting, d.decisions = nil, d.decisions+1
	for _, c := range waiting {
		d.decide(c)
	}
}

func (d *Disk) ask(c call) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.decide(c)
}

func (d *Disk) decide(c call) {
	switch {
	case c.measures() && d.state == Crowded:
		c.reportNoSpace()
	case c.measures():
		c.proceed()
	case c.flushes():
		d.proceedAfter(c, d.queue.delay(c))
	case d.state == FailingSync && c.syncs():
		c.fail(unix.EIO)
	case d.state == Slow && c.syncs():
		d.proceedAfter(c, SlowSync+d.queue.delay(c))
	case d.state == Full && !c.reads():
		c.fail(unix.ENOSPC)
	case d.state == Tearing && !d.syncWaits() && !c.syncs():
		d.unsynced = cmp.Or(c.written(), d.unsynced)
		c.proceed()
	case d.state == Stalled, d.state == Tearing && d.unsynced != nil && (c.syncs() || d.syncWaits()):
		d.wait(c)
	default:
		d.proceedAfter(c, d.queue.delay(c))
	}
}

// wait replaces a thread's earlier call, which is void: a thread that a signal interrupts asks again.
func (d *Disk) wait(c call) {
	d.waiting = append(slices.DeleteFunc(d.waiting, func(w call) bool { return w.thread == c.thread }), c)
}

// proceedAfter lets a call go ahead after a delay, unless it is void or was decided again by then.
func (d *Disk) proceedAfter(c call, delay time.Duration) {
	if delay <= 0 {
		c.proceed()
		return
	}
	d.wait(c)
	decisions := d.decisions
	time.AfterFunc(delay, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if i := slices.Index(d.waiting, c); i >= 0 && d.decisions == decisions {
			d.waiting = slices.Delete(d.waiting, i, i+1)
			c.proceed()
		}
	})
}

// forget drops the calls of a process that has ended.
func (d *Disk) forget(listener int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting = slices.DeleteFunc(d.waiting, func(c call) bool { return c.listener == listener })
}

// CanTear reports whether a Tearing disk has caught a write, and holds up its sync.
func (d *Disk) CanTear() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.unsynced != nil && d.syncWaits()
}

func (d *Disk) syncWaits() bool { return slices.ContainsFunc(d.waiting, call.syncs) }

// tornAfter is how much of a torn write is kept: enough to pass for a beginning.
const tornAfter = 20

// Tear turns the rest of the caught write into noise. Kill the process first.
func (d *Disk) Tear() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.unsynced == nil {
		return fmt.Errorf("a disk that is %s has caught no write to tear", d.state)
	}
	return scribble(d.unsynced.path, d.unsynced.offset+tornAfter, max(d.unsynced.bytes-tornAfter, 0))
}
