// Package logclock is the log's clocks, and their readings at one position. It reads no clock itself.
package logclock

import (
	"math"
	"time"
)

// Time is the log's time, in nanoseconds: a stopwatch, which began at the Unix time. Each executed command has a
// stamp of its own, greater than all before it, so a Time also names a moment in
// the history: that is what WATCH remembers.
type Time int64

// TimeOf converts a reading of a wall clock.
func TimeOf(t time.Time) Time { return Time(t.UnixNano()) }

func (t Time) Add(d time.Duration) Time {
	if t > math.MaxInt64-Time(d) {
		return math.MaxInt64
	}
	return t + Time(d)
}

func (t Time) Millis() int64 { return int64(t) / int64(time.Millisecond) }

// Skew is the time of day, less the log's time. It serves only the commands that name a time of day, when they run.
// It is whole milliseconds, and zero before format.Second.
type Skew time.Duration

// OfDay is the time of day at t.
func (t Time) OfDay(skew Skew) Time { return t + Time(skew) }

func (s Skew) Millis() int64 { return time.Duration(s).Milliseconds() }

// Uptime is for how long the cluster has been writable, in all, as of some point
// in the log. Settled ids age by it and not by Time: a client cannot repeat a
// command during an outage, so an outage must not use up its chance to.
type Uptime time.Duration

// Deadline is the last millisecond in which a key is alive by the log's time, or a hold by the clock of the holds.
// Zero means none. Redis accepts lifetimes that do not fit in a Time, hence the unit.
type Deadline int64

// DeadlineAfter is ms milliseconds after now, unless that overflows.
func DeadlineAfter(now Time, ms int64) (Deadline, bool) {
	return Deadline(now.Millis() + ms), ms <= math.MaxInt64-now.Millis()
}

// Shifted moves a time in milliseconds. A positive one stays so, since zero means none.
func Shifted(ms, by int64) int64 {
	switch {
	case ms <= 0:
		return ms
	case by > math.MaxInt64-ms:
		return math.MaxInt64
	}
	return max(1, ms+by)
}

// Due is the first Time past d, or zero if there is none.
func (d Deadline) Due() Time {
	if d == 0 || int64(d) >= Time(math.MaxInt64).Millis() {
		return 0
	}
	return Time(d+1) * Time(time.Millisecond)
}

func (d Deadline) Passed(now Time) bool { return d != 0 && now.Millis() > int64(d) }

// NextSecond is the first whole second after u.
func (u Uptime) NextSecond() int64 { return int64(time.Duration(u)/time.Second) + 1 }

func Seconds(n int64) Uptime { return Uptime(n) * Uptime(time.Second) }
