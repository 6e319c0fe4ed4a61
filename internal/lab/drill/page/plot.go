package page

import (
	"html/template"
	"math"
	"slices"
	"time"

	"holdout/internal/lab/drill"
	"holdout/internal/lab/oracle"
)

// maxPoints keeps the page of an hour's drill as small as that of a minute's.
const maxPoints = 500

var colours = []string{"#1f6fd1", "#e07b00", "#1a9b6c", "#8b4fc9", "#667085"}

// plot draws all of a result's panels over one time axis.
func plot(r *drill.Result) template.HTML {
	c := newCanvas(r.Length)
	spans := slice(r.Length)
	byEntry := func(value func(span oracle.Span, entry string) float64) (lines []line) {
		for _, entry := range r.Timeline.Entries() {
			lines = append(lines, lineOf(entry, spans, func(span oracle.Span) float64 { return value(span, entry) }))
		}
		return lines
	}
	writes, reads := r.Timeline.Writes, r.Timeline.Reads

	c.votingSet(r.States)
	c.linear("Writes answered a second", byEntry(func(s oracle.Span, entry string) float64 { return rate(writes(s, entry).Answered, s) }))
	c.logarithmic("Worst wait of a write, by when it was due", byEntry(func(s oracle.Span, entry string) float64 { return writes(s, entry).Worst.Seconds() }))
	c.linear("Reads answered a second", byEntry(func(s oracle.Span, entry string) float64 { return rate(reads(s, entry).Answered, s) }))
	c.logarithmic("Waits at all entry points", []line{
		lineOf("write p99", spans, func(s oracle.Span) float64 { return writes(s).P99.Seconds() }),
		lineOf("write p50", spans, func(s oracle.Span) float64 { return writes(s).P50.Seconds() }),
		lineOf("read p99", spans, func(s oracle.Span) float64 { return reads(s).P99.Seconds() }),
		lineOf("read p50", spans, func(s oracle.Span) float64 { return reads(s).P50.Seconds() }),
	})
	if r.Load.Counts.Retries() > 0 {
		c.linear("Attempts that failed, a second", byEntry(func(s oracle.Span, entry string) float64 {
			return rate(writes(s, entry).Failed+reads(s, entry).Failed, s)
		}))
	}
	if len(r.Memory) > 0 {
		c.linear("Memory, MiB", memoryLines(r.Memory))
	}
	return c.finish(r.Faults)
}

// slice cuts a drill into spans of whole ticks.
func slice(length time.Duration) (spans []oracle.Span) {
	width := oracle.Tick * (length/oracle.Tick/maxPoints + 1)
	for from := time.Duration(0); from+width <= length; from += width {
		spans = append(spans, oracle.Span{From: from, To: from + width})
	}
	return spans
}

func rate(count int64, s oracle.Span) float64 { return float64(count) / (s.To - s.From).Seconds() }

func lineOf(name string, spans []oracle.Span, value func(oracle.Span) float64) line {
	l := line{name: name}
	for _, s := range spans {
		l.points = append(l.points, point{(s.From + s.To) / 2, value(s)})
	}
	return l
}

func memoryLines(samples []drill.Memory) []line {
	lines := []line{{name: "all servers"}, {name: "the largest"}, {name: "the drill"}}
	for group := range slices.Chunk(samples, len(samples)/maxPoints+1) {
		var peaks [3]int64
		for _, m := range group {
			peaks = [3]int64{max(peaks[0], m.TotalBytes), max(peaks[1], m.LargestBytes), max(peaks[2], m.DrillBytes)}
		}
		for n, bytes := range peaks {
			lines[n].points = append(lines[n].points, point{group[0].At, float64(bytes >> 20)})
		}
	}
	return lines
}

// votingSet gives each site a row, filled while it votes and darker while it leads.
func (c *canvas) votingSet(states []drill.State) {
	const row, leads, votes = 16, "#14407a", "#b9d4f5"
	top := c.heading("Leader and voting set", []string{"leads and takes writes", "votes"}, []string{leads, votes})
	for _, site := range sitesOf(states) {
		c.label(top+row/2, site)
		for n, state := range states {
			until, colour := c.length, votes
			if n+1 < len(states) {
				until = states[n+1].At
			}
			if state.Leader == site {
				colour = leads
			}
			if slices.Contains(state.Voters, site) {
				from, to := math.Round(c.x(state.At)), math.Round(c.x(until))
				c.printf(`<rect x="%.0f" y="%.0f" width="%.0f" height="%d" fill="%s" shape-rendering="crispEdges"><title>term %d</title></rect>`,
					from, top+1, to-from, row-3, colour, state.Term)
			}
		}
		top += row
	}
	c.bottom = top
}

// sitesOf lists the sites that ever voted.
func sitesOf(states []drill.State) (sites []string) {
	for _, state := range states {
		sites = append(sites, state.Voters...)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}
