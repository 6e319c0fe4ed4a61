package lognode

import (
	"maps"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lognode/logtime"
	"holdout/internal/lognode/sequencer"
	"holdout/internal/net/transport"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/wire"
)

// askTime runs at every site, so that a new leader knows the time at once.
func (s *Server) askTime() error {
	peers := logtime.PeersOf(s.layout.Current(), s.site)
	r := s.leadership.Load()
	sent, due := s.clocks.Tick(peers, r != nil)
	if !due {
		return nil
	}
	var ties map[cluster.Process]wire.AskTime
	if r != nil {
		ties = r.pace.Load().Ties()
	}
	for _, peer := range slices.Sorted(maps.Keys(peers)) {
		ask := ties[peer]
		ask.Sent = sent
		send(s.net, peer, transport.Control, &ask)
	}
	own := ties[logtime.Own]
	s.stopwatch.Tie(own.Run, own.Offset, int64(own.Tied))
	return nil
}

func (s *Server) tellTime(to cluster.Process, ask *wire.AskTime) {
	s.stopwatch.Tie(ask.Run, ask.Offset, int64(ask.Tied))
	send(s.net, to, transport.Control, ask.Answer(wire.Reading(s.stopwatch.Read())))
}

// onTime wakes a leader that waits for the clocks.
func (s *Server) onTime(from cluster.Process, m *wire.TellTime) {
	s.clocks.Observe(from, m)
	if r := s.leadership.Load(); r != nil {
		select {
		case r.clockAnswered <- struct{}{}:
		default:
		}
	}
}

// probeClocks does so if the sequencer wants it. It gives the channel that tells of answers, or nil if nothing waits for them.
func (r *leadership) probeClocks(seq *sequencer.Sequencer) <-chan struct{} {
	if seq.TakeProbe() {
		sent, peers := r.server.clocks.Probe()
		for _, peer := range peers {
			send(r.server.net, peer, transport.Control, &wire.AskTime{Sent: sent})
		}
	}
	if !seq.AwaitsClocks() {
		return nil
	}
	return r.clockAnswered
}

// now is the zero Moment until the leader has read the end of the log.
func (r *leadership) now() logtime.Moment {
	if pace := r.pace.Load(); pace != nil {
		return pace.Now()
	}
	return logtime.Moment{}
}

// waiting holds requests back until the log's time is as late as their arrival, in their order.
type waiting struct {
	requests []waitingRequest
	bytes    int
	numbered int // of the requests, whose arrival is noted
}

type waitingRequest struct {
	input
	arrival logtime.Arrival
}

// mostWaitingBytes is far above what arrives in a round trip.
const mostWaitingBytes = 16 << 20

func (w *waiting) add(in input) {
	w.requests, w.bytes = append(w.requests, waitingRequest{input: in}), w.bytes+in.size+protocol.EntryOverhead
}

func (w *waiting) full() bool { return w.bytes >= mostWaitingBytes }

// release hands on the requests that a moment covers. It was read after they arrived.
func (w *waiting) release(seq *sequencer.Sequencer, clocks *logtime.Clocks, now logtime.Moment) {
	for ; w.numbered < len(w.requests); w.numbered++ {
		in := &w.requests[w.numbered]
		if batch, ok := in.message.(*sequencer.Listed); ok {
			in.arrival = clocks.Arrive(in.from, batch.Made, now)
			batch.Arrival = in.arrival
		} else {
			in.arrival = clocks.Arrive(in.from, 0, now)
		}
	}
	n := 0
	for ; n < len(w.requests) && now.Covers(w.requests[n].arrival) && !seq.Full(); n++ {
		in := w.requests[n]
		seq.Receive(in.from, in.message, in.size)
		w.bytes -= in.size + protocol.EntryOverhead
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
// A leader with such a clock sends no heartbeats, and notices no site's death. Yet each entry that it
// sends makes a follower drop its candidacy. So it falls silent when one stands. It does not stay so,
// since that candidate may never win: the other clocks may have stopped too.
type stillness struct {
	since   voting.Time
	ticks   int
	yielded int // the tick at which it last fell silent, or zero
}

const (
	// A clock is still once it has not moved by stillWithin in stillTicks.
	stillWithin   = 100 * time.Millisecond
	stillTicks    = int(time.Second / voting.TickEvery)
	yieldTicks    = 7 * stillTicks
	betweenYields = 60 * stillTicks
)

func (s *stillness) tick(now voting.Time) {
	if s.ticks++; now-s.since >= stillWithin {
		*s = stillness{since: now}
	}
}

func (s *stillness) still() bool { return s.ticks >= stillTicks }

func (s *stillness) noteCandidate() {
	if s.still() && (s.yielded == 0 || s.ticks-s.yielded >= betweenYields) {
		s.yielded = s.ticks
	}
}

func (s *stillness) yields() bool { return s.yielded != 0 && s.ticks-s.yielded < yieldTicks }
