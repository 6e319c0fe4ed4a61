package protocol

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// Message goes from one host to another. It may be lost, late or repeated.
type Message struct {
	From ID
	To   quorum.Host
	Body Body
}

// FromSuspect reports an answer whose sender says that it may be on an old disk.
func (m Message) FromSuspect() bool {
	switch b := m.Body.(type) {
	case *HeartbeatReply:
		return b.Suspect
	case *VoteReply:
		return b.Suspect
	}
	return false
}

// InFormat leaves out what a host that runs in the given format could not read.
func (m Message) InFormat(active format.Version) Message {
	if active >= format.Sixth {
		return m
	}
	switch b := m.Body.(type) {
	case *Probe:
		older := *b
		older.Settled, m.Body = false, &older
	case *ProbeReply:
		older := *b
		older.Starvation, m.Body = 0, &older
	}
	return m
}

// Body is a pointer to one of the types below. It is never modified once sent.
type Body interface {
	append(b []byte) []byte
}

// Bulk reports whether m belongs in the queue of log entries. The other
// messages are small and urgent, and must not wait behind that queue.
func (m Message) Bulk() bool {
	switch m.Body.(type) {
	case *Append, *Snapshot:
		return true
	}
	return false
}

// Heartbeat asks a host for a lease grant: not to vote for a while. The leader sends it to every host,
// seated or not.
type Heartbeat struct {
	Term  logpos.Term
	Sent  time.Duration   // on the leader's clock; the reply returns it
	Grant time.Duration   // how long it asks for; the reply returns it
	Last  logpos.Position // the end of the leader's log
	Echo  uint64          // the receiver's start nonce, once the leader vouches for it

	Marker   logpos.Position // for a witness, or since format.Sixth for a site that is to skip its backlog; zero for none
	Bulletin Bulletin        // goes with it

	// For a site, if its disk is Seat:
	Seat      ID
	Held      logpos.Position // what the leader believes it has synced; zero if unknown
	Commit    logpos.Index    // at most Held
	Released  logpos.Index
	Unseated  bool // see Node.Unseated
	Successor bool // a TakeOver will follow in a moment: see Node.Candidacy
}

// HeartbeatReply is a grant if Term and For are the same.
type HeartbeatReply struct {
	Term    logpos.Term   // the sender's
	For     logpos.Term   // the heartbeat's
	Sent    time.Duration // the heartbeat's
	Grant   time.Duration // likewise
	Nonce   uint64
	Suspect bool
	Vouched bool // it takes entries and markers

	Marker logpos.Position // synced. A site tells of one only while it is beyond its log

	// Of a site:
	Lost     bool         // it does not have Held
	Knows    logpos.Index // of the newest membership that it has synced
	Copy     Copy
	Stopping bool          // its process is about to end
	DiskWait time.Duration // of its oldest unsynced write
}

// VoteRequest asks for a vote, or with Pre whether one would be given.
type VoteRequest struct {
	Term     logpos.Term
	Pre      bool
	Round    uint64 // names this candidacy; the reply returns it
	Last     logpos.Position
	Resigned logpos.Term
	Ticket   Ticket        // from the receiver's pre-vote; zero if it gave none in time
	Grant    time.Duration // that a vote is to make, as a heartbeat's answer does
}

// VoteReply grants what was asked unless it has an Objection.
type VoteReply struct {
	Term      logpos.Term // the sender's
	Round     uint64
	Objection Objection
	Suspect   bool
	Ticket    Ticket          // with a pre-vote that is granted, or the objection NoTicket
	Last      logpos.Position // the synced end of a site's log, with a ticket or the first grant of a vote
}

// TakeOver tells a site that the leader of Term has resigned in its favour.
type TakeOver struct {
	Term logpos.Term
	Last logpos.Position // of that leader's log; the entries may still be on their way
}

// Probe measures a link, and tells other sites how the sender is doing.
type Probe struct {
	Sent     time.Duration
	Resigned logpos.Term // the highest term whose leader is known to have resigned
	Last     logpos.Position
	Applied  logpos.Position
	Released logpos.Position
	Reach    Reach
	Demand   Demand
	Retiring bool // by its own layout, which may be newer than the leader's
	Settled  bool // it has lately given up the lead, which is not to move for speed. Since format.Sixth
}

