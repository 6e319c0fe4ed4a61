package votingsim

import (
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
	"holdout/internal/voting/recovery"
)

// The servers keep eras apart below the core, and their own tests show that. Here
// every host hears of a recovery before it does anything more, and what is on
// trial is the state that each then starts from.

var simulatedEpoch = time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC) // late, for terms near their limit

// recoverFrom forces a recovery from a site's log, and restarts all who are up.
func (w *world) recoverFrom(founder *host) {
	up := w.up()
	w.each(up, (*host).kill)
	l, d := w.layout(), &founder.disk
	era := must(l.era.Successor(d, d.state))
	era.Number = recovery.NumberAfter(l.era.Number, simulatedEpoch.Add(w.now), founder.id)
	w.tracef("an operator forces a recovery from %v: %+v", founder, era)
	l.era = era
	w.publish(l)
	w.judge.rewind(founder)
	d.apply(must(era.Found(d, d.state)))
	w.judge.reseat(d.state)
	w.each(up|founder.set(), (*host).start)
	founder.vouchForDisk(founder.startName()) // as in the servers, the order is the operator's word for that start
}

// enterEra runs at each start, as in the servers.
func (h *host) enterEra() {
	w, d := h.w, &h.disk
	era := w.layout().era
	if w.layouts[w.knows[h.id]].era.Number != era.Number {
		w.knows[h.id] = len(w.layouts) - 1
	}
	if !allSites.Has(h.id) || d.state.Term >= era.FirstTerm() || d.Last().Index == 0 {
		return
	}
	if write, ok := era.Join(d, d.state); ok {
		w.said = append(w.said, saying{h.id, "its log is kept"})
		d.apply(write)
	} else {
		w.said = append(w.said, saying{h.id, "its log is set aside"})
		h.emptyDisk()
	}
}

// rewind releases the cluster from its promises about what the founder lacks, and
// from those alone. It goes by the founder's disk, and not by what the era says of it.
func (j *judge) rewind(founder *host) {
	d := &founder.disk
	clear(j.tooLate)
	j.committed = j.committed[:min(len(j.committed), int(d.state.Commit)+1)]
	for i := logpos.Index(len(j.committed)); i <= d.Last().Index; i++ {
		j.checkEntry(founder, d.entry(i))
	}
	j.released, j.acknowledged, j.due, j.recent = d.Last(), d.Last(), d.Last(), nil
	j.w.clients.history.rewind(j.committed[d.Last().Index].version)
}

func (c *chronicle) reseat(forced protocol.State) {
	c.seating, c.seatedAt, c.members, c.proposed = seatingOf(forced.Members), forced.Applied, forced.Members, logpos.Position{}
}

// rewind takes back every answer, and demands that clients see at least this version from now on.
func (h *history) rewind(version logpos.Index) {
	h.newest = version
	for _, op := range h.operations {
		op.answered = 0
	}
}

// forceRecovery stops everything, and recovers from any site at all, however stale.
// The voters are not gone for good: a repair may bring them back.
func (s *schedule) forceRecovery() {
	s.each(allHosts, (*host).kill)
	s.healLinks()
	s.clients.idle = true
	s.run(2 * maxStraggle) // for the last answers to reach their clients
	l := s.layout()
	founder := s.pick(where(allSites&l.listed&^l.retired, func(h quorum.Host) bool {
		d := &s.hosts[h].disk
		return d.Last().Index != 0 && d.whole()
	}))
	if founder != 0 {
		s.recoverFrom(s.hosts[listed(founder)[0]])
		s.damaged = 0
		s.each(allHosts, (*host).enterEra) // so that no backup is of the old era
		s.backups = [hostSlots][]backup{}
		s.takeBackups()
	}
	s.clients.idle = false
	s.each(s.someOf(allHosts), (*host).start)
}
