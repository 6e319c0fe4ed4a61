package logapi

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/voting/policy"
)

func TestACopyThatWasRuledAgainstIsNoSpare(t *testing.T) {
	type stores = []cluster.Process
	for name, test := range map[string]struct {
		ruling                cluster.Ruling
		spare, diskDisposable bool // of ash
	}{
		"no ruling":        {cluster.Ruling{}, true, true},
		"a dispute":        {cluster.Ruling{Disputed: true, Suspects: stores{"ash/store-0", "chi/store-0"}}, true, false},
		"ash is trusted":   {cluster.Ruling{Trusted: stores{"ash/store-0"}, Suspects: stores{"chi/store-0"}}, false, false},
		"chi is unproven":  {cluster.Ruling{Trusted: stores{"ash/store-0"}}, true, false},
		"both are trusted": {cluster.Ruling{Trusted: stores{"ash/store-0", "chi/store-0"}}, true, true},
	} {
		c := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, 1)
		c.SetRuling(0, test.ruling)
		lead := &Status{Voters: []string{"ash", "chi"}, Outlook: Outlook{Voting: policy.Sound(c.Voting().Sites, c.Voting().Witnesses)}}
		all := cluster.AllPartitions()
		in := InService{Cluster: c, Leader: lead, Copies: map[cluster.Process]cluster.PartitionSet{"ash/store-0": all, "chi/store-0": all}}
		lead.Outlook.Copies = in.WritableCopies()

		if downfall := lead.Outlook.Downfall(); (len(downfall) == 2) != test.spare {
			t.Errorf("%s: the downfall is %v", name, downfall)
		}
		if err := in.Needs("ash/store-0", MakingWay); (err == nil) != test.spare {
			t.Errorf("%s: stopping the store of ash: %v", name, err)
		}
		if err := in.NeedsDiskOf("ash/store-0"); (err == nil) != test.diskDisposable {
			t.Errorf("%s: giving up the disk of ash: %v", name, err)
		}
	}
}

func TestAStoreThatIsPassedOverIsNoSpare(t *testing.T) {
	c, all := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, 1), cluster.AllPartitions()
	lead := &Status{Voters: []string{"ash", "chi"}, Outlook: Outlook{Voting: policy.Sound(c.Voting().Sites, c.Voting().Witnesses)}}
	lead.Sites = map[string]SiteStatus{"ash": {Stores: map[cluster.Process]StoreStatus{"ash/store-0": {InTouch: true, PassedOver: true}}}}
	in := InService{Cluster: c, Leader: lead, Copies: map[cluster.Process]cluster.PartitionSet{"ash/store-0": all, "chi/store-0": all}}
	lead.Outlook.Copies = in.WritableCopies()
	if lead.Foresee(c); lead.CanLose() != 0 || in.Needs("chi/log", MakingWay) == nil {
		t.Errorf("chi can be spared, and the downfall is %v", lead.Downfall)
	}
	if err := in.Needs("ash/store-0", MakingWay); err != nil {
		t.Errorf("the slow store cannot be stopped for its repair: %v", err)
	}
	lead.Sites["chi"] = SiteStatus{Stores: map[cluster.Process]StoreStatus{"chi/store-0": {InTouch: true}}}
	if stop, drain := in.Needs("chi/store-0", MakingWay), in.NeedsRoomAt("chi"); stop == nil || drain == nil {
		t.Errorf("a stop of the store that keeps up gives %v, and a drain of its site %v", stop, drain)
	}
}
