package drill

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/topology"
)

var anyDamage = []damage{restart, emptyDisk, oldDisk, tornTail, flippedBits, failingSync, fullDisk, stalledDisk}

// strikeSite does something to the first of the targets, or to its link to the second.
func (m *mix) strikeSite(targets []string) {
	site := targets[0]
	process := pick(m.Stage, cluster.LogAt(site), pick(m.Stage, m.Demo.Cluster().Stores(site)...))
	// A place that is struck already may have its links healed at any time.
	others := slices.DeleteFunc(without(m.Demo.Cluster().Places(), site), m.wounded)
	switch dice := m.Random.IntN(100); {
	case dice < 30:
		m.lose(site, pick(m.Stage, anyLoss...))
	case dice < 40:
		m.lose(string(process), pick(m.Stage, killed, frozen))
	case dice < 55:
		m.spoil([]string{site}, without(m.Demo.Cluster().Places(), site))
	case dice < 63 && len(targets) > 1:
		m.spoil(targets[:2], targets[1:2])
	case dice < 70:
		undo := pick[skew](m.Stage, step, race)(m.Stage, pick(m.Stage, drift, -drift), pick(m.Stage, site, pick(m.Stage, others...)))
		m.lose(site, cutOff)
		if m.Wait(3 * promise); undo != nil {
			m.DoAs("clocks run true", undo...)
		}
	case dice < 74:
		m.surge()
	case m.Short:
		restart(m.Stage, process)
	default:
		pick(m.Stage, anyDamage...)(m.Stage, process)
		m.until(site+" to catch up", func() bool { return m.sound(m.Status(), site) })
	}
}

func (m *mix) strikeEntry() {
	m.account()
	entry := pick(m.Stage, topology.Entries()...)
	switch dice := m.Random.IntN(100); {
	case dice < 35:
		m.lose(entry, pick(m.Stage, anyLoss...))
	case dice < 60 || m.Short:
		m.lose(string(pick(m.Stage, cluster.GatewayAt(entry), cluster.WitnessAt(entry))), pick(m.Stage, killed, frozen))
	default:
		pick(m.Stage, anyDamage...)(m.Stage, cluster.WitnessAt(entry))
		m.awaitRepair(cluster.WitnessAt(entry))
	}
}

// lose takes away a place, or one process.
func (m *mix) lose(target string, way loss) {
	m.Do("%s %s", way.verb, target)
	place := cluster.Process(target + "/").Place()
	if way == cutOff {
		m.woundLinks([]string{place}, each("isolate %s", place))
		return
	}
	m.wounds = append(m.wounds, wound{places: []string{place}, mend: func() { m.Do("%s %s", way.undo, target) }})
}

// spoil degrades the links from the first of some places to its peers.
func (m *mix) spoil(places, peers []string) {
	fault := pick(m.Stage, "cut %s %s --one-way", "cut %[2]s %[1]s --one-way", "flap %s %s "+flapPeriod.String(),
		"throttle %s %s 0.5", "throttle %s %s 2", "delay %s %s 250ms")
	faults := between(fault, places[:1], peers)
	label := faults[0]
	if len(faults) > 1 {
		label = fmt.Sprintf(fault, places[0], "all")
	}
	m.DoAs(label, faults...)
	m.woundLinks(places, faults)
}

// woundLinks records link faults. Healing a place also heals its links to other
// wounded places, so their faults are then put in force again.
func (m *mix) woundLinks(places, faults []string) {
	m.wounds = append(m.wounds, wound{places: places, links: faults, mend: func() {
		again := []string{"heal " + places[0]}
		for _, other := range m.wounds {
			if other.places[0] != places[0] {
				again = append(again, other.links...)
			}
		}
		m.DoAs(again[0], again...)
	}})
}

func (m *mix) surge() {
	const factor = 10
	m.setPace(factor)
	m.Wait(m.Pick(10*time.Second, 2*time.Second))
	m.setPace(1)
}

func (s *Stage) setPace(factor float64) {
	s.Mark(fmt.Sprintf("offer %.0f writes/s", factor*s.options.Load.WriteRate))
	s.options.Load.Pace.Set(factor)
}

// calamities begin and end with everything sound.
var calamities = []func(*Stage){
	func(s *Stage) { powerCut(s, s.Demo.Cluster().Places()); s.awaitAllSound() },
	func(s *Stage) { majorityDies(5, s.Random.IntN(2) == 0)(s); s.awaitAllSound() },
	func(s *Stage) { falseMajority(s); s.awaitAllSound() },
	anySplit,
}

func anySplit(s *Stage) {
	places := s.Demo.Cluster().Places()
	s.Random.Shuffle(len(places), func(i, j int) { places[i], places[j] = places[j], places[i] })
	side := places[:len(places)/2]
	others := s.Divide(side...)
	s.OneSideWrites(fmt.Sprint("cut off ", side), s.Wait(failureGap), side, others)
	reunite(s, len(topology.Sites()))
	s.awaitAllSound()
}
