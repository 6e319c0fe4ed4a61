package reconcile

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"holdout/internal/operator/sheet"
)

// header is the row that names the columns, and the places of the two that every file has.
type header struct {
	sheet.Header
	id, amount int
}

// places gives the columns that have a name.
func (h header) places(name string) (places []int) {
	for i := range h.Names {
		if strings.EqualFold(h.Names[i], name) {
			places = append(places, i)
		}
	}
	return places
}

func (h header) lacks(name string) bool { return h.places(name) == nil }

// findHeader takes the first line that has both columns.
func (l Layout) findHeader(file io.Reader) (*sheet.Sheet, header, error) {
	var h header
	rows, err := sheet.Open(file, func(candidate sheet.Header) (bool, error) {
		h.Header = candidate
		ids, amounts := h.places(l.IDColumn), h.places(l.AmountColumn)
		switch {
		case len(ids) == 0 || len(amounts) == 0 || l.HeaderLine != 0 && l.HeaderLine != h.Line:
			return false, nil
		case len(ids) > 1 || len(amounts) > 1:
			return false, fmt.Errorf("line %d: two columns are called %q, or two %q; rename one", h.Line, l.IDColumn, l.AmountColumn)
		}
		h.id, h.amount = ids[0], amounts[0]
		return true, nil
	})
	if none, lacks := errors.AsType[sheet.NoHeaderError](err); lacks && l.HeaderLine != 0 {
		err = fmt.Errorf("line %d, which --header-line names, does not have both the columns %q and %q", l.HeaderLine, l.IDColumn, l.AmountColumn)
	} else if lacks {
		err = fmt.Errorf("no line has both the columns %q and %q; name them with --id-column and --amount-column. The first line is %.200q", l.IDColumn, l.AmountColumn, none.FirstLine)
	}
	return rows, h, err
}

// checkTitles refuses a line above the header that could be a payment, as in a file that was sorted with its header.
func (h header) checkTitles() error {
	continued := false // an open quote may have carried a row into this line, whose cells then have no known place
	for i, line := range h.Above {
		if h.couldBePayment(line) || continued && hasNumeral(line) {
			return fmt.Errorf("line %d: %.100q could be a payment, but is above the header; move the header up, or give --header-line %d if all above it are titles", i+1, line, h.Line)
		}
		continued = continued || strings.Count(line, `"`)%2 == 1
	}
	return nil
}

// couldBePayment reports whether a line, with any separator, reaches both columns and has a numeral in the amounts' column or after it.
// A stray separator only moves an amount to the right. What stands around the numeral is never looked at, so no spelling can hide one.
func (h header) couldBePayment(line string) bool {
	return slices.ContainsFunc([]rune(sheet.Separators), func(separator rune) bool {
		cells, err := sheet.NewReader(strings.NewReader(line), separator).Read()
		if err != nil {
			cells = strings.Split(line, string(separator))
		}
		return sheet.Filled(cells) > max(h.id, h.amount) && slices.ContainsFunc(cells[h.amount:], hasNumeral)
	})
}
