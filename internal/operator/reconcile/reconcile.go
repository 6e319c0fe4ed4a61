// Package reconcile compares a payment processor's list of ids and amounts with the ledger.
//
// The file's rows, and then the money that each id moved in a period, are merged by id in a work
// directory. One pass over that gives the differences, so neither side has to fit in memory.
package reconcile

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/replay"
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
	Direction      Direction // needed with an Account
	AssetCurrency  string    // what the file calls the asset, if one of the two names is no ISO 4217 code
}

// check refuses to compare an account's payments without their direction. The file names no accounts,
// and the ledger cannot say which way they should have gone, since all of them may have gone backward.
func (s Scope) check() error {
	switch {
	case s.Account == "" && s.Direction != Unknown:
		return errors.New("--direction needs --account")
	case s.AssetCurrency != "" && s.Account == "" && s.Asset == "":
		return errors.New("--asset-currency needs --asset or --account")
	case s.Account != "" && s.Direction != Into && s.Direction != OutOf:
		return fmt.Errorf("say which way the file's positive amounts move money: --direction in if %q gets them, as a shop gets its sales, "+
			"or --direction out if it pays them, as a processor pays top-ups", s.Account)
	}
	return nil
}

// Options describe a reconciliation.
type Options struct {
	Client    *ledgerclient.Client
	ClusterID string
	File      string
	Layout
	Scope
	Work  workdir.Options
	Notes io.Writer // is told of each line that is passed over
}

func (o Options) passOver(line int, reason string) {
	fmt.Fprintf(o.Notes, "Line %d is passed over: %s.\n", line, reason)
}

// Summary counts the ids, and tells what they were compared with.
type Summary struct {
	Matched, Missing, Extra, Different, Repeated uint64

	From time.Time // the start of the period, which the oldest posting decides if the Scope does not
}

// Agrees reports whether the file and the ledger have the same payments.
func (s Summary) Agrees() bool { return s.Missing+s.Extra+s.Different+s.Repeated == 0 }

type job struct {
	Options
	work  *workdir.Dir
	state progress
}

// progress is what a checkpoint saves beside the records.
type progress struct {
	Line int // the last of the file that is in the records
	Span ledgerclient.Span
	From time.Time // see Summary; zero until it is known

	HasOptional bool // the file has a fee or a payout, so postings outside the account and asset matter too
}

// Run writes the differences to out, as CSV.
func Run(ctx context.Context, o Options, out io.Writer) (summary Summary, err error) {
	if err := o.Scope.check(); err != nil {
		return Summary{}, err
	}
	// The whole file is checked first, so that a mistake in it leaves no work behind.
	digest, lines := sha256.New(), 0
	if err := o.readFile(digest, func(p payment) error { lines = p.line; return ctx.Err() }, o.passOver); err != nil {
		return Summary{}, err
	}
	j := &job{Options: o}
	name := fmt.Sprintf("reconciliation of %s (%.8x) with cluster %s, %+v, %+v", o.File, digest.Sum(nil), o.ClusterID, o.Layout, o.Scope)
	var resumed bool
	if j.work, resumed, err = workdir.Open(o.Work, name, &j.state); err != nil {
		return Summary{}, err
	}
	defer j.work.Close(&err)
	err = o.Client.Do(ctx, ledgerclient.Job{
		Span: &j.state.Span, Resumed: resumed,
		Begin: func(cause error) error { return j.begin(ctx, cause) },
		Run: func() error {
			if err := j.addFile(ctx, lines); err != nil {
				return err
			}
			return j.addLedger(ctx)
		},
	})
	if err != nil {
		return Summary{}, err
	}
	return j.report(ctx, out)
}

// begin finds the postings of the period. It refuses a scope in which money may have moved without a posting that it would see.
func (j *job) begin(ctx context.Context, cause error) error {
	span, err := j.Client.Period(ctx, j.From, j.Until)
	if err != nil {
		return err
	}
	if err := j.checkAccount(ctx); err != nil {
		return err
	}
	if span.BeforeFirst {
		search := workdir.Options{Path: filepath.Join(j.Work.Path, "accounts"), Progress: j.Work.Progress}
		if err := replay.CheckNoOlderAccount(ctx, j.Client, search); err != nil {
			return fmt.Errorf("the period begins before the first posting, and payments from before `holdout finish-upgrade` have none; give a later --from, or none to begin with that posting: %w", err)
		}
	}
	j.state = progress{Span: span, From: j.From}
	return j.work.Reset(cause)
}

