package cluster

import (
	_ "embed"
	"holdout/internal/voting/quorum"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"
)

//go:embed testdata/two-sites.toml
var twoSites string

func parseEdited(old, new string) (*Cluster, error) {
	return Parse([]byte(strings.Replace(twoSites, old, new, 1)))
}

func example(t *testing.T) *Cluster {
	t.Helper()
	c, err := Load("testdata/two-sites.toml")
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestLookups(t *testing.T) {
	c := example(t)
	wantSettings := DefaultSettings()
	wantSettings.LogBytes, wantSettings.IDRetention, wantSettings.retentionOmitted = 64<<20, 24*time.Hour, true
	for i, check := range [][2]any{
		{c.Settings, wantSettings},
		{c.Processes(), []Process{"ash/log", "ash/store-0", "chi/log", "chi/store-0", "chi/store-1", "chi/store-2", "nyc/gateway", "nyc/witness"}},
		{c.Endpoint("chi/store-2").Peer, "10.0.2.4:7100"},
		{c.Endpoint("nyc/witness").Admin, "10.0.6.2:7200"},
		{c.Proxy("chi"), "10.0.2.9:3128"},
		{c.VoterAt(c.HostOf("nyc")), Process("nyc/witness")},
		{c.VoterAt(2), Process("chi/log")},
		{c.VoterAt(0), Process("")},
		{c.Voting().Sites, quorum.Hosts(1, 2)},
		{c.Voting().Witnesses, quorum.Hosts(6)},
	} {
		if !reflect.DeepEqual(check[0], check[1]) {
			t.Errorf("check %d: got %v, want %v", i, check[0], check[1])
		}
	}
	for _, stranger := range []Process{"", "chi", "chi/", "chi/store", "chi/store-3", "chi/store-01", "chi/store--1", "chi/x/store-0", "chi/gateway", "nyc/log", "nyc/gateway-0", "nyc/gateway-1", "nyc/gateway-", "sea/log"} {
		if c.Has(stranger) {
			t.Errorf("the cluster claims to have %q", stranger)
		}
	}
}

func TestMarshalRoundTrip(t *testing.T) {
	several := example(t)
	several.Entries[0].AddGateway(Endpoint{"a:1", "a:2"}, "a:3")
	firstGone, lastGone := several.Clone(), several.Clone()
	firstGone.Entries[0].Gateways, lastGone.Entries[0].Gateways = several.Entries[0].Gateways[1:], several.Entries[0].Gateways[:1]
	for _, c := range []*Cluster{example(t), several, firstGone, lastGone, Loopback([]string{"a", "b"}, []string{"x"}, 2, 7000)} {
		text, err := c.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		if again, err := Parse(text); err != nil || !reflect.DeepEqual(again, c) {
			t.Errorf("parsed %+v, %v from:\n%s", again, err, text)
		}
	}
}

func TestAWrongFileSaysWhatIsWrong(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`log_size`, `logsize`, `line 6: unknown field "settings.logsize"`},
		{`admin = "10.0.1.1:7200"`, `admni = "10.0.1.1:7200"`, `line 11: unknown field`},
		{`host = 1`, `host = "one"`, `line 10`},
		{`host = 1`, `host = 257`, `line 10`},
		{`"64MiB"`, `"64"`, `log_size = "64" is not a size`},
		{`"64MiB"`, `"99999999999TiB"`, `is not a size`},
		{`"64MiB"`, `"0B"`, `must be above zero`},
		{`log_size = "64MiB"`, `lag_bound = "5"`, `lag_bound = "5" is not a duration`},
		{`log_size = "64MiB"`, `election_timeout = "10ms"`, `must be from 180ms to 5s`},
		{`id = "c0ffee"`, ``, `id is missing`},
		{`name = "nyc"`, `name = "chi"`, `two places are named "chi"`},
		{`name = "nyc"`, `name = "../nyc"`, `cannot name a place`},
		{`host = 6`, `host = 2`, `chi and nyc both have host number 2`},
		{`host = 6`, ``, `nyc needs a host number`},
		{`host = 1`, `host = 3`, `rank order`},
		{`10.0.6.1:6379`, `10.0.2.3:7200`, `chi/store-1's admin address and nyc/gateway's client address are both 10.0.2.3:7200`},
		{`10.0.1.1:7100`, `10.0.1.1`, `ash/log's peer address is "10.0.1.1": it must be host:port`},
		{`{ peer = "10.0.1.2:7100", admin = "10.0.1.2:7200" },`, ``, `site ash has 0 stores`},
	} {
		if _, err := parseEdited(c.old, c.new); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %s", c.new, err, c.want)
		}
	}
}

