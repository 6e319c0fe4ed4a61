package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/keyhash"
	"holdout/internal/lab/known"
)

// newRecoveredBank is newBank after a forced recovery.
func newRecoveredBank(t *testing.T) *world {
	w := newBank(t, format.Third)
	w.failOver()
	w.x.EnterEra(1)
	w.x.Activate(format.Third)
	w.commit()
	return w
}

// send runs a command, or a MULTI of those that semicolons divide, and gives the code of its first error.
func (w *world) send(line string) (code string) {
	var parts []Command
	for part := range strings.SplitSeq(line, ";") {
		parts = append(parts, mustParse(w.t, part))
	}
	c := parts[0]
	if len(parts) > 1 {
		c = Transaction(parts, nil)
	}
	reply := w.do(c)
	for _, r := range append(reply.Items, reply) {
		if r.Kind == KindError {
			return strings.Fields(string(r.Text))[0]
		}
	}
	return ""
}

func (w *world) expectCode(code string, lines ...string) {
	w.t.Helper()
	for _, line := range lines {
		if got := w.send(line); got != code {
			w.t.Fatalf("%s: got the error %q, want %q", line, got, code)
		}
	}
}

// Each story follows a hold of all that a has, which had expired, and which gets a new lifetime when it is sent again.
func TestWhatFollowedAnExpiryCanBeSentAgain(t *testing.T) {
	for name, story := range map[string]struct {
		lost     []string
		balances string
	}{
		"a payment":       {[]string{"TRANSFER rent a b 80"}, "[[20, 0], [80, 0]]"},
		"a refund":        {[]string{"TRANSFER buy a b 80", "POST back REFUND buy LEGS b a 30"}, "[[50, 0], [50, 0]]"},
		"a capture":       {[]string{"HOLD ride a b 50", "CAPTURE ride"}, "[[50, 0], [50, 0]]"},
		"a draw":          {[]string{"HOLD ride a b 50", "ADJUST more ride 60", "POST fare HOLD ride KEEP LEGS a b 45", "RELEASE ride"}, "[[55, 0], [45, 0]]"},
		"a frozen payer":  {[]string{"TRANSFER rent a b 70", "ALTER freeze a STATE FROZEN"}, "[[30, 0], [70, 0]]"},
		"a frozen payee":  {[]string{"TRANSFER rent a b 70", "ALTER freeze b STATE FROZEN"}, "[[30, 0], [70, 0]]"},
		"two floors":      {[]string{"TRANSFER rent a b 70", "ALTER raise a FLOOR 50", "ALTER lower a FLOOR 0", "TRANSFER rest a b 30"}, "[[0, 0], [100, 0]]"},
		"all":             {[]string{"POST sweep LEGS a b ALL"}, "[[0, 0], [100, 0]]"},
		"all of a payee":  {[]string{"TRANSFER rent a b 70", "POST sweep LEGS b a ALL"}, "[[100, 0], [0, 0]]"},
		"one transaction": {[]string{"ALTER raise a FLOOR 10; TRANSFER rent a b 70; ALTER freeze a STATE FROZEN"}, "[[30, 0], [70, 0]]"},
	} {
		for how, endHold := range map[string]func(*world){
			"a release": func(w *world) { w.expect("RELEASE deposit", "100") },
			"resuming":  func(w *world) { w.x.ResumeExpiry(); w.wait(time.Minute); w.sweep() },
		} {
			t.Run(name+" after "+how, func(t *testing.T) {
				w := newRecoveredBank(t)
				w.expect("HOLD deposit a b 100 EX 5", "0")
				w.expectCode("UNAVAILABLE", story.lost...)
				w.expectCode("UNAVAILABLE", story.lost...)
				endHold(w)
				w.expectCode("", story.lost...)
				w.expect("BALANCE a b", story.balances)
			})
		}
	}
}

func TestAWriteThatIsSentAgainWaitsForThatOfAnotherClient(t *testing.T) {
	for later, earlier := range map[string]string{
		"TRANSFER buy b a 80":              "TRANSFER topup a b 100",
		"TRANSFER loan b a 80":             "ALTER credit b FLOOR -80",
		"TRANSFER gift a new 1":            "OPEN new 0",
		"POST back REFUND buy LEGS b a 30": "TRANSFER buy a b 80",
		"CAPTURE ride":                     "HOLD ride a b 50",
		"ALTER close a STATE CLOSED":       "TRANSFER rest a b 100",
	} {
		w, counted := newRecoveredBank(t), "INCR count;"+later
		w.expectCode("UNAVAILABLE", counted)
		w.expectCode("", earlier, counted)
		w.expect("GET count", `"1"`)
	}
}

