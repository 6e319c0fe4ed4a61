package export

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/operator/ledgerclient"
	"holdout/internal/posting"
	"holdout/internal/storage/backuprepo"
)

// pagePostings are decoded while the page before them is written.
const pagePostings = 2000

// archiveState is what a checkpoint of an export from a repository saves.
type archiveState struct {
	Next    uint64 // the number of the next posting to write
	Last    posting.Cursor
	Earlier bool // see Summary
	Parts   written
}

func archiveJob(from, until time.Time) string {
	return fmt.Sprintf("archived postings from %v until %v", from.UTC(), until.UTC())
}

// FromRepository is Postings for a backup repository. See backuprepo.Postings.Period.
func FromRepository(ctx context.Context, o Options, from, until time.Time) (summary Summary, err error) {
	var state archiveState
	r := o.Repository
	o.ClusterID = r.ClusterID
	work, resumed, err := open(o, archiveJob(from, until), &state)
	if err != nil {
		return Summary{}, err
	}
	defer work.Close(&err)
	out := newParts[postingRow](work, o.Format, &state.Parts)
	defer out.abandon()
	from, until = ledgerclient.RoundUp(from), ledgerclient.RoundUp(until)
	archive, err := r.Postings(ctx, backuprepo.PostingsOptions{Read: true, AcceptUnproven: o.Unproven, Since: uint64(max(from.UnixMilli(), 0))})
	if err != nil {
		return Summary{}, err
	}
	var cause error
	if resumed { // the last posting vouches for all before it
		if last, err := archive.Cursor(ctx, state.Last.Number); err != nil {
			return Summary{}, err
		} else if last != state.Last || state.Next <= archive.Before.Number {
			cause = fmt.Errorf("%s no longer has the postings from %d up to %v", r, state.Next, state.Last)
		}
	}
	if !resumed || cause != nil {
		first, last, err := archive.Period(ctx, from, until)
		if err != nil {
			return Summary{}, err
		}
		state.Next, state.Earlier = first, first == archive.Base+1 && !from.IsZero() && uint64(from.UnixMilli()) < archive.FirstTime()
		if state.Last, err = archive.Cursor(ctx, last); err != nil {
			return Summary{}, err
		} else if err := out.reset(cause); err != nil {
			return Summary{}, err
		}
	}
	bar := work.Bar("postings", state.Parts.Rows, state.Parts.Rows+max(state.Last.Number+1, state.Next)-state.Next)
	err = readPages(ctx, archive, state.Next, state.Last.Number, func(page []postingRow) error {
		for i := range page {
			if err := out.add(page[i]); err != nil {
				return err
			}
		}
		state.Next += uint64(len(page))
		bar.Add(len(page))
		return work.CheckpointIfDue()
	})
	if err != nil {
		return Summary{}, err
	}
	bar.Finish()
	return Summary{Rows: state.Parts.Rows, Last: state.Last, Earlier: state.Earlier}, out.join(ctx, o.File)
}

// readPages gives the rows of some postings, which it makes of the fields that a gateway's feed would give.
func readPages(ctx context.Context, archive *backuprepo.Postings, first, last uint64, visit func([]postingRow) error) error {
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan []postingRow, 8)
	group.Go(func() error {
		defer close(pages)
		var fields posting.Fields
		page := make([]postingRow, 0, pagePostings)
		return archive.Read(ctx, first, last, func(p *posting.Posting) error {
			fed := new(ledgerclient.Posting) // the row's numbers point into it
			fed.Set(p.Cursor, fields.Of(p))
			if page = append(page, rowOf(fed)); len(page) < pagePostings && p.Cursor.Number < last {
				return nil
			}
			select {
			case pages <- page:
				page = make([]postingRow, 0, pagePostings)
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	group.Go(func() error {
		for page := range pages {
			if err := visit(page); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
