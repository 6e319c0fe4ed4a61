package sched

import "time"

// Alarm is only Go's own timer, since on macOS that waits in nanoseconds.
type Alarm struct{}

// Sleep blocks for d.
func (*Alarm) Sleep(d time.Duration) { time.Sleep(d) }

// Close has nothing to give back.
func (*Alarm) Close() {}

// TakeShortTurns has no counterpart on macOS.
func TakeShortTurns() {}

// UseKernelTimer leaves the timers to Go, for the same reason as Alarm does.
func UseKernelTimer() {}

// RaisePriority does nothing on macOS, where a child would inherit the priority of the whole process.
func RaisePriority(process int) {}

// RestorePriority has nothing to undo.
func RestorePriority(process int) {}

// RestoreThreadPriority has nothing to undo.
func RestoreThreadPriority() {}
