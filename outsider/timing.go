package main

import (
	"slices"
	"time"
)

const (
	commandDeadline = 10 * time.Second
	resumeWithin    = 10 * time.Second
	// schedulingSlack allows for the time between a gateway's timer and this program's clock reading.
	schedulingSlack = 500 * time.Millisecond
)

// prober writes steadily, to show when its gateway was writable.
func prober(c *client) func() {
	return func() {
		c.do(single(c.gateway, "", cmd("SET probe:%s 1", c.name)))
		c.rest(40)
	}
}

// writableThroughout reports whether acknowledged writes, each of them quick, cover the whole time.
func (h *history) writableThroughout(from, to time.Duration) bool {
	const gap = 300 * time.Millisecond
	for _, probes := range h.groups("probe") {
		reached := from
		for _, o := range probes {
			if o.Reply.definite() && o.Return > reached && o.Return-min(o.Call, reached) < gap {
				reached = o.Return
			}
		}
		if reached >= to {
			return true
		}
	}
	return false
}

func (h *history) excused(gateway string, from, to time.Duration) bool {
	return slices.ContainsFunc(h.Windows, func(w window) bool {
		return w.Kind == gatewayDown && w.What == gateway && w.From <= to && from <= w.To
	})
}

// orphaned reports whether the op failed because it went into a connection whose gateway had since been killed.
func (h *history) orphaned(o *op) bool {
	return o.Reply.Kind == 0 && slices.ContainsFunc(h.Windows, func(w window) bool {
		return w.Kind == gatewayKilled && w.What == o.Gateway && o.Dialed < w.From && w.From < o.Call
	})
}

// turnedAway reports whether the op got no reply before the orderly close of a gateway that was asked to stop.
func (h *history) turnedAway(o op) bool {
	return o.Closed && slices.ContainsFunc(h.Windows, func(w window) bool {
		return w.Kind == gatewayStops && w.What == o.Gateway && o.Dialed < w.To && w.From < o.Return && o.Return < w.To
	})
}

func judgeDeadlines(v *verdict, h *history) {
	limit := commandDeadline + schedulingSlack
	if h.ClocksMoved {
		limit += time.Second // the gateway's own clock may have been held back
	}
	for i := range h.Ops {
		o := &h.Ops[i]
		if o.Reply.code() == "ERR" && o.Work != "script" { // no other workload sends anything wrong, and their judges take an ERR for an answer
			v.check(pauseOnly, false, "%v", o)
		}
		if !h.excused(o.Gateway, o.Call, o.Return) && !h.orphaned(o) && !o.GaveUp {
			v.check(deadline, o.Reply.Kind != 0 && o.Return-o.Call <= limit, "%v", o)
		}
	}
}

func judgeWindows(v *verdict, h *history) {
	probes := h.groups("probe")
	for _, w := range h.Windows {
		switch w.Kind {
		case siteLost:
			judgeLoss(v, h, w, probes)
		case leaderChoked:
			judgeSilence(v, h, givesWay, w, probes)
		case plannedWork:
			judgePlanned(v, h, w)
		case noQuorum:
			for i := range h.Ops {
				o := &h.Ops[i]
				if name := o.Commands[0][0]; (name == "SET" || name == "INCRBY" || name == "TRANSFER") && o.Call > w.From && o.Return < w.To {
					v.check(refusal, !o.Reply.definite(), "%s: %v", w.What, o)
				}
			}
		}
	}
}

// judgePlanned allows no error at all, and a missing reply only from a gateway that was stopped.
func judgePlanned(v *verdict, h *history, w window) {
	var longest time.Duration
	for i := range h.Ops {
		if o := &h.Ops[i]; o.Call > w.From && o.Call < w.To {
			gone := o.GaveUp || o.Reply.Kind == 0 && (h.excused(o.Gateway, o.Call, o.Return) || h.orphaned(o))
			v.check(unnoticed, gone || o.Reply.definite(), "%s at %v: %v", w.What, w.From, o)
			longest = max(longest, o.Return-o.Call)
		}
	}
	v.say("%s at %.0f s: the longest wait was %.2f s", w.What, w.From.Seconds(), longest.Seconds())
}

// judgeSilence demands that no gateway went 10 s without acknowledging a write.
func judgeSilence(v *verdict, h *history, p promise, w window, probes map[string][]op) {
	var longest time.Duration
	for gateway, ops := range probes {
		if h.excused(gateway, w.From, w.To) {
			continue
		}
		// The longest silence counts, not the first reply: a write may slip through before the stall.
		silence, last := time.Duration(0), w.From
		for _, o := range ops {
			if o.Reply.definite() && o.Return > w.From && o.Return < w.To {
				silence, last = max(silence, o.Return-last), o.Return
			}
		}
		silence = max(silence, w.To-last)
		v.check(p, silence <= resumeWithin, "%s at %v: no write at %s for %v", w.What, w.From, gateway, silence)
		longest = max(longest, silence)
	}
	v.say("%s at %.0f s: writes paused for %.2f s", w.What, w.From.Seconds(), longest.Seconds())
}

func judgeLoss(v *verdict, h *history, w window, probes map[string][]op) {
	judgeSilence(v, h, resumption, w, probes)
	for i := range h.Ops {
		if o := &h.Ops[i]; o.Return > w.From && o.Return < w.To && !h.excused(o.Gateway, o.Call, o.Return) && !o.GaveUp {
			v.check(pauseOnly, o.Reply.definite(), "%s at %v: %v", w.What, w.From, o)
		}
	}
}
