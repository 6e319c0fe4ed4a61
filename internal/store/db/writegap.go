package db

import (
	"math"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/store/lsm"
)

// A disk that is too slow for the writes lets three queues grow: what the redo log lacks, the buffer, and the sorted runs.
// Each has a limit at which everything waits until it has drained, and at the last two, reads wait as well. So a store
// tells the leader a rate that keeps each queue short of its limit. See journal/bug-slow-stores-stop-everything.md.
//
// The rates here are in bytes of the buffer a second.

// WriteGap is the time that the leader should leave for each write, on average. It is zero or tiny while the disk keeps up.
func (d *DB) WriteGap() time.Duration {
	now := d.bufferTime()
	b := d.buffer.Backlog(now, logpos.Index(d.logged.Load()))
	rate := min(d.redoSpeed.allows(now, b.UnloggedBytes), bufferAllows(b.Room, b.Overdue), d.runsAllow()/2)
	return time.Duration(min(b.BytesPerWrite/rate, time.Second.Seconds()) * float64(time.Second))
}

// bufferAllows expects the writer to stay behind for as long again as it has been, and spreads half of the room over that time.
// So the room shrinks only with the square root of a stall's length, and a steady overload leaves about two thirds of it.
func bufferAllows(room int64, overdue time.Duration) float64 {
	if overdue <= 0 {
		return math.Inf(1)
	}
	return float64(max(room, 1)) / 2 / overdue.Seconds()
}

// runsAllow is the rate at which the store applies the log while its compactions are far behind.
func (d *DB) runsAllow() float64 {
	if runs := d.runs(); runs >= lsm.PaceAtRuns {
		return pacedBytesPerSecond * math.Exp2(float64(lsm.PaceAtRuns-runs)/runsPerHalving)
	}
	return math.Inf(1)
}
