package maintenance

import (
	"time"

	"holdout/internal/voting/protocol"
)

// cutoff is the time of day after which clients must send their writes again, if a recovery keeps all up to a tally.
//
// A time that is too early only has them repeat some writes, but one that is too late hides a loss. The clocks may
// have been set back since the tally, so this takes the lowest skew that a survivor has seen from then on.
// This machine's clock bounds the skew too, since nothing that a survivor has seen is in the future.
func (r *Recovery) cutoff(kept protocol.Tally) string {
	latest := kept.Time
	for _, t := range r.traces(r.founder) {
		if t.Time >= kept.Time {
			kept.Skew, latest = min(kept.Skew, t.Skew), max(latest, t.Time)
		}
	}
	kept.Skew = min(kept.Skew, time.Now().UnixNano()-int64(latest))
	return timeOfDay(kept)
}

func timeOfDay(t protocol.Tally) string {
	if t.Time == 0 {
		return "the cluster's creation"
	}
	return formatTime(time.Unix(0, int64(t.Time)+t.Skew))
}

func formatTime(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05.0 MST") }
