package drill

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/load"
	"holdout/internal/lab/oracle"
	"holdout/internal/operator/admin"
	"holdout/internal/voting"
)

func machine() Drill {
	return Drill{"machine", "stores die, and their sites live on", []Variant{
		{Name: "follower", About: "a follower's store is killed, then one is frozen", Schedule: eachWay(1, false)},
		{Name: "leader", About: "a store of the leader's site is killed, then one is frozen", Schedule: eachWay(1, true), Load: patientClients, Tested: true},
		{Name: "three-sites", About: "one in each of three sites at once, the leader's too", Schedule: eachWay(3, true)},
		{Name: "every-site", About: "one in every site at once, so that none is whole", Schedule: eachWay(5, true)},
		{Name: "last-two", About: "at two sites a store is down while the logs turn over; then the other site dies", Schedule: storeOutlastsTheLog, Settings: shortLog},
		{Name: "full-log", About: "the same with no room for the log: its site is voted out, and the last one refuses", Schedule: logRunsOutOfRoom, Settings: crampedLog},
		{Name: "hot-spare", About: "a store stays down, is rebuilt on its neighbour, and then returns", Schedule: hotSpare, Settings: promptRebuild, Load: patientClients, Tested: true},
	}}
}

func eachWay(sites int, leaderToo bool) func(*Stage) {
	return func(s *Stage) {
		s.measureStalls()
		loseStores(s, killed, sites, leaderToo)
		if !s.Short {
			s.awaitAllSound()
			loseStores(s, frozen, sites, leaderToo)
			s.awaitAllSound()
		}
	}
}

// loseStores takes turns among each site's stores, so that every partition keeps a copy.
func loseStores(s *Stage, way loss, count int, leaderToo bool) {
	leader, holed := s.Roles()
	if leaderToo {
		holed = slices.Insert(holed, 0, leader)
	}
	whole := len(s.Demo.Cluster().Sites) - count
	holed = holed[:count]
	var stores []string
	for n, site := range holed {
		stores = append(stores, string(cluster.StoreAt(site, n%len(s.Demo.Cluster().Stores(site)))))
	}
	what, from := fmt.Sprint(way.verb, " ", stores), s.Now()
	s.DoEach(way.verb, stores...)
	if whole >= 2 {
		s.Await("the sites with a hole to lose their votes", func(status admin.Status) bool {
			return status.Writable && len(without(status.Voters, holed...)) == len(status.Voters)
		})
		s.aimTook(what+": voted out after", s.Since(from), voting.DefaultTiming().HoleGrace+5*time.Second)
	}
	s.Wait(from + s.Pick(2*failureGap, 0) - s.Now())
	s.Expect(len(s.AwaitWritable().Voters) >= 2, "%s: fewer than two sites vote", what)
	s.DoEach(way.undo, stores...)
	s.Wait(s.Pick(failureGap, time.Second))
	s.MustServe(what, s.Since(from))
	s.expectNoErrors(what, s.Since(from))
	s.expectNoLongWait(what, s.Since(from), stores...)
}

func (s *Stage) aimTook(what string, span oracle.Span, limit time.Duration) {
	took := span.To - span.From
	s.Aim(func(*Result) Aim { return Aim{what, "≤ " + seconds(limit), seconds(took), took <= limit} })
}

// patientClients outwait the gateway's deadline, and so read every error that it gives. The usual clients give up
// after a second, even if the machine has stalled. Use them with expectNoLongWait, which holds them to that second.
func patientClients(o *load.Options) { o.Timeout = 15 * time.Second }

// expectNoLongWait fails the drill if a request of a span waited longer than the usual clients do,
// beyond what measured stalls can have added. The drill's victims excuse nothing.
func (s *Stage) expectNoLongWait(what string, span oracle.Span, victims ...string) {
	const usual = time.Second
	s.Aim(func(r *Result) Aim {
		measured, terms := s.measuredStalls().Except(victims...), s.terms(r)
		var worst, worstUnexcused time.Duration
		first := struckIn(span).From.Truncate(oracle.Tick)
		for _, entry := range r.Timeline.Entries() {
			var backlogFrom time.Duration // which may be before the span
			for at := time.Duration(0); at < span.To; at += oracle.Tick {
				due := oracle.Span{From: at, To: at + oracle.Tick}
				wait := max(r.Timeline.Writes(due, entry).Worst, r.Timeline.Reads(due, entry).Worst)
				// The last request before the backlog took no longer than usual, so no earlier stall still has an effect.
				excused := measured.Delay(entry, s.timeAt(backlogFrom-usual), s.timeAt(due.To+wait), terms)
				if wait <= usual {
					backlogFrom = due.To
				}
				if at >= first {
					s.Expect(wait-excused <= usual, "%s: a request through %s at %s waited %s, and stalls explain %s", what, entry, seconds(at), seconds(wait), seconds(excused))
					worst, worstUnexcused = max(worst, wait), max(worstUnexcused, wait-excused)
				}
			}
		}
		s.logf("%s: the longest wait was %s, and without what stalls explain %s", what, seconds(worst), seconds(worstUnexcused))
		if worstUnexcused > usual {
			s.logf("the drill began at %s, and the stalls were %v", s.timeAt(0).Format(time.StampMilli), measured)
		}
		return Aim{what + ": worst wait", "≤ " + seconds(usual), seconds(worst), worst <= usual}
	})
}

// expectNoErrors fails the drill if any client got an error, or lost its connection, in a span.
func (s *Stage) expectNoErrors(what string, span oracle.Span) {
	s.Aim(func(r *Result) Aim {
		failed := r.Timeline.Writes(span).Failed + r.Timeline.Reads(span).Failed
		s.Expect(failed == 0, "%s: clients got %d errors", what, failed)
		return Aim{what + ": errors", "0", fmt.Sprint(failed), failed == 0}
	})
}
