package upstream

import (
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// A site cannot tell how far behind it is, and times of day from two machines cannot be compared. So the gateway
// measures staleness itself. Ten times a second it makes an ordinary read of no keys, called a probe.
//
// Invariant: a probe's position includes every write that was acknowledged before the probe began. A local read is
// answered only at or after the position of a probe that began less than wire.MaxStaleness ago.
//
// Three clocks measure that interval, and any one of them ends it: the gateway's monotonic clock, its timers, and the
// clock of the log that serves the read. The last covers a gateway whose whole machine was frozen.

// longestProbeGap applies while the chosen site is silent. Otherwise each of its offers starts a probe.
const longestProbeGap = 3 * HelloEvery / 2

// probe is one such read. It is the Connection of its own call.
type probe struct {
	local         *LocalReads
	call          Call
	began         time.Duration
	beganByTimers time.Time
	sites         []localSite     // as they were when it began
	at            logpos.Position // zero until it has been answered
	dropped       bool
}

// age is the longer of the two measures that the gateway has.
func (p *probe) age(now time.Duration) time.Duration {
	return max(now-p.began, time.Since(p.beganByTimers))
}

// proves reports whether the probe shows that an index is recent enough.
func (p *probe) proves(index logpos.Index, now time.Duration) bool {
	return p.at.Index != 0 && p.at.Index <= index && p.age(now) < wire.MaxMeasuredAge
}

// clockOf is the last reading of a log's clock that came before the probe began. It is of no use if the log will find it too old.
func (p *probe) clockOf(log cluster.Process, now time.Duration) (reading time.Duration, usable bool) {
	for i := range p.sites {
		if s := &p.sites[i]; s.log == log {
			return s.clock, now-s.heardAt+s.roundTrip < wire.MaxMeasuredAge
		}
	}
	return 0, false
}

// tickProbes forgets the probes that prove nothing any more, and starts one if it is due.
func (l *LocalReads) tickProbes() {
	now := l.router.now()
	l.probes = slices.DeleteFunc(l.probes, func(p *probe) bool {
		p.dropped = p.dropped || p.age(now) >= wire.MaxMeasuredAge
		return p.dropped
	})
	if now < l.probeAt || !l.router.Reads.Serving() || !slices.ContainsFunc(l.sites, func(s localSite) bool { return s.heard(now) }) {
		return
	}
	p := &probe{local: l, call: Call{Command: engine.Constant(engine.OK)}, began: now, beganByTimers: time.Now(), sites: slices.Clone(l.sites)}
	l.probes, l.probeAt = append(l.probes, p), now+longestProbeGap
	l.router.Reads.Add(Handle{Connection: p})
	l.router.shard.Wake()
}

// Complete takes all that the gateway has answered from, which has just come to include the probe's own position.
func (p *probe) Complete(*Handle, *engine.Reply) {
	p.at = p.local.router.Answered()
	p.local.choose()
}

func (p *probe) Call(uint64, uint32) *Call {
	if p.dropped || p.at.Index != 0 {
		return nil
	}
	return &p.call
}

// RetryReads starts a new probe instead, which will be good for longer.
func (p *probe) RetryReads(int) { p.dropped, p.local.probeAt = true, 0 }

func (p *probe) DivertReads()           { p.dropped = true }
func (p *probe) GiveUp(Handle, string)  { p.dropped = true }
func (p *probe) Turns(uint32) *Turns    { return nil }
func (p *probe) Unfinished(*Handle)     {}
func (p *probe) Resolve(*Handle)        {}
func (p *probe) ReadTimeouts() int      { return 0 }
func (p *probe) LastRead() logpos.Index { return 0 }
func (p *probe) Present() bool          { return true }
