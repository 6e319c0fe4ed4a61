package admission

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"holdout/internal/gateway/fifo"
)

const (
	// quantum is the least that a connection is granted in its turn, so that it gets a few small commands at a time.
	quantum = 1 << 10
	// sizeClasses of claims begin at a quantum, and each is for four times the cost of the one before.
	sizeClasses = 10
	// longestBurst bounds what a budget saves up, in time at its present rate.
	longestBurst = 40 * time.Millisecond
	// AdjustEvery is how often a budget's rate must be adjusted.
	AdjustEvery = 100 * time.Millisecond
	// ManyUnpipelinedShare is the share of an ordinary budget's least rate that unpipelined clients must be worth to count as many.
	ManyUnpipelinedShare = 1.0 / 128
)

// Neighbours is who else a shard has to protect from a client that waits for a budget.
type Neighbours int

const (
	NoNeighbours  Neighbours = iota
	FewNeighbours            // they are not worth slowing a pipeline for, but huge commands and a rising rate make way
	ManyUnpipelined
)

// Budget meters one kind of work into the cluster, and shares it out when more is wanted.
//
// Commands are paid for before they leave. Each host that is waiting gets an equal part of the rate,
// however many connections it has. Within a host, so does each size of claim, and claims of about the same
// size take turns by connection. So a command never waits behind another host's, nor behind a much larger one.
// Commands that are alone on their connection have classes of their own, apart from the pipelines.
type Budget[C Claimant] struct {
	*Rates
	rate        float64
	harmful     float64 // the rate that it fell to when it last delayed light work, or zero
	unpipelined float64 // what unpipelined clients would cost it a second, smoothed
	delayed     bool    // at the last adjustment
	debt        uint8   // see SetDebt
	tokens      float64
	filled      time.Duration // when tokens were last added
	usedAt      time.Duration // when it last granted a claim, or had one waiting
	lines       []*line[C]
	lineOf      map[Host]*line[C]
	claims      int // in all lines

	// Since the last adjustment:
	limited bool    // a claim has had to wait
	blocked bool    // one that was paid for has had to wait for its turn
	spent   float64 // on claims
	unpaid  float64 // what its kind would have cost on connections that never pipeline
}

// line is one host's claims.
type line[C Claimant] struct {
	host    Host
	classes [2 * sizeClasses]sizeClass[C]
	waiting uint32 // a bit for each class that has any
}

type sizeClass[C Claimant] struct {
	claims fifo.Queue[placedClaim[C]]
	saved  float64 // towards the first
}

// Claimant is whoever waits for a budget.
type Claimant interface {
	// Lapsed reports that the claimant no longer waits.
	Lapsed() bool
	// TakeTurn reports whether a claim that can be paid for may be granted now. If so, it is granted.
	TakeTurn() bool
	// EndWait tells a claimant that has waited that it has been granted so many bytes, or that its claim has lapsed.
	EndWait(bytes int, granted bool)
}

type placedClaim[C Claimant] struct {
	claimant C
	bytes    int
}

// NewBudget returns a budget that starts at its usual rate. The caller keeps the rates.
func NewBudget[C Claimant](r *Rates) Budget[C] {
	return Budget[C]{Rates: r, rate: max(r.Least, r.Usual)}
}

// Claims is the number of claims that wait.
func (b *Budget[C]) Claims() int { return b.claims }

// NoteFree counts the price of a command that was not charged, because its connection never pipelines.
func (b *Budget[C]) NoteFree(bytes int) { b.unpaid += float64(bytes) }

// ForgetLimit is for when the path has changed, so that the rate which last delayed light work says nothing.
func (b *Budget[C]) ForgetLimit() { b.harmful = 0 }

// Take reports whether a claim has been granted at once. If not, the claimant waits in its host's line, and
// may then be granted more than it asked for. It is alone if its connection has no other command waiting.
func (b *Budget[C]) Take(c C, host Host, bytes int, alone bool, now time.Duration) bool {
	if b.spent += float64(bytes); b.claims == 0 {
		if b.fill(now); (b.tokens >= float64(bytes) || b.restedFor(bytes, now)) && c.TakeTurn() {
			b.tokens, b.usedAt = max(b.tokens-float64(bytes), 0), now
			return true
		}
	}
	bytes = max(bytes, quantum)
	class := min((bits.Len(uint(bytes-1)/quantum)+1)/2, sizeClasses-1)
	if alone {
		class += sizeClasses
	}
	l := b.lineFor(host)
	l.classes[class].claims.Push(placedClaim[C]{c, bytes})
	l.waiting |= 1 << class
	b.claims++
	b.limited = true
	return false
}

// restedFor reports that the budget has been unused for as long as it takes to save up so many bytes. One claim may then
// go at once, even if it is over the burst. It leaves no sooner than if it had come right behind the last and had waited,
// so the cluster sees nothing that it could not see anyway. But a client that seldom sends a large command waits for nothing.
func (b *Budget[C]) restedFor(bytes int, now time.Duration) bool {
	return b.countsRest && b.rate*(now-b.usedAt).Seconds() >= float64(bytes)
}

// Refund takes back what was paid and not used.
func (b *Budget[C]) Refund(bytes int) { b.tokens += float64(bytes) }

