package maintenance

import (
	"strings"
	"testing"

	"holdout/internal/api/logapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// Every gateway in the survivor's layout answers. But the lost voters are a quorum, and may have added another.
func TestTheFenceIsNotOverstated(t *testing.T) {
	c := cluster.Loopback([]string{"ash", "chi", "sea"}, []string{"nyc"}, 1, 1)
	r := &Recovery{founder: "sea/log", survivors: &survivors{
		members: members{layout: c, up: map[cluster.Process]*cluster.Cluster{"sea/log": c, "nyc/gateway": c}},
		logs:    map[cluster.Process]logapi.Remains{"sea/log": {Bulletin: protocol.Bulletin{Voters: quorum.Half{Sites: c.Voting().Sites}}}},
	}}
	if text := r.Warning(); strings.Contains(text, "no client") || !strings.Contains(text, "Make sure that they are off") {
		t.Errorf("with no word of another entry point, it says:\n%s", text)
	}
	r.claimed = []*cluster.Cluster{cluster.Loopback([]string{"ash", "chi", "sea"}, []string{"nyc", "bos"}, 1, 1)}
	if text := r.Warning(); !strings.Contains(text, "through the gateway at bos until") {
		t.Errorf("though nyc has heard of bos, it says:\n%s", text)
	}
	r.claimed[0] = c.Clone()
	r.claimed[0].Entries[0].Gateways = []cluster.Gateway{{Number: 0}, {Number: 1}}
	if text := r.Warning(); !strings.Contains(text, "through the gateway at nyc until") {
		t.Errorf("though nyc has a second gateway that does not answer, it says:\n%s", text)
	}
}

func TestTheVotersAreCalledFencedOnlyIfNoOneDiskCanUndoThat(t *testing.T) {
	c := cluster.Loopback([]string{"ash", "chi", "dal", "sjc", "sea"}, []string{"nyc", "den", "lax"}, 1, 1)
	all, last := quorum.Seat(c.Voting().Sites, c.Voting().Witnesses), quorum.Seat(quorum.Hosts(c.HostOf("chi")), c.Voting().Witnesses)
	byPanel, pair := last, quorum.Hosts(c.HostOf("ash"), c.HostOf("chi"))
	byPanel.FencedByPanel = true
	twins := quorum.Regions{pair}.Seat(pair, c.Voting().Witnesses)
	for _, test := range []struct {
		voters quorum.Half
		told   string // ? marks a suspect, and - an empty disk
		want   string
	}{
		{all, "sea sjc dal ash", "are fenced"},
		{all, "sea sjc dal", "are fenced"},
		{all, "sea sjc dal-", "MAY NOT BE FENCED"},
		{all, "sea sjc dal?", "MAY NOT BE FENCED"},
		{all, "sea sjc dal? ash", "are fenced"},
		{all, "sea sjc", "CANNOT BE FENCED"},
		{last, "sea? nyc den lax", "are fenced"},
		{last, "sea? nyc den", "are fenced"},
		{last, "sea? nyc den-", "MAY NOT BE FENCED"},
		{last, "sea? chi", "MAY NOT STAY FENCED"},
		{last, "sea? chi nyc", "are fenced"},
		{quorum.Seat(last.Sites, quorum.Hosts(c.HostOf("nyc"))), "sea? nyc", "MAY NOT STAY FENCED"},
		{quorum.Seat(quorum.Hosts(c.HostOf("sea")), c.Voting().Witnesses), "sea nyc", "MAY NOT STAY FENCED"},
		{byPanel, "sea? chi nyc", "MAY NOT STAY FENCED"},
		{byPanel, "sea? nyc den", "are fenced"},
		{twins, "sea? nyc den lax", "are fenced"},
		{twins, "sea? nyc den", "are fenced"},
		{twins, "sea? ash chi nyc", "MAY NOT STAY FENCED"},
		{twins, "sea? ash nyc", "CANNOT BE FENCED"},
		{quorum.Half{}, "sea- nyc-", "CANNOT BE FENCED"},
	} {
		s := &survivors{
			members: members{layout: c, up: map[cluster.Process]*cluster.Cluster{}}, logs: map[cluster.Process]logapi.Remains{},
			statuses: map[cluster.Process]logapi.Status{}, witnesses: map[cluster.Process]witnessapi.Status{},
		}
		for word := range strings.FieldsSeq(test.told) {
			p, suspect, bulletin := c.VoterAt(c.HostOf(word[:3])), word[3:] == "?", protocol.Bulletin{Voters: test.voters}
			if s.up[p] = c; word[3:] == "-" {
				bulletin = protocol.Bulletin{}
			}
			if p.Role() == cluster.RoleWitness {
				s.witnesses[p] = witnessapi.Status{Voting: voting.WitnessStatus{Suspect: suspect, Bulletin: bulletin}}
			} else {
				s.logs[p], s.statuses[p] = logapi.Remains{Bulletin: bulletin}, logapi.Status{Voting: voting.Status{Suspect: suspect}}
			}
		}
		text := (&Recovery{founder: "sea/log", survivors: s}).fence(s.up, "are")
		if !strings.Contains(text, test.want) || !strings.Contains(text, " off") {
			t.Errorf("with %s told, want %q, and it says:\n%s", test.told, test.want, text)
		}
	}
}
