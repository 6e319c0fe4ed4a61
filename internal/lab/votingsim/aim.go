package votingsim

import (
	"slices"

	"holdout/internal/lab/votingsim/prose"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// These sentences aim at one step of an election, or at one late message.
// Random schedules seldom find such moments.
var aimedRules = []prose.Rule[action]{
	{Form: "{kinds} from {hosts} to {hosts} get through", Means: func(t *telling) {
		gap := filter{kinds: t.kinds(), from: t.who(), to: t.who()}
		for _, f := range t.filters {
			f.gaps = append(f.gaps, gap)
		}
	}},
	// It meets the filters again, so it needs a gap in them.
	{Form: "what was held back arrives", Means: func(t *telling) {
		for _, f := range t.filters {
			held := f.held
			f.held = nil
			for _, m := range held {
				t.post(m)
			}
		}
	}},
	{Form: "writes resume as promised", Means: func(t *telling) {
		from := t.now
		if !t.runUntil(maxGap, func() bool { return t.clients.newestCall > from }) {
			t.fail(resumes, "%s: no write is acknowledged for %v", t.place, maxGap)
		}
	}},
	{Form: "the cluster settles in good time", Means: func(t *telling) { t.demand(maxGap, "the cluster has not settled", t.settled) }},
	{Form: "{hosts} catch(es)? up", Means: func(t *telling) {
		set, newest := t.someone(), t.judge.released
		t.demand(maxGap, names(set)+" has not caught up", func() bool {
			return set == where(set, func(h quorum.Host) bool { return t.hosts[h].disk.holds(newest) })
		})
	}},
}

var aimedConditions = []prose.Rule[condition]{
	{Form: "{hosts} stands? for election", Means: func(t *telling) func() bool {
		var before [hostSlots]logpos.Term
		t.each(allSites, func(h *host) { before[h.id], _ = h.ballot() })
		return all(func(h *host) bool {
			term, vote := h.ballot()
			return term > before[h.id] && vote == h.id
		})(t)
	}},
	{Form: "{hosts} (has|have) voted for {hosts}", Means: func(t *telling) func() bool {
		voters, candidate := t.someone(), t.hosts[listed(t.someone())[0]]
		return func() bool {
			standsIn, _ := candidate.ballot()
			return voters == where(voters, func(h quorum.Host) bool {
				term, vote := t.hosts[h].ballot()
				return term == standsIn && vote == candidate.id
			})
		}
	}},
	{Form: "{hosts} are in one term", Means: func(t *telling) func() bool {
		hosts := listed(t.someone())
		return func() bool {
			first, _ := t.hosts[hosts[0]].ballot()
			return !slices.ContainsFunc(hosts, func(h quorum.Host) bool {
				term, _ := t.hosts[h].ballot()
				return term != first
			})
		}
	}},
	{Form: "nothing has been held back", Means: func(t *telling) func() bool {
		return func() bool { return !slices.ContainsFunc(t.filters, func(f *filter) bool { return len(f.held) > 0 }) }
	}},
	{Form: "{hosts} would restart at most one membership behind", Means: all(func(h *host) bool {
		unapplied := 0
		for i := h.disk.state.Commit + 1; i <= h.disk.Last().Index; i++ {
			if changesSeating(h.disk.entry(i)) {
				unapplied++
			}
		}
		return unapplied <= 1
	})},
}

// ballot is the term and the vote on the host's disk.
func (h *host) ballot() (logpos.Term, quorum.Host) {
	if allSites.Has(h.id) {
		return h.disk.state.Term, h.disk.state.Vote.Host()
	}
	return h.disk.witness.Term, h.disk.witness.Vote.Host()
}

func (f *filter) spares(m protocol.Message) bool {
	return slices.ContainsFunc(f.gaps, func(gap filter) bool { return gap.stops(m) })
}
