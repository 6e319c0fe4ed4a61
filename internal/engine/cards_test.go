package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/posting"
)

// expectPairs checks some pairs of a reply, which are given as name=value. One without a value must be absent.
func (w *world) expectPairs(line, pairs string) {
	w.t.Helper()
	reply, got := w.do(mustParse(w.t, line)), map[string]string{}
	for pair := range slices.Chunk(reply.Items, 2) {
		got[string(pair[0].Text)] = string(pair[1].Text)
	}
	for pair := range strings.FieldsSeq(pairs) {
		name, want, present := strings.Cut(pair, "=")
		if value, found := got[name]; reply.Kind != KindMap || found != present || value != want {
			w.t.Fatalf("%.80s: got %.400s, want %s", line, show(reply), pair)
		}
	}
}

// expectBadInput checks that each command gets ERR with a word, and writes nothing.
func (w *world) expectBadInput(word string, lines ...string) {
	w.t.Helper()
	for _, line := range lines {
		w.expectUndone(mustParse(w.t, line), "ERR", word)
	}
}

// newCardBank has the accounts a with 100, b and c.
func newCardBank(t *testing.T, lines ...string) *world {
	w := newBank(t, format.Fifth)
	w.expectCode("", append([]string{"OPEN c 0"}, lines...)...)
	return w
}

func TestLOOKUPTellsWhatAHoldHasCapturedAndPaidAndWhatIsRefundable(t *testing.T) {
	w := newCardBank(t, "HOLD h a b 50")
	w.expectPairs("LOOKUP h", "state=held captured=0 paid=0 refundable=0")
	w.expectCode("", "POST p HOLD h KEEP LEGS a b 10 a c 5 a b 1 c b 2 b a 3")
	w.expectPairs("LOOKUP h", "state=held captured=16 paid=11 refundable=11")
	w.expectCode("", "POST r1 REFUND p LEGS b a 4 c a 1", "CAPTURE h 20")
	w.expectPairs("LOOKUP h", "state=captured captured=36 paid=31 refundable=27 refunded=0")
	w.expectCode("", "POST late HOLD h LATE LEGS a b 7", "POST r2 REFUND h LEGS b a 2", "POST r3 REFUND late LEGS b a 3")
	w.expectPairs("LOOKUP h", "state=captured captured=36 paid=38 refundable=29 refunded=2")

	w.expectCode("", "HOLD tipped a b 5", "POST tip HOLD tipped LEGS a b 8", "HOLD released a b 1", "RELEASE released", "HOLD expired a b 1 EX 1", "RELEASE void")
	w.expectCode("NOFUNDS", "HOLD refused a b 1000")
	w.resumeAndSweep()
	w.expectPairs("LOOKUP tipped", "captured=5 paid=8 refundable=8")
	w.expectPairs("LOOKUP released", "state=released captured=0 paid=0 refundable=0")
	w.expectPairs("LOOKUP expired", "state=expired captured=0 paid=0 refundable=0")
	for _, id := range []string{"void", "refused", "p"} {
		w.expectPairs("LOOKUP "+id, "captured paid refundable")
	}
}

func TestAHoldOfAnOlderFormatHasOnlyCapturedAndTakesNoDRAWS(t *testing.T) {
	w := newBank(t, format.Fourth)
	w.expectCode("", "HOLD h a b 50")
	w.x.Activate(format.Fifth)
	w.expectCode("", "ADJUST more h BY 5", "POST p HOLD h LEGS a b 10", "POST late HOLD h LATE LEGS a b 1", "POST r REFUND p LEGS b a 10")
	w.expectPairs("LOOKUP h", "captured=10 paid refundable")
	w.expectCode("NOORIGINAL", "POST s REFUND h DRAWS LEGS b a 1")
}

