package demo

import (
	"context"
	"fmt"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/load"
)

// traffic is the load that the dashboard's button starts: a small `holdout bench`.
type traffic struct {
	mu    sync.Mutex
	end   context.CancelFunc // nil unless it runs
	state trafficState
}

type trafficState struct {
	Running  bool   `json:"running"`
	Stopping bool   `json:"stopping"`
	Checked  int64  `json:"checked"`           // answers, each against the least and the most that it could be
	Audited  bool   `json:"audited"`           // it has ended, and every balance was right
	Failure  string `json:"failure,omitempty"` // a wrong answer, or why it could not finish
}

// start does nothing if the load runs. It ends by itself before it can fill a disk.
func (t *traffic) start(c *cluster.Cluster, access *load.Access) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.end != nil {
		return
	}
	options := load.DefaultOptions()
	options.Gateways = load.GatewaysOf(c)
	for i := range options.Gateways {
		options.Gateways[i].Access = access
	}
	// New accounts, since the holds of a run that was cut short may still expire.
	options.Prefix, options.Accounts = fmt.Sprintf("dashboard-%d:", time.Now().UnixMilli()), 3000
	options.WriteRate, options.ReadRate, options.Warmup, options.Duration = 600, 2400, 0, 20*time.Minute
	options.Hooks.Progress = func(p load.Progress) {
		t.update(func(s *trafficState) { s.Checked += p.Writes.Count + p.Reads.Count })
	}
	ctx, end := context.WithCancel(context.Background())
	t.end, t.state = end, trafficState{Running: true}
	go func() {
		defer end()
		report, err := load.Run(ctx, options)
		t.update(func(s *trafficState) {
			t.end, *s = nil, trafficState{Checked: s.Checked, Audited: err == nil}
			if err != nil && (report != nil || ctx.Err() == nil) {
				s.Failure = err.Error()
			}
		})
	}()
}

// stop ends the load. The audit follows in the background.
func (t *traffic) stop() {
	t.update(func(s *trafficState) {
		if t.end != nil {
			s.Stopping = true
			t.end()
		}
	})
}

func (t *traffic) update(change func(*trafficState)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(&t.state)
}

func (t *traffic) current() trafficState {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.state
}
