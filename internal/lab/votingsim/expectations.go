package votingsim

import "holdout/internal/lab/votingsim/prose"

// Expectations let time pass, and all but the first two can fail. A {phrase} is a condition.
var expectationRules = []prose.Rule[action]{
	{Form: "{time} pass(es)?", Means: func(t *telling) { t.run(t.time()) }},
	{Form: "up to {time} pass(es)?, until {phrase}", Means: func(t *telling) {
		t.runUntil(t.time(), t.condition(t.words()))
	}},
	{Form: "within {time}, {phrase}", Means: func(t *telling) {
		if !t.runUntil(t.time(), t.condition(t.words())) {
			t.disappoint("it does not happen")
		}
	}},
	{Form: "for {time}, writes never pause for (more than )?{time}", Means: func(t *telling) {
		span, limit := t.time(), t.time()
		t.clients.resetGap()
		if t.runUntil(span, func() bool { return t.clients.gap() > limit }) {
			t.disappoint("they have paused for %v", t.clients.gap())
		}
		t.tracef("  the longest pause was %v", t.clients.gap())
	}},
	{Form: "for {time}, writes are refused", Means: func(t *telling) {
		span, from := t.time(), t.now
		if t.runUntil(span, func() bool { return t.clients.newestCall > from }) {
			t.disappoint("one was acknowledged")
		}
	}},
	{Form: "for {time}, {phrase}", Means: func(t *telling) {
		span, holds := t.time(), t.condition(t.words())
		if t.runUntil(span, func() bool { return !holds() }) {
			t.disappoint("it is not so")
		}
	}},
	{Form: "if {phrase}, then {phrase}", Means: func(t *telling) {
		premise, consequence := t.words(), t.words()
		if t.condition(premise)() {
			t.do(consequence)
		}
	}},
	{Form: "the cluster recovers", Means: func(t *telling) {
		t.healEverything()
		t.do("within 10 s, writes resume")
		t.demandRegrowth()
	}},
}
