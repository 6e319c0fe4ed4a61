package gateway

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"
	"time"
)

const (
	// quantum is the least that a connection is granted in its turn, so that it gets a few small commands at a time.
	quantum = 1 << 10
	// sizeClasses of claims begin at a quantum, and each is for four times the cost of the one before.
	sizeClasses = 10
	// longestBurst bounds what a budget saves up, in time at its present rate.
	longestBurst = 40 * time.Millisecond
)

// rates are those of a budget, in bytes of cost a second, but for burst.
type rates struct {
	least, usual, most float64 // usual is where it rests while it is hardly used
	ample              float64 // beside other clients, it passes this only slowly
	// uncrowded replaces least while pipelines are all the load. It is not divided among relays, since a
	// few pipelines fall unevenly on them, and one with most of the load could never drain a failover's backlog.
	uncrowded float64
	burst     float64       // what it saves up while nobody waits
	tolerance time.Duration // the delay of light work at which it slows down
}

// budget meters one kind of work into the cluster, and shares it out when more is wanted.
//
// Commands are paid for before they leave. Each host that is waiting gets an equal part of the rate,
// however many connections it has. Within a host, so does each size of claim, and claims of about the same
// size take turns by connection. So a command never waits behind another host's, nor behind a much larger one.
// Commands that are alone on their connection have classes of their own, apart from the pipelines.
type budget struct {
	*rates
	rate    float64
	harmful float64 // the rate that it fell to when it last delayed light work, or zero
	crowd   float64 // what the crowd would cost it a second, smoothed
	delayed bool    // at the last adjustment
	tokens  float64
	filled  time.Duration // when tokens were last added
	lines   []*line
	lineOf  map[netip.Addr]*line
	claims  int // in all lines

	// Since the last adjustment:
	limited bool    // a claim has had to wait
	blocked bool    // one that was paid for has had to wait for its turn
	spent   float64 // on claims
	unpaid  float64 // what its kind would have cost on connections that never pipeline
}

// line is one host's claims.
type line struct {
	host    netip.Addr
	classes [2 * sizeClasses]sizeClass
	waiting uint32 // a bit for each class that has any
}

type sizeClass struct {
	claims queue[claim]
	saved  float64 // towards the first
}

// claim is a connection's place in line. It is for a debt, which may have a time limit, or else lapses with the ticket of its request.
type claim struct {
	ticket
	bytes  int
	ofDebt bool
	until  time.Duration // zero for none
}

func (c claim) lapsed() bool {
	if c.ofDebt {
		return c.until != 0 && c.until <= c.pipeline.relay.now
	}
	return c.request() == nil
}

// take reports whether a claim has been granted. If not, it will be, and its connection is then advanced.
func (b *budget) take(c claim, now time.Duration) bool {
	if b.spent += float64(c.bytes); b.claims == 0 {
		if b.fill(now); b.tokens >= float64(c.bytes) && c.takeTurn() {
			if b.tokens -= float64(c.bytes); !c.ofDebt {
				c.pipeline.credit += c.bytes
			}
			return true
		}
	}
	c.bytes = max(c.bytes, quantum)
	class := min((bits.Len(uint(c.bytes-1)/quantum)+1)/2, sizeClasses-1)
	if c.alone {
		class += sizeClasses
	}
	l := b.lineFor(c.pipeline.host)
	l.classes[class].claims.push(c)
	l.waiting |= 1 << class
	b.claims++
	b.limited = true
	return false
}

// refund takes back what was paid and not used.
func (b *budget) refund(bytes int) { b.tokens += float64(bytes) }

func (b *budget) lineFor(host netip.Addr) *line {
	if b.lineOf == nil {
		b.lineOf = map[netip.Addr]*line{}
	}
	if b.lineOf[host] == nil {
		b.lineOf[host] = &line{host: host}
		b.lines = append(b.lines, b.lineOf[host])
	}
	return b.lineOf[host]
}

func (b *budget) fill(now time.Duration) {
	b.tokens += b.rate * (now - b.filled).Seconds()
	if b.filled = now; b.claims == 0 {
		b.tokens = min(b.tokens, b.burst, b.rate*longestBurst.Seconds())
	}
}

// serve grants what has been saved up. A connection that is granted its claim may make the next at once.
func (b *budget) serve(now time.Duration) {
	if b.claims == 0 {
		return
	}
	for b.fill(now); b.claims > 0 && b.tokens >= 1; {
		part := b.tokens / float64(len(b.lines))
		b.tokens = 0
		for _, l := range b.lines {
			b.serveLine(l, part)
		}
		b.lines = slices.DeleteFunc(b.lines, func(l *line) bool {
			if l.waiting == 0 {
				delete(b.lineOf, l.host)
			}
			return l.waiting == 0
		})
	}
}

