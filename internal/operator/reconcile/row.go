package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"holdout/internal/operator/sheet"
)

// A payment is one row of the file.
type payment struct {
	line     int
	id       string
	amount   int64
	currency string // its code or sign, if the file gives one

	refund     bool // a column says that it goes back, so its id may be that of the payment which it refunds
	correction bool // it changes the amount of another row with its id
	optional   bool // the ledger need not have it
}

// readRow gives the payment of a row, or else the reason to pass over the row.
func (t *table) readRow(cells []string) (p payment, passOver string, err error) {
	if err := t.checkWidth(cells); err != nil {
		return p, "", err
	}
	count := len(cells)
	cells = append(cells, make([]string, max(0, len(t.Names)-count))...)[:len(t.Names)]
	said := make([]meaning, len(cells))
	for i, c := range t.columns {
		cells[i] = sheet.Unguard(cells[i])
		if c.meanings != nil {
			said[i] = c.meanings[strings.ToLower(cells[i])]
		}
	}
	if i := slices.Index(said, skipped); i >= 0 {
		return p, fmt.Sprintf("its %q is %.100q", t.Names[i], cells[i]), nil
	}
	if i := slices.Index(said, overhead); i >= 0 && (cells[t.id] == "" || cells[t.amount] == "" && (t.debit < 0 || cells[t.debit] == "")) {
		return p, fmt.Sprintf("its %q is %q, and it names no payment", t.Names[i], cells[i]), nil
	}
	if count <= max(t.id, t.amount) && t.debit < 0 {
		return p, "", fmt.Errorf("it has %d cells, and so no id or no amount; remove it if it is a note", count)
	}
	if p.id, err = parseID(cells[t.id]); err != nil {
		return p, "", fmt.Errorf("the id %.100q: %w", cells[t.id], err)
	}
	err = t.readAmount(&p, cells)
	if err := cmp.Or(t.checkExplained(cells, err == nil && p.currency == "", p.amount > 0 && !t.hasColumn(kinds)), err); err != nil {
		return p, "", err
	}
	err = t.readKinds(&p, cells, said)
	return p, "", err
}

// checkExplained refuses a row that has something in a column of unknown meaning.
// If its amount has no currency, that of a fee or a balance is the only one that the row gives, and cannot be passed over.
// Likewise, a word within a note may be the only status of a payment. It is not looked for in a refund, whose note often says what was cancelled.
func (t *table) checkExplained(cells []string, lacksCurrency, lacksStatus bool) error {
	var unknown []string
	for i, cell := range cells {
		alarming := t.columns[i].role == descriptive && (alarmingWords[strings.ToLower(cell)] || currencyCell.MatchString(cell) && currencyNamed(cell) != "" ||
			lacksCurrency && isMoney(cell) || lacksStatus && mentionsStatus(cell))
		if t.columns[i].role == unexplained && cell != "" || alarming {
			if !utf8.ValidString(t.Names[i]) {
				return fmt.Errorf("the name of the column %.100q is not UTF-8; save the file as CSV in UTF-8", t.Names[i])
			}
			unknown = append(unknown, fmt.Sprintf("the column %.100q has %.40q", t.Names[i], cell))
		}
	}
	if unknown == nil {
		return nil
	}
	return fmt.Errorf("%s, which may give a currency, a direction or a status; say what each such column is with --currency-column NAME, --debit-column NAME, "+
		"or --count, --negate and --skip NAME=VALUE, or give --ignore-column NAME if it gives none of these", strings.Join(unknown, ", and "))
}

// readAmount reads the amount with all that the row, the header and the titles say of its currency.
func (t *table) readAmount(p *payment, cells []string) (err error) {
	stated := t.currency
	for i, cell := range cells {
		if t.columns[i].role != currencyCodes {
			continue
		}
		if !currencyCell.MatchString(cell) {
			return fmt.Errorf("the column %q has %.40q, which is no code or sign of a currency; give --ignore-column if it is not the amount's currency", t.Names[i], cell)
		}
		if stated, err = oneCurrency(stated, strings.ToUpper(cell)); err != nil {
			return fmt.Errorf("the column %q: %w; give --ignore-column if it is not the amount's currency, or --ignore-units if the header and the titles give none", t.Names[i], err)
		}
	}
	if t.wholeUnits && !t.givesDecimals(stated) {
		return errNeedsDecimals
	}
	read := func(place int) (amount int64, err error) {
		if amount, p.currency, err = t.parse(cells[place], cmp.Or(p.currency, stated)); err != nil {
			return 0, fmt.Errorf("the amount %.100q: %w", cells[place], err)
		}
		return amount, nil
	}
	hasDebit := t.debit >= 0 && cells[t.debit] != ""
	if cells[t.amount] != "" || !hasDebit {
		if p.amount, err = read(t.amount); err != nil || !hasDebit {
			return err
		}
	}
	debit, err := read(t.debit)
	switch {
	case err != nil || debit == 0:
		return err
	case p.amount != 0:
		return fmt.Errorf("it has amounts in both %q and %q", t.Names[t.amount], t.Names[t.debit])
	case debit < 0 && !t.SignedDebits:
		return errors.New("its debit is negative, and so could go either way; give --signed-debits if every debit is written so")
	case debit > 0 && t.SignedDebits:
		return errors.New("its debit has no minus in spite of --signed-debits, and so could go either way; write all debits alike")
	}
	p.amount, p.refund = min(debit, -debit), true
	return nil
}

// readKinds applies what the columns of directions, statuses and types say.
func (t *table) readKinds(p *payment, cells []string, said []meaning) error {
	written := p.amount
	if slices.Contains(said, negated) {
		p.amount = -written
	}
	for i, m := range said {
		if t.columns[i].role == descriptive && p.amount > 0 && plainKinds[strings.ToLower(cells[i])] == backward {
			m = backward
		}
		switch {
		case m == unknown && t.columns[i].role == kinds:
			return fmt.Errorf("the column %q has %.100q; give --count %.200q if such a row's amount counts as it is written, --negate if it goes the other way, "+
				"or --skip if it moved no money, or give --ignore-column if the column says nothing of that", t.Names[i], cells[i], t.Names[i]+"="+cells[i])
		case m == negated && written < 0, m == forward && p.amount < 0, m == backward && p.amount > 0:
			return fmt.Errorf("the column %q has %q, which contradicts the amount's sign; give --count %.200q if such a row's amount counts as it is written, "+
				"or --negate if it only lacks its minus, or give --ignore-column if the column says nothing of that", t.Names[i], cells[i], t.Names[i]+"="+cells[i])
		}
		if m == forward {
			t.columns[i].settleOn(strings.ToLower(cells[i]))
		}
		p.refund = p.refund || m == backward || m == negated || m == adjustment
		p.correction, p.optional = p.correction || m == correction, p.optional || m == overhead
	}
	return nil
}
