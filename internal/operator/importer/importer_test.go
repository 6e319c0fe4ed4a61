package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/text/encoding/unicode"

	"holdout/internal/codec"
	"holdout/internal/operator/export"
)

// check gives the rows that a file would send, sorted, with a bar between their cells. Its runs are so short that every file has several.
func check(t *testing.T, format export.Format, content string) (rows []string, err error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	file, _ := os.Open(path)
	defer file.Close()
	l, err := newLedger(format, 100+len(content)/20)
	if err != nil {
		t.Fatal(err)
	}
	defer l.close()
	if err := l.read(t.Context(), file, format, Options{Progress: io.Discard, PassOver: func(int, string) {}}); err != nil {
		return nil, err
	}
	for kind, records := range map[role]*sorter{asAccount: l.byAccount, asPayer: l.byID} {
		err := records.each(func(_, value []byte) error {
			if r := readRecord(value); r.role == kind {
				var cells []string
				for in := codec.NewReader(r.cells); in.Len() > 0; {
					cells = append(cells, in.Text())
				}
				rows = append(rows, fmt.Sprintf("%s of %d", strings.Join(cells, "|"), r.held))
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	slices.Sort(rows)
	return rows, nil
}

const (
	header = "kind,account,asset,available,held,id,from,to,memo\n"
	clean  = header + "hold,,,,5,ride,zoë,shop,late\naccount,zoë,USD,-70,5,,,,\naccount,shop,USD,1000,,,,,\n"
)

var cleanRows = []string{"ride|zoë|shop||5||||late of 5", "shop|USD|1000 of 0", "zoë|USD|-70|5 of 5"}

func TestAFileThatWasSavedAgainGivesTheSameRows(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	for name, file := range map[string]string{
		"clean":                clean,
		"for Excel":            "\uFEFFsep=;\r\n" + strings.NewReplacer(",", ";", "\n", "\r\n").Replace(clean),
		"as Unicode text":      utf16,
		"with titles":          "Accounts and holds,,\n\n" + clean + ",,,,,,,,\n\n",
		"padded":               strings.ReplaceAll(clean, ",", " , "),
		"with an empty column": strings.ReplaceAll(clean, "\n", ",\n"),
		"in capitals":          strings.NewReplacer("kind", "Kind", "hold", "HOLD").Replace(clean),
		"as text":              strings.NewReplacer("-70", "'-70", "1000", `"=""1000"""`, "ride", "'ride", "late", "base64:bGF0ZQ==").Replace(clean),
	} {
		if rows, err := check(t, export.CSV, file); err != nil || !slices.Equal(rows, cleanRows) {
			t.Errorf("%s: got %q, %v", name, rows, err)
		}
	}
}

func TestOtherProgramsJSONAndParquetGiveTheSameRows(t *testing.T) {
	type row struct {
		Kind      string   `parquet:"kind"`
		Account   *string  `parquet:"account"`
		Asset     string   `parquet:"asset"`
		Available *float64 `parquet:"available"`
		Held      *int32   `parquet:"held"`
		ID        string   `parquet:"id"`
		From      string   `parquet:"from"`
		To        string   `parquet:"to"`
		Memo      []byte   `parquet:"memo"`
	}
	var file bytes.Buffer
	err := parquet.Write(&file, []row{
		{Kind: "hold", Held: new(int32(5)), ID: "ride", From: "zoë", To: "shop", Memo: []byte("late")},
		{Kind: "account", Account: new("zoë"), Asset: "USD", Available: new(-70.0), Held: new(int32(5))},
		{Kind: "account", Account: new("shop"), Asset: "USD", Available: new(1000.0)},
	})
	if err != nil {
		t.Fatal(err)
	}
	for format, content := range map[export.Format]string{
		export.Parquet: file.String(),
		export.JSONLines: "\uFEFF" + `{"kind":"hold","held":5,"id":"ride","from":"zo\u00eb","to":"shop","memo":"late","asset":null}` + "\r\n\r\n" +
			`{"available": -70, "held": "5", "kind": "account", "account": "zoë", "asset": "USD"}` + "\n" + `{"kind":"account","account":"shop","asset":"USD","available":1000}`,
	} {
		if rows, err := check(t, format, content); err != nil || !slices.Equal(rows, cleanRows) {
			t.Errorf("%s: got %q, %v", format, rows, err)
		}
	}
}

func TestADebtInAParquetColumnOf32BitsKeepsItsSign(t *testing.T) {
	type row struct {
		Kind      string `parquet:"kind"`
		Account   string `parquet:"account"`
		Available int32  `parquet:"available,dict"`
		Floor     *int32 `parquet:"floor,dict"`
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, []row{{"account", "bob", -100, new(int32(-500))}}); err != nil {
		t.Fatal(err)
	}
	want, _ := check(t, export.CSV, "kind,account,available,floor\naccount,bob,-100,-500\n")
	if rows, err := check(t, export.Parquet, file.String()); err != nil || len(rows) != 1 || !slices.Equal(rows, want) {
		t.Errorf("got %q, %v; want %q", rows, err, want)
	}
}

func TestADamagedParquetDictionaryIsRefused(t *testing.T) {
	type row struct {
		Kind      string `parquet:"kind"`
		Account   string `parquet:"account"`
		Available int64  `parquet:"available,dict"`
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, []row{{"account", "bob", 0x01020304}}); err != nil {
		t.Fatal(err)
	}
	damaged := strings.Replace(file.String(), "\x04\x03\x02\x01", "\x04\x03\x02\x03", 1) // the dictionary comes before the statistics
	if rows, err := check(t, export.Parquet, damaged); !errors.Is(err, parquet.ErrCorrupted) {
		t.Errorf("got %q, %v", rows, err)
	}
}

func TestABadFileIsRefusedWithItsLineAndTheCause(t *testing.T) {
	changed := func(old, new string) string { return strings.Replace(clean, old, new, 1) }
	one := func(column, value string) string {
		return "kind,account,daily," + column + "\naccount,a,1," + value + "\n"
	}
	for _, test := range [][2]string{
		{clean + "account,shop,USD,1000,,,,,\n", `line 5: the account "shop" is repeated from line 4`},
		{changed("-70,5", "-70,10") + "hold,,,,5,ride,zoë,shop,late\n", `line 5: the id "ride" is repeated from line 2`},
		{changed("zoë,shop", "zoe,shop"), `line 2: the hold "ride" names the account "zoe", which is missing`},
		{changed("zoë,shop", "zoë,shoq"), `line 2: the hold "ride" names the account "shoq", which is missing`},
		{changed("-70,5", "-70,6"), `line 3: the account "zoë" has 6 held, but its holds add up to 5`},
		{changed("-70,5", "-70,4"), `line 3: the account "zoë" has 4 held, but its holds add up to more`},
		{changed("1000,", "1000,1"), `line 4: the account "shop" has 1 held, but its holds add up to 0`},
		{changed("shop,USD", "shop,EUR"), `line 2: the payer of the hold "ride" has the asset "USD", and its payee has "EUR"`},
		{changed("zoë,shop", "zoë,zoë"), "line 2: the payer and the payee are the same"},
		{changed(",5,ride", ",,ride"), "line 2: held is empty"},
		{changed("ride", ""), "line 2: id is empty"},
		{changed("-70", "9223372036854775807"), "line 3: available and held together"},
		{changed("1000", `"1,000"`), `line 4: available is "1,000"`},
		{changed("1000", "1,000"), "line 4: it has 10 cells, and the header has 9"},
		{changed("1000", "10.00"), `line 4: available is "10.00"`},
		{changed("1000,,,,,", "10"), "line 4: it has 4 cells"},
		{changed("ride", "1.23457E+15"), "line 2: id is \"1.23457E+15\", which a spreadsheet has rounded"},
		{changed("late", "l\xe4te"), `line 2: memo is "l\xe4te", which is not UTF-8`},
		{changed("late", "base64:*"), "line 2: memo is \"base64:*\", but"},
		{changed("late", strings.Repeat("m", 257)), "at most 256 bytes"},
		{changed("ride", strings.Repeat("r", 1025)), "line 2: id has over 1024 bytes"},
		{changed("late", `"late`), "line 2: extraneous or missing \""},
		{changed("1000,,,,,", "1000,,,,,x"), "line 4: memo is \"x\", but a row of the kind account has no such value"},
		{clean + "total,,,930,,,,,\n", `line 5: kind is "total"`},
		{changed("memo", "dayly"), `line 1: the column "dayly" is unknown`},
		{changed("memo", "Held"), `line 1: two columns are called "Held"`},
		{changed("memo", ""), `line 2: "late" is in a column that has no name`},
		{changed("kind", "type"), "no line names the columns"},
		{"account,first,USD,1,,,,,\n" + clean, "line 1: \"account,first,USD,1,,,,,\" could be a row, but is above the header"},
		{one("day", "1/15/2027"), `line 2: day is "1/15/2027", but must be a date`},
		{"kind,id,from,to,held,deadline\nhold,h,a,b,1,1800000000\n", `line 2: deadline is "1800000000", but must be a time in Unix milliseconds`},
		{one("zone", "5:30"), `line 2: zone is "5:30"`},
		{one("state", "blocked"), `line 2: state is "blocked"`},
		{one("ceiling", "-1"), `line 2: ceiling is "-1", but must be at least 0`},
		{"kind,account,spent_day\naccount,a,1\n", "line 2: spent_day and spent_month are kept only with"},
		{`{"kind":"account","account":"a","available":1,"available":2}`, `line 1: two columns are called "available"`},
		{`{"kind":"account","account":"a","available":1e3}`, `line 1: available is "1e3"`},
		{`{"kind":"account","account":"a"}` + strings.Repeat("\n\n"+`{"kind":"account","account":"a"}`, 5000) + "\n[]\n{", "line 10002: it is not a JSON object"},
		{`{"kind":"account","account":"a"}` + "\n" + strings.Repeat("x", 2<<20), "line 2: bufio.Scanner: token too long"},
		{`{"kind":"account","account":["a"]}`, "line 1: account must be a string"},
		{`{"kind":"account","account":"a"} {"kind":"account","account":"b"}`, "line 1: it is not JSON"},
		{`{"kind":"account","account":"a"}` + "\n" + `{"kind":"account","account":"b","available":10`, "line 2: it is not JSON"},
	} {
		format := map[bool]export.Format{true: export.JSONLines, false: export.CSV}[test[0][0] == '{']
		if _, err := check(t, format, test[0]); err == nil || !strings.Contains(err.Error(), test[1]) {
			t.Errorf("got %v, want %s", err, test[1])
		}
	}
}

func TestRowsMayComeInAnyOrder(t *testing.T) {
	const accounts = 3000
	var lines, want []string
	for i := range accounts {
		lines, want = append(lines, fmt.Sprintf("account,a%d,,1,%d,,,,\n", i, 2*(i%3))), append(want, fmt.Sprintf("a%d||1|%d of %[2]d", i, 2*(i%3)))
		for n := range i % 3 {
			lines, want = append(lines, fmt.Sprintf("hold,,,,2,h%d-%d,a%[1]d,a0,\n", i, n)), append(want, fmt.Sprintf("h%d-%d|a%[1]d|a0||2 of %[3]d", i, n, 2*(i%3)))
		}
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	slices.Sort(want)
	if rows, err := check(t, export.CSV, header+strings.Join(lines, "")); err != nil || !slices.Equal(rows, want) {
		t.Fatalf("got %d rows of %d, and %v", len(rows), len(want), err)
	}
	lines[10] = "account,,,,,,,,\n"
	if _, err := check(t, export.CSV, header+strings.Join(lines, "")+`"`); err == nil || !strings.Contains(err.Error(), "line 12: account is empty") {
		t.Fatalf("the first of two mistakes is %v", err)
	}
}
