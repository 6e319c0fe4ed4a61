package transfer

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/store/storeconf"
)

// When several sites need copies, a source supplies one at a time. They would otherwise share its link and finish
// together, and the cluster would have a single copy until then. The first to finish is a source for the rest.
//
// A site is whole only when all its stores are, so all sources of one site must choose the same site. They tell each
// other what they know of the sites that are asking (see standings.go), and each applies the same rule to the sum.
// A wrong choice only costs time. Among the sites that are asking a source, the rule keeps:
//
//  1. those that no other site is supplying, if there are any;
//  2. of these, those that keep what they are sent, and do not ask for the same partition again and again;
//  3. of these, those that have not lately been far slower than the rest, so that a thin link holds up nobody;
//  4. of these, those that have about the least work left;
//  5. of these, the first by name.
//
// journal/regrowth.md and journal/bug-sources-choose-different-sites.md have the alternatives and the measurements.

const (
	// wholeWork is the work for a partition that must be copied. An inherited one counts as 1.
	wholeWork = 16
	// A site is far slower than another if it takes so many times as long.
	farSlower = 3
	// untriedBytesPerSecond is assumed of a site that has not had a turn yet.
	untriedBytesPerSecond = 96 << 20
	// A site's speed is not held against it if it will be done within so many trials.
	trialsToFinish = 10
	// A site's measurements are halved whenever they span so many trials, so that a quick start does not excuse a later stall.
	trialsRemembered = 20
	// A source that gives way is about so many times slower. A thin link still shows, though later.
	slowerWhenExcused = 8
	// A site is failing once one of its stores has been sent the whole of one partition so many times.
	sendsOfAFailure = 3
)

// A need is what a store tells a source of its whole copy, with each request.
type need struct {
	work     uint64 // that is left, among the partitions that the source offers. Zero asks for no turn.
	supplied bool   // another site is sending to it
}

// turns is safe for concurrent use.
type turns struct {
	tuning storeconf.Tuning

	mu     sync.Mutex
	claims map[string]*claim // by site
	told   map[cluster.Process]toldStandings
	holder string
	asOf   time.Duration // the time up to which the holder has been charged

	excusedUntil time.Duration // see excuse
}

func newTurns(tuning storeconf.Tuning) *turns {
	return &turns{tuning: tuning, claims: map[string]*claim{}, told: map[cluster.Process]toldStandings{}}
}

// A claim is what a source knows of one site that wants its data.
type claim struct {
	needs   map[cluster.Process]heardNeed
	sending int           // requests that are being answered
	seenAt  time.Duration // of the last request or chunk

	// While it has had the turn:
	held       time.Duration
	bytes      uint64 // read for it, whether or not they had to be sent
	partitions uint64
	sends      map[delivery]int
	failing    bool
}

// A delivery is one partition, sent to one store.
type delivery struct {
	store     cluster.Process
	partition cluster.Partition
}

type heardNeed struct {
	need
	at time.Duration
}

// trial is how long a site must have had the turn for its speed to be known.
func (t *turns) trial() time.Duration { return t.tuning.CopyRound / 5 }

// ask notes a request, and returns the site whose turn it is. If that is the asker's, end must be called later.
func (t *turns) ask(now time.Duration, store cluster.Process, n need) (holder string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.age(now)
	c := t.claims[store.Place()]
	if c == nil {
		c = &claim{needs: map[cluster.Process]heardNeed{}, sends: map[delivery]int{}}
		t.claims[store.Place()] = c
	}
	c.needs[store], c.seenAt = heardNeed{n, now}, now
	if t.holder = t.choose(now); t.holder == store.Place() {
		c.sending++
	}
	return t.holder
}

// advance notes a chunk of a request that is being answered, and returns the site whose turn it is now.
func (t *turns) advance(now time.Duration, store cluster.Process, n need, bytes int) (holder string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.age(now)
	c := t.claims[store.Place()]
	if latest, ok := c.needs[store]; ok {
		n = latest.need
	}
	c.needs[store], c.seenAt, c.bytes = heardNeed{n, now}, now, c.bytes+uint64(bytes)
	t.holder = t.choose(now)
	return t.holder
}

