package reconcile

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"holdout/internal/operator/export"
	"holdout/internal/operator/ledgerclient"
)

func (j *job) report(ctx context.Context, out io.Writer) (s Summary, err error) {
	s.From = j.state.From
	table := csv.NewWriter(out)
	table.Write([]string{"problem", "id", "line", "file_amount", "ledger_amount", "detail"})
	list := func(count *uint64, problem, id string, r record, detail string) {
		*count++
		cells := []string{problem, export.Cell(export.Text(id)), "", "", "", detail}
		if r.line != 0 {
			cells[2], cells[3] = strconv.Itoa(r.line), strconv.FormatInt(r.amount, 10)
		}
		if r.moved != nil {
			cells[4] = r.ledgerAmount(j.Direction).String()
		}
		table.Write(cells)
	}
	written, byDecimals := currencies{}, map[int]string{} // an asset for each usual number of decimal places that --decimals has served
	var missingKeys []string
	var missing []record
	explainMissing := func() error {
		var ids []string
		for _, key := range missingKeys {
			ids = append(ids, idOf(key))
		}
		decisions, err := j.Client.Lookup(ctx, ids)
		for i, d := range decisions {
			detail := whyMissing(d)
			switch r := missing[i]; {
			case r.elsewhere:
				detail = "the id moved money in the period, but not of this account and asset"
			case r.optional && d.State == "":
				j.passOver(r.line, "it is a fee or a payout that the ledger does not have")
				continue
			case !r.optional && d.State != "" && missingKeys[i] == refundKey(ids[i]):
				detail = "the id is " + d.State + ", but no money went back under it or as its refund within the period, account and asset"
				if d.Captured > 0 {
					detail += "; if a POST drew on this hold, list the refund under its own id, or both rows under the id of that POST"
				}
			}
			list(&s.Missing, "missing", ids[i], missing[i], detail)
		}
		missingKeys, missing = nil, nil
		return err
	}
	err = j.work.Each(func(key string, data []byte) error {
		switch id, r := idOf(key), decode(data); {
		case r.repeatedAt != 0 && !r.byOriginal:
			list(&s.Repeated, "repeated", id, r, fmt.Sprintf("the file has this id again at line %d", r.repeatedAt))
		case r.line == 0 && !r.paid:
		case r.line == 0:
			list(&s.Extra, "extra", id, r, "the file does not have this payment")
		case r.moved == nil:
			if missingKeys, missing = append(missingKeys, key), append(missing, r); len(missing) == lookupsAtOnce {
				return explainMissing()
			}
		default:
			_, ownDecimals := j.DecimalsOf[r.currency]
			if places, known := usualDecimals(r.asset); known && !ownDecimals && j.Decimals > 0 {
				byDecimals[places] = r.asset
			}
			detail, differs := r.difference(j.Scope)
			detail = cmp.Or(detail, j.decimalsDifference(r.currency, r.asset))
			if differs || detail != "" {
				list(&s.Different, "different", id, r, detail)
			} else if len(byDecimals) > 1 {
				list(&s.Different, "different", id, r, "one --decimals cannot serve "+strings.Join(slices.Sorted(maps.Values(byDecimals)), " and ")+
					"; give --decimals CODE=N and a column of currencies, or reconcile each asset apart")
			} else if other := written.add(r.asset, r.currency); other != "" {
				list(&s.Different, "different", id, r, fmt.Sprintf("the file has both %s and %s for one asset of the ledger", r.currency, other))
			} else {
				s.Matched++
			}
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
	case d.Captured > 0 && d.State != "captured":
		return fmt.Sprintf("the hold is %s, and %d of it was captured, but under other ids of the file or outside the period, account and asset", d.State, d.Captured)
	case d.State != "posted" && d.State != "captured":
		return "the id is " + d.State
	case d.Cursor.Number == 0:
		return "the id is " + d.State + ", before the ledger kept postings"
	}
	return fmt.Sprintf("the id is %s, but moved nothing within the period, account and asset; it began at %s", d.State, ledgerclient.TimeOf(d.Cursor).Format(time.RFC3339))
}
