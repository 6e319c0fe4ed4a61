package sched

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAlarmNeverRingsEarly(t *testing.T) {
	var a Alarm
	defer a.Close()
	for _, d := range []time.Duration{-time.Second, 0, 1, 300 * time.Microsecond, 3 * time.Millisecond} {
		for range 2 { // the second time, after a Close
			began := time.Now()
			if a.Sleep(d); time.Since(began) < d {
				t.Errorf("a sleep of %v took %v", d, time.Since(began))
			}
			a.Close()
		}
	}
}

func TestOldAndNewThreadsTakeShortTurnsAndKeepTheirPriority(t *testing.T) {
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil || before.Policy != unix.SCHED_NORMAL || before.Runtime == 0 || runtime.NumCPU() < minCores {
		t.Skip("this kernel has no slice to set, or too few cores")
	}
	TakeShortTurns()
	const threads = 64
	var locked, done sync.WaitGroup
	locked.Add(threads)
	for range threads {
		done.Go(func() {
			runtime.LockOSThread()
			locked.Done()
			locked.Wait()
			if got, err := unix.SchedGetAttr(0, 0); err != nil || got.Runtime != uint64(turn) || got.Nice != before.Nice {
				t.Errorf("a thread has %+v, error %v; it had %+v", got, err, before)
			}
		})
	}
	done.Wait()
}
