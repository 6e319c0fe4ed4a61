package upstream

import (
	"holdout/internal/logpos"
	"time"

	"holdout/internal/auth/users"
	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/fifo"
)

// Call is the part of a client's request that its path reads and writes.
type Call struct {
	// One of these two says what is asked.
	Command engine.Command
	Page    *PageQuery
	// StandsIn reports that the call has both for now: the command holds the place of the page in the stream.
	StandsIn bool

	Login         *users.Admitted // nil without keys, and for a call of the gateway's own
	Write         bool
	Local         bool // it is a read that the nearest site may answer
	localFailures uint8
	Sent          bool  // a batch that holds it has left the gateway
	Merged        uint8 // how many of the client's commands it stands for, beyond the first; only reads are merged
	Deadline      time.Duration
	Cost          engine.Cost
	Need          engine.Need // once it has been deferred
	Price         admission.Price
	Followed      [][]byte // keys that a read does not name, but that an earlier attempt found it to need

	At      logpos.Index // where the read path found the reply
	present engine.Time  // the earliest that the read path has named for it, or zero: see reads.evaluate
}

// Commands is how many of the client's commands the call stands for.
func (r *Call) Commands() int { return 1 + int(r.Merged) }

func (r *Call) asksForPage() bool { return r.Page != nil && !r.StandsIn }

// FitsLog reports whether a read may travel in the stream, at its present price.
// The records that it follows are only fetched, and take no room in the log.
func (r *Call) FitsLog() bool {
	return r.Page == nil && r.Price.Bytes-FollowedBytes*len(r.Followed) <= engine.MaxLogBytes
}

// Connection is a client's connection, as the paths see it. It keeps its calls in order, and numbers them.
type Connection interface {
	// Call returns nil if the call has been answered or taken back. The pointer is valid until the connection changes.
	Call(number uint64, epoch uint32) *Call
	// Turns returns nil unless the epoch is the present one.
	Turns(epoch uint32) *Turns
	// Resolve tells that the stream will not execute the handle's command from now on. The handle may have lapsed.
	Resolve(*Handle)
	// Complete delivers the cluster's reply. The handle may have lapsed.
	Complete(*Handle, *engine.Reply)
	// Unfinished tells that a read has learned what to fetch next, and must be sent again.
	Unfinished(*Handle)
	// GiveUp tells that no reply will come. The handle may have lapsed.
	GiveUp(t Handle, reason string)
	// RetryReads takes back all reads, to send them again in order, and counts so many timeouts.
	RetryReads(timeouts int)
	// DivertReads takes back all reads, and sends them through the stream, because the read path cannot answer one of them.
	// In the stream they get the present time, and the release of their entry confirms them. Any that does not fit there is read again.
	DivertReads()
	// ReadTimeouts counts the timeouts since a read was last answered.
	ReadTimeouts() int
	// LastRead is the furthest position that the connection has read or written.
	LastRead() logpos.Index
	// Present reports that the client is still waiting for its replies.
	Present() bool
}

// Handle is how a path refers to a call. It lapses when the call is answered or taken back.
type Handle struct {
	Connection Connection
	Number     uint64
	Epoch      uint32 // rises whenever the connection takes its calls back
	Write      bool
	Large      bool  // the call might exhaust a leader: see stream.spareLeader
	Alone      bool  // nothing of the connection comes before the call, and little behind it
	Merged     uint8 // as in the call

	// Its path gives Bytes back to Window, which is nil for a call of the router's own, and Stored to the router's Stores.
	Bytes, Stored int32
	Window        *admission.Window

	answered bool      // by the stream
	turn     uint32    // once it has been sent: see Turns
	original *Original // once retries can join it
}

// commandsOf counts the clients' commands that some handles stand for.
func commandsOf(handles []Handle) int {
	commands := len(handles)
	for i := range handles {
		commands += int(handles[i].Merged)
	}
	return commands
}

// line is the handles that wait to be sent on a path.
type line struct {
	fifo.Queue[Handle]
	commands int // that they stand for
}

func (l *line) Push(t Handle) {
	*l.PushZero() = t
	l.commands += 1 + int(t.Merged)
}

