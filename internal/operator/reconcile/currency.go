package reconcile

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/currency"
	"golang.org/x/text/unicode/norm"
)

const (
	// fractionSigns stand for a part of a currency's unit: cents, mills and pfennigs.
	fractionSigns = "¢￠₥₰"
	// anySign stands for whichever currency is meant.
	anySign = "¤"
)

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
	if _, err := currency.ParseISO(code); code != "" && err != nil && code != s.AssetCode {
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
		twoSigns := currencySign.MatchString(written) && currencySign.MatchString(earlier)
		if twoSigns && !signsAgree(written, earlier) || otherCurrency(written, earlier) || otherCurrency(earlier, written) {
			return earlier
		}
	}
	c[asset] = append(c[asset], written)
	return ""
}