// checkAccount refuses an account that no payment can match, since a file without rows would then pass.
func (j *job) checkAccount(ctx context.Context) error {
	if j.Account == "" {
		return nil
	}
	fields, err := j.Client.FieldsOfAccount(ctx, j.Account)
	switch {
	case err != nil:
		return err
	case len(fields) == 0:
		return fmt.Errorf("the ledger has no account %q", j.Account)
	case j.Asset != "" && !slices.Contains(fields, ledgerclient.Field{Name: "asset", Value: j.Asset}):
		return fmt.Errorf("the account %q is not of the asset %q", j.Account, j.Asset)
	}
	return nil
}

func (o Options) readFile(copyTo io.Writer, visit func(payment) error, passOver func(line int, reason string)) error {
	file, err := os.Open(o.File)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return errors.Join(err, fmt.Errorf("%s is not a regular file, and it must be read twice", o.File))
	}
	if err := o.read(io.TeeReader(file, copyTo), visit, passOver); err != nil {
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
		data, err := j.work.Get(p.key())
		r := decode(data)
		if err := errors.Join(err, r.addRow(p), ctx.Err()); err != nil {
			return err
		}
		j.work.Put(p.key(), r.encode())
		j.state.HasOptional = j.state.HasOptional || p.optional
		if j.state.Line = p.line; p.line%linesPerReport == 0 {
			bar.Set(p.line)
		}
		return j.work.CheckpointIfDue()
	}, func(int, string) {})
	if err != nil {
		return err
	}
	return bar.Finish()
}

func (j *job) addLedger(ctx context.Context) error {
	bar := j.work.Bar("postings", 0, j.state.Span.Left())
	err := j.Client.Read(ctx, &j.state.Span, func(page []ledgerclient.Posting) error {
		if j.state.From.IsZero() && len(page) > 0 {
			j.state.From = ledgerclient.TimeOf(page[0].Cursor)
		}
		var payments []*ledgerclient.Posting
		var keys []string
		for i := range page {
			if p := &page[i]; isPayment(p) && (j.state.HasOptional || j.covers(p)) {
				payments, keys = append(payments, p), append(keys, keysOf(p)...)
			}
		}
		if err := j.work.Prefetch(keys); err != nil {
			return err
		}
		for _, p := range payments {
			add := j.addPosting
			if !j.covers(p) {
				add = j.noteElsewhere
			}
			if err := add(p); err != nil {
				return err
			}
		}
		bar.Add(len(page))
		return j.work.CheckpointIfDue()
	})
	if err != nil {
		return err
	}
	if j.state.From.IsZero() {
		return errors.New("no posting of the period is kept, so there is nothing to compare the file with")
	}
	return errors.Join(bar.Finish(), j.work.Checkpoint())
}

func isPayment(p *ledgerclient.Posting) bool { return p.Kind == "transfer" || p.Kind == "capture" }

// covers reports whether the file should have a payment.
func (s Scope) covers(p *ledgerclient.Posting) bool {
	return (s.Asset == "" || p.Asset == s.Asset) && (s.Account == "" || p.From == s.Account || p.To == s.Account)
}

// noteElsewhere marks an optional row whose id paid outside the account and asset. LOOKUP may have forgotten that id.
func (j *job) noteElsewhere(p *ledgerclient.Posting) error {
	for _, key := range keysOf(p) {
		data, err := j.work.Get(key)
		if err != nil {
			return err
		}
		if r := decode(data); r.optional && !r.elsewhere {
			r.elsewhere = true
			j.work.Put(key, r.encode())
		}
	}
	return nil
}

// keysOf lists the ids under which a file may have a posting: its own, that of the hold that it drew on, and that of the payment that it refunds.
func keysOf(p *ledgerclient.Posting) []string {
	keys := []string{paymentKey(p.ID), refundKey(p.ID)}
	if p.Hold != "" {
		keys = append(keys, paymentKey(p.Hold))
	}
	if p.Refund != "" {
		keys = append(keys, refundKey(p.Refund))
	}
	return keys
}

// addPosting counts a posting towards the first of its ids that the file has.
func (j *job) addPosting(p *ledgerclient.Posting) error {
	keys := keysOf(p)
	key, r := keys[0], record{}
	for _, candidate := range keys {
		data, err := j.work.Get(candidate)
		if err != nil {
			return err
		}
		found := decode(data)
		isTheOriginal := p.Refund != "" && candidate == refundKey(p.Refund) && found.moved != nil && !found.byOriginal // and so lists none of its refunds
		if data != nil && !isTheOriginal {
			key, r = candidate, found
			break
		}
	}
	r.add(p, j.Account)
	r.byOriginal = r.byOriginal || p.Refund != "" && key == refundKey(p.Refund)
	j.work.Put(key, r.encode())
	return nil
}