// Reach is how well a site is placed to lead.
type Reach struct {
	Hears    quorum.HostSet // those that have answered it lately, and itself
	Gateways quorum.HostSet // see Measurements
	Whole    bool           // its copy has no hole
	Links    []Link         // to each of those

	Starvation uint8 `json:",omitempty"` // see Measurements. Since format.Fifth
}

// Link is a site's measurement of its link to another place.
type Link struct {
	To        quorum.Host
	RoundTrip time.Duration // the least of the last few seconds
	Loss      uint8         // percent of probes whose answer was lost or late; but see DoubtfulLoss
	Capacity  Capacity
}

// ProbeReply returns a probe's time.
type ProbeReply struct {
	Sent time.Duration
	Disk time.Duration // how long the sender's syncs take

	// From a witness:
	Released logpos.Position // see Bulletin
	Clock    time.Duration   // its reading, which is never zero. Since format.Fourth
	Stopping bool            // its process has been asked to end. Since format.Fourth

	Starvation uint8 // the percentage of the time for which it is kept from running. Since format.Sixth
}

// Append is Raft's MsgApp, for the disk Seat.
type Append struct {
	Term     logpos.Term
	Seat     ID
	Prev     logpos.Position
	Entries  []*pb.Entry
	Commit   logpos.Index
	Released logpos.Index
	Openings []logpos.Position // the first of Entries in each term after Prev's that has a mark
}

// AppendReply is Raft's MsgAppResp.
type AppendReply struct {
	Term   logpos.Term
	Index  logpos.Index
	Reject bool
	Hint   logpos.Position
}

// Snapshot restarts the log of the disk Seat at a position. It carries no data:
// the site's stores find that their log cannot feed them, and copy from peers.
type Snapshot struct {
	Term    logpos.Term
	Seat    ID
	At      logpos.Position
	Members Membership
	Lineage logpos.Lineage // up to At. Since format.Second
}

// Copy is the state of a site's stores.
type Copy struct {
	Whole   bool         // every partition is served, and on a disk from which the log can carry on
	Cold    bool         // some store is still filling its cache, or the log its memory
	Applied logpos.Index // of the slowest store

	// Dependent means that some partition can only be had from another site, even if
	// every store returns. A store that has not been heard gets the benefit of the doubt.
	Dependent bool
	// LogFull means that the log has no room left, and holds nothing that it can spare.
	LogFull bool
}

// WhyInsufficient is empty if the site can make itself whole, and can go on being able to.
func (c Copy) WhyInsufficient() string {
	switch {
	case c.Dependent:
		return "its own disks cannot make its copy whole"
	case c.LogFull:
		return "its log has no more room for what its stores need"
	}
	return ""
}

// Ticket names the state of one start of a host. It is never zero.
type Ticket uint64

// Capacity is what a link carries from this site and to it, in bytes a second. Zero is no known limit.
type Capacity struct{ Out, In uint64 }

// Demand is the bytes a second that small writes have lately taken: see bandwidth.Traffic.
// A flood does not raise it to what the links carry.
type Demand struct {
	Log      uint64 // from the leader to each other site
	Requests uint64 // from the busiest entry point to the leader
	Replies  uint64 // and back
}

// Named gives a position of an Append the mark that its sender has for that term.
func (m *Append) Named(p logpos.Position) logpos.Position {
	if p.Term == m.Prev.Term {
		p.Mark = m.Prev.Mark
	} else if k := slices.IndexFunc(m.Openings, func(first logpos.Position) bool { return first.Term == p.Term }); k >= 0 {
		p.Mark = m.Openings[k].Mark
	}
	return p
}

// KnownLineage is all that a Snapshot tells of its history.
func (m *Snapshot) KnownLineage() logpos.Lineage {
	if len(m.Lineage) == 0 {
		return logpos.LineageAt(m.At)
	}
	return m.Lineage
}
