package reconcile

import (
	"strings"
	"testing"
)

func expectRefused(t *testing.T, text string) {
	t.Helper()
	if got := readAll(text, AmountStyle{Decimals: 2}); !strings.HasPrefix(got, "line ") {
		t.Errorf("%q passes as %s", text, got)
	}
}

func TestAnAmountThatLooksLikeATitleOrAReferenceIsSeen(t *testing.T) {
	for _, text := range []string{
		"z,Rupees 700\nid,amount\na,200\n",
		"id,balance,amount,note\na,euro1,200,7.50\n",
		"id,amount,note\na,200,２３４円\n",
		"z,Smith, Ann,700\nid,name,amount\na,x,200\n",
		"z,\"two\nlines\",700\nid,name,amount\na,x,200\n",
		"\"stray\nz,700\nid,amount\na,200\n",
	} {
		expectRefused(t, text)
	}
}

func TestNoTextAroundANumberAndNoScriptHidesIt(t *testing.T) {
	for _, before := range []string{"", "Rupees ", "euro", "Rupees-", "#", "USD_", "(10% tax) ", "2 x ", "3 ", "18 Jan 2027 Rs ", "Mark ", "Invoice ", "\u200f", "xyzzy"} {
		for _, after := range []string{"", "円", "#", "JPY10%", "/30 days", " 2 of 3", "-250", " on 2027-01-18", " Mark", "\u200f", "plugh"} {
			for _, zero := range "0０٠०" {
				write := func(number string) string {
					return before + strings.Map(func(r rune) rune {
						if r == ',' {
							return r
						}
						return r - '0' + zero
					}, number) + after
				}
				_, thousands, _ := strings.Cut(write("1,234"), ",")
				expectRefused(t, "z,"+write("700")+"\nid,amount\na,200\n")
				for _, end := range []string{"\n", ",\n"} {
					expectRefused(t, "id,amount,note\na,200,"+thousands+end+"b,7,x"+end)
					expectRefused(t, "id,balance,amount,note\na,"+before+"1,200,7.50"+end)
					expectRefused(t, "id,balance,amount,note\na,"+before+"1,200,"+write("750")+end)
				}
			}
		}
	}
}

func TestOrdinaryTitlesAndNotesWithNumbersPass(t *testing.T) {
	for _, title := range []string{
		"Account,Business Checking ...1234", "Account number:,Current 12345678", "Merchant name,Studio 54", "Statement period,January 2027",
		`Dates,"January 1, 2027 - January 31, 2027"`, "Printed,Monday 18 January 2027 at 10:30 am", "Run,2027-01-18T10:30:05+01:00", ",Page 1 of 2",
		"Période,18 janvier 2027", "Sort code,12-34-56", "Payout,po_1NqX2z", "Settlement report 12", "Visa,Main,Opening balance,12.00",
	} {
		if got := readAll(title+"\nid,amount\na,200\n", AmountStyle{}); got != "a=200" {
			t.Errorf("%q gave %q", title, got)
		}
	}
	for _, rows := range []string{
		"a,3,200.00,Rent flat 3\nb,1,9.50,Order 12\n", "a,3,200.00,Rent flat 3,\nb,1,9.50,Order 12,\n",
		"a,2027-01-18T10:30:05+01:00,200.00,0.30\n", "a,INV-2027-101,200.00,0.30\n", "a,1/18,200.00,0.30\n", "a,Jan 18,200.00,0.30\n",
		"a,3,200.00,#1001,\nb,1,9.50,TXN_12,\n", "a,123e4567-e89b-12d3-a456-42661417f100,200.00,0.30\n",
	} {
		if got := readAll("id,x,amount,note\n"+rows, AmountStyle{Decimals: 2}); !strings.HasPrefix(got, "a=20000") {
			t.Errorf("%q gave %q", rows, got)
		}
	}
}
