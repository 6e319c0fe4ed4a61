package gateway

import (
	"math"
	"net/netip"
	"time"
)

const (
	// stormCount clients that time out within stormPeriod, at one relay, make a storm of reconnects.
	stormCount, stormPeriod = 100, 100 * time.Millisecond
	// stormMemory is how long a storm counts after the last sign of it.
	stormMemory = time.Second
	// leastPatience is below any timeout that a client across a network can have.
	leastPatience = 50 * time.Millisecond
)

// reconnects notices when clients time out in such numbers that their reconnects are an overload
// by themselves. A new connection costs many times as much as a command, with TLS above all, so
// a gateway that spends its cores on them stays too slow for those timeouts after the cause has gone.
//
// It then learns each host's timeout from how long its clients waited, and has their commands
// refused a little sooner, which lets them keep their connections. This is the only refusal
// that an outage can cause. It strikes only connections that such a host has opened
// during the storm, so a patient client that was connected before sees a pause as ever.
type reconnects struct {
	count        int // of timeouts in the period
	period       time.Duration
	began, until time.Duration // the storm
	latest       time.Duration // the patience of the host that timed out last
	patience     map[netip.Addr]time.Duration
}

func (s *reconnects) raging(now time.Duration) bool { return now < s.until }

// note takes in a client that has closed its connection after waiting so long.
func (s *reconnects) note(host netip.Addr, waited, now time.Duration) {
	if waited < leastPatience {
		return
	}
	if now-s.period > stormPeriod {
		if s.count, s.period = 0, now; !s.raging(now) {
			s.began, s.patience = now, map[netip.Addr]time.Duration{}
		}
	}
	if known, ok := s.patience[host]; ok {
		waited = known + (waited-known)/16
	}
	s.patience[host], s.latest = waited, waited
	if s.count++; s.count >= stormCount {
		s.until = now + stormMemory
	}
}

// longestWait leaves time for the refusal to reach the client.
func (s *reconnects) longestWait(host netip.Addr, now time.Duration) time.Duration {
	if !s.raging(now) || s.patience[host] == 0 {
		return math.MaxInt64
	}
	return s.patience[host] * 2 / 3
}

// forestall reports that a queued command should be refused before its client times out. As
// long as that is needed, the storm would still rage without it.
func (s *reconnects) forestall(p *pipeline, age, now time.Duration) bool {
	if p.openedAt < s.began || age <= s.longestWait(p.host, now) {
		return false
	}
	s.until = now + stormMemory
	return true
}

// delayTarget scales a path's usual target down, so that what is admitted is answered before the clients time out.
func (s *reconnects) delayTarget(usual, floor, now time.Duration) time.Duration {
	if !s.raging(now) {
		return usual
	}
	scale := float64(s.latest-floor) / 2 / float64(writeDelayTarget)
	return time.Duration(float64(usual) * min(max(scale, 0.125), 1))
}
