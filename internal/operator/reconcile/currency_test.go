package reconcile

import (
	"strings"
	"testing"
	"unicode"
)

func TestASignMatchesOnlyItsOwnCurrencies(t *testing.T) {
	for r := range rune(unicode.MaxRune) {
		if unicode.Is(unicode.Sc, r) && otherCurrency(string(r), "USD") == strings.ContainsRune("$＄﹩¤", r) {
			t.Errorf("%c is misjudged beside USD", r)
		}
	}
	for _, pair := range strings.Fields("PHP₱ JPY￥ CNY￥ GBP￡ KRW￦ KZT₸ CRC₡ INR₨ PKR₨ AZN₼ GHS₵ KHR៛ LAK₭ MNT₮ PYG₲ BDT৳ bitcoin₿") {
		if at := strings.IndexFunc(pair, unicode.IsSymbol); otherCurrency(pair[at:], pair[:at]) {
			t.Errorf("%s do not match", pair)
		}
	}
	for pair, agree := range map[string]bool{"$ ₱": false, "₿ €": false, "¥ ￥": true, "₹ ₨": true} {
		first, second, _ := strings.Cut(pair, " ")
		if other := (currencies{"cash": {first}}).add("cash", second); (other == "") != agree {
			t.Errorf("%s in one asset are misjudged", pair)
		}
	}
	if got := readAll("id,amount\na,€12.50 USD\n", AmountStyle{Decimals: 2}); !strings.Contains(got, "€ is not the sign of USD") {
		t.Errorf("a sign beside another currency's code gave %q", got)
	}
}
