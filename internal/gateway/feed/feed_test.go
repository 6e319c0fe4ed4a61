package feed

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/gateway/upstream"
	"holdout/internal/lab/simtest"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

func TestThousandsOfBlockedReadersShareOnePollAndOnePage(t *testing.T) { simtest.Run(t, testSharing) }

func testSharing(t *testing.T) {
	const readers, idle = 3000, time.Minute
	r := newRig(t)
	last := r.post(10)
	r.connect().read("XREAD STREAMS postings 0")
	var all sync.WaitGroup
	for range readers {
		all.Go(func() { r.expectRun(r.connect().read("XREAD BLOCK 0 STREAMS postings %v", last), 11, 13) })
	}
	r.takeQueries()
	time.Sleep(idle)
	if polls := len(r.takeQueries()); polls > int(idle/pollEvery) || r.Blocked() != readers {
		t.Errorf("%d readers are blocked, and have made %d queries", r.Blocked(), polls)
	}
	r.post(3)
	posted := time.Now()
	all.Wait()
	if took, asked := time.Since(posted), r.takeQueries(); took > 3*roundTrip || len(asked) > 4 {
		t.Errorf("they had the postings after %v and %d queries", took, len(asked))
	}
	r.Wait()
	time.Sleep(idle)
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	if r.Blocked() > 0 || len(r.takeQueries()) > 1 || r.cache.bytes > 0 || len(r.cache.segments) > 0 {
		t.Errorf("without readers the feed still polls, or keeps %d bytes", r.cache.bytes)
	}
}

// Each reply must have every posting that was made before its command was sent, unless it has its whole COUNT.
func TestReadersThatFollowTheFeedGetEveryPostingOnceAndNoStaleEnd(t *testing.T) {
	simtest.Run(t, testFollowing)
}

