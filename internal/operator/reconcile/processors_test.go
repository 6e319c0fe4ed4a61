package reconcile

import (
	"strings"
	"testing"
)

const (
	stripeReport = `automatic_payout_id,automatic_payout_effective_at,balance_transaction_id,created_utc,available_on,currency,gross,fee,net,reporting_category,` +
		`description,customer_facing_amount,customer_facing_currency,payment_metadata[order]
po_1,2027-01-10,txn_1,2027-01-08 10:00:00,2027-01-10,eur,120.00,2.05,117.95,charge,"Order 1, paid",130.00,usd,order-1
po_1,2027-01-10,txn_2,2027-01-08 11:00:00,2027-01-10,eur,-4.50,0.00,-4.50,partial_capture_reversal,,,,order-2
po_1,2027-01-10,txn_3,2027-01-08 11:00:00,2027-01-10,eur,50,0.93,49.07,charge,,,,order-2
po_1,2027-01-10,txn_4,2027-01-08 12:00:00,2027-01-10,eur,-15.00,0.00,-15.00,refund,,,,order-1
po_1,2027-01-10,txn_5,2027-01-08 13:00:00,2027-01-10,eur,-5.00,0.00,-5.00,refund,,,,order-1
po_1,2027-01-10,txn_6,2027-01-08 23:00:00,2027-01-10,eur,-0.50,0.00,-0.50,fee,Radar,,,
`
	stripeDashboard = `id,Type,Source,Amount,Fee,Net,Currency,Created (UTC),Available On (UTC),Description,Customer Facing Amount,Customer Facing Currency
order-1,charge,ch_1,120.00,2.05,117.95,eur,2027-01-08 10:00,2027-01-10 00:00,,130.00,usd
order-2,payment,py_2,45.50,0.93,44.57,eur,2027-01-08 11:00,2027-01-10 00:00,,,
refund-1,refund,re_1,-15.00,0.00,-15.00,eur,2027-01-08 12:00,2027-01-10 00:00,,,
refund-2,refund,re_2,-5.00,0.00,-5.00,eur,2027-01-08 12:00,2027-01-10 00:00,,,
txn_5,payout,po_1,-142.52,0.00,-142.52,eur,2027-01-08 23:00,2027-01-10 00:00,,,
`
	adyenReport = `Company Account,Merchant Account,Psp Reference,Merchant Reference,Payment Method,Creation Date,TimeZone,Type,Modification Reference,` +
		`Gross Currency,Gross Debit (GC),Gross Credit (GC),Exchange Rate,Net Currency,Net Debit (NC),Net Credit (NC),Commission (NC),Markup (NC),` +
		`Scheme Fees (NC),Interchange (NC),Payment Method Variant,Modification Merchant Reference,Batch Number,Reserved4
Co,Shop,881,order-1,visa,2027-01-08 10:00:00,CET,Settled,991,EUR,,120.00,0.85,GBP,,101.00,,0.20,0.30,0.50,visaclassic,,7,
Co,Shop,882,order-2,mc,2027-01-08 11:00:00,CET,Settled,992,EUR,,45.50,0.85,GBP,,38.00,0.68,,,,mccredit,,7,
Co,Shop,881,order-1,visa,2027-01-08 12:00:00,CET,Refunded,993,EUR,20.00,,0.85,GBP,17.00,,,,,,visaclassic,,7,
Co,Shop,,,,2027-01-08 23:00:00,CET,Fee,Fees of January,EUR,,,,GBP,0.30,,,,,,,,7,
Co,Shop,,,,2027-01-08 23:00:00,CET,MerchantPayout,"batch 7, Shop",EUR,,,,GBP,121.70,,,,,,,,7,
`
)

