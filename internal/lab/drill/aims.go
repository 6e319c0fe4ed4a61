package drill

import (
	"fmt"
	"time"

	"holdout/internal/lab/oracle"
)

// Aim is a figure that a drill should reach on a machine that can carry its load.
type Aim struct {
	About    string `json:"about"`
	Wanted   string `json:"wanted"`
	Measured string `json:"measured"`
	Met      bool   `json:"met"`
}

// Aim adds an aim, which is measured once every request has had its answer.
// The methods below are the usual ones. Their entry points are by default all.
func (s *Stage) Aim(measure func(*Result) Aim) { s.aims = append(s.aims, measure) }

// AimWait wants no read or write that is under way in a span to wait longer than limit.
func (s *Stage) AimWait(what string, span oracle.Span, limit time.Duration, entries ...string) {
	span = struckIn(span)
	s.Aim(func(r *Result) Aim {
		worst := max(r.Timeline.Writes(span, entries...).Worst, r.Timeline.Reads(span, entries...).Worst)
		return Aim{what + ": worst wait", "≤ " + seconds(limit), seconds(worst), worst <= limit}
	})
}

// AimFullRate wants the backlog from a fault at the start of a span to be gone,
// so that all are served at the offered rate, within the time that writes have to resume.
func (s *Stage) AimFullRate(what string, span oracle.Span, entries ...string) {
	s.Aim(func(r *Result) Aim {
		due := struckIn(span)
		until := max(r.Timeline.Writes(due, entries...).BacklogUntil, r.Timeline.Reads(due, entries...).BacklogUntil)
		took := max(until-span.From, 0)
		return Aim{what + ": full rate after", "≤ " + seconds(oracle.ResumeWithin), seconds(took), took <= oracle.ResumeWithin}
	})
}

// AimPrompt wants a share of the writes that fall due in a span served within 2 s.
// Writes that the load never got to send, wherever in the drill, count against it.
func (s *Stage) AimPrompt(what string, span oracle.Span, least float64, entries ...string) {
	s.Aim(func(r *Result) Aim {
		writes := r.Timeline.Writes(span, entries...)
		share := float64(writes.Prompt) / float64(max(writes.Served+r.Load.Writes.GivenUp+r.Load.Unsent+r.Load.Unresolved, 1))
		return Aim{what + ": writes served within 2 s", fmt.Sprintf("≥ %.0f%%", 100*least), fmt.Sprintf("%.2f%%", 100*share), share >= least}
	})
}

// AimChanges wants at most so many changes of the voting set, and of leader, in a span.
func (s *Stage) AimChanges(what string, span oracle.Span, ofVoters, ofLeader int) {
	s.Aim(func(r *Result) Aim {
		voters, leader := r.changes(span)
		const form = "%d and %d"
		return Aim{what + ": changes of voting set and leader", "≤ " + fmt.Sprintf(form, ofVoters, ofLeader),
			fmt.Sprintf(form, voters, leader), voters <= ofVoters && leader <= ofLeader}
	})
}

// AimMemory wants no process to hold more than so many bytes in a span.
func (s *Stage) AimMemory(what string, span oracle.Span, limitBytes int64) {
	s.Aim(func(r *Result) Aim {
		var peak Memory
		for _, m := range r.Memory {
			if span.From <= m.At && m.At <= span.To && m.LargestBytes > peak.LargestBytes {
				peak = m
			}
		}
		return Aim{what + ": largest process", fmt.Sprintf("≤ %d MiB", limitBytes>>20),
			fmt.Sprintf("%d MiB (%s)", peak.LargestBytes>>20, peak.Largest), peak.LargestBytes <= limitBytes}
	})
}

// struckIn is when the requests fell due that a span's faults strike. It starts and
// ends earlier, because those under way at a fault wait for that one, not the last.
func struckIn(span oracle.Span) oracle.Span {
	const underWay = 2 * oracle.Tick
	return oracle.Span{From: max(span.From-underWay, 0), To: max(span.To-underWay, 0)}
}

func seconds(d time.Duration) string { return fmt.Sprintf("%.2f s", d.Seconds()) }
