package oracle

import (
	"math"
	"slices"
	"sync"
	"time"

	"holdout/internal/lab/load"
)

// Tick is the timeline's grain.
const Tick = 250 * time.Millisecond

const (
	// Prompt is the wait within which a card authorisation is of use.
	Prompt = load.Prompt
	// backlogged is a wait that no settled cluster causes, so a sign of a backlog.
	backlogged = time.Second

	// Waits are counted in classes that each end a tenth higher, from 1 ms to 100 s.
	waitClasses, classesPerDoubling = 136, 8
)

// Timeline is what the load's clients saw, tick by tick. Before Finish, only Writes and Reads may be called, and they lack the requests that still wait.
type Timeline struct {
	entries []string
	lanes   [][2]lane // by entry point
}

// Each entry point has two lanes.
const (
	writeLane = iota
	readLane
)

type lane struct {
	mu    sync.Mutex
	ticks []*tick
}

// tick has exported fields only so that it can be written to a file.
type tick struct {
	// Of the attempts that ended in this tick:
	Answered, Failed    int64
	FirstDone, LastDone time.Duration // of those answered
	Newest              time.Duration // the latest first sending of those answered

	// Of the requests that fell due in it:
	Served, Prompt int64
	Worst          time.Duration
	BacklogUntil   time.Duration
	Waits          [waitClasses]uint32
}

func newTimeline(entries []string) *Timeline {
	return &Timeline{entries: entries, lanes: make([][2]lane, len(entries))}
}

func (l *lane) at(when time.Duration) *tick {
	for int(when/Tick) >= len(l.ticks) {
		l.ticks = append(l.ticks, new(tick))
	}
	return l.ticks[when/Tick]
}

// within gives the ticks that a span touches.
func (l *lane) within(s Span) []*tick {
	end := min(int((s.To+Tick-1)/Tick), len(l.ticks))
	return l.ticks[min(int(s.From/Tick), end):end]
}

func (t *Timeline) record(r *load.Request) {
	if r.Kind == load.Lookup {
		return
	}
	lanes := &t.lanes[slices.Index(t.entries, r.Entry)]
	l, wait := &lanes[writeLane], r.Done-r.Due
	if !r.Kind.Writes() {
		l = &lanes[readLane]
	}
	class := classOf(wait)
	l.mu.Lock()
	defer l.mu.Unlock()
	done := l.at(r.Done)
	if r.Outcome > load.NoFunds {
		done.Failed++
		return
	}
	if done.Answered++; done.Answered == 1 || r.Done < done.FirstDone {
		done.FirstDone = r.Done
	}
	done.LastDone, done.Newest = max(done.LastDone, r.Done), max(done.Newest, r.FirstSent)

	due := l.at(r.Due)
	due.Served++
	due.Waits[class]++
	due.Worst = max(due.Worst, wait)
	if wait <= Prompt {
		due.Prompt++
	}
	if wait > backlogged {
		due.BacklogUntil = max(due.BacklogUntil, r.Done)
	}
}

// add takes in what other clients saw at an entry point, from the same start.
func (t *Timeline) add(entry string, lanes [2][]tick) {
	if !slices.Contains(t.entries, entry) {
		t.entries, t.lanes = append(t.entries, entry), append(t.lanes, [2]lane{})
	}
	for kind, ticks := range lanes {
		l := &t.lanes[slices.Index(t.entries, entry)][kind]
		for n := range ticks {
			l.at(time.Duration(n) * Tick).add(&ticks[n])
		}
	}
}

func (k *tick) add(other *tick) {
	if k.Answered == 0 || other.Answered > 0 && other.FirstDone < k.FirstDone {
		k.FirstDone = other.FirstDone
	}
	k.Answered, k.Failed = k.Answered+other.Answered, k.Failed+other.Failed
	k.LastDone, k.Newest = max(k.LastDone, other.LastDone), max(k.Newest, other.Newest)
	k.Served, k.Prompt = k.Served+other.Served, k.Prompt+other.Prompt
	k.Worst, k.BacklogUntil = max(k.Worst, other.Worst), max(k.BacklogUntil, other.BacklogUntil)
	for class, count := range other.Waits {
		k.Waits[class] += count
	}
}

