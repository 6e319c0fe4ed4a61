package voting

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// leadership is all that a site knows only while it leads one term.
type leadership struct {
	term    Term
	first   Index // the empty entry that opened the term
	elected Time
	leased  time.Duration      // when it last had a quorum's word within a lease
	peers   [MaxHost + 1]*peer // every host, this one too

	nextHeartbeat Time
	marker        Index            // the highest that the panel was asked to record
	panelAcked    map[uint64]Index // what Raft was told that each panel acknowledged
	timeline      timeline

	verdict  verdict
	judged   Index       // the membership that the verdict is about
	changeAt Index       // no change may be proposed until this is applied
	proposal *Membership // the joint membership that is in its log, until that is applied
	newcomer Host        // of a growth that it may not know of yet

	stalls        spell
	transit       Transit
	jammedTil     time.Duration // until when its own links count as full
	handover      *handover
	noHandoverTil time.Duration
	kept          bool // at an operator's wish, so the lead does not move for speed

	drain, undrain HostSet // asked for, and not yet in the membership
}

// peer is what the leader knows of one host.
type peer struct {
	// From the reply to the newest heartbeat:
	id       ID // zero until it answers
	asked    Time
	nonce    uint64
	nonceAt  Time // when that nonce was first seen
	suspect  bool
	knows    Index
	copy     Copy
	stopping bool
	diskWait time.Duration

	// reached is how far its disk has got in this term: a site's log or a
	// witness's marker. It is zero unless that disk is the one that counts.
	reached Index
	marker  Index
	probing bool // Raft is looking for where its log ends, or has sent a snapshot

	nextNudge time.Duration
	repeating bool // Raft is being nudged to repeat a probe
	health
}

func (n *Node) startLeading() {
	l := &leadership{term: n.term, first: n.last.Index, changeAt: n.last.Index, elected: n.now, leased: n.awake, panelAcked: map[uint64]Index{}}
	for h := range Host(MaxHost + 1) {
		l.peers[h] = &peer{health: newHealth(n.awake)}
	}
	l.proposal = n.inheritedProposal()
	n.lead, n.election = l, election{}
	// The voters that elected it would have refused a log with anything missing.
	n.suspect, n.vouched = false, true
	n.noteMilestone(Position{n.term, l.first}, Elected, "%s leads term %d, elected by the voting set %s: %s",
		n.cfg.name(n.cfg.Host), n.term, n.cfg.names(n.members.votingSites()), n.whyElected())
	n.setLeader(n.cfg.Host)
	n.heartbeat()
}

// resign ends this leadership for good. Raft has no other way to step down than
// a later term; the next leader's term will be at least that.
func (n *Node) resign(reason string) {
	n.stopLeading(reason)
	n.adoptTerm(n.term + 1)
}

// stopLeading gives up the lease and tells everybody, which frees them from
// their promises. This site may stand again at once.
func (n *Node) stopLeading(reason string) {
	n.noteMilestone(Position{n.lead.term, max(n.last.Index, n.lead.first) + 1}, Resigned, "%s stopped leading term %d: %s", n.cfg.name(n.cfg.Host), n.lead.term, reason)
	// It counted itself in every round of heartbeats, so it is bound as the others are.
	n.promise, n.promiseTerm = n.now+n.cfg.Timing.Promise, n.lead.term
	n.resigned, n.lead = max(n.resigned, n.lead.term), nil
	n.election = election{leaderless: n.now}
	n.probe()
}

func (n *Node) whyDeposed() string {
	if n.term > n.lead.term {
		return fmt.Sprintf("term %d has begun", n.term)
	}
	return "it has left the voting set"
}

func (n *Node) tickLeader() {
	l, t := n.lead, n.cfg.Timing
	if n.now-l.elected > t.Promise && !n.confirmedAfter(n.now-t.Promise) {
		// If its heartbeats still arrive, they only keep others from voting.
		n.resign(n.whyNoQuorum(n.answeredAfter(n.now - t.Promise)))
		return
	}
	if n.confirmedAfter(n.now - t.Lease()) {
		l.leased = n.awake
	} else if without := n.awake - l.leased; without > t.Promise {
		// Round trips longer than a lease, but shorter than a promise.
		n.resign("answers have come too late to give it a lease for " + seconds(without))
		return
	}
	if n.now >= l.nextHeartbeat {
		n.heartbeat()
	}
	n.govern()
}

// govern judges every host, and acts on the verdict.
func (n *Node) govern() {
	l := n.lead
	l.verdict, l.judged = n.judgeAll(), n.members.Index
	if l.proposal != nil && n.needsPanel() && !l.proposal.quorum(n.able()) {
		// The panel could commit a change that this leader cannot finish, and
		// its marker would then keep out the sites that can go on without it.
		missing := n.cfg.names(l.proposal.electors() &^ n.able())
		n.resign("it cannot finish a change without " + missing)
		n.election.failure = "a change of the voting set cannot finish; service resumes when enough of " + missing + " return"
		n.standBack(n.cfg.Timing.LagBound) // long enough for the others, whom it may not hear, to win
		return
	}
	if l.handover != nil || !n.confirmedAfter(n.now-n.cfg.Timing.Lease()) {
		return
	}
	// A leader that has lost its own links must not drop the sites that still
	// hear each other, and shrink onto itself: so placement comes first.
	if !n.place() && n.applied.Index >= l.changeAt && !n.members.Joint() {
		n.reseat()
	}
}

