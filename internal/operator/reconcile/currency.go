package reconcile

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/currency"
)

const (
	// fractionSigns stand for a part of a currency's unit: cents, mills and pfennigs.
	fractionSigns = "¢￠₥₰"
	// commonSigns are those for which the library knows the currencies. Any other sign may be that of any asset.
	commonSigns = "$€£¥₹₩₽₺₪₫₴₦฿"
)

// checkCurrency refuses what stands beside a number as a currency does, but may change its value, as in "1.5 MIO" or "50¢".
func (s AmountStyle) checkCurrency(code, sign string) error {
	if sign != "" && strings.Contains(fractionSigns, sign) {
		return fmt.Errorf("%s is a fraction of a currency's unit; write the amount as the others are written", sign)
	}
	if _, err := currency.ParseISO(code); code != "" && err != nil && code != s.AssetCode {
		return fmt.Errorf("%s is no known currency, and may change the amount; remove it, or give it as --asset if it is the ledger's asset", code)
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
	return strings.Contains(commonSigns, written) && !strings.Contains(fmt.Sprint(currency.NarrowSymbol(unit)), written)
}

// currencies has the codes and signs that the file has used for each asset. Whatever its name, an asset is only one currency.
type currencies map[string][]string

// add notes a code or a sign, unless an earlier one of that asset contradicts it. It then returns that one.
func (c currencies) add(asset, written string) (other string) {
	if written == "" || slices.Contains(c[asset], written) {
		return ""
	}
	for _, earlier := range c[asset] {
		twoSigns := strings.Contains(commonSigns, written) && strings.Contains(commonSigns, earlier)
		if twoSigns || otherCurrency(written, earlier) || otherCurrency(earlier, written) {
			return earlier
		}
	}
	c[asset] = append(c[asset], written)
	return ""
}
