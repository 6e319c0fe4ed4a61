package votingsim

import (
	"cmp"
	"slices"
	"time"

	"holdout/internal/voting/quorum"
)

// This file is a brute-force twin of package policy. It shares no code with that, sees the
// true state of every link and disk, and tries every leader, voting set and panel.

// tooSlow is the round trip or sync from which on the twin does not count on a link or a disk.
const tooSlow = 450 * time.Millisecond

// A merit is what an arrangement is worth.
type merit struct {
	served int            // entry points
	fatal  quorum.HostSet // the hosts that it cannot lose
}

// compare is positive if m is the better.
func (m merit) compare(o merit) int {
	return cmp.Or(m.served-o.served, (o.fatal&allSites).Len()-(m.fatal&allSites).Len(), o.fatal.Len()-m.fatal.Len())
}

// bestArrangements gives the merits of all that no other beats.
// It keeps the endured hosts, though their disks are slow. Such a site can vote, and go on leading, but cannot be elected in time.
func (w *world) bestArrangements(among, endured quorum.HostSet) (best []merit) {
	working := where(w.up()&among, func(id quorum.Host) bool {
		h := w.hosts[id]
		return !h.paused && !h.disk.stalled && (h.disk.slowest < tooSlow || endured.Has(id))
	})
	var sound [hostSlots]quorum.HostSet
	for site := range (working & allSites).All() {
		sound[site] = where(working, func(h quorum.Host) bool { return w.soundLink(site, h) })
	}
	electable := where(working&allSites, func(h quorum.Host) bool { return w.hosts[h].disk.slowest < tooSlow || w.serving().Has(h) })
	for leader := range electable.All() {
		for seated := sound[leader]; seated != 0; seated = (seated - 1) & sound[leader] {
			if !seated.Has(leader) || endured&^seated != 0 {
				continue
			}
			if seated == quorum.Hosts(leader) && sound[leader]&allWitnesses != 0 {
				continue // the last site keeps its last witness
			}
			seats := seatsFor(seated)
			m := merit{served: w.servedBy(leader), fatal: where(seated, func(victim quorum.Host) bool {
				left := seated &^ quorum.Hosts(victim)
				return where(left&electable, func(h quorum.Host) bool { return w.servedBy(h) > 0 && seats.quorumIn(sound[h]&left) }) == 0
			})}
			if len(best) == 0 || m.compare(best[0]) > 0 {
				best = []merit{m}
			} else if m.compare(best[0]) == 0 {
				best = append(best, m)
			}
		}
	}
	return best
}

// endured is the hosts with a slow disk without which there is no quorum, not even to vote them out.
func (w *world) endured() quorum.HostSet {
	return where(w.up(), func(h quorum.Host) bool { return w.hosts[h].disk.slowest >= tooSlow && w.indispensable(h) })
}

// seatsFor follows the table of panels in docs/protocol.md.
func seatsFor(seated quorum.HostSet) half {
	h := half{sites: seated & allSites, panel: seated & allWitnesses}
	if h.panel.Len()%2 == 0 {
		h.panel |= quorum.Hosts(listed(h.sites)[0])
	}
	return h
}

func (w *world) soundLink(a, b quorum.Host) bool {
	for _, l := range []*link{&w.net.links[a][b], &w.net.links[b][a]} {
		if l.cut || l.loss > 0 || 2*l.delay >= tooSlow || l.bitsPerSecond != 0 {
			return false
		}
	}
	return a == b || !slices.ContainsFunc(w.filters, func(f *filter) bool { return f.from.Has(a) && f.to.Has(b) })
}

func (w *world) servedBy(site quorum.Host) int {
	return where(w.clients.gateways(), func(entry quorum.Host) bool { return w.soundLink(site, entry) }).Len()
}

// maySpare reports whether every best arrangement would survive the loss of a host.
// It does not count on hosts that were repaired too lately for the cluster to have rearranged itself.
func (s *schedule) maySpare(h quorum.Host) bool {
	best := s.bestArrangements(where(allHosts, func(h quorum.Host) bool { return s.repaired[h] == 0 || s.now-s.repaired[h] >= spacing }), 0)
	return len(best) > 0 && !slices.ContainsFunc(best, func(m merit) bool { return m.served == 0 || m.fatal.Has(h) })
}
