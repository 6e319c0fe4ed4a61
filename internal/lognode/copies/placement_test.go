package copies

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/voting/protocol"
)

// twoCopies is chi alone, with each partition on two of three stores. Partition 0 is on the first two.
func twoCopies() *cluster.Cluster {
	c := cluster.Loopback([]string{"chi"}, []string{"nyc"}, 3, 1000)
	c.Sites[0].Copies = 2
	c.Sites[0].Deal()
	return c
}

func TestTwoCopiesShareTheReads(t *testing.T) {
	table := NewTable(twoCopies(), "chi")
	routes := table.Routes(hear(table, nil, reports{"chi/store-0": at(900), "chi/store-1": at(905), "chi/store-2": at(910)}), nil)
	for _, store := range twoCopies().Stores("chi") {
		if share := routes.PartitionsOf(store); share.Len() < 80 || share.Len() > 91 || share.Without(twoCopies().PartitionsOf(store)).Len() > 0 {
			t.Errorf("%s answers for %d partitions: %v", store, share.Len(), share)
		}
	}
}

func TestASiteWithTwoCopiesOutlivesAStore(t *testing.T) {
	table := NewTable(twoCopies(), "chi")
	now := hear(table, reports{"chi/store-0": at(100)}, reports{"chi/store-1": at(900), "chi/store-2": at(950)})
	if routes := table.Routes(now, nil); routes.Uncovered.Len() > 0 || routes.StoreOf(0) != "chi/store-1" {
		t.Errorf("uncovered: %v; partition 0 is at %s", routes.Uncovered, routes.StoreOf(0))
	}
	if own := table.Own(now, 500); own != (protocol.Copy{Whole: true, Applied: 900}) {
		t.Errorf("its copy is %+v", own)
	}
	if got := trimOf(table, now, false); got != (trim{forced, "chi/store-0"}) {
		t.Errorf("for want of room, the trim is %+v", got)
	}
	if upTo, _ := table.Needs(now, base).Trim(wanted, base, false); upTo != 100 {
		t.Errorf("with room, the log is trimmed to %d, and its second copy is at 100", upTo)
	}
	if upTo, _ := table.Needs(now, forced).Trim(wanted, forced, false); upTo != wanted {
		t.Errorf("the log is trimmed only to %d, for a store that it has left behind", upTo)
	}
}

func TestTrimCountsOnNoSilentTwin(t *testing.T) {
	for name, heard := range map[string]reports{
		"the living one is behind": {"chi/store-1": at(100), "chi/store-2": at(900)},
		"either may come back":     {"chi/store-2": at(900)},
	} {
		table := NewTable(twoCopies(), "chi")
		now := hear(table, reports{"chi/store-0": at(900), "chi/store-1": at(100)}, heard)
		if got := trimOf(table, now, true); got != (trim{100, "chi/store-1"}) {
			t.Errorf("%s: the trim is %+v", name, got)
		}
	}
}

func TestAMovingPartitionIsWhereItIsReported(t *testing.T) {
	c := cluster.Loopback([]string{"chi"}, []string{"nyc"}, 2, 1000)
	table, from, to := NewTable(c, "chi"), at(900), at(600)
	from, to = holding(table, "chi/store-0", from), holding(table, "chi/store-1", to)
	to.Time = from.Time
	now := hear(table, nil, reports{"chi/store-0": from, "chi/store-1": to})

	c = c.Clone()
	c.Sites[0].Stores[0].Going.Add(0)
	c.Sites[0].Stores[1].Partitions.Add(0)
	table.Follow(c)
	if routes := table.Routes(now, nil); routes.StoreOf(0) != "chi/store-0" || routes.Uncovered.Len() > 0 || !table.Own(now, 0).Whole {
		t.Errorf("before it has arrived, partition 0 is at %s", routes.StoreOf(0))
	}
	to.Serves.Add(0)
	if routes := table.Routes(hear(table, nil, reports{"chi/store-1": to}), nil); routes.StoreOf(0) != "chi/store-1" {
		t.Errorf("once it has, it is at %s", routes.StoreOf(0))
	}

	c = c.Clone()
	c.Sites[0].Stores[0].Partitions.Remove(0)
	table.Follow(c)
	if got := trimOf(table, now, true); got != (trim{0, "chi/store-1"}) {
		t.Errorf("a copy that is about to be dropped lets the log trim: %+v", got)
	}
}
