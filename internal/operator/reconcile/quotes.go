package reconcile

// looseSeparators says, for the separator after each cell of a well-formed row, whether it could be part of a cell that lacks its quotes.
// It cannot if the cell on either side is in quotes, which package csv does not report.
func looseSeparators(row []byte, separator rune) (loose []bool) {
	inQuotes, cellQuoted := false, false
	for _, b := range row {
		if b == '"' {
			inQuotes, cellQuoted = !inQuotes, true
			if len(loose) > 0 {
				loose[len(loose)-1] = false
			}
		} else if rune(b) == separator && !inQuotes {
			loose, cellQuoted = append(loose, !cellQuoted), false
		}
	}
	return append(loose, false) // the last cell has no separator
}
