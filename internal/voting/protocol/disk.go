package protocol

import (
	"errors"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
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
	Skipped Skipped        // until Applied has reached it. Since format.Sixth
}

// Skipped is a position that a site has acknowledged without having the entries up to it.
type Skipped struct {
	Marker   logpos.Position
	Bulletin Bulletin // that came with the marker, and may tell of a later membership than the log does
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

// PositionOf lacks the mark, which no entry holds.
func PositionOf(e *pb.Entry) logpos.Position {
	return logpos.Position{Term: logpos.Term(e.GetTerm()), Index: logpos.Index(e.GetIndex())}
}

// EntryOverhead is charged for each entry, so that empty ones count too.
const EntryOverhead = 256

// IsTrimmed reports whether a read failed only because the log was trimmed or reset meanwhile.
func IsTrimmed(err error) bool {
	return errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable)
}
