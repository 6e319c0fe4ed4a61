package votingsim

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// The checks, as a Violation names them.
const (
	durable      = "promise 1"
	linearizable = "promise 2"
	fenced       = "promise 3"
	neverGuessed = "promise 4"
	resumes      = "promise 5"
	lagBounded   = "the lag bound"
	oneLeader    = "one leader a term"
	oneEntry     = "one entry an index"
	oneLineage   = "one lineage"
	keptOut      = "retired and drained hosts stay out"
	oneVote      = "one vote a region"
	progress     = "progress"
	expected     = "the story"
)

const (
	// maxGap is promise 5.
	maxGap = 10 * time.Second
	// longTimeout is an election timeout under which leases allow for a clock's step of clockStep.
	longTimeout, clockStep = 1200 * time.Millisecond, 500 * time.Millisecond
	// lagSlack is the "about" in "within about 5 s": the time to vote a site out.
	lagSlack = time.Second
	// longestService is the most that one admission adds to the time in service.
	longestService = 250 * time.Millisecond
)

// The judge holds a run to the promises, from what really reached each disk and
// each host and when.
type judge struct {
	w *world
	// dismissed is set only by the runs that go on with two histories, which have a judge of their own.
	dismissed bool

	committed []fact // by index
	leaders   map[logpos.Term]quorum.Host
	marks     map[logpos.Term]logpos.Mark             // as the first disk with an entry of each term had them
	marked    map[logpos.Term][hostSlots]logpos.Index // the highest marker of each term that each host ever synced
	// The highest terms in which a site was ever willing to take a write, and to answer.
	leased, served logpos.Term
	// tooLate is the entries that a leader admitted after its successor had served.
	tooLate      map[logpos.Position]bool
	released     logpos.Position
	acknowledged logpos.Position
	retired      quorum.HostSet // by any committed membership

	// service adds up the time in which writes were being admitted. A voter's
	// lag is measured in it, since holding writes back is a way to bound lag.
	service      time.Duration
	lastAdmitted time.Duration
	recent       []release // not yet due on every voter
	due          logpos.Position

	chronicle
}

// A fact is a committed entry, with the register's state after it.
type fact struct {
	term    logpos.Term
	value   uint64
	version logpos.Index // of the write that set the value
}

type release struct {
	position logpos.Position
	service  time.Duration
}

func newJudge(w *world) judge {
	first := &w.hosts[listed(w.layout().listed)[0]].disk
	j := judge{w: w, marks: map[logpos.Term]logpos.Mark{}, marked: map[logpos.Term][hostSlots]logpos.Index{}, leaders: map[logpos.Term]quorum.Host{}, tooLate: map[logpos.Position]bool{}, due: first.base}
	j.committed = make([]fact, first.base.Index+1)
	j.committed[first.base.Index].term = first.base.Term
	j.seating, j.seatedAt = seatingOf(first.state.Members), first.base.Index
	j.members = first.state.Members
	return j
}

func (j *judge) checkElection(h *host, term logpos.Term) {
	if j.dismissed {
		return
	}
	if other, taken := j.leaders[term]; taken {
		j.w.fail(oneLeader, "%v is elected in term %d, as %s was", h, term, placeNames[other])
	}
	if term > j.released.Term && j.released.Index > 0 && !h.disk.holds(j.released) {
		j.w.fail(durable, "%v is elected in term %d without %v, which was released", h, term, j.released)
	}
	j.leaders[term] = h.id
	j.noteElection(h.site)
}

// checkSync runs when a write has reached a site's disk.
func (j *judge) checkSync(s *site, before protocol.State, write protocol.Write) {
	if j.dismissed {
		return
	}
	j.noteSync(before, write)
	if marker := write.State.Skipped.Marker; marker != before.Skipped.Marker {
		j.noteMarker(s.id, marker)
	}
	if last := s.disk.Last(); write.State.Commit > last.Index {
		j.w.fail(oneEntry, "%v's disk says %d is committed, but its log ends at %v", s.host, write.State.Commit, last)
	}
	if len(write.Entries) > 0 {
		s.checked = min(s.checked, positionOf(write.Entries[0]).Index-1)
	}
	j.checkCommitted(s, write.State.Commit)
	if write.Reset != (logpos.Position{}) || !slices.Equal(before.Lineage, write.State.Lineage) {
		j.checkLineage(s, write.State)
	}
}

