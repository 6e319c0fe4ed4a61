package policy

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/voting"
	"holdout/internal/voting/linkstat"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// sound numbers the sites from 1, and the witnesses after them.
func sound(sites, witnesses int) voting.Survey {
	return Sound(1<<(sites+1)-2, (1<<witnesses-1)<<(sites+1))
}

func cut(s voting.Survey, a, b host) {
	for from, to := range map[host]host{a: b, b: a} {
		if reach, isSite := s.Reach[from]; isSite {
			reach.Hears, reach.Gateways = reach.Hears&^one(to), reach.Gateways&^one(to)
			reach.Links = slices.DeleteFunc(reach.Links, func(l protocol.Link) bool { return l.To == to })
			s.Reach[from] = reach
		}
	}
}

// spoiled is two sites and one entry point, with something wrong on the link from the second site to that.
func spoiled(spoil func(*protocol.Link)) voting.Survey {
	s := sound(2, 1)
	s.Demand = protocol.Demand{Log: 5000, Requests: 500_000, Replies: 1000}
	spoil(&s.Reach[2].Links[1])
	return s
}

// The simulator tries the answers out on five sites. This is about the search's size, and its corners.
func TestDownfall(t *testing.T) {
	anyCopy := func(sites hosts) bool { return sites != 0 }
	halves := func(sites hosts) bool { return sites.Has(1) || sites.Has(2) && sites.Has(3) }
	unwitnessed := Without(sound(40, 1), 41) // its gateway still runs
	dying, holed := sound(3, 3), sound(3, 3)
	dying.Fit, holed.Holed = dying.Fit&^one(3), quorum.Hosts(2, 3)
	// Site 3 reaches every witness, and no gateway.
	stranded := sound(5, 3)
	stranded.Reach[3] = protocol.Reach{Hears: stranded.Fit, Links: stranded.Reach[3].Links}
	// If 2 were voted out before 3, and then 1 were lost, 3 and 4 would be left, which cannot hear each other.
	uneven := sound(4, 2)
	uneven.Holed = quorum.Hosts(2, 3)
	cut(uneven, 3, 4)
	sluggish := sound(3, 3)
	sluggish.Disks = map[host]time.Duration{3: 300 * time.Millisecond}
	// The link between 2 and 3 is just too thin, so the leader may or may not drop one of them.
	marginal := sound(4, 3)
	marginal.Demand.Log = 100
	for i, l := range marginal.Reach[2].Links {
		if l.To == 3 {
			marginal.Reach[2].Links[i].Capacity = protocol.Capacity{Out: 80, In: 80}
		}
	}
	paused, resending := sound(2, 1), sound(2, 1)
	paused.Reach[1].Links[0].Loss = linkstat.SlightLoss
	resending.Reach[1].Links[0].Loss, resending.Reach[2].Links[0].Loss = linkstat.SlightLoss, linkstat.SlightLoss
	// Site 2 has two sound witnesses, but their gateways are down.
	unproven := sound(2, 3)
	for site, reach := range unproven.Reach {
		reach.Gateways = one(3)
		unproven.Reach[site] = reach
	}
	unproven.Reach[2].Links[1].Loss = linkstat.DoubtfulLoss
	riddled := sound(20, 3)
	riddled.Holed = riddled.Sites &^ quorum.Hosts(1, 2)
	for name, test := range map[string]struct {
		voting.Survey
		covers func(hosts) bool
		losses int
	}{
		"forty sites":                        {sound(40, 3), anyCopy, 40},
		"forty, with no witness":             {unwitnessed, anyCopy, 39},
		"no gateway":                         {sound(3, 0), anyCopy, 0},
		"one witness is enough":              {sound(2, 1), anyCopy, 2},
		"two of three, before the shrink":    {dying, anyCopy, 1},
		"two of three, after a planned stop": {Without(sound(3, 3), 3), anyCopy, 2},
		"two holes in different partitions":  {holed, halves, 2},
		"one that no gateway reaches":        {stranded, anyCopy, 4},
		"a hole that cannot be spared":       {uneven, anyCopy, 2},
		"too many holes to search":           {riddled, anyCopy, 1},
		"a log that may stall":               {sluggish, anyCopy, 1},
		"a link that may be kept":            {marginal, anyCopy, 2},
		"a witness that missed one probe":    {spoiled(func(l *protocol.Link) { l.Loss = 3 }), anyCopy, 2},
		"a witness behind a lossy link":      {spoiled(func(l *protocol.Link) { l.Loss = 12 }), anyCopy, 1},
		"a link that is not proven":          {spoiled(func(l *protocol.Link) { l.Loss = linkstat.DoubtfulLoss }), anyCopy, 1},
		"no proven link to a gateway":        {unproven, anyCopy, 1},
		"a site that pauses now and then":    {paused, anyCopy, 2},
		"a link that keeps resending":        {resending, anyCopy, 1},
		"no room for a witness's answers":    {spoiled(func(l *protocol.Link) { l.Capacity.In = 1000 }), anyCopy, 1},
		"no room for the requests":           {spoiled(func(l *protocol.Link) { l.Capacity.In = 300_000 }), anyCopy, 1},
		"a trickle that carries the load":    {spoiled(func(l *protocol.Link) { l.Capacity.Out = 20_000 }), anyCopy, 1},
		"a limit with room":                  {spoiled(func(l *protocol.Link) { l.Capacity.Out = 200_000 }), anyCopy, 2},
		"no leader":                          {voting.Survey{}, anyCopy, 0},
	} {
		if downfall := Downfall(test.Survey, test.covers); len(downfall) != test.losses {
			t.Errorf("%s: the downfall is %v, not of %d", name, downfall, test.losses)
		}
	}
}
