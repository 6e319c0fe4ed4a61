package engine

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/lab/known"
)

const (
	waitingRent = "TRANSFER rent a b 70"
	freezePayer = "ALTER freeze a STATE FROZEN"
)

// newBankWithWaitingRent has a payment that waits for the money in a hold.
func newBankWithWaitingRent(t *testing.T, v format.Version) *world {
	w := newRecoveredBank(t)
	w.x.Activate(v)
	w.expect("HOLD deposit a b 50 EX 5", "50")
	w.expectCode("UNAVAILABLE", waitingRent)
	return w
}

func (w *world) expectNoWaitlist() {
	w.t.Helper()
	for key := range w.stored {
		if key[0] == NamespaceWaiting {
			w.t.Fatalf("the record %q is stored", key)
		}
	}
	if w.last.WaitlistSlots != 0 || w.last.WaitlistIncomplete {
		w.t.Fatalf("the last entry tells of a waitlist: %+v", w.last.Times)
	}
}

func TestTheWaitlistIsStoredOnlyFromItsFormatOn(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Third)
	w.expectNoWaitlist()
	w.x.Activate(format.Fourth)
	w.commit()
	w.failOver()
	w.expectCode("UNAVAILABLE", freezePayer)
}

// restoreBackup goes on with only what a backup has.
func (w *world) restoreBackup() {
	maps.DeleteFunc(w.stored, func(_ string, e Effect) bool { return e.Value == nil || !Lasting(e.Key, e.Value, w.last.Times) })
	w.last.Times = w.last.Restored()
	w.failOver()
}

func TestNothingOvertakesAWaitingPaymentAfterASecondRestore(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Fourth)
	w.restoreBackup()
	w.expectCode("UNAVAILABLE", freezePayer)
	w.expectCode("", "RELEASE deposit", waitingRent, freezePayer)
	w.expectNoWaitlist()
}

func TestANewLeaderDefersOnlyCommandsWithIDsUntilItHasReadTheWaitlist(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Fourth)
	w.failOver()
	for line, deferred := range map[string]bool{freezePayer: true, "TRANSFER gift a b 40": true, "CAPTURE deposit": true, "INCR n": false, "BALANCE a": false} {
		c := mustParse(t, line)
		c.Chain = 1
		if reply := w.executeAtOnce(c); (reply.Kind == KindDeferred) != deferred {
			t.Errorf("%s gets %s", line, show(reply))
		}
	}
}

func TestAWaitlistThatIsNotYetWholeInTheLogLetsNothingOvertake(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Fourth)
	w.expectCode("", "OPEN c 0")
	for i := range waitlistBytesPerEntry / 1000 {
		w.execute(mustParse(t, fmt.Sprintf("TRANSFER %01000d a b 200", i)))
	}
	w.expectCode("UNAVAILABLE", "TRANSFER last c b 1")
	w.failOver()
	w.expectCode("UNAVAILABLE", "ALTER freeze c STATE FROZEN")
	w.resumeAndSweep()
	w.expectCode("", "ALTER freeze c STATE FROZEN")
	w.expectNoWaitlist()
}

func TestAPaymentThatIsUndoneForLackOfRoomKeepsItsTurn(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Fourth)
	w.expectCode("", "RELEASE deposit")
	w.x.RefuseGrowth("the disk is full")
	w.expectCode("UNAVAILABLE", waitingRent)
	w.x.RefuseGrowth("")
	w.expectCode("UNAVAILABLE", freezePayer)
}

// One of two clusters changes its leader at random, and both get the same commands.
func TestNoFailoverChangesAnAnswerWhileWritesAreSentAgain(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		steady, failing := newBankWithWaitingRent(t, format.Fourth), newBankWithWaitingRent(t, format.Fourth)
		both := func(do func(*world)) { do(steady); do(failing) }
		sent := []string{waitingRent}
		for step := range 80 {
			line := strings.NewReplacer("#", fmt.Sprint(step), "@", fmt.Sprint(random.IntN(step+1)), "%", fmt.Sprint(random.IntN(3)), "$", fmt.Sprint(1+random.IntN(60))).Replace([]string{
				"TRANSFER i# a b $", "TRANSFER i# b a $", "POST i# FORCE LEGS a b 1", "HOLD h% a b $ EX 5", "POST i# HOLD h% KEEP LEGS a b $", "CAPTURE h%; TRANSFER i# b a $",
				"ADJUST i# deposit $", "RELEASE i@", "ALTER i# b STATE FROZEN", "ALTER i# b STATE OPEN",
			}[random.IntN(10)])
			if random.IntN(2) == 0 {
				line = sent[random.IntN(len(sent))]
			}
			if sent = append(sent, line); step == 50 {
				both((*world).resumeAndSweep)
			}
			if random.IntN(3) == 0 {
				failing.failOver()
				failing.x.Activate(format.Fourth)
			}
			var seen [][]string
			both(func(w *world) {
				code := w.send(line)
				w.sweep()
				seen = append(seen, []string{code, show(w.do(mustParse(t, "BALANCE a b")))})
			})
			if !slices.Equal(seen[0], seen[1]) {
				t.Fatalf("seed %d: after %q the answers are %q", seed, sent, seen)
			}
		}
		both(func(w *world) { w.wait(2 * holdReprieve); w.wait(time.Second); w.expectNoWaitlist() })
	}
}

