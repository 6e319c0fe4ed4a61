package engine

import (
	"testing"
	"time"

	"holdout/internal/format"
)

func withTwoAccounts(t *testing.T, active format.Version) *world {
	w := newWorld(t)
	w.x.Activate(active)
	w.expect("OPEN alice 100", "1")
	w.expect("OPEN bob 0", "1")
	return w
}

func TestAHoldOutlivesItsDeadlineByTheMarginAndAKeyDoesNot(t *testing.T) {
	w := withTwoAccounts(t, format.Oldest)
	w.x.SetHoldClock(0, 250*time.Millisecond)
	w.expect("HOLD captured alice bob 10 EX 1", "90")
	w.expect("HOLD swept alice bob 20 EX 1", "70")
	w.do(mustParse(t, "SET k v EX 1"))
	w.wait(1249 * time.Millisecond)
	w.sweep()
	w.expect("EXISTS k", "0")
	w.expect("CAPTURE captured", "10")
	w.expect("BALANCE alice", "[[70, 20]]")
	w.wait(2 * time.Millisecond)
	w.sweep()
	w.expect("BALANCE alice", "[[90, 0]]")
}

func TestAHoldIsDelayedOnlyByTheLagThatIsAddedWhileItIsOpen(t *testing.T) {
	w := withTwoAccounts(t, format.Oldest)
	w.expect("HOLD before alice bob 10 EX 60", "90")
	w.wait(55 * time.Second)
	w.x.SetHoldClock(5*time.Second, 0)
	w.commit()
	w.x = NewExecutor(w.fetched, w.last, testRetention, w.x.secret) // the next leader has the lag from the log
	w.expect("HOLD after alice bob 20 EX 9", "70")
	w.wait(9*time.Second + 2*time.Millisecond)
	w.sweep()
	w.expect("BALANCE alice", "[[90, 10]]")
	w.wait(time.Second)
	w.sweep()
	w.expect("BALANCE alice", "[[100, 0]]")
}
