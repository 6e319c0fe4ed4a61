package votingsim

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// A chronicle is what the judge notes without judging, so that stories and
// schedules can aim their faults and count what came of them.
type chronicle struct {
	seating  seating // the last that any site applied
	seatedAt logpos.Index
	members  protocol.Membership // which that seating is a reading of
	// proposed is the last entry that a leader wrote to change the seating.
	proposed logpos.Position
	// steps counts what a change does to any disk: an entry of it is written
	// by the leader, synced, applied, or covered by a marker.
	steps int

	skips         int // the markers that sites have synced
	changes       int // of the voting set
	leaderChanges int
	lastLeader    quorum.Host
}

func (j *judge) noteElection(s *site) {
	if s.id != j.lastLeader {
		j.lastLeader = s.id
		j.leaderChanges++
	}
}

func (j *judge) noteWrite(s *site, write protocol.Write) {
	if j.dismissed {
		return
	}
	if i := slices.IndexFunc(write.Entries, changesSeating); i >= 0 && j.proposed.Before(positionOf(write.Entries[i])) {
		j.proposed = write.State.Lineage.Marked(positionOf(write.Entries[i]))
		j.steps++
	}
	j.checkProposals(s, write.Entries)
	if write.State.Applied <= j.seatedAt {
		return
	}
	j.seatedAt = write.State.Applied
	j.checkMembership(write.State.Members)
	if s.seating == j.seating {
		return
	}
	if s.seating.old.sites != j.seating.old.sites {
		j.changes++
	}
	j.seating = s.seating
	j.w.tracef("  committed: %v", j.seating)
}

func (c *chronicle) noteSync(before protocol.State, write protocol.Write) {
	if slices.ContainsFunc(write.Entries, changesSeating) || before.Members.Index != write.State.Members.Index {
		c.steps++
	}
	if before.Skipped.Marker.Before(write.State.Skipped.Marker) {
		c.steps, c.skips = c.steps+1, c.skips+1
	}
}

func (j *judge) noteWitnessSync(before, after protocol.WitnessState) {
	if before.Marker.Before(j.proposed) && !after.Marker.Before(j.proposed) {
		j.steps++
	}
	j.noteMarker(after.Self.Host(), after.Marker)
}

func (j *judge) noteMarker(h quorum.Host, marker logpos.Position) {
	marked := j.marked[marker.Term]
	marked[h] = max(marked[h], marker.Index)
	j.marked[marker.Term] = marked
}

func changesSeating(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal }

// changing reports whether a change has been proposed that is not yet complete
// and has not been lost with its leader.
func (j *judge) changing() bool {
	return j.seating.joint || j.proposed.Index > j.seatedAt && j.proposed.Term >= j.served
}

// settled reports whether a leader serves, no change is under way, and all who
// vote are up, clean and know the seating.
func (w *world) settled() bool {
	st := w.judge.seating
	if w.judge.changing() || w.serving() == 0 {
		return false
	}
	for id := range st.hosts().All() {
		h := w.hosts[id]
		if h.process == nil || h.site != nil && seatingOf(h.disk.state.Members) != st || h.suspect() {
			return false
		}
	}
	return true
}

// serving is the site that holds the lease, or nobody.
func (w *world) serving() quorum.HostSet {
	return where(w.leader(), func(h quorum.Host) bool { return w.hosts[h].site.serves() })
}
