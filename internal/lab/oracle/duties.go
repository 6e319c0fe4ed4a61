package oracle

import (
	"fmt"
	"strings"
	"time"
)

// ResumeWithin is the longest that writes may stop after the loss of a site.
const ResumeWithin = 10 * time.Second

// Span is a stretch of a trial.
type Span struct {
	From time.Duration `json:"from_ns"`
	To   time.Duration `json:"to_ns"`
}

func (s Span) String() string {
	return fmt.Sprintf("%.3f s to %.3f s", s.From.Seconds(), s.To.Seconds())
}

// owe puts off a check until Finish, when the timeline is complete.
// Each is about writes, so a load of reads alone leaves its promise untested.
// A report that states no rates excuses nothing.
func (t *Trial) owe(judge func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.duties = append(t.duties, func() {
		if o := &t.report.Options; o.WriteRate > 0 || o.ReadRate == 0 {
			judge()
		}
	})
}

// MustServe demands that throughout a span, writes never stop for longer than
// ResumeWithin at any of the entry points (by default, all).
func (t *Trial) MustServe(what string, span Span, entries ...string) {
	t.owe(func() {
		var longest time.Duration
		for _, entry := range t.timeline.orAll(entries) {
			gap := t.timeline.LongestGap(entry, t.whileLoaded(entry, span))
			if longest = max(longest, gap.To-gap.From); gap.To-gap.From > ResumeWithin {
				t.docket.breach(Resumes, "gap", "%s: no write was acknowledged at %s from %v", what, entry, gap)
			}
		}
		t.docket.checked(Resumes, "%s: writes stopped for %.2f s at most", what, longest.Seconds())
	})
}

// whileLoaded ends a span where the load has shifted away from an entry point, and its last writes there have been answered.
// If one of them may never have succeeded, nothing shows that writes resumed there, and the whole span is owed.
func (t *Trial) whileLoaded(entry string, span Span) Span {
	o := &t.report.Options
	if o.Shift.To == "" || o.Shift.To == entry || t.report.Unresolved > 0 || t.timeline.endsInFailure(entry, span.To) {
		return span
	}
	left := o.Warmup + o.Shift.At
	answered := t.timeline.Writes(Span{0, left}, entry).BacklogUntil
	return Span{span.From, max(span.From, min(span.To, max(left, answered)))}
}

// MustRefuse demands that no write that is first sent within a span is
// acknowledged within it. The span must begin once the faults are all in force.
func (t *Trial) MustRefuse(what string, span Span) {
	t.owe(func() {
		for _, entry := range t.timeline.orAll(nil) {
			if at, wrote := t.timeline.firstWrite(entry, span); wrote {
				t.docket.breach(NeverGuess, "refusal", "%s: %s acknowledged a new write by %.3f s", what, entry, at.Seconds())
			}
		}
		t.docket.checked(NeverGuess, "%s: writes were offered from %v", what, span)
	})
}

// OneSideWrites demands that, while nothing passes between the sides, new writes
// are acknowledged on one at most. Not even in turn: the second would lack what
// the first wrote. A side lists places; those that are not entry points are ignored.
func (t *Trial) OneSideWrites(what string, span Span, sides ...[]string) {
	t.owe(func() {
		var writers []string
		for _, side := range sides {
			for _, place := range side {
				if _, wrote := t.timeline.firstWrite(place, span); wrote {
					writers = append(writers, "("+strings.Join(side, " ")+")")
					break
				}
			}
		}
		switch len(writers) {
		case 0:
			t.docket.checked(OneLeader, "%s: no side wrote", what)
		case 1:
			t.docket.checked(OneLeader, "%s: only %s wrote", what, writers[0])
		default:
			t.docket.breach(OneLeader, "sides", "%s: %s each acknowledged writes from %v", what, strings.Join(writers, " and "), span)
		}
	})
}
