package former

import (
	"time"

	"holdout/internal/engine/logclock"
	"holdout/internal/format"
	"holdout/internal/posting/stored"
)

// The record of a settled id holds the Uptime at which it settled, and each position of the log has a horizon.
// An id is forgotten once the horizon has reached it. So a change of the retention applies to all ids at once.
//
// Invariant: the horizon never goes back. Stores drop forgotten ids whenever they like, so an id that came back would
// be known at some sites and not at others. When the retention rises, the horizon stands still until it is far enough behind.
//
// Postings lapse by a second horizon, under the same rules. It is never ahead of that of the ids, and is the same before format.Fifth.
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

// RaiseRetention makes the retention at least that of a setting.
func (x *Executor) RaiseRetention(setting time.Duration) {
	x.retention = max(x.retention, Retention(setting))
}

// LowerRetention makes the retention at most that of a setting, but never less
// than the executor's own. Ids that are older than that are forgotten at once, and for good.
// Before format.Fifth postings would go with them, so there it is never less than the setting for those either.
func (x *Executor) LowerRetention(setting, forPostings time.Duration) {
	if x.format < format.Fifth {
		setting = max(setting, forPostings)
	}
	x.retention = min(x.retention, max(Retention(setting), x.ownRetention))
	x.AddUptime(0)
}

// RaisePostingRetention keeps postings for at least as long as a setting says. The stores of an earlier format would drop them anyway.
func (x *Executor) RaisePostingRetention(setting time.Duration) {
	if x.format >= format.Fifth {
		x.postingRetention = max(x.postingRetention, min(setting, longestRetention))
	}
}

// LowerPostingRetention keeps postings for at most as long as a setting says, but always for as long as ids. Older ones lapse at once, and for good.
func (x *Executor) LowerPostingRetention(setting time.Duration) {
	x.postingRetention = min(x.postingRetention, setting)
	x.AddUptime(0)
}

// AddUptime counts a further stretch in which the cluster was writable.
func (x *Executor) AddUptime(d time.Duration) {
	x.uptime += Uptime(max(d, 0))
	x.horizon = max(x.horizon, x.uptime-Uptime(x.retention))
	x.postingHorizon = max(x.postingHorizon, x.uptime-Uptime(x.retentionOf(true)))
}

// forgetAt is the horizon, in whole seconds, at which an id that settles now is forgotten.
func (m *machine) forgetAt() int64 { return m.uptime.NextSecond() }

// A record of sums must last as long as anything by which a refund can come to it: ids, or postings.
// When postings lapse is not known until their entry is sealed. Meanwhile such a record has the ForgetAt unsealed, which a sweep replaces.
const unsealed = 0

// sealedLapse is a horizon, in whole seconds, by which the postings of all sealed entries have lapsed.
func (m *machine) sealedLapse() int64 {
	return int64(stored.LapsesAt(time.Duration(m.uptime)) / time.Second)
}

func (m *machine) retentionOf(postings bool) time.Duration {
	if postings {
		return max(m.retention, m.postingRetention)
	}
	return m.retention
}

func (m *machine) horizonOf(postings bool) Uptime {
	if postings {
		return m.postingHorizon
	}
	return m.horizon
}

// hasPassed reports whether the horizon of ids, or that of postings, has reached a record's ForgetAt.
func (m *machine) hasPassed(forgetAt int64, postings bool) bool {
	return forgetAt != unsealed && logclock.Seconds(forgetAt) <= m.horizonOf(postings)
}

// whenPassed is the time at which it will have, unless an outage or another retention changes that. It goes by the uptime,
// since the horizon stands still in a young cluster and after a longer retention. Earlier formats go by the horizon, and so come too soon.
func (m *machine) whenPassed(forgetAt int64, postings bool) Time {
	wait := time.Duration(logclock.Seconds(forgetAt) - m.horizonOf(postings))
	if wait > 0 && m.format >= format.Sixth {
		wait = time.Duration(logclock.Seconds(forgetAt)-m.uptime) + m.retentionOf(postings)
	}
	return m.now.Add(max(wait, 0) + time.Second)
}
