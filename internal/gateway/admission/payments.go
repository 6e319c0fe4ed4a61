package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// All payments are tracked while they are few. Beyond mostSamples a second, the sample is halved, at most mostHalvings times.
	mostSamples, mostHalvings = 20_000, 4
	// paymentSlots must hold the samples of a whole longestTimeout. A retry lies behind its connection's backlog, so it is
	// read many seconds after its first attempt, however short the client's timeout is. A retry whose first attempt has
	// been overwritten looks like a new payment, and so counts as evidence that its client is patient.
	paymentSlots = 1 << 18
	// LeastTimeout is below any that a client across a network can have.
	LeastTimeout = 50 * time.Millisecond
	// longestTimeout is the default deadline, by which a client has had some reply.
	longestTimeout = 10 * time.Second
	unanswered     = time.Duration(math.MaxInt64)
)

// Sighting is how a payment relates to earlier attempts of it.
type Sighting uint8

const (
	// First is a payment with no recent attempt that could have timed out.
	First Sighting = iota
	// AfterReply is a repeat whose client may have had the reply to the last attempt. Patient clients repeat refused payments too.
	AfterReply
	// BeforeReply is a repeat whose client did not wait for that reply.
	BeforeReply
)

// Payments remembers a sample of recent payments, to notice clients that send one again without waiting
// for its reply. That is the only sign of a timeout from a client that keeps its connections.
//
// A retry may come on any connection, so a gateway has one for all its shards. It is safe for concurrent use.
// It affects only who is refused under overload, so a lost sample or a collision costs no right answer.
type Payments struct {
	halvings atomic.Int32

	mutex     sync.Mutex
	samples   int // since countedAt
	countedAt time.Duration
	slots     [paymentSlots]attempt
}

type attempt struct {
	hash                        uint64
	sentAfter, came, answeredAt time.Duration
	failed                      bool
}

// SampleEvery is how many payments there are at present for each that is tracked.
func (all *Payments) SampleEvery() uint64 { return 1 << all.halvings.Load() }

// Sampled reports whether the payment with this hash is tracked. Going by the hash tracks all attempts of a payment, or none.
func (all *Payments) Sampled(hash uint64) bool { return hash&(all.SampleEvery()-1) == 0 }

func (all *Payments) slot(hash uint64) *attempt { return &all.slots[hash>>mostHalvings%paymentSlots] }

func (all *Payments) adjustSample(now time.Duration) {
	passed := now - all.countedAt
	if all.samples++; passed < samplePeriod {
		return
	}
	if rate, halvings := float64(all.samples)/passed.Seconds(), all.halvings.Load(); rate > mostSamples {
		all.halvings.Store(min(halvings+1, mostHalvings))
	} else if rate < mostSamples/3 {
		all.halvings.Store(max(halvings-1, 0))
	}
	all.samples, all.countedAt = 0, now
}

// See records an attempt, and gives the longest that its client can have waited since the one before. The gap between
// their arrivals would not do, since a backlog arrives faster than it was made. For sentAfter, see [Profile.SentAfter].
func (all *Payments) See(hash uint64, came, sentAfter, now time.Duration) (_ Sighting, waited time.Duration) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	all.adjustSample(now)
	slot := all.slot(hash)
	last := *slot
	*slot = attempt{hash: hash, sentAfter: sentAfter, came: came, answeredAt: unanswered}
	waited = min(max(came-last.sentAfter, last.came-sentAfter), longestTimeout)
	switch gap := (came - last.came).Abs(); { // attempts on different connections may be read in either order
	case last.hash != hash || gap < LeastTimeout || gap > longestTimeout:
		return First, 0
	case came < last.answeredAt, sentAfter < last.answeredAt && !last.failed:
		return BeforeReply, waited
	}
	return AfterReply, waited
}

// Answer records the reply to the attempt that came at the given time. It has failed if its client should try again.
func (all *Payments) Answer(hash uint64, came time.Duration, failed bool, now time.Duration) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if slot := all.slot(hash); slot.hash == hash && slot.came == came {
		slot.answeredAt, slot.failed = now, failed
	}
}
