package reconcile

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// AmountStyle says how a file writes its amounts.
type AmountStyle struct {
	// Decimals is how many decimal places a minor unit is, such as 2 if the ledger counts cents and the file
	// has dollars. If it is negative, the file must have whole minor units, written without a fraction.
	Decimals int
	// DecimalMark is "." or ",". If it is empty, an amount that could be read either way is an error.
	DecimalMark string
}

var (
	currencyCode = regexp.MustCompile(`^[A-Z]{3}|[A-Z]{3}$`)
	scientific   = regexp.MustCompile(`^-?\d([.,]\d+)?[eE][-+]\d+$`)
	// Groups have three digits, or in India two, but for the last.
	wholePart = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^(\d*|[1-9]\d{0,2}(,\d{2,3})*,\d{3})$`),
		",": regexp.MustCompile(`^(\d*|[1-9]\d{0,2}(\.\d{2,3})*\.\d{3})$`),
	}
	digits  = regexp.MustCompile(`^\d*$`)
	ungroup = strings.NewReplacer(".", "", ",", "")
)

// parse gives an amount in minor units. It never rounds, and never guesses.
func (s AmountStyle) parse(cell string) (int64, error) {
	text := strings.Map(func(r rune) rune {
		switch {
		case r == '−' || r == '–':
			return '-'
		case unicode.IsSpace(r) || unicode.Is(unicode.Sc, r) || r == '\'' || r == '’':
			return -1
		}
		return r
	}, cell)
	if scientific.MatchString(text) {
		return 0, errors.New("it is in scientific notation, in which a spreadsheet may have rounded it; export the file again with that column as text")
	}
	text, negative := cutSign(currencyCode.ReplaceAllString(text, ""))
	var readings []string // as digits with a decimal point
	for _, mark := range []string{".", ","} {
		whole, fraction, _ := strings.Cut(text, mark)
		if (s.DecimalMark == "" || s.DecimalMark == mark) && wholePart[mark].MatchString(whole) && digits.MatchString(fraction) && whole+fraction != "" {
			readings = append(readings, ungroup.Replace(whole)+"."+fraction)
		}
	}
	if len(readings) == 0 {
		return 0, errors.New("it is not a number")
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
	} else if negative {
		return -amount, nil
	}
	return amount, nil
}

// cutSign takes off a sign in front, a minus behind, or an accountant's parentheses.
func cutSign(text string) (rest string, negative bool) {
	switch {
	case strings.HasPrefix(text, "(") && strings.HasSuffix(text, ")"):
		return text[1 : len(text)-1], true
	case strings.HasPrefix(text, "-"):
		return text[1:], true
	case strings.HasSuffix(text, "-"):
		return text[:len(text)-1], true
	}
	return strings.TrimPrefix(text, "+"), false
}
