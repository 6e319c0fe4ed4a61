package sequencer

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/known"
)

func TestANewLeaderKnowsWhatWaitsToBeSentAgain(t *testing.T) {
	r := newRig(t, noCache)
	r.active = format.Fourth
	s := r.register()
	s.do("OPEN a 100", "OPEN b 0", "HOLD deposit a b 50 EX 1")
	s.log[len(s.log)-1].ExpiryPaused = true // as after a restore
	s.elect(s.last())
	untouched := func(a answer) []answer { return []answer{a} }
	postponed := func(line, reason string) {
		t.Helper()
		if text := string(s.insist(line, time.Second, untouched).Text); !strings.HasPrefix(text, "UNAVAILABLE") || !strings.Contains(text, reason) {
			t.Fatalf("%s gets %q", line, text)
		}
	}
	postponed("TRANSFER rent a b 70", "lacks the amount")
	postponed("POST draw HOLD deposit LEGS a b 200", "lacks the amount")

	s.elect(s.last())
	postponed("TRANSFER gift a b 40", `must not overtake the command with the id "rent"`)
	s.insist("RELEASE draw", time.Second, untouched)

	s.elect(s.last())
	s.seq.executor.ResumeExpiry()
	s.pass(2 * time.Second)
	s.want(s.insist("TRANSFER rent a b 70", time.Second, untouched), 30)
}

// newLeaderWithWaitlist has just been elected while expiry is paused, and so many commands have waited at once.
func newLeaderWithWaitlist(t *testing.T, slots uint64) *stream {
	r := newRig(t, noCache)
	r.active = format.Fourth
	s := r.register()
	s.do("OPEN a 100", "OPEN b 0")
	last := &s.log[len(s.log)-1]
	last.ExpiryPaused, last.WaitlistSlots = true, slots
	s.elect(s.last())
	return s
}

func TestTheLongestWaitlistIsReadFromDistantStoresWithinThreeSeconds(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	s := newLeaderWithWaitlist(t, 1<<19)
	for elected := s.now; len(s.seq.executor.OwnNominees(1)) > 0; s.now += roundTrip - TickEvery {
		if s.now-elected > 3*time.Second {
			t.Fatal("payments still wait")
		}
		s.tick()
		s.release()
		s.apply()
		s.deliver(s.takeAnswers()...)
	}
	s.want(s.do("TRANSFER new a b 1"), 99)
}

func TestAPaymentWaitsForNoStoreThatHasOnlyAPartOfTheWaitlist(t *testing.T) {
	pay := func(slots uint64) error {
		s := newLeaderWithWaitlist(t, slots)
		s.resident = func(key []byte) bool { return key[0] != engine.NamespaceWaiting }
		for range 100 {
			s.residentAt = s.applied
			b := s.send(s.batch("TRANSFER new a b 1"))
			s.now += 100 * time.Millisecond
			s.tick()
			s.deliver(slices.DeleteFunc(s.takeAnswers(), func(a answer) bool { return strings.HasSuffix(string(a.to), "store-1") })...)
			s.release()
			s.apply()
			if s.replyTo(b).Kind == engine.KindInteger {
				return nil
			}
		}
		return errors.New("the payment still waits after 10 s")
	}
	if err := pay(0); err != nil {
		t.Fatal("without a waitlist,", err)
	}
	known.Bug(t, "waitlist-needs-every-store", "still waits", pay(100))
}