func TestLATECannotCheckTheAccountsOfAHoldThatEndedBeforeTheLedger(t *testing.T) {
	w := newBank(t, format.Fourth)
	w.expectCode("", "HOLD h a b 50", "RELEASE h")
	w.beforeTheLedger().x.Activate(format.Fifth)
	w.expectCode("SETTLED", "POST p HOLD h LATE LEGS a b 1")
}

func TestBYChangesWhatAHoldStillHolds(t *testing.T) {
	w := newCardBank(t, "HOLD h a b 50", "POST p HOLD h KEEP LEGS a b 10")
	w.expectPairs("ADJUST up h BY 25 EX 60", "amount=65 balance=25 replayed=0")
	w.expectPairs("adjust up h by 25 ex 60", "amount=65 balance=25 replayed=1")
	w.expectCode("IDCONFLICT", "ADJUST up h 25 EX 60", "ADJUST up h 65 EX 60")
	w.expectPairs("ADJUST same h BY 0", "amount=65")
	w.expectPairs("ADJUST down h BY -15", "amount=50 balance=40")
	w.expectCode("NOFUNDS", "ADJUST above h BY 41", "ADJUST far h BY 9223372036854775807")
	w.expectPairs("ADJUST end h BY -9223372036854775808", "amount=0 balance=90")
	w.expectPairs("LOOKUP h", "state=released")
	w.expectCode("SETTLED", "ADJUST again h BY 1", "CAPTURE h")

	w.expectCode("", "OPEN bank 0 UNLIMITED", "HOLD g bank b 5")
	w.expectBadInput("overflow", "ADJUST huge g BY 9223372036854775807")
}

func TestUPTOHoldsTheMostThatTheFloorAllows(t *testing.T) {
	w := newCardBank(t, "ALTER f a FLOOR 10", "OPEN bank 0 UNLIMITED", "OPEN deep 5 FLOOR -9223372036854775808")
	w.expectPairs("HOLD whole a b UPTO 30 MEMO fuel EX 60", "amount=30 balance=70 replayed=0")
	w.expectPairs("HOLD part a b UPTO 500", "amount=60 balance=10 replayed=0")
	w.expectPairs("LOOKUP part", "amount=60 held=60")
	w.expect("HOLD none a b UPTO 500", `-NOFUNDS leg 1: account "a" lacks the amount`)
	w.expectCode("", "CAPTURE part 1")
	w.expectPairs("hold part a b upto 500", "amount=60 balance=10 replayed=1")
	w.expectCode("NOFUNDS", "HOLD none a b UPTO 500")
	w.expectCode("IDCONFLICT", "HOLD part a b 500", "HOLD part a b UPTO 60")
	w.expectPairs("HOLD big bank b UPTO 9223372036854775807", "amount=9223372036854775807")
	w.expectPairs("HOLD deeper deep b UPTO 9223372036854775807", "amount=9223372036854775807")
}

func TestUPTOGrantsLessOnlyOnceThatIsFinal(t *testing.T) {
	w := newCardBank(t, "HOLD h a b 60 EX 1")
	w.x.SetHoldsOverdue(true)
	if reply := w.do(mustParse(t, "HOLD u a b UPTO 41").Chained(1)); reply.Kind != KindDeferred {
		t.Errorf("while holds are overdue it got %s", show(reply))
	}
	w.expectPairs("HOLD whole a b UPTO 10", "amount=10")

	w = w.restored()
	w.expectUndone(mustParse(t, "HOLD u a b UPTO 31"), "UNAVAILABLE", "UPTO")
	w.expectPairs("HOLD all a b UPTO 5", "amount=5")
	w.resumeAndSweep()
	w.expectPairs("HOLD u a b UPTO 1000", "amount=85")
}

func TestRESENDRefusesUPTOButTakesBY(t *testing.T) {
	w := newRestoredBank(t, "HOLD h a b 50")
	w.expectUndone(parseLine(t, "RESEND;HOLD u a b UPTO 5"), "ERR", "UPTO")
	w.expectCode("", "RESEND;ADJUST more h BY 70")
	w.expect("BALANCE a", "[[-20, 120]]")
}

