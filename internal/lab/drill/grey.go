package drill

import (
	"fmt"
	"strings"
	"time"

	"holdout/internal/lab/topology"
)

func grey() Drill {
	d := Drill{Name: "grey", About: "one link is bad and stays so, and then a place dies"}
	for _, link := range []struct{ name, fault string }{
		{"slow", "delay %s %s 700ms"}, {"cut", "cut %s %s"}, {"one-way", "cut %s %s --one-way"}, {"thin", "throttle %s %s 0.5"},
	} {
		d.Variants = append(d.Variants, Variant{
			Name: link.name + "-of-3", About: "at three sites, the link between the followers is " + link.name + ", and the leader dies",
			Schedule: badLinkThenLeader(link.fault),
		})
	}
	d.Variants = append(d.Variants, Variant{Name: "slow-witness", About: "at the last site, one witness is far away, and another dies", Schedule: slowWitnessThenAnother})
	return d
}

// badLinkThenLeader leaves two voters that are of no use to each other. The cluster must have seen that coming.
func badLinkThenLeader(fault string) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(3)
		_, followers := s.Roles()
		bad := fmt.Sprintf(fault, followers[0], followers[1])
		s.Do("%s", bad)
		s.MustServe(bad, s.Wait(failureGap))
		status := s.AwaitWritable()
		s.Mark(fmt.Sprintf("%s vote; can lose %d", strings.Join(status.Voters, " "), status.CanLose))
		s.Expect(status.CanLose >= 1, "after 15 s with %q, no site can be lost", bad)
		what, from := "kill "+status.Leader, s.Now()
		s.Do("%s", what)
		s.Wait(failureGap)
		s.MustServe(what, s.Since(from))
		s.AimWait(what, s.Since(from), 2*time.Second)
	}
}

// slowWitnessThenAnother comes at the last site, because there each write needs most of the panel.
func slowWitnessThenAnother(s *Stage) {
	s.ShrinkTo(1)
	entries := topology.Entries()
	s.Random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	bad := fmt.Sprintf("delay %s %s 700ms", s.AwaitWritable().Leader, entries[0])
	s.Do("%s", bad)
	s.MustServe(bad, s.Wait(failureGap), entries[1:]...)
	what, from := "kill "+entries[1], s.Now()
	s.Do("%s", what)
	s.Wait(failureGap)
	s.MustServe(what, s.Since(from), entries[2])
	s.AimWait(what, s.Since(from), 2*time.Second, entries[2])
}
