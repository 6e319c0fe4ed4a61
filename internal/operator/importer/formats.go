package importer

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/parquet-go/jsonlite"
	"github.com/parquet-go/parquet-go"
	parquetformat "github.com/parquet-go/parquet-go/format"

	"holdout/internal/operator/export"
	"holdout/internal/operator/sheet"
	"holdout/internal/operator/workdir"
)

// A position names a row in an error: by its line, or in Parquet by its number.
type position struct {
	unit   string
	number uint64
}

func (p position) String() string { return fmt.Sprintf("%s %d", p.unit, p.number) }

func unitOf(format export.Format) string {
	if format == export.Parquet {
		return "row"
	}
	return "line"
}

// rowVisitor gets a row that is used again for the next.
type rowVisitor func(number uint64, row fileRow) error

// readRows visits the rows of a file, and shows its progress.
func readRows(file *os.File, format export.Format, progress io.Writer, visit rowVisitor, passOver func(line int, reason string)) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if format == export.Parquet {
		return readParquet(file, info.Size(), progress, visit)
	}
	bar := workdir.NewBar(progress, "reading", 0, uint64(info.Size()))
	if in := io.TeeReader(file, bar); format == export.CSV {
		err = readCSV(in, visit, passOver)
	} else {
		err = readJSONLines(in, visit)
	}
	return err
}

func readCSV(in io.Reader, visit rowVisitor, passOver func(line int, reason string)) error {
	isKind := func(name string) bool { return strings.EqualFold(name, "kind") }
	s, err := sheet.Open(in, func(h sheet.Header) (bool, error) {
		return len(h.Names) > 1 && slices.ContainsFunc(h.Names, isKind), nil
	})
	if none, lacks := errors.AsType[sheet.NoHeaderError](err); lacks {
		return fmt.Errorf("no line names the columns, of which one must be \"kind\". The first line is %.200q", none.FirstLine)
	} else if err != nil {
		return err
	}
	if err := checkTitles(s.Header); err != nil {
		return err
	}
	const unnamed column = -1
	columns, seen := slices.Repeat([]column{unnamed}, len(s.Names)), columnSet(0)
	for i, name := range s.Names {
		if name == "" {
			continue
		} else if columns[i], err = seen.claim(name); err != nil {
			return fmt.Errorf("line %d: %w", s.Line, err)
		}
	}
	s.PassOverTitles(passOver)
	row := make(fileRow, len(columnNames))
	return s.EachRow(columns[0] == kindColumn, func(line int, cells []string) (err error) {
		if len(cells) != len(columns) { // a row that was cut short, or that a stray separator has shifted, could pass for another
			return fmt.Errorf("line %d: it has %d cells, and the header has %d; a cell with %q in it must be in quotes", line, len(cells), len(columns), s.Separator)
		}
		for i, c := range columns {
			if c != unnamed {
				row[c], err = valueOfCell(c, cells[i])
			} else if sheet.Trim(cells[i]) != "" {
				err = fmt.Errorf("%.80q is in a column that has no name", cells[i])
			}
			if err != nil {
				return fmt.Errorf("line %d: %w", line, err)
			}
		}
		return visit(uint64(line), row)
	})
}

// checkTitles refuses a row above the header, as in a file that was sorted with its header.
func checkTitles(h sheet.Header) error {
	for i, line := range h.Above {
		cells := strings.Split(line, string(h.Separator))
		if len(cells) > 1 && slices.ContainsFunc(cells, func(cell string) bool {
			cell = sheet.Unguard(strings.Trim(sheet.Trim(cell), `"`))
			return strings.EqualFold(cell, "account") || strings.EqualFold(cell, "hold")
		}) {
			return fmt.Errorf("line %d: %.100q could be a row, but is above the header; move the header up", i+1, line)
		}
	}
	return nil
}

// valueOfCell takes a client's text after an apostrophe exactly as it is, and trims any other cell.
func valueOfCell(c column, cell string) (string, error) {
	if cell == "" {
		return "", nil
	}
	if exact, guarded := strings.CutPrefix(strings.TrimLeft(cell, " "), "'"); guarded && ofTexts.has(c) {
		return exact, nil
	}
	if strings.Contains(cell, "+") && sheet.LooksRounded(sheet.Trim(cell)) {
		return "", fmt.Errorf("%s is %.80q, which a spreadsheet has rounded; make the file again with that column as text", columnNames[c], cell)
	}
	return sheet.Unguard(cell), nil
}

// jsonLine is a line that is not empty, and then its row or its mistake.
type jsonLine struct {
	number uint64
	text   string
	row    fileRow
	err    error
}