func (l *line) Pop() {
	l.commands -= 1 + int(l.First().Merged)
	l.Queue.Pop()
}

func (l *line) Take(n int) (handles []Handle, commands int) {
	handles = l.Queue.Take(n)
	commands = commandsOf(handles)
	l.commands -= commands
	return handles, commands
}

// call is nil once the handle has lapsed.
func (t *Handle) call() *Call { return t.Connection.Call(t.Number, t.Epoch) }

func (t Handle) live() bool { return t.call() != nil }

// release gives back the room of a handle that has had no answer in time, if it still has any.
func (t *Handle) release() {
	if t.Window != nil {
		t.Window.Add(-int(t.Bytes))
		t.Window = nil
	}
}

// refund gives back the room of answered handles. It sums those of one window, since a batch seldom has others.
type refund struct {
	window      *admission.Window
	bytes       int
	sentAt, now time.Duration
	wroteLittle bool
}

func (r *refund) add(t *Handle) {
	if t.Window == nil {
		return
	}
	if t.Window != r.window {
		r.end()
	}
	r.window, r.bytes, t.Window = t.Window, r.bytes+int(t.Bytes), nil
}

func (r *refund) end() {
	if r.bytes > 0 && r.wroteLittle {
		r.window.AnsweredWithoutProof(r.bytes, r.sentAt, r.now)
	} else if r.bytes > 0 {
		r.window.Answered(r.bytes, r.sentAt, r.now)
	}
	r.bytes = 0
}

func (t *Handle) resolve() { t.Connection.Resolve(t) }

// A batch runs as a whole, so these bound how long it keeps other gateways waiting: about a millisecond of the executor.
// A message costs as much as a hundred commands, so larger batches would save less than a tenth. The bytes are those that close an entry.
const (
	MaxBatchCommands = 1024
	maxBatchBytes    = 256 << 10 // of their prices; passed by at most one command
)

// nextBatch lists the first waiting commands, as many as should travel together. It refuses those whose users a list has removed.
func nextBatch(waiting *line, list *users.List) []engine.Command {
	commands := make([]engine.Command, 0, min(waiting.Len(), MaxBatchCommands))
	for n, size := waiting.Head, 0; len(commands) < cap(commands) && size < maxBatchBytes; n++ {
		t := waiting.At(n)
		r := t.call()
		if r == nil || r.asksForPage() {
			break
		}
		if r.Price.Bytes > HeavyWindow && size > 0 { // no other waits for so much
			break
		}
		commands = commands[:len(commands)+1]
		commands[len(commands)-1] = r.Command
		if r.Login.LapsedIn(list) {
			commands[len(commands)-1] = r.Command.Refused(ReplyLoginLapsed)
		}
		size += r.Price.Bytes
	}
	return commands
}

// HeavyWindow bounds the prices of the heavy commands that one host has under way at one shard, unless it has only one.
const HeavyWindow = 5 * engine.MaxValueBytes / 2

// What is known of the size of a call, in bytes of its price.
const (
	// OrdinaryBytes is the most that an ordinary command costs.
	OrdinaryBytes = 2 << 10
	// HeavyBytes is the most that a light path carries.
	HeavyBytes = 64 << 10
	// LeastGuess is the least that is allowed for a stored value of unknown length.
	LeastGuess = 128
	// FollowedBytes is the price of a record that a read needs but does not name. A LOOKUP has two: a block of postings, and its refunds.
	FollowedBytes = 768
)

// Detached copies a large reply unless it is nearly all of the message that brought it. Such a reply waits for its client
// unrendered, and would keep all of that message in memory, while charged only for itself. It is large by its Memory.
func Detached(reply engine.Reply, messageBytes int) engine.Reply {
	if messageBytes > LargeReplyBytes/8 {
		if charge := reply.Memory(); charge > LargeReplyBytes && messageBytes-reply.Size() > charge/8 {
			return reply.Clone()
		}
	}
	return reply
}

// LargeReplyBytes is the most of a reply that is copied under the shard's mutex.
const LargeReplyBytes = 8 << 10
