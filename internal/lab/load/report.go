package load

import (
	"fmt"
	"math"
	"strings"
	"text/tabwriter"
)

// Report is the result of a run.
type Report struct {
	// Passed means that every answer was right, every outcome was learned, and
	// every balance was audited. It says nothing of speed.
	Passed         bool          `json:"passed"`
	Options        Options       `json:"options"`
	OpeningSeconds float64       `json:"opening_seconds"`
	Seconds        float64       `json:"seconds"` // that were measured
	Entries        []EntryReport `json:"entries"`
	Writes         Waits         `json:"writes"`
	Reads          Waits         `json:"reads"`
	// Lateness is the part of the waits spent before a request was first sent:
	// the generator's own delay, or a connection that was full or down.
	Lateness Waits  `json:"lateness"`
	Counts   Counts `json:"counts"`
	// Unsent requests fell due but were never made. They are missing from the
	// waits, which are then too kind.
	Unsent       int64    `json:"unsent"`
	UnsentWrites int64    `json:"unsent_writes"`
	Unresolved   int64    `json:"unresolved"`
	Audited      bool     `json:"audited"`
	WrongCount   int64    `json:"wrong_count"`
	Wrong        []string `json:"wrong,omitempty"` // the first few

	Disturbances []Disturbance `json:"disturbances,omitempty"` // if the options ask for the course

	// Set by a caller that knows the cluster, as of the end of the run.
	Floor            *Floor `json:"floor,omitempty"`
	Leader           string `json:"leader,omitempty"`
	VotingSetChanges uint64 `json:"voting_set_changes,omitempty"` // during the run

	tallies []tally
}

// EntryReport is what the clients of one entry point saw.
type EntryReport struct {
	Entry  string `json:"entry"`
	Writes Waits  `json:"writes"`
	Reads  Waits  `json:"reads"`
}

// Waits sums up requests, from when each was due until its final answer.
type Waits struct {
	Count int64   `json:"count"`
	Rate  float64 `json:"rate,omitempty"` // answers a second that their client was still waiting for
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
	// AttemptP99 counts from the sending of the attempt that was answered.
	AttemptP99 float64 `json:"attempt_p99_ms,omitempty"`
	Prompt     int64   `json:"prompt,omitempty"`   // of Count, those answered within 2 s
	GivenUp    int64   `json:"given_up,omitempty"` // and so not in Count
	// Windows has the p99 of every 10 s at one entry point, if the options ask for the course.
	Windows []float64 `json:"window_p99_ms,omitempty"`
}

// report requires that the clients have stopped.
func (r *run) report() *Report {
	report := &Report{Options: r.Options, Seconds: max(r.end()-r.Warmup, 0).Seconds()}
	for _, s := range r.sources {
		report.tallyOf(r.entries[s.entry]).add(s.figures.measured)
		report.Counts.add(s.figures.counts)
		unsent, writes := s.skipRest()
		report.Unsent += unsent
		report.UnsentWrites += writes
		report.Unresolved += s.open.Load()
	}
	report.sumUp()
	return report
}

// String gives the verdict first, then the table, then the small print.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s\n%.0f writes/s and %.0f reads/s, of %.0f and %.0f offered, for %.0f s.\n\n",
		r.verdict(), r.Writes.Rate, r.Reads.Rate, r.Options.WriteRate, r.Options.ReadRate, r.Seconds)
	r.writeTable(&b)
	b.WriteString("\nLatencies are in ms, from when a request was due; the last is from its last sending.\n")
	fmt.Fprintf(&b, "Before being sent, 99%% had waited %.1f ms or less.\n", r.Lateness.P99)
	if f := r.Floor; f != nil {
		fmt.Fprintf(&b, "The floor is for %s voting and %s leading", strings.Join(f.Voters, ", "), f.Leader)
		if r.Leader != f.Leader && r.Leader != "" {
			fmt.Fprintf(&b, "; in fact %s leads", r.Leader)
		}
		b.WriteString(".\n")
	}
	if r.VotingSetChanges > 0 {
		fmt.Fprintf(&b, "Changes of the voting set during the run: %d.\n", r.VotingSetChanges)
	}
	r.writeWindows(&b)
	r.writeDisturbances(&b)
	c := r.Counts
	fmt.Fprintf(&b, "In all: %d transfers, %d holds (%d captured, %d released, %d expired), %d NOFUNDS, %d old ids, %d reads, %d SETs, %d GETs.\n",
		c.Transfers, c.Holds, c.Captures, c.Releases, c.Expiries, c.NoFunds, c.Repeats, c.Reads, c.Sets, c.Gets)
	if c.Retries() > 0 {
		fmt.Fprintf(&b, "Sent again: %d after UNAVAILABLE, %d after UNKNOWN, %d after a timeout, %d after a broken connection.\n", c.Unavailable, c.Unknown, c.TimedOut, c.Lost)
	}
	if due := r.Writes.Count + r.Writes.GivenUp + r.UnsentWrites; r.Writes.Count > 0 && r.Writes.Prompt < due {
		fmt.Fprintf(&b, "%.2f%% of the writes were answered within %v.\n", math.Floor(1e4*float64(r.Writes.Prompt)/float64(due))/100, Prompt)
	}
	if r.Writes.GivenUp+r.Reads.GivenUp > 0 {
		fmt.Fprintf(&b, "Given up after %v, and left out of the table: %d writes and %d reads.\n", r.Options.GiveUp, r.Writes.GivenUp, r.Reads.GivenUp)
	}
	if r.Unsent > 0 {
		fmt.Fprintf(&b, "%d requests fell due but were never sent, so the true waits are longer.\n", r.Unsent)
	}
	return b.String()
}

func (r *Report) verdict() string {
	switch {
	case r.WrongCount > 0:
		return fmt.Sprintf("FAILED. Wrong answers: %d, first these:\n  %s", r.WrongCount, strings.Join(r.Wrong, "\n  "))
	case r.Unresolved > 0:
		return fmt.Sprintf("FAILED. No answer was wrong, but %d requests never got one.", r.Unresolved)
	case !r.Audited:
		return "FAILED. No answer was wrong, but the balances could not be audited."
	}
	return fmt.Sprintf("Passed. No answer was wrong, and all %d balances are right.", r.Options.Accounts)
}

func (r *Report) writeTable(b *strings.Builder) {
	table := tabwriter.NewWriter(b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tentry\tper second\tfloor\tp50\tp99\tp99.9\tmax\tattempt p99\t")
	row := func(what, entry string, w Waits, floors map[string]float64) {
		floor := "-"
		if ms, ok := floors[entry]; ok {
			floor = fmt.Sprintf("%.0f", ms)
		}
		if w.Count > 0 {
			fmt.Fprintf(table, "%s\t%s\t%.0f\t%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t\n", what, entry, w.Rate, floor, w.P50, w.P99, w.P999, w.Max, w.AttemptP99)
		}
	}
	var floor Floor
	if r.Floor != nil {
		floor = *r.Floor
	}
	for _, e := range r.Entries {
		row("writes", e.Entry, e.Writes, floor.Writes)
	}
	for _, e := range r.Entries {
		row("reads", e.Entry, e.Reads, floor.Reads)
	}
	table.Flush()
}
