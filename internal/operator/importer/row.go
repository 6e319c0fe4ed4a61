package importer

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"holdout/internal/engine"
	"holdout/internal/engine/ledgerrow"
	"holdout/internal/operator/export"
)

// A column is a place in columnNames.
type column int

const kindColumn column = 0

// columnNames has each name once, although both kinds of row have `held` and `day`.
var columnNames = func() []string {
	names := append([]string{"kind"}, ledgerrow.AccountColumns[:]...)
	for _, name := range ledgerrow.HoldColumns {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}()

var columnsByName = func() map[string]column {
	all := map[string]column{}
	for c, name := range columnNames {
		all[name] = column(c)
	}
	return all
}()

// columnSet has a bit for each column.
type columnSet uint32

func (s columnSet) has(c column) bool { return s&(1<<c) != 0 }

func columnsOf(names ...string) (list []column, set columnSet) {
	for _, name := range names {
		list, set = append(list, columnsByName[name]), set|1<<columnsByName[name]
	}
	return list, set
}

var (
	accountColumns, ofAccounts = columnsOf(ledgerrow.AccountColumns[:]...)
	holdColumns, ofHolds       = columnsOf(ledgerrow.HoldColumns[:]...)
	_, ofNames                 = columnsOf("account", "id", "from", "to")
	_, ofTexts                 = columnsOf("account", "id", "from", "to", "asset", "memo", "ref") // which clients have chosen
)

// claim finds the column of a name, which seen must not have yet. An unknown one may be a misspelt limit, and so is never passed over.
func (seen *columnSet) claim(name string) (column, error) {
	c, known := columnsByName[strings.ToLower(name)]
	if !known {
		return 0, fmt.Errorf("the column %.80q is unknown; remove it, or call it one of %s", name, strings.Join(columnNames, ", "))
	} else if seen.has(c) {
		return 0, fmt.Errorf("two columns are called %q", name)
	}
	*seen |= 1 << c
	return c, nil
}

// fileRow has a value for each of columnNames. One that the file lacks is empty.
type fileRow []string

// cellMaker turns rows into the cells that package ledgerrow reads. Those are valid until the next row.
type cellMaker struct {
	cells [][]byte
	space []byte
}

func (m *cellMaker) cellsOf(row fileRow) (cells [][]byte, isHold bool, err error) {
	columns, allowed, kind := accountColumns, ofAccounts, row[kindColumn]
	if isHold = strings.EqualFold(kind, "hold"); isHold {
		columns, allowed = holdColumns, ofHolds
	} else if !strings.EqualFold(kind, "account") {
		return nil, false, fmt.Errorf("kind is %.80q, but must be account or hold; remove the row if it is a total or a note", kind)
	}
	for c := kindColumn + 1; int(c) < len(row); c++ {
		if row[c] != "" && !allowed.has(c) {
			return nil, false, fmt.Errorf("%s is %.80q, but a row of the kind %s has no such value", columnNames[c], row[c], kind)
		}
	}
	m.cells, m.space = m.cells[:0], m.space[:0]
	for _, c := range columns {
		from := len(m.space)
		if m.space, err = appendValue(m.space, c, row[c]); err != nil {
			return nil, false, fmt.Errorf("%s %w", columnNames[c], err)
		}
		m.cells = append(m.cells, m.space[from:])
	}
	for len(m.cells) > leastCells && len(m.cells[len(m.cells)-1]) == 0 {
		m.cells = m.cells[:len(m.cells)-1]
	}
	return m.cells, isHold, nil
}

// leastCells covers the names of either kind of row, which are sent even if they are empty.
const leastCells = 3

// appendValue reverses export.Text.
func appendValue(b []byte, c column, value string) (_ []byte, err error) {
	from := len(b)
	switch encoded, isEncoded := strings.CutPrefix(value, export.EncodedPrefix); {
	case value == "" && ofNames.has(c):
		return nil, errors.New("is empty")
	case !utf8.ValidString(value):
		return nil, fmt.Errorf("is %.80q, which is not UTF-8; save the file as UTF-8", value)
	case !isEncoded || !ofTexts.has(c):
		b = append(b, value...)
	default:
		if b, err = base64.StdEncoding.AppendDecode(b, []byte(encoded)); err != nil {
			return nil, fmt.Errorf("is %.80q, but what follows %q is not base 64", value, export.EncodedPrefix)
		}
	}
	if len(b)-from > engine.MaxNameBytes {
		return nil, fmt.Errorf("has over %d bytes", engine.MaxNameBytes)
	}
	return b, nil
}
