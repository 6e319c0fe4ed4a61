package admission

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// clocked is a Controller with a clock.
type clocked struct {
	Controller
	now time.Duration
}

func (c *clocked) enter(class Class, connections int) {
	for range connections {
		c.Enter(class, c.now)
	}
}

func (c *clocked) run(length time.Duration, path Path) {
	for end := c.now + length; c.now < end; {
		c.now += tickEvery
		path.MovedAt = c.now
		c.Tick(path, c.now)
	}
}

func TestOnlyAStandingQueueOfManyIsRefusedAndABulkLoadNever(t *testing.T) {
	for _, test := range []struct {
		class         Class
		connections   int
		stood, waited time.Duration
		refused       bool
	}{
		{Single, ManyConnections, Interval, ShortWait + ms, true},
		{Single, ManyConnections, Interval, ShortWait, false},
		{Single, ManyConnections, Interval - tickEvery, time.Minute, false},
		{Single, ManyConnections - 1, time.Minute, time.Minute, false},
		{Paced, ManyConnections, Interval, LongWait + ms, true},
		{Paced, ManyConnections, Interval, LongWait, false},
		{Paced, ManyConnections - 1, time.Minute, time.Minute, false},
		{Retrying, 1, tickEvery, ShortWait + ms, true},
		{Bulk, 1000, time.Minute, time.Minute, false},
	} {
		c := clocked{now: time.Hour}
		c.enter(Bulk, 100) // whose queue is no reason to refuse others
		c.run(time.Minute, Path{})
		c.enter(test.class, test.connections)
		if c.run(test.stood, Path{}); c.refuses(test.class, test.waited, c.now) != test.refused {
			t.Errorf("%+v does not hold", test)
		}
	}
}

func TestTheBacklogOfAnOutageIsRefusedOnlyToClientsThatHaveGivenUp(t *testing.T) {
	c := clocked{now: time.Hour}
	expect := func(when string, want ...Class) {
		t.Helper()
		for class := range classes {
			if refused := c.refuses(class, time.Second, c.now); refused != slices.Contains(want, class) {
				t.Errorf("%s, refusing class %d is %v", when, class, refused)
			}
		}
	}
	c.run(time.Second, Path{})
	for class := range classes {
		c.enter(class, ManyConnections)
	}
	c.run(3*time.Second, Path{Stopped: true})
	expect("in the outage")
	c.run(maxGrace-tickEvery, Path{})
	expect("after it", Retrying)
	c.run(2*tickEvery, Path{})
	expect("after the grace", Single, Paced, Retrying)
}

func TestAHostHasOneShareHoweverManyConnectionsAndHoweverLargeItsCommands(t *testing.T) {
	var q Queue[string]
	for _, name := range []string{"a1", "a2", "a3"} {
		q.Add(name, Key{Host: Host{1}})
	}
	other := q.Add("b", Key{Host: Host{2}})
	q.Add("load", Key{Host: Host{1}, Class: Bulk})
	sent, bytes := map[string]int{}, map[string]int{"a3": 100, "b": 300, "load": 1000}
	serve := func(turns int) {
		for range turns {
			flow := q.Next()
			q.Charge(flow, bytes[flow.Newest()])
			sent[flow.Newest()] += bytes[flow.Newest()]
		}
	}
	serve(43)
	q.Remove(other)
	serve(33)
	if want := map[string]int{"a3": 6000, "b": 3000, "load": 6000}; !maps.Equal(sent, want) {
		t.Errorf("the flows have sent %v", sent)
	}
}

// A connection leaves the queue for its turn, and returns if it has more.
func TestAFlowThatEmptiesKeepsWhatItHasSent(t *testing.T) {
	var q Queue[string]
	q.Add("small", Key{Host: Host{1}})
	place, turns := q.Add("large", Key{Host: Host{2}}), map[string]int{}
	for range 101 {
		flow := q.Next()
		if turns[flow.Oldest()]++; flow.Oldest() == "small" {
			q.Charge(flow, 1)
			continue
		}
		q.Remove(place)
		q.Charge(flow, 100)
		place = q.Add("large", Key{Host: Host{2}})
	}
	if turns["large"] != 1 {
		t.Errorf("the turns are %v", turns)
	}
}

