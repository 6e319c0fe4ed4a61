package session

import (
	"math"
	"sync"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/gateway/upstream"
	"holdout/internal/wire"
)

// Nobody keeps a count of the keys: it would make every SET read before it writes. But a scan visits
// keys in the order of their hashes, so its first pages are a fair sample, and its cursor tells of what part.

const (
	// A sample ends once it has passed one of these, so up to them the count is exact. Only living keys
	// count: among many deleted ones, any other bound would leave too few to estimate from.
	SampleKeys  = 10_000 // which gives the number to about 1%
	sampleBytes = 32 << 20
	// fewKeys are asked for in a page until so many have been found, since a page is priced by what it may have.
	fewKeys = 1000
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

// sample is what the pages of a count have shown so far.
type sample struct {
	keyCount
	dead, bytes int
	pagesLeft   int
}

// dbsize answers DBSIZE.
func (s *session) dbsize(args [][]byte) {
	s.forwardScan(args, s.scanner().count(0, sample{pagesLeft: math.MaxInt}), 0)
}

// count goes on with a sample, and makes the result the gateway's latest.
func (s scanner) count(from uint64, before sample) *upstream.PageQuery {
	options := paging.Scan{Count: min(SampleKeys+1-int(before.keys)+before.dead, SampleKeys)}
	if int(before.keys)+before.dead < fewKeys {
		options.Count = fewKeys
	}
	q := s.query(from, options, func(page *wire.Fetched) (*upstream.PageQuery, engine.Reply) {
		keys, expiring, valueBytes := paging.CountKeys(page.Keys, page.Values, page.Time)
		count := keyCount{before.keys + keys, before.expiring + expiring}
		if page.Next != 0 {
			seen := sample{count, before.dead + len(page.Keys) - int(keys), before.bytes + valueBytes, before.pagesLeft - 1}
			if seen.keys <= SampleKeys && seen.bytes <= sampleBytes && seen.pagesLeft > 0 {
				return s.count(page.Next, seen), engine.Reply{}
			}
			count = keyCount{estimate(count.keys, page.Next), estimate(count.expiring, page.Next)}
		}
		counts := &s.service.keyCounts
		counts.mutex.Lock()
		defer counts.mutex.Unlock()
		counts.latest = count
		return nil, engine.Integer(count.keys)
	})
	q.Revise = func(l *paging.Listing, c paging.Changes) ([]byte, bool) {
		count, _ := l.KeysAfter(c)
		return s.version.AppendReply(nil, engine.Integer(estimate(int64(count), l.Next))), true
	}
	return q
}

// estimate is the number of all keys, if so many have a hash below next. That is zero for the end.
func estimate(count int64, next uint64) int64 {
	if next == 0 {
		return count
	}
	return int64(float64(count) * (math.MaxUint64 / float64(next)))
}

// recentKeyCount may take a sample first, but only for one of the gateway's clients in each sampleLife.
func (s *session) recentKeyCount(maySample bool) keyCount {
	counts, c := &s.service.keyCounts, s.connection
	if maySample && counts.takeTurn(c.clock.Monotonic()) {
		if first := s.scanner().count(0, sample{pagesLeft: quietPages}); !s.scanner().isDisputed(first) {
			c.stage(scanRequest(first))
			c.await(c.count - 1)
		}
	}
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	return counts.latest
}

// takeTurn reports whether a sample is due. If so, it is the caller's to take.
func (c *keyCounts) takeTurn(now time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	due := now >= c.staleAt
	if due {
		c.staleAt = now + sampleLife
	}
	return due
}
