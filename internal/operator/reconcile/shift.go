package reconcile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// shiftCheck finds the rows in which a separator outside quotes may have split the amount, or have pushed another cell into its column.
//
// Rows that all have the same width are left to splitCheck. Other widths are common too, since programs add
// and drop empty cells at the end. They are accepted only where no other way to divide the row gives an amount.
type shiftCheck struct {
	header
	style AmountStyle

	narrowest rowWidth
	joinable  rowWidth // the widest row whose amount makes one number with the next cell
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

// splitsNumber reports whether the amount may end in a later cell, because commas have split a number that begins between a column and the amount's.
func (c *shiftCheck) splitsNumber(cells []string, loose []bool, column int) bool {
	if c.separator != ',' || c.amount+1 == len(cells) || !looksLikeAmount(cells[c.amount+1]) {
		return false
	}
	// Among minor units, "1250,2 coffees" has no decimal comma. Among whole amounts "12,50 Kč" may have one, but not "1250,7-Eleven".
	style, next := c.style, cells[c.amount+1]
	if !isBareNumber(next) && (style.Decimals < 0 || style.Decimals == 0 && hyphenatedName.MatchString(next)) {
		style.DecimalMark = "."
	}
	for first := column; first <= c.amount; first++ {
		for last := first + 1; first != c.id && last < min(len(cells), first+mostGroups) && loose[last-1]; last++ {
			number := numberAcrossCells(strings.Join(cells[first:last+1], ","))
			if _, err := style.minorUnits(number); number != "" && !errors.Is(err, errNoNumber) {
				return true
			}
		}
	}
	return false
}
