package reconcile

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A column's name or a status that these lists lack makes a file be refused until the user explains it.
// Only in prose is an unknown word passed over: see journal/bug-reconcile-cannot-read-prose.md.
var (
	// qualifiers say whose date, name or status it is. Words such as "refund" and "failure" must stay out, since such a column gives a status.
	qualifiers = set(`account at bank batch billing booking branch business buyer by card cardholder client code company contact counterparty creation customer de der
		external first full holder internal invoice item last local merchant of on order our payee payer payment posting processing processor product psp
		receipt recipient running scheme seller sender settlement shipping shop statement store supplier terminal total transaction tx txn user utc value vendor zone`)
	dateWords = set(`created date datetime day month time timestamp year buchungsdatum buchungstag data datum fecha heure hora uhrzeit valutadatum wertstellung 日付 日期`)
	// descriptiveWords name what cannot change whether, which way or in what currency an amount moved.
	descriptiveWords = set(`account address amount arn balance bank batch bic branch brand buyer card cardholder channel city client comment comments commission company
		count counterparty country customer desc description details email fee fees gross iban id index invoice item line location memo merchant method
		name narrative net no note notes nr num number order payee payer phone postcode price product qty quantity recipient ref reference region remark remarks row
		seller sender shop sku store supplier tax terminal timezone title total user vat vendor zip
		beschreibung brutto buchungstext empfänger gebühr gebühren kunde netto notiz referenz saldo verwendungszweck
		brut commentaire frais libellé nom référence solde cliente comisión concepto descripción descrição descrizione nombre nome nota referencia naam omschrijving`)
	currencyWords = set(`ccy cur curr currency devise divisa moeda moneda munt valuta waehrung waluta währung 通貨 币种`)
	kindWords     = set(`category kind outcome result state status type`)

	// plainKinds are the values of a column of statuses or types that mean the same everywhere.
	// "Credit" does not: it is money received to a bank, and a refund to a card processor.
	plainKinds = meanings(map[meaning]string{
		forward:  "capture charge deposit payment purchase sale",
		counted:  "booked captured cleared complete completed ok paid posted settled succeeded success successful",
		backward: "chargeback refund",
	})
	// alarmingWords show that a descriptive column gives a status or a direction after all, if a cell has nothing else.
	alarmingWords = set(`canceled cancelled debit declined denied failed pending refunded refused rejected returned reversal reversed void voided
		abgelehnt annullato annulé anulado cancelado fehlgeschlagen geannuleerd rechazado refusé storniert storno`)

	// currencyNames may stand in the name of the amounts' column.
	currencyNames = map[string]string{
		"dollar": "$", "dollars": "$", "euro": "EUR", "euros": "EUR", "pound": "£", "pounds": "£", "rupee": "₨", "rupees": "₨", "sterling": "GBP", "yen": "JPY", "yuan": "CNY", "円": "JPY", "元": "CNY",
	}
	// unitNames are currencies too, but have no one code or sign.
	unitNames = set(`baht bitcoin dinar dinars dirham dirhams forint franc francs franken koruna krona krone kronen kroner kronor lira naira peso pesos reais
		ringgit riyal riyals rouble roubles ruble rubles rupiah shekel shekels shilling shillings zloty złoty`)
	// everydayCodes are words too, so they are codes of currencies only in capitals.
	everydayCodes = set(`all bob cup gel mad mop pen ron sos top try`)
	// amountWords say that a column has amounts.
	amountWords = set(`amount amt cost credit debit gross net sum total val value bedrag belopp betrag importe importo kwota montant summe umsatz valor`)
	// plainWords may stand beside a unit or an amountWord, and say nothing of the unit. Adyen writes GC and NC for its gross and net currency.
	plainWords = set(`after before captured cent cents charged converted due en excl excluding facing gc ht in incl including minor money nc original otherwise out
		paid received settled signed source stated target top ttc unit units unless up`)

	wordPattern = regexp.MustCompile(`\p{Lu}+[^\P{L}\p{Lu}]*|[^\P{L}\p{Lu}]+|\p{Sc}`)
)

func set(text string) map[string]bool {
	words := map[string]bool{}
	for word := range strings.FieldsSeq(text) {
		words[word] = true
	}
	return words
}

// wordsOf splits a name such as "Created (UTC)", "created_utc" or "createdAt".
func wordsOf(name string) []string { return wordPattern.FindAllString(name, -1) }

// isNamedBy reports whether a name has a word of these lists, and beside them only qualifiers.
func isNamedBy(words []string, lists ...map[string]bool) bool {
	found := false
	for _, word := range words {
		word = strings.ToLower(word)
		if slices.ContainsFunc(lists, func(list map[string]bool) bool { return list[word] }) {
			found = true
		} else if !qualifiers[word] {
			return false
		}
	}
	return found
}

// mentionsStatus reports whether a text has one of the alarmingWords. Within a text, "debit" is a way to pay, as in "direct debit".
func mentionsStatus(text string) bool {
	for word := range strings.FieldsFuncSeq(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) }) {
		if alarmingWords[word] && word != "debit" {
			return true
		}
	}
	return false
}

// currencyNamed gives the code or sign that a word of a header stands for, if any.
func currencyNamed(word string) string {
	lower, upper := strings.ToLower(word), strings.ToUpper(word)
	if currencySign.MatchString(word) || isISO(word) && (word == upper || !everydayCodes[lower]) {
		return upper
	}
	return currencyNames[lower]
}
