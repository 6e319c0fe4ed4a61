// Package export writes postings, balances or totals to one file, for other programs to read.
//
// The rows since each checkpoint go to a part in the work directory, and the parts are joined at the end.
// So the file appears only when it is complete, and a job that is interrupted loses only its last part.
package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/replay"
	"holdout/internal/operator/workdir"
	"holdout/internal/posting"
	"holdout/internal/storage/backuprepo"
)

// Options are what all kinds of export need.
type Options struct {
	Client     *ledgerclient.Client
	ClusterID  string
	Repository *backuprepo.Repository // in place of those two, for FromRepository
	Unproven   bool                   // see backuprepo.PostingsOptions.AcceptUnproven
	File       string
	Format     Format
	Progress   io.Writer
}

// Summary tells what a file has.
type Summary struct {
	Rows uint64
	Last posting.Cursor // the last posting that it covers
	// Earlier says that the period begins before the cluster's very first posting.
	Earlier bool
}

func open[State any](o Options, job string, state *State) (*workdir.Dir, bool, error) {
	if _, err := os.Lstat(o.File); !errors.Is(err, fs.ErrNotExist) {
		return nil, false, errors.Join(err, existsError(o.File))
	}
	job = fmt.Sprintf("export of %s, from cluster %s, as %s", job, o.ClusterID, o.Format)
	return workdir.Open(workdir.Options{Path: o.File + ".partial", Progress: o.Progress}, job, state)
}

// Postings exports those of a period: see ledgerclient.Client.Period.
func Postings(ctx context.Context, o Options, from, until time.Time) (summary Summary, err error) {
	var state struct {
		Span  ledgerclient.Span
		Parts written
	}
	work, resumed, err := open(o, fmt.Sprintf("postings from %v until %v", from.UTC(), until.UTC()), &state)
	if err != nil {
		return Summary{}, err
	}
	defer work.Close(&err)
	out := newParts[postingRow](work, o.Format, &state.Parts)
	defer out.abandon()
	begin := func(cause error) (err error) {
		if state.Span, err = o.Client.Period(ctx, from, until); err != nil {
			return err
		}
		return out.reset(cause)
	}
	run := func() error {
		bar := work.Bar("postings", state.Parts.Rows, state.Parts.Rows+state.Span.Left())
		err := o.Client.Read(ctx, &state.Span, func(page []ledgerclient.Posting) error {
			for i := range page {
				if err := out.add(rowOf(&page[i])); err != nil {
					return err
				}
			}
			bar.Add(len(page))
			return work.CheckpointIfDue()
		})
		if err != nil {
			return err
		}
		return bar.Finish()
	}
	if err := o.Client.Do(ctx, ledgerclient.Job{Span: &state.Span, Resumed: resumed, Begin: begin, Run: run}); err != nil {
		return Summary{}, err
	}
	return Summary{Rows: state.Parts.Rows, Last: state.Span.Last, Earlier: state.Span.BeforeFirst}, out.join(ctx, o.File)
}

// Balances exports every account as it was just before a moment. A zero moment means now.
func Balances(ctx context.Context, o Options, at time.Time) (summary Summary, err error) {
	var state struct {
		Replay replay.State
		Parts  written
	}
	work, resumed, err := open(o, fmt.Sprintf("balances at %v", at.UTC()), &state)
	if err != nil {
		return Summary{}, err
	}
	defer work.Close(&err)
	out := newParts[balanceRow](work, o.Format, &state.Parts)
	defer out.abandon()
	begin := func(cause error) error {
		span, err := o.Client.Period(ctx, at, at)
		if err != nil {
			return err
		}
		state.Replay = replay.Start(span.Rest())
		return out.reset(cause)
	}
	run := func() error {
		return (&replay.Replay{State: &state.Replay, Client: o.Client, Work: work}).Run(ctx, func(a ledgerclient.Account) error {
			return out.add(balanceRow{Text(a.Name), Text(a.Asset), a.Available, a.Held})
		})
	}
	if err := o.Client.Do(ctx, ledgerclient.Job{Span: &state.Replay.Span, Resumed: resumed, Begin: begin, Run: run}); err != nil {
		return Summary{}, err
	}
	if err := disagreement(&state.Replay); err != nil {
		return Summary{}, err
	}
	return Summary{Rows: state.Parts.Rows, Last: state.Replay.Instant}, out.join(ctx, o.File)
}
