// Package sheet reads a CSV file however a spreadsheet has saved it: in UTF-8 or UTF-16, with any of
// the usual separators, with titles above the header and with empty rows. Its errors name the line and the cause.
package sheet

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// Separators are those that a file may use.
	Separators = ",;\t|"
	// MaxRowBytes ends a row whose quote is never closed before it has taken the whole file into memory.
	MaxRowBytes = 1 << 20
	// headerSearchBytes is how far into a file its header may be, behind titles and notes.
	headerSearchBytes = 64 << 10
)

var scientific = regexp.MustCompile(`^-?\d([.,]\d+)?[eE][-+]\d+$`)

// LooksRounded reports whether a cell is in the scientific notation into which a spreadsheet turns a long number.
func LooksRounded(cell string) bool {
	return strings.ContainsAny(cell, "+-") && scientific.MatchString(cell)
}

// Header is the row that names the columns.
type Header struct {
	Line      int
	Separator rune
	Names     []string
	Above     []string // the lines before it
}

// NoHeaderError says that a file of text has no line that could be its header.
type NoHeaderError struct{ FirstLine string }

func (e NoHeaderError) Error() string {
	return fmt.Sprintf("it has no header, and its first line is %.200q", e.FirstLine)
}

// Sheet is a file whose header has been read.
type Sheet struct {
	Header
	in     *bufio.Reader
	offset int // of the row after the header
}

// Decoded is a file's text in UTF-8, without its byte order mark.
func Decoded(file io.Reader) io.Reader {
	return transform.NewReader(file, textunicode.BOMOverride(transform.Nop))
}

// Open takes for the header the first line that isHeader accepts, with whichever separator that line uses.
func Open(file io.Reader, isHeader func(Header) (bool, error)) (*Sheet, error) {
	s := &Sheet{in: bufio.NewReaderSize(Decoded(file), headerSearchBytes)}
	start, err := s.in.Peek(headerSearchBytes)
	if err != nil && err != io.EOF {
		return nil, err
	}
	for line := range bytes.Lines(start) {
		s.Line, s.offset = s.Line+1, s.offset+len(line)
		if bytes.Contains(bytes.TrimSpace(line), []byte("\r")) && !bytes.Contains(line, []byte{0}) {
			return nil, errors.New("its lines end with a carriage return alone, as on old Macs; save it as CSV in UTF-8")
		}
		for _, s.Separator = range Separators {
			s.Names, _ = NewReader(bytes.NewReader(line), s.Separator).Read()
			for i, name := range s.Names {
				s.Names[i] = Trim(name)
			}
			if found, err := isHeader(s.Header); err != nil {
				return nil, err
			} else if found {
				_, err = s.in.Discard(s.offset)
				return s, err
			}
		}
		s.Above = append(s.Above, strings.TrimRight(string(line), "\r\n"))
	}
	first, _, _ := bytes.Cut(start, []byte("\n"))
	switch {
	case bytes.HasPrefix(start, []byte("PK\x03\x04")) || bytes.HasPrefix(start, []byte("\xd0\xcf\x11\xe0")):
		return nil, errors.New("it is a workbook or an archive; save its sheet as CSV")
	case bytes.Contains(first, []byte{0}):
		return nil, errors.New("it is not text, or is UTF-16 without a byte order mark; save it as CSV in UTF-8")
	}
	return nil, NoHeaderError{string(bytes.TrimSpace(first))}
}

// PassOverTitles tells of each line above the header that is not empty.
func (h Header) PassOverTitles(passOver func(line int, reason string)) {
	for i, title := range h.Above {
		if Trim(strings.Trim(title, Separators)) != "" {
			passOver(i+1, fmt.Sprintf("%.200q is above the header", title))
		}
	}
}

// EachRow visits the rows that are not empty. The slice of cells is used again for the next row.
// firstIsNeeded says that no row can have an empty first cell.
func (s *Sheet) EachRow(firstIsNeeded bool, visit func(line int, cells []string) error) error {
	limited := &io.LimitedReader{R: &lineEndCheck{in: s.in, line: s.Line, separator: s.Separator, firstIsNeeded: firstIsNeeded}}
	rows := NewReader(limited, s.Separator)
	for rows.ReuseRecord = true; ; {
		limited.N = MaxRowBytes
		cells, err := rows.Read()
		switch malformed, isMalformed := errors.AsType[*csv.ParseError](err); {
		case isMalformed:
			return fmt.Errorf("line %d: %w", s.Line+malformed.StartLine, malformed.Err)
		case limited.N == 0:
			return fmt.Errorf("a row near byte %d has over %d bytes", int64(s.offset)+rows.InputOffset(), MaxRowBytes)
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case Filled(cells) == 0:
			continue
		}
		line, _ := rows.FieldPos(0)
		if err := visit(s.Line+line, cells); err != nil {
			return err
		}
	}
}

// NewReader reads rows of any width.
func NewReader(in io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(in)
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// Trim removes spaces, and the invisible characters that come with text which was pasted.
func Trim(cell string) string {
	if isVisible := func(c byte) bool { return ' ' < c && c <= '~' }; cell == "" || isVisible(cell[0]) && isVisible(cell[len(cell)-1]) {
		return cell
	}
	return strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

// Unguard removes what makes a spreadsheet take a cell for text: an apostrophe in front, or ="..." around it.
func Unguard(cell string) string {
	cell = Trim(cell)
	if inner, found := strings.CutPrefix(cell, `="`); found && strings.HasSuffix(inner, `"`) {
		return inner[:len(inner)-1]
	}
	return strings.TrimPrefix(cell, "'")
}

// Filled counts the cells up to the last one that is not empty.
func Filled(cells []string) int {
	for len(cells) > 0 && Trim(cells[len(cells)-1]) == "" {
		cells = cells[:len(cells)-1]
	}
	return len(cells)
}
