package reconcile

import (
	"regexp"
	"testing"
)

func TestNoWordInTheNameOfTheAmountsIsPassedOver(t *testing.T) {
	for name, unit := range map[string]string{
		"Amount HK$": "HK$", "HK$": "HK$", "Canadian dollars": "CANADIAN DOLLARS", "AMOUNT BTC": "BTC", "amount_btc": "BTC", "BTC amount": "BTC", "Amount - BTC": "BTC",
		"AMOUNTEUR": "EUR", "amountbtc": "BTC", "Amounts": "", "Amount kr": "KR", "Kwota zł": "ZŁ", "Amount k$": "K$", "Amount USD thousands": "USD THOUSANDS", "Amount (US$)": "USD", "Amount in U.S. dollars": "USD",
		"Total paid": "", "Umsatz": "", "Montant TTC": "", "Transaction Amount (USD)": "USD", "Summa €": "€", "Amount $": "$", "Source amount (after fees)": "",
	} {
		text := "id;" + name + "\na;2\n"
		expect(t, text, with(func(l *Layout) { l.AmountColumn = name }), "^a=200 ?"+regexp.QuoteMeta(unit)+"$")
		expect(t, text, with(func(l *Layout) { l.AmountColumn, l.IgnoreUnits = name, true }), "^a=200$")
	}
	expect(t, "id;amount xyzzy;currency\na;2;usd\n", with(func(l *Layout) { l.AmountColumn = "amount xyzzy" }), "both XYZZY and USD.*--ignore-units")
}

func TestATitleGivesTheCurrencyHoweverItIsWorded(t *testing.T) {
	for title, unit := range map[string]string{
		"Statement (EUR)": "EUR", "EUR account": "EUR", "Montants en EUR": "EUR", "Importes en euros": "EUR", "Currency code: EUR": "EUR", "W\xe4hrung: EUR": "EUR",
		"Statement (TRY)": "TRY", "Kontoauszug €": "€", "Currency: BTC": "BTC", "Currency;kr": "KR", "Amounts in Swiss francs": "SWISS FRANCS", "Amounts in thousands of USD": "THOUSANDS OF USD",
		"Amounts are in HK$": "HK$", "Amounts in US dollars": "USD", "All amounts in USD unless stated": "USD", "Sales in TRY": "TRY", "Sales in $\nUSD account": "USD",
		"Account;Currency;Opening": "", "Report for Bob": "", "ALL TRANSACTIONS": "", "BOB'S PEN SHOP": "", "Multi currency report": "", "Paid in Cup final week": "", "Sales in Europe": "", "Dollar Store": "",
	} {
		text := title + "\nid;amount\na;2\n"
		expect(t, text, cents, `^(over \d )+a=200 ?`+regexp.QuoteMeta(unit)+"$")
		expect(t, text, with(func(l *Layout) { l.IgnoreUnits = true }), " a=200$")
	}
	expect(t, "Fees in USD\nAmounts in EUR\nid;amount\na;2\n", cents, "both USD and EUR.*--ignore-units")
	expect(t, "Fees in USD\nAmounts in EUR\nid;amount;currency\na;2;eur\n", cents, " a=200 EUR$")
	expect(t, "Amounts in EUR\nid;amount\na;2\n", with(func(l *Layout) { l.Decimals = -1 }), "give --decimals")
}
