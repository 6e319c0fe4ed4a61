package engine

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/lab/known"
)

const (
	firstDraw  = "POST first HOLD order KEEP LEGS a b 10"
	secondDraw = "POST second HOLD order KEEP LEGS a b 10"
	thawPayee  = "ALTER thaw b STATE OPEN"
)

// newBankWithFrozenPayee has an overdue hold, for which the commands wait.
func newBankWithFrozenPayee(t *testing.T, waiting ...string) *world {
	w := newBankBeforeCheckout(t)
	w.expectCode("", "ALTER freeze b STATE FROZEN")
	w.expectCode("UNAVAILABLE", waiting...)
	return w
}

func (w *world) resumeAndSweep() {
	w.x.ResumeExpiry()
	w.wait(time.Minute)
	w.sweep()
}

func TestAReprieveEndsWithItsLastCommand(t *testing.T) {
	t.Run("during the pause", func(t *testing.T) {
		w := newBankWithFrozenPayee(t, firstDraw)
		w.wait(2 * time.Hour)
		w.expectCode("UNAVAILABLE", firstDraw)
		w.expectCode("", thawPayee, firstDraw)
		w.expectCode("UNAVAILABLE", firstDraw+";"+tipFromBonus)
		w.resumeAndSweep()
		w.expect("BALANCE a", "[[90, 0]]")
	})
	t.Run("two draws after the pause", func(t *testing.T) {
		w := newBankWithFrozenPayee(t, firstDraw, secondDraw)
		w.resumeAndSweep()
		w.expectCode("", thawPayee, firstDraw, firstDraw)
		w.resumeAndSweep()
		w.expectCode("", secondDraw)
		w.resumeAndSweep()
		w.expect("BALANCE a", "[[80, 0]]")
	})
	t.Run("a capture that is refused in the end", func(t *testing.T) {
		w := newBankWithFrozenPayee(t, "CAPTURE order")
		w.resumeAndSweep()
		w.expectCode("BLOCKED", "CAPTURE order")
		w.resumeAndSweep()
		w.expect("BALANCE a", "[[100, 0]]")
	})
	t.Run("a new deadline stands", func(t *testing.T) {
		w := newBankWithFrozenPayee(t, firstDraw)
		w.expectCode("", thawPayee, "ADJUST longer order 50 EX 3600", firstDraw)
		w.resumeAndSweep()
		w.expect("BALANCE a", "[[50, 40]]")
	})
}

func TestNoReprieveOutlivesItsCommand(t *testing.T) {
	for name, end := range map[string]func(*world){
		"another leader runs it":     func(w *world) { w.failOver(); w.expectCode("", thawPayee, firstDraw) },
		"a restored cluster runs it": func(w *world) { w.restoreBackup(); w.expectCode("", thawPayee, firstDraw) },
		"its id is released":         func(w *world) { w.expectCode("", "RELEASE first", thawPayee) },
		"its leader falls just then": func(w *world) { w.expectCode("", thawPayee, firstDraw); w.failOver() },
		"it runs before a new leader has read the waitlist": func(w *world) {
			w.resumeAndSweep()
			w.expectCode("", thawPayee)
			w.failOver()
			w.executeAtOnce(mustParse(w.t, firstDraw))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newBankWithFrozenPayee(t)
			w.x.Activate(format.Fourth)
			w.expectCode("UNAVAILABLE", firstDraw)
			end(w)
			w.resumeAndSweep()
			w.expectCode("", "TRANSFER later a b 90")
		})
	}
}

func TestNoReprieveOutlivesItsCommandBeforeTheUpgradeIsFinished(t *testing.T) {
	const later = "TRANSFER later a b 90"
	w := newBankWithFrozenPayee(t, firstDraw)
	w.expectCode("", "RELEASE first", thawPayee)
	w.resumeAndSweep()
	w.expectCode("", later)

	w = newBankWithFrozenPayee(t, firstDraw)
	w.failOver()
	w.expectCode("", thawPayee, firstDraw)
	w.resumeAndSweep()
	var seen error
	if code := w.send(later); code != "" {
		seen = fmt.Errorf("a later payment gets %s", code)
	}
	known.Bug(t, "reprieve-outlives-its-command", "gets NOFUNDS", seen)
}

func TestNoPaymentIsRefusedJustAsAReprieveEnds(t *testing.T) {
	w := newBankWithFrozenPayee(t, firstDraw)
	w.resumeAndSweep()
	w.expectCode("", thawPayee)
	w.executeAtOnce(mustParse(t, "RELEASE first"))
	for range 2 { // in the same entry, and in the next
		if got := plain(w.executeAtOnce(mustParse(t, "TRANSFER later a b 90"))); got != "-UNAVAILABLE" {
			t.Fatalf("before the sweep the payment gets %s", got)
		}
		w.commit()
	}
	w.expectCode("", "TRANSFER later a b 90")
}

func TestAReprieveEndsWhenItsScriptTakesAnotherBranch(t *testing.T) {
	script, _ := Script([]byte(tipFromBonus+"; CAPTURE order; INCR orders"), words("tip order orders bonus a b"), nil, false)
	w := newBankBeforeCheckout(t)
	w.x.Interpret(withFallback{})
	first := plain(w.do(script))
	w.expectCode("", "TRANSFER topup a bonus 5")
	if second := plain(w.do(script)); first != "-UNAVAILABLE" || second != "1" {
		t.Fatalf("the script gets %s and then %s", first, second)
	}
	w.resumeAndSweep()
	w.expect("BALANCE a", "[[95, 0]]")
}
