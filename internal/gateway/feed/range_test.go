package feed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/postinggen"
	"holdout/internal/lab/simtest"
	"holdout/internal/posting"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

func TestMistakesAreRefusedWithoutAskingTheCluster(t *testing.T) { simtest.Run(t, testMistakes) }

func testMistakes(t *testing.T) {
	r := newRig(t)
	for command, want := range map[string]string{
		"XREAD STREAMS orders 0":                    "-ERR the only stream is 'postings'",
		"XREAD STREAMS POSTINGS 0":                  "-ERR the only stream",
		"XREAD STREAMS postings postings 0 0":       "-ERR the only stream",
		"XREAD COUNT 1 COUNT 2 STREAMS postings 0":  "-ERR syntax error",
		"XREAD BLOCK 1 BLOCK 2 STREAMS postings 0":  "-ERR syntax error",
		"XREAD STREAMS postings >":                  "-ERR the feed has no consumer groups",
		"XREAD STREAMS postings $":                  "*-1",
		"XRANGE orders - +":                         "-ERR the only stream",
		"XRANGE postings - + COUNT 0":               "*-1",
		"XRANGE postings + -":                       "*0",
		"XRANGE postings (5-1 (5-2":                 "*0",
		"XLEN orders":                               "-ERR the only stream",
		"XINFO GROUPS postings":                     "*0",
		"XINFO STREAM":                              "-ERR wrong number of arguments for 'xinfo|stream'",
		"XINFO CONSUMERS postings g":                "-ERR unknown subcommand",
		"STATEMENT a COUNT 0":                       "-ERR COUNT must be a positive integer",
		"STATEMENT a COUNT":                         "-ERR syntax error",
		"STATEMENT a BEFORE 1-1 BEFORE 2-2":         "-ERR syntax error",
		"STATEMENT a BEFORE 1799366400":             "-ERR a moment is",
		"STATEMENT a BEFORE yesterday":              "-ERR a moment is",
		"STATEMENT a SINCE 1":                       "-ERR syntax error",
		"STATEMENT a AFTER 20270108":                "-ERR a moment is a posting's cursor, or a time in Unix milliseconds, not seconds: AFTER has",
		"STATEMENT a AFTER":                         "-ERR syntax error: AFTER needs a value",
		"STATEMENT a ASC asc":                       "-ERR syntax error: ASC is given twice",
		"FIND r BEFORE 1-1 BEFORE 2-2":              "-ERR syntax error: BEFORE is given twice",
		"FIND " + strings.Repeat("r", 65):           "-ERR FIND needs a REF",
		"STATEMENT " + strings.Repeat("a", 1<<10+1): "-ERR keys, accounts and ids may be up to 1024 bytes",
	} {
		if got := words(r.connect().run("%s", command)); !strings.HasPrefix(got, want) {
			t.Errorf("%.60s gives %q, and not %q", command, got, want)
		}
	}
	if asked := r.takeQueries(); len(asked) > 0 {
		t.Errorf("the cluster was asked %+v", asked)
	}
}

// The commands come one right after another, so many start where a reply has ended, and are served from the cache.
func TestEveryRangeHasExactlyThePostingsWithinItsBounds(t *testing.T) { simtest.Run(t, testEveryRange) }

