package voting

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// State is what a site keeps on disk beside its log entries.
type State struct {
	Self    ID
	Term    logpos.Term
	Vote    ID
	Commit  logpos.Index
	Applied logpos.Index   // at most Commit
	Members Membership     // as of Applied, or as a later recovery forced it
	Lineage logpos.Lineage // of the log as this write leaves it. Since format.Second
}

// Write is one change to a site's disk. Writes must reach it in order, and
// each whole or not at all: entries without the commit index that came with
// them could restart a site two memberships behind.
type Write struct {
	// Seq counts the writes of one start, for Node.Synced.
	Seq uint64
	// Reset, unless zero, discards the whole log first and makes this its base.
	Reset logpos.Position
	// Entries replace whatever the log holds from the first one's index on.
	Entries []*pb.Entry
	State   State
}

// Log is the core's view of a site's log. It must show every Write that was
// reported synced, and may show later ones. Its owner may trim it at any time,
// up to Node.Trimmable.
//
// Its positions need have no marks: those are in State.Lineage.
// Term and Entries follow raft.Storage, and return raft.ErrCompacted and
// raft.ErrUnavailable as it does. An entry of type EntryNormal that has data
// is one that was given to Node.Propose; all others are the core's own.
type Log interface {
	// Base is the position just before the first entry.
	Base() logpos.Position
	// Last is the position of the last entry, or Base if there is none.
	Last() logpos.Position
	// Term is the term of the entry at i, from Base to Last.
	Term(i logpos.Index) (logpos.Term, error)
	// Entries returns [lo, hi), cut short at maxBytes but never to nothing.
	// Except that entries up to the synced State.Applied, which the core only sends
	// on, may be withheld for a while rather than waited for.
	Entries(lo, hi logpos.Index, maxBytes uint64) ([]*pb.Entry, error)
}

// genesis is the base of every log of a new cluster. It stands for no data.
var genesis = logpos.Position{Term: 1, Index: 1}

// Genesis is the first write to a site of a new cluster. Creating a cluster is
// an explicit act, because a site cannot tell a new cluster from a lost disk.
func Genesis(cfg Config) Write {
	return Write{Reset: genesis, State: State{
		Self:    firstID(cfg.Host),
		Term:    genesis.Term,
		Commit:  genesis.Index,
		Applied: genesis.Index,
		Members: founders(cfg),
	}}
}

// Restored is the base of every log of a cluster that starts from a backup, and
// stands for the backup's data. It lies past genesis, so that a store with no
// data copies from a peer, and cannot take the log for all that there is.
var Restored = logpos.Position{Term: genesis.Term, Index: genesis.Index + 1}

// RestoredGenesis is Genesis for a cluster that starts from a backup.
func RestoredGenesis(cfg Config) Write {
	w := Genesis(cfg)
	w.Reset, w.State.Commit, w.State.Applied = Restored, Restored.Index, Restored.Index
	return w
}

// Blank is the first write to a replacement disk. The site joins as a learner.
func Blank(h quorum.Host, random uint64) Write {
	return Write{State: State{Self: freshID(h, random)}}
}

// WitnessState is all that a witness keeps on disk.
type WitnessState struct {
	Self     ID
	Term     logpos.Term
	Vote     ID
	Marker   logpos.Position // the highest position that a leader has told it of
	Bulletin Bulletin        // that came with the marker
}

// WitnessWrite replaces a witness's state, whole or not at all. Syncing a later
// one makes the earlier ones needless.
type WitnessWrite struct {
	Seq   uint64
	State WitnessState
}

// WitnessGenesis is the first state of a witness of a new cluster.
func WitnessGenesis(h quorum.Host) WitnessState {
	return WitnessState{Self: firstID(h), Term: genesis.Term, Marker: genesis}
}

// WitnessBlank is the first state of a witness on a replacement disk.
func WitnessBlank(h quorum.Host, random uint64) WitnessState {
	return WitnessState{Self: freshID(h, random)}
}
