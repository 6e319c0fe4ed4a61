// Package lengths guesses how long the stored values are that a connection's next commands will read. A gateway must
// charge a command before it knows that, and the leader defers one whose values prove longer than was paid for.
package lengths

import (
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/command"
	"holdout/internal/gateway/upstream"
)

const (
	// guessHalfLife is several round trips, so the guess outlasts the replies to one burst of long values, and is low again within seconds.
	guessHalfLife = 250 * time.Millisecond
	// roundTripBytes is about what the window of large commands admits in the time of a round trip.
	roundTripBytes = 512 << 10
	// mostRemembered bounds the commands of a connection whose long values are remembered.
	mostRemembered = 64
)

// Guess is what one connection has shown of the lengths of its values.
//
// A guess that is too low costs the connection a round trip, and one that is too high some of its share. So a long value
// raises the guess for other commands only while that is the smaller cost, which is when such values come close together.
type Guess struct {
	usual     int
	changedAt time.Duration

	sinceDeferral int // values that have been read
	overpaid      int // for those since the last that came near the guess
	longestShort  int // among them

	needs map[uint64]engine.Need // of the commands that were deferred, by their hashes
}

// Usual is about the longest value that any command should expect.
func (l *Guess) Usual() int { return l.usual }

// Short reports that GETs may be merged. A long value among them costs a round trip each time, since its command cannot be remembered.
func (l *Guess) Short() bool {
	const many = 16
	return l.sinceDeferral >= many && l.usual <= upstream.LeastGuess && len(l.needs) == 0
}

// NeededBy is what the same command has lately been deferred for, or zero.
func (l *Guess) NeededBy(c engine.Command) engine.Need {
	if len(l.needs) == 0 {
		return engine.Need{}
	}
	return l.needs[c.Hash()]
}

// NoteDeferral takes a command that has come back with its Need.
func (l *Guess) NoteDeferral(r *upstream.Call, now time.Duration) {
	if l.needs == nil || len(l.needs) >= mostRemembered {
		l.needs = map[uint64]engine.Need{}
	}
	l.needs[r.Command.Hash()] = r.Need
	if length := r.Need.Longest; length > l.usual && 2*length*l.sinceDeferral <= roundTripBytes {
		l.set(length, now)
	}
	l.sinceDeferral = 0
}

// Shown is the length of the longest stored value that a reply tells of.
func Shown(c engine.Command, reply *engine.Reply) int {
	if reply.Kind == engine.KindInteger && c.Code() == command.OpAppend {
		return int(reply.Int)
	}
	return reply.Longest()
}

// NoteReply takes the length of the longest value in a reply.
func (l *Guess) NoteReply(r *upstream.Call, length int, now time.Duration) {
	if r.Need.Total > 0 { // it was not priced by the guess
		if length < r.Need.Longest/2 {
			delete(l.needs, r.Command.Hash())
		}
		return
	}
	l.sinceDeferral += r.Cost.Values
	if length >= l.usual/2 {
		l.overpaid, l.longestShort = 0, 0
	} else {
		l.overpaid, l.longestShort = l.overpaid+2*l.usual*r.Cost.Values, max(l.longestShort, length)
	}
	switch {
	case l.overpaid > roundTripBytes:
		l.set(l.longestShort, now)
	case length >= l.usual || now-l.changedAt >= guessHalfLife:
		l.set(max(length, l.usual/2), now)
	}
}

func (l *Guess) set(usual int, now time.Duration) {
	if usual < l.usual/2 { // a reply need not show its value, so the next deferral may prove this wrong
		l.sinceDeferral = 0
	}
	l.usual, l.changedAt, l.overpaid, l.longestShort = usual, now, 0, 0
}
