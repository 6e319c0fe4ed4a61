package main

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A deadline that is given as a time of day becomes a lifetime, and is read back by the time of day of most clocks.
// So it reads back exactly, unless the story has moved most clocks. This file keeps track of what it did to them.

const (
	// noticedWithin is how long the cluster may take to hear of a clock that has changed, gone or come back.
	noticedWithin = 3 * time.Second
	// wayBack is by how much clocks may differ and not be told apart.
	wayBack = 200 * time.Millisecond
	// anyOffset bounds a clock whose rate is wrong.
	anyOffset = time.Duration(math.MaxInt64 / 8)
)

// A band bounds how far clocks are ahead of true time.
type band struct{ low, high time.Duration }

func (b band) with(o band) band { return band{min(b.low, o.low), max(b.high, o.high)} }

// A wallClock is what is known of one place's. The zero value is a true one.
type wallClock struct {
	band
	gain  float64 // its rate, less 1
	since band    // when it got that
}

// A fault may change the time of day, by moving a clock or by changing who is in touch.
type fault struct {
	from, to time.Duration
	most     band // holds most clocks afterwards
	restart  bool // of the demo, which sets every clock right
}

// noteFault records a `holdout fault` that was given between two times.
func (h *history) noteFault(words string, from, to time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if w := strings.Fields(words); len(w) == 3 && w[0] == "clock" {
		if h.clocks == nil {
			h.clocks = map[string]wallClock{}
		}
		h.clocks[w[1]] = h.clocks[w[1]].after(w[2], from, to)
	}
	h.faults = append(h.faults, fault{from: from, to: to, most: h.mostClocks()})
}

func (h *history) noteRestart(from, to time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.faults = append(h.faults, fault{from, to, h.mostClocks().with(band{}), true})
	clear(h.clocks)
}

func (c wallClock) after(option string, from, to time.Duration) wallClock {
	name, value, _ := strings.Cut(option, "=")
	if name == "--step" {
		by, err := time.ParseDuration(value)
		must(err)
		c.band = band{c.low + by, c.high + by}
		return c
	}
	rate, err := strconv.ParseFloat(value, 64)
	must(err)
	short, long := time.Duration(c.gain*float64(from-c.since.high)), time.Duration(c.gain*float64(to-c.since.low))
	return wallClock{band{c.low + min(short, long), c.high + max(short, long)}, rate - 1, band{from, to}}
}

// mostClocks is the narrowest band that holds more than half of the clocks.
func (h *history) mostClocks() band {
	places, best := slices.Concat(sites, entries), band{-anyOffset, anyOffset}
	for _, lowest := range places {
		for _, highest := range places {
			b, held := h.clocks[lowest].with(h.clocks[highest].band), 0
			for _, place := range places {
				if c := h.clocks[place]; c.gain == 0 && b.with(c.band) == b {
					held++
				}
			}
			if 2*held > len(places) && b.high-b.low < best.high-best.low {
				best = b
			}
		}
	}
	return best
}

// timeOfDay bounds how far the cluster's was ahead between two times, and reports whether a fault could change it then.
func (h *history) timeOfDay(from, to time.Duration) (b band, disturbed bool) {
	for _, f := range h.faults {
		most := f.most
		if f.restart { // clocks that are set back hide the outage, and lifetimes end late by that
			most.high = min(most.high, to-f.from)
		}
		if f.to+noticedWithin <= from || f.restart && f.to <= from {
			b = most
		} else if f.from <= to {
			b, disturbed = b.with(most), true
		}
	}
	return b, disturbed
}

// mayDrift bounds by how much a deadline may read back later than it was given.
func (h *history) mayDrift(set, read op) band {
	if _, disturbed := h.timeOfDay(set.Call, read.Return); !disturbed {
		return band{}
	}
	end := set.Return
	if set.Reply.inDoubt() {
		end = read.Return
	}
	then, _ := h.timeOfDay(set.Call, end)
	now, _ := h.timeOfDay(read.Call, read.Return)
	if then == now && now.low == now.high {
		return band{}
	}
	return band{now.low - then.high - wayBack, now.high - then.low + wayBack}
}

// asGiven puts the deadline that was given in the place of each one that reads back as the clocks explain, and spoils the others.
func (h *history) asGiven(ops []op) []op {
	ops = slices.Clone(ops)
	for i, read := range ops {
		for j, r := range read.Reply.Items {
			if !read.Multi || j >= len(read.Commands) || read.Commands[j][0] != "PEXPIRETIME" || r.Kind != ':' || r.number() < 0 {
				continue
			}
			drift := r.number() - atoi(farDeadline)
			explained := slices.ContainsFunc(ops, func(set op) bool {
				if set.Call > read.Return || set.Reply.refused() || !strings.Contains(strings.Join(set.Commands[0], " "), "PXAT "+farDeadline) {
					return false
				}
				b := h.mayDrift(set, read)
				return b.low.Milliseconds() <= drift && drift <= b.high.Milliseconds()
			})
			ops[i].Reply.Items = slices.Clone(ops[i].Reply.Items)
			ops[i].Reply.Items[j].Text = map[bool]string{true: farDeadline, false: "unexplained"}[explained]
		}
	}
	return ops
}
