package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"holdout/internal/lab/load"
	"holdout/internal/lab/oracle"
	"holdout/internal/net/adminrpc"
)

// A trial is a drill on a cluster that is not ours to break. Each of several
// machines records a share of the load, somebody makes faults and notes when, and
// Judge puts it all together.

// Recording is what one share of a trial saw.
type Recording struct {
	oracle.Recording
	Length time.Duration `json:"length_ns"`
	States []State       `json:"states,omitempty"`
	Events []Note        `json:"events,omitempty"`
}

// Record offers a share of a load and checks it. Given a client, it also asks
// the sites who leads. If ctx ends during the load, the audit still happens.
func Record(ctx context.Context, options load.Options, share oracle.Share, client *adminrpc.Client) (*Recording, error) {
	trial, err := oracle.BeginShare(ctx, options, share)
	if err != nil {
		return nil, err
	}
	w := &watch{stop: func() {}}
	if client != nil {
		w = startWatch(client, "", trial)
	}
	length := options.Warmup + options.Duration
	select {
	case <-time.After(length - trial.Now()):
	case <-ctx.Done():
		length = min(length, trial.Now())
	}
	w.stop()
	return &Recording{Recording: trial.Record(), Length: length, States: w.states, Events: w.events}, nil
}

// Judge gives one verdict on all the shares of a trial. Until the first mark the cluster must serve.
func Judge(recordings []*Recording, marks []Mark) (*Result, error) {
	var shares []oracle.Recording
	for _, r := range recordings {
		shares = append(shares, r.Recording)
	}
	trial, err := oracle.Merge(shares)
	if err != nil {
		return nil, err
	}
	first := recordings[0]
	result := &Result{Name: first.Share.Trial, About: "faults were made from outside", Shares: len(shares), Began: first.Began, Length: first.Length}
	for _, r := range recordings {
		// A share that was ended early saw nothing of what came after.
		if result.Length = min(result.Length, r.Length); len(r.States) > len(result.States) {
			result.States, result.Events = r.States, r.Events
		}
	}
	s := &Stage{Trial: trial, result: result}
	if err := s.follow(marks); err != nil {
		return nil, err
	}
	result.Findings = trial.Rule()
	s.conclude()
	return result, nil
}

// follow demands what the marks say.
func (s *Stage) follow(marks []Mark) error {
	r := s.result
	for _, m := range marks {
		at := m.At.Sub(r.Began)
		if at < 0 || at >= r.Length {
			return fmt.Errorf("the mark %q is at %.1f s, but the load ran from 0 s to %.1f s", m.Text, at.Seconds(), r.Length.Seconds())
		}
		r.Faults = append(r.Faults, Note{At: at, Text: m.Text})
	}
	marks = slices.Concat([]Mark{{Duty: Serve, Text: theStart}}, marks)
	spans := r.stretches()
	for n := 0; n < len(marks); n++ {
		// Marks of one duty in a row are judged as one, or a breach could hide by straddling them.
		m, span := marks[n], spans[n]
		for ; n+1 < len(marks) && marks[n+1].Duty == m.Duty; n++ {
			m.Text, span.To = m.Text+", then "+marks[n+1].Text, spans[n+1].To
		}
		switch m.Duty {
		case Serve:
			s.MustServe(m.Text, span)
		case Refuse:
			s.MustRefuse(m.Text, span)
		}
	}
	return nil
}

const theStart = "the start"

// stretches are the span before the first fault, and that from each to the next.
func (r *Result) stretches() []oracle.Span {
	spans := []oracle.Span{{To: r.Length}}
	for n, fault := range r.Faults {
		spans[n].To = fault.At
		spans = append(spans, oracle.Span{From: fault.At, To: r.Length})
	}
	return spans
}

// Course is a table of what clients saw from each fault to the next, and then who was in charge.
func (r *Result) Course() string {
	var b strings.Builder
	entries := r.Timeline.Entries()
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "from\t\twrites/s\treads/s\tworst wait\tbacklog for\twrite p99 at %s\tread p99\n", strings.Join(entries, ", "))
	labels := slices.Concat([]Note{{Text: theStart}}, r.Faults)
	for n, span := range r.stretches() {
		due := struckIn(span)
		writes, reads, length := r.Timeline.Writes(due), r.Timeline.Reads(due), max(span.To-span.From, oracle.Tick).Seconds()
		fmt.Fprintf(table, "%.1f s\t%s\t%.0f\t%.0f\t%s\t%s\t%s\t%s\n", span.From.Seconds(), labels[n].Text,
			float64(r.Timeline.Writes(span).Answered)/length, float64(r.Timeline.Reads(span).Answered)/length,
			seconds(max(writes.Worst, reads.Worst)), seconds(max(writes.BacklogUntil, reads.BacklogUntil, span.From)-span.From),
			p99At(entries, due, r.Timeline.Writes), p99At(entries, due, r.Timeline.Reads))
	}
	table.Flush()
	b.WriteString("These p99 are in ms, and up to a tenth too high. A backlog is waits of over a second.\n\n")
	for _, state := range r.States {
		if state.Leader != "" {
			fmt.Fprintf(&b, "%6.1f s  %s leads term %d, with %s voting\n", state.At.Seconds(), state.Leader, state.Term, strings.Join(state.Voters, " "))
		} else if state.At > 0 {
			fmt.Fprintf(&b, "%6.1f s  no site says that it takes writes\n", state.At.Seconds())
		}
	}
	return b.String()
}

func p99At(entries []string, span oracle.Span, figures func(oracle.Span, ...string) oracle.Figures) string {
	var each []string
	for _, entry := range entries {
		each = append(each, fmt.Sprint(figures(span, entry).P99.Milliseconds()))
	}
	return strings.Join(each, ", ")
}

// JudgeFiles is Judge for recordings and marks that are in files. There may be no file of marks.
func JudgeFiles(files []string, marksFile string) (*Result, error) {
	var marks []Mark
	if marksFile != "" {
		text, err := os.ReadFile(marksFile)
		if err == nil {
			marks, err = ParseMarks(string(text))
		}
		if err != nil {
			return nil, fmt.Errorf("the marks: %w", err)
		}
	}
	recordings := make([]*Recording, len(files))
	for n, file := range files {
		recordings[n] = new(Recording)
		text, err := os.ReadFile(file)
		if err == nil {
			err = json.Unmarshal(text, recordings[n])
		}
		if err != nil {
			return nil, fmt.Errorf("the recording in %s: %w", file, err)
		}
	}
	return Judge(recordings, marks)
}
