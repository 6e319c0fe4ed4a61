package engine

import (
	"fmt"
	"testing"
	"time"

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
		"another leader runs it": func(w *world) { w.failOver(); w.expectCode("", thawPayee, firstDraw) },
		"its id is released":     func(w *world) { w.expectCode("", "RELEASE first", thawPayee) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newBankWithFrozenPayee(t, firstDraw)
			end(w)
			w.resumeAndSweep()
			var seen error
			if code := w.send("TRANSFER later a b 90"); code != "" {
				seen = fmt.Errorf("a later payment gets %s", code)
			}
			known.Bug(t, "reprieve-outlives-its-command", "gets NOFUNDS", seen)
		})
	}
}