func TestAProcessorsReportIsReadAsItComes(t *testing.T) {
	r := newRig(t)
	r.Open("processor", "EUR", 100000)
	r.Open("shop", "EUR", 0)
	r.Pay("order-1", "processor", "shop", 12000)
	r.Pay("order-2", "processor", "shop", 4550)
	r.Pay("refund-1", "shop", "processor", 1500, "refund", "order-1")
	r.Pay("refund-2", "shop", "processor", 500, "refund", "order-1")
	for _, c := range []struct {
		text, id, amount, passedOver string
		wrong                        [][3]string // a text, what replaces it, and what that must give
	}{
		{stripeReport, "payment_metadata[order]", "gross", `^Line 7 is passed over: .*"fee"`, [][3]string{
			{"eur,120", "usd,120", "the file has USD, and the ledger EUR"}, {"-5.00,0.00", "-6.00,0.00", "different,order-1,5,-2100,-2000"},
			{"-15.00,0.00", "15.00,0.00", "contradicts"}, {",charge,", ",anticipation_repayment,", `"reporting_category" has`},
			{"available_on", "outcome", `"outcome" has`}, {",order-2\n", ",\n", "it is empty"}, {"partial_capture_reversal", "fee", "repeated,order-2"},
		}},
		{stripeDashboard, "id", "amount", `Line 6 is passed over: it is a fee or a payout`, [][3]string{
			{"refund-2,refund,re_2,-5.00", "refund-1,refund,re_2,-5.00", "repeated,refund-1"}, {"order-2,payment", "order-3,stripe_fee", "extra,order-2"},
			{"order-2,payment,py_2,45.50", "order-2,stripe_fee,py_2,45.00", "different,order-2"},
		}},
		{adyenReport, "Merchant Reference", "Gross Credit (GC)", `^Line 5 is passed over: .*\nLine 6 is passed over: .*MerchantPayout`, [][3]string{
			{"991,EUR", "991,USD", "the file has USD"}, {"EUR,20.00,,", "EUR,,20.00,", "contradicts"}, {"Settled,992", "Refused,992", `"Type" has "Refused"`},
			{"order-1,visa,2027-01-08 12", "order-2,visa,2027-01-08 12", "missing,order-2,4,-2000"}, {"EUR,,45.50", "EUR,,1,045.50", "in it must be in quotes"},
		}},
	} {
		layout, shop := with(func(l *Layout) { l.IDColumn, l.AmountColumn = c.id, c.amount }), Scope{Account: "shop", Direction: Into}
		r.expectFile(c.text, layout, shop, "(?s)"+c.passedOver+".*"+agrees)
		for _, w := range c.wrong {
			r.expectFile(strings.Replace(c.text, w[0], w[1], 1), layout, shop, w[2])
		}
		layout.Decimals = -1
		r.expectFile(c.text, layout, shop, "units of a currency")
	}
}

func TestAPayoutIsPassedOverOnlyIfTheLedgerDoesNotHaveItsID(t *testing.T) {
	const report = "balance_transaction_id,source_id,currency,gross,fee,net,reporting_category\n" +
		"txn_1,sale,usd,5.00,0.00,5.00,charge\ntxn_2,payout,usd,-2.00,0.00,-2.00,payout\n"
	for want, book := range map[string]func(rig){
		"Line 3 is passed over(?s:.*)" + agrees: func(rig) {},
		"detail\n" + agrees:                     func(r rig) { r.Pay("payout", "alice", "visa", 200) },
		"missing,payout,3,.*refused":            func(r rig) { r.Decisions = map[string][]any{"payout": {"state", "refused"}} },
		"missing,payout,3,.*is posted":          func(r rig) { r.Decisions = map[string][]any{"payout": {"state", "posted"}} },
		"missing,payout,3,.*not of this account": func(r rig) { // LOOKUP has forgotten the id
			r.Open("bob", "USD", 1000)
			r.Pay("payout", "bob", "visa", 200)
		},
		"missing,payout,3,.*but not of this": func(r rig) {
			r.Open("bob", "USD", 1000)
			r.Pay("settle", "bob", "visa", 200, "hold", "payout")
		},
	} {
		r := newRig(t)
		r.openWallet()
		r.Pay("sale", "visa", "alice", 500)
		book(r)
		r.expectFile(report, Layout{IDColumn: "source_id", AmountColumn: "gross", Decimals: 2}, Scope{Account: "alice", Direction: Into}, want)
	}
}
