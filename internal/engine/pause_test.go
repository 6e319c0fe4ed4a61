package engine

import (
	"testing"
	"time"

	"holdout/internal/format"
)

func TestNoHoldExpiresInANewEraUntilExpiryIsResumed(t *testing.T) {
	w := newBank(t, format.Third)
	lead := func(era uint64) {
		w.failOver()
		w.x.EnterEra(era)
		w.x.Activate(format.Third)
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

func TestAnUpgradeLongAfterARecoveryPausesNothing(t *testing.T) {
	w := newBank(t, format.Second)
	for _, active := range []format.Version{format.Second, format.Third, format.Third} {
		w.failOver()
		w.x.EnterEra(1)
		w.x.Activate(active)
		if e := w.commit(); e.ExpiryPaused || active < format.Third && e.Era != 0 {
			t.Fatalf("an entry of format %d has %+v", active, e.Times)
		}
	}
}
