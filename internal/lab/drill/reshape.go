package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/oracle"
	"holdout/internal/operator/admin"
	"holdout/internal/operator/reshape"
)

// Change changes the layout as an operator would, and returns once the demo has started what was added.
func (s *Stage) Change(change planner.Change) planner.Change {
	_, what, err := change.Apply(s.Demo.Cluster())
	s.must(err)
	s.Mark(what)
	after, err := reshape.Make(s.ctx, s.Demo.Operator(), change)
	s.must(err)
	s.until("the demo to follow", func() bool { return s.Demo.Cluster().Version >= after.Cluster.Version })
	s.watch.addLogs(after)
	return change
}

// AwaitChange waits until nothing is left of a change, or with the zero Change of any.
func (s *Stage) AwaitChange(change planner.Change) {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.must(reshape.Follow(ctx, s.Demo.Operator(), change, s.options.Log))
	s.noteCrashes() // which also has the demo take up the last layout
}

func (s *Stage) spareEndpoints(n int) (endpoints []cluster.Endpoint) {
	addresses, err := demo.SpareIn(s.Demo.Cluster()).Take(2 * n)
	s.must(err)
	for pair := range slices.Chunk(addresses, 2) {
		endpoints = append(endpoints, cluster.Endpoint{Peer: pair[0], Admin: pair[1]})
	}
	return endpoints
}

// resize adds stores to a site, or drains its first ones, until it would have so many.
func (s *Stage) resize(site string, stores int) {
	have := s.Demo.Cluster().Stores(site)
	s.Change(planner.Change{Site: site, AddStores: s.spareEndpoints(max(stores-len(have), 0)), Drain: have[:max(len(have)-stores, 0)]})
}

func (s *Stage) leaderStatus() (status logapi.Status) {
	s.until("the leader to answer", func() bool {
		leader, err := admin.Leader(s.ctx, s.Demo.Operator())
		return err == nil && admin.Ask(s.ctx, s.Demo.Operator(), leader, &status) == nil
	})
	return status
}

// expectCopiesAgree has the leader compare every copy that the layout calls for.
// The audit reads one copy of each partition, and would miss a bad move elsewhere.
func (s *Stage) expectCopiesAgree() {
	c, wanted := s.Demo.Cluster(), 0
	for _, site := range c.Sites {
		wanted += site.Copies * cluster.Partitions
	}
	s.Mark("comparing all copies")
	s.until(fmt.Sprint("a scrub to reach all ", wanted, " copies"), func() bool {
		status := s.leaderStatus()
		order, err := logapi.Scrub.Call(s.ctx, s.Demo.Operator(), cluster.LogAt(status.Site), struct{}{})
		for err == nil && status.Voting.Term == order.Term && status.Scrub.Last.Number < order.Pass {
			s.Wait(pollEvery)
			status = s.leaderStatus()
		}
		s.Expect(len(status.Scrub.Findings) == 0, "copies differed: %v", status.Scrub.Findings)
		return err == nil && status.Scrub.Last.Number >= order.Pass && status.Scrub.Last.Copies == wanted
	})
}

// aimUsualWaits wants the p99 in a span within twice that of a calm one.
func (s *Stage) aimUsualWaits(what string, span, calm oracle.Span) {
	aim := func(kind string, usual, during time.Duration) Aim {
		return Aim{what + ": p99 of " + kind, fmt.Sprintf("≤ 2 × %d ms", usual.Milliseconds()), fmt.Sprintf("%d ms", during.Milliseconds()), during <= 2*usual}
	}
	s.Aim(func(r *Result) Aim { return aim("writes", r.Timeline.Writes(calm).P99, r.Timeline.Writes(span).P99) })
	s.Aim(func(r *Result) Aim { return aim("reads", r.Timeline.Reads(calm).P99, r.Timeline.Reads(span).P99) })
}