func TestLATEPaysFromWhatIsAvailableOnceTheHoldHasEnded(t *testing.T) {
	for state, ending := range map[string]string{"captured": "CAPTURE h 5", "released": "RELEASE h", "expired": "LOOKUP h"} {
		w := newCardBank(t, "HOLD h a b 50 EX 1", ending)
		w.wait(time.Minute) // without a sweep
		w.expectCode("NOHOLD", "POST other HOLD h LATE LEGS a c 1", "POST unknown HOLD nothing LATE LEGS a b 1")
		w.expectCode("SETTLED", "POST plain HOLD h LEGS a b 1")
		w.expectCode("NOFUNDS", "POST much HOLD h LATE LEGS a b 101")
		first := w.last.Postings + 1
		w.expectPairs("POST p HOLD h KEEP LATE LEGS a b 20 a c 2", "amount=20")
		if got := w.describePostings(first); got != "transfer 20 h, transfer 2 h" {
			t.Errorf("on a hold that is %s, the postings are %s", state, got)
		}
		w.expectPairs("LOOKUP h", "state="+state)
		w.expectCode("", "ALTER stop a STATE NODEBIT")
		w.expectCode("BLOCKED", "POST barred HOLD h LATE LEGS a b 1")
	}
	w := newCardBank(t, "HOLD h a b 50", "RELEASE void")
	first := w.last.Postings + 1
	w.expectCode("", "POST p HOLD h LATE LEGS a b 20")
	if got := w.describePostings(first); got != "capture 20 h, release 30 h" {
		t.Errorf("on an open hold, the postings are %s", got)
	}
	w.expectCode("IDCONFLICT", "POST p HOLD h LEGS a b 20")
	w.expectCode("SETTLED", "POST q HOLD void LATE LEGS a b 1")

	w.expectCode("", "OPEN bank 0 UNLIMITED", "HOLD g bank b 1", "RELEASE g")
	w.expectUndone(mustParse(t, "POST made HOLD g LATE LEGS bank b 1").By(NewLogin("app", true), format.Fifth), "NOPERM", "UNLIMITED")
}

func TestDRAWSRefundsAHoldAsAWhole(t *testing.T) {
	for _, ending := range []string{"LOOKUP h", "RELEASE h"} {
		w := newCardBank(t, "OPEN d 0", "TRANSFER t a b 30", "HOLD h a b 50", "POST p HOLD h KEEP LEGS a b 10 a c 5", "POST q HOLD h KEEP LEGS a b 10", ending, "RELEASE void")
		w.expectCode("NOORIGINAL", "POST n1 REFUND p DRAWS LEGS b a 1", "POST n2 REFUND t DRAWS LEGS b a 1", "POST n3 REFUND void DRAWS LEGS b a 1",
			"POST n4 REFUND h DRAWS LEGS b a 1 c a 1", "POST n5 REFUND h DRAWS LEGS a b 1", "POST n6 REFUND h DRAWS LEGS b a 1 b d 0", "POST n7 REFUND h LEGS b a 1")
		w.expect("POST e1 REFUND h DRAWS LEGS b a 15 b a 6", `-EXCEEDS leg 2: account "b" would give back more than it was paid`)
		w.expectCode("", "POST r1 REFUND h DRAWS LEGS b a 15")
		w.expectPairs("LOOKUP p", "refunded=0")
		w.expectPairs("LOOKUP h", "paid=20 refundable=5 refunded")
		w.expectCode("EXCEEDS", "POST e2 REFUND p LEGS b a 6", "POST e3 REFUND p FORCE LEGS b a 3 b a 3")
		w.expectCode("", "POST r2 REFUND q LEGS b a 5", "POST r3 REFUND p LEGS c a 5")
		w.expectCode("EXCEEDS", "POST e4 REFUND h DRAWS LEGS b a 1", "POST e5 REFUND p LEGS b a 1")
		w.expectCode("IDCONFLICT", "POST r1 REFUND h LEGS b a 15")
	}
	w := newCardBank(t, "TRANSFER t a b 30", "HOLD h a b 50", "CAPTURE h 10", "POST r REFUND h DRAWS LEGS b a 4")
	w.expectPairs("LOOKUP h", "refunded=0 refundable=6")
	w.expectCode("EXCEEDS", "POST e REFUND h LEGS b a 7")
}

