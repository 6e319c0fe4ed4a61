package gateway

import (
	"maps"
	"time"

	"holdout/internal/cluster"
)

const (
	// Waits over longWait make one spell until there has been none for spellGap.
	longWait = time.Second
	spellGap = 10 * time.Second
	// longSpell is a little less than the spell for which a leader resigns.
	longSpell = 4 * time.Second
	// blameMemory is how long a site that was tried in vain counts.
	blameMemory = time.Minute
)

// blame decides whether to hold a wait against the leader, which resigns if most
// gateways do. A gateway that two sites in a row have served no better takes its own
// links to be the cause. Otherwise it would depose leader after leader, and each
// election costs the gateways that are well.
type blame struct {
	leader      cluster.Process
	began, last time.Duration                     // of the spell under that leader
	tried       map[cluster.Process]time.Duration // when each lost the lead after a long spell
}

// of gives the wait to report to the leader.
func (b *blame) of(leader cluster.Process, wait, now time.Duration) time.Duration {
	if wait <= longWait {
		return wait
	}
	switch {
	case b.tried == nil || now-b.last > spellGap:
		b.tried, b.began = map[cluster.Process]time.Duration{}, now-wait
	case leader != b.leader:
		if b.last-b.began >= longSpell {
			b.tried[b.leader] = now
		}
		b.began = now - wait
	}
	b.leader, b.last = leader, now
	maps.DeleteFunc(b.tried, func(_ cluster.Process, at time.Duration) bool { return now-at > blameMemory })
	if len(b.tried) >= 2 {
		return 0
	}
	return wait
}