// progress acts on acknowledgements. It reports whether Raft has more to do.
func (n *Node) progress() bool {
	l := n.lead
	n.readProgress()
	if durable := n.durable(); durable >= l.first {
		opening := n.released.Index < l.first
		n.release(durable)
		if opening {
			l.judged = 0
		}
	}
	if l.judged != n.members.Index {
		n.govern()
	}
	if n.lead == nil || n.finishHandover() {
		return false
	}
	if n.members.Joint() && n.applied.Index >= l.changeAt {
		n.proposeChange(n.members.leave()) // a joint membership cannot be undone, only left
	}
	n.mark()
	return n.raft.HasReady()
}

func (n *Node) readProgress() {
	l := n.lead
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if id&panelBit == 0 {
			p := l.peers[ID(id).Host()]
			p.reached, p.probing = Index(pr.Match), pr.State != tracker.StateReplicate
		}
	})
	for h := range n.cfg.Witnesses.All() {
		p := l.peers[h]
		if p.reached = 0; n.members.counts(p.id) {
			p.reached = p.marker
		}
	}
}

func (l *leadership) reached(h Host) Index { return l.peers[h].reached }

// durable is the highest entry that is committed, and on most sites of each half.
func (n *Node) durable() Index {
	durable := n.applied.Index
	for half := range n.members.halves {
		durable = min(durable, reachedByMost(half.Sites, n.lead.reached))
	}
	return durable
}

// mark moves the marker, and tells Raft what each panel has recorded.
//
// In normal running the marker trails the released position and commits
// nothing. It runs ahead only when the panel's vote is needed, and never ahead
// of a surviving site: a marker beyond every disk would block elections for good.
func (n *Node) mark() {
	l := n.lead
	marker := n.released.Index
	ahead := cmp.Or(l.proposal, &n.members)
	// Without a quorum it would lead nowhere, and only keep other sites from winning.
	urgent := n.needsPanel() && ahead.quorum(n.able()&n.hears())
	if urgent {
		survivors := n.last.Index
		for h := range (l.verdict.fit & ahead.votingSites()).All() {
			survivors = min(survivors, l.reached(h))
		}
		marker = max(marker, survivors)
	}
	if marker > l.marker && marker >= l.first { // only for an entry of this term
		l.marker = marker
		if urgent {
			n.sendHeartbeats(n.members.electors() & n.cfg.Witnesses)
		}
	}
	for half := range n.members.halves {
		if half.PanelID == 0 {
			continue
		}
		if recorded := min(l.marker, reachedByMost(half.Panel, l.reached)); recorded > max(n.commit, l.panelAcked[half.PanelID]) {
			l.panelAcked[half.PanelID] = recorded
			n.step(pb.MsgAppResp, half.PanelID, n.term, &pb.Message{Index: new(uint64(recorded))})
		}
	}
}

// able is the hosts that can help to commit: the fit, and sites that take the
// log as it comes although they are unfit, as while they rebuild their copy.
func (n *Node) able() HostSet {
	l := n.lead
	return l.verdict.fit | (n.cfg.Sites &^ l.verdict.fit).where(func(h Host) bool {
		return n.inTouch(h) && l.reached(h) >= l.first && n.lag(h) <= n.cfg.Timing.Lately
	})
}

// needsPanel reports whether either half is down to its last site, or tied.
func (n *Node) needsPanel() bool {
	for half := range n.members.halves {
		if sites := half.Sites.Len(); sites == 1 || 2*(half.Sites&n.lead.verdict.fit).Len() == sites {
			return true
		}
	}
	return false
}

func (n *Node) heartbeat() {
	n.lead.nextHeartbeat = n.now + n.cfg.Timing.Heartbeat
	n.sendHeartbeats(n.others())
}

func (n *Node) sendHeartbeats(to HostSet) {
	l := n.lead
	for h := range to.All() {
		p := l.peers[h]
		hb := &Heartbeat{Term: n.term, Sent: n.now, Last: n.last}
		// A quorum that followed this leader after the suspect's start shows
		// that the suspect has not forgotten a later one.
		if p.suspect && n.confirmedAfter(p.nonceAt) {
			hb.Echo = p.nonce
		}
		if n.cfg.Sites.Has(h) {
			hb.Seat, hb.Released = n.members.ID(h), n.released.Index
			if held, ok := n.ownPosition(p.reached); ok {
				hb.Held, hb.Commit = held, min(n.commit, held.Index)
			}
		} else if l.marker != 0 {
			hb.Marker, hb.Bulletin = Position{n.term, l.marker}, n.bulletin()
		}
		n.send(h, hb)
	}
}