func TestAFailoverJustAfterABurstHoldsBackNoUnrelatedFreeze(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Fourth)
	w.expectCode("", "OPEN c 0")
	for i := range waitlistBytesPerEntry / 1000 {
		w.execute(mustParse(t, fmt.Sprintf("TRANSFER %01000d a b 200", i)))
	}
	w.expectCode("UNAVAILABLE", "TRANSFER last a b 200")
	w.failOver()
	w.expectCode("", "ALTER freeze c STATE FROZEN")
}

// burst runs payments whose records would take more than one entry of a backlog, and leaves the entry open.
func (w *world) burst(legs string) {
	for i := range 2 * waitlistBytesPerEntry / 1000 {
		w.execute(mustParse(w.t, fmt.Sprintf("TRANSFER %01000d %s", i, legs)))
	}
}

func TestAWaitlistFromBeforeTheRaiseLetsNothingOvertakeWhileItIsWritten(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Third)
	w.burst("a b 200")
	w.expectCode("", "OPEN c 0")
	w.expectCode("UNAVAILABLE", "TRANSFER last c b 1")
	w.x.Activate(format.Fourth)
	if entry := w.commit(); len(entry.Append(nil)) > waitlistBytesPerEntry+2000 {
		t.Fatal("one entry has all of the backlog")
	}
	w.failOver()
	w.expectCode("UNAVAILABLE", "ALTER freeze c STATE FROZEN")
}

func TestADiscardedEntryLeavesTheWaitlistAsItWas(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Fourth)
	w.expectCode("", "RELEASE deposit")
	w.execute(mustParse(t, waitingRent))
	if w.burst("a b 200"); w.x.Size() < waitlistBytesPerEntry {
		t.Errorf("the entry is said to have only %d bytes", w.x.Size())
	}
	if w.x.Discard(); w.x.Size() != 0 || len(w.commit().Effects) != 0 {
		t.Error("the next entry has a part of the discarded one")
	}
	w.expectCode("UNAVAILABLE", freezePayer)
	w.expectCode("", waitingRent, freezePayer)
	w.expectNoWaitlist()
}

// One of two clusters also runs commands in entries that it discards, and changes its leader.
func TestNoDiscardedEntryChangesAnAnswerWhileWritesAreSentAgain(t *testing.T) {
	lines := []string{waitingRent, freezePayer, "ALTER thaw a STATE OPEN", "RELEASE rent", "RELEASE deposit", "CAPTURE deposit; TRANSFER back b a 80", "TRANSFER gift a b 40",
		"POST draw HOLD deposit KEEP LEGS a b 200", "RELEASE draw", "POST fee FORCE LEGS a b 1", "HOLD ride a b 60 EX 5", "RELEASE ride", "RELEASE back"}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		steady, discarding := newBankWithWaitingRent(t, format.Fourth), newBankWithWaitingRent(t, format.Fourth)
		for step := range 16 {
			for range random.IntN(4) {
				first, _, _ := strings.Cut(lines[random.IntN(len(lines))], ";")
				discarding.execute(mustParse(t, first))
			}
			discarding.x.Discard()
			line := lines[random.IntN(len(lines))]
			answer := func(w *world) string {
				if step == 10 {
					w.resumeAndSweep()
				}
				code := w.send(line)
				if w == discarding && random.IntN(4) == 0 {
					w.failOver()
					w.x.Activate(format.Fourth)
				}
				w.sweep()
				return code + show(w.do(mustParse(t, "BALANCE a b")))
			}
			if want, got := answer(steady), answer(discarding); got != want {
				t.Fatalf("seed %d, step %d: %s gives %s, want %s", seed, step, line, got, want)
			}
		}
	}
}

func TestWaitingCommandsKeepAnEntryWithinItsBound(t *testing.T) {
	const most = 100_000
	w := newBankWithWaitingRent(t, format.Fourth)
	w.x.Bound(most, "a link is thin")
	w.burst("a b 200")
	if entry := w.commit(); len(entry.Append(nil)) > most {
		t.Fatalf("the entry has %d bytes", len(entry.Append(nil)))
	}
}

// waitingPayroll is a MULTI that lacks money, and whose records take several entries of a backlog.
func waitingPayroll(t *testing.T, payer string) Command {
	var parts []Command
	for i := range 3 * waitlistBytesPerEntry / 1000 {
		parts = append(parts, mustParse(t, fmt.Sprintf("TRANSFER %01000d %s b 1", i, payer)))
	}
	return Transaction(parts, nil)
}

