package sequencer

import (
	"time"

	"holdout/internal/voting"
	"holdout/internal/wire"
)

// If the last log is lost in a crash, a forced recovery goes on from the stores' redo logs, and loses the writes that those lack.
//
// Invariant: no command runs while a write that the best of the voters' redo logs lack is as old as wire.MaxUnlogged.
// So the writes that such a recovery loses were all made within that time, however slow the stores' disks are.
// That holds for every store but those that are passed over: see copies.Table.PassedOver.

// writeAges tells how many writes are as old as wire.MaxUnlogged. It goes by the leader's timers, since the log's time may stand still.
type writeAges struct {
	inherited uint64
	old       uint64 // it begins with all that are inherited
	young     []writeCount
}

type writeCount struct {
	writes uint64
	at     voting.Time
}

// add takes the count of writes of an entry that has just been proposed.
func (w *writeAges) add(writes uint64, now voting.Time) {
	if n := len(w.young); n == 0 && writes > w.old || n > 0 && writes > w.young[n-1].writes {
		w.young = append(w.young, writeCount{writes, now})
	}
}

func (w *writeAges) advance(now voting.Time) {
	for len(w.young) > 0 && now-w.young[0].at >= wire.MaxUnlogged {
		w.old, w.young = w.young[0].writes, w.young[1:]
	}
}

// redoLogsLag reports whether commands must wait for the stores' disks. Only the log's time tells the age of inherited writes.
func (s *Sequencer) redoLogsLag() bool {
	logged, ages := s.now.Routes.Logged, &s.writeAges
	if logged == (wire.Logged{}) || logged.Writes >= ages.old {
		return false
	}
	return ages.old > ages.inherited || time.Duration(s.executor.Time()-logged.Time) >= wire.MaxUnlogged
}
