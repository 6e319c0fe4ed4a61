package drill

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/oracle"
)

// Result is what came of one variant. Its times count from the start of the load.
type Result struct {
	Name   string        `json:"name"`
	About  string        `json:"about"`
	Short  bool          `json:"short"`
	Seed   uint64        `json:"seed"`
	Shares int           `json:"shares,omitempty"` // of a trial that Judge put together
	Began  time.Time     `json:"began"`
	Length time.Duration `json:"length_ns"`
	// Passed means that no promise was broken or left undecided, and that there
	// was no other trouble. It says nothing of the aims.
	Passed bool `json:"passed"`
	oracle.Findings
	// Troubles are processes that crashed, steps that failed, and unmet expectations.
	Troubles []string `json:"troubles,omitempty"`
	Aims     []Aim    `json:"aims"`
	Losses   []Loss   `json:"losses,omitempty"`
	Folder   string   `json:"folder,omitempty"` // with the data and logs of a drill that failed

	Faults []Note   `json:"faults"`
	States []State  `json:"states"`
	Events []Note   `json:"events"` // the sites' own reasons
	Memory []Memory `json:"memory"`
}

// Note is something that happened.
type Note struct {
	At   time.Duration `json:"at_ns"`
	Text string        `json:"text"`
}

// State is who was in charge, from some time on.
type State struct {
	At      time.Duration `json:"at_ns"`
	Leader  string        `json:"leader"` // empty while none takes writes
	Term    uint64        `json:"term"`
	Voters  []string      `json:"voters"`
	Changes uint64        `json:"voting_set_changes"`
}

// Memory is what the processes had resident at some time.
type Memory struct {
	At           time.Duration   `json:"at_ns"`
	TotalBytes   int64           `json:"total_bytes"` // of the servers
	Largest      cluster.Process `json:"largest"`
	LargestBytes int64           `json:"largest_bytes"`
	DrillBytes   int64           `json:"drill_bytes"` // the load, the checker and the link simulator
}

// changes counts those of a span. A leader that is elected again is no change.
func (r *Result) changes(span oracle.Span) (ofVoters, ofLeader int) {
	var last State
	for _, state := range r.States {
		if state.Leader == "" || state.At > span.To {
			continue
		}
		if state.At >= span.From && last.Leader != "" {
			ofVoters += int(state.Changes) - int(last.Changes)
			if state.Leader != last.Leader {
				ofLeader++
			}
		}
		last = state
	}
	return ofVoters, ofLeader
}

// Headline is the result in one line.
func (r *Result) Headline() string {
	outcome, met := "FAILED", 0
	if r.Passed {
		outcome = "passed"
	}
	if len(r.Aims) == 0 {
		return r.Name + " " + outcome
	}
	for _, aim := range r.Aims {
		if aim.Met {
			met++
		}
	}
	return fmt.Sprintf("%s %s; %d of %d aims met", r.Name, outcome, met, len(r.Aims))
}

// Conditions says how the drill was run.
func (r *Result) Conditions() string {
	form, o := fmt.Sprint("long form, seed ", r.Seed), r.Load.Options
	if r.Shares > 0 {
		form = fmt.Sprint("load in ", r.Shares, " shares")
	} else if r.Short {
		form = fmt.Sprint("short form, seed ", r.Seed)
	}
	return fmt.Sprintf("%s, %.0f s at %.0f writes/s and %.0f reads/s on %d accounts",
		form, r.Length.Seconds(), o.WriteRate, o.ReadRate, o.Accounts)
}

// String is the result for a terminal. The page has the evidence too.
func (r *Result) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s\n%s\n\n", r.Headline(), r.Conditions())
	for _, v := range r.Verdicts {
		ruling := string(v.Ruling)
		if v.Failed() {
			ruling = strings.ToUpper(ruling)
		}
		fmt.Fprintf(&b, "  %-9s %d. %s\n", ruling, v.Promise, v.Text)
		for _, line := range append(v.Examples, v.Doubts...) {
			fmt.Fprintf(&b, "%15s%s\n", "", line)
		}
	}
	for _, trouble := range r.Troubles {
		fmt.Fprintf(&b, "  TROUBLE   %s\n", trouble)
	}
	b.WriteString("\n")
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	for _, aim := range r.Aims {
		outcome := "MISSED"
		if aim.Met {
			outcome = "met"
		}
		fmt.Fprintf(table, "  %-8s\t%s\t%s\taim %s\n", outcome, aim.About, aim.Measured, aim.Wanted)
	}
	table.Flush()
	if r.Folder != "" {
		fmt.Fprintf(&b, "\nThe cluster's data and logs are in %s\n", r.Folder)
	}
	return b.String()
}