func testEveryRange(t *testing.T) {
	const postings = 600
	r, random := newRig(t), rand.New(rand.NewPCG(1, 1))
	r.post(postings)
	c, previous := r.connect(), r.cursor(1)
	// bound gives a bound's text, and whether a cursor lies on the side of it that the range includes.
	bound := func(sign int) (string, func(posting.Cursor) bool) {
		at, bare := r.cursor(1+random.IntN(postings)), uint64(0)
		if sign < 0 {
			bare = math.MaxUint64
		}
		if random.IntN(3) == 0 {
			at = previous
		}
		at.Number += uint64(random.IntN(4) / 3)
		text, exclusive := at.String(), random.IntN(2) == 0
		switch random.IntN(6) {
		case 0:
			return map[int]string{1: "-", -1: "+"}[sign], func(posting.Cursor) bool { return true }
		case 1:
			text, at.Number = fmt.Sprint(at.Time), bare
		}
		if exclusive {
			text = "(" + text
		}
		return text, func(p posting.Cursor) bool { return p.Compare(at)*sign > 0 || p == at && !exclusive }
	}
	for range 3000 {
		r.do(func() { r.pageSize = []int{0, 0, 7, 100}[random.IntN(4)] })
		count, account := 1+random.IntN([]int{5, 100, 1000}[random.IntN(3)]), postinggen.Account(random.IntN(3))
		low, above := bound(1)
		high, below := bound(-1)
		command, backward := fmt.Sprintf("XRANGE postings %s %s COUNT %d", low, high, count), false
		wanted := func(p postinggen.Posting) bool { return above(p.Cursor) && below(p.Cursor) }
		switch from := previous; random.IntN(5) {
		case 0:
			command, backward = fmt.Sprintf("XREVRANGE postings %s %s COUNT %d", high, low, count), true
		case 1:
			command = fmt.Sprintf("XREAD COUNT %d %s STREAMS postings %v", count, []string{"", "BLOCK 1"}[random.IntN(2)], from)
			wanted = func(p postinggen.Posting) bool { return p.Compare(from) > 0 }
		case 2:
			before := from.String()
			if random.IntN(2) == 0 {
				before, from.Number = fmt.Sprint(from.Time), 0
			}
			command, backward = fmt.Sprintf("STATEMENT %s count %d before %s", account, count, before), true
			wanted = func(p postinggen.Posting) bool { return p.Compare(from) < 0 && p.Concerns(account) }
		}
		var want []posting.Cursor
		for _, p := range r.history.All {
			if wanted(p) {
				want = append(want, p.Cursor)
			}
		}
		if backward {
			slices.Reverse(want)
		}
		got := c.read("%s", command)
		if want = want[:min(count, len(want))]; !slices.Equal(got, want) {
			t.Fatalf("%s gives %d postings, and not %d:\n%v\n%v", command, len(got), len(want), got, want)
		}
		if len(got) > 0 {
			previous = got[len(got)-1]
		}
	}
	if !slices.ContainsFunc(r.takeQueries(), func(q wire.PostingQuery) bool { return q.ByNumber }) || len(r.errors) > 0 {
		t.Errorf("the cache was never used, or pages were refused: %v", r.errors)
	}
}

func TestRepliesHaveRedisShapesInBothVersions(t *testing.T) { simtest.Run(t, testShapes) }

func testShapes(t *testing.T) {
	r := newRig(t)
	two, three := r.connect(), r.connect()
	three.version = resp.Version3
	expect := func(command, inTwo, inThree string) {
		t.Helper()
		for c, want := range map[*client]string{two: inTwo, three: inThree} {
			if got := words(c.run("%s", command)); !strings.HasPrefix(got, want) {
				t.Errorf("in RESP%d, %s gives %q, and not %q", c.version, command, got, want)
			}
		}
	}
	expect("XREAD STREAMS postings 0", "*-1", "_")
	expect("XREAD BLOCK 1 STREAMS postings $", "*-1", "_")
	expect("XRANGE postings - +", "*0", "*0")
	expect("XINFO STREAM postings", "*20 length :0 ", "%10 length :0 ")
	last := r.post(5)
	r.do(func() { r.trimmed = 2 })
	entry := fmt.Sprintf("*2 %v *24 kind transfer id ", last)
	expect(fmt.Sprint("XREAD STREAMS postings ", r.cursor(4)), "*1 *2 postings *1 "+entry, "%1 postings *1 "+entry)
	expect("XREVRANGE postings + - COUNT 1", "*1 "+entry, "*1 "+entry)
	expect("XLEN postings", ":3", ":3")
	info := fmt.Sprintf(" length :3 radix-tree-keys :0 radix-tree-nodes :0 last-generated-id %v max-deleted-entry-id 0-0 entries-added :5 "+
		"recorded-first-entry-id %v groups :0 first-entry *2 %[2]v ", last, r.cursor(3))
	expect("XINFO STREAM postings", "*20"+info, "%10"+info)
	if got := words(two.run("XINFO STREAM postings")); !strings.Contains(got, " last-entry "+entry) {
		t.Errorf("XINFO gives %s", got)
	}
}

func TestAReplyEndsAtTenThousandPostingsOrFourMiB(t *testing.T) { simtest.Run(t, testReplyLimits) }

func testReplyLimits(t *testing.T) {
	const short, long, longest = 12_000, 5000, 2500
	r := newRig(t)
	r.post(short)
	r.history.NamePadding = 1000
	r.post(long)
	c := r.connect()
	r.expectRun(c.read("XREAD COUNT 50000 STREAMS postings 0"), 1, wire.MaxPagePostings)
	r.expectRun(c.read("XRANGE postings - +"), 1, wire.MaxPagePostings)
	if got := c.read("STATEMENT %s", postinggen.Account(0)); len(got) != statementPostings {
		t.Errorf("a statement has %d postings", len(got))
	}
	for next := short + 1; next <= short+long; { // the first is direct, and the others are not
		reply := c.run("XREAD COUNT 2500 STREAMS postings %v", r.cursor(next-1))
		got := cursorsIn(reply)
		r.expectRun(got, next, next+len(got)-1)
		if next += len(got); len(reply) > maxReplyBytes || len(reply) < maxReplyBytes-longest && next <= short+long {
			t.Fatalf("a reply of %d postings has %d bytes", len(got), len(reply))
		}
	}
}

