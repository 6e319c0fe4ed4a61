package lognode

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

func TestALogThatCannotLeadTellsANewGatewayTheTime(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1<<20, "ash", "chi", "dal")
	r.start(r.cluster.Processes()...)
	stream := r.register(1)
	r.write(stream, 1, "INCRBY n 7")
	log := r.logs["chi/log"]
	r.await("a store has reported that", func() bool { return log.past() > engine.Time(stream) })
	r.stop("ash/log", "dal/log", "chi/log", "nyc/witness")
	r.start("chi/log")
	r.ask(transport.Control, func() wire.Message { return &wire.Hello{} }, func(m wire.Message) bool {
		said, ok := m.(*wire.Standing)
		return ok && !said.Leading && said.Past > engine.Time(stream)
	})

	log = r.logs["chi/log"]
	layout, later := log.layout.Current(), &Server{stores: log.stores}
	later.lastTime.Store(log.lastTime.Load())
	founder := layout.Sites[0].Host
	later.layout = cluster.NewLive(layout.InEra(voting.Era{Number: voting.NumberAfter(0, time.Time{}, founder), Founder: voting.ID(founder)}))
	if past := later.past(); past != 0 {
		t.Errorf("after a recovery it would tell the old era's time, %d", past)
	}
}

// With a time from the future, a new gateway would not notice that it was frozen until then, and a late attempt could pay twice.
func TestAStoresKeyCannotTellANewGatewayALaterTime(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1<<20, "ash", "chi", "dal")
	r.start(r.cluster.Processes()...)
	stream := r.register(1)
	r.write(stream, 1, "INCRBY n 7")
	log := r.logs["chi/log"]
	r.await("a store has reported that", func() bool { return log.past() > engine.Time(stream) })

	lie := log.stores.furthest()
	lie.Applied.Index += 1 << 20
	lie.Time += engine.Time(24 * time.Hour)
	r.stop("dal/store-0")
	var told engine.Time
	r.await("the lie is the furthest report", func() bool {
		log.stores.observe("dal/store-0", lie)
		told = log.past()
		return told != 0 && log.stores.furthest().Time == lie.Time
	})
	if told = max(told, log.past()); told <= engine.Time(stream) || told > engine.Time(stream)+engine.Time(time.Hour) {
		t.Errorf("it tells a time that is %v after the stream began", time.Duration(told-engine.Time(stream)))
	}
}
