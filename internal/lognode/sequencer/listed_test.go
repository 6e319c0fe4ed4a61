package sequencer

import (
	"slices"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/reach"
	"holdout/internal/wire"
)

// warmStream has a leader with all records in memory, and an overlay that keeps only what it must.
func warmStream(t *testing.T) *stream {
	s := newRig(t, noCache).register()
	s.do("OPEN a 100", "OPEN b 0", "HOLD h a b 10")
	s.resident = func([]byte) bool { return true }
	s.catchUp()
	return s
}

// catchUp brings the log's memory to the end of the log, so that the overlay may forget everything.
func (r *rig) catchUp() {
	r.settle()
	r.residentAt = r.released
	r.pass(2 * TickEvery)
}

func (r *rig) wantNoFetch() {
	r.t.Helper()
	if slices.ContainsFunc(r.questions, func(q answer) bool { _, fetch := q.message.(*wire.Fetch); return fetch }) {
		r.t.Fatal("a store was asked")
	}
}

func TestAWarmLeaderAsksNoStore(t *testing.T) {
	s := warmStream(t)
	b := s.batch("CAPTURE h", "TRANSFER t a b 5")
	if listed := s.list(b); len(listed.lacking) > 0 || len(engine.Missing(b.Commands, listed.records)) > 0 {
		t.Fatal("a lookup was left to the sequencer's goroutine")
	}
	s.send(b)
	s.wantNoFetch()
	s.release()
	s.want(s.replyTo(b), 85)
}

// The id was new when the batch was looked up. If that counted, it would pay a second time.
func TestWhatWasLookedUpIsCorrectedByTheOverlay(t *testing.T) {
	for name, meanwhile := range map[string]func(*stream){
		"the overlay has the first payment":           func(*stream) {},
		"the overlay has forgotten the first payment": func(s *stream) { s.catchUp() },
		"the leader has changed":                      func(s *stream) { s.catchUp(); s.elect(s.last()) },
	} {
		t.Run(name, func(t *testing.T) {
			s := warmStream(t)
			other := s.register()
			s.catchUp()
			b := s.batch("TRANSFER t a b 5", "BALANCE b")
			early := s.list(b)
			other.do("TRANSFER t a b 5", "TRANSFER u a b 1")
			meanwhile(s)
			s.seq.Receive(gateway, early, 0)
			s.step()
			s.settle()
			s.want(s.answersTo(b)[0].Replies[0], 85)
			s.want(s.replyTo(b).Items[0].Items[0], 6)
		})
	}
}

func TestABatchThatWaitsForRoomKeepsWhatWasLookedUp(t *testing.T) {
	s := warmStream(t)
	s.seq.limits.AheadKeys, s.congested = 0, true
	b := s.send(s.batch("TRANSFER t a b 5"))
	s.swap(1, "an entry with an effect")
	s.catchUp()
	s.resident, s.congested = nil, false
	s.step()
	s.wantNoFetch()
	s.release()
	s.want(s.replyTo(b), 85)
}

func TestNothingRunsOnWhatWasLookedUpDuringADispute(t *testing.T) {
	s := warmStream(t)
	b := s.batch("TRANSFER t a b 5")
	listed := List(b, s.seq.secret)
	listed.LookUp(s.rig, s.seq.term, cluster.AllPartitions())
	s.seq.Receive(gateway, listed, 0)
	s.step()
	if s.settle(); !slices.Equal(s.replyTo(b).Text, reach.ReplyDisputed.Text) {
		t.Fatalf("the reply is %+v", s.replyTo(b))
	}
}

func TestWritesWaitForSlowTablesButNotForStoppedOnes(t *testing.T) {
	for name, relieve := range map[string]func(*stream){
		"the tables catch up": func(s *stream) { s.residentAt = s.released },
		"they are emptied":    func(s *stream) { s.resident, s.residentAt = nil, 0 },
		"they have stopped":   func(s *stream) { s.now += residentTimeout },
	} {
		t.Run(name, func(t *testing.T) {
			s := warmStream(t)
			s.seq.limits.ResidentLagBytes, s.residentAt = 0, s.released
			s.send(s.batch("TRANSFER t a b 5"))
			s.want(s.do("TRANSFER u a b 5"), 80) // the tables cannot have what is not yet released

			b := s.send(s.batch("TRANSFER v a b 5"))
			s.settle()
			if s.wantUnanswered(b, "while the tables were behind"); s.seq.WakeAt() != s.now+residentPoll {
				t.Fatalf("at %v, the sequencer wants to be woken at %v", s.now, s.seq.WakeAt())
			}
			relieve(s)
			s.settle()
			s.want(s.replyTo(b), 75)
		})
	}
}
