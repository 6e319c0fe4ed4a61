package reconcile

import (
	"cmp"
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

// direction finds the way in which the file's positive amounts move money. A file does not say whether it lists what an account
// got or what it paid, but it has one rule for all its rows. So the majority decides, and the others are differences.
func (j *job) direction(ctx context.Context) (Direction, error) {
	if j.Account == "" {
		return Unknown, nil
	}
	var listed, others int // the votes of the file's positive payments and negative refunds, and those that only break a tie
	err := j.work.Each(func(_ string, data []byte) error {
		if r := decode(data); r.moved != nil {
			vote := r.moved.Sign()
			if r.refund || r.amount < 0 { // a chargeback is a plain transfer in the ledger, so only the file's sign shows it
				vote = -vote
			}
			if r.line != 0 && r.refund == (r.amount < 0) {
				listed += vote
			} else {
				others += vote
			}
		}
		return ctx.Err()
	})
	if cmp.Or(listed, others) < 0 {
		return OutOf, err
	}
	return Into, err
}

func (j *job) report(ctx context.Context, out io.Writer) (s Summary, err error) {
	if s.Direction, err = j.direction(ctx); err != nil {
		return Summary{}, err
	}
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
			cells[4] = r.ledgerAmount(s.Direction).String()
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
			if detail, differs := r.difference(s.Direction); differs {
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
