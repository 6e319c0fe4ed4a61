package setup

import (
	"fmt"
	"holdout/internal/voting/quorum"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/voting/policy"
)

// advisedWitnesses is the fewest with which the last site survives the loss of any one of them.
const advisedWitnesses = 3

// Survives says, in whole lines, which losses a layout survives when nothing else is wrong, and warns of its weak points.
func Survives(c *cluster.Cluster) string {
	cfg := c.Voting()
	survey := policy.Planned(cfg.Sites, cfg.Witnesses, c.WitnessOnly(), cfg.Regions)
	var downfall []string
	for _, h := range policy.RegionDownfall(survey, c.RegionHosts(), func(sites quorum.HostSet) bool { return sites != 0 }) {
		downfall = append(downfall, c.FailureDomain(h))
	}
	var text strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	unit, spare := "site", len(downfall)-1
	if len(c.Regions()) > 0 {
		unit = "region"
	}
	switch {
	case spare < 0:
		say("This layout takes no writes, because it has no gateway.")
	case spare == 0:
		say("This layout has no %s to spare: losing %s stops writes.", unit, downfall[0])
	case spare == 1:
		say("This layout survives the loss of any one %s. Losing %s stops writes.", unit, strings.Join(downfall, ", then "))
	default:
		say("This layout survives the loss of any %d %ss, one at a time and 15 s apart. Losing %s stops writes.", spare, unit, strings.Join(downfall, ", then "))
	}
	if len(c.Regions()) == 0 {
		say("That takes each place to fail by itself. If some share a data center, give them a region.")
	} else {
		describeRegions(c, spare, say)
	}
	if n := len(c.Entries); n < advisedWitnesses {
		say("WARNING: %d witnesses are advised, and this layout has %d. With fewer, writes at the last site can stop while one is away. Add some with --witness.", advisedWitnesses, n)
	}
	return text.String()
}

func describeRegions(c *cluster.Cluster, spare int, say func(string, ...any)) {
	for _, site := range c.Sites {
		if twin := c.TwinOf(site.Name); twin != "" && site.Host < c.HostOf(twin) {
			say("%s and %s are twins: when %s is the last region, it survives the loss of either.", site.Name, twin, site.Region)
		}
	}
	if spare >= 0 && spare < len(c.SiteDomains())-1 {
		say("To go down to any one region, each region with a site needs a gateway, and a witness must be in a further region.")
	}
	var unlabelled []string
	for _, entry := range c.Entries {
		if entry.Region == "" {
			unlabelled = append(unlabelled, entry.Name)
		}
	}
	if unlabelled != nil {
		say("The loss of an entry point that has no region is not counted: %s.", strings.Join(unlabelled, ", "))
	}
}
