package drill

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/topology"
	"holdout/internal/operator/admin"
)

func chaos() Drill {
	variant := func(name string, length time.Duration) Variant {
		return Variant{
			Name: name, About: fmt.Sprintf("for %.0f minutes", length.Minutes()), Schedule: mixFor(length),
			FaultyDisks: true, Settings: smallLog, Tested: length < time.Hour,
		}
	}
	return Drill{"chaos", "a seeded random mix of all the other drills' faults", []Variant{variant("brief", 10*time.Minute), variant("hour", time.Hour)}}
}

// smallLog makes a site that was away for a few minutes need a copy.
func smallLog(settings *cluster.Settings) { settings.LogBytes = 128 << 20 }

// A mix piles up faults and mends them, within the limits of internal/voting/ARGUMENT.md:
// failures come 15 s apart, one sound voter and two entry points are always spared,
// and one disk at a time is old. Only its calamities go beyond, and then writes
// may be refused until they end.
type mix struct {
	*Stage
	wounds []wound
	most   int           // wounds to pile up before mending one; drawn anew now and then
	calm   time.Duration // since when nothing has excused a pause in the writes
}

// A wound is a fault that stays in force. No place has two.
type wound struct {
	places []string
	links  []string // its faults, if they are of links
	mend   func()
}

func mixFor(length time.Duration) func(*Stage) {
	return func(s *Stage) {
		m := &mix{Stage: s, calm: s.Now()}
		for end, step := s.Now()+s.Pick(length, 20*time.Second), 0; s.Now() < end; step++ {
			if step%10 == 0 {
				m.most = 1 + s.Random.IntN(5)
			}
			m.step()
		}
		m.mendAll()
		m.account()
	}
}

func (m *mix) step() {
	switch dice := m.Random.IntN(100); {
	case dice < 6 && !m.Short:
		m.mendAll()
		m.account()
		pick(m.Stage, calamities...)(m.Stage)
		m.calm = m.Now()
	case len(m.wounds) >= m.most || len(m.wounds) > 0 && dice < 20:
		m.mendOne()
		m.Wait(m.Pick(2*time.Second+time.Duration(m.Random.Int64N(int64(failureGap))), time.Second))
	case dice < 35 && m.woundedEntry() == "":
		m.strikeEntry()
		m.rest()
	default:
		if targets := m.targets(); targets == nil {
			m.mendOne()
			for len(m.unwoundedSites()) < 2 { // what was mended may have been an entry point
				m.mendOne()
			}
			m.awaitSpare()
		} else {
			m.strikeSite(targets)
			m.rest()
		}
	}
}

// rest keeps failures apart. The short form goes on as soon as writes are taken.
func (m *mix) rest() {
	m.Wait(m.Pick(failureGap+time.Duration(m.Random.Int64N(int64(3*time.Second))), 4*time.Second))
	m.AwaitService(m.served()...)
}

// account demands service since the last account, at every entry point that was not struck itself.
func (m *mix) account() {
	span, entries := oracle.Span{From: m.calm, To: m.Now()}, m.served()
	what := fmt.Sprintf("from %.0f s to %.0f s", span.From.Seconds(), span.To.Seconds())
	m.MustServe(what, span, entries...)
	m.calm = span.To
}

func (m *mix) served() []string { return without(topology.Entries(), m.woundedEntry()) }

func (m *mix) woundedEntry() string {
	if n := slices.IndexFunc(topology.Entries(), m.wounded); n >= 0 {
		return topology.Entries()[n]
	}
	return ""
}

func (m *mix) wounded(place string) bool {
	return slices.ContainsFunc(m.wounds, func(w wound) bool { return slices.Contains(w.places, place) })
}

func (m *mix) unwoundedSites() []string { return slices.DeleteFunc(topology.Sites(), m.wounded) }

// targets are the sites that may be struck, if any, in the order in which to strike
// them. They leave out one sound voter, and often begin with the leader.
func (m *mix) targets() []string {
	status := m.AwaitWritable()
	sites := m.unwoundedSites()
	m.Random.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	if n := slices.Index(sites, status.Leader); n >= 0 && m.Random.IntN(3) == 0 {
		sites[0], sites[n] = sites[n], sites[0]
	}
	for _, spared := range slices.Backward(sites) {
		if len(sites) > 1 && m.sound(status, spared) {
			return without(sites, spared)
		}
	}
	return nil
}

func (m *mix) awaitSpare() { m.until("a site to be spare", func() bool { return m.targets() != nil }) }

func (m *mix) mendOne() {
	if len(m.wounds) == 0 {
		return
	}
	n := m.Random.IntN(len(m.wounds))
	m.wounds[n].mend()
	if slices.Contains(m.wounds[n].places, m.woundedEntry()) {
		m.AwaitService()
		m.account()
	}
	m.wounds = slices.Delete(m.wounds, n, n+1)
}

func (m *mix) mendAll() {
	for len(m.wounds) > 0 {
		m.mendOne()
	}
	m.awaitAllSound()
}

// awaitAllSound waits until every site is sound and every witness seated, and then a little.
func (s *Stage) awaitAllSound() {
	s.Await("every site to be sound", func(status admin.Status) bool {
		return status.Writable && slices.Equal(status.Panel, slices.Sorted(slices.Values(topology.Entries()))) &&
			!slices.ContainsFunc(topology.Sites(), func(site string) bool { return !s.sound(status, site) })
	})
	s.Wait(s.Pick(5*time.Second, 0))
}

func pick[T any](s *Stage, choices ...T) T { return choices[s.Random.IntN(len(choices))] }