// newBankWithAPayrollPastTheBound has had one entry, which had room for few of the payroll's records.
func newBankWithAPayrollPastTheBound(t *testing.T) *world {
	const most, oneRecord = 100_000, 1100
	w := newBankWithWaitingRent(t, format.Fourth)
	w.expectCode("", "OPEN firm 0", "OPEN c 0")
	w.x.Bound(most, "a link is thin")
	w.execute(waitingPayroll(t, "firm"))
	w.x.Bound(0, "")
	if entry := w.commit(); len(entry.Append(nil)) > most+oneRecord {
		t.Fatalf("the entry has %d bytes", len(entry.Append(nil)))
	}
	return w
}

func TestNoFreezeOvertakesACommandWhoseRecordsPassTheBound(t *testing.T) {
	for entries := range 5 {
		w := newBankWithAPayrollPastTheBound(t)
		for range entries {
			w.expectCode("UNAVAILABLE", "ALTER stop firm STATE FROZEN")
		}
		w.failOver()
		if w.expectCode("UNAVAILABLE", "ALTER stop firm STATE FROZEN"); entries >= 3 {
			w.expectCode("", "ALTER unrelated c STATE FROZEN")
		}
	}
}

func TestDiscardedEntriesDoNotFillTheWaitlist(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Fourth)
	w.expectCode("", "OPEN firm 0", "OPEN c 0")
	payroll := waitingPayroll(t, "firm")
	for range maxWaitlistBytes/len(payroll.Body) + 1 {
		w.execute(payroll)
		w.x.Discard()
	}
	w.expectCode("", "ALTER unrelated c STATE FROZEN")
}

func TestADiscardedEntryLeavesAnIncompleteWaitlistSo(t *testing.T) {
	w := newBankWithAPayrollPastTheBound(t)
	w.expectCode("UNAVAILABLE", "TRANSFER last c b 1")
	w.failOver()
	w.execute(mustParse(t, "RELEASE deposit"))
	w.execute(mustParse(t, waitingRent))
	w.x.Discard()
	w.expectCode("UNAVAILABLE", "ALTER stop c STATE FROZEN")
}

func TestAFailoverJustAfterABurstOnAThinLinkHoldsBackNoUnrelatedFreeze(t *testing.T) {
	w := newBankWithAPayrollPastTheBound(t)
	w.failOver()
	var seen error
	if code := w.send("ALTER unrelated c STATE FROZEN"); code != "" {
		seen = errors.New(code)
	}
	known.Bug(t, "brief-burst-blocks-every-freeze", "UNAVAILABLE", seen)
}

func TestAHoldGetsItsOwnDeadlineBackAfterARetryWasDiscarded(t *testing.T) {
	w := newBankWithFrozenPayee(t, firstDraw)
	w.wait(2 * time.Hour)
	w.execute(mustParse(t, firstDraw))
	w.x.Discard()
	w.expectCode("UNAVAILABLE", firstDraw)
	w.expectCode("", thawPayee, firstDraw)
	w.resumeAndSweep()
	w.expect("BALANCE a", "[[90, 0]]")
}

func TestNoFreezeOvertakesAFundedCommandThatPassesTheBound(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Fourth)
	w.expectCode("", "OPEN firm 100000")
	w.x.Bound(100_000, "a link is thin")
	w.execute(waitingPayroll(t, "firm"))
	w.x.Bound(0, "")
	writes := w.commit().Writes
	w.execute(mustParse(t, "ALTER stop firm STATE FROZEN"))
	var seen error
	if frozen := w.commit().Writes > writes; frozen {
		w.expectCode("", "ALTER thaw firm STATE OPEN", "TRANSFER all firm b 100000") // so the payroll has paid nothing
		seen = errors.New("the freeze has overtaken the payroll")
	}
	known.Bug(t, "freeze-overtakes-a-funded-payroll", "has overtaken", seen)
}

func TestAHoldStaysOpenForAWaitingDrawThatPassesTheBound(t *testing.T) {
	w := newBankWithFrozenPayee(t)
	w.x.Bound(1, "a link is thin")
	w.execute(mustParse(t, firstDraw))
	w.x.Bound(0, "")
	w.commit()
	w.expectCode("", thawPayee)
	w.resumeAndSweep()
	var seen error
	if reply := w.execute(mustParse(t, firstDraw)); reply.Kind == KindError {
		seen = fmt.Errorf("the draw gets %s", reply.Text)
	}
	known.Bug(t, "thin-link-undoes-a-reprieve", "SETTLED", seen)
}

func TestTheWaitlistsBacklogKeepsToTheBound(t *testing.T) {
	const most = 100_000
	w := newBankWithAPayrollPastTheBound(t)
	w.x.Bound(most, "a link is thin")
	var seen error
	if entry := w.commit(); len(entry.Append(nil)) > 2*most {
		seen = errors.New("the next entry is far past the bound")
	}
	known.Bug(t, "waitlist-backlog-costs-a-seat", "past the bound", seen)
}
