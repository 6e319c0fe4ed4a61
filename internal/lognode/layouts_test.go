package lognode

import (
	"strings"
	"testing"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/lab/simtest"
	"holdout/internal/lognode/sequencer"
)

func TestNewLeaderFindsAReleasedLayoutThatNeverSpread(t *testing.T) {
	simtest.Run(t, testNewLeaderFindsAReleasedLayoutThatNeverSpread)
}

func testNewLeaderFindsAReleasedLayoutThatNeverSpread(t *testing.T) {
	r := newRig(t, 1<<30, "ash", "chi", "dal")
	r.start(r.cluster.Processes()...)
	r.register(1)
	var next *cluster.Cluster
	r.await("a leader has released a layout, and told nobody", func() bool {
		for _, log := range r.logs {
			if lead := log.leadership.Load(); lead != nil {
				if changed, _ := log.requests.ChangeLayout(t.Context(), planner.Change{MoveRate: 1 << 20}); changed.Layout == nil {
					return false // with it, the layout controller has done its own reading
				}
				next, _, _ = planner.Change{MoveRate: 7 << 20}.Apply(log.layout.Current())
				released := make(chan []byte, 1)
				lead.layouts.OfferSwap(&sequencer.Swap{Version: next.Version, Layout: next.EncodeLayout(), Done: func(b []byte) { released <- b }})
				select {
				case <-released:
					r.stop(log.self)
					return true
				case <-lead.ended:
				}
			}
		}
		return false
	})
	r.await("the other logs have it", func() bool {
		for _, log := range r.logs {
			if c := log.layout.Current(); c.Version != next.Version || c.MoveRate != next.MoveRate {
				return false
			}
		}
		return true
	})
}

func TestTheLastVotersLogIsNotReaddressed(t *testing.T) {
	simtest.Run(t, testTheLastVotersLogIsNotReaddressed)
}

func testTheLastVotersLogIsNotReaddressed(t *testing.T) {
	r := newRig(t, 1<<30, "ash")
	r.start(r.cluster.Processes()...)
	r.register(1)
	var changed logapi.Changed
	var err error
	r.await("the leader has decided", func() bool {
		changed, err = r.logs["ash/log"].requests.ChangeLayout(t.Context(), planner.Change{Readdress: "ash/log", Addresses: []string{"127.0.0.2:1", "127.0.0.2:2"}})
		return changed.NotNow == ""
	})
	if err == nil || !strings.Contains(err.Error(), "last voter") {
		t.Errorf("got %+v, %v", changed, err)
	}
}
