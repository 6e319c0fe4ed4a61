package engine

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/format"
)

func TestNoHoldExpiresInANewEraUntilExpiryIsResumed(t *testing.T) {
	w := newBank(t, format.Oldest)
	lead := func(era uint64) {
		w.failOver()
		w.x.EnterEra(era)
		w.wait(time.Minute)
		w.sweep()
	}
	w.expect("HOLD captured a b 10 EX 1", "90")
	w.expect("HOLD abandoned a b 20 EX 1", "70")
	w.do(mustParse(t, "SET lock v EX 1"))
	lead(1)
	lead(1)
	w.expect("EXISTS lock", "0")
	w.expect("CAPTURE captured", "10")
	w.expect("BALANCE a", "[[70, 20]]")

	w.x.ResumeExpiry()
	w.commit()
	lead(1)
	w.expect("BALANCE a", "[[90, 0]]")
	if lead(2); !w.last.ExpiryPaused {
		t.Error("a second recovery did not pause expiry")
	}
}

func TestAnUpgradeLongAfterARecoveryForksAndPausesNothing(t *testing.T) {
	w := newBank(t, format.Oldest).beforeTheLedger()
	for range 2 {
		w.failOver()
		w.x.EnterEra(1)
		if e := w.commit(); e.ExpiryPaused || e.Era != 1 || e.FirstFork != 1 || e.LastFork != 1 {
			t.Fatalf("an entry has %+v", e.Times)
		}
	}
}

func TestAReplayDuringThePauseSpendsNoIDAndCanCaptureByScript(t *testing.T) {
	w := newBank(t, format.Oldest)
	w.expect("OPEN shop 0", "1")
	w.expect("HOLD abandoned a shop 60 EX 1", "40")
	w.expect("HOLD captured a shop 40 EX 1", "0")
	w.failOver()
	w.x.EnterEra(1)
	w.wait(time.Minute)
	w.x.SetHoldsOverdue(true)

	payments := []string{"TRANSFER first a b 60", "TRANSFER second b shop 60"}
	for _, payment := range payments {
		if reply := w.do(mustParse(t, payment)); !strings.HasPrefix(string(reply.Text), "UNAVAILABLE") {
			t.Errorf("%s got %s", payment, show(reply))
		}
	}
	capture, err := Script([]byte("CAPTURE captured\nBALANCE a"), words("captured a"), nil, false)
	if reply := w.do(capture); err != nil || reply.Kind == KindError {
		t.Errorf("the script got %s, %v", show(reply), err)
	}

	w.x.ResumeExpiry()
	w.sweep()
	w.x.SetHoldsOverdue(false)
	for _, payment := range payments {
		w.expect(payment, "0")
	}
	w.expect("BALANCE shop", "[[100, 0]]")
}
