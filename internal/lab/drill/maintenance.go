package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/stalls"
	"holdout/internal/operator/safestop"
)

// rebootTime is long enough for a site to be voted out, and a witness unseated.
const rebootTime = 3 * time.Second

func plannedWork() Drill {
	d := Drill{Name: "maintenance", About: "planned work: drains, handovers, and every process stopped in turn as `holdout safe-to-stop` allows"}
	for _, sites := range []int{5, 3, 2} {
		suffix := fmt.Sprint("-of-", sites)
		if sites == 5 {
			suffix = ""
		}
		d.Variants = append(d.Variants, Variant{
			Name: "rolling-restart" + suffix, About: fmt.Sprintf("each process is started again at once, at %d sites", sites),
			Schedule: rolling(sites, 0), Tested: sites == 3,
		}, Variant{
			Name: "rolling-reboot" + suffix, About: fmt.Sprintf("each process stays down for %v, at %d sites", rebootTime, sites),
			Schedule: rolling(sites, rebootTime),
		})
	}
	d.Variants = append(d.Variants,
		Variant{Name: "drain", About: "the leader and a follower are drained in turn, down to one site", Schedule: drainAll},
		Variant{Name: "handover", About: "the lead is handed to each voter, at every size down to two", Schedule: handOverAll})
	return d
}

func rolling(sites int, downFor time.Duration) func(*Stage) {
	return func(s *Stage) {
		s.measureStalls()
		dead := s.ShrinkTo(sites)
		from := s.Now()
		var previous cluster.Process
		var turns []restartTurn
		for _, p := range s.toRestart(dead) {
			s.awaitSafeToStop(p, dead)
			stopped := s.Now()
			turns = append(turns, restartTurn{p.Place(), stopped})
			s.Do("stop %s", p)
			s.Wait(downFor)
			s.Do("start %s", p)
			s.Wait(s.Pick(time.Second, 0))
			s.aimRestartWait(p, previous, sites, s.Since(stopped))
			previous = p
		}
		s.AwaitVoters(sites)
		s.AwaitService()
		s.MustServe("the restarts", s.Since(from))
		s.expectNoHarm(s.Since(from), sites, turns...)
	}
}

// toRestart begins with a store of the leader, which would otherwise have moved away by its turn.
// The short form goes on with two logs and one entry point. The long one first gives the witnesses an extra turn,
// while no entry point has a backlog, so that the clients beside them are timed too.
func (s *Stage) toRestart(dead []string) []cluster.Process {
	c := s.Demo.Cluster()
	leader, followers := s.Roles()
	rest := slices.DeleteFunc(c.Processes(), func(p cluster.Process) bool { return slices.Contains(dead, p.Place()) })
	if s.Short {
		rest = append([]cluster.Process{cluster.LogAt(leader), cluster.LogAt(followers[0])}, c.ProcessesAt(c.Entries[0].Name)...)
	} else {
		witnesses := slices.DeleteFunc(slices.Clone(rest), func(p cluster.Process) bool { return p.Role() != cluster.RoleWitness })
		rest = append(witnesses, rest...)
	}
	return append(c.Stores(leader)[:1], rest...)
}

func (s *Stage) awaitSafeToStop(p cluster.Process, dead []string) {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.must(safestop.Await(ctx, s.Demo.Operator(), p, dead, func(why error) { s.logf("waiting: %q", why) }))
}

// aimRestartWait leaves out a gateway's own clients: the load's wait for it, where real ones would go elsewhere.
// They are still working off that backlog when the witness beside it has its turn.
func (s *Stage) aimRestartWait(p, previous cluster.Process, sites int, span oracle.Span) {
	var entries []string
	for _, entry := range s.Demo.Cluster().Entries {
		if p.Place() != entry.Name || p.Role() != cluster.RoleGateway && previous.Role() != cluster.RoleGateway {
			entries = append(entries, entry.Name)
		}
	}
	limit := plannedWait
	if sites == 2 && p.Role() == cluster.RoleLog {
		limit = 2 * time.Second // writes wait for it, rather than go on with one copy
	}
	s.AimWait(string(p), span, limit, entries...)
}

// A restartTurn lasts from the stop of a process at some place until the next stop.
type restartTurn struct {
	place string
	from  time.Duration
}

func placeInTurn(turns []restartTurn, at time.Duration) (place string) {
	for _, turn := range turns {
		if turn.from <= at {
			place = turn.place
		}
	}
	return place
}

// tooFewVoters finds the first state of a span in which fewer than the least number of sites vote. A site
// whose drop a stall explains still counts, unless it was that site's turn to restart.
func tooFewVoters(states []State, span oracle.Span, least int, turns []restartTurn, explained func(site string, after State) bool) (State, bool) {
	var voters, excused []string
	for _, state := range states {
		if state.Leader == "" || state.At > span.To {
			continue
		}
		for _, site := range without(voters, state.Voters...) {
			if state.At >= span.From && site != placeInTurn(turns, state.At) && explained(site, state) {
				excused = append(excused, site)
			}
		}
		voters, excused = state.Voters, without(excused, state.Voters...)
		if state.At >= span.From && len(voters)+len(excused) < least {
			return state, true
		}
	}
	return State{}, false
}

// expectNoHarm fails the drill if a client got an error, or more than one site was out at a time.
func (s *Stage) expectNoHarm(span oracle.Span, sites int, turns ...restartTurn) {
	s.Aim(func(r *Result) Aim {
		measured, terms := s.measuredStalls(), s.terms(r)
		state, found := tooFewVoters(r.States, span, sites-1, turns, func(site string, after State) bool {
			stall, explained := measured.CauseOf(stalls.Drop{Site: site, At: s.timeAt(after.At), VotersLeft: len(after.Voters)}, terms)
			if explained {
				s.logf("the drop of %s at %s followed a stall of %v", site, seconds(after.At), stall)
			}
			return explained
		})
		s.Expect(!found, "only %v voted at %s, and no stall explains it", state.Voters, seconds(state.At))
		errors := r.Load.Counts.Unavailable + r.Load.Counts.Unknown
		s.Expect(errors == 0, "clients got %d UNAVAILABLE and %d UNKNOWN", r.Load.Counts.Unavailable, r.Load.Counts.Unknown)
		return Aim{"errors that clients got", "0", fmt.Sprint(errors), errors == 0}
	})
}