func TestALatePaymentIsNoOriginalOnceItsHoldWithDRAWSIsForgotten(t *testing.T) {
	const draws = "POST whole REFUND h DRAWS LEGS b a 1"
	for name, c := range map[string]struct{ whileOpen, afterwards, want string }{
		"no DRAWS":              {"LOOKUP h", "POST part REFUND p LEGS b a 1", ""},
		"DRAWS while it's open": {draws, "LOOKUP h", "NOORIGINAL"},
		"DRAWS after its end":   {"LOOKUP h", draws, "NOORIGINAL"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCardBank(t, "HOLD h a b 50", "POST p HOLD h KEEP LEGS a b 10", c.whileOpen, "RELEASE h")
			w.wait(testRetention / 2)
			w.expectCode("", "POST late HOLD h LATE LEGS a b 20", c.afterwards)
			w.wait(testRetention/2 + time.Minute)
			w.sweep()
			w.expect("LOOKUP h", "nil")
			w.expectCode(c.want, "POST r1 REFUND late LEGS b a 1")

			w = w.restored()
			w.x.ResumeExpiry()
			w.expectCode("", "HOLD h a b 5", "CAPTURE h", "POST own REFUND h DRAWS LEGS b a 5") // another hold with that id
			w.expectCode(c.want, "POST r2 REFUND late LEGS b a 19")
			w.expectPairs("LOOKUP h", "paid=5 refundable=0")

			w.wait(2 * time.Second)
			w.sweep() // which finds out when the postings lapse
			w.wait(testRetention + time.Minute)
			w.sweep()
			for key := range w.stored {
				if key[0] == NamespaceEnded {
					t.Errorf("%q outlives its hold and its payments", key)
				}
			}
		})
	}
}

func TestTheRefundsOfAnEndedHoldAreKeptAsLongAsTheHold(t *testing.T) {
	w := newCardBank(t, "HOLD h a b 50", "CAPTURE h", "POST r REFUND h DRAWS LEGS b a 50")
	w.wait(testRetention - time.Minute)
	w.sweep()
	w.expectCode("EXCEEDS", "POST s REFUND h FORCE LEGS b a 1")
}

// The leader fetches once for a whole batch, so a record that an earlier command of it makes cannot name what to fetch.
func TestAHoldIsPaidAndRefundedWithinOneBatch(t *testing.T) {
	lines := []string{"HOLD h a b 50", "POST p HOLD h KEEP LEGS a b 10", "POST r1 REFUND p LEGS b a 1", "CAPTURE h 5", "POST r2 REFUND h DRAWS LEGS b a 2",
		"POST late HOLD h LATE LEGS a b 3", "POST r3 REFUND late LEGS b a 3", "POST r4 REFUND h LEGS b a 5", "LOOKUP h"}
	for split := range len(lines) - 1 {
		w := newCardBank(t, lines[:split]...)
		w.expectCode("", strings.Join(lines[split:], ";"))
		w.expectPairs("LOOKUP h", "paid=18 refundable=7")
	}
}

func TestARefundThatIsSentAgainWaitsForThePaymentsOfItsHold(t *testing.T) {
	w := newRestoredBank(t, "HOLD h a b 50", "POST p HOLD h KEEP LEGS a b 10")
	w.expectCode("", "RESEND;POST whole REFUND h DRAWS LEGS b a 10")
	w.expectUndone(parseLine(t, "RESEND;POST part REFUND p LEGS b a 4"), "UNAVAILABLE", "above what its hold has paid")
	w.expectUndone(parseLine(t, "RESEND;POST rest REFUND h DRAWS LEGS b a 6"), "UNAVAILABLE", "above what its hold has paid")
	w.expectCode("", "RESEND;RELEASE h", "RESEND;POST q HOLD h KEEP LEGS a b 10", "RESEND;POST part REFUND p LEGS b a 4", "RESEND;POST rest REFUND h DRAWS LEGS b a 6")
	w.expectPairs("LOOKUP h", "paid=20 refundable=0")
}

