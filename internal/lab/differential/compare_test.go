package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// same compares two replies exactly, except for times to live: the servers
// read their clocks apart. No counter comes near the range that those are in.
func same(a, b reply) bool {
	x, xOK := timeToLive(a)
	y, yOK := timeToLive(b)
	if xOK && yOK {
		return max(x-y, y-x) < lifetimeStep/10
	}
	return a.Line == b.Line && a.Bulk == b.Bulk && slices.EqualFunc(a.Items, b.Items, same)
}

func timeToLive(r reply) (int64, bool) {
	n, err := strconv.ParseInt(r.Line[1:], 10, 64)
	return n, r.Line[0] == ':' && err == nil && n > lifetimeStep/2 && n < 1e15
}

// pair is a connection to each server.
type pair struct {
	name           string
	holdout, redis *client
}

// compareRandomCommands has two connections, on different gateways, take turns
// on a few keys, so that each disturbs the other's watches.
func compareRandomCommands(t *testing.T, s servers, protocol int, seed uint64) {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, uint64(protocol))), prefix: t.Name()}
	var pairs []pair
	for _, gateway := range []string{"nyc", "lax"} {
		pairs = append(pairs, pair{gateway, dial(t, s.gateways[gateway], protocol), dial(t, s.redis, protocol)})
	}
	var history []string
	for range 300 {
		p, commands := pairs[g.IntN(len(pairs))], g.burst()
		got, want := p.holdout.pipeline(commands), p.redis.pipeline(commands)
		for i, args := range commands {
			history = append(history, fmt.Sprintf("%s: %.70q => %.200s", p.name, args, want[i]))
			if !same(got[i], want[i]) {
				t.Fatalf("Redis said:\n%s\nbut Holdout's last reply was %.200s", strings.Join(history[max(0, len(history)-40):], "\n"), got[i])
			}
		}
	}
}

// compareScans compares whole scans: cursors and pages are each server's own business.
func compareScans(t *testing.T, s servers) {
	g := &generator{Rand: rand.New(rand.NewPCG(1, 1)), prefix: "scan:"}
	holdout, redis := dial(t, s.gateways["den"], 2), dial(t, s.redis, 2)
	var setup [][]string
	for range 400 {
		setup = append(setup, []string{"SET", g.prefix + g.glob(3), "1"}, []string{"DEL", g.prefix + g.glob(4)})
	}
	holdout.pipeline(setup)
	redis.pipeline(setup)
	for i := range 150 {
		pattern, count := g.prefix+g.glob(6), "1000"
		if i == 0 {
			pattern, count = g.prefix+"*", "3"
		}
		if got, want := scanAll(holdout, pattern, count), scanAll(redis, pattern, count); !slices.Equal(got, want) {
			t.Fatalf("MATCH %s:\n got %q\nwant %q", pattern, got, want)
		}
	}
	for _, line := range []string{"SCAN", "SCAN x", "SCAN 0 COUNT", "SCAN 0 COUNT 0", "SCAN 0 COUNT x", "SCAN 0 FROB 1"} {
		if got, want := holdout.do(strings.Fields(line)...), redis.do(strings.Fields(line)...); !same(got, want) {
			t.Errorf("%s: got %v, want %v", line, got, want)
		}
	}
}

func scanAll(c *client, pattern, count string) (names []string) {
	for cursor := "0"; ; {
		page := c.do("SCAN", cursor, "MATCH", pattern, "COUNT", count)
		if len(page.Items) != 2 {
			c.t.Fatalf("SCAN %s: %v", cursor, page)
		}
		for _, name := range page.Items[1].Items {
			names = append(names, name.Bulk)
		}
		if cursor = page.Items[0].Bulk; cursor == "0" {
			slices.Sort(names)
			return slices.Compact(names)
		}
	}
}
