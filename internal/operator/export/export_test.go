package export

import (
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"holdout/internal/lab/feedtest"
	"holdout/internal/operator/workdir"
)

// exportTwice writes the rows, and is interrupted once, with a row that no checkpoint has saved.
func exportTwice(t *testing.T, format Format, rows []balanceRow) (file string) {
	file = filepath.Join(t.TempDir(), "out")
	for _, interrupted := range []bool{true, false} {
		var state written
		work, _, err := workdir.Open(workdir.Options{Path: file + ".partial", Progress: io.Discard}, "test", &state)
		if err != nil {
			t.Fatal(err)
		}
		out := newParts[balanceRow](work, format, &state)
		if interrupted {
			err = errors.Join(out.add(rows[0]), work.Checkpoint(), out.add(balanceRow{Account: "not saved"}), errors.New("interrupted"))
			out.open.finish()
		} else {
			for _, r := range rows[state.Rows:] {
				err = errors.Join(err, out.add(r))
			}
			err = errors.Join(err, out.join(t.Context(), file))
		}
		if work.Close(&err); err != nil && !interrupted {
			t.Fatal(err)
		}
	}
	return file
}

func TestEachFormatHasEveryRowOnceAndTextStaysText(t *testing.T) {
	rows := []balanceRow{{Text("=1+1"), "", -5, 0}, {Text("José, \"Jr\"\n<b>"), "USD", 1<<63 - 1, 2}, {Text("\xff"), Text("base64:"), 0, 0}, {Text("'x"), Text(" @"), 1, 1}}
	for format, want := range map[Format]string{
		CSV: "\uFEFFaccount,asset,available,held\n'=1+1,,-5,0\n\"José, \"\"Jr\"\"\n<b>\",USD,9223372036854775807,2\nbase64:/w==,base64:YmFzZTY0Og==,0,0\n''x,' @,1,1\n",
		JSONLines: `{"account":"=1+1","asset":"","available":-5,"held":0}
{"account":"José, \"Jr\"\n<b>","asset":"USD","available":9223372036854775807,"held":2}
{"account":"base64:/w==","asset":"base64:YmFzZTY0Og==","available":0,"held":0}
{"account":"'x","asset":" @","available":1,"held":1}
`,
	} {
		if got, err := os.ReadFile(exportTwice(t, format, rows)); string(got) != want {
			t.Errorf("%s: got %q (%v), want %q", format, got, err, want)
		}
	}
	for i := range 3000 {
		rows = append(rows, balanceRow{Account: fmt.Sprint(i), Available: int64(i)})
	}
	if got, err := parquet.ReadFile[balanceRow](exportTwice(t, Parquet, rows)); !slices.Equal(got, rows) {
		t.Errorf("Parquet has %d rows (%v), which are not the %d that were written", len(got), err, len(rows))
	}
}

// expectColumns fills each field of a row with a value of its own, and finds each under its name in both formats of lines.
func expectColumns[R row](t *testing.T) {
	var r R
	want := map[string]any{}
	for i, column := range parquet.SchemaOf(r).Fields() {
		switch field := reflect.ValueOf(&r).Elem().Field(i); field.Interface().(type) {
		case string:
			field.SetString(fmt.Sprint("text", i))
			want[column.Name()] = field.String()
		case time.Time:
			field.Set(reflect.ValueOf(time.UnixMilli(1799415980062).UTC()))
			want[column.Name()] = "2027-01-08T13:46:20.062Z"
		case *int64:
			field.Set(reflect.ValueOf(new(int64(i))))
			want[column.Name()] = float64(i)
		default:
			field.SetInt(int64(i))
			want[column.Name()] = float64(i)
		}
	}
	var asCSV, asJSON bytes.Buffer
	var got map[string]any
	table := newEncoder[R](CSV, &asCSV, written{})
	err := errors.Join(table.header(), table.add(r), newEncoder[R](JSONLines, &asJSON, written{}).add(r), json.Unmarshal(asJSON.Bytes(), &got))
	cells, failure := csv.NewReader(strings.NewReader(strings.TrimPrefix(asCSV.String(), "\uFEFF"))).ReadAll()
	if err != nil || failure != nil || !maps.Equal(got, want) {
		t.Fatalf("%T is %s and %s: %v, %v", r, &asJSON, &asCSV, err, failure)
	}
	for i, name := range cells[0] {
		if cells[1][i] != fmt.Sprint(want[name]) {
			t.Errorf("the column %s of %T has %s", name, r, cells[1][i])
		}
	}
}

