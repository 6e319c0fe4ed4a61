package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/stalls"
	"holdout/internal/operator/admin"
)

// Stage is what a schedule works with: a demo under load, with all sites voting.
// Use it from the schedule's goroutine only. A step that fails ends the schedule,
// and fails the drill. Whatever the schedule leaves broken is mended afterwards.
type Stage struct {
	*oracle.Trial // for Now, MustServe, MustRefuse and OneSideWrites
	Demo          *demo.Demo
	Short         bool
	Random        *rand.Rand

	ctx     context.Context
	options Options
	result  *Result
	watch   *watch
	stalls  *stalls.Meter
	aims    []func(*Result) Aim
	mayStop []cluster.Process
}

// Pick gives the duration for this form of the drill.
func (s *Stage) Pick(long, short time.Duration) time.Duration {
	if s.Short {
		return short
	}
	return long
}

// Since is the span from then until now.
func (s *Stage) Since(from time.Duration) oracle.Span { return oracle.Span{From: from, To: s.Now()} }

// timeAt is the time of day at a time of the drill.
func (s *Stage) timeAt(at time.Duration) time.Time { return time.Now().Add(at - s.Now()) }

// Wait lets time pass, and returns the span that it took.
func (s *Stage) Wait(d time.Duration) oracle.Span {
	from := s.Now()
	if !clock.Sleep(s.ctx, d) {
		s.Abandon("the drill was interrupted")
	}
	return s.Since(from)
}

// Do puts faults in force, in the words of `holdout fault`, as one mark on the
// page. Semicolons part them: "kill chi; cut ash dal --one-way".
func (s *Stage) Do(format string, args ...any) {
	line := fmt.Sprintf(format, args...)
	s.DoAs(line, strings.Split(line, ";")...)
}

// DoAs is Do under a label, for faults that are too many to read.
func (s *Stage) DoAs(label string, faults ...string) {
	s.noteCrashes() // a start would hide them
	s.Mark(label)
	for _, words := range faults {
		fault, err := parseFault(words)
		s.must(err)
		s.must(s.Demo.Inject(fault))
	}
}

// Mark puts on the page something that the schedule did by itself.
func (s *Stage) Mark(label string) {
	s.logf("%s", label)
	s.result.Faults = append(s.result.Faults, Note{At: s.Now(), Text: label})
}

// Status is what `holdout status` says now.
func (s *Stage) Status() admin.Status { return admin.Collect(s.ctx, s.Demo.Operator()) }

// Await returns the first status of which holds is true.
func (s *Stage) Await(what string, holds func(admin.Status) bool) admin.Status {
	for began := s.Now(); ; s.Wait(pollEvery) {
		status := s.Status()
		if holds(status) {
			return status
		}
		if s.Now()-began > patience {
			s.Abandon("waited %v for %s; the status is: %s", patience, what, status.Headline())
		}
	}
}

// AwaitWritable waits until some gateway takes writes.
func (s *Stage) AwaitWritable() admin.Status {
	return s.Await("writes to be taken", func(status admin.Status) bool { return status.Writable })
}

// AwaitVoters waits until writes are taken with so many sites voting.
func (s *Stage) AwaitVoters(count int) admin.Status {
	return s.Await(fmt.Sprint(count, " sites to vote"), func(status admin.Status) bool {
		return status.Writable && len(status.Voters) == count
	})
}

// Roles waits for a leader, and gives it and the other voters, these shuffled.
func (s *Stage) Roles() (leader string, followers []string) { return s.rolesIn(s.AwaitWritable()) }

// RolesAt is Roles for a step that is meant for so many voters. A short form runs on busy machines, where a stall may
// have cost a running site its vote, so it waits for that site's return. A long form keeps to the clock.
func (s *Stage) RolesAt(count int) (leader string, followers []string) {
	if !s.Short {
		return s.Roles()
	}
	what, vote := fmt.Sprint(count, " sites to vote and be in touch"), func(status admin.Status) bool {
		return status.Writable && status.Leader != "" && len(status.Voters) == count &&
			!slices.ContainsFunc(status.Voters, func(site string) bool { return status.Sites[site].State != admin.Voting })
	}
	s.Await(what, vote) // The leader may drop a stalled site while this status still waits for that site's answer.
	return s.rolesIn(s.Await(what, vote))
}