func (b *Budget[C]) lineFor(host Host) *line[C] {
	if b.lineOf == nil {
		b.lineOf = map[Host]*line[C]{}
	}
	if b.lineOf[host] == nil {
		b.lineOf[host] = &line[C]{host: host}
		b.lines = append(b.lines, b.lineOf[host])
	}
	return b.lineOf[host]
}

func (b *Budget[C]) fill(now time.Duration) {
	if now != b.filled { // the commands of one round have one time
		b.tokens += b.rate * (now - b.filled).Seconds()
	}
	if b.filled = now; b.claims == 0 {
		b.tokens = min(b.tokens, b.Burst, b.rate*longestBurst.Seconds())
	}
}

// Serve grants what has been saved up. A connection that is granted its claim may make the next at once.
func (b *Budget[C]) Serve(now time.Duration) {
	if b.claims == 0 {
		return
	}
	b.usedAt = now
	for b.fill(now); b.claims > 0 && b.tokens >= 1; {
		part := b.tokens / float64(len(b.lines))
		b.tokens = 0
		for _, l := range b.lines {
			b.serveLine(l, part)
		}
		b.lines = slices.DeleteFunc(b.lines, func(l *line[C]) bool {
			if l.waiting == 0 {
				delete(b.lineOf, l.host)
			}
			return l.waiting == 0
		})
	}
}

func (b *Budget[C]) serveLine(l *line[C], tokens float64) {
	part := tokens / float64(bits.OnesCount32(l.waiting))
	for left := l.waiting; left != 0; left &= left - 1 {
		class := bits.TrailingZeros32(left)
		c := &l.classes[class]
		c.saved += part
		if b.grant(c); c.claims.Len() == 0 {
			l.waiting &^= 1 << class
		}
	}
}

func (b *Budget[C]) grant(c *sizeClass[C]) {
	for c.claims.Len() > 0 {
		first := *c.claims.First()
		lapsed := first.claimant.Lapsed()
		if !lapsed && c.saved < float64(first.bytes) {
			return
		}
		if !lapsed && !first.claimant.TakeTurn() {
			c.saved, b.blocked = float64(first.bytes), true
			return
		}
		c.claims.Pop()
		if b.claims--; !lapsed {
			c.saved -= float64(first.bytes)
		}
		first.claimant.EndWait(first.bytes, !lapsed)
	}
	b.tokens, c.saved = b.tokens+min(c.saved, b.Burst), 0
	c.claims.Shrink()
}

// Adjust slows down while light work is being delayed, and speeds up while more is
// wanted and it is not. Whichever link, disk or core the work fills, the delay shows it.
//
// By then others have been delayed, and by much if a buffer hid the excess for a while. So beside
// other clients the rate nears its limit slowly, and remembers where that was, as TCP's window does. An ordinary budget does
// not remember: a cluster is sized for its ample rate, and clients that multiplex must get that back soon after a stall.
func (b *Budget[C]) Adjust(delay time.Duration, beside Neighbours) {
	const backOff, quickly, slowly, smoothing = 0.7, 1.1, 1.005, 0.1
	b.unpipelined += (b.unpaid/AdjustEvery.Seconds() - b.unpipelined) * smoothing
	least, tolerance := b.terms(beside == ManyUnpipelined)
	speedUp := quickly
	if beside > NoNeighbours && b.limited && b.rate >= min(b.ample, cmp.Or(b.harmful, b.ample)) {
		speedUp = slowly
	}
	switch {
	case delay > tolerance:
		if b.rate *= backOff; b.limited && !b.delayed && !b.Ordinary() {
			b.harmful = b.rate
		}
	case b.blocked:
	case b.limited || b.rate < max(b.Usual, 2*b.spent/AdjustEvery.Seconds()):
		b.rate *= speedUp
	default:
		b.rate, b.harmful = max(b.rate/quickly, b.Usual), 0
	}
	b.rate, b.delayed = min(max(b.rate, least), b.most()), delay > tolerance
	b.limited, b.blocked, b.spent, b.unpaid = b.claims > 0, false, 0, 0
}

// SetDebt lowers the highest rate by the stores' compaction debt. The rate halves with each few sorted runs, so that the
// debt settles wherever the writes of all gateways together match what the stores can compact.
func (b *Budget[C]) SetDebt(runs uint8) { b.debt = runs }

func (b *Budget[C]) most() float64 {
	const runsPerHalving, mostHalvings = 3, 9
	return b.Most * math.Exp2(-min(float64(b.debt)/runsPerHalving, mostHalvings))
}

// InDebt reports whether SetDebt has lowered the rate.
func (b *Budget[C]) InDebt() bool { return b.debt > 0 }

// terms gives the rate that no delay takes away, and the delay at which to slow down. Pipelines may
// be all of a gateway's load, and holding that back would help nobody. But beside
// many unpipelined clients, they are sure of only twice what those take, and yield sooner.
func (b *Budget[C]) terms(manyUnpipelined bool) (least float64, tolerance time.Duration) {
	if manyUnpipelined && b.Ordinary() {
		return min(max(2*b.unpipelined, b.Least/8), b.Least), b.tolerance / 2
	}
	return max(b.Least, b.pipelinesOnly), b.tolerance
}

func (b *Budget[C]) HasManyUnpipelined() bool { return b.unpipelined > ManyUnpipelinedShare*b.Least }
