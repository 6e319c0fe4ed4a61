package votingsim

import (
	"slices"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
)

// A site is one start of a site's process: the real node, with the little that
// a server has to do around it.
type site struct {
	*host
	node     *voting.Node
	leads    logpos.Term // 0 unless it is elected
	released logpos.Position
	seating  seating // as last applied
	waiting  []proposal
	stopping bool
	offered  []protocol.Demand // the latest samples
	estimate
	checked logpos.Index             // the judge has compared its log with the others up to here
	heard   [hostSlots]time.Duration // when each host's latest message arrived, in true time
}

// A proposal is a client's write that is in the log and not yet answered.
type proposal struct {
	position logpos.Position
	op       *operation
}

func (h *host) startSite() {
	node := voting.NewNode(h.w.config(h.id), &h.disk.image, h.disk.state, h.now())
	s := &site{host: h, node: node, seating: seatingOf(h.disk.state.Members)}
	h.site, h.process = s, node
	h.stores.applied, h.stores.rebuiltAt = h.disk.stored, 0
	s.measure(voting.Measurements{})
	s.estimateDemand()
	var tick func()
	tick = func() {
		if h.site != s {
			return
		}
		if !h.paused {
			s.tick()
		}
		h.w.after(voting.TickEvery, tick)
	}
	h.w.after(upTo(h.w.dice, voting.TickEvery), tick)
}

func (s *site) tick() {
	s.node.SetCopy(s.advanceStores())
	s.trim()
	s.node.Tick(s.now())
	s.output()
	if s.stopping && s.node.MayStop() {
		s.kill()
	}
}

func (s *site) trim() {
	keep, needed := s.w.keepEntries, s.disk.stored
	if s.logFull() && s.node.Unseated() {
		s.w.judge.checkLettingGo(s)
		needed = s.disk.Last().Index
	}
	if last := s.disk.Last().Index; keep > 0 && last > keep {
		s.disk.trim(min(last-keep, needed, s.node.Trimmable()))
	}
}

func (s *site) output() {
	out := s.node.Output()
	s.emit(out.Messages, out.Events)
	for to := range out.Withdrawn.All() {
		s.w.net.reset(s.id, to)
	}
	seatings := []seating{s.seating}
	for _, write := range out.Writes {
		s.persist(write)
		seatings = append(seatings, s.seating)
	}
	for _, m := range out.Messages {
		if snapshot, ok := m.Body.(*protocol.Snapshot); ok {
			s.w.judge.checkSnapshot(s, snapshot.At)
		}
	}
	s.noteElection()
	if released := s.node.Released(); released != s.released {
		s.w.judge.checkRelease(s, released, seatings)
		s.released = released
		s.acknowledge()
	}
	if s.leads != 0 {
		s.w.judge.checkLease(s)
	}
}

func (s *site) persist(write protocol.Write) {
	s.seating = seatingOf(write.State.Members)
	if s.w.Messages {
		s.w.tracef("    %v writes %s", s.host, describeWrite(write))
	}
	s.w.judge.noteWrite(s, write)
	s.write(write.Seq, func() {
		before := s.disk.state
		s.disk.apply(write)
		s.w.judge.checkSync(s, before, write)
	})
}

func (s *site) noteElection() {
	term, leading := s.node.Leading()
	if !leading {
		term = 0
	}
	if term != s.leads && term != 0 {
		s.w.judge.checkElection(s.host, term)
	}
	s.leads = term
}

// serve handles a client's request. A refusal needs no answer, as the history
// treats all that is unanswered as unknown.
func (s *site) serve(op *operation) {
	if op.write {
		if position, ok := s.propose(payload(op.value, s.w.clients.writeBytes)); ok {
			s.waiting = append(s.waiting, proposal{position, op})
		}
	} else if position, err := s.node.VouchForRead(s.now()); err == nil {
		s.w.clients.fetch(s.id, fetched{op, position.Term, s.w.judge.committed[position.Index]})
	}
}

func (s *site) propose(data []byte) (logpos.Position, bool) {
	if s.node.Admit(s.now()) != nil || s.node.FullLogs() != 0 {
		return logpos.Position{}, false
	}
	if room := s.node.Room(); room == voting.Congested || room == voting.Crowded && len(data) > heavyWrite {
		return logpos.Position{}, false
	}
	position, err := s.node.Propose(s.now(), s.leads, data)
	if err == nil {
		s.w.judge.checkAdmission(s, position)
		if len(data) <= heavyWrite {
			s.unreleased = append(s.unreleased, lightWrite{position.Index, len(data)})
		}
	}
	return position, err == nil
}

// acknowledge answers the writes that have been released, and forgets those
// whose place in the log another entry took.
func (s *site) acknowledge() {
	s.waiting = slices.DeleteFunc(s.waiting, func(p proposal) bool {
		if p.position.Index > s.released.Index {
			return false
		}
		if term, err := s.disk.Term(p.position.Index); err == nil && term == p.position.Term {
			s.w.judge.checkAcknowledgement(s, p)
			s.w.clients.acknowledge(s.id, p.op, p.position.Index)
		}
		return true
	})
}
