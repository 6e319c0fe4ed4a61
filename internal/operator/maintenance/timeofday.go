package maintenance

import (
	"time"

	"holdout/internal/format"
	"holdout/internal/storage/backupfile"
	"holdout/internal/voting/protocol"
)

// cutoff is the time of day after which clients must send their writes again, if a recovery keeps all up to a tally.
//
// A time that is too early only has them repeat some writes, but one that is too late hides a loss. The clocks may
// have been set back since the tally, so this takes the lowest skew that a survivor has seen from then on.
// This machine's clock bounds the skew too, since nothing that a survivor has seen is in the future.
func (r *Recovery) cutoff(kept protocol.Tally) string {
	kept = r.withSkew(kept)
	latest := kept.Time
	for _, t := range r.traces(r.founder) {
		if t.Time >= kept.Time {
			kept.Skew, latest = min(kept.Skew, r.withSkew(t.Tally).Skew), max(latest, t.Time)
		}
	}
	kept.Skew = min(kept.Skew, time.Now().UnixNano()-int64(latest))
	return timeOfDay(kept)
}

// withSkew gives a tally the skew of the furthest store, where it may lack its own.
// Before format.Third a witness knows none, and a log may be of release 1.1.0, which tells none.
func (s *survivors) withSkew(t protocol.Tally) protocol.Tally {
	if t.Skew != 0 || s.layout.Format >= format.Third {
		return t
	}
	var furthest backupfile.Moment
	for _, remains := range s.stores {
		if remains.At.Time > furthest.Time {
			furthest = remains.At
		}
	}
	t.Skew = int64(furthest.Skew)
	return t
}

func timeOfDay(t protocol.Tally) string {
	if t.Time == 0 {
		return "the cluster's creation"
	}
	return formatTime(time.Unix(0, int64(t.Time)+t.Skew))
}

func formatTime(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05.0 MST") }
