package reconcile

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strconv"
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
	written := currencies{}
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
		default:
			if detail, differs := r.difference(j.Direction); differs {
				list(&s.Different, "different", id, r, detail)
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
	case d.State != "posted" && d.State != "captured":
		return "the id is " + d.State
	case d.Cursor.Number == 0:
		return "the id is " + d.State + ", before the ledger kept postings"
	}
	return fmt.Sprintf("the id is %s, but moved nothing within the period, account and asset; it began at %s", d.State, ledgerclient.TimeOf(d.Cursor).Format(time.RFC3339))
}
