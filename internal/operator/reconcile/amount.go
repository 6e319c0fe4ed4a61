package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"holdout/internal/operator/sheet"
)

// AmountStyle says how a file writes its amounts.
type AmountStyle struct {
	// Decimals is how many decimal places a minor unit is, such as 2 if the ledger counts cents and the file
	// has dollars. If it is negative, the file must have whole minor units, written without a fraction or a currency.
	Decimals int
	// DecimalsOf replaces Decimals for the rows that give one of these codes, which are in capitals.
	DecimalsOf map[string]int
	// DecimalMark is "." or ",". If it is empty, an amount that could be read either way is an error.
	DecimalMark string
	// AssetCode may stand beside an amount, as the codes of ISO 4217 may.
	AssetCode string
}

var (
	// An amount is one number, with only signs, spaces and a currency around it.
	amountParts  = regexp.MustCompile(`^([-+( \p{Sc}A-Z]*)([.,]?\d(?:[\d.,' ]*[\d.,])?)([-) \p{Sc}A-Z]*)$`)
	currencyCode = regexp.MustCompile(`[A-Z]{3,}`)
	currencySign = regexp.MustCompile(`\p{Sc}`)
	// Groups have three digits, or in India two, but for the last.
	wholePart = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^(\d*|[1-9]\d{0,2}((,\d{2,3})*,\d{3}|( \d{3})+|('\d{3})+))$`),
		",": regexp.MustCompile(`^(\d*|[1-9]\d{0,2}((\.\d{3})+|( \d{3})+|('\d{3})+))$`),
	}
	digits  = regexp.MustCompile(`^\d*$`)
	ungroup = strings.NewReplacer(".", "", ",", "", " ", "", "'", "")

	errNeedsDecimals = errors.New("it is in units of a currency, and the ledger counts minor units; give --decimals, such as 2 for cents, or 0 if the file has minor units")
	errNoNumber      = errors.New("it is not a number such as -1,234.50, with its digits grouped by thousands and any currency before or after them")
)

// plain writes each kind of minus, space and apostrophe as the one in ASCII.
func plain(cell string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '−' || r == '–':
			return '-'
		case r == '’':
			return '\''
		case unicode.IsSpace(r):
			return ' '
		}
		return r
	}, cell)
}

// parse gives an amount in minor units, and the code or else the sign of its currency, if it has one or the file has stated one for it.
// It never rounds, and never guesses: it drops only what cannot change the amount.
func (s AmountStyle) parse(cell, stated string) (amount int64, currency string, err error) {
	text := plain(cell)
	if sheet.LooksRounded(text) {
		return 0, "", errors.New("it is in scientific notation, in which a spreadsheet may have rounded it; export the file again with that column as text")
	}
	parts := amountParts.FindStringSubmatch(text)
	if parts == nil {
		return 0, "", errNoNumber
	}
	number := parts[2]
	around, code := cutFirst(parts[1]+"#"+parts[3], currencyCode)
	around, sign := cutFirst(around, currencySign)
	if err := s.checkCurrency(code, sign); err != nil {
		return 0, "", err
	}
	if currency, err = oneCurrency(stated, cmp.Or(code, sign)); err != nil {
		return 0, "", err
	}
	if s.Decimals, err = s.decimalsFor(currency); err != nil {
		return 0, "", err
	}
	if amount, err = s.minorUnits(number); err != nil {
		return 0, "", err
	}
	switch strings.ReplaceAll(around, " ", "") {
	case "#", "+#":
	case "#-":
		if strings.TrimRight(number, ".,") != number {
			return 0, "", errors.New("its dash could be a minus, or could stand for no cents; write the cents, or put the minus in front")
		}
		amount = -amount
	case "-#", "(#)":
		amount = -amount
	default:
		return 0, "", errNoNumber
	}
	if code+sign != "" && s.Decimals < 0 {
		return 0, "", errNeedsDecimals
	}
	return amount, currency, nil
}

// isMoney reports whether a cell is a number with a currency.
func isMoney(cell string) bool {
	parts := amountParts.FindStringSubmatch(plain(cell))
	return parts != nil && (currencySign.MatchString(cell) || isISO(currencyCode.FindString(cell)))
}

// cutFirst takes the first match of a pattern out of a text.
func cutFirst(text string, pattern *regexp.Regexp) (rest, match string) {
	match = pattern.FindString(text)
	return strings.Replace(text, match, "", 1), match
}

// minorUnits reads digits with their separators.
func (s AmountStyle) minorUnits(number string) (int64, error) {
	var readings []string // as digits with a decimal point
	for _, mark := range []string{".", ","} {
		whole, fraction, _ := strings.Cut(number, mark)
		if (s.DecimalMark == "" || s.DecimalMark == mark) && wholePart[mark].MatchString(whole) && digits.MatchString(fraction) {
			readings = append(readings, ungroup.Replace(whole)+"."+fraction)
		}
	}
	if len(readings) == 0 {
		return 0, errNoNumber
	} else if readings[0] != readings[len(readings)-1] {
		return 0, errors.New("its separator could be a decimal mark, or could group thousands; say which with --decimal-mark")
	}
	whole, fraction, _ := strings.Cut(readings[0], ".")
	if s.Decimals < 0 && fraction != "" {
		return 0, errors.New("it has a fraction, and the ledger counts minor units; give --decimals, such as 2 for cents")
	}
	places := max(0, s.Decimals)
	if fraction = strings.TrimRight(fraction, "0"); len(fraction) > places {
		return 0, fmt.Errorf("it has more than the %d decimal places that --decimals allows", places)
	}
	amount, err := strconv.ParseInt("0"+whole+fraction+strings.Repeat("0", places-len(fraction)), 10, 64)
	if err != nil {
		return 0, errors.New("it does not fit in 64 bits")
	}
	return amount, nil
}
