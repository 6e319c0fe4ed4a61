package drill

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/disks"
	"holdout/internal/lab/oracle"
	"holdout/internal/operator/admin"
)

// machinePause is the longest that the loss of a region, or of one machine of the last, should stop writes.
const machinePause = 2 * time.Second

func regions() Drill {
	d := Drill{Name: "regions", About: "whole regions die, and then the machines of the last one"}
	for _, order := range [][]string{{"central", "east"}, {"east", "central"}, {"central", "west"}, {"west", "central"}, {"east", "west"}, {"west", "east"}} {
		d.Variants = append(d.Variants, Variant{
			Name: order[0] + "-" + order[1], About: fmt.Sprintf("%s dies, then %s, and then the twin that leads", order[0], order[1]),
			Schedule: inOrder(order), Tested: len(d.Variants) == 0,
		})
	}
	d.Variants = append(d.Variants,
		Variant{Name: "can-lose", About: "regions die at random, the tie-breaker's first, for as long as the status says that one can", Schedule: onTheStatusWord},
		Variant{Name: "kill-machines", About: "each machine of the last region is killed in turn", Schedule: eachMachine(killed, false)},
		Variant{Name: "freeze-machines", About: "each machine of the last region is frozen in turn", Schedule: eachMachine(frozen, false)},
		Variant{Name: "lose-disks", About: "each machine of the last region dies in turn with its disk", Schedule: eachMachine(killed, true)},
		Variant{Name: "power-cut", About: "the last twins lose power together, and only one returns", Schedule: twinsLosePower},
		Variant{Name: "old-disks", About: "the last twins both return on old disks, and are refused", Schedule: twinsOnOldDisks},
		Variant{Name: "far-returns", About: "a far region returns, and then the twins die together", Schedule: farRegionReturns})
	for i := range d.Variants {
		d.Variants[i].Regions = true
	}
	d.Variants = append(d.Variants, Variant{Name: "add-twin", About: "a cluster without regions gains one with a twin, which ends up alone", Schedule: addTwin})
	return d
}

// awaitRegions waits until the given regions have the votes: one each with its twin ready, or two if there is only one.
func (s *Stage) awaitRegions(regions ...string) admin.Status {
	voters := max(2, len(regions))
	return s.Await(fmt.Sprint(regions, " to vote, with every twin ready"), func(status admin.Status) bool {
		for _, region := range regions {
			for _, site := range status.Regions[region].Sites {
				if status.Sites[site].State != admin.Standby && !s.sound(status, site) {
					return false
				}
			}
		}
		return status.Writable && len(status.Voters) == voters
	})
}

// entriesOf lists the entry points of some regions that take clients.
func (s *Stage) entriesOf(regions ...string) (entries []string) {
	for _, entry := range s.Demo.Cluster().Entries {
		if slices.Contains(regions, entry.Region) && !entry.WitnessOnly() {
			entries = append(entries, entry.Name)
		}
	}
	return entries
}

// expectShortPause demands that writes go on at some entry points, and wants them to stop for no more than machinePause.
func (s *Stage) expectShortPause(what string, span oracle.Span, entries ...string) {
	s.MustServe(what, span, entries...)
	s.Aim(func(r *Result) Aim {
		var longest time.Duration
		for _, entry := range entries {
			gap := r.Timeline.LongestGap(entry, span)
			longest = max(longest, gap.To-gap.From)
		}
		return Aim{what + ": pause", "≤ " + seconds(machinePause), seconds(longest), longest <= machinePause}
	})
}

