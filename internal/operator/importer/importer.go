// Package importer loads a file of accounts and open holds, as `holdout export ledger` writes it, into a cluster that is importing.
//
// Invariant: nothing is sent until the whole file has been checked, and no hold before all accounts are there.
// The cluster takes each row once, so an import keeps no record of its progress. One that was interrupted is simply run again.
package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"

	"holdout/internal/codec"
	"holdout/internal/operator/export"
	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/workdir"
)

// The rows in flight must cover a round trip of 100 ms at the full rate.
const (
	connections  = 16
	rowsPerBatch = 2000
)

// Options say what to import.
type Options struct {
	Client   *ledgerclient.Client
	File     string
	At       time.Time // of the postings; zero for the present
	Progress io.Writer
	PassOver func(line int, reason string) // is told of each line that is no row, unless it is empty
}

// Summary counts the file's rows.
type Summary struct {
	Accounts, Holds uint64
	Repeats         uint64 // of those, that the cluster had already
}

// Import returns once the cluster has every row.
func Import(ctx context.Context, o Options) (Summary, error) {
	format, err := export.FormatOf(o.File)
	if err != nil {
		return Summary{}, err
	}
	file, err := os.Open(o.File)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	if err := o.Client.ConfirmImporting(ctx); err != nil {
		return Summary{}, err
	}
	l, err := newLedger(format, defaultRunBytes)
	if err != nil {
		return Summary{}, err
	}
	defer l.close()
	if err := l.read(ctx, file, format, o); err != nil {
		return Summary{}, fmt.Errorf("nothing was imported from %s: %w", o.File, err)
	}
	s := sending{Options: o, ledger: l, bar: workdir.NewBar(o.Progress, "importing", 0, l.accounts+l.holds)}
	if err = s.send(ctx, l.byAccount, asAccount); err == nil {
		err = s.send(ctx, l.byID, asPayer)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("the import of %s stopped, and can be run again: %w", o.File, err)
	}
	return Summary{l.accounts, l.holds, s.repeats.Load()}, s.bar.Finish()
}

func newLedger(format export.Format, runBytes int) (l *ledger, err error) {
	l = &ledger{unit: unitOf(format)}
	if l.byAccount, err = newSorter(runBytes); err == nil {
		l.byID, err = newSorter(runBytes)
	}
	return l, err
}

func (l *ledger) close() {
	l.byAccount.close()
	l.byID.close()
}

// read takes in a file, and makes all checks.
func (l *ledger) read(ctx context.Context, file *os.File, format export.Format, o Options) error {
	err := readAhead(ctx, func(visit rowVisitor) error { return readRows(file, format, o.Progress, visit, o.PassOver) }, l.add)
	if err != nil {
		return err
	}
	const stepsPerUpdate = 4096
	bar, steps := workdir.NewBar(o.Progress, "checking", 0, l.joinSteps()), 0
	step := func() error {
		if steps++; steps%stepsPerUpdate != 0 {
			return nil
		}
		bar.Add(stepsPerUpdate)
		return context.Cause(ctx)
	}
	if err = l.checkAccounts(step); err == nil {
		err = l.checkHolds(step)
	}
	if err != nil {
		return err
	}
	return bar.Finish()
}

// sending is an import whose file has been checked.
type sending struct {
	Options
	ledger  *ledger
	bar     *progressbar.ProgressBar
	repeats atomic.Uint64
}

// batch is some rows, with the numbers that they have in the file.
type batch struct {
	ledgerclient.Rows
	numbers []uint64
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func newBatch() *batch {
	b := spareBatches.Get().(*batch)
	b.Reset()
	b.numbers = b.numbers[:0]
	return b
}

// send imports the rows of the records in one role, on several connections.
func (s *sending) send(ctx context.Context, records *sorter, kind role) error {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan *batch)
	for range connections {
		client := s.Client.Clone()
		group.Go(func() error {
			defer client.Close()
			for b := range batches {
				repeats, err := client.Import(ctx, &b.Rows)
				if refused, isOfARow := errors.AsType[ledgerclient.RowRefusal](err); isOfARow {
					return fmt.Errorf("%v: %w", s.ledger.at(b.numbers[refused.Row]), refused)
				} else if err != nil {
					return err
				}
				s.repeats.Add(uint64(repeats))
				s.bar.Add(len(b.numbers))
				spareBatches.Put(b)
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(batches)
		return s.eachBatch(records, kind, func(b *batch) error {
			select {
			case batches <- b:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	return group.Wait()
}

func (s *sending) eachBatch(records *sorter, kind role, visit func(*batch) error) error {
	word, at := []byte("ACCOUNT"), []byte("0")
	if kind == asPayer {
		word = []byte("HOLD")
	}
	if !s.At.IsZero() {
		at = strconv.AppendInt(nil, s.At.UnixMilli(), 10)
	}
	var args [][]byte
	b := newBatch()
	err := records.each(func(_, value []byte) error {
		r := readRecord(value)
		if r.role != kind {
			return nil
		}
		if args = append(args[:0], word, at); kind == asPayer {
			args = append(args, strconv.AppendInt(nil, r.held, 10))
		}
		for cells := codec.NewReader(r.cells); cells.Len() > 0; {
			args = append(args, cells.Bytes())
		}
		b.Add(args)
		if b.numbers = append(b.numbers, r.number); len(b.numbers) < rowsPerBatch && !b.Full() {
			return nil
		}
		full := b
		b = newBatch()
		return visit(full)
	})
	if err != nil || len(b.numbers) == 0 {
		return err
	}
	return visit(b)
}
