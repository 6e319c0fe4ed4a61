package replay

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/workdir"
)

// Report is the result of an audit.
type Report struct {
	Cursor   string             `json:"cursor"` // of the last posting that counts
	Postings uint64             `json:"postings"`
	Assets   map[string]*Totals `json:"assets"`
	Faults   uint64             `json:"faults"`
	Listed   []string           `json:"first_faults"`

	Unchecked Unchecked `json:"unchecked"`
	// AfterGap is where the replay had to begin, if a forced recovery has left a gap among the postings that are kept.
	AfterGap time.Time `json:"after_gap,omitzero"`
}

// Audit replays all the postings that are kept since the last gap, and compares the result with every account.
//
// An account from before format 7 has no open posting, and nor would one that a store had invented. Only
// the user can tell which it is, and says by broughtForward that there are accounts of the first kind.
func Audit(ctx context.Context, client *ledgerclient.Client, clusterID string, broughtForward bool, o workdir.Options) (report Report, err error) {
	var state State
	job := "audit of cluster " + clusterID
	if broughtForward {
		job += ", with --brought-forward"
	}
	work, resumed, err := workdir.Open(o, job, &state)
	if err != nil {
		return Report{}, err
	}
	defer work.Close(&err)
	begin := func(cause error) error {
		span, err := client.Period(ctx, time.Time{}, time.Time{})
		if err == nil && span.GapEnd.Number != 0 {
			span, err = client.Period(ctx, ledgerclient.AfterGap(span.GapEnd), time.Time{})
		}
		if err != nil {
			return err
		}
		earlier := state
		state = Start(span)
		state.WantsOpenings = !broughtForward
		if earlier.Faults > 0 { // their postings may be gone, so they might not be found again
			state.fault("before the audit had to begin again, it found %d faults. The first: %s", earlier.Faults, earlier.Listed[0])
		}
		return work.Reset(cause)
	}
	err = client.Do(ctx, ledgerclient.Job{Span: &state.Span, Resumed: resumed, Begin: begin, Run: func() error {
		return (&Replay{State: &state, Client: client, Work: work}).Run(ctx, func(ledgerclient.Account) error { return nil })
	}})
	report = Report{Cursor: state.Instant.String(), Postings: state.Postings, Assets: state.Assets, Faults: state.Faults, Listed: state.Listed, Unchecked: state.Unchecked}
	if end := state.Span.GapEnd; end.Number != 0 {
		report.AfterGap = ledgerclient.AfterGap(end)
	}
	return report, err
}

// Print writes the report for a person.
func (r Report) Print(out io.Writer) {
	fmt.Fprintf(out, "Replayed %d postings, up to %s.\n\n", r.Postings, r.Cursor)
	table, older := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight), uint64(0)
	fmt.Fprintln(table, "asset\taccounts\tbrought forward\topened with\tsum of balances\t")
	for _, asset := range slices.Sorted(maps.Keys(r.Assets)) {
		t := r.Assets[asset]
		fmt.Fprintf(table, "%q\t%d\t%v\t%v\t%v\t\n", asset, t.Accounts, t.BroughtForward, t.Opened, t.Sum)
		older += t.Older
	}
	table.Flush()
	fmt.Fprintln(out)
	if !r.AfterGap.IsZero() {
		fmt.Fprintf(out, "The replay begins at %s, because a recovery has given up postings just before then.\n"+
			"What %d accounts had at that time was brought forward, and no earlier posting was checked.\n", r.AfterGap.Format(time.RFC3339Nano), older)
	} else if older > 0 {
		fmt.Fprintf(out, "%d accounts are older than the oldest posting that is kept. What they had then was brought forward, and cannot be checked.\n", older)
	}
	r.Unchecked.print(out)
	for _, fault := range r.Listed {
		fmt.Fprintln(out, "FAULT:", fault)
	}
	if r.Faults == 0 {
		fmt.Fprintln(out, "The postings give every balance, and each asset adds up.")
	}
}
