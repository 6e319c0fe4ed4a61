package safestop

import (
	"holdout/internal/voting/quorum"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/voting/policy"
)

// The twins are ash and dal, with nyc. Chi and den are in a second region, and lax is in the one that each case names.
func TestRegionsAndStandbys(t *testing.T) {
	for _, c := range []struct {
		stop, ignored, laxIn string
		ready                bool
		want                 string // empty if it is safe
	}{
		{"ash/log", "", "south", true, ""},
		{"dal/log", "", "south", true, ""},
		{"chi/log", "", "south", false, "dal/log is not yet ready to stand in"},
		{"chi/log", "east", "south", false, ""},
		{"east", "", "south", false, ""},
		{"west", "", "south", true, ""},
		{"south", "", "south", true, ""},
		{"west", "", "west", true, "the voters outside west could not go on"},
		{"east", "", "west", true, ""},
	} {
		s, lead := settled(2)
		for place, region := range map[string]string{"ash": "east", "dal": "east", "nyc": "east", "chi": "west", "den": "west", "lax": c.laxIn} {
			s.cluster.SetRegion(place, region)
		}
		cfg := s.cluster.Voting()
		lead.Outlook.Voting = policy.Planned(cfg.Sites, cfg.Witnesses, 0, cfg.Regions)
		lead.Voting.Sites = map[quorum.Host]voting.SiteStatus{s.cluster.HostOf("dal"): {Standby: true, Ready: c.ready}}
		err := CheckNames(s.cluster, cluster.Process(c.stop), strings.Fields(c.ignored))
		if err == nil {
			err = s.mayStop(cluster.Process(c.stop), strings.Fields(c.ignored))
		}
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
