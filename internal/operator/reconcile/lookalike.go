package reconcile

import (
	"errors"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// This file finds what may be an amount in a cell that is not read as one.
//
// Invariant: every numeral may be part of an amount, whatever its script and whatever surrounds it, unless it is within
// something that harmless knows. So a spelling that nobody foresaw can get a right file refused, but lets no wrong one pass.

const (
	dayPattern   = `(0?[1-9]|[12]\d|3[01])`
	yearPattern  = `(19|20)\d\d`
	timePattern  = `[012]?\d:[0-5]\d(:\d\d(\.\d+)?)?(z| ?(utc|gmt)?[-+]\d\d?(:?\d\d)?| ?[ap]m)?`
	monthPattern = `(jan(uary?)?|feb(ruary?)?|mar(ch)?|apr(il)?|may|jun[ei]?|jul[yi]?|aug(ust)?|sep(t|tember)?|o[ck]t(ober)?|nov(ember)?|de[cz](ember)?|märz|mai)`
)

// harmless matches the dates, times and references, which have digits but are no amounts.
var harmless = regexp.MustCompile(`(?i)\d{4}[年년] ?\d\d?[月월]( ?\d\d?[日일])?|\b(` + strings.Join([]string{
	`\d{4}-\d\d-\d\dt` + timePattern,
	timePattern,
	dayPattern + `(st|nd|rd|th|\.)?[-/ ]?` + monthPattern + `(\.?[-/ ]?(19|20)?\d\d)?`,
	monthPattern + `\.?[-/ ](` + yearPattern + `|` + dayPattern + `(st|nd|rd|th)?(,? ` + yearPattern + `)?)`,
	dayPattern + `\.` + dayPattern + `\.(19|20)?\d\d`,
	`q[1-4][- ]` + yearPattern,
	`[a-z]*\d+([-/a-z]+\d+){2,}[a-z]*`, // three numbers or more, as in 2027-01-18 or a UUID
	`\d{4,}[-/]\d+|\d+-[a-z]\d+`,
	dayPattern + `/(` + yearPattern + `|` + dayPattern + `)`,
	`(?-i:[a-z]+_\w+)`,
	`(account|batch|customer|invoice|order|payment|payout|receipt|refund|transfer|user)([-_]| ?#)?\d+`,
	`(amex|mastercard|visa) \d{4}`,
}, "|") + `)\b`)

var (
	digitsAndSeparators = regexp.MustCompile(`\d+([.,]\d+)*`)
	// roughAmount also takes the spellings that parse refuses, but no date, time or phrase.
	roughAmount = regexp.MustCompile(`^([-+(., \p{Sc}]|[A-Z]{3}|[A-Z]+\p{Sc})*\d[\d.,' \p{Sc}]*([eE][-+]\d+)?([-) \p{Sc}]|[A-Z]{2,3}|\p{Ll}{1,3}$)*$`)
	// freeEnd is a last number that nothing ties to what comes before it.
	freeEnd = regexp.MustCompile(` [-+]?\d{1,3}$`)
	// noteStart has more letters before its first digit than a unit such as Rs., RM or S/, or has the shape of #12 or 12-A7.
	noteStart = regexp.MustCompile(`^(([^\pL\d]*\pL){4}\D*|\D*[#_]|\D*\d+[-/:_A-Za-z]+)\d`)
)

// isBareNumber reports whether a cell is a number without words, whether or not it can be read exactly.
func isBareNumber(cell string) bool { return roughAmount.MatchString(plain(unguard(cell))) }

// visible drops what cannot be seen in a cell. The numerals of other scripts become nines, since only their places matter.
func visible(cell string) string {
	var last rune
	return strings.Map(func(r rune) rune {
		switch {
		case r <= unicode.MaxASCII:
		case unicode.IsDigit(last) && unicode.In(r, unicode.No, unicode.Nl): // a footnote or a fraction is no further digit
			r = '*'
		case unicode.IsNumber(r):
			last = r
			return '9'
		case unicode.Is(unicode.Cf, r):
			return -1
		}
		last = r
		return r
	}, plain(unguard(cell)))
}

// unexplained gives a cell without what is harmless.
func unexplained(cell string) string { return harmless.ReplaceAllString(visible(cell), "_") }

// joinable is unexplained for a cell whose end may go on in the next. A date among words excuses no free number there, as in "Rent for March 1,200".
func joinable(cell string) string {
	if rest := unexplained(cell); rest == "_" || !freeEnd.MatchString(visible(cell)) {
		return rest
	}
	return visible(cell)
}

func mayHaveAmount(cell string) bool { return strings.ContainsFunc(unexplained(cell), unicode.IsDigit) }

// mayBeNote reports whether a cell with a number looks as notes and references do. So does "Rupees 700", so this alone excuses no row.
func mayBeNote(cell string) bool {
	start := noteStart.FindString(visible(cell))
	return start != "" && !isBareNumber(start)
}

// couldJoin reports whether a number could begin in the first of some cells and go on in the next, if commas joined them.
func (s AmountStyle) couldJoin(cells []string) bool {
	next, _ := utf8.DecodeRuneInString(visible(cells[1]))
	return unicode.IsDigit(next) && s.joinsAs(visible, cells) && s.joinsAs(joinable, cells) // the quicker tests rule out most
}

func (s AmountStyle) joinsAs(read func(cell string) string, cells []string) bool {
	joined := read(cells[0])
	comma := len(joined)
	for _, cell := range cells[1:] {
		joined += "," + read(cell)
	}
	for _, at := range digitsAndSeparators.FindAllStringIndex(joined, -1) {
		if at[0] < comma && comma < at[1] {
			_, err := s.minorUnits(joined[at[0]:at[1]])
			return !errors.Is(err, errNoNumber)
		}
	}
	return false
}
