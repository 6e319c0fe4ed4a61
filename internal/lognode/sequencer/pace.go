package sequencer

import (
	"time"

	"holdout/internal/voting"
)

// writePace spaces commands out by the gap that the stores ask for: see copies.Table.WriteGap. Slow disks so get
// a steady flow that they can carry, and never reach the limits at which all commands wait for them.
type writePace struct {
	owed   float64 // writes that have run and whose time has yet to pass; below zero, those that may run at once
	writes uint64  // the executor's count, as of at
	at     voting.Time
}

const (
	// mostSaved lets the ticks alone keep up the rate.
	mostSaved = 2 * TickEvery
	// longestPause follows a batch however large, so that a disk which works at all never looks like an outage.
	longestPause = 400 * time.Millisecond
)

func (p *writePace) advance(writes uint64, now voting.Time, gap time.Duration) {
	if gap <= 0 {
		*p = writePace{writes: writes, at: now}
		return
	}
	within := func(d time.Duration) float64 { return float64(d) / float64(gap) }
	owed := min(p.owed+float64(writes-p.writes), within(longestPause)) - within(now-p.at)
	*p = writePace{max(owed, -within(mostSaved)), writes, now}
}

// outrunsStores reports whether commands must wait for their time.
func (s *Sequencer) outrunsStores() bool {
	return s.now.Routes.WriteGap > 0 && s.pace.owed+float64(s.executor.Writes()-s.pace.writes) > 0
}
