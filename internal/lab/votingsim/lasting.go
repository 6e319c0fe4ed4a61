package votingsim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"holdout/internal/voting"
	"holdout/internal/voting/policy"
	"holdout/internal/voting/quorum"
)

// A lastingFault is one that nobody mends.
type lastingFault struct {
	name string
	do   func(*world)
}

// lastingWrite is the size of a write, which makes the log 60 kbit/s.
const lastingWrite = 1000

// lastingFaults lists every fault of one link, disk, store, gateway or witness. An entry point's links outlive its witness.
func lastingFaults(up quorum.HostSet) (all []lastingFault) {
	add := func(do func(*world), format string, args ...any) {
		all = append(all, lastingFault{fmt.Sprintf(format, args...), do})
	}
	for site := range (up & allSites).All() {
		for other := range (up | allWitnesses).All() {
			if other <= site {
				continue
			}
			a, b := quorum.Hosts(site), quorum.Hosts(other)
			between := placeNames[site] + "-" + placeNames[other]
			add(func(w *world) { w.cut(a, b) }, "%s is cut", between)
			add(func(w *world) { w.cutOneWay(a, b) }, "%s is cut outwards", between)
			add(func(w *world) { w.cutOneWay(b, a) }, "%s is cut inwards", between)
			add(func(w *world) { w.throttle(a, b, 15e3) }, "%s is thin", between)
			add(func(w *world) { w.spoil(a, b, .5) }, "%s is lossy", between)
			add(func(w *world) { w.delay(a, b, 700*time.Millisecond) }, "%s is slow", between)
		}
		add(func(w *world) { w.hosts[site].killStore() }, "a store of %s is dead", placeNames[site])
	}
	for h := range up.All() {
		for _, sync := range []time.Duration{time.Second, 5 * time.Second} {
			add(func(w *world) { w.hosts[h].slowDisk(sync) }, "the disk of %s takes %v", placeNames[h], sync)
		}
	}
	for entry := range allWitnesses.All() {
		add(func(w *world) { w.killGateways(quorum.Hosts(entry)) }, "the gateway of %s is dead", placeNames[entry])
		if up.Has(entry) {
			add(func(w *world) { w.hosts[entry].kill() }, "the witness of %s is dead", placeNames[entry])
		}
	}
	return all
}

// downfall is the leader's word on the losses that could stop writes, or nothing if none serves.
func (w *world) downfall() []quorum.Host {
	if w.serving() == 0 {
		return nil
	}
	return policy.Downfall(w.hosts[listed(w.serving())[0]].site.node.Survey(), w.covers)
}

// covers reports whether some sites have every partition between them. All dead stores had the same ones.
func (w *world) covers(sites quorum.HostSet) bool {
	return where(sites, func(h quorum.Host) bool { return !w.hosts[h].stores.dead }) != 0
}

// survives kills a host, and reports whether writes resume as promised, and still go on when the next loss may come.
// It allows for the slow disks of the endured hosts.
func (w *world) survives(victim quorum.Host, endured quorum.HostSet) bool {
	recently := maxGap / 2
	for h := range endured.All() {
		recently += 2 * w.hosts[h].disk.slowest // every write waits for that disk to end one sync, and to do the next
	}
	w.hosts[victim].kill()
	from := w.now
	w.clients.resetGap()
	w.run(spacing)
	return w.clients.gap() < maxGap && w.clients.newestCall > from+spacing-recently
}

// RunLastingSeed does a few faults that stay, and asks the leader how many more sites can
// be lost. It then loses that many: those that the leader named, or any.
func RunLastingSeed(seed uint64, options Options) (Outcome, error) {
	return runSchedule(seed, options, func(s *schedule) {
		s.clients.writeBytes = lastingWrite
		s.startCluster()
		s.shrinkTo(2+s.dice.IntN(4), oneOf(s.world, 3, 3, 3, 2, 1, 0))
		for range 1 + s.dice.IntN(5) {
			if faults := lastingFaults(s.up()); s.clients.gateways().Len() > 1 {
				oneOf(s.world, faults...).do(s.world)
				s.run(spacing)
			}
		}
		downfall, named := s.downfall(), s.oneIn(2)
		s.tracef("the leader's word is that writes may stop after the loss of %v", downfall)
		for i := range max(0, len(downfall)-1) {
			victim := downfall[i]
			if !named {
				victim = listed(s.pick(s.up() & allSites))[0]
			}
			if !s.survives(victim, 0) {
				s.fail(resumes, "it could lose %d, but writes stop after loss %d, of %s", len(downfall)-1, i+1, placeNames[victim])
			}
		}
	})
}

// RunBadPolicySeed is chaos under a policy that gives random advice, which must break none of the first four promises.
func RunBadPolicySeed(seed uint64, options Options) (Outcome, error) {
	return runSchedule(seed, options, func(s *schedule) {
		s.startCluster()
		s.shrinkTo(1+s.dice.IntN(5), oneOf(s.world, 3, 3, 3, 2, 1, 0))
		s.keepBackups()
		s.policy = func(*voting.Survey) (advice voting.Advice) {
			// It sticks to its advice for long enough to be heeded.
			dice := rand.New(rand.NewPCG(seed, uint64(s.now/(7*time.Second))))
			advice.Without = map[quorum.Host]string{}
			for range dice.IntN(6) {
				h := quorum.Host(dice.IntN(hostSlots + 1))
				advice.Without[h], advice.Ranking = "by chance", append(advice.Ranking, h)
			}
			if dice.IntN(3) == 0 {
				advice.Rivals = []voting.Rival{{Host: quorum.Host(dice.IntN(hostSlots + 1)), Reason: "by chance", Urgent: dice.IntN(2) == 0}}
			}
			return advice
		}
		s.looseChaos(repairs)
		s.policy = policy.Advise
	})
}