func testFollowing(t *testing.T) {
	const postings = 6000
	r := newRig(t)
	var all sync.WaitGroup
	for seed := range uint64(12) {
		all.Go(func() {
			c, random, cursor := r.connect(), rand.New(rand.NewPCG(seed, 2)), posting.Cursor{}
			for cursor.Number < postings {
				count, block := []int{3, 100, 10_000}[random.IntN(3)], []string{"", "BLOCK 1", "BLOCK 70", "BLOCK 0"}[random.IntN(4)]
				c.unsettled, c.noMemory = random.IntN(10) == 0, random.IntN(10) == 0
				made := r.post(0).Number
				got := c.read("XREAD COUNT %d %s STREAMS postings %v", count, block, cursor)
				r.expectRun(got, int(cursor.Number)+1, int(cursor.Number)+len(got))
				if len(got) > 0 {
					cursor = got[len(got)-1]
				}
				if len(got) > count || len(got) < count && cursor.Number < made || len(got) == 0 && block == "BLOCK 0" {
					t.Errorf("COUNT %d %s gave %d postings up to %v, after %d had been made", count, block, len(got), cursor, made)
					return
				}
				time.Sleep(time.Duration(random.IntN(3)*random.IntN(30)) * time.Millisecond)
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 3))
	for r.post(1+random.IntN(40)).Number < postings {
		time.Sleep(time.Duration(random.IntN(3)*random.IntN(100)) * time.Millisecond)
		r.do(func() {
			if r.pageSize = random.IntN(2) * 25; random.IntN(50) == 0 { // a failover
				r.downTill = time.Now().Add(time.Duration(random.IntN(3000)) * time.Millisecond)
			}
		})
	}
	all.Wait()
}

func TestDollarIsTheEndOfTheFeedAsTheCommandFindsIt(t *testing.T) { simtest.Run(t, testDollar) }

func testDollar(t *testing.T) {
	for _, before := range []int{0, 5} {
		r := newRig(t)
		r.post(before)
		time.AfterFunc(roundTrip/2+time.Millisecond, func() { r.post(2) }) // sent right after the command
		r.expectRun(r.connect().read("XREAD BLOCK 0 STREAMS postings $"), before+1, before+2)
	}
}

func TestTheLastCursorOfAGapIsRefusedButDollarIsNot(t *testing.T) { simtest.Run(t, testEndOfAGap) }

func testEndOfAGap(t *testing.T) {
	r := newRig(t)
	r.post(5)
	behind := r.history.Times
	last := r.post(5)
	r.history.Times = r.history.Times.JoinedWith(behind)
	r.tamper = func(q wire.PostingQuery, f *wire.Fetched) {
		if !q.ByNumber && q.Number == last.Number {
			f.Postings = &wire.PostingPage{Status: wire.PageForked, Numbers: []uint64{q.Number}}
		}
	}
	time.AfterFunc(time.Second, func() {
		r.do(func() { r.history.Times.PostingTime++ })
		r.post(2)
	})
	c := r.connect()
	r.expectRun(c.read("XREAD BLOCK 0 STREAMS postings $"), 11, 12)
	if got := c.run("XREAD COUNT 1 STREAMS postings %v", last); !strings.HasPrefix(words(got), "-FORKED the feed has a gap") {
		t.Errorf("the last cursor of the gap gave %.60s", got)
	}
	if got := words(c.run("XINFO BOUNDS postings")); !strings.Contains(got, "gap_end "+last.String()) {
		t.Errorf("the gap ends at %v, but the bounds are %s", last, got)
	}
}

func TestABlockedReaderWaitsItsTimeAndNoLongerThanItsConnectionOrItsCluster(t *testing.T) {
	simtest.Run(t, testEndsOfAWait)
}

func testEndsOfAWait(t *testing.T) {
	for name, test := range map[string]struct {
		block, cursor string
		event         func(*rig, *client) // after three deadlines
		want          string
		after         time.Duration
	}{
		"its timeout":          {"5000", "$", nil, "*-1", 5 * time.Second},
		"all trimmed":          {"5000", "0", nil, "*-1", 5 * time.Second},
		"a later time":         {"60000", "9999999999999", func(r *rig, _ *client) { r.post(1) }, "*-1", time.Minute},
		"a posting":            {"9223372036854775807", "0", func(r *rig, _ *client) { r.post(1) }, "*1 *2 postings *1 ", 3 * deadline},
		"a closed connection":  {"0", "$", func(_ *rig, c *client) { close(c.interrupted) }, "*-1", 3 * deadline},
		"an outage":            {"0", "$", func(r *rig, _ *client) { r.do(func() { r.downTill = time.Now().Add(time.Hour) }) }, "-UNAVAILABLE", 4 * deadline},
		"a ridden out failure": {"60000", "$", func(r *rig, _ *client) { r.do(func() { r.downTill = time.Now().Add(deadline / 2) }) }, "*-1", time.Minute},
	} {
		r := newRig(t)
		r.trimmed = r.post(5).Number
		c, began := r.connect(), time.Now()
		if test.event != nil {
			time.AfterFunc(3*deadline, func() { test.event(r, c) })
		}
		got := words(c.run("XREAD BLOCK %s STREAMS postings %s", test.block, test.cursor))
		if late := time.Since(began) - test.after; !strings.HasPrefix(got, test.want) || late < 0 || late > 4*roundTrip {
			t.Errorf("%s: %.40q came %v after it was due", name, got, late)
		}
	}
}

// A write that was answered UNKNOWN must not take effect after a later command. Only the connection's own queries wait for it.
func TestAReaderWithAnUnresolvedWriteAsksInItsOwnOrder(t *testing.T) { simtest.Run(t, testUnsettled) }

func testUnsettled(t *testing.T) {
	for _, unsettled := range []bool{false, true} {
		r := newRig(t)
		last, c := r.post(3), r.connect()
		c.read("XREAD STREAMS postings 0")
		r.takeQueries()
		c.unsettled = unsettled
		c.read("XREAD BLOCK 1 STREAMS postings %v", last)
		if asked := slices.ContainsFunc(r.takeQueries(), func(q wire.PostingQuery) bool { return q.Limit > 0 }); asked != unsettled {
			t.Errorf("unsettled is %v, and asking directly is %v", unsettled, asked)
		}
	}
}

func TestAReaderThatIsBehindDoesNotWaitARoundTripForEachReply(t *testing.T) {
	simtest.Run(t, testReadingAhead)
}

func testReadingAhead(t *testing.T) {
	const postings, count = 40_000, 1000
	for _, command := range []string{"XREAD COUNT 1000 STREAMS postings %v", "XREAD COUNT 1000 BLOCK 0 STREAMS postings %v", "XRANGE postings (%v + COUNT 1000"} {
		r := newRig(t)
		r.post(postings)
		c, began, cursor := r.connect(), time.Now(), posting.Cursor{}
		for next := 1; next < postings; next += count {
			r.expectRun(c.read(command, cursor), next, next+count-1)
			cursor = r.cursor(next + count - 1)
		}
		fetched := 0
		for _, q := range r.takeQueries() {
			fetched += q.Limit
		}
		if trips := time.Since(began) / roundTrip; trips > 2+postings/count/pagesAhead || fetched > postings {
			t.Errorf("%s took %d round trips, and fetched %d postings", command, trips, fetched)
		}
	}
}

func TestNothingIsFetchedAheadOfAReaderThatIsSlowOrJumps(t *testing.T) {
	simtest.Run(t, testNoReadingAhead)
}

func testNoReadingAhead(t *testing.T) {
	r := newRig(t)
	r.post(5000)
	c := r.connect()
	for n := 1; n < 100; n += 10 {
		c.read("XREAD COUNT 10 STREAMS postings %v", r.cursor(n))
		c.read("XREAD COUNT 10 STREAMS postings %v", r.cursor(40*n))
		time.Sleep(2 * recentLife)
	}
	if asked := r.takeQueries(); len(asked) != 20 {
		t.Errorf("20 commands made %d queries", len(asked))
	}
}

func TestACursorThatIsTrimmedOrGivenUpGetsNoSilentGapFromTheCache(t *testing.T) {
	simtest.Run(t, testNoSilentGap)
}

func testNoSilentGap(t *testing.T) {
	for name, test := range map[string]struct {
		loss    func(*rig)
		command func(*rig) string
		want    string
	}{
		"trimmed": {
			func(r *rig) { r.trimmed = 50 },
			func(r *rig) string { return "XREAD COUNT 10 STREAMS postings " + r.cursor(10).String() }, "-TRIMMED",
		},
		"a page by number that begins late": {
			func(r *rig) {
				r.tamper = func(q wire.PostingQuery, f *wire.Fetched) {
					if q.ByNumber {
						f.Postings.Spans = f.Postings.Spans[1:]
					} else {
						f.Postings.Status = wire.PageForked
					}
				}
			},
			func(r *rig) string { return "XREAD COUNT 10 STREAMS postings " + r.cursor(10).String() }, "-FORKED",
		},
		"the same number at another time": {
			refuseAllButPagesByNumber,
			func(*rig) string { return "XREAD COUNT 10 STREAMS postings 1700000000000-10" }, "-FORKED",
		},
		"a lost posting right after a real one": {
			refuseAllButPagesByNumber,
			func(r *rig) string { return "XRANGE postings " + successor(r.cursor(10)).String() + " + COUNT 10" }, "-FORKED",
		},
	} {
		r := newRig(t)
		r.post(2000)
		r.history.Times.FirstFork, r.history.Times.LastFork = 11, 11
		c := r.connect()
		r.expectRun(c.read("XREAD COUNT 10 STREAMS postings 0"), 1, 10)
		r.do(func() { test.loss(r) })
		if got := words(c.run("%s", test.command(r))); !strings.HasPrefix(got, test.want) {
			t.Errorf("%s: the reply is %.60s", name, got)
		}
	}
}

func refuseAllButPagesByNumber(r *rig) {
	r.tamper = func(q wire.PostingQuery, f *wire.Fetched) {
		if !q.ByNumber {
			f.Postings.Status = wire.PageForked
		}
	}
}

func TestTheCacheKeepsToItsLimitsHoweverManyReadAhead(t *testing.T) { simtest.Run(t, testCacheLimits) }

func testCacheLimits(t *testing.T) {
	const size = 1000
	block, background := make([]byte, 1<<20), new(sync.WaitGroup)
	c := cache{background: background, fetch: func(first uint64, limit int) []wire.PostingSpan {
		time.Sleep(roundTrip)
		return []wire.PostingSpan{{Block: block, First: first, Last: first + uint64(limit) - 1}}
	}}
	for reader := range uint64(200) {
		first := 1 + reader*100*size
		c.cover(first, first+size-1, first+(1+pagesAhead)*size-1, size)
		if reader%10 == 0 {
			time.Sleep(roundTrip)
			synctest.Wait()
		}
		c.mutex.Lock()
		if c.fetches > mostFetches || c.bytes > cacheBytes || len(c.segments) > mostFetches+cacheBytes/len(block) {
			t.Errorf("it has %d fetches under way, and %d bytes in %d segments", c.fetches, c.bytes, len(c.segments))
		}
		c.mutex.Unlock()
	}
	background.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bytes < cacheBytes/2 {
		t.Errorf("it holds only %d bytes", c.bytes)
	}
}

func TestAReaderThatPollsAtTheEndAsksForLittleAndStillGetsAll(t *testing.T) {
	simtest.Run(t, testPollingAtTheEnd)
}

func testPollingAtTheEnd(t *testing.T) {
	r := newRig(t)
	c, last := r.connect(), r.post(10)
	c.read("XREAD STREAMS postings 0")
	r.takeQueries()
	r.post(1000)
	r.expectRun(c.read("XREAD STREAMS postings %v", last), 11, 1010)
	if asked := r.takeQueries(); len(asked) != 2 || asked[0].Limit > upstream.LightPostings {
		t.Errorf("it asked %+v", asked)
	}
}

func TestXINFODescribesAFeedThatEndsInAGap(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.post(5)
		behind := r.history.Times
		last := r.post(5)
		r.history.Times = r.history.Times.JoinedWith(behind)
		r.tamper = func(q wire.PostingQuery, f *wire.Fetched) { // as a log answers for a cursor in a gap
			if !q.ByNumber && q.Number == last.Number {
				f.Postings = &wire.PostingPage{Status: wire.PageForked, Numbers: []uint64{q.Number}}
			}
		}
		if got := words(r.connect().run("XINFO STREAM postings")); !strings.Contains(got, "last-generated-id "+last.String()) || !strings.HasSuffix(got, "last-entry $-1") {
			t.Errorf("XINFO STREAM gives %s", got)
		}
	})
}
