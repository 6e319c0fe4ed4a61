package export

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math/big"
	"strings"
	"time"

	"holdout/internal/codec"
	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/replay"
	"holdout/internal/operator/workdir"
)

// totalsRow has its sums as text, since they can pass 64 bits.
type totalsRow struct {
	Asset   string `parquet:"asset,dict"`
	Group   string `parquet:"group"`
	Opening string `parquet:"opening"`
	Opened  string `parquet:"opened"`
	Credits string `parquet:"credits"`
	Debits  string `parquet:"debits"`
	Closing string `parquet:"closing"`
}

func (r totalsRow) spell(l *line) {
	l.texts(r.Asset, r.Group)
	l.plain(r.Opening, r.Opened, r.Credits, r.Debits, r.Closing)
}

// The places of a group's sums. Its opening balance follows from these, since the replay checks that each posting leads from one balance to the next.
const (
	opened = iota
	credits
	debits
	closing
	sumCount
)

// groups keeps the sums among the job's records, since there may be as many groups as accounts.
type groups struct {
	work      *workdir.Dir
	separator string // empty for one group of each asset
}

// groupPrefix begins the names of those records, and of none of the replay's.
const groupPrefix = "g"

// recordOf names the record of an account's group. The rows come in the order of these names.
func (g groups) recordOf(asset, account string) string {
	var group string
	if g.separator != "" {
		group, _, _ = strings.Cut(account, g.separator)
	}
	return fmt.Sprintf("%s%x %s", groupPrefix, asset, group)
}

func decodeSums(record []byte) (sums [sumCount]big.Int, err error) {
	in := codec.NewReader(record)
	for i := 0; i < sumCount && record != nil && err == nil; i++ {
		err = sums[i].GobDecode(in.Bytes())
	}
	return sums, cmp.Or(err, in.Finish())
}

func (g groups) add(asset, account string, place int, amount int64) error {
	name := g.recordOf(asset, account)
	record, err := g.work.Get(name)
	if err != nil {
		return err
	}
	sums, err := decodeSums(record)
	sums[place].Add(&sums[place], big.NewInt(amount))
	record = nil
	for i := range sums {
		encoded, _ := sums[i].GobEncode() // which never fails
		record = codec.AppendBytes(record, encoded)
	}
	g.work.Put(name, record)
	return err
}

func (g groups) addPosting(p *ledgerclient.Posting) error {
	switch {
	case p.Amount == nil:
	case p.Kind == "open":
		return g.add(p.Asset, p.To, opened, *p.Amount)
	case p.Kind == "transfer" || p.Kind == "capture":
		return cmp.Or(g.add(p.Asset, p.From, debits, *p.Amount), g.add(p.Asset, p.To, credits, *p.Amount))
	}
	return nil
}

func (g groups) addAccount(a ledgerclient.Account) error {
	return g.add(a.Asset, a.Name, closing, a.Available+a.Held) // the ledger keeps this sum within 64 bits
}

// each gives the rows, as of the last checkpoint.
func (g groups) each(visit func(totalsRow) error) error {
	return g.work.Each(func(name string, record []byte) error {
		name, isGroup := strings.CutPrefix(name, groupPrefix)
		if !isGroup {
			return nil
		}
		digits, group, _ := strings.Cut(name, " ")
		asset, badName := hex.DecodeString(digits)
		sums, err := decodeSums(record)
		if err = cmp.Or(badName, err); err != nil {
			return err
		}
		opening := new(big.Int).Add(&sums[closing], &sums[debits])
		opening.Sub(opening, &sums[credits]).Sub(opening, &sums[opened])
		return visit(totalsRow{Text(string(asset)), Text(group), opening.String(), sums[opened].String(), sums[credits].String(), sums[debits].String(), sums[closing].String()})
	})
}

// Totals exports the sums of a period for each asset and group of accounts. A group is an account's name before its first separator.
func Totals(ctx context.Context, o Options, from, until time.Time, separator string) (summary Summary, err error) {
	var state struct {
		Replay  replay.State
		Earlier bool
		Parts   written
	}
	work, resumed, err := open(o, fmt.Sprintf("totals from %v until %v by %q", from.UTC(), until.UTC(), separator), &state)
	if err != nil {
		return Summary{}, err
	}
	defer work.Close(&err)
	out, sums := newParts[totalsRow](work, o.Format, &state.Parts), groups{work, separator}
	defer out.abandon()
	begin := func(cause error) error {
		span, err := o.Client.Period(ctx, from, until)
		if err != nil {
			return err
		}
		state.Replay, state.Earlier = replay.Start(span), span.BeforeFirst
		return out.reset(cause)
	}
	run := func() error {
		return (&replay.Replay{State: &state.Replay, Client: o.Client, Work: work, Counted: sums.addPosting}).Run(ctx, sums.addAccount)
	}
	if err := o.Client.Do(ctx, ledgerclient.Job{Span: &state.Replay.Span, Resumed: resumed, Begin: begin, Run: run}); err != nil {
		return Summary{}, err
	}
	if err = cmp.Or(disagreement(&state.Replay), work.Checkpoint()); err == nil && state.Parts.Rows == 0 { // or else only the joining was interrupted
		err = sums.each(out.add)
	}
	if err != nil {
		return Summary{}, err
	}
	return Summary{Rows: state.Parts.Rows, Last: state.Replay.Instant, Earlier: state.Earlier}, out.join(ctx, o.File)
}

// disagreement is nil if a replay has found no fault.
func disagreement(s *replay.State) error {
	if s.Faults == 0 {
		return nil
	}
	return fmt.Errorf("the balances disagree with the postings, so nothing was exported; run `holdout audit`: %s", s.Listed[0])
}
