package session

import (
	"sync"
	"time"

	"holdout/internal/gateway/fifo"
	"holdout/internal/net/socket"
)

// goodbyeBytes is the most that the end of a TLS 1.3 connection adds to its input. Every command takes more.
// The last record has 24 bytes. TCP counts its own end as one more, and the kernel may tell of that byte before it tells of the end.
const goodbyeBytes = 24 + 1

// Input counts as one arrival if it comes within finestArrival, or within 1/arrivalPrecision of the age of the oldest unread
// input. So a wait is overstated by about 3% at most, and an hour's backlog has some 400 arrivals.
const finestArrival, arrivalPrecision = time.Millisecond, 32

// unread keeps the times of a connection's input, as it comes and not as it is read. The reader may be waiting
// for an answer, for room or for its turn, and a command's deadline and its client's close count all the same.
type unread struct {
	socket  socket.Observable // nil if only the reader can know
	secured bool              // by TLS
	holdUps *HoldUps

	mutex     sync.Mutex
	seen      uint64              // bytes that have come
	commandAt time.Time           // when the last of them were seen, but for a goodbye; zero if they may have come long before
	taken     uint64              // bytes that have been read
	pending   fifo.Queue[arrival] // what lies between taken and seen
	ended     bool
	client    Presence // as its end showed
}

// arrival is the input up to some byte, and when the first of it came.
type arrival struct {
	upTo uint64
	at   time.Duration
}

// look notes what has come, and judges the client if its input has ended.
func (u *unread) look(now time.Duration) (_ Presence, ended bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	in, ok := u.socket.Input()
	if !ok {
		return u.client, u.ended
	}
	u.see(in.Bytes, now)
	switch {
	case in.Reset:
		u.client = Gone
	case in.Ended && !u.ended && u.pauseBefore(in) >= ClosedLate:
		u.client = LikelyGone
	}
	u.ended = in.Ended
	return u.client, u.ended
}

// pauseBefore is how long the client waited between its last command and its end.
// Where that cannot be known it is too long, since a refusal is always safe.
func (u *unread) pauseBefore(end socket.Input) time.Duration {
	observed := time.Since(u.commandAt)
	if u.secured { // the kernel takes the goodbye for input
		return max(observed, end.SinceInput)
	}
	// The last acknowledgement came with the end, or else after it and for a reply.
	return min(end.SinceInput, max(observed+end.SinceAck, end.SinceOutput)) - end.SinceAck
}

func (u *unread) see(bytes uint64, now time.Duration) {
	if bytes <= u.seen {
		return
	}
	if !u.secured || bytes-u.seen > goodbyeBytes {
		if u.commandAt = time.Now(); u.secured && u.holdUps.recent(u.commandAt) {
			u.commandAt = time.Time{}
		}
	}
	u.seen = bytes
	if q := &u.pending; q.Len() > 0 {
		if last := q.At(q.Tail - 1); now-last.at < max(finestArrival, (now-q.First().at)/arrivalPrecision) {
			last.upTo = bytes
			return
		}
	}
	u.pending.Push(arrival{bytes, now})
}

func (u *unread) inSocket() int {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return int(u.seen - u.taken)
}

// take follows a read, and notes when what it gave had come. TLS may give what it took from the socket earlier.
func (u *unread) take(taken uint64, now time.Duration, dates *inputDates) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.see(taken, now)
	if dates.seen = u.seen; taken <= u.taken {
		return
	}
	*dates = inputDates{arrivals: dates.arrivals[:0], given: u.taken, taken: taken, seen: u.seen}
	u.taken = taken
	for q, covered := &u.pending, false; !covered; {
		first := *q.First()
		if dates.arrivals, covered = append(dates.arrivals, first), first.upTo >= taken; first.upTo <= taken {
			q.Pop()
		}
	}
	if q := &u.pending; q.Len() > 0 {
		dates.newest = q.At(q.Tail - 1).at
	}
	u.pending.Shrink()
}

// inputDates is the reader's own copy of the arrivals of its last read from the socket. One
// read of a backlog can cover a second of arrivals, so each command is dated by its position.
type inputDates struct {
	arrivals    []arrival
	next        int           // the arrival of the last command
	given       uint64        // about the position in the socket's input up to which the parser has been given bytes
	taken, seen uint64        // as in unread
	newest      time.Duration // when the last of the input that the read left behind came, or zero
}

// oldest is when the first byte of the read came.
func (d *inputDates) oldest(otherwise time.Duration) time.Duration {
	if len(d.arrivals) == 0 {
		return otherwise
	}
	return d.arrivals[0].at
}

// ofCommand is when the command that has just been parsed was complete, given how many bytes the parser has left.
func (d *inputDates) ofCommand(left int, otherwise time.Duration) time.Duration {
	if len(d.arrivals) == 0 {
		return otherwise
	}
	for d.next+1 < len(d.arrivals) && d.arrivals[d.next].upTo+uint64(left) < d.given {
		d.next++
	}
	return d.arrivals[d.next].at
}

// inSocket is how many bytes the read left behind.
func (d *inputDates) inSocket() int { return int(d.seen - d.taken) }
