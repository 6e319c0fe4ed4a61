// Package wire defines what Holdout's processes say to each other.
//
// Any message may be lost, and may arrive long after it was sent. So every
// request is safe to repeat, and every answer names the position it is true at.
package wire

import (
	"math"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/fairshare"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// Voting carries a message of the voting core between logs and witnesses.
type Voting struct{ Message protocol.Message }

// Hello asks a log for its Standing. Gateways send it to every log, often:
// the answers find the leader, and their absence reveals a silent one.
type Hello struct {
	// Echo, if set, is a probe. It and its answer travel on the Bulk lane, behind
	// batches and replies, so its return shows that those are lost and not just slow.
	Echo uint64
	// HeldUp is neither set nor read. Release 1.3.0 sets it while its clients' writes wait.
	HeldUp bool
	// Unheard is the sites whose logs have not answered it lately.
	Unheard quorum.HostSet
	Heavy   bool // the probe is of the heavy stream, and travels on its lane
	// Answered is the furthest position that the gateway has answered from in this era.
	Answered logpos.Position
	Callers  Callers // at this gateway, for its leader only. Since format.Second
	// RetentionSetting is id_retention in the gateway's cluster file. Since format.Third.
	RetentionSetting time.Duration
	// PostingRetentionSetting is posting_retention there. Since format.Fifth.
	PostingRetentionSetting time.Duration
	// WritesLate says that the writes which it has just answered had waited too long, so copies are to give way. Since format.Fifth.
	WritesLate bool
	// Claim is that of its windows for writes, for its leader only. Since format.Sixth.
	Claim fairshare.Claim
}

func (m *Hello) fields(f *codec.Fields) {
	codec.IntField(f, 1, &m.RetentionSetting)
	codec.IntField(f, 2, &m.PostingRetentionSetting)
	codec.BoolField(f, 3, &m.WritesLate)
	codec.UintField(f, 4, &m.Claim.Bytes)
	codec.IntField(f, 5, &m.Claim.Delay)
	codec.IntField(f, 6, &m.Claim.Peak)
	codec.IntField(f, 7, &m.Claim.RoundTrip)
	codec.BoolField(f, 8, &m.Claim.Wanting)
	codec.BoolField(f, 9, &m.Claim.Urgent)
}

// Callers tells which hosts have lately sent small commands: none, several, or the one whose address has this hash.
type Callers uint64

// The values of Callers that are no hash.
const (
	NoCallers Callers = iota
	SeveralCallers
)

// And is the union of both.
func (c Callers) And(other Callers) Callers {
	if c == NoCallers || other == NoCallers || c == other {
		return max(c, other)
	}
	return SeveralCallers
}

// Standing is a log's answer to Hello, and to a request that it cannot serve.
// A log also sends it unasked to every gateway when it starts or stops leading.
type Standing struct {
	Term    logpos.Term
	Leading bool // it is the leader of Term, and takes batches and reads
	// Opening means that it is about to be elected in Term, or has just been. It keeps
	// whatever it is sent until it can serve it, so a gateway need not wait for that.
	Opening bool
	Refusal string // why a write could not be acknowledged now; empty if it could
	Echo    uint64 // of the Hello that it answers
	Roster  Roster // from a leader only
	// Floor is what the network alone adds to a write from the asker's entry point, or zero if unknown.
	Floor time.Duration
	// Bottleneck says which of a leader's links are full, if writes wait for any.
	Bottleneck string
	// Holds is the last entry that a leader's log has in the term that the gateway last gave as Answered.
	Holds   logpos.Position
	Callers Callers // at all other gateways. Since format.Second
	// CompactionDebt is the highest that a store of a voting site has reported. Since format.Third.
	CompactionDebt uint8
	// Reached is a time that the log has reached, or zero. Only a log that does not lead tells it. Since format.Fourth.
	Reached uint64
	// IDWindow is how far back a leader remembers ids, or zero if it cannot tell yet. Since format.Fourth.
	IDWindow time.Duration
	// Applied is an index that every working store of every voter has applied, or zero if unknown. Since format.Fifth.
	Applied logpos.Index
	// Share is each gateway's, by the claims that they have last made. Since format.Sixth.
	Share fairshare.Share
}

func (m *Standing) fields(f *codec.Fields) {
	codec.UintField(f, 1, &m.CompactionDebt)
	codec.UintField(f, 2, &m.Reached)
	codec.IntField(f, 3, &m.IDWindow)
	codec.UintField(f, 4, &m.Applied)
	codec.UintField(f, 5, &m.Share.Rate)
	codec.IntField(f, 6, &m.Share.Delay)
	codec.IntField(f, 7, &m.Share.Peak)
	codec.BoolField(f, 8, &m.Share.Urgent)
}

// Roster is the last completed voting set. It decides nothing: gateways recall it
// so that status can name the sites to bring back once they are all down.
type Roster struct {
	Voters, Panel quorum.HostSet
	Changes       uint64
}

// LinkMark is sent on several lanes at once, to measure a link: see package bandwidth.
type LinkMark struct {
	Number  uint64
	Lane    uint8  // that this copy takes
	Limit   uint64 // the bytes a second that the sender has found the link to carry, or zero
	Padding []byte
}

// LinkReport answers a LinkMark that came on the Control lane, or had padding.
type LinkReport struct {
	Announced uint64        // the mark's number, in the first case
	At        time.Duration // on the reporter's clock
	Lanes     [2]LaneReport // Bulk and Heavy
}

// LaneReport is what has come on one lane.
type LaneReport struct {
	Mark, Bytes uint64
	Handling    bool // the reporter was not waiting for more
}

// AskTime asks a log, a gateway or a witness for the time: see package logtime.
type AskTime struct {
	Sent time.Duration // names the question; only the asker knows how
	// A leader ties the stopwatch of this Run to the log's time: see Reading.
	Run    uint64
	Offset time.Duration
	Tied   engine.Time
}

// TellTime answers AskTime, with the same Sent. The rest is a Reading.
type TellTime struct {
	AskTime
	Wall engine.Time
	Set  time.Duration
}

// Reading is what a clock.Stopwatch shows.
type Reading struct {
	Run    uint64
	Wall   int64
	Set    time.Duration
	Offset time.Duration
	Tied   int64
}

// Answer tells a reading.
func (m *AskTime) Answer(r Reading) *TellTime {
	return &TellTime{AskTime{m.Sent, r.Run, r.Offset, engine.Time(r.Tied)}, engine.Time(r.Wall), r.Set}
}

// Register asks the leader for a new stream.
type Register struct{ Nonce uint64 }

// Registered names the stream, once its record is released.
type Registered struct {
	Nonce  uint64
	Stream engine.StreamID
}

// Batch is one numbered step of a stream. It executes at most once, and only
// right after the batch before it.
type Batch engine.Batch

// Replies answers a Batch, once its effects are released.
type Replies struct {
	Stream    engine.StreamID
	Number    uint64
	Forgotten bool            // the stream is unknown: none of its batches will execute from now on
	Replies   []engine.Reply  // one for each command of the form of the batch that ran
	Heavy     bool            // as the batch was
	Released  logpos.Position // at or after the batch's entry
	// WroteLittle means that the batch wrote far less than its own size, so its answer shows nothing of the links between sites. Since format.Sixth.
	WroteLittle bool
	// Recorded stands in for Replies, unless it is nil. Only a sender sets it.
	Recorded engine.RecordedReplies
}

// Read asks the leader to vouch for a position and have Keys read there.
// The stores answer the gateway directly, with one Fetched each.
type Read struct {
	ID   uint64      // new for each attempt, and never reused by a later start
	Term logpos.Term // only its leader may serve the read, since that is the term which the gateway confirms
	Keys [][]byte
	Scan *Scan // instead of Keys
	// Limits is the longest value wanted for each key. It is empty if none is.
	Limits []uint32
	Heavy  bool        // it goes behind light work, and its answers take the Heavy lane
	Made   engine.Time // as in a Batch

	Postings *PostingQuery // instead of Keys. Since format.Third
	Users    int64         // as in a Batch
	Local    *LocalRead    // instead of Term. Since format.Third
}

// Confirm asks a log or a witness for its term. It is one round of a voting.ReadQuorum.
type Confirm struct{ Round uint64 }

// Attested answers Confirm.
type Attested struct{ protocol.Attestation }

// Scan asks for client keys of one partition, in the order of their hashes.
type Scan struct {
	From  uint64 // the lowest hash wanted; its top bits are the partition
	Limit int
	// Accounts asks for accounts instead, which come in the order of their names within a partition. From is then
	// the first hash of a partition, or the Next of an earlier page. Since format.Third.
	Accounts bool
}

// ScanSlackBits is how many low bits of a hash a SCAN cursor leaves out, so that
// it fits a JavaScript number. Keys that differ only in those share a page.
const ScanSlackBits = 11

// Fetch asks a store for records.
type Fetch struct {
	ID      uint64
	ReplyTo cluster.Process
	At      logpos.Index
	Exact   bool // as of At itself; otherwise as of any position from At on
	Keys    [][]byte
	Slots   []uint32 // the asker's number for each key, returned as it is
	Scan    *Scan
	// Abridge asks for the abridged record (see schema.Abridge) in place of each
	// value that is longer than its key's limit. A limit that is left out is zero.
	Abridge bool
	Limits  []uint32
	Heavy   bool // as in Read
	// Present is the time that the leader would have stamped on a write instead of this read. It is returned as it is.
	Present engine.Time

	Postings *PostingStep // instead of Keys. Since format.Third
}

// Limit is the longest value that is wanted for key number i.
func (m *Fetch) Limit(i int) int {
	switch {
	case !m.Abridge:
		return math.MaxInt
	case i < len(m.Limits):
		return int(m.Limits[i])
	}
	return 0
}

// Cancel says that nobody waits for some fetches any more. A gateway sends it to
// the leader, which alone knows the stores, and the leader passes it on.
type Cancel struct {
	Asker cluster.Process // the fetches' ReplyTo; the leader fills it in
	IDs   []uint64
}

// Fetched answers a Fetch. A leader that cannot route a Read sends a Failure too.
type Fetched struct {
	ID           uint64
	Failure      string // if set, nothing else is: ask again
	TooLarge     bool   // the values pass the size limit: ask for fewer
	At           logpos.Index
	Term         logpos.Term // of the entry at At
	Mark         logpos.Mark // of that term
	engine.Times             // at At
	Present      engine.Time // as in the Fetch
	Slots        []uint32
	Values       [][]byte // nil for an absent key
	// Keys are those of the last so many Values, which were not asked for by name. They are
	// what a Scan found or, unless the Fetch was Exact, accounts of the open holds among the rest.
	Keys [][]byte
	Next uint64 // of a Scan: where to go on, or 0 after the last partition

	Postings *PostingPage // answers a PostingQuery. Since format.Third
}

// Apply feeds a store the released entries after Prev, cut down to the partitions
// that it asked for. One without entries is a keep-alive.
type Apply struct {
	Base     logpos.Index // the log holds only what follows; a store below it must copy from a peer
	Unwanted logpos.Index // the log would trim up to here, if the store had flushed as far
	// Partitions is what Entries were cut down to. A store that follows any other
	// partition takes none of them, so a stale feed cannot leave a hole.
	Partitions cluster.PartitionSet
	Prev       logpos.Position
	Entries    []Applied
	// For is the Start of the report that the log goes by. Another start may be on another disk, which the log has not judged. Since format.Second.
	For uint64
	// Redundant is sent only by release 1.2.0, whose stores then pause their redo logs. It is read and ignored.
	Redundant bool
	// FewVoters says that fewer than three sites vote, so that the store's checkpoints may soon be all that a recovery has. Since format.Fourth.
	FewVoters bool
	// Passed repeats the report's Previous if the log came through that position on its way to Prev. Since format.Fourth.
	Passed logpos.Position
	// Repaired is the store's last repair, if its report is from before that. See cluster.Store.Repaired. Since format.Fourth.
	Repaired logpos.Index
	// TrueBase is the log's own base, if Base is the repair's index to keep such a database from going on. Since format.Fourth.
	TrueBase logpos.Index
	// WritesLate repeats what some gateway has said in its last Hello. Since format.Fifth.
	WritesLate bool
	// NoLostLog tells a store that is still before the era that no forced recovery has left a log aside at its site. Since format.Sixth.
	NoLostLog bool
	// Common is an index that all stores of the site have applied, so none would have to go back before it. Since format.Sixth.
	Common logpos.Index
}

func (m *Apply) fields(f *codec.Fields) {
	codec.BoolField(f, 1, &m.Redundant)
	codec.BoolField(f, 2, &m.FewVoters)
	codec.ValueField(f, 3, &m.Passed, logpos.AppendPosition, logpos.ReadPosition)
	codec.UintField(f, 4, &m.Repaired)
	codec.UintField(f, 5, &m.TrueBase)
	codec.BoolField(f, 6, &m.WritesLate)
	codec.BoolField(f, 7, &m.NoLostLog)
	codec.UintField(f, 8, &m.Common)
}

// Applied is one log entry as a store sees it.
type Applied struct {
	Position     logpos.Position
	engine.Times        // zero for an entry of the voting core: time stands still
	Writes       uint64 // likewise zero
	Effects      []engine.Effect
	// Folded has the entry's postings and the effects that follow from them, in a form of package expanded. Since format.Fifth.
	Folded []byte
}

// Report tells how far a store is. It goes to every log now and then, and to
// the store's own log after each Apply that moved it on.
type Report struct {
	Start        uint64          // names this start of the store
	Applied      logpos.Position // the next Apply should follow this
	engine.Times                 // of Applied
	Writes       uint64          // of Applied
	Flushed      logpos.Index    // what a restart would keep; zero for a store that is damaged or rebuilding
	Needs        logpos.Index    // the log should hold what follows: Flushed, even of a store that is rebuilding
	Serving      bool            // false while it rebuilds, or its disk hangs
	Cold         bool            // it has yet to fill its cache with some of what it serves
	Full         bool            // reads have been queueing for its workers without a break
	Asked        bool            // it has lately answered a fetch, so reads may be waiting for what it is fed

	Layout  uint64               // the version that the sets below obey
	Feed    cluster.PartitionSet // Applies must carry these: all that it holds, is to hold, or has yet to drop
	Serves  cluster.PartitionSet // while Serving, it answers for these, from Applied on
	Durable cluster.PartitionSet // a restart would keep these, as of Flushed
	Arrival Arrival

	Bytes, Room uint64 // what its data takes on its disk, and how much more would fit

	RetentionSetting time.Duration // id_retention in the store's cluster file. Since format.Third
	CompactionDebt   uint8         // how many more sorted runs it has than it should. Since format.Third

	Previous logpos.Position // how far its previous database had come, if it has one. Since format.Fourth
	// BegunAfter is the index of the store's last repair at the time when its database was empty. Since format.Fourth.
	BegunAfter logpos.Index
	// Remnants is the partitions of which its disk may still have a copy that it has dropped. Since format.Fourth.
	Remnants cluster.PartitionSet

	PostingRetentionSetting time.Duration // posting_retention in the store's cluster file. Since format.Fifth
	Starvation              uint8         // see process.Config. Since format.Fifth

	Logged Logged // zero if writes must not wait for it. Since format.Sixth
	// WriteGap is the time that its disk needs for each of the log's writes, or zero. Since format.Sixth.
	WriteGap time.Duration
}

// CrashLossBound is the longest time whose writes a forced recovery loses, if the last voter's stores crash and its log is lost.
const CrashLossBound = 3 * time.Second

// MaxUnlogged is how long a store's redo log may lack a write. It leaves room within the bound for the time from a write's entry to its reply.
const MaxUnlogged = CrashLossBound - 250*time.Millisecond

// Logged is how far a forced recovery could bring a store that has crashed.
type Logged struct {
	Time   engine.Time
	Writes uint64
}

func (m *Report) fields(f *codec.Fields) {
	codec.IntField(f, 1, &m.RetentionSetting)
	codec.UintField(f, 2, &m.CompactionDebt)
	codec.ValueField(f, 3, &m.Previous, logpos.AppendPosition, logpos.ReadPosition)
	codec.UintField(f, 4, &m.BegunAfter)
	codec.ValueField(f, 5, &m.Remnants, func(b []byte, s cluster.PartitionSet) []byte { return s.Append(b) }, cluster.ReadPartitionSet)
	codec.IntField(f, 6, &m.PostingRetentionSetting)
	codec.UintField(f, 7, &m.Starvation)
	codec.IntField(f, 8, &m.Logged.Time)
	codec.UintField(f, 9, &m.Logged.Writes)
	codec.IntField(f, 10, &m.WriteGap)
}

// Headroom is the room that the store needs for what is on its way to its disk, and to compact.
func (r Report) Headroom() uint64 { return min(2*r.Bytes, 1<<30) }

// ShortOfSpace reports whether the store's data should not grow any more.
func (r Report) ShortOfSpace() bool { return r.Room < r.Headroom() }

// RunningLow comes before ShortOfSpace, by as much room again, or by a tenth of the data. The store then gives up
// the files that only its copies to others still read, and status warns.
func (r Report) RunningLow() bool { return r.Room < r.Headroom()+max(r.Headroom(), r.Bytes/10) }

// Stalled reports whether the store has partitions to serve and yet does not, as when its disk hangs.
func (r Report) Stalled() bool { return !r.Serving && r.Serves.Len() > 0 }

// Arrival is how far a store has got with the partitions that it is to hold and lacks.
type Arrival struct {
	Partitions     int    `json:"partitions"`  // still to come
	DoneBytes      uint64 `json:"done_bytes"`  // since it last lacked none
	TotalBytes     uint64 `json:"total_bytes"` // an estimate, from its sources
	BytesPerSecond uint64 `json:"bytes_per_second"`
}

// Left is how long the rest will take at the present rate, or zero if nothing is coming.
func (a Arrival) Left() time.Duration {
	if a.BytesPerSecond == 0 || a.DoneBytes >= a.TotalBytes {
		return 0
	}
	return time.Duration((a.TotalBytes-a.DoneBytes)/a.BytesPerSecond+1) * time.Second
}

// Nominate asks a store which keys are due.
type Nominate struct {
	Partitions cluster.PartitionSet
	Until      engine.Time
	Limit      int
	Holds      bool // it asks for those that are logentry.Urgent, or else for all the others

	// From format.Third on, a question for holds has an ID, and its answer then says how much it proves.
	ID uint64
	At logpos.Index // a store that has not applied this entry proves nothing
}

// Nominees is a slice of the answer to Nominate. The leader checks each again before it acts.
type Nominees struct {
	Keys  [][]byte
	Holds bool // as asked
	More  bool // another slice follows

	// The rest is set only if the question had an ID, and Total and Through only in the last slice.
	ID      uint64
	Total   uint64      // of the keys in all slices
	Through engine.Time // they include every open hold that is due by then; zero if the store cannot tell
}