// ownPosition looks up an entry of the leader's log, synced or not.
func (n *Node) ownPosition(i Index) (Position, bool) {
	if i >= n.lead.first {
		return Position{n.term, i}, true
	}
	return n.positionAt(i)
}

func (n *Node) onHeartbeatReply(from ID, reply *HeartbeatReply) {
	l := n.lead
	if l == nil || reply.For != l.term || reply.Sent > n.now {
		return
	}
	h := from.Host()
	n.heard(h, reply.Sent)
	if reply.Term > l.term {
		n.stopLeading(fmt.Sprintf("%s has seen term %d", n.cfg.name(h), reply.Term))
		n.adoptTerm(n.term.toward(reply.Term))
		return
	}
	p := l.peers[h]
	if p.id != 0 && reply.Sent < p.asked {
		return
	}
	if from != p.id {
		p.marker = 0
	}
	if reply.Nonce != p.nonce {
		p.nonce, p.nonceAt = reply.Nonce, n.now
	}
	p.id, p.asked, p.suspect, p.knows, p.copy = from, reply.Sent, reply.Suspect, reply.Knows, reply.Copy
	p.stopping, p.diskWait = reply.Stopping, reply.DiskWait
	if reply.Marker.Term == l.term && reply.Marker.Index > p.marker {
		p.marker, p.marked = reply.Marker.Index, n.awake
	}
	switch {
	case reply.Lost:
		// Raft never lowers what it believes a follower holds, within a term.
		n.resign(fmt.Sprintf("%s is back on an old disk, and only a new term can resend what it lost", n.cfg.name(h)))
		n.startRound(true)
	case reply.Vouched && n.members.Sites.Has(h) && n.members.counts(from):
		n.nudge(p)
	}
}

// nudge has Raft send again what a follower may have missed. While Raft is
// probing it would repeat a whole message each time, and on a thin link the
// repeats would crowd out all that follows. So they go without their entries.
func (n *Node) nudge(p *peer) {
	if p.probing {
		if n.awake < p.nextNudge {
			return
		}
		n.raft.ReportSnapshot(uint64(p.id), raft.SnapshotFailure) // ignored unless one is outstanding
	}
	p.repeating = p.probing
	n.step(pb.MsgHeartbeatResp, uint64(p.id), n.term, &pb.Message{})
	n.drainRaft()
	p.repeating = false
}

func (p *peer) sentSnapshot(at Index, retryAt time.Duration) {
	p.rebuildTo, p.nextNudge = at, retryAt
}

func (n *Node) onAppendReply(from ID, m *AppendReply) {
	if n.lead == nil || m.Term != n.term || m.Index > n.last.Index {
		return
	}
	n.step(pb.MsgAppResp, uint64(from), m.Term, &pb.Message{
		Index: new(uint64(m.Index)), Reject: &m.Reject, LogTerm: new(uint64(m.Hint.Term)), RejectHint: new(uint64(m.Hint.Index)),
	})
}

// answeredAfter is the hosts that have answered a heartbeat sent after t, with
// the leader, and those of them that are suspect.
func (n *Node) answeredAfter(t Time) (yes, suspects HostSet) {
	yes = Hosts(n.cfg.Host)
	for h := range n.members.electors().All() {
		if p := n.lead.peers[h]; p.id != 0 && p.asked > t && n.members.counts(p.id) {
			yes = yes.with(h)
			if p.suspect {
				suspects = suspects.with(h)
			}
		}
	}
	return yes, suspects
}

// confirmedAfter reports whether it is certain that no other leader had been
// elected by t, nor can be within a promise of it.
func (n *Node) confirmedAfter(t Time) bool { return n.members.trusts(n.answeredAfter(t)) }

var errOpening = errors.New("a new leader is taking over")

// checkLease counts from when the heartbeats were sent, before any promise was
// made, and ends early by more than the clocks can drift. Nothing is cached, so
// a new membership needs its own quorum from the moment it is applied.
func (n *Node) checkLease() error {
	switch {
	case n.lead == nil:
		return errors.New(n.whyNotLeading())
	case n.released.Index < n.lead.first:
		return errOpening // until then it does not know what earlier leaders acknowledged
	}
	yes, suspects := n.answeredAfter(n.now - n.cfg.Timing.Lease())
	if !n.members.trusts(yes, suspects) {
		return errors.New("the leader has no lease: " + n.whyNoQuorum(yes, suspects))
	}
	return nil
}

func (n *Node) checkAdmission() error {
	switch l := n.lead; {
	case l.handover != nil:
		return fmt.Errorf("leadership is moving to %s", n.cfg.name(l.handover.to))
	case l.verdict.overdue != 0:
		return fmt.Errorf("writes are held back until %s catches up or can be voted out", n.cfg.names(l.verdict.overdue))
	}
	return nil
}
