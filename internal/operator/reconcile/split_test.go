package reconcile

import (
	"strings"
	"testing"
)

func TestNoSuffixHidesThatACommaMayHaveSplitAnAmount(t *testing.T) {
	for cells, doubtful := range map[string]bool{
		"1,234円": true, "1,234/-": true, "1,234Kč": true, "1,234.00Dr": true, "1,234 /-": true, "1,234/- only": true, "1,234 د.إ": true,
		"1,x": false, "1,234円 ": true, "1,234 Swiss francs": true, "1,234-A7": false,
	} {
		err := Layout{IDColumn: "id", AmountColumn: "amount"}.read(strings.NewReader("id,amount,note\na,"+cells+"\n"), func(payment) error { return nil })
		if (err != nil) != doubtful || err != nil && !strings.Contains(err.Error(), "could be two cells") {
			t.Errorf("%s gives %v", cells, err)
		}
	}
}

func TestEveryCheckSeesAnAmountWhateverFollowsIt(t *testing.T) {
	for _, suffix := range []string{"", "円", "円 ", "/-", "Kč", ".00Dr", ".00 Dr", " Kč", " dollars", " Swiss francs", "円(税10%)", "/- (2 of 3)", "-Euro"} {
		for text, want := range map[string]string{
			"id,amount,note\na,1,234#\n":           "could be two cells",
			"id,amount,note\na,1,234#,\n":          "must be in quotes",
			"id,amount,note,more\na,1,23,456#,,\n": "must be in quotes",
			"id,fee,amount,note\na,1,200,7#,\n":    "must be in quotes",
			"id,amount,note\na,1,234#\nb,5000\n":   "could be one number",
			"a,7#\nid,amount\np,1\n":               "above the header",
		} {
			text = strings.Replace(text, "#", suffix, 1)
			if got := readAll(text, AmountStyle{}); !strings.Contains(got, want) {
				t.Errorf("%q gave %q", text, got)
			}
		}
	}
	if got := readAll("id,amount,note\na,12,50 Kč,\n", AmountStyle{}); !strings.Contains(got, "must be in quotes") {
		t.Errorf("a decimal comma gave %q", got)
	}
}

func TestANoteThatCannotContinueTheAmountMayBeginWithANumber(t *testing.T) {
	for text, decimals := range map[string]int{
		"id,amount,note\na,12.50,2 coffees,\n":                2,
		"day,id,amount,note\n2027-01-08,a,12.50,2 coffees,\n": 2,
		"id,name,amount,note\na,Ann,\"12,50\",2 coffees,\n":   2,
		"id;amount;note\na;12,50;345 Main Street;\n":          2,
		"id,amount,note\na,1250,7-Eleven,\n":                  0,
		"id,amount,shop\na,1250,7-Eleven,\n":                  -1,
		"id,amount,note\na,1250,345 Main Street\nb,5\n":       -1,
	} {
		if got := readAll(text, AmountStyle{Decimals: decimals}); !strings.HasPrefix(got, "a=1250") {
			t.Errorf("%q gave %q", text, got)
		}
	}
}

func TestEveryCheckSeesAnAmountBehindAUnit(t *testing.T) {
	for _, unit := range []string{"₹", "Rs. ", "Rs.", "Rs ", "RM", "RM-", "R", "kr ", "S/", "руб. ", "人民币", "د.إ "} {
		for text, want := range map[string]string{
			"id,balance,amount,note\na,#1,200,7.50\n":   "could be two cells",
			"id,balance,amount,note\na,#1,200,#7.50\n":  "could be two cells",
			"id,balance,amount,note\na,#1,200,#7.50,\n": "must be in quotes",
			"z,#700\nid,amount\na,200\n":                "above the header",
		} {
			text = strings.ReplaceAll(text, "#", unit)
			if got := readAll(text, AmountStyle{Decimals: 2}); !strings.Contains(got, want) {
				t.Errorf("%q gave %q", text, got)
			}
		}
	}
	for _, unit := range []string{"Indian rupees ", "KShs", "Q"} {
		if got := readAll("id,balance,amount,note\na,"+unit+"1,200,7.50\n", AmountStyle{Decimals: 2}); !strings.Contains(got, "could be two cells") {
			t.Errorf("%q gave %q", unit, got)
		}
	}
}

func TestDatesAndReferencesAreNoAmounts(t *testing.T) {
	for _, cell := range []string{
		"2027-01-18", "18/01/27", "18-Jan-27", "18 Jan 27", "18 January 2027", "18. Januar 2027", "2027年1月18日", "Jan 2027", "2027-01-18 10:30",
		"order-12", "Order #12", "user12", "ch_12", "123e4567-e89b", "Visa 4242",
	} {
		for _, text := range []string{"Title,@\nid,amount\na,200\n", "id,x,amount,fee\na,@,200.00,0.30\n", "id,amount,x\na,200,@\n", "id,count,amount,x\na,1,200,@,\n"} {
			text = strings.Replace(text, "@", cell, 1)
			if got := readAll(text, AmountStyle{Decimals: 2}); got != "a=20000" {
				t.Errorf("%q gave %q", text, got)
			}
		}
	}
}

func TestACellInQuotesIsNoPartOfAnother(t *testing.T) {
	for rows, want := range map[string]string{
		`"a","x","125","7-Eleven",`:    "a=12500",
		`a,x,125,"7-Eleven",`:          "a=12500",
		`a,x,"125",7-Eleven,`:          "a=12500",
		`"a","x","125","700",`:         "a=12500",
		`a,x,125,"345 Main Street"`:    "a=12500",
		"a,x,125,\"345\"\nb,x,5":       "a=12500 b=500",
		`a,1,200,"7円",`:                "line 2: it has 5 cells",
		`a,Smith, Ann,"700",`:          "line 2: it has 5 cells",
		"\r\na,\"x,\"\"\r\n\",1,234円,": "line 3: it has 5 cells",
		strings.Repeat("a,x,1,\"234円\",\r\n", 1000) + "b,x,1,234円,": "line 1002: it has 5 cells",
	} {
		if got := readAll("id,name,amount,note\n"+rows, AmountStyle{Decimals: 2}); !strings.HasPrefix(got, want) {
			t.Errorf("%.80q gave %.80q, want %q", rows, got, want)
		}
	}
}

func TestAnEarlierCellIsNoUnitOfANumericID(t *testing.T) {
	if got := readAll("name,id,amount,fee\nAnn,10,250.00,0.30\n", AmountStyle{Decimals: 2}); got != "10=25000" {
		t.Error(got)
	}
}
