package drill

import (
	"context"
	"fmt"
	"sync"
	"time"

	"holdout/internal/lab/load"
	"holdout/internal/lab/neighbour"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/topology"
)

// neighbourSlack is what the others' p99 may be above the floor.
const neighbourSlack = 50 * time.Millisecond

// neighbourHosts is past the numbers of the load's own servers.
const neighbourHosts = 50_000

func badNeighbour() Drill {
	variant := func(name, about string, schedule func(*Stage)) Variant {
		return Variant{Name: name, About: about, Schedule: schedule, Load: tenthOfThePeak}
	}
	values := variant("values", "large values are written, read, measured and given new deadlines", func(s *Stage) { beside(s, neighbour.Values()) })
	values.Tested = true
	return Drill{"neighbour", "one client sends the worst legal traffic, and the others are timed at a tenth of the peak", []Variant{
		values,
		variant("floods", "small commands by the million, and commands of 10,000 keys", func(s *Stage) { beside(s, neighbour.Floods()) }),
		variant("crowds", "thousands of connections each ask for a little, or take memory and keep it", func(s *Stage) { beside(s, neighbour.Crowds()) }),
		variant("tricks", "commands that cost more than their size suggests", func(s *Stage) { beside(s, neighbour.Tricks()) }),
		variant("rewrites", "a few bytes have a large value padded, copied, renamed or cut", func(s *Stage) { beside(s, neighbour.Rewrites()) }),
		variant("scripts", "scripts spin, allocate, write much, or are new each time", func(s *Stage) { beside(s, neighbour.Scripts()) }),
		variant("expiries", "large keys, small keys and holds come due all at once", func(s *Stage) { beside(s, neighbour.Expiries()) }),
		variant("links", "the large values, on links of the sizes that the capacity page asks for", func(s *Stage) {
			limitLinks(s)
			beside(s, neighbour.Values())
		}),
	}}
}

// tenthOfThePeak leaves alone a load that has been asked for.
func tenthOfThePeak(o *load.Options) {
	if usual := DefaultLoad(); o.WriteRate == usual.WriteRate && o.ReadRate == usual.ReadRate {
		o.WriteRate, o.ReadRate = 15_000, 60_000
	}
}

func limitLinks(s *Stage) {
	var faults []string
	sites := topology.Sites()
	for i, site := range sites {
		for _, other := range sites[:i] {
			faults = append(faults, fmt.Sprintf("throttle %s %s 500", site, other))
		}
		for _, entry := range topology.Entries() {
			faults = append(faults, fmt.Sprintf("throttle %s %s 210", site, entry))
		}
	}
	s.DoAs("500 Mbit/s between sites, and 210 to each entry point", faults...)
}

// beside has the attacks come one after another, through the first gateway.
func beside(s *Stage, attacks []neighbour.Attack) {
	began, gateways := s.Now(), s.options.Load.Gateways
	s.aimNearFloor("no neighbour", s.Wait(s.Pick(5*time.Second, time.Second)))
	s.Wait(time.Second) // or the requests that are still under way, and the span's last tick, would meet the first attack
	if s.Short {
		attacks = attacks[:min(len(attacks), 3)]
	}
	for n, attack := range attacks {
		// Each has a host of its own, or it would queue behind what the last one has left in its sockets.
		from, host := s.Now(), neighbourHosts+n
		s.Mark(attack.Name)
		prepare(s, attack, gateways[0].From(host))
		attacker, err := attack.Spawn(s.options.Lab, gateways[0], host)
		s.must(err)

		ctx, stop := context.WithTimeout(s.ctx, max(attack.Lasts, s.Pick(10*time.Second, 2*time.Second)))
		var tasks sync.WaitGroup
		var replies string
		tasks.Go(func() { replies, err = attacker.Run(ctx) })
		var visits neighbour.Visits
		tasks.Go(func() { visits = neighbour.Visit(ctx, gateways[0]) })
		timed := s.Now()
		late := neighbour.WatchHolds(ctx, gateways[len(gateways)-1])
		tasks.Wait()
		stop()
		s.must(err)
		if attack.Connections > 0 {
			s.logf("the neighbour's replies: %v", replies)
		}
		s.aimNearFloor(attack.Name, s.Since(timed))
		for _, concern := range s.Status().Concerns {
			s.logf("status: %s", concern.Text)
		}
		s.Aim(func(*Result) Aim {
			return Aim{attack.Name + ": latest hold", "≤ " + seconds(time.Second), seconds(late), late <= time.Second}
		})
		s.Aim(func(*Result) Aim {
			return Aim{attack.Name + ": a visitor's worst wait", "≤ " + seconds(time.Second) + ", no error", visits.String(), visits.Worst <= time.Second && visits.Err == nil}
		})
		s.Wait(time.Second)
		s.AimWait(attack.Name, s.Since(from), time.Second)
	}
	s.MustServe("beside the neighbour", s.Since(began))
	s.aimNoElection("beside the neighbour", s.Since(began))
}

// prepare has the others all but pause for an attack that must be ready in time, and returns just before that comes due.
func prepare(s *Stage, attack neighbour.Attack, gateway load.Gateway) {
	if attack.Timed != nil {
		s.setPace(0.01)
	}
	due, err := attack.Prepare(s.ctx, gateway)
	s.must(err)
	if attack.Timed != nil {
		s.setPace(1)
		s.Wait(time.Until(due) - time.Second)
	}
}

// aimNearFloor goes by the worse of reads and writes, at the entry point that is worst off.
func (s *Stage) aimNearFloor(what string, span oracle.Span) {
	status := s.AwaitWritable()
	floor := load.FloorOf(status.Voters, status.Panel, topology.Entries(), topology.RoundTrip)
	s.Aim(func(r *Result) Aim {
		var over [2]time.Duration
		for _, entry := range r.Timeline.Entries() {
			over[0] = max(over[0], r.Timeline.Writes(span, entry).P99-time.Duration(floor.Writes[entry]*float64(time.Millisecond)))
			over[1] = max(over[1], r.Timeline.Reads(span, entry).P99-time.Duration(floor.Reads[entry]*float64(time.Millisecond)))
		}
		return Aim{what + ": p99 over the floor", fmt.Sprintf("≤ %d ms", neighbourSlack.Milliseconds()),
			fmt.Sprintf("writes %d ms, reads %d ms", over[0].Milliseconds(), over[1].Milliseconds()), max(over[0], over[1]) <= neighbourSlack}
	})
}
