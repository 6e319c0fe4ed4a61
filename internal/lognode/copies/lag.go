package copies

import (
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// progress tells a store that is slow from one that has stopped, or is catching up after a restart.
// Slowing the writes helps only the first, and the faults of the others should cost clients nothing.
// A silence is no restart: a store that is short of cores is silent now and then, and would never get level again.
type progress struct {
	advancedAt voting.Time
	wasLevel   bool // it has been level with the furthest since it started
}

// noteProgress is called before a report replaces the last.
func (s *store) noteProgress(now voting.Time, r wire.Report) {
	if r.Start != s.report.Start {
		s.wasLevel = false
	}
	if r.Applied.Index > s.report.Applied.Index {
		s.advancedAt = now
	}
}

// noteLevel is called many times a second.
func (t *Table) noteLevel() {
	furthest := t.Furthest().Time
	for _, s := range t.all {
		s.wasLevel = s.wasLevel || s.report.Time+switchMargin >= furthest
	}
}

// hopelessLag is where a site has lost its vote, if it can be spared. One that cannot must not slow the others for ever.
const hopelessLag = 15 * time.Second

// Slowest is how far the slowest working store of some sites has come, and how far in log time that is behind the furthest.
func (t *Table) Slowest(now voting.Time, counts func(site string) bool) (applied logpos.Index, lag time.Duration) {
	furthest := t.Furthest()
	applied = furthest.Applied.Index
	for _, s := range t.all {
		behind := time.Duration(furthest.Time - s.report.Time)
		if s.report.Applied.Index < applied && behind < hopelessLag && s.wasLevel && s.serving(now) && now-s.advancedAt < remoteSilence && counts(s.name.Place()) {
			applied, lag = s.report.Applied.Index, behind
		}
	}
	return applied, lag
}
