package reconcile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const separators = ",;\t|"

// header is the row that names the columns.
type header struct {
	line       int
	offset     int // of the row after it
	separator  rune
	names      []string
	id, amount int
	above      []string // the lines before it
}

// places gives the columns that have a name.
func (h header) places(name string) (places []int) {
	for i := range h.names {
		if strings.EqualFold(h.names[i], name) {
			places = append(places, i)
		}
	}
	return places
}

func (h header) lacks(name string) bool { return h.places(name) == nil }

// findHeader takes the first line that has both columns, with whichever separator that line uses.
func (l Layout) findHeader(start []byte) (header, error) {
	var h header
	for line := range bytes.Lines(start) {
		h.line, h.offset = h.line+1, h.offset+len(line)
		if bytes.Contains(bytes.TrimSpace(line), []byte("\r")) && !bytes.Contains(line, []byte{0}) {
			return h, errors.New("its lines end with a carriage return alone, as on old Macs; save it as CSV in UTF-8")
		}
		for _, h.separator = range separators {
			h.names, _ = newReader(bytes.NewReader(line), h.separator).Read()
			for i, name := range h.names {
				h.names[i] = trim(name)
			}
			ids, amounts := h.places(l.IDColumn), h.places(l.AmountColumn)
			switch {
			case len(ids) == 0 || len(amounts) == 0 || l.HeaderLine != 0 && l.HeaderLine != h.line:
			case len(ids) > 1 || len(amounts) > 1:
				return h, fmt.Errorf("line %d: two columns are called %q, or two %q; rename one", h.line, l.IDColumn, l.AmountColumn)
			default:
				h.id, h.amount = ids[0], amounts[0]
				return h, nil
			}
		}
		h.above = append(h.above, strings.TrimRight(string(line), "\r\n"))
	}
	first, _, _ := bytes.Cut(start, []byte("\n"))
	switch {
	case bytes.HasPrefix(start, []byte("PK\x03\x04")) || bytes.HasPrefix(start, []byte("\xd0\xcf\x11\xe0")):
		return h, errors.New("it is a workbook or an archive; save its sheet as CSV")
	case bytes.Contains(first, []byte{0}):
		return h, errors.New("it is not text, or is UTF-16 without a byte order mark; save it as CSV in UTF-8")
	case l.HeaderLine != 0:
		return h, fmt.Errorf("line %d, which --header-line names, does not have both the columns %q and %q", l.HeaderLine, l.IDColumn, l.AmountColumn)
	}
	return h, fmt.Errorf("no line has both the columns %q and %q; name them with --id-column and --amount-column. The first line is %.200q", l.IDColumn, l.AmountColumn, bytes.TrimSpace(first))
}

// checkTitles refuses a line above the header that could be a payment, as in a file that was sorted with its header.
func (h header) checkTitles() error {
	continued := false // an open quote may have carried a row into this line, whose cells then have no known place
	for i, line := range h.above {
		if h.couldBePayment(line) || continued && hasNumeral(line) {
			return fmt.Errorf("line %d: %.100q could be a payment, but is above the header; move the header up, or give --header-line %d if all above it are titles", i+1, line, h.line)
		}
		continued = continued || strings.Count(line, `"`)%2 == 1
	}
	return nil
}

// couldBePayment reports whether a line, with any separator, reaches both columns and has a numeral in the amounts' column or after it.
// A stray separator only moves an amount to the right. What stands around the numeral is never looked at, so no spelling can hide one.
func (h header) couldBePayment(line string) bool {
	return slices.ContainsFunc([]rune(separators), func(separator rune) bool {
		cells, err := newReader(strings.NewReader(line), separator).Read()
		if err != nil {
			cells = strings.Split(line, string(separator))
		}
		return filled(cells) > max(h.id, h.amount) && slices.ContainsFunc(cells[h.amount:], hasNumeral)
	})
}
