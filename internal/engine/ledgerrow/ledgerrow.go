// Package ledgerrow is an account or an open hold as one row of the file by which a ledger moves. It does no I/O.
//
// The importer, the gateway and the leader all read a row's cells with this package, so the leader refuses no row that the importer has passed.
package ledgerrow

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"holdout/internal/posting"
)

// The columns of each kind of row, in the order of its cells. The names of its accounts and its id come first.
var (
	AccountColumns = [...]string{"account", "asset", "available", "held", "floor", "state", "daily", "monthly", "ceiling", "zone", "spent_day", "spent_month", "day"}
	HoldColumns    = [...]string{"id", "from", "to", "amount", "held", "captured", "paid", "deadline", "memo", "ref", "day"}
)

// Account has a Limits.Day of zero if its row gives no date for its sums.
type Account = posting.Side

// Hold is an open hold, with the values that LOOKUP gives.
type Hold struct {
	ID, From, To                 []byte
	Amount, Held, Captured, Paid int64
	Deadline                     int64 // in Unix milliseconds; zero for none
	Memo, Ref                    []byte
	Day                          posting.Day // on which it was counted in its payer's sums; zero for none
}

// ParseAccount reads cells in the order of AccountColumns. One that is empty or missing has its default.
func ParseAccount(cells [][]byte) (Account, error) {
	r := reader{cells: cells, columns: AccountColumns[:]}
	a := Account{Name: r.next()}
	t, l := &a.Terms, &a.Limits
	t.Asset, _ = posting.AssetOf(r.text(posting.MaxAssetBytes))
	a.Available, a.Held = r.number(math.MinInt64, 0), r.number(0, 0)
	if floor := r.next(); bytes.EqualFold(floor, []byte("none")) {
		t.Unlimited, t.OpenedUnlimited = true, true
	} else {
		t.Floor = r.parseNumber(floor, math.MinInt64, 0)
	}
	t.State = r.state()
	l.Daily, l.Monthly, l.Ceiling, l.Zone = r.limit(), r.limit(), r.limit(), r.zone()
	l.SpentDay, l.SpentMonth = r.number(0, 0), r.number(0, 0)
	if day := r.day(); l.KeepsSums() {
		l.Day = day
	}
	switch {
	case r.err != nil:
		return a, r.err
	case a.Available > math.MaxInt64-a.Held:
		return a, errors.New("available and held together are above the largest amount")
	case !l.KeepsSums() && l.SpentDay|l.SpentMonth != 0:
		return a, errors.New("spent_day and spent_month are kept only with a daily or a monthly limit")
	}
	return a, nil
}

// ParseHold is ParseAccount for HoldColumns.
func ParseHold(cells [][]byte) (Hold, error) {
	r := reader{cells: cells, columns: HoldColumns[:]}
	h := Hold{ID: r.next(), From: r.next(), To: r.next(), Amount: r.number(1, 0), Held: r.number(1, 0)}
	h.Captured, h.Paid, h.Deadline = r.number(0, 0), r.number(0, 0), r.moment()
	h.Memo, h.Ref, h.Day = r.text(posting.MaxMemoBytes), r.text(posting.MaxRefBytes), r.day()
	if h.Amount == 0 {
		h.Amount = h.Held
	}
	switch {
	case r.err != nil:
		return h, r.err
	case len(h.ID) == 0:
		return h, errors.New("the id is empty")
	case h.Held == 0:
		return h, errors.New("held is empty, but an open hold holds at least 1")
	case bytes.Equal(h.From, h.To):
		return h, errors.New("the payer and the payee are the same account")
	}
	return h, nil
}

const secondsPerDay = 24 * 60 * 60

// Date spells a day as the column `day` has it. It is empty for none.
func Date(d posting.Day) string {
	if d == 0 {
		return ""
	}
	return time.Unix((int64(d)-int64(posting.EpochDay))*secondsPerDay, 0).UTC().Format(time.DateOnly)
}

// reader takes a row's cells in order, and keeps the first mistake.
type reader struct {
	cells   [][]byte
	columns []string
	taken   int
	err     error
}

func (r *reader) next() []byte {
	if r.taken++; r.taken > len(r.cells) {
		return nil
	}
	return r.cells[r.taken-1]
}

func (r *reader) fail(cell []byte, wanted string) {
	if r.err == nil {
		r.err = fmt.Errorf("%s is %.80q, but must be %s", r.columns[r.taken-1], string(cell), wanted)
	}
}

func (r *reader) text(mostBytes int) []byte {
	cell := r.next()
	if len(cell) > mostBytes {
		r.fail(cell, fmt.Sprintf("at most %d bytes long", mostBytes))
	}
	return cell
}

func (r *reader) number(least, ifEmpty int64) int64 { return r.parseNumber(r.next(), least, ifEmpty) }

func (r *reader) parseNumber(cell []byte, least, ifEmpty int64) int64 {
	if len(cell) == 0 {
		return ifEmpty
	}
	n, ok := parseInteger(cell)
	if !ok {
		r.fail(cell, "a 64-bit integer in plain digits, with no fraction, separator or exponent")
	} else if n < least {
		r.fail(cell, fmt.Sprintf("at least %d", least))
	}
	return n
}

// parseInteger is strconv.ParseInt, but four times as fast for the usual amount. Each row is read by three processes.
func parseInteger(text []byte) (n int64, ok bool) {
	const safeDigits = 18
	for _, c := range text {
		if c < '0' || c > '9' || len(text) > safeDigits {
			n, err := strconv.ParseInt(string(text), 10, 64)
			return n, err == nil
		}
		n = 10*n + int64(c-'0')
	}
	return n, true
}

// moment is zero for none. One in seconds would be in 1970, and its hold would be released as soon as the import ended.
func (r *reader) moment() int64 {
	cell := r.next()
	if len(cell) == 0 || string(cell) == "0" {
		return 0
	}
	millis, ok := posting.ParseMillis(string(cell))
	if !ok {
		r.fail(cell, "a time in Unix milliseconds, from the year 2000 on")
	}
	return int64(millis)
}

func (r *reader) limit() posting.Limit { return posting.LimitOf(r.number(0, -1)) }

func (r *reader) state() posting.State {
	cell := r.next()
	for s := posting.StateOpen; s <= posting.StateClosed; s++ {
		if len(cell) == 0 || bytes.EqualFold(cell, []byte(s.String())) {
			return s
		}
	}
	r.fail(cell, "open, nodebit, frozen or closed")
	return 0
}

func (r *reader) zone() posting.Zone {
	cell := r.next()
	zone, ok := posting.ParseZone(cell)
	if !ok && len(cell) > 0 {
		r.fail(cell, "an offset such as +05:30, in quarter hours from -12:00 to +14:00")
	}
	return zone
}

func (r *reader) day() posting.Day {
	cell := r.next()
	if len(cell) == 0 {
		return 0
	}
	date, err := time.Parse(time.DateOnly, string(cell))
	day := date.Unix()/secondsPerDay + int64(posting.EpochDay)
	if err != nil || day <= 0 {
		r.fail(cell, "a date since 1970 such as 2027-01-08")
	}
	return posting.Day(day)
}
