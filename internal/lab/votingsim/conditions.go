package votingsim

import (
	"holdout/internal/lab/votingsim/prose"
	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// A condition reads its slots once, when its sentence begins, and returns the
// test to make after each event. Words such as "resume" and "new" count from then.
var conditionRules = []prose.Rule[condition]{
	{Form: "writes (resume|go on)", Means: func(t *telling) func() bool {
		from := t.now
		return func() bool { return t.clients.newestCall > from }
	}},
	{Form: "no write of the burst has waited over {time}", Means: func(t *telling) func() bool {
		limit := t.time()
		return func() bool { return t.burst.longest <= limit }
	}},
	{Form: "nothing is answered", Means: func(t *telling) func() bool {
		from := t.now
		return func() bool { return max(t.clients.newestCall, t.clients.newestRead) <= from }
	}},
	{Form: "reads (resume|go on)", Means: func(t *telling) func() bool {
		from := t.now
		return func() bool { return t.clients.newestRead > from }
	}},
	{Form: "the cluster (settles|is settled)", Means: func(t *telling) func() bool { return t.settled }},

	{Form: "{hosts} (is|are) at least {number}", Means: func(t *telling) func() bool {
		set, n := t.who(), t.number()
		return func() bool { return set.Len() >= n }
	}},
	{Form: "{hosts} (is|are) fewer than {number}", Means: func(t *telling) func() bool {
		set, n := t.who(), t.number()
		return func() bool { return set.Len() < n }
	}},

	// Who votes, by the last committed seating.
	{Form: "{number} sites? votes?", Means: func(t *telling) func() bool {
		n := t.number()
		return func() bool { return t.voters().Len() == n }
	}},
	{Form: "only {hosts} votes?", Means: func(t *telling) func() bool {
		set := t.who()
		return func() bool { return t.voters() == set }
	}},
	{Form: "{hosts} (still )?votes?( again)?", Means: all(func(h *host) bool { return h.w.voters().Has(h.id) })},
	{Form: "{hosts} ((does|do) not vote|(is|are) voted out)", Means: all(func(h *host) bool { return !h.w.voters().Has(h.id) })},
	{Form: "the panel is {hosts}", Means: func(t *telling) func() bool {
		set := t.who()
		return func() bool { return t.judge.seating.old.panel == set }
	}},
	{Form: "{hosts} (has|have) a seat for (its|their) (new )?disks?", Means: all(func(h *host) bool {
		return !h.w.judge.seating.joint && h.w.judge.seating.seats(h.id, h.self())
	})},

	// Changes of the sites or the panel.
	{Form: "a change is proposed", Means: func(t *telling) func() bool {
		before := t.judge.proposed
		return func() bool { return t.judge.proposed != before }
	}},
	{Form: "a change is half done", Means: func(t *telling) func() bool {
		return func() bool { return t.judge.seating.joint }
	}},
	{Form: "a change is complete", Means: func(t *telling) func() bool {
		before := t.judge.seating
		return func() bool { return t.judge.seating != before && !t.judge.seating.joint }
	}},
	{Form: "{hosts} (has|have) synced the proposal", Means: all(func(h *host) bool { return h.disk.holds(h.w.judge.proposed) })},
	{Form: "{hosts} knows? the seating", Means: all(knowsSeating)},
	{Form: "{hosts} (does|do) not know the seating", Means: all(func(h *host) bool { return !knowsSeating(h) })},

	// Leading means holding the lease. Being elected does not.
	{Form: "nobody leads", Means: func(t *telling) func() bool { return func() bool { return t.serving() == 0 } }},
	{Form: "(one of )?{hosts} (still )?leads", Means: func(t *telling) func() bool {
		set := t.someone()
		return func() bool { return t.serving()&set != 0 }
	}},
	{Form: "(one of )?{hosts} is elected", Means: func(t *telling) func() bool {
		set := t.someone()
		return func() bool { return t.leader()&set != 0 }
	}},
	{Form: "{hosts} (does|do) not lead", Means: all(func(h *host) bool { return h.w.serving() != h.set() })},
	{Form: "{hosts} ((is|are) not elected|steps? down)", Means: all(func(h *host) bool { return h.term() == 0 })},
	{Form: "there is a new election", Means: func(t *telling) func() bool {
		before := len(t.judge.leaders)
		return func() bool { return len(t.judge.leaders) > before }
	}},

	{Form: "no site is a quorum by itself", Means: func(t *telling) func() bool {
		return func() bool { return t.judge.seating.loners() == 0 }
	}},
	{Form: "{hosts} (is|are) (still )?suspect", Means: all((*host).suspect)},
	{Form: "{hosts} (is|are) clean", Means: all(func(h *host) bool { return !h.suspect() })},
	{Form: "every voter can make itself whole", Means: func(t *telling) func() bool {
		return func() bool {
			return where(t.voters(), func(h quorum.Host) bool { return !t.hosts[h].disk.whole() }) == 0
		}
	}},
	{Form: "{hosts} (has|have) every acknowledged write", Means: func(t *telling) func() bool {
		newest := t.judge.acknowledged
		return all(func(h *host) bool { return h.disk.holds(newest) && h.stores.applied >= newest.Index })(t)
	}},
	{Form: "{hosts} (is|are) at least {number} entries behind", Means: func(t *telling) func() bool {
		set, by := t.someone(), logpos.Index(t.number())
		return func() bool {
			return where(set, func(h quorum.Host) bool { return t.hosts[h].disk.Last().Index+by <= t.judge.released.Index }) == set
		}
	}},

	// These count from "we start counting", or else from the beginning. In a
	// quotation, "..." stands for any text.
	{Form: "the voting set has changed at most {number} times?", Means: func(t *telling) func() bool {
		limit := t.counted.changes + t.number()
		return func() bool { return t.judge.changes <= limit }
	}},
	{Form: "the leader has changed at most {number} times?", Means: func(t *telling) func() bool {
		limit := t.counted.leaderChanges + t.number()
		return func() bool { return t.judge.leaderChanges <= limit }
	}},
	{Form: "(one of )?{hosts} (says|has said) {quote}", Means: func(t *telling) func() bool {
		set, pattern := t.someone(), t.quote()
		return func() bool { return t.hasSaid(set, pattern, t.counted.sayings) }
	}},
	{Form: "{hosts} has not said {quote}", Means: func(t *telling) func() bool {
		set, pattern := t.someone(), t.quote()
		return func() bool { return !t.hasSaid(set, pattern, t.counted.sayings) }
	}},
	{Form: "{hosts} refuses? with {quote}", Means: func(t *telling) func() bool {
		set, pattern := t.someone(), t.quote()
		return func() bool {
			return where(set, func(h quorum.Host) bool { return resembles(t.hosts[h].refusal(), pattern) }) == set
		}
	}},
}

// all makes the condition that something is true of each host in the next slot.
func all(holds func(*host) bool) condition {
	return func(t *telling) func() bool {
		set := t.someone()
		return func() bool { return where(set, func(h quorum.Host) bool { return holds(t.hosts[h]) }) == set }
	}
}

func knowsSeating(h *host) bool { return seatingOf(h.disk.state.Members) == h.w.judge.seating }

func (h *host) refusal() string {
	if h.site == nil {
		return ""
	}
	return h.site.node.Status(h.now()).Refusal
}
