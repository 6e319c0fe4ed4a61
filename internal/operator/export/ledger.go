package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/schollz/progressbar/v3"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/ledgerrow"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/backup"
	"holdout/internal/operator/sheet"
	"holdout/internal/operator/workdir"
	"holdout/internal/posting"
	"holdout/internal/storage/backupfile"
)

// Ledger exports every account and open hold at one position of the log. No store keeps a position for long, so an interrupted export begins anew.
func Ledger(ctx context.Context, o Options, stores *adminrpc.Client, reading backup.Options) (summary Summary, err error) {
	var state written
	work, _, err := open(o, "the ledger", &state)
	if err != nil {
		return Summary{}, err
	}
	defer work.Close(&err)
	out := newParts[ledgerRow](work, o.Format, &state)
	defer out.abandon()
	var rows *engine.RowReader
	var bar *progressbar.ProgressBar
	err = backup.Scan(ctx, stores, reading, backup.Scanner{
		Begin: func(at backupfile.Moment, cause error) error {
			rows, summary.Last = engine.NewRowReader(at.Times), at.LastPosting()
			err := out.reset(cause)
			bar = work.Bar("partitions", 0, cluster.Partitions)
			return err
		},
		Visit: func(key, record []byte) error {
			if key[0] == engine.NamespaceAccount {
				a := rows.Account(key, record)
				if a.Limits.Since != 0 {
					work.Put(string(key), bytes.Clone(record))
				}
				return errors.Join(out.add(accountRow(a)), work.CheckpointIfDue())
			} else if !schema.IsOpenHold(key, record) {
				return nil
			}
			h, knowsPaid := rows.Hold(key, record)
			if h.Day == 0 {
				return out.add(holdRow(h, knowsPaid))
			}
			work.Put(string(key), bytes.Clone(record))
			return work.CheckpointIfDue()
		},
		Finished: func() { bar.Add(1) },
	})
	if err == nil {
		err = addCountedHolds(work, rows, out)
	}
	if err != nil {
		return Summary{}, err
	}
	summary.Rows = state.Rows
	return summary, out.join(ctx, o.File)
}

// addCountedHolds adds the holds that were counted when they were granted. They wait in the work directory until all accounts have been read,
// since only its payer tells whether a hold is in the present sums. An import would take one that has a day off those sums at its release.
func addCountedHolds(work *workdir.Dir, rows *engine.RowReader, out *parts[ledgerRow]) error {
	if err := work.Checkpoint(); err != nil {
		return err
	}
	return work.Each(func(name string, record []byte) error {
		key := []byte(name)
		if key[0] == engine.NamespaceAccount {
			return nil
		}
		h, knowsPaid := rows.Hold(key, record)
		d := schema.DecisionOf(key, record)
		payer, err := work.Get(string(d.From))
		if err != nil {
			return err
		} else if payer != nil {
			h.Day = money.CountedOn(new(rows.Account(d.From, payer).Limits), d.Number, h.Day)
		}
		return out.add(holdRow(h, knowsPaid))
	})
}

type ledgerRow struct {
	Kind       string `parquet:"kind,dict"`
	Account    string `parquet:"account"`
	Asset      string `parquet:"asset,dict"`
	Available  *int64 `parquet:"available"`
	Held       int64  `parquet:"held"`
	Floor      string `parquet:"floor"`
	State      string `parquet:"state,dict"`
	Daily      *int64 `parquet:"daily"`
	Monthly    *int64 `parquet:"monthly"`
	Ceiling    *int64 `parquet:"ceiling"`
	Zone       string `parquet:"zone,dict"`
	SpentDay   *int64 `parquet:"spent_day"`
	SpentMonth *int64 `parquet:"spent_month"`
	Day        string `parquet:"day,dict"`
	ID         string `parquet:"id"`
	From       string `parquet:"from"`
	To         string `parquet:"to"`
	Amount     *int64 `parquet:"amount"`
	Captured   *int64 `parquet:"captured"`
	Paid       *int64 `parquet:"paid"`
	Deadline   *int64 `parquet:"deadline"`
	Memo       string `parquet:"memo"`
	Ref        string `parquet:"ref"`
}

func accountRow(a ledgerrow.Account) ledgerRow {
	l := &a.Limits
	limit := func(l posting.Limit) *int64 { return numberIf(l != 0, l.Amount()) }
	r := ledgerRow{
		Kind: "account", Account: name(a.Name), Asset: Text(string(a.Terms.Asset.Bytes())), Available: new(a.Available), Held: a.Held,
		Floor: string(a.Terms.AppendFloor(nil)), State: a.Terms.State.String(), Daily: limit(l.Daily), Monthly: limit(l.Monthly), Ceiling: limit(l.Ceiling),
		SpentDay: numberIf(l.KeepsSums(), l.SpentDay), SpentMonth: numberIf(l.KeepsSums(), l.SpentMonth), Day: ledgerrow.Date(l.Day),
	}
	if l.Zone != 0 {
		r.Zone = string(l.Zone.Append(nil))
	}
	return r
}

func holdRow(h ledgerrow.Hold, knowsPaid bool) ledgerRow {
	return ledgerRow{
		Kind: "hold", ID: name(h.ID), From: name(h.From), To: name(h.To), Amount: new(h.Amount), Held: h.Held, Captured: new(h.Captured), Paid: numberIf(knowsPaid, h.Paid),
		Deadline: numberIf(h.Deadline != 0, h.Deadline), Memo: Text(string(h.Memo)), Ref: Text(string(h.Ref)), Day: ledgerrow.Date(h.Day),
	}
}

func numberIf(present bool, n int64) *int64 {
	if present {
		return new(n)
	}
	return nil
}

// name tells a name that is empty from one that is missing.
func name(bytes []byte) string { return cmp.Or(Text(string(bytes)), EncodedPrefix) }

func (r ledgerRow) spell(l *line) {
	l.plain(r.Kind)
	l.textsAs(exactCell, r.Account, r.Asset)
	l.numbers(r.Available, &r.Held)
	l.plain(r.Floor, r.State)
	l.numbers(r.Daily, r.Monthly, r.Ceiling)
	l.texts(r.Zone)
	l.numbers(r.SpentDay, r.SpentMonth)
	l.plain(r.Day)
	l.textsAs(exactCell, r.ID, r.From, r.To)
	l.numbers(r.Amount, r.Captured, r.Paid, r.Deadline)
	l.textsAs(exactCell, r.Memo, r.Ref)
}

// exactCell is Cell for a file that will be imported. The importer trims a cell that has no apostrophe, and
// refuses one that looks like a rounded number. Readers of CSV also drop a carriage return before a line feed.
func exactCell(text string) string {
	if strings.Contains(text, "\r") {
		return encode(text)
	}
	cell := Cell(text)
	if cell == text && (sheet.Trim(text) != text || sheet.LooksRounded(text)) {
		return "'" + text
	}
	return cell
}
