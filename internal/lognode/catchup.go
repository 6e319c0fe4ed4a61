package lognode

import (
	"cmp"
	"time"

	"holdout/internal/engine"
	"holdout/internal/lognode/feed"
	"holdout/internal/voting/protocol"
)

// A site that was away takes the log at a measured pace. The leader sends more
// only as the site acknowledges, so this also paces the leader's reading and
// sending, and the site's stores. At full speed they crowd out the writes of now.
const (
	// catchUpAge is how old an entry must be to count. A site that far behind is soon voted out.
	catchUpAge = 2 * time.Second
	// It replays the log catchUpFactor times as fast as that was written, or at
	// catchUpBytesPerSecond if that is faster. So it gains on any load, and a wrong clock cannot make it fall behind.
	catchUpFactor         = 4
	catchUpBytesPerSecond = 64 << 20
	catchUpStepBytes      = 1 << 20
	// maxCatchUpRest bounds the pause after one huge entry, which a vote may be waiting behind.
	maxCatchUpRest = 50 * time.Millisecond
)

// catchUpStep counts the waiting writes that should share the next sync, and
// gives the least time to spend on them. Usually that is all of them, and none.
func catchUpStep(waiting []protocol.Write, now engine.Time) (n int, pace time.Duration) {
	var first, last engine.Time
	for bytes := 0; n < len(waiting); n++ {
		for _, e := range waiting[n].Entries {
			if at := feed.TimeOf(e); at != 0 {
				first, last = cmp.Or(first, at), at
			}
		}
		if last == 0 {
			continue
		}
		if time.Duration(now-last) < catchUpAge {
			break
		}
		if bytes += weigh(waiting[n]); bytes >= catchUpStepBytes {
			byRate := time.Duration(bytes) * time.Second / catchUpBytesPerSecond
			return n + 1, min(time.Duration(last-first)/catchUpFactor, byRate, maxCatchUpRest)
		}
	}
	return len(waiting), 0
}