func TestEveryColumnHasItsCell(t *testing.T) {
	expectColumns[postingRow](t)
	expectColumns[balanceRow](t)
	expectColumns[totalsRow](t)
}

func TestAPlainTextNeedsNoCare(t *testing.T) {
	for pair := range 1 << 16 {
		if text := string([]byte{byte(pair >> 8), byte(pair)}); isPlain(text) && (Cell(text) != text || strconv.Quote(text) != `"`+text+`"` || strings.ContainsAny(text, `, \`)) {
			t.Errorf("%q is taken for plain", text)
		}
	}
}

func startParts(t *testing.T, format Format) (out *parts[balanceRow], file string) {
	file = filepath.Join(t.TempDir(), "out")
	var state written
	work, _, err := workdir.Open(workdir.Options{Path: file + ".partial", Progress: io.Discard}, "test", &state)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { work.Close(&err) })
	out = newParts[balanceRow](work, format, &state)
	if err := errors.Join(out.add(balanceRow{Account: "alice", Asset: "USD", Available: 7}), work.Checkpoint()); err != nil {
		t.Fatal(err)
	}
	return out, file
}

func TestAFileThatAppearsDuringAnExportIsKept(t *testing.T) {
	out, file := startParts(t, CSV)
	if err := os.WriteFile(file, []byte("theirs"), 0o600); err != nil {
		t.Fatal(err)
	}
	err := out.join(t.Context(), file)
	if got, _ := os.ReadFile(file); string(got) != "theirs" || err == nil || !strings.Contains(err.Error(), "replaces no file") {
		t.Errorf("the export gave %v, and left %q", err, got)
	}
}

func TestParquetJoinsMorePartsThanAFileCanHaveRowGroups(t *testing.T) {
	t.Parallel()
	out, file := startParts(t, Parquet)
	for ; out.Parts <= parquet.MaxRowGroups; out.Parts, out.Rows = out.Parts+1, out.Rows+1 {
		if err := os.Link(out.path(0), out.path(out.Parts)); err != nil {
			t.Fatal(err)
		}
	}
	if err := out.join(t.Context(), file); err != nil {
		t.Fatal(err)
	}
	want := slices.Repeat([]balanceRow{{Account: "alice", Asset: "USD", Available: 7}}, parquet.MaxRowGroups+1)
	if got, err := parquet.ReadFile[balanceRow](file); !slices.Equal(got, want) {
		t.Errorf("the file has %d rows (%v), which are not the %d that were written", len(got), err, len(want))
	}
	const wholeRetention = 25_000_000_000
	if rows, regroup := (written{Parts: 1, Rows: wholeRetention}).rowGroups(); !regroup || rows*parquet.MaxRowGroups < wholeRetention {
		t.Errorf("a whole retention gets groups of %d rows, and regroup is %v", rows, regroup)
	}
}

func TestNoSeparatorLaysBareAFormula(t *testing.T) {
	for _, text := range []string{"x;=1+1;", "x\t@SUM(1)", "x\n+1", "x\r-1", `x; "=1"`, "=1;=2"} {
		encoded, found := strings.CutPrefix(Cell(text), EncodedPrefix)
		if got, err := base64.StdEncoding.DecodeString(encoded); !found || err != nil || string(got) != text {
			t.Errorf("%q became %q", text, Cell(text))
		}
	}
	for _, text := range []string{"tea; cake", "a=1;b=2", "a,=1", "x;"} {
		if Cell(text) != text {
			t.Errorf("%q became %q", text, Cell(text))
		}
	}
}

func TestAnExportHasNoRowOfAHistoryThatWasGivenUp(t *testing.T) {
	for kind, run := range map[string]func(Options) (Summary, error){
		"postings": func(o Options) (Summary, error) { return Postings(t.Context(), o, time.Time{}, time.Time{}) },
		"balances": func(o Options) (Summary, error) { return Balances(t.Context(), o, time.Time{}) },
	} {
		l, client := feedtest.Start(t)
		l.Open("alice", "USD", 100)
		l.Open("lost-1", "USD", 0)
		l.Open("lost-2", "USD", 0)
		fork := func() {
			l.GiveUp(2)
			l.Open("bob", "USD", 0)
			l.Open("carol", "USD", 0)
		}
		if kind == "postings" {
			l.OnceAfter(2, fork)
		} else {
			l.Once("ACCOUNTS 1", fork)
		}
		file := filepath.Join(t.TempDir(), "out")
		summary, err := run(Options{Client: client, File: file, Format: CSV, Progress: io.Discard})
		if got, _ := os.ReadFile(file); err != nil || summary.Rows != 3 || strings.Count(string(got), "\n") != 4 || strings.Contains(string(got), "lost") {
			t.Errorf("%s: %+v, %v:\n%s", kind, summary, err, got)
		}
	}
}

func TestAnExportDoesNotBeginAgainAtAGapThatWasAlreadyThere(t *testing.T) {
	l, client := feedtest.Start(t)
	for i := range 3 {
		l.Open(fmt.Sprint(i), "USD", 0)
	}
	l.GapAfter = 2
	var progress strings.Builder
	_, err := Postings(t.Context(), Options{Client: client, File: filepath.Join(t.TempDir(), "out"), Format: CSV, Progress: &progress}, time.Time{}, time.Time{})
	if err == nil || !strings.Contains(err.Error(), "has a gap") || strings.Contains(progress.String(), "Beginning again") {
		t.Errorf("it gave %v, after %q", err, progress.String())
	}
}

func TestBalancesNeedOnlyThePostingsSinceTheirInstant(t *testing.T) {
	for _, lapsesMeanwhile := range []bool{false, true} {
		l, client := feedtest.Start(t)
		l.Open("alice", "USD", 100)
		l.Open("bob", "USD", 0)
		instant := l.Tick()
		l.Pay("a", "alice", "bob", 30)
		if l.Lapsed = 2; lapsesMeanwhile {
			l.Once("^XRANGE", func() { l.Once("^XINFO", func() { l.Lapsed = 3 }) })
		}
		file := filepath.Join(t.TempDir(), "balances.csv")
		_, err := Balances(t.Context(), Options{Client: client, File: file, Format: CSV, Progress: io.Discard}, instant)
		if text, _ := os.ReadFile(file); (err != nil) != lapsesMeanwhile || err == nil && !strings.HasSuffix(string(text), "alice,USD,100,0\nbob,USD,0,0\n") {
			t.Errorf("if the payment lapses meanwhile (%v), it gives %q, %v", lapsesMeanwhile, text, err)
		}
	}
}

func TestAnExportHasNoBalanceOfPostingsThatWereGivenUpUnread(t *testing.T) {
	l, client := feedtest.Start(t)
	l.Open("alice", "USD", 100)
	l.Open("bob", "USD", 0)
	l.Once("^ACCOUNTS 0", func() {
		l.Pay("lost", "alice", "bob", 30)
		l.Once("^ACCOUNT bob", func() { l.AfterPipeline = func() { l.GiveUp(1) } })
	})
	file := filepath.Join(t.TempDir(), "balances.csv")
	_, err := Balances(t.Context(), Options{Client: client, File: file, Format: CSV, Progress: io.Discard}, time.Time{})
	if text, _ := os.ReadFile(file); err != nil || !strings.HasSuffix(string(text), "alice,USD,100,0\nbob,USD,0,0\n") {
		t.Errorf("it gives %q, %v", text, err)
	}
}

func TestAMomentThatIsTooOldIsRefusedWithTheEarliest(t *testing.T) {
	l, client := feedtest.Start(t)
	tooOld := l.Tick()
	l.Open("alice", "USD", 100)
	l.Open("bob", "USD", 0)
	l.Pay("a", "alice", "bob", 30)
	l.Pay("b", "alice", "bob", 30)
	l.Lapsed = 2
	export := func(at time.Time) error {
		_, err := Balances(t.Context(), Options{Client: client, File: filepath.Join(t.TempDir(), "b.csv"), Format: CSV, Progress: io.Discard}, at)
		return err
	}
	refusal := fmt.Sprint(export(tooOld))
	earliest, err := time.Parse(time.RFC3339, regexp.MustCompile(`\d{4}-\S+Z`).FindString(refusal))
	if err != nil || export(earliest) != nil || export(earliest.Add(-time.Millisecond)) == nil {
		t.Errorf("the error does not name the earliest moment: %s", refusal)
	}
}
