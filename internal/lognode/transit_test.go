package lognode

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

func TestOnlyMostGatewaysAndAnIdleExecutorBlameTheLinks(t *testing.T) {
	const now, long = time.Hour, 3 * time.Second
	for name, c := range map[string]struct {
		waits             []time.Duration
		heardAgo, idleAgo time.Duration
		want              time.Duration
	}{
		"most wait":        {waits: []time.Duration{long, 0, 2 * long}, want: long},
		"one of three":     {waits: []time.Duration{long, 0, 0}},
		"one of two":       {waits: []time.Duration{long, 0}},
		"overload":         {waits: []time.Duration{long, long, long}, idleAgo: time.Second},
		"no word of late":  {waits: []time.Duration{long, long, long}, heardAgo: time.Second},
		"the only gateway": {waits: []time.Duration{long}, want: long},
	} {
		var links transit
		links.noteIdle(now - c.idleAgo)
		for i, wait := range c.waits {
			links.noteHello(now-c.heardAgo, cluster.GatewayAt(string(rune('a'+i))), &wire.Hello{Waited: wait})
		}
		if got := links.measure(now).Wait; got != c.want {
			t.Errorf("%s: %v in transit, want %v", name, got, c.want)
		}
	}
}

func TestABatchIsUnderWayFromItsAnnouncementToItsArrival(t *testing.T) {
	const gateway, step = "nyc/gateway", 100 * time.Millisecond
	var in transit
	now, stream := time.Hour, engine.StreamID(1)
	after := func(what string, announced, arrived uint64, want time.Duration) {
		t.Helper()
		in.noteHello(now, gateway, &wire.Hello{Stream: stream, Sent: announced})
		in.noteBatch(gateway, stream, arrived)
		in.noteBatch(gateway, stream+100, 1000) // of another shard
		if now += step; in.measure(now).Inbound != want {
			t.Errorf("%s: %v, want %v", what, in.measure(now).Inbound, want)
		}
	}
	after("it came at once", 5, 5, 0)
	after("it is under way", 9, 6, step)
	after("a later one does not restart the count", 12, 7, 2*step)
	after("it came", 12, 9, 0)
	after("the next is under way", 12, 10, step)
	in.noteFull(now)
	after("the leader kept it out until now", 12, 10, step)
	stream++
	after("a new stream", 1, 1, 0)
}

func TestASoundingIsUnderWayUntilItIsBackOrGivenUp(t *testing.T) {
	const gateway = "nyc/gateway"
	var links transit
	now := time.Hour
	after := func(what string, d, want time.Duration, wantDue int) {
		t.Helper()
		now += d
		links.noteHello(now, gateway, &wire.Hello{})
		if got, due := links.measure(now).Outbound, links.startSoundings(now); got != want || len(due) != wantDue {
			t.Errorf("%s: %v under way, and %v due; want %v and %d", what, got, due, want, wantDue)
		}
	}
	after("the first", 0, 0, 1)
	links.noteSounding(gateway, now)
	after("it came at once", soundEvery/2, 0, 0)
	after("the second", soundEvery/2, 0, 1)
	links.noteSounding(gateway, now-soundEvery)
	after("only the first came, again", time.Second, time.Second, 0)
	after("it is lost", soundingLost, 0, 1)
}

func TestAnEntryPointCountsOnceHoweverManyGatewaysItHas(t *testing.T) {
	const now = time.Hour
	var links transit
	links.noteIdle(now)
	for n := range 5 {
		links.noteHello(now, cluster.NthGatewayAt("nyc", n), &wire.Hello{Waited: 3 * time.Second})
	}
	links.noteHello(now, "den/gateway", &wire.Hello{})
	if got := links.measure(now).Wait; got != 0 {
		t.Errorf("the thin link of one entry point is held against the leader: %v", got)
	}
}
