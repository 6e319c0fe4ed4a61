package reconcile

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"holdout/internal/lab/feedtest"
	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/workdir"
)

const agrees = "the file agrees"

var paidByVisa = Scope{Account: "visa", Direction: OutOf}

type rig struct {
	*feedtest.Ledger
	t      *testing.T
	client *ledgerclient.Client
	dir    string
}

func newRig(t *testing.T) rig {
	ledger, client := feedtest.Start(t)
	return rig{ledger, t, client, t.TempDir()}
}

func (r rig) openWallet() {
	r.Open("visa", "USD", 1000)
	r.Open("alice", "USD", 1000)
}

// expect reconciles some rows, and looks for a text in the differences or the error.
func (r rig) expect(rows string, scope Scope, want string) {
	r.t.Helper()
	r.expectFile("id,amount\n"+strings.ReplaceAll(rows, " ", "\n"), Layout{IDColumn: "id", AmountColumn: "amount"}, scope, regexp.QuoteMeta(want))
}

// expectFile looks for a pattern in the notes, the differences and the error, in that order. The file must agree only if the pattern says so.
func (r rig) expectFile(text string, layout Layout, scope Scope, pattern string) {
	r.t.Helper()
	var out strings.Builder
	o := Options{
		Client: r.client, File: filepath.Join(r.dir, "visa.csv"), Layout: layout, Scope: scope, Notes: &out,
		Work: workdir.Options{Path: filepath.Join(r.dir, "work"), Progress: io.Discard, CheckpointEvery: 1},
	}
	if err := os.WriteFile(o.File, []byte(text), 0o600); err != nil {
		r.t.Fatal(err)
	}
	if summary, err := Run(r.t.Context(), o, &out); err != nil {
		fmt.Fprint(&out, err)
	} else if summary.Agrees() {
		out.WriteString(agrees)
	}
	if got := out.String(); !regexp.MustCompile(pattern).MatchString(got) || strings.HasSuffix(got, agrees) != strings.HasSuffix(pattern, agrees) {
		r.t.Errorf("%q gave %q, which lacks %q", text, got, pattern)
	}
}

func TestAPaymentThatWentTheOtherWayIsADifference(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Pay("back", "alice", "visa", 50)
	r.Pay("a", "visa", "alice", 50)
	r.Pay("b", "visa", "alice", 50)
	r.Pay("refund", "alice", "visa", 20, "refund", "a")
	for _, scope := range []Scope{paidByVisa, {Account: "alice", Direction: Into}} {
		r.expect("back,50 a,50 b,50 refund,-20", scope, "detail\ndifferent,back,2,50,-50,the money went the other way")
		r.expect("back,-50 a,50 b,50 refund,20", scope, "detail\ndifferent,refund,5,20,-20,")
		r.expect("back,-50 a,50 b,50 refund,-20", scope, agrees)
	}
	r.expect("back,50 a,50 b,50 refund,-20", Scope{}, agrees)
}

func TestAFileWhosePaymentsAllWentBackwardDoesNotPass(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Pay("a", "alice", "visa", 50)
	r.Pay("b", "alice", "visa", 50)
	r.expect("a,50 b,50", Scope{Account: "visa"}, "say which way")
	r.expect("a,50 b,50", Scope{Account: "visa", Direction: "from"}, "say which way")
	r.expect("a,50 b,50", Scope{Direction: OutOf}, "needs --account")
	r.expect("a,50 b,50", paidByVisa, "different,a,2,50,-50,the money went the other way")
	r.expect("a,50 b,50", paidByVisa, "different,b,3,50,-50,the money went the other way")
}

func TestAnIDInBase64IsNotTakenForAnother(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Pay("base64:/w==", "visa", "alice", 50)
	r.expect("base64:/w==,50", Scope{}, agrees)
	r.Pay("\xff", "visa", "alice", 50)
	r.expect("base64:/w==,50", Scope{}, "detail\nextra,base64:/w==,")
	r.expect("base64:/w==,51", Scope{}, "different,base64:YmFzZTY0Oi93PT0=,")
}

func TestAnAmountOfAnotherAssetIsADifference(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Pay("a", "visa", "alice", 50)
	for amount, want := range map[string]string{"$50": agrees, "50USD": agrees, "€50": "the file has €, and the ledger USD", "CAD$50": "the file has CAD"} {
		r.expect("a,"+amount, Scope{}, want)
	}
	r.Open("bank", "EUR", 1000)
	r.Open("bob", "EUR", 0)
	r.Pay("a", "bank", "bob", 40)
	r.expect("a,90", Scope{}, "several assets")
	r.expect("a,€40", Scope{Asset: "EUR"}, agrees)
	r.expect("", Scope{Account: "vias", Direction: OutOf}, "has no account")
	r.expect("", Scope{Account: "visa", Asset: "EUR", Direction: OutOf}, "is not of the asset")
}

