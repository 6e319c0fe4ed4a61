package db

import "sync/atomic"

// A restart replays the log from the last flush. While three sites vote, others answer meanwhile, and flushes are rare because that
// saves bytes. With fewer, clients may have to wait for the replay, so its length is bounded by work as well as by time.
// See journal/restart-at-the-last-site.md.
type replayBound struct {
	short atomic.Bool
	work  atomic.Int64 // that has left the buffer since the last flush began, in the units of Tuning.ReplayWork
}

// replayIsLong reports whether a flush is due for the sake of the next restart. That yields to a disk which is
// behind with its flushes or merges, since more runs would slow clients now, for a restart that may never come.
func (d *DB) replayIsLong() bool {
	return d.replay.short.Load() && d.replay.work.Load() >= d.Tuning.ReplayWork &&
		d.flushing.Load() <= uint64(d.FlushedIndex()) && !d.mergesAreBehind() && d.CompactionDebt() == 0
}
