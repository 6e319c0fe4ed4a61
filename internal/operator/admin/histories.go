package admin

import (
	"fmt"
	"slices"

	"holdout/internal/cluster"
)

// A split is the places of two histories that have met. No log leads while both run.
type split struct {
	earlier, later []string // by their terms where they differ
	ordered        bool     // all who speak of it agree on which is the later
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
			if last := a.logs[site].Voting.Last; marker.Term == last.Term && marker.Mark == last.Mark {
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
	// Against stores and entry points alone, the logs are simply on old disks.
	runsALog := func(place string) bool { return a.logs[place] != nil }
	return sides, slices.ContainsFunc(sides.earlier, runsALog) && slices.ContainsFunc(sides.later, runsALog)
}

func (s split) reason() string {
	return fmt.Sprintf("there are two histories, that of %s and that of %s, and neither side goes on while the other runs", and(s.earlier), and(s.later))
}

func (s split) remedy() string {
	step := "Find out which side was started on old disks, and stop it."
	if s.ordered {
		step = fmt.Sprintf("Most likely %s came back on old disks. Make sure of that, and then stop %[1]s.", and(s.later))
	}
	return step + " If writes do not resume within 10 s, restart the other side's logs. Keep the stopped side's folders, which alone have what it acknowledged, " +
		"and start it on empty ones. See \"Two histories\" in the runbooks."
}
