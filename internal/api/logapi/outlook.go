package logapi

import (
	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/voting/policy"
)

// Outlook is a leader's evidence on how many more sites can be lost.
type Outlook struct {
	Voting voting.Survey                        `json:"voting"`
	Copies map[voting.Host]cluster.PartitionSet `json:"copies"` // what each site could serve now
}

// Downfall is the shortest series of losses that could stop writes: see policy.Downfall.
func (o Outlook) Downfall() []voting.Host {
	return policy.Downfall(o.Voting, func(sites voting.HostSet) bool {
		missing := cluster.AllPartitions()
		for h := range sites.All() {
			missing = missing.Without(o.Copies[h])
		}
		return missing.Len() == 0
	})
}

// Without is the outlook once a host has been taken out of service in good order.
func (o Outlook) Without(h voting.Host) Outlook {
	return Outlook{policy.Without(o.Voting, h), o.Copies}
}

// CanLose is how many more sites a leader can lose, whichever they are, one at a time.
func (s *Status) CanLose() int { return max(0, len(s.Downfall)-1) }
