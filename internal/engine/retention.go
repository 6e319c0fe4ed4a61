package engine

import (
	"time"
)

// The record of a settled id holds the Uptime at which it settled, and each position of the log has a horizon.
// An id is forgotten once the horizon has reached it. So a change of the retention applies to all ids at once.
//
// Invariant: the horizon never goes back. Stores drop forgotten ids whenever they like, so an id that came back would
// be known at some sites and not at others. When the retention rises, the horizon stands still until it is far enough behind.
//
// Before format.Third a record held the end of its retention instead, and the horizon was the Uptime itself.
// Such a record does not tell when it settled, so it counts as having settled at that end, which is never too early.

// longestRetention is as good as for ever, and keeps an Uptime from overflowing.
const longestRetention = 100 * 365 * 24 * time.Hour

// Retention is how long ids are kept under a setting of id_retention. Streams and
// commands must end within it, and in less than 2 s they could get nothing done.
func Retention(setting time.Duration) time.Duration {
	return min(max(setting, 2*time.Second), longestRetention)
}

// Horizon is the Uptime up to which settled ids are forgotten.
func (t Times) Horizon() Uptime { return t.Uptime - Uptime(t.IDWindow) }

// IDsKeptFor is an age below which no id has been forgotten. After a raise it is less than the retention, until that has passed.
func (t Times) IDsKeptFor() time.Duration {
	if t.Horizon() == 0 {
		return t.IDRetention
	}
	return t.IDWindow
}

// RaiseRetention makes the retention at least that of a setting.
func (x *Executor) RaiseRetention(setting time.Duration) {
	x.retention = max(x.retention, Retention(setting))
}

// LowerRetention makes the retention at most that of a setting, but never less
// than the executor's own. Ids that are older than that are forgotten at once, and for good.
func (x *Executor) LowerRetention(setting time.Duration) {
	x.retention = min(x.retention, max(Retention(setting), x.ownRetention))
	x.AddUptime(0)
}

// AddUptime counts a further stretch in which the cluster was writable.
func (x *Executor) AddUptime(d time.Duration) {
	x.uptime += Uptime(max(d, 0))
	x.horizon = max(x.horizon, x.uptime-Uptime(x.retention))
}

// forgetAt is the horizon, in whole seconds, at which an id that settles now is forgotten.
func (m *machine) forgetAt() int64 {
	return int64(time.Duration(m.uptime)/time.Second) + 1
}
