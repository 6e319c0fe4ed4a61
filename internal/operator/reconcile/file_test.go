package reconcile

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func readAll(text string, style AmountStyle) string {
	return readWith(text, Layout{IDColumn: "id", AmountColumn: "amount", AmountStyle: style})
}

func readWith(text string, layout Layout) string {
	var got []string
	err := layout.read(strings.NewReader(text), func(p payment) error {
		got = append(got, fmt.Sprint(p.id, "=", p.amount))
		return nil
	})
	if err != nil {
		return err.Error()
	}
	return strings.Join(got, " ")
}

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id\tamount\r\n007\t1234.50\r\né\t-3\r\n")
	for name, text := range map[string]string{
		"clean":               "id,amount\n007,1234.50\né,-3.00",
		"Excel's UTF-8":       "\uFEFFid,amount\r\n007,\"1,234.50\"\r\né,(3.00)\r\n,\r\n",
		"Excel's Unicode":     utf16,
		"German":              "sep=;\nID;Notiz;Amount\n007;\"a;\nb\";1.234,50 €\né;\xe4;−3,00 €\n",
		"titles and padding":  "Settlement, 8 January\n\n Amount , Id ,,\n $1234.5 , '007 ,,\n3.00-, é\u200b\n",
		"ids kept as text":    "id,amount\n\"=\"\"007\"\"\",USD 1 234.50\né,-$3\n",
		"Swiss and no header": "note|id|amount\nx|007|1'234.50\ny|é|-3,0\n",
	} {
		if got := readAll(text, AmountStyle{Decimals: 2}); got != "007=123450 é=-300" {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestAFileThatCannotBeReadExactlyNamesTheLineAndTheCause(t *testing.T) {
	cents := AmountStyle{Decimals: 2}
	for _, c := range []struct {
		text  string
		style AmountStyle
		want  string
	}{
		{"title\nid,amount\n\na,12.50\n", AmountStyle{Decimals: -1}, `line 4: the amount "12.50": it has a fraction`},
		{"id,amount\na,12.00\n", AmountStyle{}, "a=12"},
		{"id,amount\na,0.125\n", cents, "more than the 2 decimal places"},
		{"id;amount\na;1.500\n", cents, "--decimal-mark"},
		{"id;amount\na;1.500\n", AmountStyle{Decimals: 2, DecimalMark: ","}, "a=150000"},
		{"id;amount\na;1.500\n", AmountStyle{Decimals: 2, DecimalMark: "."}, "a=150"},
		{"id;amount\na;1,5\n", AmountStyle{Decimals: 2, DecimalMark: "."}, "not a number"},
		{"id;amount\na;1,23,456.00\n", cents, "a=12345600"},
		{"id,amount\na,1,234.50\n", cents, "line 2: it has 3 cells"},
		{"id,amount\na,12 CR\n", cents, "not a number"},
		{"id,amount\na,\n", cents, "not a number"},
		{"id,amount\na,1.2E+11\n", cents, "scientific notation"},
		{"id,amount\na,92233720368547758.08\n", cents, "64 bits"},
		{"id,amount\n1.23457E+17,1\n", cents, "rounded it"},
		{"id,amount\na,1\n,1\n", cents, "line 3: the id \"\": it is empty"},
		{"id,amount\n\xe9,1\n", cents, "not UTF-8"},
		{"id,amount\na,1\n\"b,2\nc,3\n", cents, "line 3: extraneous or missing"},
		{"id,amount\n" + strings.Repeat("a", 2*maxRowBytes), cents, "has over"},
		{"id,amount,Amount\n", cents, "two columns"},
		{"id,amount,note\ra,1,x\r", cents, "carriage return"},
		{"id,amount\nTotal,1\n", cents, "looks like a total"},
		{"PK\x03\x04", cents, "workbook"},
		{"reference,gross\na,1\n", cents, `--id-column and --amount-column. The first line is "reference,gross"`},
		{"", cents, "no line has both"},
	} {
		if got := readAll(c.text, c.style); !strings.Contains(got, c.want) {
			t.Errorf("%.40q gave %.200q, which lacks %q", c.text, got, c.want)
		}
	}
}

func TestOnlyWhatCannotChangeAnAmountIsDropped(t *testing.T) {
	read := func(cell string, decimals int) string {
		return readAll("id;amount\na;"+cell, AmountStyle{Decimals: decimals})
	}
	for want, cells := range map[string][]string{
		"a=123450":  {"1234.5", "+1,234.50", "1\u202f234,50\u00a0€", "CHF 1’234.50", "1234.50USD", "$1,234.50 USD", "USD $ 1234.50", "EUR+1.234,50"},
		"a=-123450": {"-$1234.50", "$-1234.50", "($1,234.50)", "$ (1,234.50)", "(1234.50) EUR", "1.234,50- €", "- 1234.50", "-USD 1234.50"},
		"a=50":      {".50", "$.5", "0,50"},
	} {
		for _, cell := range cells {
			if got := read(cell, 2); got != want {
				t.Errorf("%q gave %s, want %s", cell, got, want)
			}
		}
	}
	for _, cell := range []string{"12€50", "50¢", "12 50", "12'50", "1.5 MIO", "500 GBX", "1.2 5", "1 2345", "5.-", "5,–", "$5 $6", "€5$", "USD 5 EUR", "1.01.202", "-(5)"} {
		if got := read(cell, 2); !strings.HasPrefix(got, "line 2: the amount") {
			t.Errorf("%q gave %s", cell, got)
		}
	}
	if got := read("$50", -1); !strings.Contains(got, "give --decimals") {
		t.Errorf("dollars were taken for minor units: %s", got)
	}
}

func TestARowWhoseCellsMayHaveShiftedIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"id,amount,note\na,1,234.50,\n":          "line 2: it has 4 cells",
		"id,amount,note\na,12,50,\n":             "line 2: it has 4 cells",
		"id,fee,amount,note\na,1,000.00,7.00,\n": "line 2: it has 5 cells",
		"id,amount,,\na,1,234.50,\n":             "line 2: it has 4 cells",
		"id,amount,note\na,1,234.50\nb,7\n":      "line 2: its amount and the next cell could be one number",
		"id,amount,note\nb,7\na,1,234.50\n":      "line 3: its amount and the next cell could be one number",
		"id,amount,fee\na,1,234.50\nb,7,\n":      "a=100 b=700",
		"id,amount,fee,,\na,1,234.50,,\n":        "a=100",
		"id,amount,day\na,1,2027-01-08,\nb,7\n":  "a=100 b=700",
		"id,amount,fee\na,1.00,0.30\nb,7\n":      "a=100 b=700",
	} {
		if got := readAll(text, AmountStyle{Decimals: 2}); !strings.HasPrefix(got, want) {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestAPaymentAboveTheHeaderIsNoTitle(t *testing.T) {
	for above, want := range map[string]string{
		"chargeback-1,5000":           "line 1: ",
		"Visa\n\nb,\"($1,234.50)\"":   "line 3: ",
		"b,50¢":                       "line 1: ",
		"b,50.00 CR,a 5\" disk":       "line 1: ",
		"Day,2027-01-08\nTotal,7":     "a=7",
		"Report,Q1\nCreated,10:30\n,": "a=7",
	} {
		if got := readAll(above+"\nid,amount\na,7\n", AmountStyle{}); !strings.HasPrefix(got, want) {
			t.Errorf("%q gave %q, want %q", above, got, want)
		}
	}
}

func TestAnUnquotedThousandsCommaDoesNotCutAnAmountShort(t *testing.T) {
	cents, minor := AmountStyle{Decimals: 2}, AmountStyle{Decimals: -1}
	for _, c := range []struct {
		text  string
		style AmountStyle
		want  string
	}{
		{"id,amount,note\na,1,234.50\n", cents, `line 2: "1,234.50" could be two cells`},
		{"id,amount,note\nb,7.00,x\na,-$1,234.50\n", cents, `line 3: "-$1,234.50" could be`},
		{"id,amount,note,more\na,1,234,567.00\n", cents, `line 2: "1,234" could be`},
		{"id,amount,note\na,12,50\n", cents, `line 2: "12,50" could be`},
		{"id,amount,note\na,1.234,50\n", AmountStyle{Decimals: 2, DecimalMark: ","}, `line 2: "1.234,50" could be`},
		{"id,amount,note\na,1,234\n", minor, `line 2: "1,234" could be`},
		{"id,gross,amount,note\na,1,234.50,7.00\n", cents, `line 2: "1,234.50" could be`},
		{"id,amount,ref,note\na,1,234.50 CR,x\n", cents, `line 2: "1,234.50 CR" could be`},
		{"id,amount,ref,note\na,1,234.50 kr.,x\n", cents, `line 2: "1,234.50 kr." could be`},
		{"id,amount,ref,note\na,1,234.50usd,x\n", cents, `line 2: "1,234.50usd" could be`},
		{"id,amount,ref,note\na,12,50 Euro,x\n", cents, `line 2: "12,50 Euro" could be`},
		{"id,amount,ref,note\na,1,23,456.00\n", cents, `line 2: "1,23,456.00" could be`},
		{"id,amount,address\na,12,345 Main Street\n", cents, `line 2: "12,345 Main Street" could be`},

		{"id,amount,date\na,12,2027-01-08\n", cents, "a=1200"},
		{"id,amount,address\na,12.00,345 Main Street\n", cents, "a=1200"},
		{"id,amount,fee\na,500,15\n", minor, "a=500"},
		{"id,amount,fee\na,500,150\nb,2500,750\n", minor, "a=500 b=2500"},
		{"id,amount,fee\na,12,1\nb,12.5,1\n", cents, "a=1200 b=1250"},
		{"id,amount,fee\na,12,1\n", AmountStyle{Decimals: 2, DecimalMark: "."}, "a=1200"},
		{"id,amount,fee\na,12,0.30\n", cents, "a=1200"},
		{"id,amount,fee\n101,250.00,0.30\n", cents, "101=25000"},
		{"id,amount,balance\na,1,234.50\nb,\"1,000.00\",9\n", cents, "a=100 b=100000"},
		{"id,amount,balance\na,\"1\",234.50\n", cents, "a=100"},
		{"id, amount, balance\na, 1, 234.50\n", cents, "a=100"},
		{"id;amount;balance\na;1;234.50\n", cents, "a=100"},
	} {
		if got := readAll(c.text, c.style); !strings.HasPrefix(got, c.want) {
			t.Errorf("%q gave %q, want %q", c.text, got, c.want)
		}
	}
	if got := readWith("id,amount,balance\na,1,234.50\n", Layout{"id", "amount", cents, true}); got != "a=100" {
		t.Errorf("a whole row gave %q", got)
	}
}

func TestACarriageReturnHidesNoPayment(t *testing.T) {
	for rows, want := range map[string]string{
		"a,1,x\rz,9,y\n":       "line 2: it has a carriage return",
		"a, 1, x\rz, 9, y\n":   "line 2: it has a carriage return",
		"a,1,\"x\rz\",9,y\n":   "a=1",
		"a,1,\"x\rz\n\",9,y\n": "a=1",
		"a,1\r,x\r\r\n":        "a=1",
		"a,1,\rz,9,y\n":        "line 2: it has a carriage return",
	} {
		if got := readAll("id,amount,n,m,o\n"+rows, AmountStyle{}); !strings.HasPrefix(got, want) {
			t.Errorf("%q gave %q, want %q", rows, got, want)
		}
	}
	if got := readAll("note,id,amount,m,o\n,a,1\r,z,9\n", AmountStyle{}); !strings.Contains(got, "carriage return") {
		t.Errorf("a row that begins with an empty cell gave %q", got)
	}
}
