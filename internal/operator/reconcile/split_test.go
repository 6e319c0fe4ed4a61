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
	for _, suffix := range []string{"", "円", "円 ", "/-", "Kč", ".00Dr", ".00 Dr", " Kč", " dollars", " Swiss francs"} {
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
		"id,amount,note\na,1250,7-Eleven,\n":                  -1,
		"id,amount,note\na,1250,345 Main Street\nb,5\n":       -1,
	} {
		if got := readAll(text, AmountStyle{Decimals: decimals}); !strings.HasPrefix(got, "a=1250") {
			t.Errorf("%q gave %q", text, got)
		}
	}
}