func (b *budget) serveLine(l *line, tokens float64) {
	part := tokens / float64(bits.OnesCount32(l.waiting))
	for left := l.waiting; left != 0; left &= left - 1 {
		class := bits.TrailingZeros32(left)
		c := &l.classes[class]
		c.saved += part
		if b.grant(c); c.claims.len() == 0 {
			l.waiting &^= 1 << class
		}
	}
}

func (b *budget) grant(c *sizeClass) {
	for c.claims.len() > 0 {
		first := *c.claims.first()
		lapsed := first.lapsed()
		if !lapsed && c.saved < float64(first.bytes) {
			return
		}
		if !lapsed && !first.takeTurn() {
			c.saved, b.blocked = float64(first.bytes), true
			return
		}
		c.claims.pop()
		if b.claims--; !lapsed {
			c.saved -= float64(first.bytes)
		}
		if !lapsed || first.ofDebt { // a reader waits for either
			first.pipeline.granted(first, b)
		}
	}
	b.tokens, c.saved = b.tokens+min(c.saved, b.burst), 0
	c.claims.shrink()
}

// adjust slows down while light work is being delayed, and speeds up while more is
// wanted and it is not. Whichever link, disk or core the work fills, the delay shows it.
//
// By then others have been delayed, and by much if a buffer hid the excess for a while. So beside
// other clients the rate nears its limit slowly, and remembers where that was, as TCP's window does. An ordinary budget does
// not remember: a cluster is sized for its ample rate, and clients that multiplex must get that back soon after a stall.
func (b *budget) adjust(delay time.Duration, beside company) {
	const backOff, quickly, slowly, smoothing = 0.7, 1.1, 1.005, 0.1
	b.crowd += (b.unpaid/adjustEvery.Seconds() - b.crowd) * smoothing
	least, tolerance := b.terms(beside == aCrowd)
	speedUp := quickly
	if beside > nobody && b.limited && b.rate >= min(b.ample, cmp.Or(b.harmful, b.ample)) {
		speedUp = slowly
	}
	switch {
	case delay > tolerance:
		if b.rate *= backOff; b.limited && !b.delayed && !b.ordinary() {
			b.harmful = b.rate
		}
	case b.blocked:
	case b.limited || b.rate < max(b.usual, 2*b.spent/adjustEvery.Seconds()):
		b.rate *= speedUp
	default:
		b.rate, b.harmful = max(b.rate/quickly, b.usual), 0
	}
	b.rate, b.delayed = min(max(b.rate, least), b.most), delay > tolerance
	b.limited, b.blocked, b.spent, b.unpaid = b.claims > 0, false, 0, 0
}

// terms gives the rate that no delay takes away, and the delay at which to slow down. Pipelines may
// be all of a gateway's load, and holding that back would help nobody. But beside
// a crowd, they are sure of only twice what the crowd takes, and yield sooner.
func (b *budget) terms(crowded bool) (least float64, tolerance time.Duration) {
	if crowded && b.ordinary() {
		return min(max(2*b.crowd, b.least/8), b.least), b.tolerance / 2
	}
	return max(b.least, b.uncrowded), b.tolerance
}

func (r *rates) ordinary() bool { return r.uncrowded > 0 }

func (b *budget) crowded() bool { return b.crowd > leastCrowd*b.least }

const (
	adjustEvery = 100 * time.Millisecond
	// floorMemory is how long the shortest round trip of a path counts, at the least.
	floorMemory = 15 * time.Second
)

// delayMeter tells how much longer a path's answers take than they do at best.
type delayMeter struct {
	floors   [2]time.Duration // the shortest in this period of floorMemory, and in the one before; zero for none
	began    time.Duration    // this period
	total    time.Duration    // of the samples since the last reading
	shortest time.Duration    // of them
	samples  int
}

func (d *delayMeter) observe(sample, now time.Duration) {
	if now-d.began > floorMemory {
		d.floors, d.began = [2]time.Duration{0, d.floors[0]}, now
	}
	for i, floor := range d.floors {
		if floor == 0 || sample < floor {
			d.floors[i] = sample
		}
	}
	if d.samples == 0 || sample < d.shortest {
		d.shortest = sample
	}
	d.total, d.samples = d.total+sample, d.samples+1
}

// delays are over a path's floor. A pause raises the mean, but only a standing queue delays every answer.
type delays struct{ mean, standing time.Duration }

// read covers the time since it was last called. The oldest unanswered request counts too.
func (d *delayMeter) read(oldest time.Duration) delays {
	mean, shortest := oldest, oldest
	if d.samples > 0 {
		mean, shortest = max(d.total/time.Duration(d.samples), oldest), d.shortest
	}
	if d.total, d.samples = 0, 0; d.floors[1] == 0 {
		return delays{}
	}
	return delays{mean - d.floors[1], shortest - d.floors[1]}
}
