package gateway

import (
	"sync"
	"time"

	"holdout/internal/net/socket"
)

// goodbyeBytes is the size of the record with which TLS 1.3 ends its input. Every command takes more.
const goodbyeBytes = 24

// unread keeps the times of a connection's input, as it comes and not as it is read. The reader may be waiting
// for an answer, for room or for its turn, and a command's deadline and its client's close count all the same.
type unread struct {
	socket  socket.Observable // nil if only the reader can know
	secured bool              // by TLS

	mutex     sync.Mutex
	seen      uint64    // bytes that have come
	commandAt time.Time // when the last of them were seen, but for a goodbye
	taken     uint64    // bytes that have been read
	takenCame time.Duration
	// What lies between taken and seen. The second takes in all that comes while the first is unread.
	older, newer arrival
	ended        bool
	client       presence // as its end showed
}

// arrival is the input up to some byte, and when the first of it came.
type arrival struct {
	upTo uint64
	at   time.Duration
}

// look notes what has come, and judges the client if its input has ended.
func (u *unread) look(now time.Duration) presence {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	in, ok := u.socket.Input()
	if !ok {
		return u.client
	}
	u.see(in.Bytes, now)
	switch {
	case in.Reset:
		u.client = gone
	case in.Ended && !u.ended && u.pauseBefore(in) >= closedLate:
		u.client = likelyGone
	}
	u.ended = in.Ended
	return u.client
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
		u.commandAt = time.Now()
	}
	switch u.seen = bytes; {
	case u.older.upTo <= u.taken:
		u.older = arrival{bytes, now}
	case u.newer.upTo <= u.older.upTo:
		u.newer = arrival{bytes, now}
	default:
		u.newer.upTo = bytes
	}
}

// take follows a read, and tells when what it gave had come. TLS may give what it took from the socket earlier.
func (u *unread) take(taken uint64, now time.Duration) (came time.Duration) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.see(taken, now); taken > u.taken {
		if u.taken, u.takenCame = taken, u.older.at; u.older.upTo <= taken {
			u.older = u.newer
		}
	}
	return u.takenCame
}