// readJSONLines parses on all cores, since that takes three times as long as for CSV.
func readJSONLines(in io.Reader, visit rowVisitor) error {
	const linesPerCore, mostBytes = 256, 2 << 20
	lines := bufio.NewScanner(sheet.Decoded(in))
	lines.Buffer(make([]byte, 256<<10), sheet.MaxRowBytes)
	space := make([]jsonLine, linesPerCore*min(runtime.GOMAXPROCS(0), 8))
	for i := range space {
		space[i].row = make(fileRow, len(columnNames))
	}
	for number, more := uint64(0), true; more; {
		some := space[:0]
		for size := 0; len(some) < len(space) && size < mostBytes && more; {
			more, number = lines.Scan(), number+1
			if text := strings.TrimSpace(lines.Text()); text != "" {
				some, size = some[:len(some)+1], size+len(text)
				some[len(some)-1].number, some[len(some)-1].text = number, text
			}
		}
		var parsing sync.WaitGroup
		for share := range slices.Chunk(some, linesPerCore) {
			parsing.Go(func() {
				for i := range share {
					share[i].err = readObject(share[i].text, share[i].row)
				}
			})
		}
		parsing.Wait()
		for _, line := range some {
			if line.err != nil {
				return fmt.Errorf("line %d: %w", line.number, line.err)
			} else if err := visit(line.number, line.row); err != nil {
				return err
			}
		}
		if err := lines.Err(); err != nil && !more {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	return nil
}

// readObject does without encoding/json, which would put another character for a byte that is not UTF-8, and take the last of two values.
func readObject(text string, row fileRow) error {
	object, err := jsonlite.Parse(text)
	if err != nil {
		return fmt.Errorf("it is not JSON: %w", err)
	} else if object.Kind() != jsonlite.Object {
		return errors.New("it is not a JSON object")
	}
	clear(row)
	var seen columnSet
	for name, value := range object.Object {
		switch c, err := seen.claim(name); {
		case err != nil:
			return err
		case value.Kind() == jsonlite.String:
			if row[c], err = jsonlite.Unquote(value.JSON()); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		case value.Kind() == jsonlite.Number:
			row[c] = value.JSON()
		case value.Kind() != jsonlite.Null:
			return fmt.Errorf("%s must be a string, a number or null", name)
		}
	}
	return nil
}

func readParquet(in io.ReaderAt, size int64, progress io.Writer, visit rowVisitor) error {
	file, err := parquet.OpenFile(in, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(64<<10))
	if err != nil {
		return err
	}
	fields := file.Schema().Fields()
	columns, seen := make([]column, len(fields)), columnSet(0)
	for i, field := range fields {
		if columns[i], err = seen.claim(field.Name()); err != nil {
			return err
		} else if !field.Leaf() || field.Repeated() {
			return fmt.Errorf("the column %q must have one value in each row", field.Name())
		}
	}
	if err := checkDictionaries(file); err != nil {
		return err
	}
	rows := parquet.NewReader(file)
	defer rows.Close()
	bar, row, batch := workdir.NewBar(progress, "reading", 0, uint64(file.NumRows())), make(fileRow, len(columnNames)), make([]parquet.Row, 256)
	for number := uint64(1); ; {
		n, ended := rows.ReadRows(batch)
		for _, values := range batch[:n] {
			for i, value := range values {
				if row[columns[i]], err = textOfValue(value, fields[i]); err != nil {
					return fmt.Errorf("row %d: %s %w", number, fields[i].Name(), err)
				}
			}
			if err := visit(number, row); err != nil {
				return err
			}
			number++
		}
		if bar.Add(n); ended == io.EOF {
			return nil
		} else if ended != nil {
			return ended
		}
	}
}

// checkDictionaries reads each column from its very start. The library compares a dictionary with its checksum only then, and not when it reads rows.
func checkDictionaries(file *parquet.File) error {
	for _, group := range file.RowGroups() {
		for _, chunk := range group.ColumnChunks() {
			pages := chunk.Pages()
			page, err := pages.ReadPage()
			parquet.Release(page)
			if closed := pages.Close(); err != io.EOF && errors.Join(err, closed) != nil {
				return errors.Join(err, closed)
			}
		}
	}
	return nil
}

// textOfValue also takes the types that other programs give to these columns when they write the file again.
func textOfValue(v parquet.Value, field parquet.Field) (string, error) {
	if v.IsNull() {
		return "", nil
	}
	var logical parquetformat.LogicalTypeValue
	if given := field.Type().LogicalType(); given != nil {
		logical = given.Value
	}
	integer, _ := logical.(*parquetformat.IntType)
	_, isDecimal := logical.(*parquetformat.DecimalType)
	_, isDate := logical.(*parquetformat.DateType)
	const exactFloats = 1 << 53
	isSigned := logical == nil || integer != nil && integer.IsSigned
	switch kind := v.Kind(); {
	case kind == parquet.ByteArray && !isDecimal:
		return string(v.ByteArray()), nil
	case kind == parquet.Int32 && isSigned: // Int64 would not extend the sign of one from a dictionary
		return strconv.FormatInt(int64(v.Int32()), 10), nil
	case kind == parquet.Int64 && isSigned:
		return strconv.FormatInt(v.Int64(), 10), nil
	case isDate:
		return time.Unix(0, 0).UTC().AddDate(0, 0, int(v.Int32())).Format(time.DateOnly), nil
	case kind == parquet.Double && math.Abs(v.Double()) < exactFloats:
		return strconv.FormatFloat(v.Double(), 'f', -1, 64), nil
	}
	return "", fmt.Errorf("has the type %v, which may not be exact; write the column as strings or signed integers", field.Type())
}
