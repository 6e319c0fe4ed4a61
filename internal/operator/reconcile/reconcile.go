// Package reconcile compares a payment processor's list of ids and amounts with the ledger.
//
// The file's rows, and then the money that each id moved in a period, are merged by id in a work
// directory. One pass over that gives the differences, so neither side has to fit in memory.
package reconcile

import (
	"context"
	"crypto/sha256"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"strconv"
	"time"

	"holdout/internal/codec"
	"holdout/internal/operator/export"
	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/workdir"
)

const (
	lookupsAtOnce  = 1000
	linesPerReport = 4096 // to the progress bar, which is slow
)

// Scope says which of the ledger's payments the file should have.
type Scope struct {
	From, Until    time.Time // see ledgerclient.Client.Period
	Account, Asset string    // empty for all
}

// Options describe a reconciliation.
type Options struct {
	Client    *ledgerclient.Client
	ClusterID string
	File      string
	Layout
	Scope
	Work workdir.Options
}

// Summary counts the ids.
type Summary struct{ Matched, Missing, Extra, Different, Repeated uint64 }

// Agrees reports whether the file and the ledger have the same payments.
func (s Summary) Agrees() bool { return s == Summary{Matched: s.Matched} }

// record is what both sides say of one id.
type record struct {
	line, repeatedAt int // in the file, or zero
	amount           int64
	moved            *big.Int // nil if the ledger moved nothing under this id
	refund           bool
}

func (r record) encode() []byte {
	b := codec.AppendInt(codec.AppendUint(codec.AppendUint(nil, r.line), r.repeatedAt), r.amount)
	if b = codec.AppendBool(b, r.refund); r.moved != nil {
		b = r.moved.Append(b, 10)
	}
	return b
}

func decode(data []byte) (r record) {
	if data != nil {
		in := codec.NewReader(data)
		r = record{line: int(in.Uint()), repeatedAt: int(in.Uint()), amount: in.Int(), refund: in.Bool()}
		r.moved, _ = new(big.Int).SetString(string(data[len(data)-in.Len():]), 10)
	}
	return r
}

type job struct {
	Options
	work  *workdir.Dir
	state struct {
		Line int // the last of the file that is in the records
		Span ledgerclient.Span
	}
}

// Run writes the differences to out, as CSV.
func Run(ctx context.Context, o Options, out io.Writer) (summary Summary, err error) {
	// The whole file is checked first, so that a mistake in it leaves no work behind.
	digest, lines := sha256.New(), 0
	if err := o.readFile(digest, func(p payment) error { lines = p.line; return ctx.Err() }); err != nil {
		return Summary{}, err
	}
	j := &job{Options: o}
	name := fmt.Sprintf("reconciliation of %s (%.8x) with cluster %s, %+v, %+v", o.File, digest.Sum(nil), o.ClusterID, o.Layout, o.Scope)
	var resumed bool
	if j.work, resumed, err = workdir.Open(o.Work, name, &j.state); err != nil {
		return Summary{}, err
	}
	defer j.work.Close(&err)
	if !resumed {
		if j.state.Span, err = o.Client.Period(ctx, o.From, o.Until); err != nil {
			return Summary{}, err
		}
	}
	if err := j.addFile(ctx, lines); err != nil {
		return Summary{}, err
	}
	if err := j.addLedger(ctx); err != nil {
		return Summary{}, err
	}
	return j.report(ctx, out)
}

func (o Options) readFile(copyTo io.Writer, visit func(payment) error) error {
	file, err := os.Open(o.File)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return errors.Join(err, fmt.Errorf("%s is not a regular file, and it must be read twice", o.File))
	}
	if err := o.read(io.TeeReader(file, copyTo), visit); err != nil {
		return fmt.Errorf("%s: %w", o.File, err)
	}
	return nil
}

