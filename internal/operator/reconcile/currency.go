package reconcile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/currency"
	"golang.org/x/text/unicode/norm"
)

const (
	// fractionSigns stand for a part of a currency's unit: cents, mills and pfennigs.
	fractionSigns = "¢￠₥₰"
	// anySign stands for whichever currency is meant.
	anySign = "¤"
	// mostUsualDecimals is the most that currencies in daily use have. A ledger that counts finer units does so on purpose.
	mostUsualDecimals = 3
)

// currencyCell matches a sign or a code. Mixed case is left out, since GBp means pence.
var currencyCell = regexp.MustCompile(`^(\p{Sc}|[A-Z]{3,}|[a-z]{3,})$`)

func isISO(code string) bool {
	_, err := currency.ParseISO(code)
	return err == nil
}

// usualDecimals gives the decimal places of a currency's minor unit.
func usualDecimals(code string) (places int, known bool) {
	unit, err := currency.ParseISO(code)
	places, _ = currency.Standard.Rounding(unit)
	return places, err == nil
}

func (s AmountStyle) givesDecimals(code string) bool {
	_, own := s.DecimalsOf[code]
	return own || s.Decimals >= 0
}

// decimalsFor refuses to read one currency with the decimal places of another, since 120 yen would then match 12,000.
func (s AmountStyle) decimalsFor(code string) (int, error) {
	if places, own := s.DecimalsOf[code]; own {
		return places, nil
	}
	usual, known := usualDecimals(code)
	if known && s.Decimals > 0 && s.Decimals <= mostUsualDecimals && s.Decimals != usual {
		return 0, fmt.Errorf("%s usually has %d decimal places; add --decimals %[1]s=%[2]d, or %[1]s=%[3]d if the ledger counts it so", code, usual, s.Decimals)
	}
	return s.Decimals, nil
}

// decimalsDifference applies the rule of decimalsFor to a row that does not give its asset's code, and so was read before the asset was known.
func (s AmountStyle) decimalsDifference(written, asset string) string {
	asset = strings.ToUpper(asset)
	_, forRow := s.DecimalsOf[written]
	_, forAsset := s.DecimalsOf[asset]
	if forRow || written == "" && !forAsset {
		return ""
	}
	places, err := s.decimalsFor(asset)
	if err != nil {
		return err.Error()
	}
	if max(0, places) == max(0, s.Decimals) {
		return ""
	}
	flag := strconv.Itoa(places)
	if written != "" {
		flag = fmt.Sprintf("'%s=%d'", written, places)
	}
	return fmt.Sprintf("the row does not name %s, so it was read with other decimal places; give --decimals %s", asset, flag)
}

// contradict reports whether two codes or signs of the file cannot mean one currency.
func contradict(a, b string) bool {
	if a == "" || b == "" || a == b {
		return false
	}
	switch signA, signB := currencySign.MatchString(a), currencySign.MatchString(b); {
	case signA && signB:
		return !signsAgree(a, b)
	case signA || signB:
		return otherCurrency(a, b) || otherCurrency(b, a)
	}
	return true
}

// oneCurrency joins two things that the file says of one amount. It prefers a code to a sign.
func oneCurrency(a, b string) (string, error) {
	if contradict(a, b) {
		return "", fmt.Errorf("the file gives both %s and %s as the currency", a, b)
	}
	if currencySign.MatchString(a) {
		return cmp.Or(b, a), nil
	}
	return cmp.Or(a, b), nil
}

// currencyDifference compares what the file calls a currency with the ledger's asset. Where ISO 4217 does not know
// both names, only the user can state that they mean the same. An asset without a name contradicts nothing.
func currencyDifference(written, asset, stated string) string {
	isCurrency := func(code string) bool {
		return isISO(code) && (isISO(written) || currencySign.FindString(written) == written) && !otherCurrency(written, code)
	}
	if written == "" || asset == "" && stated == "" || strings.EqualFold(written, asset) || isCurrency(asset) {
		return ""
	}
	difference := fmt.Sprintf("the file has %s, and the ledger %s", written, cmp.Or(asset, stated))
	switch {
	case otherCurrency(written, asset):
		return difference
	case strings.EqualFold(written, stated) || !isISO(asset) && isCurrency(stated):
		return ""
	}
	return fmt.Sprintf("%s; give --asset-currency '%s' if they are the same, or --ignore-units if the header or a title was misread", difference, written)
}

// moreCurrencies adds to the library, which knows at most one sign for each currency.
var moreCurrencies = map[string]string{
	"$": "CVE MOP PAB WST ZWL", "֏": "AMD", "؋": "AFN", "৲": "BDT INR", "৳": "BDT INR", "૱": "INR", "௹": "INR LKR", "꠸": "INR",
	"₠": "EUR XEU", "₡": "CRC SVC", "₣": "CHF FRF XAF XOF XPF", "₤": "GBP ITL TRY", "₧": "ESP", "₨": "INR LKR MUR NPR PKR SCR",
	"₯": "GRD", "₵": "GHS", "₼": "AZN", "₾": "GEL", "\u20c0": "KGS", "\ufdfc": "IRR OMR QAR SAR YER",
}

// isSignOf takes a sign for a currency only if it is known to be one of its own. A wide or small form, such as ￥, counts as the usual one.
func isSignOf(sign string, unit currency.Unit) bool {
	return sign == anySign || strings.Contains(moreCurrencies[sign], unit.String()) || strings.Contains(fmt.Sprint(currency.NarrowSymbol(unit)), norm.NFKC.String(sign))
}

// signsAgree reports whether two signs can mean the same currency.
func signsAgree(a, b string) bool {
	return a == anySign || b == anySign || norm.NFKC.String(a) == norm.NFKC.String(b) ||
		slices.ContainsFunc(strings.Fields(moreCurrencies[a]+" "+moreCurrencies[b]), func(code string) bool { return !otherCurrency(a, code) && !otherCurrency(b, code) })
}

// checkCurrency refuses what stands beside a number as a currency does, but may change its value, as in "1.5 MIO" or "50¢".
func (s AmountStyle) checkCurrency(code, sign string) error {
	if sign != "" && strings.Contains(fractionSigns, sign) {
		return fmt.Errorf("%s is a fraction of a currency's unit; write the amount as the others are written", sign)
	}
	if code != "" && !isISO(code) && code != s.AssetCode {
		return fmt.Errorf("%s is no known currency, and may change the amount; remove it, or give it as --asset if it is the ledger's asset", code)
	}
	if otherCurrency(sign, code) {
		return fmt.Errorf("%s is not the sign of %s; remove the one that is wrong", sign, code)
	}
	return nil
}

// otherCurrency reports whether a code or a sign in the file cannot mean an asset.
// Clients name their assets, so only one that is named by an ISO 4217 code can be told from a currency.
func otherCurrency(written, asset string) bool {
	unit, err := currency.ParseISO(asset)
	if written == "" || err != nil {
		return false
	}
	if named, err := currency.ParseISO(written); err == nil {
		return named != unit
	}
	return currencySign.MatchString(written) && !isSignOf(written, unit)
}

// currencies has the codes and signs that the file has used for each asset. Whatever its name, an asset is only one currency.
type currencies map[string][]string

// add notes a code or a sign, unless an earlier one of that asset contradicts it. It then returns that one.
func (c currencies) add(asset, written string) (other string) {
	if written == "" || slices.Contains(c[asset], written) {
		return ""
	}
	for _, earlier := range c[asset] {
		if contradict(written, earlier) {
			return earlier
		}
	}
	c[asset] = append(c[asset], written)
	return ""
}
