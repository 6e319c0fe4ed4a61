package votingsim

import (
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

const (
	// rebuildTime is how long stores take to copy from a peer.
	rebuildTime = time.Second
	// flushEvery is how many entries stores apply between flushes.
	flushEvery = 8
)

// stores models a site's copy of the data by how far it has got. What it holds
// at an index is what the judge saw committed up to there.
type stores struct {
	applied   logpos.Index
	dead      bool // one of them is down, which leaves a hole in the copy
	stalled   bool // they answer, but apply nothing
	cold      bool // their caches are empty
	cramped   bool // the log has no room to grow for them
	short     bool // they are short of space for some partition
	rebuiltAt time.Duration
	trailBy   time.Duration // how long after its release they apply an entry
	backlog   []dueEntry
}

type dueEntry struct {
	index logpos.Index
	at    time.Duration
}

// due takes the released index, and gives the one that they may apply now.
func (st *stores) due(released logpos.Index, now time.Duration) (index logpos.Index) {
	if st.trailBy == 0 {
		st.backlog = nil
		return released
	}
	st.backlog = append(st.backlog, dueEntry{released, now + st.trailBy})
	for ; st.backlog[0].at <= now; st.backlog = st.backlog[1:] {
		index = st.backlog[0].index
	}
	return index
}

// advanceStores applies what is released, or copies from a peer if the log no
// longer reaches back far enough.
func (s *site) advanceStores() protocol.Copy {
	st := &s.stores
	switch {
	case st.dead || st.stalled:
	case st.applied < s.disk.base.Index:
		s.rebuildStores()
	default:
		st.applied = max(st.applied, st.due(s.released.Index, s.w.now))
		if st.applied >= s.disk.stored+flushEvery {
			s.disk.stored = st.applied
		}
	}
	return protocol.Copy{
		Whole: !st.dead && s.disk.whole(), Cold: st.cold, Applied: st.applied,
		Dependent: !s.disk.whole(), LogFull: s.logFull(),
	}
}

// logFull reports whether the log holds more than it has room for, because the stores need it.
func (s *site) logFull() bool {
	keep := s.w.keepEntries
	return s.stores.cramped && keep > 0 && s.disk.whole() && s.disk.Last().Index > s.disk.stored+2*keep
}

func (s *site) rebuildStores() {
	st, source := &s.stores, s.storeSource()
	switch {
	case source == nil:
		st.rebuiltAt = 0
	case st.rebuiltAt == 0:
		st.rebuiltAt = s.w.now + rebuildTime
	case s.w.now >= st.rebuiltAt:
		st.applied, st.rebuiltAt = source.stores.applied, 0
		s.disk.stored = st.applied
		s.w.tracef("  %v's stores have copied %v's, at %d", s.host, source, st.applied)
	}
}

// storeSource finds a peer whose copy this site's log can carry on from.
func (s *site) storeSource() *host {
	for id := range allSites.All() {
		peer := s.w.hosts[id]
		serving := peer.site != nil && !peer.paused && !peer.stores.dead
		if serving && peer.stores.applied >= s.disk.base.Index && s.w.net.joins(s.id, id) {
			return peer
		}
	}
	return nil
}
