package lognode

import (
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lognode/logtime"
	"holdout/internal/lognode/sequencer"
	"holdout/internal/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// askTime runs at every site, so that a new leader knows the time at once.
func (s *Server) askTime() error {
	peers := slices.DeleteFunc(s.layout.Current().Processes(), func(p cluster.Process) bool {
		return p.Role() == cluster.RoleStore || p.Place() == s.site
	})
	if ask := s.clocks.Tick(peers, s.reign.Load() != nil); ask != nil {
		for _, peer := range peers {
			send(s.net, peer, transport.Control, ask)
		}
	}
	return nil
}

// tellTime adds the log's time, if this log leads and is sure of it.
func (s *Server) tellTime(to cluster.Process, ask *wire.AskTime) {
	tell := ask.Answer(wire.Reading(s.stopwatch.Read()), s.layout.Current().Format)
	if r := s.reign.Load(); r != nil && tell.Run != 0 {
		if now := r.now(); now.Sure {
			tell.Log = now.Time
		}
	}
	send(s.net, to, transport.Control, tell)
}

// now is the zero Moment until the reign has read the end of the log.
func (r *reign) now() logtime.Moment {
	if pace := r.pace.Load(); pace != nil {
		return pace.Now(r.server.layout.Current().Format)
	}
	return logtime.Moment{}
}

// waiting holds requests back until the log's time is as late as their arrival, in their order.
type waiting struct {
	requests []waitingRequest
	bytes    int
	numbered int // of the requests
}

type waitingRequest struct {
	input
	round int64 // that was sent after it arrived
}

// mostWaitingBytes is far above what arrives in a round trip.
const mostWaitingBytes = 16 << 20

func (w *waiting) add(in input) {
	w.requests, w.bytes = append(w.requests, waitingRequest{input: in}), w.bytes+in.size+entryOverhead
}

func (w *waiting) full() bool { return w.bytes >= mostWaitingBytes }

// release hands on the requests that a moment covers. It was read after they arrived, and so was the round.
func (w *waiting) release(seq *sequencer.Sequencer, now logtime.Moment, round int64) {
	for ; w.numbered < len(w.requests); w.numbered++ {
		w.requests[w.numbered].round = round
	}
	n := 0
	for ; n < len(w.requests) && now.Covers(w.requests[n].round) && !seq.Full(); n++ {
		in := w.requests[n]
		seq.Receive(in.from, in.message, in.size)
		w.bytes -= in.size + entryOverhead
	}
	w.requests, w.numbered = slices.Delete(w.requests, 0, n), w.numbered-n
}

// timers is the sequencer's clock. It runs by the faster of the own clock and the log's
// stopwatch, so that holds are swept even if the own clock stands still.
type timers struct {
	now voting.Time
	// unconfirmed is how much of that only one of the two has seen pass.
	unconfirmed time.Duration

	own, passed time.Duration // as last read
	moved       voting.Time   // now, when passed last moved
}

func (t *timers) advance(own, passed time.Duration) {
	byOwn, byLog, before := own-t.own, passed-t.passed, t.now
	if t.now += byOwn; byLog > 0 {
		t.now = max(t.now, t.moved+byLog)
		t.moved = t.now
	}
	t.own, t.passed, t.unconfirmed = own, passed, t.unconfirmed+t.now-before-min(byOwn, byLog)
}

// stillness notices a monotonic clock that stands still, by the ticks that pass meanwhile.
//
// A leader with such a clock sends no heartbeats, and notices no site's death. Yet each entry
// that it sends makes a follower drop its candidacy. So it must fall silent, if another site could lead.
type stillness struct {
	since voting.Time
	ticks int
}

const (
	stillWithin = 100 * time.Millisecond
	stillTicks  = int(time.Second / voting.TickEvery)
)

func (s *stillness) tick(now voting.Time) {
	if s.ticks++; now-s.since >= stillWithin {
		s.since, s.ticks = now, 0
	}
}

func (s *stillness) still() bool { return s.ticks >= stillTicks }