// checkLineage demands what a log needs to tell another history from its own. TestTwoHistories and
// the voting core's own tests show the use of it. Each term has a mark of its own, and the log knows every one of its era.
func (j *judge) checkLineage(s *site, state protocol.State) {
	for _, span := range state.Lineage {
		_, led := j.leaders[span.Term]
		if mark, known := j.marks[span.Term]; known && mark != span.Mark || led && span.Mark == 0 {
			j.w.fail(oneLineage, "%v has the mark %d for term %d, and the first to have it had %d", s.host, span.Mark, span.Term, mark)
		}
		j.marks[span.Term] = span.Mark
	}
	for i := min(int(state.Applied), len(j.committed)-1); i > 0 && j.committed[i].term != 0; i-- {
		span, term := state.Lineage.Since(logpos.Index(i)), j.committed[i].term
		if len(span) == 0 || span[0].Term != term || span[0].First > logpos.Index(i) {
			j.w.fail(oneLineage, "%v does not know that entry %d is of term %d: it has %v", s.host, i, term, state.Lineage)
		}
		i = int(span[0].First)
	}
}

// checkCommitted compares the entries that a site takes to be committed with
// those that any site ever did.
func (j *judge) checkCommitted(s *site, upTo logpos.Index) {
	if base := s.disk.base; s.checked < base.Index {
		if int(base.Index) >= len(j.committed) || j.committed[base.Index].term != base.Term {
			j.w.fail(oneEntry, "%v's log starts after %v, which was never committed", s.host, base)
		}
		s.checked = base.Index
	}
	for ; s.checked < upTo; s.checked++ {
		j.checkEntry(s.host, s.disk.entry(s.checked+1))
	}
}

// checkSnapshot runs when a leader sends a snapshot, which tells its receiver that a position is
// committed. No disk may say so yet, and none ever will if the leader then loses its own. So the
// judge counts for itself: a quorum must have synced the entry, or a marker that covers it.
func (j *judge) checkSnapshot(s *site, at logpos.Position) {
	if j.dismissed {
		return
	}
	if int(at.Index) >= len(j.committed) {
		recorded := where(allHosts, func(h quorum.Host) bool {
			return j.w.hosts[h].hasSynced(at) || j.marked[at.Term][h] >= at.Index
		})
		if !s.seating.quorumIn(recorded) && !seatingOf(s.disk.state.Members).quorumIn(recorded) {
			j.w.fail(oneEntry, "%v sends a snapshot at %v, which only %s recorded, under %v", s.host, at, names(recorded), s.seating)
		}
	}
	j.checkCommitted(s, at.Index)
}

func (j *judge) checkEntry(h *host, e *pb.Entry) {
	p := positionOf(e)
	if j.tooLate[p] {
		j.w.fail(fenced, "%v commits %v, which was admitted after a later leader had served", h, p)
	}
	f := j.committed[p.Index-1]
	f.term = p.Term
	if e.GetType() == pb.EntryNormal && len(e.Data) > 0 && valueOf(e.Data) != 0 {
		f.value, f.version = valueOf(e.Data), p.Index
	}
	if int(p.Index) == len(j.committed) {
		j.committed = append(j.committed, f)
	} else if first := j.committed[p.Index]; first != f {
		j.w.fail(oneEntry, "%v commits %v, but another entry was committed there in term %d", h, p, first.term)
	}
}

// checkRelease runs when a site's released position moves. The first site to
// release an entry needs it synced on most sites of each half of a seating that it
// held meanwhile.
func (j *judge) checkRelease(s *site, p logpos.Position, seatings []seating) {
	if j.dismissed {
		return
	}
	if p.Index < s.released.Index || !s.disk.holds(p) {
		j.w.fail(durable, "%v releases %v after %v, with a log that ends at %v", s.host, p, s.released, s.disk.Last())
	}
	j.checkCommitted(s, p.Index)
	if p.Index <= j.released.Index {
		return
	}
	holders := where(allSites, func(h quorum.Host) bool { return j.w.hosts[h].hasSynced(p) })
	if !slices.ContainsFunc(seatings, func(st seating) bool { return st.mostSitesIn(holders) }) {
		j.w.fail(durable, "%v releases %v, which only %s synced, under %v", s.host, p, names(holders), s.seating)
	}
	j.released = p
	j.recent = append(j.recent, release{p, j.service})
}

func (j *judge) checkAcknowledgement(s *site, p proposal) {
	if f := j.committed[p.position.Index]; f.value != p.op.value {
		j.w.fail(durable, "%v acknowledges a write at %v, where another was committed", s.host, p.position)
	}
	if j.acknowledged.Before(p.position) {
		j.acknowledged = p.position
	}
}

// serves asks a site whether it would answer a read at this instant.
func (s *site) serves() bool {
	_, err := s.node.VouchForRead(s.now())
	return err == nil
}

// hasLease asks whether it would take a read or a write.
func (s *site) hasLease() bool { return s.serves() || s.node.Admit(s.now()) == nil }

