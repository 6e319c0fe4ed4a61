package admin

import (
	"cmp"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
)

// A split is the places of two histories that have met. No log leads while both run.
type split struct {
	earlier, later []string // by their terms where they differ
	ordered        bool     // all who speak of it agree on which is the later
	// strangers means that nothing shows that they were ever one cluster. Their terms then say nothing of which came first.
	strangers                  bool
	earlierWrites, laterWrites uint64
}

// split goes by what the logs say of their opponents.
func (a answers) split(s Status) (sides split, found bool) {
	later := map[string]bool{}
	sides.ordered = true
	for _, site := range s.siteNames() {
		if a.logs[site] == nil {
			continue
		}
		for _, o := range a.logs[site].Voting.Opponents {
			other := cluster.Process(o.Name).Place()
			own, known := later[site]
			if theirs, placed := later[other]; !known {
				own = placed && !theirs || !placed && !o.Later
			}
			if other == site { // its own store, which has a remedy of its own
				continue
			}
			later[site], later[other] = own, !own
			sides.ordered = sides.ordered && o.Later != own
		}
	}
	// A log heeds no witness that has once agreed with it, so those are told by their markers.
	for _, site := range s.siteNames() {
		for witness, marker := range a.markers {
			if _, placed := later[witness.Place()]; placed || !later[site] || a.logs[site] == nil {
				continue
			}
			if last := a.logs[site].Voting.Last; leadsTo(marker, last) || leadsTo(last, marker) {
				later[witness.Place()] = true
			}
		}
	}
	for place, is := range later {
		if is {
			sides.later = append(sides.later, place)
		} else {
			sides.earlier = append(sides.earlier, place)
		}
	}
	slices.Sort(sides.earlier)
	slices.Sort(sides.later)
	sides.strangers = a.originOf(sides.earlier) != a.originOf(sides.later)
	sides.earlierWrites, sides.laterWrites = a.writesAt(sides.earlier), a.writesAt(sides.later)
	// Against stores and entry points alone, the logs are simply on old disks.
	runsALog := func(place string) bool { return a.logs[place] != nil }
	return sides, slices.ContainsFunc(sides.earlier, runsALog) && slices.ContainsFunc(sides.later, runsALog)
}

func leadsTo(p, end logpos.Position) bool {
	return logpos.History{End: end}.Compare(p) == logpos.Contained
}

// originOf is the first entry of one side's history, if any of its logs knows that.
func (a answers) originOf(places []string) (origin logpos.Position) {
	for _, place := range places {
		if log := a.logs[place]; log != nil {
			origin = cmp.Or(origin, log.Voting.Origin)
		}
	}
	return origin
}

// writesAt goes by one side's own stores, since a log also counts what the other side's stores report.
func (a answers) writesAt(places []string) (writes uint64) {
	for name, store := range a.stores {
		if slices.Contains(places, name.Place()) {
			writes = max(writes, store.Writes)
		}
	}
	return writes
}

func (s split) reason() string {
	return fmt.Sprintf("there are two histories, that of %s and that of %s, and neither side goes on while the other runs", and(s.earlier), and(s.later))
}

func (s split) remedy() string {
	if s.strangers {
		return fmt.Sprintf("Nothing shows that they were ever one cluster, so `holdout format` may have been run on replacement disks. Empty nothing yet. "+
			"The stores of %s have had %d writes in all, and those of %s %d. Find out which side has your ledger, and see \"Two clusters\" in the runbooks.",
			and(s.earlier), s.earlierWrites, and(s.later), s.laterWrites)
	}
	step := "Find out which side was started on old disks, and stop it."
	if s.ordered {
		step = fmt.Sprintf("Most likely %s came back on old disks. Make sure of that, and then stop %[1]s.", and(s.later))
	}
	return step + " If writes do not resume within 10 s, restart the other side's logs. Keep the stopped side's folders, which alone have what it acknowledged, " +
		"and start it on empty ones. See \"Two histories\" in the runbooks."
}
