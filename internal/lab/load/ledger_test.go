package load

import "testing"

func TestAReadMaySeeAWriteOnlyIfTheyOverlap(t *testing.T) {
	l := &ledger{accounts: make([]books, 2)}
	l.begin(0, Balance{Available: 100})
	read := func() *Request {
		r := &Request{Kind: Read, wide: 1}
		l.offer(r)
		return r
	}
	expect := func(when string, r *Request, old, changed bool) {
		t.Helper()
		for balance, want := range map[Balance]bool{{100, 0}: old, {70, 30}: changed, {69, 30}: false, {100, 31}: false} {
			if r.balances[0] = balance; (l.conclude(r) == nil) != want {
				t.Errorf("%s, %+v is allowed: %t", when, balance, !want)
			}
		}
	}
	early := read()
	expect("before the hold is sent", early, true, false)
	hold := &Request{Kind: Hold, From: 0, To: 1, Amount: 30, Value: 70}
	l.offer(hold)
	expect("while it is under way", read(), true, true)
	if err := l.conclude(hold); err != nil {
		t.Fatal(err)
	}
	expect("in a read sent before its answer", early, true, true)
	expect("in a read sent after", read(), false, true)
}

// Left as merely possible, its amount would be slack in which the audit overlooks a loss.
func TestAnAcknowledgedWriteIsOwedThoughItsAnswerIsWrong(t *testing.T) {
	l := &ledger{accounts: make([]books, 2)}
	l.begin(0, Balance{Available: 100})
	transfer := &Request{Kind: Transfer, From: 0, To: 1, Amount: 30, Value: 71}
	l.offer(transfer)
	if l.conclude(transfer) == nil {
		t.Error("the answer was believed")
	}
	for available, want := range map[int64]bool{0: false, 29: false, 30: true} {
		if err := l.checkBalance(1, l.certainty(1), Balance{Available: available}); (err == nil) != want {
			t.Errorf("the audit of a payee with %d gives %v", available, err)
		}
	}
}
