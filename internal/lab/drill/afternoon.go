package drill

import (
	"slices"
	"time"
)

// A loss is a way to lose a site, and to get it back.
type loss struct{ verb, undo string }

var (
	killed  = loss{"kill", "start"}
	cutOff  = loss{"isolate", "heal"}
	frozen  = loss{"pause", "resume"}
	anyLoss = []loss{killed, cutOff, frozen}
)

// A victim picks the next site to lose.
type victim func(s *Stage, leader string, followers []string) string

func theLeader(_ *Stage, leader string, _ []string) string    { return leader }
func aFollower(_ *Stage, _ string, followers []string) string { return followers[0] }
func anySite(s *Stage, leader string, followers []string) string {
	return append(followers, leader)[s.Random.IntN(len(followers)+1)]
}

func afternoon() Drill {
	return Drill{"afternoon", "five sites to one, 15 s apart, and back", []Variant{
		{Name: "mixed", About: "any site, in each way in turn", Schedule: fiveToOne(anySite, anyLoss...), Tested: true},
		{Name: "kill-leaders", About: "each leader is killed", Schedule: fiveToOne(theLeader, killed)},
		{Name: "cut-leaders", About: "each leader is cut off silently", Schedule: fiveToOne(theLeader, cutOff)},
		{Name: "freeze-leaders", About: "each leader is frozen", Schedule: fiveToOne(theLeader, frozen)},
		{Name: "kill-followers", About: "the others are killed", Schedule: fiveToOne(aFollower, killed)},
		{Name: "cut-followers", About: "the others are cut off silently", Schedule: fiveToOne(aFollower, cutOff)},
		{Name: "freeze-followers", About: "the others are frozen", Schedule: fiveToOne(aFollower, frozen)},
	}}
}

func fiveToOne(choose victim, ways ...loss) func(*Stage) {
	return func(s *Stage) {
		var lost []string
		how := map[string]loss{}
		for n := range 4 {
			leader, followers := s.RolesAt(5 - n)
			site := choose(s, leader, followers)
			lost, how[site] = append(lost, site), ways[n%len(ways)]
			lose(s, site, how[site], site == leader, len(followers))
		}
		from := s.Now()
		for _, site := range slices.Backward(lost) {
			began, what := s.Now(), bringBack(s, site, how)
			if !s.Short {
				s.AwaitVoters(5 - len(how))
				s.Wait(began + failureGap - s.Now())
				s.AimWait(what, s.Since(began), 2*time.Second)
			}
		}
		s.AwaitVoters(5)
		s.MustServe("the return", s.Since(from))
	}
}

// bringBack undoes one of the losses. It heals link by link, because to heal the
// whole site would also join it to those that are still cut off.
func bringBack(s *Stage, site string, how map[string]loss) (what string) {
	way := how[site]
	delete(how, site)
	if what = way.undo + " " + site; way != cutOff {
		s.Do("%s", what)
		return what
	}
	reachable := slices.DeleteFunc(without(s.Demo.Cluster().Places(), site), func(place string) bool { return how[place] == cutOff })
	s.DoAs(what, between("heal %s %s", []string{site}, reachable)...)
	return what
}

// lose takes a site away, and lets the rest settle. The long form keeps to the
// clock, as a real afternoon would. The short one goes on once the site is dropped.
func lose(s *Stage, site string, way loss, leads bool, remaining int) {
	from, what := s.Now(), way.verb+" "+site
	s.Do("%s", what)
	if s.Short {
		s.AwaitVoters(remaining)
	}
	s.Wait(s.Pick(failureGap, time.Second))

	limit := 250 * time.Millisecond
	if leads {
		limit, what = 2*time.Second, what+", the leader"
	} else if remaining == 1 {
		limit, what = 2*time.Second, what+", one of two"
	}
	s.MustServe(what, s.Since(from))
	s.AimWait(what, s.Since(from), limit)
	s.AimFullRate(what, s.Since(from))
}
