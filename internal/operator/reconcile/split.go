package reconcile

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"strings"
)

// splitCheck finds the rows that can be read in two ways, although their width is right. Under the header id,amount,note, the row a,1,234.50
// has an amount of 1 and a note, or an amount of 1,234.50 and no note. A split number in an earlier column moves the amount likewise.
//
// The second reading takes a writer that drops empty cells at the end of a row, and also writes commas in numbers without quotes.
// One program writes the whole file, so any row that shows another habit settles the question for all.
type splitCheck struct {
	header
	style              AmountStyle
	keepsCells         bool
	thousands, decimal commaUse
}

// A commaUse is one thing that a comma in a number can mean.
type commaUse struct {
	ruledOut bool
	suspect  error // about the first row that may have such a comma
}

// mostGroups is how many groups of digits an amount of 64 bits can have.
const mostGroups = 9

var (
	ungroupedThousands = regexp.MustCompile(`^[^.,]*\d[ ']?\d{3}`)
	decimalPoint       = regexp.MustCompile(`\.(\d{1,2}|\d{4,})(\D|$)`)
)

func newSplitCheck(h header, l Layout) *splitCheck {
	return &splitCheck{
		header: h, style: l.AmountStyle, keepsCells: l.WholeRows,
		thousands: commaUse{ruledOut: h.separator != ',' || l.DecimalMark == ","},
		decimal:   commaUse{ruledOut: h.separator != ',' || l.DecimalMark == "." || l.Decimals < 0},
	}
}

// add takes the row that the reader has just read, and its looseSeparators.
func (c *splitCheck) add(line int, cells []string, loose []bool, reader *csv.Reader) {
	if c.keepsCells = c.keepsCells || len(cells) >= c.named && filled(cells) < len(cells); c.keepsCells || c.thousands.ruledOut && c.decimal.ruledOut {
		return
	}
	amount := plain(cells[c.amount])
	quoted := strings.Contains(amount, ",")
	c.thousands.ruledOut = c.thousands.ruledOut || quoted || ungroupedThousands.MatchString(amount)
	c.decimal.ruledOut = c.decimal.ruledOut || quoted || decimalPoint.MatchString(amount)
	if c.amount+1 == len(cells) {
		return
	}
	touchesNext := func(i int) bool { // no quotes or spaces set the two apart
		_, start := reader.FieldPos(i)
		_, next := reader.FieldPos(i + 1)
		return loose[i] && next-start == len(cells[i])+1
	}
	for first := range c.amount + 1 {
		// In India's grouping, as in 1,23,456, only the last group makes it a number.
		for last := first + 1; first != c.id && last < min(len(cells), first+mostGroups) && touchesNext(last-1); last++ {
			c.consider(&c.thousands, ".", line, cells, first, last)
			c.consider(&c.decimal, ",", line, cells, first, last)
			if len(cells[last]) != 2 {
				break
			}
		}
	}
}

func (c *splitCheck) consider(use *commaUse, decimalMark string, line int, cells []string, first, last int) {
	if use.ruledOut || use.suspect != nil {
		return
	}
	style, next := c.style, cells[c.amount+1]
	style.DecimalMark = decimalMark
	if style.couldJoin(cells[first:last+1]) && mayHaveAmount(next) && (first == c.amount || !mayBeNote(next)) { // the rest is left to shiftCheck.addNote
		use.suspect = fmt.Errorf("line %d: %.100q could be two cells, or one number in a row that lacks its last cell; put such a number in quotes, "+
			"or give --whole-rows if no row lacks a cell", line, strings.Join(cells[first:last+1], ","))
	}
}

// finish fails if the whole file has left a row in doubt.
func (c *splitCheck) finish() error {
	for _, use := range []commaUse{c.thousands, c.decimal} {
		if use.suspect != nil && !use.ruledOut && !c.keepsCells {
			return use.suspect
		}
	}
	return nil
}
