package reconcile

import (
	"fmt"
	"regexp"
	"slices"
)

// shiftCheck finds the rows in which a separator outside quotes may have split the amount, or have pushed another cell into its column.
//
// Rows that all have the same width are left to splitCheck. Other widths are common too, since programs add
// and drop empty cells at the end. They are accepted only where no other way to divide the row gives an amount.
type shiftCheck struct {
	header
	style     AmountStyle
	wholeRows bool

	narrowest rowWidth
	joinable  rowWidth // the widest row whose amount makes one number with the next cell

	// The row a,1,200,Rent 7 has a note, or else an amount with words in front that a split number has pushed on.
	// One program writes the whole file, so a row whose amount is surely in its place, and so has no such words, settles that for all.
	doubt   error
	settled bool
}

var hyphenatedName = regexp.MustCompile(`^\d+-\pL{3}`)

type rowWidth struct{ line, cells int }

// filled is the number of cells up to the last that is not empty.
func filled(cells []string) int {
	for len(cells) > 0 && trim(cells[len(cells)-1]) == "" {
		cells = cells[:len(cells)-1]
	}
	return len(cells)
}

// add takes the next row, which has a cell for the amount, and its looseSeparators. Its error may be about an earlier row.
func (c *shiftCheck) add(line int, cells []string, loose []bool) error {
	surplus, following := max(0, len(cells)-c.width, filled(cells)-c.named), cells[c.amount+1:]
	mayHaveShifted := surplus > 0 && slices.Contains(loose[:c.amount+1], true)
	if filled(cells) > c.width || mayHaveShifted && (slices.ContainsFunc(following[:surplus], isBareNumber) || c.splitsNumber(cells, loose, 0)) {
		return fmt.Errorf("line %d: it has %d cells, and the header names only %d; a cell with %q in it must be in quotes", line, len(cells), c.named, c.separator)
	}
	c.addNote(line, cells, loose)
	if c.narrowest.line == 0 || len(cells) < c.narrowest.cells {
		c.narrowest = rowWidth{line, len(cells)}
	}
	if len(cells) > c.joinable.cells && c.splitsNumber(cells, loose, c.amount) {
		c.joinable = rowWidth{line, len(cells)}
	}
	if c.joinable.cells > c.narrowest.cells {
		return fmt.Errorf("line %d: its amount and the next cell could be one number, since it has %d cells and line %d only %d; put such a number in quotes, or give every row all its cells",
			c.joinable.line, c.joinable.cells, c.narrowest.line, c.narrowest.cells)
	}
	return nil
}

func (c *shiftCheck) addNote(line int, cells []string, loose []bool) {
	if c.settled = c.settled || c.wholeRows && len(cells) == c.width || !c.maySplitNumber(cells, loose, 0); c.settled {
		c.doubt = nil
	} else if c.doubt == nil && mayBeNote(cells[c.amount+1]) {
		c.doubt = fmt.Errorf("line %d: its amount could be %.100q, if a comma has split an earlier number; put the amounts in quotes, "+
			"or give --whole-rows if every row has just the header's cells", line, cells[c.amount+1])
	}
}

// finish fails if the whole file has left a row in doubt.
func (c *shiftCheck) finish() error { return c.doubt }

// splitsNumber is maySplitNumber without the rows that are left to addNote.
func (c *shiftCheck) splitsNumber(cells []string, loose []bool, column int) bool {
	return c.maySplitNumber(cells, loose, column) && (!mayBeNote(cells[c.amount+1]) || c.maySplitNumber(cells, loose, c.amount))
}

// maySplitNumber reports whether the amount may end in a later cell, because commas have split a number that begins between a column and the amount's.
func (c *shiftCheck) maySplitNumber(cells []string, loose []bool, column int) bool {
	if c.separator != ',' || c.amount+1 == len(cells) {
		return false
	}
	// Among minor units, "1250,2 coffees" has no decimal comma. Among whole amounts "12,50 Kč" may have one, but not "1250,7-Eleven".
	style, next := c.style, cells[c.amount+1]
	if !isBareNumber(next) && (style.Decimals < 0 || style.Decimals == 0 && hyphenatedName.MatchString(next)) {
		style.DecimalMark = "."
	}
	for first := column; first <= c.amount; first++ {
		for last := first + 1; first != c.id && last < min(len(cells), first+mostGroups) && loose[last-1]; last++ {
			if style.couldJoin(cells[first : last+1]) {
				return mayHaveAmount(next)
			}
		}
	}
	return false
}
