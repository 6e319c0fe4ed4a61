package drill

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"holdout/internal/lab/oracle"
)

// Loss is what one loss of the failover drill cost the clients.
type Loss struct {
	Row      Row           `json:"row"`
	What     string        `json:"what"`
	Worst    time.Duration `json:"worst_ns"`
	Timeline []Note        `json:"timeline"` // its times count from the loss
}

// shownPause is the shortest pause in writes that a timeline shows. It misses any that falls within one oracle.Tick.
const shownPause = 60 * time.Millisecond

// lossIn gathers the sites' decisions in a span, and what each entry point saw.
func (r *Result) lossIn(row Row, what string, span oracle.Span) Loss {
	l := Loss{Row: row, What: what}
	for _, e := range r.Events {
		if span.From <= e.At && e.At < span.To {
			l.Timeline = append(l.Timeline, Note{At: e.At - span.From, Text: e.Text})
		}
	}
	for _, entry := range r.Timeline.Entries() {
		write, read := r.Timeline.Writes(struckIn(span), entry).Worst, r.Timeline.Reads(struckIn(span), entry).Worst
		pause := r.Timeline.LongestGap(entry, span)
		l.Worst = max(l.Worst, write, read)
		note := Note{At: span.To - span.From, Text: fmt.Sprintf("%s: worst write %d ms, worst read %d ms", entry, write.Milliseconds(), read.Milliseconds())}
		if length := pause.To - pause.From; length >= shownPause {
			note.At, note.Text = pause.To-span.From, fmt.Sprintf("%s; writes resume, after %d ms", note.Text, length.Milliseconds())
		}
		l.Timeline = append(l.Timeline, note)
	}
	slices.SortStableFunc(l.Timeline, func(a, b Note) int { return cmp.Compare(a.At, b.At) })
	return l
}

// LossTable gives the timeline of each loss that missed its limit, and then sums
// up each kind of loss. It is empty if the results have none.
func LossTable(results []*Result) string {
	var b strings.Builder
	worsts := map[Row][]time.Duration{}
	for _, r := range results {
		for _, l := range r.Losses {
			if worsts[l.Row] = append(worsts[l.Row], l.Worst); l.Worst > l.Row.Limit {
				fmt.Fprintf(&b, "MISSED by %d ms: %s\n", (l.Worst - l.Row.Limit).Milliseconds(), l.What)
				for _, n := range l.Timeline {
					fmt.Fprintf(&b, "%8d ms  %s\n", n.At.Milliseconds(), n.Text)
				}
			}
		}
	}
	if len(worsts) == 0 {
		return ""
	}
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nworst latency of any client, ms\tlosses\tleast\tmedian\tmost\taim\tmissed")
	for _, row := range []Row{leaderDies, oneOfTwoDies, otherDies, witnessDies, handedOver} {
		if all := slices.Sorted(slices.Values(worsts[row])); len(all) > 0 {
			met, _ := slices.BinarySearch(all, row.Limit+1)
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\n", row.About, len(all),
				all[0].Milliseconds(), all[len(all)/2].Milliseconds(), all[len(all)-1].Milliseconds(), row.Limit.Milliseconds(), len(all)-met)
		}
	}
	table.Flush()
	return b.String()
}
