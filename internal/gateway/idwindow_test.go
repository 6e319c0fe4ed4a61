package gateway

import (
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/format"
	"holdout/internal/wire"
)

func TestWhileNoLeaderTellsTheIDWindowItBeginsWithTheGateway(t *testing.T) {
	w := startBeforeTheLedger(t)
	w.clock.jump(time.Hour)
	client := redis.NewClient(&redis.Options{Addr: w.address})
	defer client.Close()
	var seconds int
	w.await("a window", func() bool {
		seconds, _ = strconv.Atoi(client.ConfigGet(t.Context(), "id_window").Val()["id_window"])
		return seconds > 0
	})
	if window := time.Duration(seconds) * time.Second; window < time.Hour || window > 2*time.Hour {
		t.Errorf("an hour after the gateway's start, the window is %v", window)
	}
}

func TestInFormatSevenANewGatewayLearnsTheIDWindowFromAStore(t *testing.T) {
	w := startInFormat(t, format.Third)
	w.direct(func(p parcel) fate {
		if answer, ok := p.message.(*wire.Fetched); ok {
			answer.IDRetention = 5 * time.Hour
		}
		return pass
	})
	c := w.connect()
	w.await("the stores' window", func() bool { return c.send("CONFIG GET id_window").read() == "[id_window 18000]" })
}

func TestInFormatSevenAGatewayThatReachesOnlyTheLeaderLearnsTheIDWindow(t *testing.T) {
	w := startInFormat(t, format.Third)
	w.direct(func(p parcel) fate {
		if answer, ok := p.message.(*wire.Fetched); ok {
			answer.IDRetention = 5 * time.Hour
		}
		return every[*wire.Attested](drop)(p)
	})
	c := w.connect()
	w.await("the stores' window", func() bool { return c.send("CONFIG GET id_window").read() == "[id_window 18000]" })
}

func TestInFormatSevenTheIDWindowDoesNotWaitOutAnOutage(t *testing.T) {
	w := startInFormat(t, format.Third)
	w.direct(func(parcel) fate { return drop })
	w.do(func() { w.leader = "" })
	w.await("the loss of the leader", func() bool { return !w.server.Glance().Writable })
	w.connect().send("CONFIG GET id_window", "PING").expect("[]", "PONG") // the deadline is beyond the test's patience
}

func TestInFormatSevenTheIDWindowIsGivenUpWithTheLeaderAndLearnedFromTheNext(t *testing.T) {
	w := startInFormat(t, format.Third)
	w.direct(holdAnswers)
	c := w.connect().send("CONFIG GET id_window", "PING")
	w.await("the read", func() bool { return w.server.snapshot().Counts.Commands > 0 })
	w.do(func() { w.leader = "" })
	c.expect("[]", "PONG")
	if failed := w.server.snapshot().Counts.Unavailable; failed > 0 {
		t.Errorf("%d commands count as failed", failed)
	}

	w.direct(func(p parcel) fate {
		if answer, ok := p.message.(*wire.Fetched); ok {
			answer.IDRetention = 5 * time.Hour
		}
		return pass
	})
	w.do(func() { w.leader = "ash/log" })
	w.await("the stores' window", func() bool { return c.send("CONFIG GET id_window").read() == "[id_window 18000]" })
}
