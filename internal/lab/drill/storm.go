package drill

import (
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/load"
	"holdout/internal/lab/oracle"
)

const (
	stormFactor = 3
	// stormPipelines can have more under way than the gateways will queue, so that they have to refuse.
	stormPipelines = 96
	// stormPools is the number of ordinary connections, for each request a second of the drill's usual load.
	stormPools = 0.6
	// stormMemoryBytes is what a process may hold beside a store's budget.
	stormMemoryBytes = 1 << 30
)

func storm() Drill {
	return Drill{"storm", "three times the load that the cluster can carry, with clients retrying", []Variant{
		{Name: "threefold", About: "the capacity is measured, and then exceeded for a minute by deep pipelines", Schedule: threefold, Tested: true,
			Load: func(o *load.Options) { o.Pipeline, o.Connections = true, stormPipelines }},
		{Name: "ordinary", About: "the same from ordinary clients, which retry without a pause", Schedule: threefold, Load: impatientPools},
		{Name: "links-of-5", About: "ten times the usual load, on links between sites that carry half as much again", Schedule: floodTheLinks(5), Settings: leastLinkRate, Load: impatientWriters},
		{Name: "links-of-2", About: "the same at two sites", Schedule: floodTheLinks(2), Settings: leastLinkRate, Load: impatientWriters},
	}}
}

// leastLinkRate states 2 Mbit/s, so that the links of a flood have not failed.
func leastLinkRate(s *cluster.Settings) { s.MinLinkRate = 2e6 / 8 }

func impatientPools(o *load.Options) {
	o.Pipeline, o.Backoff, o.Connections = false, 0, int(stormPools*(o.WriteRate+o.ReadRate))
}

// impatientWriters read little, so that the links fill before the cores do.
func impatientWriters(o *load.Options) {
	o.ReadRate = min(o.ReadRate, o.WriteRate)
	impatientPools(o)
}

// floodTheLinks must cost no copy, though one site by itself could serve more.
func floodTheLinks(sites int) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(sites)
		s.Wait(s.Pick(failureGap, 4*time.Second))
		s.throttleBackbone(1.5)
		from := s.Wait(time.Second).From
		s.setPace(10)
		s.Wait(s.Pick(time.Minute, failureGap))
		s.setPace(1)
		s.Wait(s.Pick(failureGap, 2*time.Second))
		whole := s.Since(from)
		s.MustServe("the flood", whole)
		s.Aim(func(r *Result) Aim {
			changes, _ := r.changes(whole)
			s.Expect(changes == 0, "the flood changed the voting set %d times", changes)
			return Aim{"the flood: changes of the voting set", "0", fmt.Sprint(changes), changes == 0}
		})
	}
}

func threefold(s *Stage) {
	capacity := measureCapacity(s)
	s.Mark(fmt.Sprintf("the cluster carries %.0f writes/s", capacity))
	s.setPace(1)
	s.Wait(s.Pick(failureGap, time.Second))
	s.AwaitService()

	s.setPace(stormFactor * capacity / s.options.Load.WriteRate)
	raging := s.Wait(s.Pick(time.Minute, 4*time.Second))
	s.setPace(1)
	after := s.Wait(s.Pick(2*failureGap, 2*time.Second))
	whole := s.Since(raging.From)

	s.MustServe("the storm", whole)
	s.AimMemory("the storm", whole, s.Demo.Cluster().Settings.StoreMemoryBytes+stormMemoryBytes)
	s.AimFullRate("after the storm", after)
	s.aimNoElection("the storm", whole)
	s.Aim(func(r *Result) Aim {
		const least = 0.8
		writes := r.Timeline.Writes(raging)
		rate := float64(writes.Answered) / (raging.To - raging.From).Seconds()
		return Aim{"the storm: useful writes/s", fmt.Sprintf("≥ %.0f, %.0f%% of the capacity", least*capacity, 100*least),
			fmt.Sprintf("%.0f (%d attempts failed)", rate, writes.Failed), rate >= least*capacity}
	})
	s.Aim(func(r *Result) Aim {
		wanted := capacity * (1 + s.options.Load.ReadRate/s.options.Load.WriteRate)
		rate := float64(r.Timeline.Writes(raging).Answered+r.Timeline.Reads(raging).Answered) / (raging.To - raging.From).Seconds()
		return Aim{"the storm: useful writes and reads/s", fmt.Sprintf("≥ %.0f, the capacity", wanted), fmt.Sprintf("%.0f", rate), rate >= wanted}
	})
}

// measureCapacity raises the load until the cluster falls behind, and gives the
// most writes a second that it served, each with its share of reads.
func measureCapacity(s *Stage) (capacity float64) {
	const keepingUp = 0.85
	growth := 1.4
	if s.Short {
		growth = 3
	}
	for factor := growth; ; factor *= growth {
		s.setPace(factor)
		from, before := s.Now(), s.AwaitWritable().Writes
		s.Wait(s.Pick(4*time.Second, time.Second))
		served := float64(s.AwaitWritable().Writes-before) / (s.Now() - from).Seconds()
		if capacity = max(capacity, served); served < keepingUp*factor*s.options.Load.WriteRate {
			return max(capacity, s.options.Load.WriteRate)
		}
	}
}

// aimNoElection is stricter than AimChanges: the same leader in a new term counts too.
func (s *Stage) aimNoElection(what string, span oracle.Span) {
	s.Aim(func(r *Result) Aim {
		var elections int
		for n, state := range r.States[1:] {
			if span.From <= state.At && state.At <= span.To && state.Term != r.States[n].Term {
				elections++
			}
		}
		return Aim{what + ": elections", "0", fmt.Sprint(elections), elections == 0}
	})
}
