package cluster

import (
	"errors"
	"holdout/internal/voting/quorum"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"holdout/internal/format"
)

// withRegions has the twins a and b with the entry point x, the site c by itself, and the lone witness y.
func withRegions() *Cluster {
	c := Loopback([]string{"a", "b", "c"}, []string{"x", "y"}, 1, 1000)
	c.Sites[0].Region, c.Sites[1].Region, c.Entries[0].Region = "east", "east", "east"
	c.Entries[1] = Entry{Name: "y", Host: 5, Region: "south", Witness: c.Entries[1].Witness}
	return c
}

func TestRegionLookups(t *testing.T) {
	c := withRegions()
	for i, check := range [][2]any{
		{c.Regions(), []string{"east", "south"}},
		{c.SiteDomains(), []string{"east", "c"}},
		{c.Voting().Regions, quorum.Regions{quorum.Hosts(1, 2, 4)}},
		{c.WitnessOnly(), quorum.Hosts(5)},
		{[]string{c.TwinOf("a"), c.TwinOf("b"), c.TwinOf("c"), c.TwinOf("x")}, []string{"b", "a", "", ""}},
		{c.ProcessesOf("east"), []Process{"a/log", "a/store-0", "b/log", "b/store-0", "x/gateway", "x/witness"}},
		{c.ProcessesOf("south"), []Process{"y/witness"}},
		{c.ProcessesOf(""), []Process(nil)},
		{c.StandsBy("b", []string{"a", "c"}), true},
		{c.StandsBy("b", []string{"a"}), false}, // it is due to vote
		{c.StandsBy("b", []string{"c"}), false},
		{c.StandsBy("b", []string{"a", "b"}), false},
	} {
		if !reflect.DeepEqual(check[0], check[1]) {
			t.Errorf("check %d: got %v, want %v", i, check[0], check[1])
		}
	}
}

func TestRegionsSurviveTheFileAndTheLayout(t *testing.T) {
	c := withRegions()
	c.Version = 3
	text, err := c.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := Parse(text)
	decoded, decodeErr := c.WithLayout(c.EncodeLayout())
	if err := errors.Join(err, decodeErr); err != nil {
		t.Fatal(err)
	}
	for _, got := range []*Cluster{parsed, decoded} {
		if !got.Agrees(&c.Layout) || !reflect.DeepEqual(got.RegionHosts(), c.RegionHosts()) || got.WitnessOnly() != c.WitnessOnly() {
			t.Errorf("got %+v", got.Layout)
		}
	}
	if _, err := Parse([]byte(strings.Replace(string(text), "'south'", "'east'", 1))); err == nil || !strings.Contains(err.Error(), "edited by hand") {
		t.Errorf("a region that was edited by hand gave %v", err)
	}
}

func TestBadRegionsAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Cluster){
		"would have 3 sites":           func(c *Cluster) { c.Sites[2].Region = "east" },
		"cannot name a region":         func(c *Cluster) { c.Sites[2].Region = "US East" },
		"both a place and a region":    func(c *Cluster) { c.Sites[2].Region = "x" },
		"no entry point has a gateway": func(c *Cluster) { c.Entries[0].Gateways = nil },
	} {
		c := withRegions()
		spoil(c)
		if err := c.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestOnlyANewClusterGetsTheNewestFormatUnasked(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.toml")
	if err := os.WriteFile(path, []byte(twoSites), 0o600); err != nil {
		t.Fatal(err)
	}
	for want, load := range map[format.Version]func(string) (*Cluster, error){format.Oldest: Load, format.Newest: LoadNew} {
		if c, err := load(path); err != nil || c.Format != want {
			t.Errorf("got %+v, %v; want format %d", c, err, want)
		}
	}
}

func TestAFileOrALayoutOfAnOlderFormatGetsTheOldestThatRuns(t *testing.T) {
	for stated, want := range map[string]format.Version{"": format.Oldest, "format = 5\n": format.Oldest, "format = 7\n": format.Oldest, "format = 9\n": format.Fifth} {
		c, err := Parse([]byte(stated + strings.Replace(twoSites, "[[site]]\n", "[[site]]\nregion = 'east'\n", 1)))
		if err != nil || c.Format != want {
			t.Fatalf("a file with %q gave %+v, %v", stated, c, err)
		}
		c.Format = format.Second
		if kept, err := c.WithLayout(c.EncodeLayout()); err != nil || kept.Format != format.Oldest {
			t.Errorf("a layout of format 6 gave %+v, %v", kept, err)
		}
	}
}
