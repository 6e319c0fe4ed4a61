package drill

import (
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/topology"
	"holdout/internal/operator/maintenance"
)

// A Row is one kind of loss, with the worst latency that it may cost any client.
type Row struct {
	About string        `json:"about"`
	Limit time.Duration `json:"limit_ns"`
}

var (
	leaderDies   = Row{"the leader's site dies, at five, four or three sites", 600 * time.Millisecond}
	oneOfTwoDies = Row{"either of the last two dies", time.Second}
	otherDies    = Row{"any other site dies", 200 * time.Millisecond}
	witnessDies  = Row{"a witness dies", 200 * time.Millisecond}
	handedOver   = Row{"a planned handover", 200 * time.Millisecond}
)

// lossWatched is how long the latency after a loss is put down to it. A backlog
// that lasts longer counts against the next loss as well.
const lossWatched = 3 * time.Second

func failover() Drill {
	d := Drill{Name: "failover", About: "the worst latency at each kind of loss, from five sites to one in quick steps"}
	for _, way := range []struct {
		name, about string
		loss
	}{{"kill", "killed", killed}, {"cut", "cut off silently", cutOff}, {"freeze", "frozen", frozen}} {
		d.Variants = append(d.Variants,
			Variant{Name: way.name + "-leaders", About: "each leader is " + way.about, Schedule: descend(theLeader, way.loss)},
			Variant{Name: way.name + "-followers", About: "the others are " + way.about, Schedule: descend(aFollower, way.loss)})
	}
	return d
}

// descend loses four sites. On the way it hands the lead over once, and it ends by
// losing a witness at the last site, where every write waits for the panel.
func descend(choose victim, way loss) func(*Stage) {
	return func(s *Stage) {
		handOverAt := 2 + s.Random.IntN(4)
		for sites := len(topology.Sites()); sites > 1; sites-- {
			leader, followers := s.Roles()
			if sites == handOverAt {
				s.measure(handedOver, fmt.Sprintf("%s to %s, of %d", leader, followers[0], sites), func() {
					s.Mark("handover " + followers[0])
					_, err := maintenance.HandOver(s.ctx, s.Demo.Operator(), followers[0])
					s.must(err)
				})
				leader, followers = s.Roles()
			}
			site, row, role := choose(s, leader, followers), otherDies, "a follower"
			if site == leader {
				row, role = leaderDies, "the leader"
			}
			if sites == 2 {
				row = oneOfTwoDies
			}
			s.measure(row, fmt.Sprintf("%s %s, %s of %d", way.verb, site, role, sites), func() {
				s.Do("%s %s", way.verb, site)
			})
			s.AwaitVoters(sites - 1)
		}
		if way == cutOff { // a cut would take the gateway along; a frozen witness is as silent
			way = frozen
		}
		fault := fmt.Sprint(way.verb, " ", cluster.WitnessAt(topology.Entries()[s.Random.IntN(3)]))
		s.measure(witnessDies, fault+", at the last site", func() { s.Do("%s", fault) })
	}
}

// measure makes one loss, and records what it cost.
func (s *Stage) measure(row Row, what string, strike func()) {
	from := s.Now()
	strike()
	s.Wait(from + lossWatched - s.Now())
	span := s.Since(from)
	s.MustServe(what, span)
	s.Aim(func(r *Result) Aim {
		l := r.lossIn(row, what, span)
		r.Losses = append(r.Losses, l)
		return Aim{what + ": worst latency", "≤ " + seconds(row.Limit), seconds(l.Worst), l.Worst <= row.Limit}
	})
}