func TestOneAssetMatchesOnlyOneCurrency(t *testing.T) {
	r := newRig(t)
	r.Open("visa", "", 1000)
	r.Open("alice", "", 0)
	for _, id := range []string{"a", "b", "c"} {
		r.Pay(id, "visa", "alice", 50)
	}
	for _, rows := range []string{"a,50USD b,50EUR c,50JPY", "a,$50 b,€50 c,50", "a,$50 b,50USD c,50CAD", "a,€50 b,50 c,50USD"} {
		r.expect(rows, Scope{}, "for one asset")
	}
	r.expect("a,$50 b,50USD c,50", paidByVisa, agrees)
}

func TestAnAssetWithAnotherNameIsOnlyTheCurrencyThatTheUserStates(t *testing.T) {
	r := newRig(t)
	r.Open("visa", "cash", 1000)
	r.Open("alice", "cash", 0)
	r.Pay("a", "visa", "alice", 50)
	r.expect("a,50", Scope{}, agrees)
	r.expect("a,50JPY", Scope{}, "give --asset-currency 'JPY'")
	r.expect("a,$50", Scope{AssetCurrency: "usd"}, "needs --asset or --account")
	for rows, want := range map[string]string{"a,$50": agrees, "a,50USD": agrees, "a,50EUR": "the file has EUR", "a,€50": "the file has €"} {
		r.expect(rows, Scope{Asset: "cash", AssetCurrency: "usd"}, want)
	}
}

func TestAUnitInTheHeaderThatIsNoKnownCurrencyMatchesOnlyIfTheUserSaysSo(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Pay("a", "visa", "alice", 50)
	for name, unit := range map[string]string{
		"Amount (BTC)": "BTC", "Amount BTC": "BTC", "Сумма, руб": "РУБ", "Belopp [kr]": "KR", "amount in Canadian dollars": "CANADIAN DOLLARS", "Amount ($000)": "$000",
		"Amount (US dollars)": "", "Amount (incl. VAT)": "", "NET AMOUNT": "", "amount_usd": "",
	} {
		text, layout, want := "id;"+name+"\na;0.50", with(func(l *Layout) { l.AmountColumn = name }), agrees
		if unit != "" {
			want = regexp.QuoteMeta("the file has " + unit + ", and the ledger USD")
		}
		r.expectFile(text, layout, Scope{}, want)
		if unit != "" && unit != "$000" {
			r.expectFile(text, layout, Scope{Asset: "USD", AssetCurrency: unit}, agrees)
		}
	}
	r.expect("a,50EUR", Scope{Asset: "USD", AssetCurrency: "EUR"}, "the file has EUR, and the ledger USD")
}

func TestOneNumberOfDecimalsDoesNotServeYenAndDollars(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Open("bank", "JPY", 100000)
	r.Open("bob", "JPY", 0)
	r.Pay("a", "visa", "alice", 50)
	r.Pay("b", "bank", "bob", 12000)
	r.expectFile("id,amount\na,0.50\nb,120", cents, Scope{}, "cannot serve JPY and USD")
	both := with(func(l *Layout) { l.DecimalsOf = map[string]int{"JPY": 0} })
	r.expectFile("id,amount,currency\na,0.50,usd\nb,120,jpy", both, Scope{}, "different,b,3,120,12000")
	r.expectFile("id,amount,currency\na,0.50,usd\nb,12000,jpy", both, Scope{}, agrees)
}

func TestAHoldThatWasPartlyCapturedDoesNotLookUnpaid(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Pay("capture", "visa", "alice", 30, "hold", "h")
	r.Decisions = map[string][]any{"h": {"state", "released", "amount", 50, "captured", 30}}
	r.expect("h,30", paidByVisa, agrees)
	r.expect("h,30", Scope{From: r.Tick()}, "the hold is released, and 30 of it was captured")
}

func TestAFileOfChargebacksAgrees(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Pay("a", "alice", "visa", 50)
	r.Pay("b", "alice", "visa", 50)
	r.expect("a,-50 b,-50", paidByVisa, agrees)
	r.Pay("back", "visa", "alice", 50)
	r.expect("a,-50 b,-50 back,-50", paidByVisa, "detail\ndifferent,back,4,-50,50,the money went the other way")
}

func TestAPeriodWhosePostingsHaveLapsedIsRefused(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	from := r.Tick()
	r.Pay("stray", "visa", "alice", 50)
	until := r.Tick()
	r.Lapsed = 3
	r.expect("", Scope{Until: until}, "nothing is known of that time")
	r.expect("", Scope{From: from, Until: until}, "TRIMMED")
	r.expect("", Scope{}, "no posting of the period is kept")
	r.expect("", Scope{From: until, Until: r.Tick()}, agrees)
}

