package reconcile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"holdout/internal/engine"
)

const (
	// headerSearchBytes is how far into a file its header may be, behind titles and notes.
	headerSearchBytes = 64 << 10
	// maxRowBytes ends a row whose quote is never closed before it has taken the whole file into memory.
	maxRowBytes = 1 << 20
)

// Layout says where a file has its ids and amounts.
type Layout struct {
	IDColumn, AmountColumn string
	AmountStyle
	// WholeRows says that no row lacks its last cells, so one that has the header's width has no number that a comma has split.
	WholeRows bool
}

// A payment is one row of the file.
type payment struct {
	line     int
	id       string
	amount   int64
	currency string // its code or sign, if the amount has one
}

// header is the row that names the columns.
type header struct {
	line, offset      int // of the row after it
	separator         rune
	id, amount, width int
	named             int // the width without the empty cells at the end
}

// trim removes spaces, and the invisible characters that come with text which was pasted.
func trim(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

func newReader(in io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(in)
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// findHeader takes the first line that has both columns, with whichever separator that line uses.
func (l Layout) findHeader(start []byte) (header, error) {
	h := header{line: 1}
	for line := range bytes.Lines(start) {
		h.line, h.offset = h.line+1, h.offset+len(line)
		if bytes.Contains(bytes.TrimSpace(line), []byte("\r")) && !bytes.Contains(line, []byte{0}) {
			return h, errors.New("its lines end with a carriage return alone, as on old Macs; save it as CSV in UTF-8")
		}
		for _, h.separator = range ",;\t|" {
			names, _ := newReader(bytes.NewReader(line), h.separator).Read()
			column := func(want string) (places []int) {
				for i, name := range names {
					if strings.EqualFold(trim(name), want) {
						places = append(places, i)
					}
				}
				return places
			}
			if ids, amounts := column(l.IDColumn), column(l.AmountColumn); len(ids) == 1 && len(amounts) == 1 {
				h.id, h.amount, h.width, h.named = ids[0], amounts[0], len(names), filled(names)
				return h, h.checkTitles(start[:h.offset-len(line)])
			} else if len(ids) > 0 && len(amounts) > 0 {
				return h, fmt.Errorf("line %d: two columns are called %q, or two %q; rename one", h.line-1, l.IDColumn, l.AmountColumn)
			}
		}
	}
	first, _, _ := bytes.Cut(start, []byte("\n"))
	switch {
	case bytes.HasPrefix(start, []byte("PK\x03\x04")) || bytes.HasPrefix(start, []byte("\xd0\xcf\x11\xe0")):
		return h, errors.New("it is a workbook or an archive; save its sheet as CSV")
	case bytes.Contains(first, []byte{0}):
		return h, errors.New("it is not text, or is UTF-16 without a byte order mark; save it as CSV in UTF-8")
	}
	return h, fmt.Errorf("no line has both the columns %q and %q; name them with --id-column and --amount-column. The first line is %.200q", l.IDColumn, l.AmountColumn, bytes.TrimSpace(first))
}

func isTotal(id string) bool { return strings.EqualFold(id, "total") }

// read gives visit each payment of a CSV file. Its errors name the line and the cause.
func (l Layout) read(file io.Reader, visit func(payment) error) error {
	in := bufio.NewReaderSize(transform.NewReader(file, textunicode.BOMOverride(transform.Nop)), headerSearchBytes)
	start, err := in.Peek(headerSearchBytes)
	if err != nil && err != io.EOF {
		return err
	}
	h, err := l.findHeader(start)
	if err != nil {
		return err
	}
	in.Discard(h.offset)
	limited := &io.LimitedReader{R: &lineEndCheck{in: in, header: h}}
	var unparsed bytes.Buffer
	rows, shifts := newReader(io.TeeReader(limited, &unparsed), h.separator), shiftCheck{header: h, style: l.AmountStyle, wholeRows: l.WholeRows}
	splits := newSplitCheck(h, l)
	for {
		limited.N = maxRowBytes
		offset := rows.InputOffset()
		cells, err := rows.Read()
		loose := looseSeparators(unparsed.Next(int(rows.InputOffset()-offset)), h.separator)
		var malformed *csv.ParseError
		switch {
		case errors.As(err, &malformed):
			return fmt.Errorf("line %d: %w", h.line-1+malformed.StartLine, malformed.Err)
		case limited.N == 0:
			return fmt.Errorf("a row near byte %d has over %d bytes", int64(h.offset)+rows.InputOffset(), maxRowBytes)
		case err == io.EOF:
			return cmp.Or(splits.finish(), shifts.finish())
		case err != nil:
			return err
		case trim(strings.Join(cells, "")) == "":
			continue
		}
		line, _ := rows.FieldPos(0)
		p := payment{line: h.line - 1 + line}
		if len(cells) <= max(h.id, h.amount) {
			return fmt.Errorf("line %d: it has %d cells, and so no id or no amount; remove it if it is a note", p.line, len(cells))
		}
		if err := shifts.add(p.line, cells, loose); err != nil {
			return err
		}
		if p.id, err = parseID(cells[h.id]); err != nil {
			return fmt.Errorf("line %d: the id %.100q: %w", p.line, cells[h.id], err)
		}
		if p.amount, p.currency, err = l.parse(unguard(cells[h.amount])); err != nil {
			return fmt.Errorf("line %d: the amount %.100q: %w", p.line, cells[h.amount], err)
		}
		splits.add(p.line, cells, loose, rows)
		if err := visit(p); err != nil {
			return err
		}
	}
}

// unguard removes what makes a spreadsheet take a cell for text: an apostrophe in front, or ="..." around it.
func unguard(cell string) string {
	cell = trim(cell)
	if inner, found := strings.CutPrefix(cell, `="`); found && strings.HasSuffix(inner, `"`) {
		return inner[:len(inner)-1]
	}
	return strings.TrimPrefix(cell, "'")
}

func parseID(cell string) (string, error) {
	switch id := unguard(cell); {
	case id == "":
		return "", errors.New("it is empty; remove the line if it is a total")
	case isTotal(id):
		return "", errors.New("this looks like a total and not a payment; remove the line")
	case len(id) > engine.MaxNameBytes:
		return "", fmt.Errorf("it is longer than the %d bytes that an id may have", engine.MaxNameBytes)
	case !utf8.ValidString(id):
		return "", errors.New("it is not UTF-8; save the file as CSV in UTF-8")
	case scientific.MatchString(id):
		return "", errors.New("a spreadsheet has taken it for a number, and rounded it; export the file again with that column as text")
	default:
		return id, nil
	}
}