func TestALegOf0MakesATransferAndPassesOnlyWhatConcernsADebit(t *testing.T) {
	w := newCardBank(t, "ALTER low c FLOOR 5 STATE NODEBIT", "OPEN euro 0 ASSET EUR", "OPEN ice 0", "ALTER stop ice STATE FROZEN", "HOLD h a b 50")
	first := w.last.Postings + 1
	w.expectCode("", "POST p LEGS a b 1 c b 0", "POST q HOLD h LEGS a b 5 a c 0", "POST r REFUND p LEGS b a 1 b c 0", "POST forced FORCE LEGS a b 1 a ice 0")
	if got := w.describePostings(first); got != "transfer 1, transfer 0, capture 5 h, transfer 0 h, release 45 h, transfer 1 p, transfer 0 p, transfer 1, transfer 0" {
		t.Errorf("the postings are %s", got)
	}
	w.expectCode("IDCONFLICT", "POST p LEGS a b 1 c b ALL")
	w.expectCode("NOACCOUNT", "POST n1 LEGS a b 1 a nobody 0")
	w.expectCode("WRONGASSET", "POST n2 LEGS a b 1 a euro 0")
	w.expectCode("BLOCKED", "POST n3 LEGS a b 1 a ice 0", "POST n4 LEGS a b 1 ice a 0")
	w.expectCode("NOORIGINAL", "POST n5 REFUND q LEGS b a 1 b c 0")
	w.expectCode("EXCEEDS", "POST n6 REFUND q FORCE LEGS b a 1 c a 1")
	w.expectBadInput("amount", "POST x LEGS a b 0 a b 1", "TRANSFER x a b 1 a b 0", "POST x LEGS a b 1 a b -1", "POST x LEGS a b 1 a b 00", "HOLD x a b 0")
	w.expectBadInput("same account", "POST x LEGS a b 1 a a 0")
}

func TestBadOptionsOfCardsAreNamed(t *testing.T) {
	w := newCardBank(t, "HOLD h a b 50")
	w.expectBadInput("UPTO", "HOLD x a b UPTO", "HOLD x a b UPTO 0", "HOLD x a b UPTO -1", "HOLD x a b UPTO ALL", "HOLD x a b UPTO EX 5", "HOLD x a b 5 UPTO 5",
		"HOLD x a b UPTO 5 UPTO 5", "HOLD x a b UPTO 9223372036854775808")
	w.expectBadInput("BY", "ADJUST x h BY", "ADJUST x h BY 1.5", "ADJUST x h BY EX 5", "ADJUST x h 5 BY 5", "ADJUST x h BY 5 BY 5", "ADJUST x h BY -9223372036854775809")
	w.expectBadInput("LATE", "POST x LATE LEGS a b 1", "POST x REFUND h LATE LEGS b a 1", "POST x HOLD h LATE LATE LEGS a b 1")
	w.expectBadInput("DRAWS", "POST x DRAWS LEGS a b 1", "POST x HOLD h DRAWS LEGS a b 1", "POST x REFUND h DRAWS DRAWS LEGS b a 1")
}

func expectToWaitForFormat9(t *testing.T, name, line string) {
	expectToWaitFor(t, format.Fifth, name, line)
}

