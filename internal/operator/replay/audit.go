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
}

// Audit replays all the postings that are kept, and compares the result with every account.
func Audit(ctx context.Context, client *ledgerclient.Client, clusterID string, o workdir.Options) (report Report, err error) {
	var state State
	work, resumed, err := workdir.Open(o, "audit of cluster "+clusterID, &state)
	if err != nil {
		return Report{}, err
	}
	defer work.Close(&err)
	if !resumed {
		span, err := client.Period(ctx, time.Time{}, time.Time{})
		if err != nil {
			return Report{}, err
		}
		state = Start(span)
	}
	err = (&Replay{State: &state, Client: client, Work: work}).Run(ctx, func(ledgerclient.Account) error { return nil })
	return Report{state.Instant.String(), state.Postings, state.Assets, state.Faults, state.Listed}, err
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
	if older > 0 {
		fmt.Fprintf(out, "%d accounts are older than the oldest posting that is kept. What they had then was brought forward, and cannot be checked.\n", older)
	}
	for _, fault := range r.Listed {
		fmt.Fprintln(out, "FAULT:", fault)
	}
	if r.Faults == 0 {
		fmt.Fprintln(out, "The postings give every balance, and each asset adds up.")
	}
}
