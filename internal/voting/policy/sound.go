package policy

import (
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

import "holdout/internal/voting"

// Sound is the survey of a cluster in which all of these hosts have seats, and nothing is wrong.
func Sound(sites, witnesses quorum.HostSet) voting.Survey {
	all := sites | witnesses
	s := voting.Survey{Voters: quorum.Seat(sites, witnesses), Sites: sites, Fit: all, Eligible: all, Contenders: sites, Reach: map[host]protocol.Reach{}}
	for site := range sites.All() {
		reach := protocol.Reach{Hears: all, Gateways: witnesses, Whole: true}
		for h := range (all &^ one(site)).All() {
			reach.Links = append(reach.Links, protocol.Link{To: h})
		}
		s.Reach[site] = reach
	}
	return s
}