// expectToWaitFor checks a command at a gateway, and in a script, which no gateway can check.
func expectToWaitFor(t *testing.T, needed format.Version, name, line string) {
	for active := format.Oldest; active < needed; active++ {
		w, refusal := newBank(t, active), fmt.Sprint(name, " needs format ", needed)
		w.expectCode("", "HOLD h a b 50")
		w.expectUndone(mustParse(t, line).By(nil, active), "ERR", refusal)
		script, _ := Script([]byte(line), words("x h a b"), nil, false)
		w.expectUndone(script, "ERR", refusal)
	}
}

func TestCardsWaitForFormat9(t *testing.T) {
	for name, line := range map[string]string{
		"UPTO": "HOLD x a b UPTO 5", "BY": "ADJUST x h BY 5", "LATE": "POST x HOLD h LATE LEGS a b 1", "DRAWS": "POST x REFUND h DRAWS LEGS b a 1", "a leg of 0": "POST x LEGS a b 1 a b 0",
	} {
		expectToWaitForFormat9(t, name, line)
	}
}

// A store stops at the record of a settled id that does not fit in a block of its archive.
func TestTheLongestRecordsOfIDsFitTheArchive(t *testing.T) {
	const mostBytes = 4088
	long := func(c string) string { return strings.Repeat(c, MaxNameBytes) }
	spell := strings.NewReplacer("$a", long("a"), "$b", long("b"), "$h", long("h"), "$p", long("p"), "$q", long("q"), "$m", strings.Repeat("m", 256)+" REF "+strings.Repeat("r", posting.MaxRefBytes)).Replace
	w := newCardBank(t, spell("OPEN $a 9000000000000000000"), spell("OPEN $b 0"), spell("HOLD $h $a $b 5000000000000000000 MEMO $m EX 99999"))
	for _, line := range []string{
		"POST $p HOLD $h MEMO $m LEGS $a $b 4000000000000000000" + strings.Repeat(" $a $b 1", 9),
		"POST $q MEMO $m LEGS $a $b 1" + strings.Repeat(" $a c ALL c $a ALL", schema.MostLaterAlls/2),
	} {
		if reply := w.do(mustParse(t, spell(line)).By(NewLogin(strings.Repeat("u", 64), false), format.Fifth)); reply.Kind != KindMap {
			t.Fatalf("%.200s", show(reply))
		}
	}
	for key, e := range w.stored {
		if key[0] == NamespaceID && len(key)+len(e.Value) > mostBytes {
			t.Errorf("%.9s has a record of %d bytes", key, len(key)+len(e.Value))
		}
	}
	w.expectCode("", spell("POST r REFUND $p LEGS $b $a 9"))
	w.expectPairs(spell("LOOKUP $p"), spell("from=$a to=$b refunded=9"))
	w.expectPairs(spell("LOOKUP $h"), "refundable=4000000000000000000")
}

func TestTheReceiptOfAPOSTTellsWhatEachALLMoved(t *testing.T) {
	const payout = "POST payout LEGS a b 3 a c ALL a b ALL c b 7 b a ALL"
	w := newCardBank(t)
	first := w.do(mustParse(t, payout))
	again, _ := first.Repeated()
	if want := `"amount" "3" "replayed" "%d" "all" "97 0 10"}`; !strings.HasSuffix(show(first), fmt.Sprintf(want, 0)) || !strings.HasSuffix(show(again), fmt.Sprintf(want, 1)) {
		t.Errorf("the receipt is %s, and a gateway repeats it as %s", show(first), show(again))
	}
	w.failOverIn(format.Fifth)
	w.expect(payout, show(again))
	w.expectPairs("POST first LEGS c a ALL a b 1", "amount=90 all")
	newBank(t, format.Fourth).expectPairs("POST payout LEGS a b 3 a b ALL", "all")
}

// describePostings gives the kind, the amount and any other id of each posting from a number on.
func (w *world) describePostings(first uint64) string {
	var all []string
	w.eachPosting(first, func(p *posting.Posting) {
		all = append(all, strings.TrimSpace(fmt.Sprintf("%v %d %s", p.Kind, p.Amount, p.Other)))
	})
	return strings.Join(all, ", ")
}
