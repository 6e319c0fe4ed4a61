package maintenance

import (
	"fmt"
	"strings"
	"testing"

	"holdout/internal/api/scrubapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
)

func TestEachLaterSiteAwaitsAScrubAndTheLastOneARequest(t *testing.T) {
	const current = 100
	var first cluster.PartitionSet
	first.Add(0)
	last := fmt.Sprint("[] ", ErrLastUnconvertedSite)
	for _, c := range []struct {
		// A capital letter is a converted store of that site. With < or > it has only the first partition or the others,
		// with - it is behind, and with ! it is out of service.
		stores, site string
		evenIfLast   bool
		want         string
	}{
		{"a b c", "a", false, "[] <nil>"},
		{"A a b c", "a", false, "[] <nil>"},
		{"A A b c", "b", false, "[a/store-0 a/store-1] <nil>"},
		{"A b c", "witness", false, "[] <nil>"},
		{"A B c d", "c", false, "[a/store-0 b/store-1] <nil>"},
		{"A B c", "c", false, last},
		{"A b c< c>", "b", false, "[a/store-0] <nil>"},
		{"A b c>", "b", false, last},
		{"A b c< C>", "b", false, last},
		{"A b c< d>", "b", false, last},
		{"A b c-", "b", false, last},
		{"A b c!", "b", false, last},
		{"A b c-", "b", true, "[a/store-0] <nil>"},
		{"A B c", "c", true, "[a/store-0 b/store-1] <nil>"},
		{"A b", "b", true, "[a/store-0] <nil>"},
		{"A B C", "c", false, "[] <nil>"},
	} {
		stores, stocks := storeStatuses{}, map[cluster.Process]storeapi.Stock{}
		for i, word := range strings.Fields(c.stores) {
			site, stock := strings.ToLower(word[:1]), storeapi.Stock{Applied: current, Partitions: cluster.AllPartitions()}
			switch word[1:] {
			case "<":
				stock.Partitions = first
			case ">":
				stock.Partitions = stock.Partitions.Without(first)
			case "-":
				stock.Applied--
			case "!":
				stock = storeapi.Stock{}
			}
			name := cluster.Process(fmt.Sprint(site, "/store-", i))
			stores[name], stocks[name] = storeapi.Status{AccountFiles: site != word[:1]}, stock
		}
		converted, err := stores.toCompareBefore(c.site, c.evenIfLast, func() error { return stores.requireWayBack(c.site, stocks, current) })
		if fmt.Sprintln(converted, err) != c.want+"\n" {
			t.Errorf("%+v gave %v, %v", c, converted, err)
		}
	}
}

func TestOnlyAScrubThatComparedTheConvertedStoresAndAgreedVouchesForThem(t *testing.T) {
	converted := []cluster.Process{"a/store-0"}
	for _, pass := range []scrubapi.Pass{{Differing: 1}, {Alone: 1}, {Skipped: map[cluster.Process]string{"a/store-0": "it is down"}}} {
		if vouchesFor(pass, converted) == nil {
			t.Errorf("%+v vouches", pass)
		}
	}
	if err := vouchesFor(scrubapi.Pass{Skipped: map[cluster.Process]string{"c/store-0": "it is down"}}, converted); err != nil {
		t.Error(err)
	}
}
