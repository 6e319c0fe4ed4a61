package admission

import "time"

const (
	// DeepPipeline is how many unanswered commands make a connection a pipeline.
	DeepPipeline = 8
	// samplePeriod is how often a connection's depth is sampled. A shorter break does not end its backlog.
	samplePeriod = 100 * time.Millisecond
	// A connection's usual depth is known once nothing of it has had to wait for steadyAfter.
	// It is Paced once it has outgrowFactor times that depth, which a client with a fixed window cannot reach.
	steadyAfter, outgrowFactor = 2 * time.Second, 3
	// usualSamples is about how many samples the usual depth is the mean of.
	usualSamples = 20
	// Its commands must also have trickled in: the first batchBytes of them took longer than batchTime to come.
	// Otherwise it is a pooled connection that has been borrowed for one large batch.
	batchBytes, batchTime = 48 << 10, 10 * time.Millisecond
	// fullSocket is the unread bytes from which more may wait on the client's machine. Linux begins with room for about that.
	fullSocket = 64 << 10
	// fillTime is how long a bulk load may take to send its batch, or to fill its window.
	fillTime = time.Second
	// hopelessAfter is nearly half of the default deadline. A backlog that has outrun its start, and is that long, is
	// about to meet its deadline, so shedding it refuses little that would have been served. A shorter one may be left by a stall.
	hopelessAfter = longestTimeout * 9 / 20
	// silentAfter is how long a client must send nothing to show that it waits for its replies.
	silentAfter = 500 * time.Millisecond

	// Each sampled retry adds retryWeight to a connection's score, and each other sampled payment takes one off.
	// So the score rises only if over a fifth of the payments are retries, and a few duplicates in a bulk load do not count.
	retryWeight, leastScore, retryingScore, mostScore = 4, -16, 8, 32
	// The retries must then go on for retryingAfter, with no break of retryBreak, so a repeated stretch of a load does not count either.
	retryingAfter, retryBreak = time.Second, 2 * time.Second
	// memory is how long a connection stays Paced or Retrying after the last sign of it.
	memory = 5 * time.Second
	// manyCloses, each in a samplePeriod of its own, are timeouts. A program that is killed closes all its connections at once.
	manyCloses = 4
)

// Profile infers a connection's Class. The zero value is a new connection.
//
// A full socket looks the same whether a bulk load or a retry storm has filled it. So
// a pipeline is Bulk, and is never refused, until it does something that a bulk load cannot do.
type Profile struct {
	run

	usual      float32 // its depth while nothing waits
	peak       int32   // in the present sample
	sampleTo   time.Duration
	steadyAt   time.Duration // when usual will be known
	samples    uint8
	paced      bool
	pacedUntil time.Duration // the first arrival from then on ends it

	score                 int8
	retrying              bool
	retryingUntil         time.Duration // the first arrival from then on ends it
	firstRetry, lastRetry time.Duration // of the latest series with a high score
}

// run is what a connection has done since its client last had all its replies.
type run struct {
	began        time.Duration
	sentUntil    time.Duration // when the last of its known input came
	bytes        int
	commands     int
	pipelined    bool // it has been deep, or held back
	trickled     bool
	outran       bool  // see Outruns
	filled       int32 // its greatest depth within fillTime
	filledSocket bool  // it filled its socket by then, from its start. Its depth then grows whenever the gateway or the kernel makes room

	// Input that comes while the reader waits for an answer has no date yet. It shows only in that more is unread than ever.
	mostUnread           int           // in bytes
	arrivedAt, grewAfter time.Duration // the last arrival, and the one before mostUnread grew

	heldBack          bool          // the gateway is not reading its socket
	heldSince, heldTo time.Duration // the latest stretch of that or of a full socket, with samplePeriod added at its end
}

// Arrival describes a connection just after some of its commands have been read.
type Arrival struct {
	Commands     int
	CommandBytes int           // about the size of each
	Came         time.Duration // when the last of them reached the socket
	Unanswered   int           // commands that have been read, with these
	Unread       int           // about how many more are in the socket
	UnreadCame   time.Duration // when the last of those came, or zero
	Idle         bool          // its client had been sent all earlier replies before these commands came
	Waiting      bool          // some of its commands cannot be sent off yet, or much of its input is unread
}

// Class is the connection's as things stand.
func (p *Profile) Class() Class {
	switch {
	case !p.pipelined:
		return Single
	case p.retrying:
		return Retrying
	case p.paced:
		return Paced
	}
	return Bulk
}

// Insatiable reports a bulk load that the gateway has never kept up with for long.
func (p *Profile) Insatiable() bool { return p.Class() == Bulk && !p.steady() }

// Outruns reports that the connection's backlog has gone on growing, as that of one batch or of a fixed window cannot.
// That shows a client that keeps its pace even if it was behind from its start, and so has no usual depth. It makes the connection Paced after hopelessAfter.
func (p *Profile) Outruns() bool { return p.outran }

// SentOneBatch reports that the connection's whole backlog came in one short burst. So far it keeps no pace, even if it is Paced.
func (p *Profile) SentOneBatch() bool { return p.sentUntil-p.began < fillTime/2 }

// FellSilent reports that the connection's whole backlog came within a time, and that its client has since been waiting.
func (p *Profile) FellSilent(within, now time.Duration) bool {
	last := max(p.sentUntil, p.grewAfter)
	return last-p.began < within && now-last >= silentAfter
}

