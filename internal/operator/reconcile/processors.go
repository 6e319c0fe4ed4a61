package reconcile

import (
	"regexp"
	"slices"
	"strings"
)

// A processor's report is known by its header, and stands for the flags that the user would otherwise give.
// Its amounts are in whole units of their currency. A column or a kind of row that is not listed is refused, as in any file.
type processor struct {
	signature  []string              // columns that the report always has
	amounts    map[string]companions // by the column that the user chose
	kindColumn string
	kinds      map[string]meaning
	others     *regexp.Regexp // the columns that add nothing to those, in lower case
}

// companions are the columns that belong to one column of amounts.
type companions struct{ debit, currency string }

var stripeKinds = meanings(map[meaning]string{
	forward:    "charge payment",
	backward:   "dispute payment_refund refund",
	adjustment: "charge_failure dispute_reversal payment_failure_refund refund_failure",
	correction: "partial_capture_reversal",
	overhead:   "fee network_cost payout payout_cancel payout_failure payout_reversal risk_reserved_funds stripe_fee stripe_fx_fee tax tax_fee",
})

var processors = []processor{
	{ // Stripe's itemized reports of balance changes and of payouts
		signature: []string{"currency", "gross", "reporting_category"},
		amounts: map[string]companions{
			"gross": {currency: "currency"}, "net": {currency: "currency"}, "customer_facing_amount": {currency: "customer_facing_currency"},
		},
		kindColumn: "reporting_category", kinds: stripeKinds,
		others: regexp.MustCompile(`^(\w+_id|\w+_metadata\[.*\]|currency|available_on(_utc)?|automatic_payout_effective_at(_utc)?|charge_created(_utc)?|` +
			`customer_facing_(amount|currency)|(customer_|shipping_|card_)address_\w+|card_funding|connected_account\w*|dispute_reason|is_link|` +
			`payment_method_type|statement_descriptor|trace_id_status)$`),
	},
	{ // the balance transactions of Stripe's dashboard
		signature: []string{"id", "type", "source", "amount", "fee", "net", "currency"},
		amounts: map[string]companions{
			"amount": {currency: "currency"}, "net": {currency: "currency"}, "customer facing amount": {currency: "customer facing currency"},
		},
		kindColumn: "type", kinds: stripeKinds,
		others: regexp.MustCompile(`^(source|currency|available on( \(utc\))?|customer facing (amount|currency)|transfer( group| date( \(utc\))?)?|.* \(metadata\))$`),
	},
	{ // Adyen's settlement details report
		signature: []string{"psp reference", "type", "gross debit (gc)", "gross credit (gc)"},
		amounts: map[string]companions{
			"gross credit (gc)": {"gross debit (gc)", "gross currency"}, "net credit (nc)": {"net debit (nc)", "net currency"},
		},
		kindColumn: "type",
		kinds: meanings(map[meaning]string{
			forward:    "settled",
			backward:   "chargeback refunded secondchargeback",
			adjustment: "chargebackreversed refundedreversed",
			overhead:   "balancetransfer bankinstructionreturned depositcorrection fee invoicededuction merchantpayout misccosts paymentcost reserveadjustment",
		}),
		others: regexp.MustCompile(`^(.* \((gc|nc)\)|(gross|net) currency|exchange rate|modification (merchant )?reference|payment method variant|` +
			`acquirer( reference)?|payable date|shopper (country|reference)|issuer country|metadata.*|reserved\d+)$`),
	},
}

// processorOf gives the processor whose report has this header, or one that knows nothing.
func processorOf(h header) (known processor, with companions) {
	for _, p := range processors {
		with, ok := p.amounts[strings.ToLower(h.Names[h.amount])]
		if ok && !slices.ContainsFunc(p.signature, h.lacks) {
			return p, with
		}
	}
	return processor{}, companions{}
}
