package load

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Prompt is the latency within which a card authorisation is of use.
const Prompt = 2 * time.Second

// longestWait is where the histograms end. A longer wait is counted as this.
const longestWait = time.Hour

// meter counts final answers, and keeps their waits to three digits.
type meter struct {
	answered int64
	waits    *hdrhistogram.Histogram // in microseconds
}

func newMeter() meter { return meter{waits: hdrhistogram.New(1, longestWait.Microseconds(), 3)} }

func (m *meter) wait(d time.Duration) {
	_ = m.waits.RecordValue(min(max(d, 0), longestWait).Microseconds()) // cannot be out of range
}

func (m *meter) add(other meter) {
	m.answered += other.answered
	m.waits.Merge(other.waits)
}

func (m *meter) over(span time.Duration) Waits {
	at := func(percent float64) float64 { return float64(m.waits.ValueAtPercentile(percent)) / 1000 }
	w := Waits{Count: m.waits.TotalCount(), P50: at(50), P99: at(99), P999: at(99.9), Max: float64(m.waits.Max()) / 1000}
	if span > 0 {
		w.Rate = float64(m.answered) / span.Seconds()
	}
	return w
}

// meters has one for writes and one for reads.
type meters struct{ writes, reads meter }

func newMeters() meters { return meters{newMeter(), newMeter()} }

func (m *meters) add(other meters) {
	m.writes.add(other.writes)
	m.reads.add(other.reads)
}

// figures are what one source has measured.
type figures struct {
	withCourse bool

	mu       sync.Mutex
	measured tally  // after the warm-up
	recent   meters // since the last progress
	counts   Counts
}

func newFigures(o *Options) *figures {
	return &figures{withCourse: o.Course, measured: newTally(""), recent: newMeters()}
}

func (f *figures) of(k Kind) (measured *service, recent *meter) {
	if k.Writes() {
		return &f.measured.Writes, &f.recent.writes
	}
	return &f.measured.Reads, &f.recent.reads
}

// record takes in an attempt. A latency is measured if its request was due between
// from and to; a rate counts the answers that came between them.
func (f *figures) record(r *Request, from, to time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.counts.count(r)
	if r.Outcome >= Unavailable || r.Kind == Lookup {
		return
	}
	measured, recent := f.of(r.Kind)
	recent.answered++
	recent.wait(r.Done - r.Due)
	if f.withCourse {
		measured.Course.record(r)
	}
	if from <= r.Done && r.Done < to {
		measured.FromDue.answered++
		measured.ByAttempt.wait(r.Done - r.Sent)
	}
	if from <= r.Due && r.Due < to {
		measured.FromDue.wait(r.Done - r.Due)
		f.measured.Lateness.wait(r.FirstSent - r.Due)
		if r.Done-r.Due <= Prompt {
			measured.Prompt++
		}
	}
}

func (f *figures) recordGivenUp(r *Request, from, to time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	measured, _ := f.of(r.Kind)
	if f.withCourse {
		measured.Course.at(r.Due).count(longestWait)
	}
	if from <= r.Due && r.Due < to {
		measured.GivenUp++
	}
}

// drainRecent moves the recent figures to a sum, and adds the counts so far to another.
func (f *figures) drainRecent(sum *meters, counts *Counts) {
	f.mu.Lock()
	defer f.mu.Unlock()
	sum.add(f.recent)
	counts.add(f.counts)
	for _, m := range []*meter{&f.recent.writes, &f.recent.reads} {
		m.answered = 0
		m.waits.Reset()
	}
}

// Counts are of attempts, over the whole run with its warm-up.
type Counts struct {
	Transfers   int64 `json:"transfers"`
	Holds       int64 `json:"holds"`
	Captures    int64 `json:"captures"`
	Releases    int64 `json:"releases"`
	Expiries    int64 `json:"expiries"`
	Repeats     int64 `json:"repeats"`
	Sets        int64 `json:"sets"`
	Gets        int64 `json:"gets"`
	Reads       int64 `json:"reads"`
	NoFunds     int64 `json:"no_funds"`
	Unavailable int64 `json:"unavailable"`
	Unknown     int64 `json:"unknown"`
	Lost        int64 `json:"lost"`
	TimedOut    int64 `json:"timed_out"`
}

// Retries is how many attempts had to be made again.
func (c Counts) Retries() int64 { return c.Unavailable + c.Unknown + c.Lost + c.TimedOut }

func (c *Counts) count(r *Request) {
	switch r.Outcome {
	case Answered:
		if r.Kind != Lookup || r.Text == "expired" {
			*c.ofKind()[r.Kind]++
		}
	case NoFunds:
		c.NoFunds++
	case Unavailable:
		c.Unavailable++
	case Unknown:
		c.Unknown++
	case Lost:
		c.Lost++
	case TimedOut:
		c.TimedOut++
	}
}

func (c *Counts) ofKind() [Lookup + 1]*int64 {
	return [...]*int64{Transfer: &c.Transfers, Hold: &c.Holds, Capture: &c.Captures, Release: &c.Releases,
		Repeat: &c.Repeats, Set: &c.Sets, Get: &c.Gets, Read: &c.Reads, Lookup: &c.Expiries}
}

func (c *Counts) add(other Counts) {
	for kind, n := range other.ofKind() {
		*c.ofKind()[kind] += *n
	}
	c.NoFunds += other.NoFunds
	c.Unavailable += other.Unavailable
	c.Unknown += other.Unknown
	c.Lost += other.Lost
	c.TimedOut += other.TimedOut
}
