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
	for _, c := range []struct {
		stores, site string // a capital letter is a converted store of that site
		evenIfLast   bool
		want         string
	}{
		{"a b c", "a", false, "[] <nil>"},
		{"A a b c", "a", false, "[] <nil>"},
		{"A A b c", "b", false, "[a/store-0 a/store-1] <nil>"},
		{"A b c", "witness", false, "[] <nil>"},
		{"A B c d", "c", false, "[a/store-0 b/store-1] <nil>"},
		{"A B c", "c", false, fmt.Sprint("[] ", ErrLastUnconvertedSite)},
		{"A B c", "c", true, "[a/store-0 b/store-1] <nil>"},
		{"A b", "b", true, "[a/store-0] <nil>"},
		{"A B C", "c", false, "[] <nil>"},
	} {
		stores := storeStatuses{}
		for i, letter := range strings.Fields(c.stores) {
			site := strings.ToLower(letter)
			stores[cluster.Process(fmt.Sprint(site, "/store-", i))] = storeapi.Status{AccountFiles: site != letter}
		}
		if converted, err := stores.toCompareBefore(c.site, c.evenIfLast); fmt.Sprintln(converted, err) != c.want+"\n" {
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
