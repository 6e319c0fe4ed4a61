package reconcile

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
)

// caption matches what a title has where a payment has its id.
var caption = regexp.MustCompile(`(?i)^(|\D*[:：]|((account|address|as|at|bank|branch|by|company|created|customer|date|exported|file|from|generated|holder|iban|id|` +
	`merchant|name|number|of|on|page|period|range|report|settlement|statement|store|title|to|type|version|` +
	`compte|cuenta|datum|fecha|konto|periodo|période|zeitraum)[ _]?)+)$`)

// titleValue matches what begins as an amount with a unit does, but is a quarter, a date in any language or an IBAN.
var titleValue = regexp.MustCompile(`^(Q[1-4]$|\d\d?[\pL. ]+` + yearPattern + `\b|[A-Z]{2}\d\d( \w{4}){3})`)

// fitsCaption reports whether a cell is more like what a caption announces than like an amount.
func fitsCaption(cell string) bool {
	return !isBareNumber(cell) && (!mayHaveAmount(cell) || mayBeNote(cell) || titleValue.MatchString(visible(cell)))
}

// checkTitles refuses a row above the header that could be a payment, as in a file that was sorted with its header.
// It reads a row from the start of each line, since a title's stray quote may seem to take in the lines after it.
func (h header) checkTitles(titles []byte) error {
	rest := titles
	for i, line := range slices.Collect(bytes.Lines(titles)) {
		for _, text := range [][]byte{line, rest} {
			if len(bytes.TrimSpace(line)) == 0 {
				break
			}
			reader := newReader(bytes.NewReader(text), h.separator)
			reader.LazyQuotes = true
			if cells, _ := reader.Read(); !h.isTitle(cells) {
				return fmt.Errorf("line %d: %.100q could be a payment, but is above the header in line %d; move the header up, or remove the line if it is a title", i+1, bytes.TrimSpace(line), h.line-1)
			}
		}
		rest = rest[len(line):]
	}
	return nil
}

// isTitle reports whether a row is known to lack an id or an amount.
func (h header) isTitle(cells []string) bool {
	if len(cells) <= max(h.id, h.amount) || isTotal(unguard(cells[h.id])) {
		return true
	}
	if caption.MatchString(unguard(cells[h.id])) && fitsCaption(cells[h.amount]) {
		return true
	}
	last := h.amount
	if h.amount > 1 || h.amount == 1 && h.id != 0 { // a separator in another column may have pushed the amount on
		last += max(0, len(cells)-h.width)
		for last+1 < len(cells) && trim(cells[last]) != "" { // the row may also lack its last cells
			last++
		}
	}
	return !slices.ContainsFunc(cells[h.amount:last+1], mayHaveAmount)
}
