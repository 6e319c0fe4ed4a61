package reconcile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// The name of a column of amounts, or a title, can give the unit of every row.
//
// Invariant: where a unit can stand, a word that is not known is part of it. Such a unit matches only if the user says so.

var (
	// unitPhrase matches the unit in a title such as "Currency: kr" or "All amounts are in Swiss francs".
	unitPhrase = regexp.MustCompile(`(?i)(?:\bamounts?(?: are| shown)* in |(?:currency(?: code)?|ccy|devise|moneda|währung) *[:=]|^"?currency"? *[,;|\t])[ ",;|\t]*([^",;|\t]+)`)
	unitPart   = regexp.MustCompile(wordPattern.String() + `|\pN+`)
	joinedUnit = regexp.MustCompile(`(?i)^(amount)(\pL{3,})`)
	usDollars  = regexp.MustCompile(`(?i)\bU\.?S\.? ?(\$|dollars?\b)`)
	// unitLeads stand before a currency that a title does not write in capitals.
	unitLeads = set(`em en in`)
	// statementWords show that a currency's name before them is no part of a proper name, as it is in "Dollar Store".
	statementWords = set(`account accounts balance payments payouts report sales settlement statement transactions wallet`)
	// abbreviation matches a word that is too short to be taken for "amount", such as kr, btc or USDT.
	abbreviation = regexp.MustCompile(`^([\p{Lu}\p{Ll}]{1,3}|\p{Lu}{4})$`)
	// sharedSigns need a country to be one currency, so a word before them is not the name of a column.
	sharedSigns = set(`$ £ ₨ ¥`)
)

// readUnit takes the one unit of the file from all that are given.
func (t *table) readUnit(units ...[]string) (err error) {
	if t.IgnoreUnits {
		return nil
	}
	for _, unit := range slices.Concat(units...) {
		if t.currency, err = oneCurrency(t.currency, unit); err != nil {
			return fmt.Errorf("%w; give --ignore-units if neither is the unit of all amounts", err)
		}
	}
	return nil
}

// unitsOfName reads a name such as "Amount (EUR)". If it has no known word for an amount, its first word is taken for one,
// in any language, unless that looks like a unit.
func unitsOfName(name string) []string {
	name = joinedUnit.ReplaceAllString(name, "$1 $2")
	words := wordsOf(name)
	standsForAmount := func(word string) bool { return amountWords[strings.ToLower(word)] || sharedSigns[currencyNamed(word)] }
	if len(words) > 0 && currencyNamed(words[0]) == "" && !unitNames[strings.ToLower(words[0])] && !abbreviation.MatchString(words[0]) &&
		!slices.ContainsFunc(words, standsForAmount) {
		_, name, _ = strings.Cut(name, words[0])
	}
	return unitsIn(name)
}

// unitsIn gives the currencies that a text names. If it has a word that is not known, it gives them with that as one unit, in capitals.
func unitsIn(text string) (units []string) {
	text = usDollars.ReplaceAllString(text, "USD")
	from, to, allKnown := len(text), 0, true
	for _, at := range unitPart.FindAllStringIndex(text, -1) {
		word := text[at[0]:at[1]]
		named, lower := currencyNamed(word), strings.ToLower(word)
		if named != "" || !(plainWords[lower] || amountWords[lower] || descriptiveWords[lower] || qualifiers[lower] || currencyWords[lower]) {
			units, from, to, allKnown = append(units, named), min(from, at[0]), at[1], allKnown && named != ""
		}
	}
	if !allKnown {
		return []string{strings.ToUpper(text[from:to])}
	}
	return units
}

// unitsOfTitles gives the unit of each title that states one, and each currency that the others mention.
func unitsOfTitles(titles []string) (stated, mentioned []string) {
	for _, title := range titles {
		if phrase := unitPhrase.FindStringSubmatch(title); phrase != nil {
			stated = append(stated, unitsIn(phrase[1])...)
		} else {
			mentioned = append(mentioned, currenciesMentioned(title)...)
		}
	}
	return stated, mentioned
}

// currenciesMentioned gives each code, sign or name of a currency in a title. A shared one keeps the country before it, as in HK$ or "Swiss francs".
func currenciesMentioned(title string) (units []string) {
	allCapitals := title == strings.ToUpper(title)
	title = usDollars.ReplaceAllString(title, "USD")
	words := wordsOf(title)
	padded := slices.Concat([]string{""}, words, []string{""})
	for i, word := range words {
		before, after := padded[i], padded[i+2]
		named, lower := currencyNamed(word), strings.ToLower(word)
		led := unitLeads[strings.ToLower(before)] || currencyWords[strings.ToLower(before)]
		beginsProperName := after != strings.ToLower(after) && !statementWords[strings.ToLower(after)] && strings.Contains(title, word+" "+after)
		spelledOut := (currencyNames[lower] != "" || unitNames[lower]) && (led || !beginsProperName)
		switch {
		case spelledOut && (named == "" || sharedSigns[named]) && strings.Contains(title, before+" "+word):
			units = append(units, unitsIn(before+" "+word)...)
		case sharedSigns[word] && strings.Contains(title, before+word):
			units = append(units, unitsIn(before+word)...)
		case spelledOut, named != "" && (led || named == word && !(allCapitals && everydayCodes[lower])):
			units = append(units, unitsIn(word)...)
		}
	}
	return units
}
