package session

import (
	"math"
	"sync"
	"time"

	"holdout/internal/engine"
)

// Nobody keeps a count of the keys: it would make every SET read before it writes. But a scan visits
// keys in the order of their hashes, so its first pages are a fair sample, and its cursor tells of what part.

const (
	// A sample ends once it has passed one of these, so up to them the count is exact. Only living keys
	// count: among many deleted ones, any other bound would leave too few to estimate from.
	SampleKeys  = 10_000 // which gives the number to about 1%
	sampleBytes = 32 << 20
	// quietPages end a sample for INFO all the same, which clients ask for as they connect.
	quietPages = 32
	// sampleLife is for how long INFO goes by the last sample.
	sampleLife = 10 * time.Second
)

// keyCount is how many keys there are, and how many of them expire.
type keyCount struct{ keys, expiring int64 }

// keyCounts is a gateway's latest keyCount.
type keyCounts struct {
	mutex   sync.Mutex
	latest  keyCount
	staleAt time.Duration
}

// dbsize answers DBSIZE.
func (s *session) dbsize([][]byte) {
	if count, ok := s.countKeys(false); ok {
		s.reply(engine.Integer(count.keys))
	}
}

// countKeys reports false if it fails, and unless it is quiet the client has then been told why.
func (s *session) countKeys(quiet bool) (count keyCount, ok bool) {
	var from uint64
	for pages, dead, bytes := 0, 0, 0; pages == 0 || from != 0 && count.keys <= SampleKeys && bytes <= sampleBytes && !(quiet && pages == quietPages); pages++ {
		page := s.fetchPage(from, engine.Scan{Count: min(SampleKeys+1-int(count.keys)+dead, SampleKeys)}, quiet)
		if page == nil {
			return count, false
		}
		keys, expiring, valueBytes := engine.CountKeys(page.Keys, page.Values, page.Time)
		count, from = keyCount{count.keys + keys, count.expiring + expiring}, page.Next
		dead, bytes = dead+len(page.Keys)-int(keys), bytes+valueBytes
	}
	if from != 0 {
		scale := math.MaxUint64 / float64(from)
		count = keyCount{int64(float64(count.keys) * scale), int64(float64(count.expiring) * scale)}
	}
	counts := &s.service.keyCounts
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	counts.latest = count
	return count, true
}

// recentKeyCount may take a sample first, but only for one of the gateway's clients in each sampleLife.
func (s *session) recentKeyCount(maySample bool) keyCount {
	counts, now := &s.service.keyCounts, s.service.Config.Clock.Monotonic()
	counts.mutex.Lock()
	count, sample := counts.latest, maySample && now >= counts.staleAt
	if sample {
		counts.staleAt = now + sampleLife
	}
	counts.mutex.Unlock()
	if sample {
		if fresh, ok := s.countKeys(true); ok {
			return fresh
		}
	}
	return count
}