// Arrive takes note of commands that have been read.
func (p *Profile) Arrive(a Arrival, now time.Duration) {
	if a.Idle {
		p.run = run{began: a.Came}
	}
	p.trickled = p.trickled || p.bytes < batchBytes && a.Came-p.began > batchTime ||
		p.bytes+a.Unread*a.CommandBytes < batchBytes && a.UnreadCame-p.began > batchTime
	p.sentUntil = max(p.sentUntil, a.Came, a.UnreadCame)
	if unread := a.Unread * a.CommandBytes; unread > p.mostUnread {
		p.mostUnread, p.grewAfter = unread, p.arrivedAt
	}
	if a.Unread*a.CommandBytes >= fullSocket {
		p.noteBacklog(min(a.Came, now), now)
	}
	p.arrivedAt = now
	p.bytes, p.commands = p.bytes+a.Commands*a.CommandBytes, p.commands+a.Commands
	depth, behind := a.Unanswered+a.Unread, a.Waiting || p.backlogged(now)
	p.pipelined = p.pipelined || depth >= DeepPipeline
	if p.filled == 0 || now-p.began < fillTime {
		p.filled, p.filledSocket = max(p.filled, int32(depth)), p.filledSocket || !p.steady() && a.Unread*a.CommandBytes >= fullSocket
	}
	p.outran = p.outran || behind && p.trickled && !p.filledSocket && depth > outgrowFactor*int(p.filled)
	if p.retrying && behind && p.score >= retryingScore { // the next retries may lie unread behind its backlog
		p.retryingUntil = now + memory
	}
	p.retrying = now < p.retryingUntil
	switch {
	case !behind:
		p.sample(depth, now)
	case !p.steady():
		p.samples, p.usual, p.peak = 0, 0, 0
	case p.trickled && float32(depth) > outgrowFactor*p.usual:
		p.pacedUntil = now + memory
	}
	if p.outran && max(p.backlogSpan(depth, a.Unread, now), now-a.Came) >= hopelessAfter {
		p.pacedUntil = now + memory
	}
	p.paced = now < p.pacedUntil
}

// backlogSpan is how long the client has taken to send its backlog, at its mean rate.
func (p *Profile) backlogSpan(depth, unread int, now time.Duration) time.Duration {
	return time.Duration(float64(now-p.began) * float64(depth) / float64(max(p.commands+unread, depth)))
}

// NoteRefusal keeps a connection Paced while it is shed, since its backlog is then short only for that reason.
func (p *Profile) NoteRefusal(now time.Duration) {
	if p.paced && p.outran {
		p.pacedUntil = now + memory
	}
}

func (p *Profile) steady() bool { return p.samples > 0 && p.sampleTo > p.steadyAt }

// sample follows the usual depth only slowly once it is known, because the depth grows for a while before anything waits.
func (p *Profile) sample(depth int, now time.Duration) {
	if p.peak = max(p.peak, int32(depth)); now < p.sampleTo {
		return
	}
	if p.samples == 0 {
		p.steadyAt = now + steadyAfter
	}
	if peak := float32(p.peak); !p.steady() {
		p.samples++
		p.usual += (peak - p.usual) / float32(p.samples)
	} else {
		p.usual += (min(peak, 2*p.usual) - p.usual) / usualSamples
	}
	p.peak, p.sampleTo = 0, now+samplePeriod
}

// HoldBack tells whether the gateway has stopped reading the connection, and how many of its commands are unanswered.
func (p *Profile) HoldBack(held bool, unanswered int, now time.Duration) {
	if !held && !p.heldBack {
		return
	}
	p.noteBacklog(now, now)
	p.heldBack = held
	p.pipelined = p.pipelined || unanswered > 1 // a pipeline of large commands is held back before it is deep
}

func (p *Profile) noteBacklog(since, now time.Duration) {
	if !p.backlogged(now) {
		p.heldSince = since
	}
	p.heldTo = now + samplePeriod
}

func (p *Profile) backlogged(now time.Duration) bool { return p.heldBack || now < p.heldTo }

// SentAfter is the earliest that the client can have sent a command that came at the given time. While the
// connection is held back or its socket is full, its commands may wait on the client's machine, where the gateway cannot see them.
func (p *Profile) SentAfter(came, now time.Duration) time.Duration {
	if p.backlogged(now) {
		return min(came, p.heldSince)
	}
	return came
}

// Note takes what Payments has found out about one of the connection's. It reports whether that shows a timeout.
func (p *Profile) Note(seen Sighting, now time.Duration) (timedOut bool) {
	// Once its commands are refused, a client repeats them after their replies, and no longer before.
	if seen == First || seen == AfterReply && !p.retrying {
		p.score = max(p.score-1, leastScore)
		return false
	}
	if p.score = min(p.score+retryWeight, mostScore); p.score < retryingScore {
		return false
	}
	if p.lastRetry == 0 || now-p.lastRetry > retryBreak {
		p.firstRetry = now
	}
	if p.lastRetry = now; p.retrying || now-p.firstRetry >= retryingAfter {
		p.retrying, p.retryingUntil = true, now+memory
	}
	return p.retrying && seen == BeforeReply
}

// Closes notices a host whose pipelines time out and reconnect. Each of its connections is too short-lived to show that by itself.
type Closes struct {
	count int
	last  time.Duration
}

// Note counts a pipeline that its client closed while commands were waiting.
func (c *Closes) Note(now time.Duration) {
	if now-c.last > memory {
		c.count = 0
	}
	if now-c.last >= samplePeriod {
		c.count, c.last = c.count+1, now
	}
}

// Inherit takes a new connection for the successor of those that its host has been closing, if there are any.
func (p *Profile) Inherit(host Closes, now time.Duration) {
	if host.count >= manyCloses && now < host.last+memory {
		p.retrying, p.retryingUntil = true, host.last+memory
	}
}