// loseRegions kills regions one by one, and returns the last that is left, once its twins both vote.
// The long form gives the cluster exactly the promised time between losses, and holds the status to the truth.
func (s *Stage) loseRegions(order ...string) (last string) {
	living := s.Demo.Cluster().SiteDomains()
	for _, region := range order {
		if s.Short {
			s.awaitRegions(living...)
		} else {
			status := s.Status()
			s.Expect(status.CanLose == len(living)-1, "with %v alive, the status is: %s", living, status.Headline())
		}
		from := s.Now()
		s.Do("kill %s", region)
		living = without(living, region)
		if s.Short {
			s.awaitRegions(living...)
		}
		s.Wait(s.Pick(failureGap, time.Second))
		s.expectShortPause("kill "+region, s.Since(from), s.entriesOf(living...)...)
	}
	status := s.AwaitWritable()
	s.Expect(status.CanLose == 0, "only %v is left, and the status is: %s", living, status.Headline())
	s.Expect(s.Short || status.CanLoseSites == 1, "15 s after the last loss, %v cannot lose a site: %s", living, status.Headline())
	return living[0]
}

// downToOneRegion is loseRegions in a random order.
func (s *Stage) downToOneRegion() (last string, lost []string) {
	lost = s.Demo.Cluster().SiteDomains()
	s.Random.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
	return s.loseRegions(lost[1:]...), lost[1:]
}

func inOrder(order []string) func(*Stage) {
	return func(s *Stage) {
		last := s.loseRegions(order...)
		leader, _ := s.RolesAt(2)
		from := s.Now()
		s.Do("kill %s", leader)
		s.AwaitVoters(1)
		s.Wait(s.Pick(failureGap, time.Second))
		s.expectShortPause("kill "+leader, s.Since(from), s.entriesOf(last)...)
	}
}

// onTheStatusWord begins with the witness in a further region, without which the last two cannot both be spared.
func onTheStatusWord(s *Stage) {
	living, victim := s.Demo.Cluster().Regions(), "south"
	for status := s.Status(); status.CanLose > 0; status = s.AwaitWritable() {
		from := s.Now()
		s.Mark(status.Headline())
		s.Do("kill %s", victim)
		living = without(living, victim)
		s.Wait(failureGap)
		s.expectShortPause("kill "+victim, s.Since(from), s.entriesOf(living...)...)
		victim = living[s.Random.IntN(len(living))]
	}
	status := s.AwaitWritable()
	if len(living) != 2 || len(status.Downfall) != 1 {
		s.Abandon("with %v alive, the status is: %s", living, status.Headline())
	}
	s.Do("kill %s", status.Downfall[0])
	s.MustRefuse("kill "+status.Downfall[0]+", which the status said would stop writes", s.Wait(5*time.Second))
}

// eachMachine takes each process of the last region for a machine. The log that follows
// goes first. The other way round, the lead would move, and one log would be struck in both roles.
func eachMachine(way loss, withDisk bool) func(*Stage) {
	return func(s *Stage) {
		last, _ := s.downToOneRegion()
		strike := func(p cluster.Process, role string) {
			from := s.Now()
			s.Do("%s %s", way.verb, p)
			if withDisk {
				s.must(os.RemoveAll(s.Demo.DataDir(p)))
			}
			s.Wait(s.Pick(5*time.Second, 2*time.Second))
			s.Do("%s %s", way.undo, p)
			s.awaitRepair(p)
			s.awaitRegions(last)
			s.AwaitService(s.entriesOf(last)...)
			s.Wait(s.Pick(3*time.Second, time.Second))
			s.expectShortPause(fmt.Sprint(way.verb, " ", p, role), s.Since(from), s.entriesOf(last)...)
		}
		leader, followers := s.Roles()
		strike(cluster.LogAt(followers[0]), ", which follows")
		strike(cluster.LogAt(leader), ", which leads")
		for _, p := range s.Demo.Cluster().ProcessesOf(last) {
			if p.Role() != cluster.RoleLog {
				strike(p, "")
			}
		}
	}
}

