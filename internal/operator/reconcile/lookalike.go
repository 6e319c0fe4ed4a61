package reconcile

import (
	"regexp"
	"strings"
)

var (
	digitsAndSeparators = regexp.MustCompile(`\d([\d.,' ]*\d)?`)
	// roughAmount also takes the spellings that parse refuses, but no date, time or phrase.
	roughAmount = regexp.MustCompile(`^([-+(., \p{Sc}]|[A-Z]{3}|[A-Z]+\p{Sc})*\d[\d.,' \p{Sc}]*([eE][-+]\d+)?([-) \p{Sc}]|[A-Z]{2,3}|\p{Ll}{1,3}$)*$`)

	// These come before or after digits that are part of a reference, a date or a time, as in order-12, 234-A7 and 10:30.
	referenceStart = regexp.MustCompile(`([#_]|^[a-z]{4,}|\pL{4,}-)$`)
	referenceRest  = regexp.MustCompile(`^[-/:_A-Za-z年月년월]+\d`)
	// abbreviation is a unit of up to three letters, such as Rs., RM or S/, with any signs around it.
	abbreviation = regexp.MustCompile(`^\PL*(\pL\PL*){0,3}$`)
	wordedDate   = regexp.MustCompile(`(?i)^(Q[1-4]( \d{4})?$|\d\d?[\pL. ]+(19|20)\d\d\b|(\d\d? )?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[.,]? \d)`)
)

// isBareNumber reports whether a cell is a number without words, whether or not it can be read exactly.
func isBareNumber(cell string) bool { return roughAmount.MatchString(plain(unguard(cell))) }

// numberIn returns the digits and separators of the first number in a text, and what comes before them.
// It returns no number for a reference, a date or a time. Any other text on either side may be a unit, since no list has all the ways to write one.
func numberIn(text string) (before, number string) {
	text = plain(unguard(text))
	at := digitsAndSeparators.FindStringIndex(text)
	if at == nil || !isBareNumber(text) && (referenceStart.MatchString(text[:at[0]]) || referenceRest.MatchString(text[at[1]:]) || wordedDate.MatchString(text)) {
		return "", ""
	}
	return text[:at[0]], text[at[0]:at[1]]
}

// looksLikeAmount reports whether a person might take a cell for a payment's amount. Titles and notes such as "Order 12" are
// too common to count. A file that writes such words in its amounts is refused at any row whose amount is in its place.
func looksLikeAmount(cell string) bool {
	before, number := numberIn(cell)
	return number != "" && (abbreviation.MatchString(before) || isBareNumber(before+number))
}

// numberAcrossCells returns the number, if any, that begins in the first of some cells that commas join, and ends in another.
func numberAcrossCells(joined string) string {
	before, number := numberIn(joined)
	if strings.Contains(before, ",") || !strings.Contains(number, ",") {
		return ""
	}
	return number
}
