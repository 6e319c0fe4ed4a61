package reconcile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"holdout/internal/operator/sheet"
)

var (
	// wholeDate matches a cell that has a day with its year, perhaps a time, and nothing else.
	wholeDate = regexp.MustCompile(`^(\d{4}[-/]\d\d[-/]\d\d|\d\d?[-/.]\d\d?[-/.]\d{4})([T ]\d\d?:\d\d(:\d\d(\.\d+)?)? ?(Z|UTC|[-+]\d\d:?\d\d)?)?$`)
	// No comma can continue a number that ends with a point and one or two digits, since a group of thousands has three.
	endsWithCents = regexp.MustCompile(`\.\d\d?$`)
)

func hasNumeral(cell string) bool { return strings.ContainsFunc(cell, unicode.IsNumber) }

// checkWidth refuses a row whose amount may have been cut short or pushed on by a separator that lacks its quotes.
// The header's width alone does not rule that out, since some programs drop the empty cells at the end of a row.
func (t *table) checkWidth(cells []string) error {
	switch named := sheet.Filled(t.Names); {
	case sheet.Filled(cells) > named:
		return fmt.Errorf("it has %d cells, and the header names only %d; a cell with %q in it must be in quotes", len(cells), named, t.Separator)
	case !t.mayBeShifted(cells):
		return nil
	case len(cells) != len(t.Names):
		return fmt.Errorf("it has %d cells, and the header %d, so its amount may go on or stand in a later one; "+
			"a cell with %q in it must be in quotes, and every row must have the header's cells", len(cells), len(t.Names), t.Separator)
	case !t.WholeRows:
		return fmt.Errorf("a number follows its amount, and may belong to it or be the real amount if a cell with %q in it lacks quotes; "+
			"give --whole-rows if no row lacks its last cells", t.Separator)
	}
	return nil
}

// mayBeShifted reports whether a stray separator could have changed the amount and nothing else that is checked.
// One that stands before the id, a currency or a status moves that cell too, and the row then fails by it.
func (t *table) mayBeShifted(cells []string) bool {
	first, last := t.amount, t.amount
	if t.debit >= 0 {
		first, last = min(first, t.debit), max(last, t.debit)
	}
	mayBeAmount := func(cell string) bool { return hasNumeral(cell) && !wholeDate.MatchString(sheet.Trim(cell)) }
	if last+1 >= len(cells) || slices.ContainsFunc(t.columns[last+1:], column.isChecked) || !slices.ContainsFunc(cells[last+1:], mayBeAmount) {
		return false
	}
	if first == 0 { // the id stands between the two columns of amounts
		return true
	}
	before := t.columns[first-1]
	if !before.isChecked() && !(before.dates && wholeDate.MatchString(sheet.Trim(cells[first-1]))) || last-first > 1 {
		return true
	}
	next, _ := utf8.DecodeRuneInString(sheet.Trim(cells[last+1]))
	return t.Separator == ',' && unicode.IsNumber(next) && mayBeAmount(cells[last+1]) && hasNumeral(cells[last]) && !endsWithCents.MatchString(cells[last])
}