func (t *turns) end(store cluster.Process, p cluster.Partition, finishedPartition bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.claims[store.Place()]
	if c.sending--; finishedPartition {
		c.partitions++
		c.sends[delivery{store, p}]++
		c.failing = c.failing || c.sends[delivery{store, p}] >= sendsOfAFailure
	}
}

// excuse says that the source itself is slow just now. The holder is then charged for only a part of the time. Otherwise
// the turn would go round all the sites that have yet to be tried, and the first copy would end that much later.
func (t *turns) excuse(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.age(now)
	t.excusedUntil = now + t.trial()
}

// timeout is how long a site may be silent and keep its place. One that waits asks again after each CopyRetry.
func (t *turns) timeout(c *claim) time.Duration {
	if c.sending > 0 {
		return t.tuning.CopyStall
	}
	return 3 * t.tuning.CopyRetry
}

func (t *turns) age(now time.Duration) {
	if c := t.claims[t.holder]; c != nil {
		elapsed := max(0, now-t.asOf)
		if now <= t.excusedUntil {
			elapsed /= slowerWhenExcused
		}
		if c.held += elapsed; c.held > trialsRemembered*t.trial() {
			c.held, c.bytes, c.partitions = c.held/2, c.bytes/2, c.partitions/2
		}
	}
	t.asOf = max(t.asOf, now)
	maps.DeleteFunc(t.told, func(_ cluster.Process, s toldStandings) bool { return now-s.at > t.tuning.CopyStall })
	for site, c := range t.claims {
		maps.DeleteFunc(c.needs, func(_ cluster.Process, n heardNeed) bool { return now-n.at > t.tuning.CopyStall })
		if c.sending == 0 && now-c.seenAt > t.tuning.CopyRound {
			delete(t.claims, site)
		}
	}
}

// standings is what this source knows of the sites that are asking it.
func (t *turns) standings(now time.Duration) standings {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.age(now)
	return t.ownStandings(now)
}

func (t *turns) isContested() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.claims) > 1
}

// hear notes the standings at another source of the same site.
func (t *turns) hear(now time.Duration, source cluster.Process, theirs standings) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.told[source] = toldStandings{theirs, now}
}

func (t *turns) ownStandings(now time.Duration) standings {
	own := standings{}
	for site, c := range t.claims {
		if now-c.seenAt <= t.timeout(c) {
			own[site] = standing{work: c.work(), supplied: c.isSupplied(), failing: c.failing}
		}
	}
	var fastest float64
	for site := range own.keeping(standing.lacksSupply, standing.keepsData) {
		fastest = max(fastest, t.bytesPerSecond(t.claims[site]))
	}
	for site, s := range own {
		c := t.claims[site]
		nearlyDone := c.held.Seconds()*float64(s.work) <= trialsToFinish*t.trial().Seconds()*float64(c.partitions*wholeWork)
		s.slow = c.held >= t.trial() && !nearlyDone && farSlower*t.bytesPerSecond(c) < fastest
		own[site] = s
	}
	return own
}

// choose is called just after a site has been seen, so there is one to choose.
func (t *turns) choose(now time.Duration) string {
	sum := t.ownStandings(now)
	for _, other := range t.told {
		sum.add(other.standings)
	}
	sum = sum.keeping(standing.lacksSupply, standing.keepsData, standing.keepsUp)
	least := uint64(math.MaxUint64)
	for _, s := range sum {
		least = min(least, s.work)
	}
	return slices.Min(slices.Collect(maps.Keys(sum.keeping(func(s standing) bool { return s.work-least <= least/8 }))))
}

func (t *turns) bytesPerSecond(c *claim) float64 {
	if c.held < t.trial() {
		return untriedBytesPerSecond
	}
	return float64(c.bytes) / c.held.Seconds()
}

func (c *claim) work() (sum uint64) {
	for _, n := range c.needs {
		sum += n.work
	}
	return sum
}

func (c *claim) isSupplied() bool {
	for _, n := range c.needs {
		if !n.supplied {
			return false
		}
	}
	return true
}

// A turnError is the refusal of a source that is supplying another site, whose name it is. It is no failure.
type turnError string

const turnErrorPrefix = "it is first supplying "

func (site turnError) Error() string { return turnErrorPrefix + string(site) }
