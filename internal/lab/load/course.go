package load

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// step is the grain of a run's course.
	step = 250 * time.Millisecond
	// calmMargin is how far above the floor the p99 of a step may be, in ms, for it to count as calm.
	calmMargin = 50
	// calmFor is how long the p99 must stay calm for a disturbance to be over.
	calmFor = 2 * time.Second
	// minPause is the shortest time without an acknowledged write that is reported.
	minPause = 200 * time.Millisecond

	// Latencies are counted in classes that each end 4% higher, from 1 ms up.
	classesPerDoubling = 16
)

// course is what became of the writes, or the reads, at one entry point, step by step.
type course []moment

// moment has exported fields only so that it can be stored.
type moment struct {
	// Latencies are of the requests that fell due in the step, up to the highest class that has any.
	// One that was given up counts as longestWait.
	Latencies []uint32
	// First and Last are of the answers that came in the step, or 0.
	First, Last time.Duration
}

func (c *course) at(when time.Duration) *moment {
	for int(when/step) >= len(*c) {
		*c = append(*c, moment{})
	}
	return &(*c)[when/step]
}

func (c *course) record(r *Request) {
	c.at(r.Due).count(r.Done - r.Due)
	c.at(r.Done).answeredBetween(r.Done, r.Done)
}

func (m *moment) count(latency time.Duration) {
	class := int(math.Ceil(math.Log2(max(milliseconds(latency), 1)) * classesPerDoubling))
	m.makeRoomFor(class + 1)
	m.Latencies[class]++
}

func (m *moment) addLatencies(other moment) {
	m.makeRoomFor(len(other.Latencies))
	for class, count := range other.Latencies {
		m.Latencies[class] += count
	}
}

func (m *moment) makeRoomFor(classes int) {
	m.Latencies = append(m.Latencies, make([]uint32, max(0, classes-len(m.Latencies)))...)
}

func (m *moment) answeredBetween(first, last time.Duration) {
	if m.First == 0 || first > 0 && first < m.First {
		m.First = first
	}
	m.Last = max(m.Last, last)
}

func (c *course) add(other course) {
	for n := range other {
		m := c.at(time.Duration(n) * step)
		m.answeredBetween(other[n].First, other[n].Last)
		m.addLatencies(other[n])
	}
}

// quantile gives, in ms, the upper end of the class in which a share of the requests is reached, or 0 without any.
func (m *moment) quantile(share float64) float64 {
	var total, seen float64
	for _, count := range m.Latencies {
		total += float64(count)
	}
	for class, count := range m.Latencies {
		if seen += float64(count); count > 0 && seen >= share*total {
			return math.Exp2(float64(class) / classesPerDoubling)
		}
	}
	return 0
}

// lowest stands in for a floor that is not known: the least latency in the last seconds before a time.
func (c course) lowest(before time.Duration) float64 {
	lowest := math.Inf(1)
	for n := min(int(before/step), len(c)) - 1; n >= 0 && (math.IsInf(lowest, 1) || time.Duration(n)*step > before-calmFor); n-- {
		if least := c[n].quantile(0); least > 0 {
			lowest = min(lowest, least)
		}
	}
	return lowest
}

// Disturbance is a stretch in which the requests that fell due, the reads or the
// writes at some entry point, had a p99 over calmMargin above the floor.
// Its times are in seconds after the warm-up.
type Disturbance struct {
	From float64 `json:"from"`
	To   float64 `json:"to"`
	// Lasting means that the run ended before it was seen to be over.
	Lasting bool `json:"lasting,omitempty"`
	// Paused and Resumed bound the longest time in it without an acknowledged write, if there was one.
	Paused  float64 `json:"paused,omitempty"`
	Resumed float64 `json:"resumed,omitempty"`
}

func (d Disturbance) String() string {
	text := fmt.Sprintf("%.2f s to %.2f s", d.From, d.To)
	if d.Lasting {
		text += ", when the run ended"
	}
	if d.Resumed > 0 {
		text += fmt.Sprintf("; writes stopped for %.2f s, and resumed %.2f s before that", d.Resumed-d.Paused, max(d.To-d.Resumed, 0))
	}
	return text
}

// SetFloor tells a report what the network allows, and has it find the disturbances by that.
func (r *Report) SetFloor(floor *Floor) {
	r.Floor, r.Disturbances = floor, nil
	if floor == nil {
		floor = new(Floor)
	}
	from := r.Options.Warmup
	to := from + time.Duration(r.Seconds*float64(time.Second))
	disturbed := make([]bool, to/step)
	mark := func(c course, floor float64) {
		if floor == 0 {
			floor = c.lowest(to)
		}
		for n := int(from / step); n < min(len(c), len(disturbed)); n++ {
			disturbed[n] = disturbed[n] || c[n].quantile(0.99) > floor+calmMargin
		}
	}
	var writes course
	for _, t := range r.tallies {
		mark(t.Writes.Course, floor.Writes[t.Entry])
		mark(t.Reads.Course, floor.Reads[t.Entry])
		writes.add(t.Writes.Course)
	}
	seconds := func(at time.Duration) float64 { return (at - from).Seconds() }
	for first := 0; first < len(disturbed); first++ {
		if !disturbed[first] {
			continue
		}
		end := first + 1
		for ; slices.Contains(disturbed[end:min(end+int(calmFor/step), len(disturbed))], true); end++ {
		}
		d := Disturbance{From: seconds(time.Duration(first) * step), To: seconds(time.Duration(end) * step), Lasting: end == len(disturbed)}
		if paused, resumed := writes.longestPause(first, end); resumed-paused >= minPause {
			d.Paused, d.Resumed = seconds(paused), seconds(resumed)
		}
		r.Disturbances, first = append(r.Disturbances, d), end
	}
}

// longestPause looks at the pauses that begin from one step to another.
func (c course) longestPause(first, end int) (from, to time.Duration) {
	var last time.Duration
	for n := max(first-1, 0); n < len(c) && last < time.Duration(end)*step; n++ {
		if m := &c[n]; m.Last > 0 {
			if last > 0 && m.First-last > to-from {
				from, to = last, m.First
			}
			last = m.Last
		}
	}
	return from, to
}

func (r *Report) writeDisturbances(b *strings.Builder) {
	const mostShown = 12
	if len(r.Disturbances) > 0 {
		fmt.Fprintf(b, "The p99 was over %d ms above the floor for the requests due from:\n", calmMargin)
	}
	for _, d := range r.Disturbances[:min(len(r.Disturbances), mostShown)] {
		fmt.Fprintf(b, "  %v\n", d)
	}
	if more := len(r.Disturbances) - mostShown; more > 0 {
		fmt.Fprintf(b, "  and in %d later stretches\n", more)
	}
}