// A file of format 5 may be that of a running cluster, which its upgrade must not stop.
func TestASettingThatBreaksAPromiseIsNeverUsed(t *testing.T) {
	for _, test := range []struct {
		setting, must string
		lag, deadline time.Duration
	}{
		{`lag_bound = "2m"`, "lag_bound must be from 2s to 5s", 5 * time.Second, 10 * time.Second},
		{`lag_bound = "1s"`, "lag_bound must be from 2s to 5s", 2 * time.Second, 10 * time.Second},
		{`command_deadline = "1ms"`, "command_deadline must be at least 100ms", 5 * time.Second, 100 * time.Millisecond},
		{`lag_bound = "2s"`, "", 2 * time.Second, 10 * time.Second},
	} {
		old, err := parseEdited(`log_size = "64MiB"`, test.setting)
		if err != nil {
			t.Fatalf("with %s in a file of format 5: %v", test.setting, err)
		}
		if lag := old.Voting().Timing.LagBound; lag != test.lag || old.Settings.CommandDeadline != test.deadline {
			t.Errorf("with %s, the lag bound is %v and the deadline %v", test.setting, lag, old.Settings.CommandDeadline)
		}
		if told := strings.Join(old.Amendments, ""); !strings.Contains(told, test.must) || test.must == "" && told != "" {
			t.Errorf("with %s, the operator is told %q", test.setting, told)
		}
		text, _ := old.Marshal()
		if _, err := Parse(text); err != nil {
			t.Errorf("with %s, the file that it gives out after the raise is refused: %v", test.setting, err)
		}
		name, _, _ := strings.Cut(test.setting, " ")
		text = regexp.MustCompile(name+` = .*`).ReplaceAll(text, []byte(test.setting))
		if _, err := Parse(text); (err == nil) != (test.must == "") || err != nil && !strings.Contains(err.Error(), test.must) {
			t.Errorf("with %s in a file of a later format: got %v, want %q", test.setting, err, test.must)
		}
	}
}

func TestTheElectionTimeoutIsTheLeastPromise(t *testing.T) {
	c, err := parseEdited(`log_size = "64MiB"`, `election_timeout = "3s"`)
	if err != nil {
		t.Fatal(err)
	}
	if timing := c.Voting().Timing; timing.Grant != 3*time.Second {
		t.Errorf("the lease grant is %v", timing.Grant)
	}
}

func TestEachPartitionHasOneStoreASite(t *testing.T) {
	for _, stores := range []int{1, 2, 3, 16, 255, Partitions} {
		c := Loopback([]string{"a"}, nil, stores, 7000)
		unowned := AllPartitions()
		for _, store := range c.Stores("a") {
			owned := c.PartitionsOf(store)
			if owned.Intersect(unowned) != owned || owned.Len() < Partitions/stores {
				t.Fatalf("of %d stores, %s owns %v", stores, store, owned)
			}
			unowned = unowned.Without(owned)
		}
		if unowned.Len() > 0 {
			t.Errorf("with %d stores nobody owns %v", stores, unowned)
		}
	}
}

func TestKeysNeverMove(t *testing.T) {
	if hash, p := KnownSecret.Hash([]byte("abc")), PartitionOf(KnownSecret, []byte("abc")); hash != 0xd15ad05b2871319d || p != 0xd1 {
		t.Errorf("hash %x, partition %x: data already on disk would be lost", hash, p)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(twoSites)
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := Parse([]byte(text)); err == nil {
			for _, p := range c.Processes() {
				c.Endpoint(p)
			}
		}
	})
}
