package reconcile

import (
	"fmt"
	"regexp"
	"testing"
)

func TestAColumnOfUnknownMeaningIsRefusedByName(t *testing.T) {
	for name, cell := range map[string]string{
		"S/H": "S", "Dr/Cr": "Dr", "direction": "out", "sign": "-1", "Zustand": "storniert", "状態": "失敗", "x": "392", "": "jpy", "success": "0", "response code": "05",
		"Amount Refunded": "2.00", "reversed_at": "2027-01-08", "Debit": "2.00", "refund status": "succeeded", "fee currency": "EUR", "Balance (EUR)": "9.00",
		"note": "FAILED", "description": "JPY", "details": "DEBIT", "Notiz": "storniert", "memo": "€", "reference": "eur",
		"Balance": "€900.00", "Fee": "0,30 EUR",
	} {
		text := fmt.Sprintf("id;amount;%s;date\nb;1;;\na;2;%s;\n", name, cell)
		expect(t, text, cents, regexp.QuoteMeta(fmt.Sprintf("line 3: the column %q has %q", name, cell)))
		expect(t, text, with(func(l *Layout) { l.IgnoredColumns = []string{name} }), "^b=100 a=200$")
	}
}

func TestAColumnThatOnlyDescribesNeedsNoFlag(t *testing.T) {
	for _, name := range []string{"Created (UTC)", "createdAt", "customer_name", "Order No.", "Transaction ID", "Fee", "Net amount", "Verwendungszweck", "Libellé", "Payment Method"} {
		expect(t, "id;amount;"+name+"\na;2;Bob\n", cents, "^a=200$")
	}
}

func TestACurrencyIsReadWhereverTheFileGivesIt(t *testing.T) {
	for text, want := range map[string]string{
		"id;amount;currency\na;2;eur\n":            "^a=200 EUR$",
		"id;amount;Währung\na;2;€\n":               "^a=200 €$",
		"id;amount;Currency Code\na;€2;EUR\n":      "^a=200 EUR$",
		"All amounts in EUR\nid;amount\na;2\n":     "^over 1 a=200 EUR$",
		"Currency:;EUR\nid;amount\na;2\n":          "^over 1 a=200 EUR$",
		"Currency:;EUR\nid;amount\na;$2\n":         "both EUR and \\$",
		"id;amount;currency\na;2 USD;EUR\n":        "both EUR and USD",
		"id;amount;currency;ccy\na;2;USD;EUR\n":    "both USD and EUR",
		"id;amount;fee\na;$2;€1\n":                 `^a=200 \$$`,
		"id;amount;currency\na;2;\n":               "no code or sign",
		"id;amount;currency\na;2;GBp\n":            "no code or sign",
		"id;amount;currency\na;2;usd\nb;120;jpy\n": "line 3: .*add --decimals JPY=0",
		"id;amount;currency\na;1.20;KWD\n":         "add --decimals KWD=3, or KWD=2 if",
	} {
		expect(t, text, cents, want)
	}
	for name, want := range map[string]string{"Amount (EUR)": "EUR", "amount_eur": "EUR", "Betrag in Euro": "EUR", "Montant €": "€", "Top-up amount": ""} {
		expect(t, "id;"+name+"\na;2\n", with(func(l *Layout) { l.AmountColumn = name }), "^a=200 ?"+want+"$")
	}
	expect(t, "id;Amount (EUR)\na;2\n", with(func(l *Layout) { l.AmountColumn, l.Decimals = "Amount (EUR)", -1 }), "give --decimals")
	expect(t, "id;amount;currency\na;200;usd\n", with(func(l *Layout) { l.Decimals = -1 }), "^a=200 USD$")
	expect(t, "id;amount;x\na;2;usd\nb;120;jpy\n", with(func(l *Layout) { l.CurrencyColumn, l.DecimalsOf = "x", map[string]int{"JPY": 0} }), "^a=200 USD b=120 JPY$")
}

func TestADirectionOrAStatusIsReadOrRefused(t *testing.T) {
	for text, want := range map[string]string{
		"id;amount;status\na;2;Succeeded\nb;-1;paid\n": "^a=200 b=-100$",
		"id;amount;type\na;2;sale\nb;-1;refund\n":      "^a=200 b=-100$",
		"id;amount;status\na;2;failed\n":               `"status" has "failed"; give --count "status=failed"`,
		"id;amount;status\na;2;\n":                     `"status" has ""`,
		"id;amount;type\na;2;credit\n":                 `"type" has "credit"`,
		"id;amount;type\na;2;deposit\nb;1;payment\n":   `line 3: the column "type" has "payment"`,
		"id;amount;type\na;2;refund\n":                 "contradicts the amount's sign",
		"id;amount;type\na;-2;charge\n":                "contradicts the amount's sign",
		"id;amount;description\na;2;Refund\n":          "contradicts the amount's sign",
	} {
		expect(t, text, cents, want)
	}
	explained := with(func(l *Layout) {
		l.Count, l.Negate, l.Skip = []string{"S/H=H"}, []string{"s/h=s"}, []string{"Zustand=storniert", "id=Total"}
		l.IgnoredColumns = []string{"Zustand"}
	})
	for rows, want := range map[string]string{
		"a;2;H;gebucht\nb;1;S;\n;x;?;storniert\nTotal;1;;\n": "^a=200 b=-100 over 4 over 5$",
		"a;2;X;\n":  `"S/H" has "X"`,
		"a;-2;S;\n": "contradicts the amount's sign",
	} {
		expect(t, "id;amount;S/H;Zustand\n"+rows, explained, want)
	}
	expect(t, "id;amount\na;2\n", explained, "with a column of the header")
}

func TestAColumnOfDebitsGoesTheOtherWay(t *testing.T) {
	debits := with(func(l *Layout) { l.DebitColumn = "out" })
	for rows, want := range map[string]string{
		"a;2;\nb;;1\nc;0.00;3\nd;4;0\ne;5": "^a=200 b=-100 c=-300 d=400 e=500$", "a;2;1": "amounts in both", "a;;-1": "could go either way", "a;;": "not a number",
	} {
		expect(t, "id;amount;out\n"+rows, debits, want)
	}
	expect(t, "id;amount\na;2\n", debits, `one column "out"`)
}

func TestAColumnOfCurrenciesIsStillReadIfItsRowsAreSkipped(t *testing.T) {
	const text = "id;amount;currency\na;2;eur\nb;120;jpy\n"
	for _, named := range []string{"", "currency"} {
		expect(t, text, with(func(l *Layout) { l.CurrencyColumn, l.Skip = named, []string{"currency=jpy"} }), "^a=200 EUR over 3$")
		expect(t, text, with(func(l *Layout) {
			l.CurrencyColumn, l.Skip, l.Count = named, []string{"currency=jpy"}, []string{"currency=eur"}
		}), "^a=200 EUR over 3$")
	}
}

func TestCountingDepositsDoesNotExplainPayments(t *testing.T) {
	deposits := with(func(l *Layout) { l.Count = []string{"type=deposit"} })
	expect(t, "id;amount;type\na;2;payment\nb;1;deposit\n", deposits, `line 2: the column "type" has "payment"`)
	deposits.Negate = []string{"type=payment"}
	expect(t, "id;amount;type\na;2;payment\nb;1;deposit\n", deposits, "^a=-200 b=100$")
}

func TestAColumnThatNoFlagCanNameIsRefusedForItsEncoding(t *testing.T) {
	expect(t, "id;amount;Geb\xfchr\na;2;1\n", cents, "save the file as CSV in UTF-8")
}
