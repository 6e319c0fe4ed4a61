package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// compareStreams copies Holdout's postings into a stream of Redis, with their cursors as its ids, and asks both the same.
// Nothing else may make postings meanwhile.
func compareStreams(t *testing.T, s servers) {
	holdout, redis := dial(t, s.gateways["nyc"], 2), dial(t, s.redis, 2)
	holdout.pipeline([][]string{{"OPEN", "stream:a", "1000"}, {"OPEN", "stream:b", "0"}})
	for n := range 12 {
		holdout.do(strings.Fields(fmt.Sprint("TRANSFER stream:", n, strings.Repeat(" stream:a stream:b 1", 1+n%3)))...)
		time.Sleep(time.Duration(n%3) * time.Millisecond)
	}
	bounds := []string{"-", "+", "0", "0-0", "(0", "(0-0", "(-", "(+", "(", "$", "x", "5-", "-5", "5-*", "05-00", "1-2-3",
		"18446744073709551615", "18446744073709551616", "18446744073709551615-18446744073709551615", "(18446744073709551615-18446744073709551615"}
	var starts []string
	// Reading forward from a pair that is no cursor gets FORKED, where Redis takes it for a time.
	madeUp, cursors := []string{"05-01"}, map[string]bool{}
	for i, entry := range holdout.do("XRANGE", "postings", "-", "+").Items {
		cursor := entry.Items[0].Bulk
		add := []string{"XADD", "postings", cursor}
		for _, text := range entry.Items[1].Items {
			add = append(add, text.Bulk)
		}
		if added := redis.do(add...); added.Bulk != cursor {
			t.Fatalf("%q: %v", add, added)
		}
		ms, _, _ := strings.Cut(cursor, "-")
		bounds = append(bounds, cursor, "("+cursor, ms, "("+ms)
		madeUp, cursors[cursor] = append(madeUp, fmt.Sprint(ms, "-", i), fmt.Sprint("(", ms, "-", i+2)), true
		starts = append(starts, fmt.Sprint(ms, "-", i+2))
	}
	for _, bound := range madeUp {
		if pair := strings.TrimPrefix(bound, "("); cursors[pair] || strings.HasSuffix(pair, "-0") {
			bounds = append(bounds, bound)
		} else if got := holdout.do("XREAD", "STREAMS", "postings", pair); !strings.Contains(fmt.Sprint(got), "FORKED") {
			t.Errorf("XREAD from %s gives %.300v", pair, got)
		}
	}
	starts, ends := slices.Concat(starts, bounds), slices.Concat(bounds, madeUp)

	lines := strings.Split(`XREAD
XREAD STREAMS postings
XREAD COUNT 1 STREAMS postings
XREAD COUNT 1 FROB postings 0
XREAD COUNT 1 BLOCK 2
XREAD COUNT 1 STREAMS
XREAD STREAMS postings 1 2
XREAD BLOCK -1 STREAMS postings 0
XREAD BLOCK 1.5 STREAMS postings 0
XREAD BLOCK 01 STREAMS postings 0
XREAD block 1 count 2 streams postings 0
XRANGE postings -
XRANGE postings - + COUNT
XRANGE postings - + FROB 1
XREVRANGE postings x y COUNT z
XLEN postings
XLEN
XINFO
XINFO STREAM
XINFO GROUPS postings`, "\n")
	random, counts := rand.New(rand.NewPCG(1, 1)), []string{"", "", "", "COUNT 1", "COUNT 2", "count 7", "COUNT 100000", "COUNT 0", "COUNT -1", "COUNT x", "COUNT +1"}
	pick := func(from []string) string { return from[random.IntN(len(from))] }
	for range 150 {
		lines = append(lines,
			fmt.Sprintf("XRANGE postings %s %s %s", pick(starts), pick(ends), pick(counts)),
			fmt.Sprintf("XREVRANGE postings %s %s %s", pick(ends), pick(ends), pick(counts)),
			fmt.Sprintf("XREAD %s %s STREAMS postings %s", pick(counts), pick([]string{"", "", "", "BLOCK 1"}), pick(bounds)))
	}
	for _, protocol := range []int{2, 3} {
		holdout, redis = dial(t, s.gateways["lax"], protocol), dial(t, s.redis, protocol)
		for _, line := range lines {
			if got, want := holdout.do(strings.Fields(line)...), redis.do(strings.Fields(line)...); !same(got, want) {
				t.Errorf("RESP%d, %s:\n got %.300v\nwant %.300v", protocol, line, got, want)
			}
		}
		got, want := holdout.do("XINFO", "STREAM", "postings"), redis.do("XINFO", "STREAM", "postings")
		for i := 1; i < min(len(got.Items), len(want.Items)); i += 2 {
			if strings.HasPrefix(want.Items[i-1].Bulk, "radix-tree-") { // these describe Redis's memory
				got.Items[i] = want.Items[i]
			}
		}
		if !same(got, want) {
			t.Errorf("RESP%d, XINFO STREAM:\n got %v\nwant %v", protocol, got, want)
		}
	}
}
