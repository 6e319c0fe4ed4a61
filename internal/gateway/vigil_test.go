package gateway

import (
	"testing"
	"time"

	"holdout/internal/wire"
)

func (w *world) retention() time.Duration { return w.layout.Settings.IDRetention }

func (w *world) awaitWoken() {
	w.await("the gateway to have woken", func() bool { return w.server.shards.vigil.past.Load() > 0 })
}

// A client that has not closed its connection, as behind a balancer, may have paid elsewhere all the same.
func TestAFrozenGatewayRunsNothingThatItFindsOnWaking(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	old := w.connect()
	old.send("PING").expect("PONG")
	r := w.server.shards.relays[0]
	r.lock()
	w.clock.jump(w.retention())
	old.send("INCR n")
	unaccepted := w.connect().send("INCR n")
	r.unlock()
	old.expect("-UNAVAILABLE the gateway was frozen...")
	unaccepted.expect("-UNAVAILABLE the gateway was frozen...")
	w.awaitWoken()
	time.Sleep(closedLate)
	old.send("INCR n").expect("1")
	w.connect().send("INCR n").expect("2")
}

// Its own clock shows nothing. The first write is lost with its stream, and the second must not go in the next.
func TestAGatewayWhoseClockWasFrozenTooLearnsItFromTheLog(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	c := w.connect()
	w.direct(every[*wire.Register](hold))
	w.do(func() {
		w.idle = w.retention()
		w.forgetStreams()
	})
	c.send("INCR n").expect("-UNKNOWN...")
	c.send("INCR n")
	w.awaitWaiting(1)
	w.release()
	c.expect("-UNAVAILABLE the gateway was frozen...")
	w.awaitWoken()
	time.Sleep(closedLate)
	c.send("INCR n").expect("1")
}

func TestAShortFreezeCostsNoWrite(t *testing.T) {
	w := newWorld(t)
	w.clock.jump(w.retention() / 4)
	w.connect().send("INCR n").expect("1")
}