func TestAPostponedPaymentDelaysOnlyTheFreezeOfItsOwnAccounts(t *testing.T) {
	w := newRecoveredBank(t)
	w.expectCode("UNAVAILABLE", "TRANSFER dear a b 101", "ALTER freeze a STATE FROZEN")
	w.expectCode("", "TRANSFER cheap a b 1", "OPEN other 0", "ALTER freeze-other other STATE FROZEN")
	w.expectCode("", "RELEASE dear", "ALTER freeze a STATE FROZEN")

	w.x.waitlist.bytes = maxWaitlistBytes + 1
	w.expectCode("UNAVAILABLE", "TRANSFER late b a 1", "ALTER freeze-b b STATE FROZEN")
	w.x.ResumeExpiry()
	w.expectCode("BLOCKED", "TRANSFER late b a 1")
	w.expectCode("", "ALTER freeze-b b STATE FROZEN")
}

// The client goes on past UNAVAILABLE. The first time, the deposit had expired, and all the commands succeeded.
func TestNoLaterDebitTakesTheMoneyOfAPaymentThatWaitsToBeSentAgain(t *testing.T) {
	const rent, refund = "TRANSFER rent a b 70", "POST back REFUND rent LEGS b a 70"
	for _, lost := range [][]string{
		{rent, "POST fee FORCE LEGS a b 40"},
		{"HOLD rent a b 70", "POST fee FORCE LEGS a b 40"},
		{rent, refund, "TRANSFER gift a b 40"},
		{"HOLD rent a b 70", "RELEASE rent", "TRANSFER gift a b 40"},
		{rent, refund, "HOLD gift a b 40", "CAPTURE gift"},
	} {
		w := newRecoveredBank(t)
		w.expect("HOLD deposit a b 50 EX 5", "50")
		w.expectCode("UNAVAILABLE", lost...)
		w.expectCode("", "RELEASE deposit")
		w.expectCode("", lost...)
	}
}

func TestAWaitingPaymentHoldsBackNoDebitThatLeavesItsMoney(t *testing.T) {
	w := newRecoveredBank(t)
	w.expect("HOLD deposit a b 50 EX 5", "50")
	w.expectCode("UNAVAILABLE", "HOLD declined a b 101", "TRANSFER rent a b 70")
	w.expectCode("", "TRANSFER small a b 30", "POST chargeback FORCE LEGS b a 1")
	w.expectCode("UNAVAILABLE", "TRANSFER more a b 2")
	w.expectCode("", "RELEASE rent", "TRANSFER more a b 2")
}

// The client goes on past UNAVAILABLE, and the leader that postponed its payment is gone.
func TestNothingOvertakesAPaymentThatWaitsToBeSentAgain(t *testing.T) {
	for _, later := range []string{freezePayer, "TRANSFER gift a b 40", "POST fee FORCE LEGS a b 40"} {
		w := newBankWithWaitingRent(t, format.Fourth)
		w.failOver()
		w.expectCode("UNAVAILABLE", later)
		w.expectCode("", "RELEASE deposit")
		w.x.ResumeExpiry()
		w.expectCode("", waitingRent)
	}
}

func TestNothingOvertakesAWaitingPaymentBeforeTheUpgradeIsFinished(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Third)
	w.failOver()
	w.send(freezePayer)
	w.expectCode("", "RELEASE deposit")
	w.x.ResumeExpiry()
	var seen error
	if code := w.send(waitingRent); code != "" {
		seen = fmt.Errorf("the earlier payment ends as %s", code)
	}
	known.Bug(t, "resent-payment-is-overtaken", "ends as BLOCKED", seen)
}

// The first time, the order was another client's top-up, the rent, a cashback for the rent, and the gift.
// The client goes on past UNAVAILABLE, before the top-up has been sent again.
func TestNoDebitOvertakesAPaymentThatWaitsForAnotherClient(t *testing.T) {
	const rent = "TRANSFER rent a b 120"
	w := newRecoveredBank(t)
	w.x.Activate(format.Fourth)
	w.expectCode("UNAVAILABLE", rent, "POST back REFUND rent LEGS b a 40")
	w.send("TRANSFER gift a b 40")
	w.expectCode("", "OPEN bank 20", "TRANSFER topup bank a 20")
	w.x.ResumeExpiry()
	var seen error
	if code := w.send(rent); code != "" {
		seen = fmt.Errorf("the earlier payment ends as %s", code)
	}
	known.Bug(t, "resent-payment-is-overtaken", "ends as NOFUNDS", seen)
}

