package drill

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/disks"
	"holdout/internal/lab/topology"
	"holdout/internal/operator/admin"
)

func diskFaults() Drill {
	d := Drill{Name: "disks", About: "disks lose, damage, refuse or hold up what they are given"}
	for _, kind := range []struct {
		name, about string
		damage      damage
	}{
		{"restart", "is killed and restarted", restart},
		{"old", "goes back to an old disk", oldDisk},
		{"empty", "gets an empty disk", emptyDisk},
		{"torn-tail", "loses power in the middle of a write", tornTail},
		{"flipped-bits", "has bits flipped", flippedBits},
		{"failing-sync", "has its syncs fail", failingSync},
		{"full", "finds its disk full", fullDisk},
		{"stalled", "has its disk stall for 25 s", stalledDisk},
	} {
		d.Variants = append(d.Variants, Variant{
			Name: kind.name, About: "each kind of process " + kind.about + ", at five sites and at two",
			Schedule: damageEach(kind.damage), FaultyDisks: true,
		})
	}
	d.Variants = append(d.Variants,
		Variant{Name: "flipped-ids", About: "a store has bits flipped in its settled ids", Schedule: func(s *Stage) { suffer(s, flippedIDs, leaders(firstStore)) }},
		Variant{Name: "gateway", About: "each gateway is restarted on an empty disk", Schedule: restartGateways},
		Variant{Name: "several", About: "a few of those in a row", Schedule: damageSeveral, FaultyDisks: true, Tested: true},
		Variant{Name: "power-cut", About: "everything is killed at once, at five, three, two and one sites", Schedule: powerCuts},
		Variant{Name: "last-log", About: "the last site's log is damaged, so no good copy is left", Schedule: lastCopy(cluster.LogAt)},
		Variant{Name: "last-store", About: "a store of the last site is damaged", Schedule: lastCopy(firstStore), Settings: shortLog},
	)
	return d
}

var (
	failingSync = failing(disks.FailingSync, syscall.EIO)
	fullDisk    = failing(disks.Full, syscall.ENOSPC)
)

func firstStore(site string) cluster.Process { return cluster.StoreAt(site, 0) }

// A part picks a process by what it does at the moment.
type part func(*Stage) (p cluster.Process, leads bool)

func leaders(process func(site string) cluster.Process) part {
	return func(s *Stage) (cluster.Process, bool) { leader, _ := s.Roles(); return process(leader), true }
}

func followers(process func(site string) cluster.Process) part {
	return func(s *Stage) (cluster.Process, bool) { _, others := s.Roles(); return process(others[0]), false }
}

func aWitness(s *Stage) (cluster.Process, bool) {
	return cluster.WitnessAt(pick(s, topology.Entries()...)), false
}

func damageEach(harm damage) func(*Stage) {
	return func(s *Stage) {
		if s.Short {
			suffer(s, harm, leaders(cluster.LogAt))
			return
		}
		for _, sites := range []int{5, 2} {
			s.ShrinkTo(sites)
			for _, choose := range []part{followers(cluster.LogAt), leaders(cluster.LogAt), followers(firstStore), leaders(firstStore), aWitness} {
				suffer(s, harm, choose)
			}
		}
	}
}

func damageSeveral(s *Stage) {
	suffer(s, failingSync, leaders(cluster.LogAt))
	suffer(s, tornTail, aWitness)
	suffer(s, fullDisk, followers(firstStore))
	suffer(s, flippedBits, followers(cluster.LogAt))
}

// suffer demands that writes go on, and that the process is repaired by its peers.
func suffer(s *Stage, harm damage, choose part) {
	p, leads := choose(s)
	from, what := s.Now(), string(p)
	if leads {
		what += ", at the leader"
	}
	harm(s, p)
	struck := s.Now()
	s.Wait(s.Pick(3*time.Second, 0)) // for the damage to show
	s.awaitRepair(p)
	s.Wait(struck + s.Pick(failureGap, time.Second) - s.Now())
	s.MustServe(what, s.Since(from))
	s.AimWait(what, s.Since(from), 2*time.Second)
}

func restartGateways(s *Stage) {
	for _, entry := range topology.Entries() {
		from := s.Now()
		emptyDisk(s, cluster.GatewayAt(entry))
		s.AwaitService()
		s.Wait(s.Pick(failureGap, time.Second))
		s.MustServe(entry+"/gateway", s.Since(from))
		s.AimWait(entry+"/gateway, for the others' clients", s.Since(from), 250*time.Millisecond, without(topology.Entries(), entry)...)
	}
}

func powerCuts(s *Stage) {
	counts := []int{5, 3, 2, 1}
	if s.Short {
		counts = counts[:1]
	}
	for _, count := range counts {
		s.ShrinkTo(count)
		powerCut(s, append(s.AwaitWritable().Voters, topology.Entries()...))
	}
}

// powerCut kills some places at once, and starts them in any order.
func powerCut(s *Stage, places []string) {
	s.DoAs("kill everything", each("kill %s", places...)...)
	s.Random.Shuffle(len(places), func(i, j int) { places[i], places[j] = places[j], places[i] })
	s.DoAs("start everything", each("start %s", places...)...)
	from := s.Now()
	s.AwaitService()
	s.Wait(s.Pick(failureGap, time.Second))
	s.MustServe("start everything", s.Since(from))
}

// lastCopy damages what nobody can repair: the end of the log, or a store whose log has been trimmed. The status must name the damage, and no
// answer may be wrong. The files are then put back as they were, so that all can be audited.
func lastCopy(process func(site string) cluster.Process) func(*Stage) {
	return func(s *Stage) {
		dropped := s.ShrinkTo(1)
		p, image := process(s.AwaitWritable().Leader), filepath.Join(s.options.Demo.Dir, "image")
		s.awaitFiles(p)
		s.whileDown(p, "flipped bits", func(dir string) error {
			s.must(disks.Copy(image, dir))
			if p.Role() == cluster.RoleLog { // every record, since a log outlives damage to old ones
				return disks.FlipEvery(filepath.Join(dir, "wal", "*.log"), firstRecordByte, 512)
			}
			return s.flip(p)
		})
		from := s.Now()
		if p.Role() == cluster.RoleLog {
			s.Do("start %s", dropped[0]) // whose whole but outdated copy must not be taken for a good one
		}
		s.awaitNotice(p)
		s.Wait(s.Pick(25*time.Second, 4*time.Second))
		status := s.Status()
		s.Mark("status: " + status.Reason)
		s.Expect(!status.Writable && strings.Contains(status.Reason, "damaged"), "the only copy is damaged, but the status is: %s", status.Headline())
		if p.Role() == cluster.RoleLog {
			s.MustRefuse("the only log is damaged", s.Since(from))
		}
		s.whileDown(p, "the files as they were", func(dir string) error { return disks.Copy(dir, image) })
		s.must(os.RemoveAll(image))
		s.Await("service to return", func(status admin.Status) bool { return status.Writable && s.sound(status, p.Place()) })
	}
}