func classOf(wait time.Duration) int {
	doublings := math.Log2(max(float64(wait)/float64(time.Millisecond), 1))
	return min(int(math.Ceil(doublings*classesPerDoubling)), waitClasses-1)
}

func (t *Timeline) orAll(entries []string) []string {
	if len(entries) == 0 {
		return t.entries
	}
	return entries
}

// Entries names the entry points.
func (t *Timeline) Entries() []string { return t.entries }

func (t *Timeline) writeTicks(entry string, s Span) []*tick {
	if n := slices.Index(t.entries, entry); n >= 0 {
		return t.lanes[n][writeLane].within(s)
	}
	return nil
}

// LongestGap is the longest part of a span without an acknowledged write. It
// overlooks gaps inside one tick.
func (t *Timeline) LongestGap(entry string, s Span) (longest Span) {
	last := s.From
	until := func(next time.Duration) {
		if next-last > longest.To-longest.From {
			longest = Span{last, next}
		}
	}
	for _, k := range t.writeTicks(entry, s) {
		if k.Answered > 0 {
			until(min(k.FirstDone, s.To))
			last = max(last, k.LastDone)
		}
	}
	until(s.To)
	return longest
}

// endsInFailure reports that, up to a time, an attempt at a write failed in a later tick than the last acknowledgement.
func (t *Timeline) endsInFailure(entry string, until time.Duration) bool {
	for _, k := range slices.Backward(t.writeTicks(entry, Span{0, until})) {
		if k.Answered+k.Failed > 0 {
			return k.Answered == 0
		}
	}
	return false
}

// firstWrite finds a write that was both first sent and acknowledged within a span.
func (t *Timeline) firstWrite(entry string, s Span) (by time.Duration, found bool) {
	for _, k := range t.writeTicks(entry, s) {
		if k.Newest > s.From && k.LastDone < s.To {
			return k.LastDone, true
		}
	}
	return 0, false
}

// Figures sum up the writes, or the reads, of a span, rounded out to whole ticks.
type Figures struct {
	// Of the attempts that ended in the span:
	Answered, Failed int64

	// Of the requests that fell due in it, and were answered in the end:
	Served, Prompt int64
	P50, P99       time.Duration // up to a tenth too high
	Worst          time.Duration
	// BacklogUntil is when the last that waited over a second was answered, or 0.
	BacklogUntil time.Duration
}

// Writes sums up the writes at some entry points (by default, all).
func (t *Timeline) Writes(s Span, entries ...string) Figures { return t.sum(writeLane, s, entries) }

// Reads is like Writes.
func (t *Timeline) Reads(s Span, entries ...string) Figures { return t.sum(readLane, s, entries) }

func (t *Timeline) sum(kind int, s Span, entries []string) (f Figures) {
	var waits [waitClasses]int64
	for _, entry := range t.orAll(entries) {
		l := &t.lanes[slices.Index(t.entries, entry)][kind]
		l.mu.Lock()
		for _, k := range l.within(s) {
			f.Answered, f.Failed = f.Answered+k.Answered, f.Failed+k.Failed
			f.Served, f.Prompt = f.Served+k.Served, f.Prompt+k.Prompt
			f.Worst, f.BacklogUntil = max(f.Worst, k.Worst), max(f.BacklogUntil, k.BacklogUntil)
			for class, count := range k.Waits {
				waits[class] += int64(count)
			}
		}
		l.mu.Unlock()
	}
	f.P50, f.P99 = min(quantile(&waits, f.Served, 0.5), f.Worst), min(quantile(&waits, f.Served, 0.99), f.Worst)
	return f
}

// quantile gives the upper end of the class in which a share of the total is reached.
func quantile(waits *[waitClasses]int64, total int64, share float64) time.Duration {
	class := 0
	for seen := waits[0]; float64(seen) < share*float64(total); seen += waits[class] {
		class++
	}
	if class == waitClasses-1 { // which has no end
		return math.MaxInt64
	}
	return time.Duration(math.Exp2(float64(class)/classesPerDoubling) * float64(time.Millisecond))
}