func TestTheClustersRefusalsReachTheClient(t *testing.T) { simtest.Run(t, testRefusals) }

func testRefusals(t *testing.T) {
	r := newRig(t)
	r.post(100)
	for status, want := range map[wire.PageStatus]string{
		wire.PageTrimmed: "-TRIMMED", wire.PageForked: "-FORKED", wire.PageNoAccount: "-NOACCOUNT", wire.PageDisputed: "-UNAVAILABLE the copies",
	} {
		r.do(func() {
			r.tamper = func(_ wire.PostingQuery, f *wire.Fetched) { f.Postings = &wire.PostingPage{Status: status} }
		})
		for _, command := range []string{"XREAD STREAMS postings 5-5", "XREAD BLOCK 0 STREAMS postings 9999999999999-5", "XRANGE postings 5-5 +", "STATEMENT a", "XINFO STREAM postings"} {
			if got := words(r.connect().run("%s", command)); !strings.HasPrefix(got, want) {
				t.Errorf("%s gives %q, and not %s", command, got, want)
			}
		}
	}
}

func TestAPageThatWouldLeaveAGapOrShowAnotherAccountIsRefused(t *testing.T) {
	simtest.Run(t, testBadPages)
}

func testBadPages(t *testing.T) {
	const feed, statement = "XREAD STREAMS postings 0", "STATEMENT customer-1"
	for name, test := range map[string]struct {
		command string
		spoil   func(*wire.PostingPage)
	}{
		"a gap":            {feed, func(p *wire.PostingPage) { p.Spans[1].First++ }},
		"a repeat":         {feed, func(p *wire.PostingPage) { p.Spans[1] = p.Spans[0] }},
		"a cut block":      {feed, func(p *wire.PostingPage) { p.Spans[1].Block = p.Spans[1].Block[:200] }},
		"another block":    {feed, func(p *wire.PostingPage) { p.Spans[1].Block = p.Spans[0].Block }},
		"more of nothing":  {feed, func(p *wire.PostingPage) { p.Spans, p.More = nil, true }},
		"an unknown state": {feed, func(p *wire.PostingPage) { p.Status = 200 }},
		"the wrong order":  {statement, func(p *wire.PostingPage) { slices.Reverse(p.Spans) }},
		"others' postings": {statement, func(p *wire.PostingPage) { p.Spans[0].First -= 5 }},
	} {
		r := newRig(t)
		r.post(300)
		want := r.connect().read("%s", test.command)
		r.do(func() {
			r.tamper = func(_ wire.PostingQuery, f *wire.Fetched) {
				test.spoil(f.Postings)
				r.tamper = nil
			}
		})
		if got := r.connect().read("%s", test.command); !slices.Equal(got, want) || len(r.errors) != 1 {
			t.Errorf("after %s the reply has %d postings, and not %d; the errors are %v", name, len(got), len(want), r.errors)
		}
	}
}

func FuzzPage(f *testing.F) {
	f.Add(postinggen.New(1, cluster.KnownSecret, 1, 1).Blocks(20, 2)[0], uint64(2), uint64(9), false)
	f.Fuzz(func(t *testing.T, block []byte, first, last uint64, backward bool) {
		r := &rangeReader{Command: Command{end: lastPossible, count: 100, backward: backward}, version: resp.Version2}
		if backward {
			r.start, r.end = r.end, r.start
		}
		done, err := r.Add(&wire.Fetched{Postings: &wire.PostingPage{Spans: []wire.PostingSpan{{Block: block, First: first, Last: last}}}})
		if done && err == nil && uint64(r.taken) > last-first+1 {
			t.Errorf("%d postings came of %d to %d", r.taken, first, last)
		}
	})
}

func BenchmarkRenderAPage(b *testing.B) {
	r := newRig(b)
	r.post(wire.MaxPagePostings)
	answer := r.answer(wire.PostingQuery{Limit: wire.MaxPagePostings})
	for b.Loop() {
		reader := &rangeReader{Command: Command{end: lastPossible, count: wire.MaxPagePostings}, version: resp.Version2}
		reader.Add(answer)
		b.SetBytes(int64(len(reader.Reply())))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/wire.MaxPagePostings, "ns/posting")
}
