package demo

import (
	"slices"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/topology"
)

func TestARetiredGatewaysPortIsNotGivenAway(t *testing.T) {
	c := layOut(7000, 1, 1, 1, nil)
	retired := c.Entries[2].Gateways[0]
	c.Entries = c.Entries[:2]
	if given, err := SpareIn(c).Take(5); err != nil || slices.Contains(given, retired.Client) {
		t.Errorf("clients still dial %s, and a newcomer gets %v (%v)", retired.Client, given, err)
	}
}

func TestTheLargestDemoFitsItsPorts(t *testing.T) {
	expectFits(t, layOut(7000, maxStores, 1, maxGateways, nil))
	expectFits(t, layOut(7000, maxStoresWithRegions, 1, maxGateways, topology.Regions()))
}

func expectFits(t *testing.T, c *cluster.Cluster) {
	if err := c.Validate(); err != nil {
		t.Fatal(err)
	}
	if last := c.Entries[2].Gateways[maxGateways-1].Admin; portOf(last) >= 7000+firstProxyOffset {
		t.Errorf("%s belongs to the link simulator", last)
	}
}
