package voting

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Config describes the cluster to one of its hosts.
type Config struct {
	Host      Host
	Sites     HostSet
	Witnesses HostSet // the entry points, each with an outside witness
	// Retired hosts are voted out for good. One that can still answer should stay
	// among the others until Membership.Gone has it: its vote may be needed for that.
	Retired HostSet
	Names   map[Host]string
	Timing  Timing
	// Seed is the only source of chance. It must differ at every start of a
	// host, because the start's nonce is drawn from it.
	Seed uint64
}

// Timing holds the protocol's durations. All hosts must agree on Promise and
// Drift; the others affect only how soon things happen.
type Timing struct {
	Heartbeat time.Duration // between a leader's heartbeats; probes go half as often
	Promise   time.Duration // how long a heartbeat, or a start, keeps a host from voting
	Drift     time.Duration // the most that two clocks gain or lose on each other within one promise
	Lately    time.Duration // a host that answered within this time is in touch
	Silence   time.Duration // a host that has not answered for this long is dropped
	Stall     time.Duration // replaces Silence and LagBound for sites that hold up writes
	LagBound  time.Duration // a voter has each write within this time, or is dropped
	HoleGrace time.Duration // how long a voter may have a hole in its copy
	Probation time.Duration // unbroken health that earns a seat; doubles with each relapse
	Calm      time.Duration // how long nothing must change before leadership moves for speed
}

// DefaultTiming suits round trips of up to about 300 ms.
func DefaultTiming() Timing {
	return Timing{
		Heartbeat: 100 * time.Millisecond,
		Promise:   1200 * time.Millisecond,
		Drift:     500 * time.Millisecond,
		Lately:    500 * time.Millisecond,
		Silence:   1500 * time.Millisecond,
		Stall:     1200 * time.Millisecond,
		LagBound:  5 * time.Second,
		HoleGrace: 10 * time.Second,
		Probation: 5 * time.Second,
		Calm:      5 * time.Second,
	}
}

// TickEvery is how often Node.Tick should be called.
const TickEvery = 20 * time.Millisecond

// leaseMargin keeps the lease safe when the drift is exactly at its bound.
const leaseMargin = 100 * time.Millisecond

// Lease is how long a leader trusts a promise, counted from when it asked for it.
func (t Timing) Lease() time.Duration { return t.Promise - t.Drift - leaseMargin }

// Validate reports timing under which no leader could keep a lease.
func (t Timing) Validate() error {
	if min(t.Heartbeat, t.Lately, t.Silence, t.Stall, t.LagBound, t.HoleGrace, t.Probation, t.Calm) <= 0 || t.Drift < 0 {
		return errors.New("every duration must be positive")
	}
	if t.Lease() < 3*t.Heartbeat {
		return fmt.Errorf("a promise of %v less a drift of %v leaves a lease of %v, under three heartbeats: lengthen the promise",
			t.Promise, t.Drift, t.Lease())
	}
	return nil
}

func (c *Config) name(h Host) string {
	if name, ok := c.Names[h]; ok {
		return name
	}
	return fmt.Sprintf("host %d", h)
}

func (c *Config) names(s HostSet) string {
	if s == 0 {
		return "nobody"
	}
	var names []string
	for h := range s.All() {
		names = append(names, c.name(h))
	}
	return strings.Join(names, ", ")
}

// seconds words a duration for a reason: "1.5 s".
func seconds(d time.Duration) string { return fmt.Sprintf("%.1f s", d.Seconds()) }
