package feed

import (
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// A store keeps its newest entries from its redo log for up to two seconds after they reach it. Writes stop once the redo log lacks
// an entry that is nearly wire.CrashLossBound old. A store that was down or paused gets its entries late, so it must be told their age.

const (
	// overdueAfter is as long as a punctual store would wait by itself.
	overdueAfter = wire.CrashLossBound - time.Second
	// releaseGrain is how closely the times of releases are known.
	releaseGrain = 100 * time.Millisecond
)

// releaseTimes has the last release that is overdue, and some since. The zero value is ready.
type releaseTimes []release

type release struct {
	index logpos.Index
	at    voting.Time
}

// overdue notes how far the log is released, and gives an index that was released at least overdueAfter ago, or zero.
func (times *releaseTimes) overdue(now voting.Time, released logpos.Index) logpos.Index {
	r := *times
	if len(r) == 0 || now-r[len(r)-1].at >= releaseGrain {
		r = append(r, release{released, now})
	}
	for len(r) > 1 && now-r[1].at >= overdueAfter {
		r = r[1:]
	}
	if *times = r; now-r[0].at < overdueAfter {
		return 0
	}
	return r[0].index
}
