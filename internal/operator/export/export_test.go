package export

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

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

func TestEveryColumnHasACell(t *testing.T) {
	for _, r := range []row{postingRow{}, balanceRow{}} {
		if columns := len(parquet.SchemaOf(r).Fields()); len(r.cells()) != columns {
			t.Errorf("%T has %d columns and %d cells", r, columns, len(r.cells()))
		}
	}
}
