package main

import (
	"fmt"
	"time"
)

// The hold workload watches holds of 7 expire, between two fresh accounts each. It captures half of them just as they do.

const holdLife = time.Second

func holder(c *client) func() {
	count := 0
	return func() {
		count++
		g := fmt.Sprintf("hold:%s:%d", c.name, count)
		granted := c.do(multi(g, "hold", cmd("OPEN %s:a 10", g), cmd("OPEN %s:b 0", g), cmd("HOLD %[1]s %[1]s:a %[1]s:b 7 EX 1", g)))
		if c.IntN(2) == 0 {
			time.Sleep(holdLife - 200*time.Millisecond)
			c.rest(300)
			c.do(single(g, "capture", cmd("CAPTURE %s 4", g)))
		}
		for end := c.now() + 3*holdLife; granted.definite() && c.now() < end; c.rest(200) {
			if r := c.do(viewHold(g, "view")); len(r.Items) == 2 && r.Items[0].state() != "held" {
				return
			}
		}
	}
}

func viewHold(g, role string) op {
	return multi(g, role, cmd("LOOKUP %s", g), cmd("BALANCE %[1]s:a %[1]s:b", g))
}

func auditHold(g string, _ []op) []op { return []op{viewHold(g, audit)} }

var balancesByState = map[string]string{
	"":         "[nil nil]",
	"held":     "[[:3 :7] [:0 :0]]",
	"captured": "[[:6 :0] [:4 :0]]",
	"expired":  "[[:10 :0] [:0 :0]]",
}

func judgeHold(v *verdict, h *history, _ string, ops []op) {
	hold, settled, mayBeCaptured := ops[0], "", false
	if hold.Role != "hold" {
		return // it was never sent
	}
	for _, o := range ops[1:] {
		state := ""
		switch {
		case o.Role == "capture":
			mayBeCaptured = o.Reply.inDoubt() || o.Reply.Kind == ':'
			if !o.Reply.definite() || !hold.Reply.definite() {
				continue
			}
			state = map[string]string{":4": "captured", "-SETTLED": "expired"}[outcome(o.Commands[0], o.Reply)]
		case !o.Reply.definite():
			continue
		case v.check(expiry, len(o.Reply.Items) == 2, "%v", o):
			state = o.Reply.Items[0].state()
			v.check(expiry, o.Reply.Items[1].String() == balancesByState[state], "the balances do not fit the state: %v", o)
		}
		v.check(durable, state != "" || !hold.Reply.definite(), "the hold is gone: %v", o)
		v.check(expiry, (settled == "" || state == settled) && (state != "captured" || mayBeCaptured), "it was %q: %v", settled, o)
		if state != "held" && settled == "" {
			settled = state
		}
		if !h.ClocksMoved {
			judgeHoldTime(v, h, hold, o, state)
		}
	}
}

func judgeHoldTime(v *verdict, h *history, hold, o op, state string) {
	const rounding = 10 * time.Millisecond
	if state == "expired" {
		v.check(expiry, o.Return >= hold.Call+holdLife-rounding, "expired early: %v, then %v", hold, o)
	}
	overdue := hold.Reply.definite() && o.Call > hold.Return+holdLife+time.Second
	if overdue && (state == "held" || state == "captured" && o.Role == "capture") {
		v.check(expiry, !h.writableThroughout(o.Call-time.Second, o.Call), "expired late: %v, then %v", hold, o)
	}
}
