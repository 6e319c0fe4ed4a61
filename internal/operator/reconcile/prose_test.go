package reconcile

import (
	"errors"
	"fmt"
	"regexp"
	"testing"

	"holdout/internal/lab/known"
)

func TestAStatusWithinANoteStopsAFileThatGivesNoOther(t *testing.T) {
	for _, note := range []string{"Card declined", "FAILED: no funds", "order 12 (cancelled)", "Zahlung storniert"} {
		text := "id;amount;note\na;2;" + note + "\n"
		expect(t, text, cents, `the column "note" has .*--ignore-column`)
		expect(t, text, with(func(l *Layout) { l.IgnoredColumns = []string{"note"} }), "^a=200$")
	}
	for _, text := range []string{
		"id;amount;note\na;2;Direct debit\n", "id;amount;note\na;2;Avoided a fee\n", "id;amount;note\na;-2;Order cancelled\n", "id;amount;note;status\na;2;First try failed;paid\n",
	} {
		expect(t, text, cents, "^a=-?200$")
	}
}

func TestATitleMaySpellOutItsCurrency(t *testing.T) {
	for title, unit := range map[string]string{
		"Canadian dollars account": "CANADIAN DOLLARS", "Canadian Dollar Account": "CANADIAN DOLLAR", "Euro account": "EUR", "Business Euro Statement": "EUR", "Statement (Chinese yuan)": "CNY",
		"Sales in Swiss francs": "SWISS FRANCS", "Sterling account": "GBP", "Statement in dollars": "$", "Dollar account": "$", "US Dollar Account": "USD", "Sales in HK$": "HK$", "Total $120": "$",
		"Euro Car Parts": "", "Sterling Bank": "", "DOLLAR STORE": "",
	} {
		expect(t, title+"\nid;amount\na;2\n", cents, "^over 1 a=200 ?"+regexp.QuoteMeta(unit)+"$")
	}
}

func TestAUnitThatATitleStatesIsComparedWithTheHeaderAndTheRows(t *testing.T) {
	expect(t, "Amounts in EUR\nid;amount;currency\na;2;usd\n", cents, "both EUR and USD.*--ignore-units")
	expect(t, "Amounts in thousands\nid;amount;currency\na;2;usd\n", cents, "both THOUSANDS and USD")
	expect(t, "Currency: CAD\nid;Amount $\na;2\n", with(func(l *Layout) { l.AmountColumn = "Amount $" }), " a=200 CAD$")
}

func TestAColumnOfAmountsMayBeNamedByItsUnitAlone(t *testing.T) {
	for name, unit := range map[string]string{
		"BTC": "BTC", "btc": "BTC", "USDT": "USDT", "kr": "KR", "zł": "ZŁ", "Kronor": "KRONOR", "BTC received": "BTC",
		"Amt": "", "NET": "", "PAID": "", "Summa": "", "MONTO": "", "Cena": "", "金額": "",
	} {
		expect(t, "id;"+name+"\na;2\n", with(func(l *Layout) { l.AmountColumn = name }), "^a=200 ?"+unit+"$")
	}
}

func TestDebitsMayBeSaidToHaveTheirMinus(t *testing.T) {
	layout := with(func(l *Layout) { l.DebitColumn = "out" })
	expect(t, "id;amount;out\na;;-1\n", layout, "give --signed-debits")
	layout.SignedDebits = true
	expect(t, "id;amount;out\na;2;\nb;;-1\nc;;(3)\nd;4;0\n", layout, "^a=200 b=-100 c=-300 d=400$")
	expect(t, "id;amount;out\na;;1\n", layout, "has no minus")
}

// Each wrong file differs from a right one only in words that no list has, or that are also a name.
func TestProseThatContradictsTheLedgerIsSeen(t *testing.T) {
	for _, wrong := range []struct{ text, amounts string }{
		{"id,amount,note\na,2,never arrived", "amount"},
		{"Euro Savings\nid,amount\na,2", "amount"},
		{"id,Satoshi\na,2", "Satoshi"},
	} {
		var seen error
		if got := readWith(wrong.text, with(func(l *Layout) { l.AmountColumn = wrong.amounts }), true); regexp.MustCompile("a=200$").MatchString(got) {
			seen = fmt.Errorf("%q would match a payment of 2 dollars", wrong.text)
		}
		known.Limit(t, "reconcile-cannot-read-prose", "would match", seen)
	}
}

func TestAShortRowThatIsSaidToBeWholeIsSeen(t *testing.T) {
	var seen error
	if readWith("id,amount,fee\na,1,234.50\n", with(func(l *Layout) { l.WholeRows = true }), true) == "a=100" {
		seen = errors.New("1,234.50 without a fee was read as 1 with a fee")
	}
	known.Limit(t, "reconcile-cannot-read-prose", "was read as 1", seen)
}
