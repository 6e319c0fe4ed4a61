package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/lognode/sequencer"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
)

// planEvery bounds how often the planner makes a layout. Each costs a sync at every process.
const planEvery = 500 * time.Millisecond

var (
	errOvertaken = errors.New("the layout changed meanwhile")
	// ErrDeposed leaves it open whether a change was made.
	ErrDeposed = errors.New("the leader lost the lead meanwhile")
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

// Controller makes all the layouts of one term of leadership.
type Controller struct {
	requests *Requests
	ended    <-chan struct{}
	changes  chan request
	swap     atomic.Pointer[sequencer.Swap]
}

// NewController gives that of a term, at the end of which the channel is closed.
func (s *Requests) NewController(ended <-chan struct{}) *Controller {
	return &Controller{requests: s, ended: ended, changes: make(chan request)}
}

// OfferSwap leaves a change of the layout's record for the sequencer. Only one may be under way.
func (c *Controller) OfferSwap(swap *sequencer.Swap) { c.swap.Store(swap) }

// TakeSwap gives the change that was offered, or nil. The leader asks at least once a tick.
func (c *Controller) TakeSwap() *sequencer.Swap { return c.swap.Swap(nil) }

// Revise records the scrub's rulings in the layout.
func (c *Controller) Revise(ctx context.Context, revisions []cluster.Revision) error {
	asked := request{planner.Change{Revisions: revisions}, make(chan outcome, 1)}
	select {
	case c.changes <- asked:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case o := <-asked.outcome:
		return o.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ChangeLayout returns once the change is released or refused, or the lead has moved.
func (s *Requests) ChangeLayout(ctx context.Context, change planner.Change) (logapi.Changed, error) {
	c, notNow := s.world.Controller()
	if c == nil {
		return logapi.Changed{NotNow: notNow}, nil
	}
	// Commands take a layout only from a log, and no other need have this one before its log stops for it.
	if change.Readdress == s.self && s.world.Core().Voters.Len() == 1 {
		return logapi.Changed{}, fmt.Errorf("%s is the last voter's log, and would stop before anybody heard of its addresses: bring back another site first, or "+
			"stop every process, edit the addresses in a file from `holdout layout`, and start them all with it, each on its own folder", s.self)
	}
	asked := request{change, make(chan outcome, 1)}
	select {
	case c.changes <- asked:
	case <-c.ended:
		return logapi.Changed{NotNow: "the lead is moving"}, nil
	case <-ctx.Done():
		return logapi.Changed{}, ctx.Err()
	}
	switch o := <-asked.outcome; {
	case errors.Is(o.err, errOvertaken), errors.Is(o.err, errMoveUnsettled):
		return logapi.Changed{NotNow: o.err.Error()}, nil
	case errors.Is(o.err, ErrDeposed):
		return logapi.Changed{Unsure: o.err.Error()}, nil
	case o.err != nil:
		return logapi.Changed{}, o.err
	default:
		return logapi.Changed{Layout: o.layout.EncodeLayout()}, nil
	}
}

// Run makes layouts, one at a time, until the term ends. It begins by reading
// the record, since the last leader may have died between a release and telling anyone.
func (c *Controller) Run() {
	s := c.requests
	ticker := sched.NewTicker(planEvery)
	defer ticker.Stop()
	leaving := departures{}
	for learned := false; ; {
		var changes chan request
		if learned = learned || c.learn(); learned {
			changes = c.changes
		}
		select {
		case asked := <-changes:
			next, what, err := asked.change.Apply(s.layout.Current())
			if err == nil {
				err = s.refuseIfNeeded(asked.change, next)
			}
			if err == nil {
				err = c.enact(next, what)
			}
			asked.outcome <- outcome{next, err}
		case <-ticker.C:
			layout, facts := s.layout.Current(), s.Facts()
			facts.Finished = leaving.finished(layout, s.clock.Monotonic())
			if next, what := planner.Step(layout, facts); next != nil && learned {
				c.enact(next, what) // after a failure, the next step is planned afresh
			}
		case <-c.ended:
			return
		}
	}
}

// Facts is what the planner goes by.
func (s *Requests) Facts() planner.Facts {
	core := s.world.Core()
	facts := planner.Facts{Reports: s.stores.Living(), Downtime: s.stores.Downtime(), Drained: core.Members.Drained}
	if core.Unsettled == "" {
		facts.Gone = core.Members.Gone()
	}
	return facts
}

// departures is when this leader first saw each gateway leaving.
type departures map[cluster.Process]time.Duration

// departureGrace is as long as a gateway takes to stop. The leader goes by the time and not by
// the gateway's word, so that one which is dead, or in the wrong hands, is shut out just as soon.
const departureGrace = transport.DepartureGrace

func (d departures) finished(c *cluster.Cluster, now time.Duration) (gateways []cluster.Process) {
	for _, name := range c.AllGateways() {
		if since, seen := d[name]; c.IsLeaving(name) && !seen {
			d[name] = now
		} else if seen && now-since >= departureGrace {
			gateways = append(gateways, name)
		}
	}
	return gateways
}

func (c *Controller) learn() bool {
	_, err := c.swapLayout(0, nil)
	return err == nil
}

func (c *Controller) enact(next *cluster.Cluster, what string) error {
	if err := next.Validate(); err != nil {
		panic(fmt.Sprintf("lognode: layout %d, in which %s, is not valid: %v", next.Version, what, err))
	}
	encoded := next.EncodeLayout()
	recorded, err := c.swapLayout(next.Version, encoded)
	if err != nil {
		return err
	}
	if !bytes.Equal(recorded, encoded) {
		return errOvertaken
	}
	c.requests.world.Event("layout", fmt.Sprintf("layout %d: %s", next.Version, what))
	return nil
}

// swapLayout waits for the record's release, and takes up whatever it holds.
// That is the only way in which a layout begins to spread.
func (c *Controller) swapLayout(version uint64, encoded []byte) (recorded []byte, err error) {
	done := make(chan []byte, 1)
	c.OfferSwap(&sequencer.Swap{Version: version, Layout: encoded, Done: func(recorded []byte) { done <- recorded }})
	select {
	case recorded = <-done:
	case <-c.ended:
		return nil, ErrDeposed
	}
	if recorded == nil {
		return nil, nil
	}
	live := c.requests.layout
	next, err := live.Current().WithLayout(recorded)
	if err == nil {
		err = live.Adopt(next)
	}
	if err != nil {
		c.requests.world.Event("bad layout", fmt.Sprintf("cannot take up the released layout: %v", err))
	}
	return recorded, err
}
