package reconcile

import (
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
)

const mayBeSplit = `^line \d+: .*a cell with '.+' in it`

var wholeRows = with(func(l *Layout) { l.WholeRows = true })

func TestARowOfTheWrongWidthIsRefusedWhateverTheFlags(t *testing.T) {
	for _, text := range []string{
		"id,amount\na,1,234.50\n", "id,amount,note\na,1,234.50,\n", "id,amount,note\na,12,50,\n", "id,amount,note\na,12,50 Kč,\n",
		"id,fee,amount,note\na,1,000.00,7.00,\n", "id,amount,,\na,1,234.50,\n", "id,amount,note,memo\na,1,23,456円,,\n", "id,amount,note,memo\na,1,234.50\n",
		"id,name,amount,note\na,1,200,\"7円\",", "id,name,amount,note\na,Smith, Ann,\"700\",", "id,name,amount,note\n\r\na,\"x,\"\"\r\n\",1,234円,",
	} {
		expect(t, text, cents, mayBeSplit)
		expect(t, text, wholeRows, mayBeSplit)
	}
}

func TestNoSpellingHidesThatASeparatorMayHaveSplitACell(t *testing.T) {
	texts := []string{
		"id,amount,note\na,1,234.50\nb,7\n", "id,amount,note\nb,7\na,1,234.50\n", "id,amount,note\nb,7.00,x\na,-$1,234.50\n", "id,amount,note,memo\na,1,234,567.00\n",
		"id,amount,note\na,12,50\n", "id,amount,note\na,1.234,50\n", "id,amount,ref,note\na,12,50 Euro,x\n", "id,amount,ref,note\na,1,23,456.00\n",
		"id,gross,amount,note\na,1,234.50,7.00\n", "id;name;amount;note\na;x;200;7,50\n", "id,amount,note\na,1, 234.50\n",
	}
	for _, memo := range []string{"Rent for March 1", "Salary Jan 3", "Balance 31 Dec 45", "paid 10:30 -1", "Refund-1", "March 1", "2027-01-08"} {
		texts = append(texts, "id,memo,amount,note\na,"+memo+",200,7.50\nb,Coffee,3.50\n")
	}
	for _, number := range spellings("234") {
		for _, end := range []string{"\n", ",\n"} {
			texts = append(texts, "id,balance,amount,note\na,"+number+",200,7.50"+end, "id,balance,amount,note\na,1,200,"+number+end)
			if first, _ := utf8.DecodeRuneInString(strings.TrimPrefix(number, "\u200f")); unicode.IsDigit(first) {
				texts = append(texts, "id,amount,note\na,200,"+number+end+"b,7,x"+end)
			}
		}
	}
	for _, text := range texts {
		expect(t, text, cents, mayBeSplit)
	}
}

func TestNoStyleOfAmountsHidesThatACommaMayHaveSplitOne(t *testing.T) {
	for _, style := range []AmountStyle{{Decimals: -1}, {}, {Decimals: 2, DecimalMark: "."}, {Decimals: 2, DecimalMark: ","}} {
		for _, cells := range []string{"1,234", "1,234円", "1,234/-", "200,234¹", "1,234,", "1.234,50"} {
			expect(t, "id,amount,note\na,"+cells+"\n", with(func(l *Layout) { l.AmountStyle = style }), mayBeSplit)
		}
	}
}

func TestARefusalNamesTheLineOfTheDoubtfulRow(t *testing.T) {
	for text, line := range map[string]string{
		"id,amount,note\na,1,234.50\nb,7\n":                                          "2",
		"id,amount,note\nb,7\na,1,234.50\n":                                          "3",
		"id,name,amount,note\n\r\na,\"x,\"\"\r\n\",1,234円,":                          "3",
		"id,amount,note\n" + strings.Repeat("a,1,\"x\r\n\"\r\n", 1000) + "b,1,234円,": "2002",
		"chargeback-1,5000\nid,amount\na,7\n":                                        "1",
		"Visa\n\nb,\"($1,234.50)\"\nid,amount\na,7\n":                                "3",
	} {
		expect(t, text, cents, "^line "+line+": ")
	}
}

func TestARowThatNoSeparatorCanHaveChangedNeedsNoFlag(t *testing.T) {
	for _, text := range []string{
		"id,amount,date\na,200,2027-01-08\n", "id,amount,day\na,200,2027-01-08,\n", "id,amount,fee\na,200.00,0.30\n", "id,amount,address\na,200.00,345 Main Street,\n",
		"id,amount,note\na,200,Order 12\n", "id;amount;fee\na;200;0,30\n", "id,name,amount,date\na,Ann,200,18/01/2027\n", "id,name,amount,note\na,Ann,200\n",
		"id,created,amount,fee\na,2027-01-18T10:30:05+01:00,200.00,0.30\n", "name,id,amount,fee\nAnn,a,200.00,0.30\n", "amount,fee,id\n200,150,a\n",
		"id,name,amount,fee,currency\na,Ann,200,3,USD\n", "id,name,currency,amount,fee\na,Ann,USD,200.00,3\n", "id,name,amount,fee,status\na,Ann,200,3,paid\n",
	} {
		expect(t, text, cents, "^a=20000( USD)?$")
	}
	// A checked cell after the amount shows the shift by itself.
	expect(t, "id,amount,currency,note\na,1,234.50,usd\n", with(func(l *Layout) { l.IgnoredColumns = []string{"note"} }), "no code or sign of a currency")
	expect(t, "id,amount,currency,note\na,1,234.50,usd\n", cents, `"note" has "usd"`)
	expect(t, "id,amount,status,note\na,1,234.50,paid\n", cents, `"status" has "234.50"`)
}

func TestAWholeRowMayHaveANumberAfterItsAmount(t *testing.T) {
	for _, text := range []string{
		"id,amount,fee\na,200,150\n", "id,amount,fee,,\na,200,234.50,,\n", "id,amount,note\na,200,7-Eleven\n", "id,amount,balance\na,\"200\",234.50\n",
		"id,count,amount,note\na,3,200.00,Rent flat 3\n", "id,memo,amount,fee\na,\"Rent for March 1\",200,0.30\n", "id,date,amount,fee\na,Jan 18,200.00,0.30\n",
	} {
		expect(t, text, cents, "give --whole-rows")
		expect(t, text, wholeRows, "^a=20000$")
	}
}

func TestAStatusThatMayBeEmptyOrANumberShowsNoShift(t *testing.T) {
	for rule, text := range map[string]string{"status=": "id,amount,note,status\na,1,234.50,,\n", "code=0": "id,amount,fee,code,note\na,1,234,0,0,\n"} {
		expect(t, text, with(func(l *Layout) { l.Count = []string{rule} }), mayBeSplit)
		expect(t, text, with(func(l *Layout) { l.Skip = []string{rule} }), mayBeSplit)
	}
}
