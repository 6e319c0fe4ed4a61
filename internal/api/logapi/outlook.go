package logapi

import (
	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/voting/policy"
	"holdout/internal/voting/quorum"
)

// Outlook is a leader's evidence on how many more sites or regions can be lost.
type Outlook struct {
	Voting voting.Survey                        `json:"voting"`
	Copies map[quorum.Host]cluster.PartitionSet `json:"copies"` // what each site could serve now, and take writes to
	// Regions has the places of every region, including those of a single place, which the survey leaves out.
	Regions []quorum.HostSet `json:"regions,omitempty"`
}

// Downfall is the shortest series of losses that could stop writes. Each is of a whole region,
// or of a site that is in none: see policy.RegionDownfall.
func (o Outlook) Downfall() []quorum.Host {
	return policy.RegionDownfall(o.Voting, o.Regions, o.covers)
}

// SiteDownfall is Downfall where only sites are lost, each by itself.
func (o Outlook) SiteDownfall() []quorum.Host { return policy.Downfall(o.Voting, o.covers) }

func (o Outlook) covers(sites quorum.HostSet) bool {
	missing := cluster.AllPartitions()
	for h := range sites.All() {
		missing = missing.Without(o.Copies[h])
	}
	return missing.Len() == 0
}

// Without is the outlook once a host has been taken out of service in good order.
func (o Outlook) Without(h quorum.Host) Outlook {
	o.Voting = policy.Without(o.Voting, h)
	return o
}

// AfterLosing is the outlook just after some places have been lost at once, without warning.
func (o Outlook) AfterLosing(places quorum.HostSet) Outlook {
	o.Voting = policy.AfterLosing(o.Voting, places)
	return o
}

// CanLose is how many more regions a leader can lose, whichever they are, one at a time. A site that
// has no region counts as one. The leader can lose at least as many sites.
func (s *Status) CanLose() int { return max(0, len(s.Downfall)-1) }

// CanLoseSites is CanLose where only sites are lost, each by itself.
func (s *Status) CanLoseSites() int { return max(s.CanLose(), len(s.SiteDownfall)-1) }

// Foresee fills in a leader's downfalls from its outlook.
func (s *Status) Foresee(c *cluster.Cluster) {
	s.Downfall, s.SiteDownfall = nil, nil
	for _, h := range s.Outlook.Downfall() {
		s.Downfall = append(s.Downfall, c.FailureDomain(h))
	}
	if len(s.Outlook.Regions) > 0 {
		for _, h := range s.Outlook.SiteDownfall() {
			s.SiteDownfall = append(s.SiteDownfall, c.VoterAt(h).Place())
		}
	}
}