func TestAPeriodMayBeginBeforeTheFirstPostingOnlyIfNoAccountDoes(t *testing.T) {
	for upgraded, want := range map[bool]string{false: agrees, true: "older than its postings"} {
		r := newRig(t)
		scope := Scope{From: r.Tick()}
		if upgraded {
			r.Inherit("dormant", "USD", 5)
		}
		r.expect("", scope, want)
		r.openWallet()
		later := Scope{From: r.Tick()}
		r.Pay("a", "visa", "alice", 50)
		r.expect("a,50", scope, want)
		r.expect("a,50", later, agrees)
	}
}

func TestWorkOnPostingsThatWereGivenUpIsDoneAnew(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Pay("lost", "visa", "alice", 50)
	r.Interrupt("LOOKUP")
	r.expect("lost,50 unknown,1", Scope{}, "The work so far is kept")
	r.GiveUp(1)
	r.expect("lost,50 unknown,1", Scope{}, "missing,lost,")
}

func TestARowWithoutACodeIsNotReadWithAnotherAssetsDecimals(t *testing.T) {
	r := newRig(t)
	r.Open("bank", "JPY", 100000)
	r.Open("bob", "JPY", 0)
	r.Pay("a", "bank", "bob", 12000)
	decimals := func(usual int, code string, own int) Layout {
		return with(func(l *Layout) { l.Decimals, l.DecimalsOf = usual, map[string]int{code: own} })
	}
	r.expectFile("id,amount\na,¥120", cents, Scope{}, "JPY usually has 0 decimal places")
	r.expectFile("id,amount\na,¥120", decimals(2, "JPY", 0), Scope{}, "give --decimals '¥=0'")
	r.expectFile("id,amount\na,120", decimals(2, "JPY", 0), Scope{}, "give --decimals 0")
	r.expectFile("id,amount\na,12000", decimals(-1, "JPY", 2), Scope{}, "give --decimals 2")
	r.expectFile("id,amount\na,¥12000", decimals(2, "¥", 0), Scope{}, agrees)
	r.expectFile("id,amount\na,¥120", decimals(2, "JPY", 2), Scope{}, agrees)
	r.expectFile("id,amount\na,12000", decimals(-1, "JPY", 0), Scope{}, agrees)
}

func TestAPaymentIsNeverNettedWithItsRefunds(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Pay("a", "alice", "visa", 100)
	r.Pay("back", "visa", "alice", 20, "refund", "a")
	debits := with(func(l *Layout) { l.DebitColumn, l.Decimals = "debit", -1 })
	r.expectFile("id,amount,debit\na,,80", debits, paidByVisa, "different,a,2,-80,-100,\nextra,back")
	r.expectFile("id,amount,debit\na,,40\na,,40", debits, paidByVisa, "repeated,a")
	r.expectFile("id,amount,debit\na,,120", debits, Scope{}, "different,a,2,-120,100,\nextra,back")
	r.expectFile("id,amount,debit\na,,100\nback,20,", debits, paidByVisa, agrees)
}

func TestARefundUnderAHoldsIDIsToldWhichIDToUse(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Pay("post", "visa", "alice", 50, "hold", "h")
	r.Pay("back", "alice", "visa", 10, "refund", "post")
	r.Decisions = map[string][]any{"h": {"state", "captured", "amount", 50, "captured", 50}}
	const sale = "id,amount,type\nh,0.50,sale\n"
	r.expectFile(sale+"h,-0.10,refund", cents, paidByVisa, "list the refund under its own id, or both rows under the id of that POST")
	r.expectFile("id,amount,type\npost,0.50,sale\npost,-0.10,refund", cents, paidByVisa, agrees)
	r.expectFile(sale+"back,-0.10,refund", cents, paidByVisa, agrees)
}

func TestALegOfNothingIsNoPaymentButMatchesARowOfNothing(t *testing.T) {
	r := newRig(t)
	r.openWallet()
	r.Open("bank", "EUR", 0)
	r.Open("fees", "EUR", 0)
	r.Pay("a", "bank", "fees", 0)
	r.Pay("a", "visa", "alice", 50)
	r.Pay("a", "bank", "fees", 0)
	r.Pay("free", "visa", "alice", 0)
	for _, scope := range []Scope{{}, paidByVisa} {
		r.expect("a,50", scope, agrees)
		r.expect("a,50 free,0", scope, agrees)
		r.expect("a,50 free,1", scope, "different,free,3,1,0")
	}
	r.Pay("round", "visa", "alice", 5)
	r.Pay("round", "alice", "visa", 5)
	r.expect("a,50", paidByVisa, "extra,round,")
}
