package reconcile

import (
	"fmt"
	"strings"
	"testing"

	"holdout/internal/lab/known"
)

func TestADateAmongWordsDoesNotHideASplitNumber(t *testing.T) {
	for _, memo := range []string{"Rent for March 1", "Salary Jan 3", "Balance 31 Dec 45", "paid 10:30 -1"} {
		expectRefused(t, "id,memo,amount,note\na,"+memo+",200,1200.00\nb,Coffee,3.50\n")
		if got := readAll("id,memo,amount,fee\na,\""+memo+"\",200,0.30\n", AmountStyle{Decimals: 2}); got != "a=20000" {
			t.Errorf("%q in quotes gave %q", memo, got)
		}
	}
}

func TestACaptionExcusesNoNumberWithAUnit(t *testing.T) {
	for _, row := range []string{"settlement,700 Kč", "settlement,700円", "bank,Rs. 700", ",700 Kč"} {
		expectRefused(t, row+"\nid,amount\na,200\n")
	}
	for _, title := range []string{"Merchant ID,SHOP-12", "Report ID,RPT_2027", "IBAN,DE89 3704 0044 0532 0130 00"} {
		if got := readAll(title+"\nid,amount\na,200\n", AmountStyle{}); got != "a=200" {
			t.Errorf("%q gave %q", title, got)
		}
	}
}

func TestAShiftedAmountIsSeenInAShortRowAboveTheHeader(t *testing.T) {
	expectRefused(t, "z,Smith, Ann,700\nid,name,amount,note\na,Bob,200\n")
}

func TestAFootnoteOrAFractionIsNoFurtherDigit(t *testing.T) {
	for _, mark := range []string{"¹", "½"} {
		if got := readAll("id,amount,note\na,200,234"+mark+"\n", AmountStyle{Decimals: 2, DecimalMark: "."}); !strings.Contains(got, "could be two cells") {
			t.Errorf("%s gave %q", mark, got)
		}
	}
}

func TestAnAmountThatIsSpelledLikeADateOrAReferenceIsSeen(t *testing.T) {
	for _, text := range []string{
		"z,12:50 kr\nid,amount\na,200\n",
		"z,Rs 1200/50\nid,amount\na,200\n",
		"bank,Rupees 700\nid,amount\na,200\n",
		"z;700\nid,amount\na,200\n",
		"id,memo,amount,note\na,Refund-1,200,7.50\n",
		"id,memo,amount,note\na,March 1,200,7.50\n",
	} {
		var seen error
		if readAll(text, AmountStyle{Decimals: 2}) == "a=20000" {
			seen = fmt.Errorf("%q passes as one payment of 200", text)
		}
		known.Bug(t, "reconcile-takes-an-amount-for-a-date", "passes as one payment", seen)
	}
}

func TestEveryShiftedPaymentAboveTheHeaderIsSeen(t *testing.T) {
	for _, text := range []string{
		"z,Smith, Ann,,700\nid,name,ref,amount,note\na,Bob,,200\n",
		"Smith, Ann,settlement,z,700\nname,type,id,amount\nBob,settlement,a,200\n",
	} {
		var seen error
		if readAll(text, AmountStyle{Decimals: 2}) == "a=20000" {
			seen = fmt.Errorf("%q passes as one payment of 200", text)
		}
		known.Bug(t, "reconcile-misses-a-shifted-row", "passes as one payment", seen)
	}
}