// The state and the first three commands are those of the test above, but here the gift came first, from another client.
func TestADebitThatAWaitingPaymentNeedsIsNotHeldBack(t *testing.T) {
	const rent, refund = "TRANSFER rent a b 120", "POST back REFUND rent LEGS b a 40"
	w := newRecoveredBank(t)
	w.x.Activate(format.Fourth)
	w.expectCode("UNAVAILABLE", rent, refund)
	w.expectCode("", "TRANSFER gift a b 40", "OPEN bank 20", "POST thanks LEGS b a 40 bank a 20", rent, refund)
}

// A leader runs a lone payment on a path of its own, which world does not take.
func TestNothingWaitsBehindAPlainPaymentThatHasSinceBeenMade(t *testing.T) {
	l := newLaggingLeader(keyhash.Secret{1, 2})
	l.x.Advance(testEpoch)
	l.x.Activate(format.Third)
	l.x.EnterEra(1)
	b := Batch{Stream: l.x.Register(), Number: 1}
	for _, line := range []string{"OPEN a 100", "TRANSFER rent a b 70", "OPEN b 0", "TRANSFER rent a b 70", "ALTER freeze a STATE FROZEN"} {
		b.Commands = append(b.Commands, mustParse(t, line))
	}
	if replies := l.run(b); plain(replies[1]) != "-UNAVAILABLE" || plain(replies[3]) != "30" || replies[4].Kind == KindError {
		t.Errorf("the replies are %s", show(Array(replies...)))
	}
}

// withFallback runs a script's second line only if its first is refused, and then its third.
type withFallback struct{}

func (withFallback) Run(r *ScriptRun) (Reply, bool) {
	lines := strings.Split(string(r.Source), ";")
	if first, _ := r.Call(words(lines[0])); first.Kind == KindError {
		r.Call(words(lines[1]))
	}
	last, _ := r.Call(words(lines[2]))
	return last, last.Kind == KindError
}

func TestAScriptWithAFallbackLosesNothingWhenSentAgain(t *testing.T) {
	script, _ := Script([]byte(tipFromBonus+"; TRANSFER own-tip a b 2; CAPTURE order"), words("tip own-tip order bonus a b"), nil, false)
	for name, story := range map[string]struct {
		meanwhile func(*world)
		balances  string
	}{
		"the missing write comes":    {func(w *world) { w.expectCode("", "TRANSFER topup a bonus 5") }, "[[45, 0], [52, 0], [3, 0]]"},
		"the refused id is released": {func(w *world) { w.expectCode("", "RELEASE tip") }, "[[48, 0], [52, 0], [0, 0]]"},
		"a new leader resumes expiry": {func(w *world) {
			w.failOver()
			w.x.ResumeExpiry()
			w.waitUnwritable(holdReprieve)
			w.sweep()
		}, "[[48, 0], [52, 0], [0, 0]]"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newBankBeforeCheckout(t)
			send := func() Reply { w.x.Interpret(withFallback{}); return w.do(script) }
			if got := string(send().Text); !strings.HasPrefix(got, "UNAVAILABLE") || !strings.HasSuffix(got, `(id "tip")`) {
				t.Errorf("at first the script gets %s", got)
			}
			story.meanwhile(w)
			if got := show(send()); got != "50" {
				t.Fatalf("then the script gets %s", got)
			}
			w.expect("BALANCE a b bonus", story.balances)
			w.expectCode("", "ALTER freeze a STATE FROZEN")
		})
	}
}

func TestOnlyTheHoldsOfAPostponedCommandOutlastThePauseAndNotForEver(t *testing.T) {
	w := newBankBeforeCheckout(t)
	w.expectCode("", "HOLD other a b 1 EX 5", "HOLD ride a b 2 EX 5", "HOLD lasting a b 4")
	w.expectCode("UNAVAILABLE", checkout+"; CAPTURE lasting", "POST fare HOLD ride LEGS a b 46")
	w.x.ResumeExpiry()
	w.wait(time.Minute)
	w.sweep()
	w.expect("BALANCE a", "[[44, 56]]")
	w.wait(2 * holdReprieve)
	w.sweep()
	w.expect("BALANCE a", "[[96, 4]]")
}