// twinsLosePower happens twice, so that the leader is the one to return and then the one to stay down.
func twinsLosePower(s *Stage) {
	last, _ := s.downToOneRegion()
	for _, leaderReturns := range []bool{true, false} {
		leader, followers := s.Roles()
		returns, staysDown := leader, followers[0]
		if !leaderReturns {
			returns, staysDown = staysDown, returns
		}
		s.DoEach("kill", returns, staysDown)
		s.Wait(2 * time.Second)
		s.Do("start %s", returns)
		s.MustServe("only "+returns+" returns", s.Wait(failureGap), s.entriesOf(last)...)
		s.Do("start %s", staysDown)
		s.awaitRegions(last)
		s.Wait(s.Pick(3*time.Second, time.Second))
	}
}

// twinsOnOldDisks restarts the gateways as well. They remember what they have
// acknowledged, and would hide a panel that let the old disks lead.
func twinsOnOldDisks(s *Stage) {
	last, _ := s.downToOneRegion()
	c := s.Demo.Cluster()
	twins := s.Status().Regions[last].Sites
	folder := func(site, suffix string) string { return filepath.Join(s.options.Demo.Dir, site+suffix) }
	swap := func(aside, in string) {
		s.DoEach("kill", twins...)
		for _, site := range twins {
			s.must(os.Rename(folder(site, ""), folder(site, aside)))
			s.must(os.Rename(folder(site, in), folder(site, "")))
		}
	}
	s.DoEach("kill", twins...)
	for _, site := range twins {
		s.must(disks.Copy(folder(site, ".old"), folder(site, "")))
	}
	s.DoEach("start", twins...)
	s.awaitRegions(last)
	s.AwaitService(s.entriesOf(last)...)
	s.Wait(time.Second)

	swap(".current", ".old")
	for _, gateway := range c.Gateways(s.entriesOf(last)[0]) {
		restart(s, gateway)
	}
	from := s.Now()
	s.DoEach("start", twins...)
	refuses(s, "both twins are on old disks", from, twins)

	swap(".old", ".current")
	s.DoEach("start", twins...)
	s.MustServe("the current disks are back", s.Wait(failureGap), s.entriesOf(last)...)
}

// farRegionReturns leaves the far region no time to spare: the twins die as soon as the status says that they can.
func farRegionReturns(s *Stage) {
	last, lost := s.downToOneRegion()
	far, from := lost[0], s.Now()
	s.Do("start %s", far)
	s.Await("the status to say that a region can be lost", func(status admin.Status) bool { return status.CanLose > 0 })
	s.expectShortPause("start "+far, s.Since(from), s.entriesOf(last)...)
	s.AwaitService(s.entriesOf(far)...)
	from = s.Now()
	s.Do("kill %s", last)
	s.awaitRegions(far)
	s.Wait(s.Pick(failureGap, time.Second))
	s.expectShortPause("kill "+last, s.Since(from), s.entriesOf(far)...)
}

func addTwin(s *Stage) {
	const site, twin = "ash", "ash-b"
	from := s.Now()
	s.AwaitChange(s.Change(planner.Change{Regions: map[string]string{site: "east", "nyc": "east"}}))
	c, at := s.Demo.Cluster(), s.spareEndpoints(2)
	s.AwaitChange(s.Change(planner.Change{AddSite: &cluster.Site{
		Name: twin, Region: "east", Proxy: demo.SpareIn(c).Proxy(), Log: at[0], Stores: []cluster.Store{{Endpoint: at[1]}},
	}}))
	status := s.Await("the cluster to be healthy", func(status admin.Status) bool { return status.Health == admin.Healthy })
	s.Expect(status.Sites[twin].State == admin.Standby, "%s is %s", twin, status.Sites[twin].State)
	s.expectCopiesAgree()
	s.expectShortPause("adding a twin", s.Since(from), "nyc", "den", "lax")
	s.expectNoErrors("adding a twin", s.Since(from))

	for _, victim := range append(without(status.Voters, site), site) {
		from := s.Now()
		s.Do("kill %s", victim)
		s.Wait(failureGap)
		s.expectShortPause("kill "+victim, s.Since(from), "nyc", "den", "lax")
	}
	s.Expect(slices.Equal(s.AwaitWritable().Voters, []string{twin}), "%s is not the last voter", twin)
}