func (j *job) addFile(ctx context.Context, lines int) error {
	bar := j.work.Bar("file", uint64(j.state.Line), uint64(lines))
	err := j.readFile(io.Discard, func(p payment) error {
		if p.line <= j.state.Line {
			return nil
		}
		data, err := j.work.Get(p.id)
		r := decode(data)
		if r.line == 0 {
			r.line, r.amount = p.line, p.amount
		} else if r.repeatedAt == 0 {
			r.repeatedAt = p.line
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		j.work.Put(p.id, r.encode())
		if j.state.Line = p.line; p.line%linesPerReport == 0 {
			bar.Set(p.line)
		}
		return j.work.CheckpointIfDue()
	})
	if err != nil {
		return err
	}
	return bar.Finish()
}

func (j *job) addLedger(ctx context.Context) error {
	bar := j.work.Bar("postings", 0, j.state.Span.Left())
	err := j.Client.Read(ctx, &j.state.Span, func(page []ledgerclient.Posting) error {
		var payments []*ledgerclient.Posting
		var ids []string
		for i := range page {
			if p := &page[i]; j.covers(p) {
				payments, ids = append(payments, p), append(ids, p.ID)
			}
		}
		if err := j.work.Prefetch(ids); err != nil {
			return err
		}
		for _, p := range payments {
			if err := j.addPosting(p); err != nil {
				return err
			}
		}
		bar.Add(len(page))
		return j.work.CheckpointIfDue()
	})
	if err != nil {
		return err
	}
	return errors.Join(bar.Finish(), j.work.Checkpoint())
}

// covers reports whether a posting is a payment that the file should have.
func (s Scope) covers(p *ledgerclient.Posting) bool {
	return (p.Kind == "transfer" || p.Kind == "capture") && (s.Asset == "" || p.Asset == s.Asset) && (s.Account == "" || p.From == s.Account || p.To == s.Account)
}

func (j *job) addPosting(p *ledgerclient.Posting) error {
	id := p.ID
	data, err := j.work.Get(id)
	if data == nil && err == nil && p.Hold != "" { // a processor may know a POST only by the id of the hold that it drew on
		var hold []byte
		if hold, err = j.work.Get(p.Hold); hold != nil {
			id, data = p.Hold, hold
		}
	}
	r, amount := decode(data), big.NewInt(*p.Amount)
	if j.Account != "" && p.From == j.Account {
		amount.Neg(amount)
	}
	if r.moved != nil {
		amount.Add(amount, r.moved)
	}
	r.moved, r.refund = amount, p.Refund != ""
	j.work.Put(id, r.encode())
	return err
}

// ledgerAmount is what an id moved in all, or what it changed the one account by. Only a refund's is negative.
func (r record) ledgerAmount() *big.Int {
	amount := new(big.Int).Abs(r.moved)
	if r.refund {
		amount.Neg(amount)
	}
	return amount
}

func (j *job) report(ctx context.Context, out io.Writer) (s Summary, err error) {
	table := csv.NewWriter(out)
	table.Write([]string{"problem", "id", "line", "file_amount", "ledger_amount", "detail"})
	list := func(count *uint64, problem, id string, r record, detail string) {
		*count++
		cells := []string{problem, export.Cell(export.Text(id)), "", "", "", detail}
		if r.line != 0 {
			cells[2], cells[3] = strconv.Itoa(r.line), strconv.FormatInt(r.amount, 10)
		}
		if r.moved != nil {
			cells[4] = r.ledgerAmount().String()
		}
		table.Write(cells)
	}
	var missingIDs []string
	var missing []record
	explainMissing := func() error {
		decisions, err := j.Client.Lookup(ctx, missingIDs)
		for i, d := range decisions {
			list(&s.Missing, "missing", missingIDs[i], missing[i], whyMissing(d))
		}
		missingIDs, missing = nil, nil
		return err
	}
	err = j.work.Each(func(id string, data []byte) error {
		switch r := decode(data); {
		case r.repeatedAt != 0:
			list(&s.Repeated, "repeated", id, r, fmt.Sprintf("the file has this id again at line %d", r.repeatedAt))
		case r.line == 0:
			list(&s.Extra, "extra", id, r, "the file does not have this payment")
		case r.moved == nil:
			if missingIDs, missing = append(missingIDs, id), append(missing, r); len(missing) == lookupsAtOnce {
				return explainMissing()
			}
		case r.ledgerAmount().Cmp(big.NewInt(r.amount)) != 0:
			list(&s.Different, "different", id, r, "")
		default:
			s.Matched++
		}
		return ctx.Err()
	})
	if err == nil {
		err = explainMissing()
	}
	table.Flush()
	return s, errors.Join(err, table.Error())
}

func whyMissing(d ledgerclient.Decision) string {
	switch {
	case d.State == "":
		return "the ledger does not know this id"
	case d.State != "posted" && d.State != "captured":
		return "the id is " + d.State
	case d.Cursor.Number == 0:
		return "the id is " + d.State + ", before the ledger kept postings"
	}
	return fmt.Sprintf("the id is %s, but moved nothing within the period, account and asset; it began at %s", d.State, ledgerclient.TimeOf(d.Cursor).Format(time.RFC3339))
}