// sender drives a Profile.
type sender struct {
	Profile
	now        time.Duration
	unanswered int
}

// send has so many commands come, so many times, each after a pause. Unless they must wait, the earlier ones are answered by then.
func (s *sender) send(times int, pause time.Duration, commands int, wait bool) {
	for range times {
		if s.now += pause; !wait {
			s.unanswered = 0
		}
		s.Arrive(Arrival{
			Commands: commands, CommandBytes: 100, Came: s.now, Unanswered: s.unanswered + commands, Idle: s.unanswered == 0, Waiting: s.unanswered > 0,
		}, s.now)
		s.unanswered += commands
	}
}

// pay sends payments for a time, one a millisecond with a thousand unanswered, of which so many in a hundred are seen in the given way.
func (s *sender) pay(length time.Duration, percent int, seen Sighting) {
	for n := range int(length / ms) {
		s.unanswered = min(s.unanswered, 1000)
		if s.send(1, ms, 1, true); n*percent%100 < percent {
			s.Note(seen, s.now)
		} else {
			s.Note(First, s.now)
		}
	}
}

func TestAPipelineIsABulkLoadUntilItDoesWhatABulkLoadCannot(t *testing.T) {
	keepUp := func(s *sender) {
		s.send(60, 50*ms, 10, false)
		s.unanswered = 0
	}
	closes := func(s *sender, pause time.Duration) {
		var host Closes
		for range 20 {
			s.now += pause
			host.Note(s.now)
		}
		s.Inherit(host, s.now)
		s.send(1, ms, 100, true)
	}
	fromAfar := func(s *sender) { // its first bytes trickle in while TCP's window opens, and an outage later has the gateway read on
		s.send(4, 70*ms, 100, true)
		s.Arrive(Arrival{Commands: 100, CommandBytes: 100, Came: s.now, Unanswered: 500, Unread: 1000, Waiting: true}, s.now)
		s.now += 2 * time.Second
		s.send(300, ms, 100, true)
	}
	for name, test := range map[string]struct {
		behave func(*sender)
		want   Class
	}{
		"one command at a time":               {func(s *sender) { s.send(100, 50*ms, 1, false) }, Single},
		"one command after a batch":           {func(s *sender) { s.send(1, ms, 1000, true); s.send(1, ms, 1, false) }, Single},
		"two large commands, held back":       {func(s *sender) { s.send(1, ms, 2, true); s.HoldBack(true, 2, s.now) }, Bulk},
		"fills a window from its start":       {func(s *sender) { s.pay(20*time.Second, 0, First) }, Bulk},
		"fills its socket from afar":          {fromAfar, Bulk},
		"falls ever further behind":           {func(s *sender) { s.send(1000, 20*ms, 10, true) }, Paced},
		"borrowed for one large batch":        {func(s *sender) { keepUp(s); s.send(8, 0, 100, true); s.send(100, 50*ms, 100, true) }, Bulk},
		"sends on at its own pace":            {func(s *sender) { keepUp(s); s.send(10, 50*ms, 10, true) }, Paced},
		"has caught up again":                 {func(s *sender) { keepUp(s); s.send(10, 50*ms, 10, true); keepUp(s); keepUp(s) }, Bulk},
		"retries before the reply":            {func(s *sender) { s.pay(1100*ms, 50, BeforeReply) }, Retrying},
		"has a few duplicates":                {func(s *sender) { s.pay(time.Minute, 10, BeforeReply) }, Bulk},
		"has one repeated stretch":            {func(s *sender) { s.pay(900*ms, 100, BeforeReply) }, Bulk},
		"repeats what failed in an outage":    {func(s *sender) { s.pay(time.Minute, 100, AfterReply) }, Bulk},
		"goes on retrying what is refused":    {func(s *sender) { s.pay(2*time.Second, 50, BeforeReply); s.pay(time.Minute, 50, AfterReply) }, Retrying},
		"has stopped retrying":                {func(s *sender) { s.pay(2*time.Second, 50, BeforeReply); s.pay(6*time.Second, 0, First) }, Bulk},
		"replaces connections that timed out": {func(s *sender) { closes(s, 30*ms) }, Retrying},
		"follows a load that was killed":      {func(s *sender) { closes(s, ms) }, Bulk},
	} {
		s := sender{now: time.Hour}
		if test.behave(&s); s.Class() != test.want {
			t.Errorf("%s: the class is %d, not %d", name, s.Class(), test.want)
		}
	}
}

