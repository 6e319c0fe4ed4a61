package reconcile

import (
	"fmt"
	"strings"
	"testing"
)

// spellings writes a number with all manner of text around it, and in several scripts.
func spellings(number string) (all []string) {
	for _, before := range []string{
		"", "Rupees ", "euro", "Rupees-", "#", "USD_", "(10% tax) ", "2 x ", "3 ", "18 Jan 2027 Rs ", "Mark ", "Invoice ", "\u200f", "xyzzy",
		"₹", "Rs. ", "Rs.", "Rs ", "RM", "RM-", "R", "kr ", "S/", "руб. ", "人民币", "د.إ ", "Indian rupees ", "KShs", "Q", "-$",
	} {
		for _, after := range []string{
			"", "円", "円 ", "#", "JPY10%", "/30 days", " 2 of 3", "-250", " on 2027-01-18", " Mark", "\u200f", "plugh", "¹", "½", "/-", " /-", "/- only", "Kč", " Kč",
			".00Dr", ".00 Dr", " dollars", " Swiss francs", "円(税10%)", "/- (2 of 3)", "-Euro", " د.إ", ".50 CR", ".50 kr.", ".50usd", " Main Street",
		} {
			for _, zero := range "0０٠०" {
				all = append(all, before+strings.Map(func(r rune) rune { return r - '0' + zero }, number)+after)
			}
		}
	}
	return all
}

func TestNoSpellingHidesAPaymentAboveTheHeader(t *testing.T) {
	above := []string{
		"chargeback-1,5000", "Visa\n\nb,\"($1,234.50)\"", "b,50¢", "b,50.00 CR,a 5\" disk", "\"stray\nz,700",
		"settlement,700 Kč", "settlement,700円", "bank,Rs. 700", ",700 Kč",
		"z,12:50 kr", "z,Rs 1200/50", "bank,Rupees 700", "z;700", "z\t700", "z|700", "z,2027-01-08",
	}
	for _, amount := range spellings("700") {
		above = append(above, "z,"+amount)
	}
	for _, lines := range above {
		expect(t, lines+"\nid,amount\na,200\n", cents, "could be a payment")
	}
}

func TestEveryShiftedPaymentAboveTheHeaderIsSeen(t *testing.T) {
	for _, text := range []string{
		"z,Smith, Ann,700\nid,name,amount,note\na,Bob,200\n",
		"z,Smith, Ann,700\nid,name,amount\na,x,200\n",
		"z,\"two\nlines\",700\nid,name,amount\na,x,200\n",
		"z,Smith, Ann,,700\nid,name,ref,amount,note\na,Bob,,200\n",
		"Smith, Ann,settlement,z,700\nname,type,id,amount\nBob,settlement,a,200\n",
	} {
		expect(t, text, cents, "could be a payment")
	}
}

func TestATitleNeedsAFlagOnlyIfItCouldBeAPayment(t *testing.T) {
	for _, title := range []string{"Settlement report 12", "Report of 2027-01-08,,", `"January 8, 2027"`, "Merchant,Acme", "Report 12,Acme", "sep=,"} {
		expect(t, title+"\n,\nid,amount\na,2\n", cents, "^over 1 a=200$")
	}
	for _, title := range []string{
		"Account,Business Checking ...1234", "Statement period,January 2027", `Dates,"January 1, 2027 - January 31, 2027"`, "Run,2027-01-18T10:30:05+01:00",
		",Page 1 of 2", "Payout,po_1NqX2z", "Merchant ID,SHOP-12", "IBAN,DE89 3704 0044 0532 0130 00", "Total,7", "Report,Q1", "Settlement, 8 January",
	} {
		expect(t, title+"\nid,amount\na,2\n", cents, "^line 1: .* give --header-line 2 ")
		expect(t, title+"\ndate,id,amount\n,a,2\n", cents, "^over 1 a=200$")
		for line, want := range map[int]string{1: "which --header-line names", 2: "^over 1 a=200$", 3: "which --header-line names"} {
			expect(t, title+"\nid,amount\na,2\n", with(func(l *Layout) { l.HeaderLine = line }), want)
		}
	}
	expect(t, "id,amount\nz,7\nid,amount\na,2\nb,x\n", with(func(l *Layout) { l.HeaderLine = 3 }), fmt.Sprintf("^line 5: the amount %q", "x"))
}
