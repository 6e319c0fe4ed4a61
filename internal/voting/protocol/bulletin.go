package protocol

import (
	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// A Bulletin is what a witness keeps beside its marker. It casts no vote. If the
// voters are lost for good, it tells an operator who they were and how far they got.
type Bulletin struct {
	Voters, Outgoing quorum.Half
	Tally
	// Released is the witness's evidence. The marker will not do: it may be ahead of what is committed.
	Released logpos.Position `json:",omitzero"`
}

// Tally measures the released log in its owner's terms.
type Tally struct {
	Writes uint64 // of clients
	Time   uint64 // the log's, which is a stopwatch
	// Skew is the time of day, less Time. A witness is told it only in format.Third and later.
	Skew int64 `json:",omitempty"`
}

// Electors are the hosts whose vote counts.
func (b Bulletin) Electors() quorum.HostSet { return b.Voters.Electors() | b.Outgoing.Electors() }

// CouldTie reports whether the marker may have run ahead to break a tie, and so may name an entry that a later leader replaced.
// Otherwise most voting sites had that entry, in its own term.
func (b Bulletin) CouldTie() bool { return b.Voters.Sites.Len()%2 == 0 || b.Outgoing.Sites != 0 }

// CouldGoOn reports whether some hosts might be a quorum by themselves. A change
// under way may have been completed or not, so either half will do.
func (b Bulletin) CouldGoOn(hosts quorum.HostSet) bool {
	return b.Voters.IsQuorum(hosts) || b.Outgoing.IsQuorum(hosts)
}

// CouldRevive is CouldGoOn for some hosts together with one more, which has restarted on a disk from before it shunned them.
func (b Bulletin) CouldRevive(hosts quorum.HostSet, restored quorum.Host) bool {
	yes, suspect := hosts.With(restored), quorum.Hosts(restored)
	return b.Voters.Elects(yes, suspect) || b.Outgoing.Elects(yes, suspect)
}
