package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"holdout/internal/operator/sheet"
)

// A role is what a column gives. It follows from a flag or from the column's name, and never from what the cells look like:
// two rows cannot show whether "H" is an initial, a direction or a status.
type role int

const (
	unexplained role = iota // its cells must be empty
	ignored
	descriptive
	ids
	amounts
	currencyCodes
	kinds // a direction, a status or a type
)

// A meaning is what a value in a column of kinds says of its row.
type meaning int

const (
	unknown    meaning = iota
	counted            // the amount counts with its own sign
	forward            // likewise, but it cannot be negative
	backward           // it cannot be positive, and may have the id of the payment that it refunds
	negated            // likewise, but it is written without its minus
	adjustment         // it has either sign, and is summed with the refunds of its id
	correction         // it is summed with the payment of its id
	overhead           // a fee or a payout, which the ledger need not have
	skipped
)

func meanings(values map[meaning]string) map[string]meaning {
	byValue := map[string]meaning{}
	for m, text := range values {
		for value := range strings.FieldsSeq(text) {
			byValue[value] = m
		}
	}
	return byValue
}

type column struct {
	role
	dates    bool
	plain    bool               // its meanings are the plainKinds, and no row has yet had one that goes forward
	meanings map[string]meaning // by value, in lower case
}

// isChecked reports whether a row fails if another column's cell stands in this one.
// That is not so for a status that may be empty or a number, as its neighbours often are.
func (c column) isChecked() bool {
	if c.role != kinds {
		return c.role == ids || c.role == currencyCodes
	}
	for value := range c.meanings {
		if value == "" || hasNumeral(value) {
			return false
		}
	}
	return true
}

// settleOn lets a column have only one plain word for a payment. Beside "deposit", a "payment" may go the other way.
func (c *column) settleOn(word string) {
	if c.plain {
		maps.DeleteFunc(c.meanings, func(value string, m meaning) bool { return m == forward && value != word })
		c.plain = false
	}
}

// table is a file's header, with the role of each column.
type table struct {
	Layout
	header
	columns    []column
	debit      int    // the column of amounts that go the other way, or -1
	currency   string // of every row, if the header or a title gives one
	wholeUnits bool   // the amounts are known not to be minor units
}

func newTable(l Layout, h header) (*table, error) {
	known, with := processorOf(h)
	t := &table{Layout: l, header: h, columns: make([]column, len(h.Names)), debit: -1}
	t.DebitColumn, t.CurrencyColumn = cmp.Or(l.DebitColumn, with.debit), cmp.Or(l.CurrencyColumn, with.currency)
	if err := t.readUnit(unitsOfName(h.Names[h.amount]), unitsOfName(t.DebitColumn)); err != nil {
		return nil, err
	}
	for i, name := range h.Names {
		t.columns[i] = t.byName(name, known)
	}
	for _, name := range l.IgnoredColumns {
		for _, i := range h.places(name) {
			t.columns[i] = column{role: ignored}
		}
	}
	if err := errors.Join(t.explain("--count", l.Count, counted), t.explain("--negate", l.Negate, negated), t.explain("--skip", l.Skip, skipped)); err != nil {
		return nil, err
	}
	if t.CurrencyColumn != "" {
		if _, err := t.assign(t.CurrencyColumn, currencyCodes); err != nil {
			return nil, err
		}
	}
	if t.DebitColumn != "" {
		var err error
		if t.debit, err = t.assign(t.DebitColumn, amounts); err != nil {
			return nil, err
		}
	}
	t.columns[h.id].role, t.columns[h.amount].role = ids, amounts // which keep their meanings, as for --skip id=Total
	stated, mentioned := unitsOfTitles(h.Above)
	if t.hasColumn(currencyCodes) || t.currency != "" && !sharedSigns[t.currency] {
		mentioned = nil // they may be those of fees or totals
	}
	if err := t.readUnit(mentioned, stated); err != nil {
		return nil, fmt.Errorf("above the header, %w", err)
	}
	t.wholeUnits, t.WholeRows = t.currency != "" || known.kinds != nil, l.WholeRows || known.kinds != nil
	return t, nil
}

func (t *table) hasColumn(r role) bool {
	return slices.ContainsFunc(t.columns, func(c column) bool { return c.role == r })
}

func (t *table) byName(name string, known processor) column {
	words := wordsOf(name)
	if t.currency != "" { // the amounts have their own currency, so that of "Fee (EUR)" says nothing of them
		words = slices.DeleteFunc(words, func(word string) bool { return currencyNamed(word) != "" })
	}
	switch {
	case known.kinds != nil && strings.EqualFold(name, known.kindColumn):
		return column{role: kinds, meanings: maps.Clone(known.kinds)}
	case known.kinds != nil && known.others.MatchString(strings.ToLower(name)):
		return column{role: ignored}
	case isNamedBy(words, currencyWords):
		return column{role: currencyCodes}
	case isNamedBy(words, kindWords):
		return column{role: kinds, plain: true, meanings: maps.Clone(plainKinds)}
	case isNamedBy(words, descriptiveWords, dateWords):
		return column{role: descriptive, dates: isNamedBy(words, dateWords)}
	}
	return column{role: unexplained}
}

func (t *table) assign(name string, r role) (place int, err error) {
	places := t.places(name)
	if len(places) != 1 || places[0] == t.id || places[0] == t.amount {
		return 0, fmt.Errorf("the header must have one column %q beside the ids and the amounts", name)
	}
	t.columns[places[0]] = column{role: r, meanings: t.columns[places[0]].meanings}
	return places[0], nil
}

// explain takes the values of a flag, each of the form COLUMN=VALUE.
func (t *table) explain(flag string, rules []string, m meaning) error {
	for _, rule := range rules {
		name, value, ok := strings.Cut(rule, "=")
		if !ok || t.lacks(sheet.Trim(name)) {
			return fmt.Errorf("%s %q must be COLUMN=VALUE, with a column of the header", flag, rule)
		}
		value = strings.ToLower(sheet.Trim(value))
		for _, i := range t.places(sheet.Trim(name)) {
			c := &t.columns[i]
			if c.meanings == nil {
				c.meanings = map[string]meaning{}
			}
			if c.role != ignored && c.role != currencyCodes { // in which other values need no meaning
				c.role = kinds
			}
			c.meanings[value] = m
			if m == counted && plainKinds[value] == forward {
				c.settleOn(value)
			}
		}
	}
	return nil
}