func TestARepeatIsARetryOnlyIfItsClientCannotHaveHadTheReply(t *testing.T) {
	const hash, first, answered = 1 << 40, time.Hour, time.Hour + 500*ms
	for _, test := range []struct {
		came, sentAfter time.Duration // after the first attempt
		failed          bool
		want            Sighting
	}{
		{10 * ms, 10 * ms, false, First},
		{250 * ms, 250 * ms, false, BeforeReply},
		{250 * ms, 250 * ms, true, BeforeReply},
		{time.Second, time.Second, false, AfterReply},
		{time.Second, 0, false, BeforeReply},
		{time.Second, 0, true, AfterReply},
		{time.Minute, 0, false, First},
	} {
		all := new(Payments)
		all.See(hash, first, first, first)
		all.Answer(hash, first, test.failed, answered)
		if got, _ := all.See(hash, first+test.came, first+test.sentAfter, first+time.Minute); got != test.want {
			t.Errorf("%+v: it is seen as %d", test, got)
		}
	}
}

func TestMostRetriesAreRecognisedBehindALongBacklog(t *testing.T) {
	const perSecond, behind = mostSamples, 8 * time.Second
	const count = perSecond * int(behind/time.Second)
	all, now, recognised := new(Payments), time.Hour, 0
	for attempt := range 2 {
		hashes := rand.New(rand.NewPCG(1, 2))
		for range count {
			now += time.Second / perSecond
			if seen, _ := all.See(hashes.Uint64(), now, now, now); attempt > 0 && seen == BeforeReply {
				recognised++
			}
		}
	}
	// Half of a storm's payments are retries at first, and a connection counts as retrying if a fifth are seen to be.
	if recognised < count*2/5 {
		t.Errorf("%d of %d retries were recognised", recognised, count)
	}
}

func TestTheSampleOfPaymentsFollowsTheirRate(t *testing.T) {
	all, now, hash := new(Payments), time.Hour, uint64(0)
	for _, test := range []struct{ perSecond, every uint64 }{{10_000, 1}, {100_000, 8}, {1_000_000, 16}, {1000, 1}} {
		for range test.perSecond {
			now += time.Second / time.Duration(test.perSecond)
			if hash++; all.Sampled(hash) {
				all.See(hash, now, now, now)
			}
		}
		if every := all.SampleEvery(); every != test.every {
			t.Errorf("of %d a second, one in %d is tracked", test.perSecond, every)
		}
	}
}

// refuses is for a host that asks for more than its share.
func (c *clocked) refuses(class Class, waited, now time.Duration) bool {
	c.NoteTurns(Host{}, Interval, now)
	return c.Refuses(Host{}, class, waited, now)
}

func TestAHostIsSparedUntilItsTurnsHaveProvedTooFew(t *testing.T) {
	for _, test := range []struct {
		turnsFor time.Duration
		flows    int
		refused  bool
	}{{0, 2, false}, {LongWait - ms, 2, false}, {LongWait, 2, true}, {0, ManyConnections, true}} {
		c := clocked{now: time.Hour}
		c.enter(Single, ManyConnections)
		c.run(Interval, Path{Flows: test.flows})
		if c.NoteTurns(Host{1}, test.turnsFor, c.now); c.Refuses(Host{1}, Single, time.Second, c.now) != test.refused {
			t.Errorf("%+v does not hold", test)
		}
	}
}
