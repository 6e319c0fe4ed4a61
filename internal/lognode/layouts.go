package lognode

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/lognode/sequencer"
	"holdout/internal/sched"
)

// planEvery bounds how often the planner makes a layout. Each costs a sync at every process.
const planEvery = 500 * time.Millisecond

var (
	errOvertaken = errors.New("the layout changed meanwhile")
	errDeposed   = errors.New("the leader lost the lead meanwhile")
)

// request is a change by an operator or by the scrub, on its way to the layout controller.
type request struct {
	change  planner.Change
	outcome chan outcome // has room for the one
}

type outcome struct {
	layout *cluster.Cluster
	err    error
}

func (s *Server) changeLayout(ctx context.Context, change planner.Change) (logapi.Changed, error) {
	r := s.leadership.Load()
	progress, _ := s.voter.watch()
	progress.fullLogs = 0 // a change may be just what a full log needs
	if r == nil || !progress.leading || s.refusal(progress) != "" {
		return logapi.Changed{NotNow: cmp.Or(s.standing().Refusal, "the lead is moving")}, nil
	}
	// Commands take a layout only from a log, and no other need have this one before its log stops for it.
	if change.Readdress == s.self && s.voter.status().Voters.Len() == 1 {
		return logapi.Changed{}, fmt.Errorf("%s is the last voter's log, and would stop before anybody heard of its addresses: bring back another site first, or "+
			"stop every process, edit the addresses in a file from `holdout layout`, and start them all with it, each on its own folder", s.self)
	}
	asked := request{change, make(chan outcome, 1)}
	select {
	case r.changes <- asked:
	case <-r.ended:
		return logapi.Changed{NotNow: "the lead is moving"}, nil
	case <-ctx.Done():
		return logapi.Changed{}, ctx.Err()
	}
	switch o := <-asked.outcome; {
	case errors.Is(o.err, errOvertaken), errors.Is(o.err, errMoveUnsettled):
		return logapi.Changed{NotNow: o.err.Error()}, nil
	case errors.Is(o.err, errDeposed):
		return logapi.Changed{Unsure: o.err.Error()}, nil
	case o.err != nil:
		return logapi.Changed{}, o.err
	default:
		return logapi.Changed{Layout: o.layout.EncodeLayout()}, nil
	}
}

// controlLayout makes all the layouts of a term, one at a time. It begins by reading
// the record, since the last leader may have died between a release and telling anyone.
func (r *leadership) controlLayout() {
	s := r.server
	ticker := sched.NewTicker(planEvery)
	defer ticker.Stop()
	leaving := departures{}
	for learned := false; ; {
		var changes chan request
		if learned = learned || r.learn(); learned {
			changes = r.changes
		}
		select {
		case asked := <-changes:
			next, what, err := asked.change.Apply(s.layout.Current())
			if err == nil {
				err = s.refuseIfNeeded(asked.change, next)
			}
			if err == nil {
				err = r.enact(next, what)
			}
			asked.outcome <- outcome{next, err}
		case <-ticker.C:
			layout, facts := s.layout.Current(), s.facts()
			facts.Finished = leaving.finished(layout, s.clock.Monotonic())
			if next, what := planner.Step(layout, facts); next != nil && learned {
				r.enact(next, what) // after a failure, the next step is planned afresh
			}
		case <-r.ended:
			return
		}
	}
}

func (s *Server) facts() planner.Facts {
	core := s.voter.status()
	facts := planner.Facts{Reports: s.stores.living(), Downtime: s.stores.downtime(), Drained: core.Members.Drained}
	if core.Unsettled == "" {
		facts.Gone = core.Members.Gone()
	}
	return facts
}

// departures is when this leader first saw each gateway leaving.
type departures map[cluster.Process]time.Duration

// departureGrace is as long as a gateway takes to stop. The leader goes by the time and not by
// the gateway's word, so that one which is dead, or in the wrong hands, is shut out just as soon.
const departureGrace = 3 * time.Second

func (d departures) finished(c *cluster.Cluster, now time.Duration) (gateways []cluster.Process) {
	for _, name := range c.AllGateways() {
		gateway, _ := c.Gateway(name)
		if since, seen := d[name]; gateway.Leaving && !seen {
			d[name] = now
		} else if seen && now-since >= departureGrace {
			gateways = append(gateways, name)
		}
	}
	return gateways
}

func (r *leadership) learn() bool {
	_, err := r.swapLayout(0, nil)
	return err == nil
}

func (r *leadership) enact(next *cluster.Cluster, what string) error {
	if err := next.Validate(); err != nil {
		panic(fmt.Sprintf("lognode: layout %d, in which %s, is not valid: %v", next.Version, what, err))
	}
	encoded := next.EncodeLayout()
	recorded, err := r.swapLayout(next.Version, encoded)
	if err != nil {
		return err
	}
	if !bytes.Equal(recorded, encoded) {
		return errOvertaken
	}
	r.server.events.addf("layout", "layout %d: %s", next.Version, what)
	return nil
}

// swapLayout waits for the record's release, and takes up whatever it holds.
// That is the only way in which a layout begins to spread.
func (r *leadership) swapLayout(version uint64, encoded []byte) (recorded []byte, err error) {
	done := make(chan []byte, 1)
	r.swap.Store(&sequencer.Swap{Version: version, Layout: encoded, Done: func(recorded []byte) { done <- recorded }})
	select {
	case recorded = <-done:
	case <-r.ended:
		return nil, errDeposed
	}
	if recorded == nil {
		return nil, nil
	}
	live := r.server.layout
	next, err := live.Current().WithLayout(recorded)
	if err == nil {
		err = live.Adopt(next)
	}
	if err != nil {
		r.server.events.addf("bad layout", "cannot take up the released layout: %v", err)
	}
	return recorded, err
}