// checkLease runs after each input to a leader. A lease can begin only at an
// input, so an overlap of any length is seen at its first instant.
//
// Leases may overlap after a clock has jumped, stopped or run wild. What holds
// even then is in checkEntry and checkRead: the old leader's acts come to nothing.
func (j *judge) checkLease(s *site) {
	if j.dismissed {
		return
	}
	if s.released.Term == s.leads {
		j.served = max(j.served, s.leads)
	}
	if !s.hasLease() {
		return
	}
	if s.leads < j.leased {
		if !j.w.allKeepTime() {
			return
		}
		j.w.fail(fenced, "%v serves in term %d, after %s served in term %d",
			s.host, s.leads, placeNames[j.leaders[j.leased]], j.leased)
	}
	if s.released.Index < j.acknowledged.Index && s.serves() || !s.disk.holds(j.acknowledged) && j.acknowledged.Index > 0 {
		j.w.fail(durable, "%v serves from %v, without the write acknowledged at %v", s.host, s.released, j.acknowledged)
	}
	if s.leads == j.leased {
		return
	}
	j.leased = s.leads
	j.w.each(j.w.elected()&^quorum.Hosts(s.id), func(old *host) {
		if j.w.allKeepTime() && old.site.hasLease() {
			j.w.fail(fenced, "%v serves in term %d while %v still does in term %d", s.host, s.leads, old, old.term())
		}
	})
}

// checkRead runs when a read is about to be answered.
func (j *judge) checkRead(f fetched) {
	if f.term < f.op.fence {
		j.w.fail(fenced, "%s answers a read from term %d, though %s had served in term %d before it was sent",
			placeNames[f.op.client], f.term, placeNames[j.leaders[f.op.fence]], f.op.fence)
	}
}

// checkAdmission runs when a leader has taken a client's write. One that cannot
// tell the time may take what it likes: checkRelease still wants a quorum for it.
func (j *judge) checkAdmission(s *site, at logpos.Position) {
	if j.dismissed {
		return
	}
	if s.leads < j.served {
		j.tooLate[logpos.Position{Term: at.Term, Index: at.Index}] = true
		return
	}
	if !s.keepsTime() {
		return
	}
	lately := j.w.now - longTimeout
	heard := where(allHosts, func(h quorum.Host) bool { return h == s.id || s.heard[h] > max(0, lately) })
	if !s.seating.quorumIn(heard) {
		j.w.fail(neverGuessed, "%v takes a write under %v, having lately heard only %s", s.host, s.seating, names(heard))
	}
	j.service += min(j.w.now-j.lastAdmitted, longestService)
	j.lastAdmitted = j.w.now
	for len(j.recent) > 0 && j.service-j.recent[0].service > j.w.timing.LagBound+lagSlack {
		j.due, j.recent = j.recent[0].position, j.recent[1:]
	}
	for id := range s.seating.new.sites.All() {
		if h := j.w.hosts[id]; !h.hasSynced(j.due) {
			j.w.fail(lagBounded, "%v takes a write while the voter %v lacks %v, released over %v of service ago",
				s.host, h, j.due, j.w.timing.LagBound+lagSlack)
		}
	}
}

// checkMembership runs when the first site applies a membership.
func (j *judge) checkMembership(next protocol.Membership) {
	last := j.members
	j.members = next
	j.retired |= last.Retired
	if back := (next.Sites&^last.Sites | next.Voters.Panel&^last.Voters.Panel&allWitnesses) & j.retired; back != 0 {
		j.w.fail(keptOut, "%s is retired, and yet taken back", names(back))
	}
	if back := next.Voters.Sites &^ last.Voters.Sites & (next.Drained | j.retired); back != 0 {
		j.w.fail(keptOut, "%s is drained or retired, and yet given a vote", names(back))
	}
}

// checkLettingGo runs when a log is about to drop entries that its stores need.
func (j *judge) checkLettingGo(s *site) {
	if (j.seating.old.sites | j.seating.new.sites).Has(s.id) {
		j.w.fail(durable, "%v trims what its stores need while it votes, under %v", s.host, j.seating)
	}
}

// checkSurvival is promise 1 right after a failure: a voter that it spared has
// every acknowledged write on its disk.
func (j *judge) checkSurvival(spared quorum.HostSet) {
	survivors := j.w.voters() & spared
	holders := where(survivors, func(h quorum.Host) bool {
		d := &j.w.hosts[h].disk
		return d.whole() && d.holds(j.acknowledged)
	})
	if holders == 0 && j.acknowledged.Index > 0 {
		j.w.fail(durable, "none of %s has the write acknowledged at %v", names(survivors), j.acknowledged)
	}
}