func (s *Stage) rolesIn(status admin.Status) (leader string, followers []string) {
	followers = without(status.Voters, status.Leader)
	s.Random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	return status.Leader, followers
}

// ShrinkTo kills followers one by one until so many sites vote, and returns them.
func (s *Stage) ShrinkTo(count int) (dead []string) {
	for _, followers := s.RolesAt(s.runningSites()); len(followers) >= count; _, followers = s.RolesAt(len(followers)) {
		from := s.Now()
		s.Do("kill %s", followers[0])
		s.AwaitVoters(len(followers))
		s.Wait(time.Second) // for all to learn of the change
		s.MustServe("kill "+followers[0], s.Since(from))
		dead = append(dead, followers[0])
	}
	if dead != nil {
		s.Wait(s.Pick(failureGap, time.Second))
	}
	return dead
}

// runningSites counts the sites whose logs have been neither killed nor stopped.
func (s *Stage) runningSites() (count int) {
	manifest, err := demo.ReadManifest(s.options.Demo.Dir)
	s.must(err)
	for _, p := range manifest.Processes {
		if p.Running && p.Name.Role() == cluster.RoleLog {
			count++
		}
	}
	return count
}

// AwaitService waits until every gateway of the entry points (by default, all) takes writes.
func (s *Stage) AwaitService(entries ...string) {
	s.Await("the entry points to take writes", func(status admin.Status) bool {
		for name, entry := range status.Entries {
			waits := slices.ContainsFunc(entry.Gateways, func(g admin.GatewayStatus) bool { return !g.Writable && !g.Leaving })
			if waits && (entries == nil || slices.Contains(entries, name)) {
				return false
			}
		}
		return true
	})
}

// Expect fails the drill, but lets it go on, unless something is true that must be
// so on any machine and that is not one of the five promises.
func (s *Stage) Expect(holds bool, otherwise string, args ...any) {
	if !holds {
		s.trouble(fmt.Sprintf(otherwise, args...))
	}
}

// measureStalls is for a schedule whose demands allow for the machine's stalls. It measures until the drill ends.
func (s *Stage) measureStalls() {
	manifest, err := demo.ReadManifest(s.options.Demo.Dir)
	s.must(err)
	s.stalls, err = stalls.Start(s.options.Demo.Dir)
	s.must(err)
	s.stalls.Watch(stalls.Links, manifest.Dashboard)
	for _, p := range manifest.Processes {
		s.stalls.Watch(string(p.Name), p.Admin)
	}
}

// measuredStalls is empty unless the schedule has called measureStalls.
func (s *Stage) measuredStalls() stalls.Record {
	if s.stalls == nil {
		return nil
	}
	return s.stalls.Record()
}

// terms gives the elections that the drill has seen, for judging what a stall bears on.
func (s *Stage) terms(r *Result) (terms stalls.Terms) {
	var last uint64
	for _, state := range r.States {
		if state.Leader != "" && state.Term != last {
			terms, last = append(terms, stalls.Term{Leader: state.Leader, From: s.timeAt(state.At)}), state.Term
		}
	}
	return terms
}

// MayStop says that a process may end by itself, as on a damaged disk. If any
// other does, the drill fails.
func (s *Stage) MayStop(p cluster.Process) { s.mayStop = append(s.mayStop, p) }

// Abandon ends the schedule, and fails the drill.
func (s *Stage) Abandon(format string, args ...any) { panic(abandoned{fmt.Errorf(format, args...)}) }

func (s *Stage) must(err error) {
	if err != nil {
		panic(abandoned{err})
	}
}

func (s *Stage) noteCrashes() {
	crashes, _ := s.Demo.Crashes().(interface{ Unwrap() []error })
	if crashes == nil {
		return
	}
	for _, crash := range crashes.Unwrap() {
		if name, _, _ := strings.Cut(crash.Error(), " "); !slices.Contains(s.mayStop, cluster.Process(name)) {
			s.trouble(crash.Error())
		}
	}
}

func (s *Stage) trouble(text string) {
	if !slices.Contains(s.result.Troubles, text) {
		s.logf("TROUBLE: %s", text)
		s.result.Troubles = append(s.result.Troubles, text)
	}
}

func (s *Stage) logf(format string, args ...any) {
	fmt.Fprintf(s.options.Log, "%s %6.1f s  %s\n", s.result.Name, s.Now().Seconds(), fmt.Sprintf(format, args...))
}

func without(names []string, unwanted ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(unwanted, name) })
}