// checkout was acknowledged with its tip refused, since the bonus account was empty.
const (
	tipFromBonus = "TRANSFER tip bonus b 2"
	checkout     = tipFromBonus + "; CAPTURE order; INCR orders"
)

// newBankBeforeCheckout has lost the checkout, and the hold that it captured is overdue.
func newBankBeforeCheckout(t *testing.T) *world {
	w := newRecoveredBank(t)
	w.expectCode("", "OPEN bonus 0", "HOLD order a b 50 EX 5")
	w.wait(time.Minute)
	return w
}

func TestAWriteWithARefusedPartCanBeSentAgainUnchanged(t *testing.T) {
	w := newBankBeforeCheckout(t)
	var seen error
	if code := w.send(checkout); code != "NOFUNDS" {
		seen = fmt.Errorf("the checkout gets %s", code)
	}
	known.Bug(t, "script-with-a-fallback-cannot-be-sent-again", "gets UNAVAILABLE", seen)
}

// The state and the command are those of the test above, but here the tip had succeeded, after another client's top-up.
func TestAPartThatHadSucceededIsNotRefusedWhenSentAgain(t *testing.T) {
	w := newBankBeforeCheckout(t)
	w.expectCode("UNAVAILABLE", checkout)
	w.expectCode("", "TRANSFER topup a bonus 2", checkout)
	w.expect("BALANCE b", "[[52, 0]]")
	w.expect("GET orders", `"1"`)
}

func TestTheRunbookRestoresAWriteWithARefusedPart(t *testing.T) {
	resume := func(w *world) { w.x.ResumeExpiry(); w.wait(time.Minute); w.sweep() }
	for way, follow := range map[string]func(*world){
		"the parts that succeeded": func(w *world) {
			w.expectCode("", "RELEASE tip", "CAPTURE order; INCR orders")
			resume(w)
		},
		"unchanged, after the pause": func(w *world) {
			w.expectCode("", "ADJUST keep order 50 EX 3600")
			resume(w)
			w.expectCode("NOFUNDS", checkout)
		},
	} {
		t.Run(way, func(t *testing.T) {
			w := newBankBeforeCheckout(t)
			w.expectCode("UNAVAILABLE", checkout)
			follow(w)
			w.expectCode("", "TRANSFER topup a bonus 2")
			w.send(tipFromBonus) // a late retry, which must move nothing
			w.expect("BALANCE a b bonus", "[[48, 0], [50, 0], [2, 0]]")
			w.expect("GET orders", `"1"`)
		})
	}
}

// The shop sends its CAPTURE before the wallet has sent the HOLD, which has the same id.
func TestAnEarlyCaptureDoesNotCostItsHoldItsTurn(t *testing.T) {
	const hold, freeze = "HOLD ride a b 150", "ALTER freeze a STATE NODEBIT"
	w := newRecoveredBank(t)
	w.expectCode("UNAVAILABLE", "CAPTURE ride", hold, freeze)
	w.expectCode("", "OPEN bank 50", "TRANSFER topup bank a 50", hold, freeze, "CAPTURE ride")
}

func TestWhatTheRunbookLeavesOutHoldsBackNoFreeze(t *testing.T) {
	const freeze = "ALTER freeze a STATE FROZEN"
	for lost, giveUp := range map[string][]string{
		"TRANSFER dear a b 101":             {"RELEASE dear"},
		"POST dear REFUND gone LEGS a b 1":  {"RELEASE dear"},
		"POST dear HOLD gone LEGS a b 1":    {"RELEASE dear"},
		"ALTER dear a STATE CLOSED":         {"RELEASE dear"},
		"HOLD dear a b 101":                 {"OPEN void 0", "ALTER dear void STATE CLOSED"},
		"HOLD dear a b 101; INCR attempted": {"OPEN void 0", "ALTER earlier void STATE CLOSED", "ALTER dear void STATE CLOSED"},
	} {
		w := newRecoveredBank(t)
		w.expectCode("UNAVAILABLE", lost, freeze)
		w.expectCode("", append(giveUp, freeze)...)
		w.expectCode("IDCONFLICT", lost)
		w.expect("BALANCE a", "[[100, 0]]")
	}
}
