package export

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
)

// A line is a row of CSV or of JSON lines that is being spelled, one column after the other.
// The standard encoders took most of an export's time, so they get only the texts that may need quotes or escapes.
type line struct {
	format Format
	leads  []string // what comes before each column's value
	column int
	bytes  []byte

	quoting bufio.Writer // a csv.Writer would allocate its own
}

func (l *line) next() {
	l.bytes = append(l.bytes, l.leads[l.column]...)
	l.column++
}

// plain adds values that no client has chosen, and that need no care.
func (l *line) plain(values ...string) {
	for _, value := range values {
		if l.next(); l.format == CSV {
			l.bytes = append(l.bytes, value...)
		} else {
			l.bytes = append(append(append(l.bytes, '"'), value...), '"')
		}
	}
}

func (l *line) numbers(values ...*int64) {
	for _, n := range values {
		if l.next(); n != nil {
			l.bytes = strconv.AppendInt(l.bytes, *n, 10)
		} else if l.format == JSONLines {
			l.bytes = append(l.bytes, "null"...)
		}
	}
}

func (l *line) time(t time.Time) {
	if l.next(); l.format == CSV {
		l.bytes = t.UTC().AppendFormat(l.bytes, time.RFC3339) // which is far faster than any other layout
		millis := t.Nanosecond() / 1e6
		l.bytes = append(l.bytes[:len(l.bytes)-len("Z")], '.', byte('0'+millis/100), byte('0'+millis/10%10), byte('0'+millis%10), 'Z')
	} else {
		l.bytes = append(t.AppendFormat(append(l.bytes, '"'), time.RFC3339Nano), '"')
	}
}

// isPlain is true of most ids and names: letters and digits, and after the first also some harmless punctuation.
func isPlain(text string) bool {
	for i := range len(text) {
		c := text[i]
		if !('a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9' || i > 0 && (c == '-' || c == '_' || c == ':' || c == '.' || c == '/')) {
			return false
		}
	}
	return true
}

// texts adds values that come from Text.
func (l *line) texts(values ...string) { l.textsAs(Cell, values...) }

// textsAs is texts with another rule for the cells of CSV.
func (l *line) textsAs(cell func(string) string, values ...string) {
	for _, text := range values {
		if isPlain(text) {
			l.plain(text)
			continue
		}
		l.next()
		out := bytes.NewBuffer(l.bytes)
		if l.format == CSV {
			l.quoting.Reset(out)
			_ = csv.NewWriter(&l.quoting).WriteAll([][]string{{cell(text)}}) // a buffer takes all
		} else {
			encoder := json.NewEncoder(out)
			encoder.SetEscapeHTML(false)
			_ = encoder.Encode(text)
		}
		l.bytes = bytes.TrimSuffix(out.Bytes(), []byte("\n"))
	}
}

// lineEncoder is for the formats whose parts are joined by putting one after the other.
type lineEncoder[R row] struct {
	line
	out   io.Writer
	names []string
	end   string
}

func newLineEncoder[R row](format Format, out io.Writer) *lineEncoder[R] {
	e := &lineEncoder[R]{line: line{format: format}, out: out, end: "\n"}
	for _, field := range parquet.SchemaOf(new(R)).Fields() {
		lead := ","
		if format == JSONLines {
			lead = `,"` + field.Name() + `":`
		}
		e.names, e.leads = append(e.names, field.Name()), append(e.leads, lead)
	}
	if e.leads[0] = e.leads[0][1:]; format == JSONLines {
		e.leads[0], e.end = "{"+e.leads[0], "}\n"
	}
	return e
}

// header begins with a byte order mark, without which Excel reads UTF-8 as a local code page.
func (e *lineEncoder[R]) header() (err error) {
	if e.format == CSV {
		_, err = fmt.Fprintf(e.out, "\uFEFF%s\n", strings.Join(e.names, ","))
	}
	return err
}

func (e *lineEncoder[R]) add(r R) error {
	e.column, e.bytes = 0, e.bytes[:0]
	r.spell(&e.line)
	e.bytes = append(e.bytes, e.end...)
	_, err := e.out.Write(e.bytes)
	return err
}

func (e *lineEncoder[R]) addPart(part *os.File) error {
	_, err := io.Copy(e.out, part)
	return err
}

func (*lineEncoder[R]) Close() error { return nil }
