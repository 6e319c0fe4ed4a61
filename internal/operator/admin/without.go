package admin

import (
	"fmt"
	"slices"
	"strings"
)

// Without says what redundancy would be left if a place were taken out of
// service, or "" if it adds none now.
func (s Status) Without(place string) string {
	if _, isEntry := s.Entries[place]; isEntry {
		return s.withoutWitness(place) + s.regionsWithout(place)
	}
	twin := s.Sites[place].Twin
	if s.Sites[place].State == Standby {
		return fmt.Sprintf("Without %s, no twin stands by for %s.", place, twin)
	}
	if !slices.Contains(s.Voters, place) {
		return ""
	}
	if s.Sites[twin].State == Standby {
		return fmt.Sprintf("Its twin, %s, takes its vote within seconds. Until then: %s", twin, s.withoutVoter(place))
	}
	return s.withoutVoter(place)
}

func (s Status) withoutVoter(place string) string {
	left := slices.DeleteFunc(slices.Clone(s.Voters), func(site string) bool { return site == place })
	switch len(left) {
	case 0:
		return fmt.Sprintf("%s is the last voting site: without it nothing is writable.", place)
	case 1:
		return fmt.Sprintf("Without %s, only %s votes. New writes would have one copy, and losing %s would stop writes.", place, left[0], left[0])
	}
	voting := fmt.Sprintf("Without %s, %d of %d sites vote (%s)", place, len(left), len(s.Sites), strings.Join(left, ", "))
	if !s.Writable {
		return voting + "."
	}
	switch downfall := s.outlook.Without(s.cluster.HostOf(place)).Downfall(); len(downfall) {
	case 0:
		return voting + ", and writes would stop: the others lack data, or links."
	case 1:
		return fmt.Sprintf("%s, and losing %s would stop writes.", voting, s.cluster.FailureDomain(downfall[0]))
	default:
		return fmt.Sprintf("%s, and the cluster can lose %d more%s, one at a time.", voting, len(downfall)-1, when(len(s.Regions) > 0, " of its regions"))
	}
}

func (s Status) withoutWitness(entry string) string {
	if !s.Entries[entry].WitnessUp {
		return ""
	}
	left := 0
	for name, other := range s.Entries {
		if name != entry && other.WitnessUp {
			left++
		}
	}
	switch {
	case left == 0 && len(s.Voters) == 1:
		return fmt.Sprintf("Without %s, no witness is up to speak for the disk of %s. After every restart of its log, writes will wait for `holdout vouch %[2]s`.", entry, s.Voters[0])
	case left == 0:
		return fmt.Sprintf("Without %s, no witness is up. Of the last two sites, only the top-ranked could go on alone. "+
			"After every restart of its log, or of a last site's, writes would wait for `holdout vouch`.", entry)
	case left == 1:
		return fmt.Sprintf("Without %s, one witness is up. A last site that came back on an old disk would go unnoticed.", entry)
	}
	return fmt.Sprintf("Without %s, %d witnesses are up to break ties.", entry, left)
}
