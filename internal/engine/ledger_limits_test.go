package engine

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine/command"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/reach"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/posting"
)

// Each of these is final, and would be different if alice's overdue hold had been released.
func TestTheLedgersCommandsWaitForOverdueHolds(t *testing.T) {
	for line, waits := range map[string]bool{
		"POST t LEGS alice bob ALL":                  true,
		"POST t LEGS alice bob 41":                   true,
		"POST t HOLD g LEGS alice bob 42":            true,
		"ADJUST t g 42":                              true,
		"ALTER t carol STATE CLOSED":                 true,
		"POST t LEGS bob alice ALL":                  false,
		"POST t FORCE LEGS alice bob 41":             false,
		"POST t LEGS alice bob 41 bob nobody 1":      false,
		"POST t LEGS alice bob ALL bob nobody 1":     false,
		"ALTER t alice STATE CLOSED":                 false,
		"POST t REFUND nothing LEGS alice bob 41000": false,
	} {
		w := withOverdueHolds(t)
		w.x.Activate(format.Newest)
		w.expect("OPEN carol 0 UNLIMITED", "1")
		w.expect("HOLD c carol bob 5", "-5")
		w.expect("HOLD g alice bob 1", "39")
		before := w.last.Postings
		if reply := w.do(mustParse(t, line).Chained(1)); (reply.Kind == KindDeferred) != waits || waits && w.last.Postings != before {
			t.Errorf("%s got %s, and made %d postings", line, show(reply), w.last.Postings-before)
		}
	}
}

// The largest MULTI of each kind that an older format accepts is accepted with postings too.
func TestPostingsDoNotCountTowardsTheLimitOfACommand(t *testing.T) {
	largest := map[string]int{"opens": 7814, "payments": 7585, "holds": 3933} // in format 6, these came to 99% of MaxLogBytes
	name := func(i int) string { return fmt.Sprintf("%0500d", i) }
	for kind, line := range map[string]func(i int) string{
		"opens":    func(i int) string { return fmt.Sprint("OPEN ", name(-1-i), " 7") },
		"payments": func(i int) string { return fmt.Sprint("TRANSFER ", name(i), " ", name(0), " ", name(1), " 1") },
		"holds":    func(i int) string { return fmt.Sprint("HOLD ", i, " ", name(0), " ", name(1), " 1") },
	} {
		var all []Command
		for i := range MaxWeight {
			all = append(all, mustParse(t, line(i)))
		}
		w := newWorld(t)
		w.expect("OPEN "+name(0)+" 1000000", "1")
		w.expect("OPEN "+name(1)+" 0", "1")
		if count := largest[kind]; w.execute(Transaction(all[:count], nil)).Kind != KindArray {
			t.Errorf("%d %s are refused", count, kind)
		}
	}
}

func TestTheRecordsOfRefusalsCountTowardsTheLimitOfACommand(t *testing.T) {
	from, to := strings.Repeat("a", MaxNameBytes), strings.Repeat("b", MaxNameBytes)
	for count, fits := range map[int]bool{1700: true, 2100: false} {
		w := newLedgerWorld(t)
		var refused []Command
		for i := range count {
			refused = append(refused, mustParse(t, fmt.Sprint("POST ", i, " LEGS ", from, " ", to, " 1")))
		}
		reply := w.do(Transaction(refused, nil))
		if logged := len(w.last.Append(nil)); logged > MaxLogBytes || (reply.Kind == KindArray) != fits {
			t.Errorf("%d refusals put %d bytes into the log, and got %.80s", count, logged, show(reply))
		}
		if !fits {
			w.expect("LOOKUP 0", "nil")
		}
	}
}

func TestALookupNeverNeedsALargeBlock(t *testing.T) {
	w := newLedgerWorld(t)
	w.expect("OPEN a 0 UNLIMITED", "1")
	w.expect("OPEN b 0", "1")
	long := strings.Repeat("n", MaxNameBytes-2)
	sly := []Command{mustParse(t, "TRANSFER first a b 3")} // its size does not foretell that of its postings
	for i := range 40 {
		w.expect(fmt.Sprint("OPEN ", long, i, " 0"), "1")
		w.do(mustParse(t, fmt.Sprint("HOLD h", i, " a ", long, i, " 1")))
		sly = append(sly, mustParse(t, fmt.Sprint("CAPTURE h", i)))
	}
	w.execute(mustParse(t, "TRANSFER before a b 1"))
	w.execute(mustParse(t, "POST huge MEMO payroll LEGS a b 2"+strings.Repeat(" a b 1", MaxWeight-1)))
	w.execute(mustParse(t, "TRANSFER between a b 4"))
	w.execute(Transaction(sly, nil))
	w.execute(mustParse(t, "TRANSFER after a b 5"))
	w.commit()
	for id, amount := range map[string]int{"before": 1, "huge": 2, "first": 3, "between": 4, "after": 5} {
		lookup, view := mustParse(t, "LOOKUP "+id), Records{"i" + id: w.stored["i"+id].Value}
		for _, key := range Missing([]Command{lookup}, view) {
			if size := len(w.stored[string(key)].Value); size > posting.BlockBytes {
				t.Errorf("LOOKUP %s fetches %d bytes", id, size)
			}
		}
		if got := show(w.do(lookup)); !strings.Contains(got, fmt.Sprintf(`"amount" "%d" "from" "a" "to" "b"`, amount)) {
			t.Errorf("LOOKUP %s gives %s", id, got)
		}
	}
	if reply := w.do(mustParse(t, "POST back REFUND huge LEGS b a 1").Limited(4 << 10)); reply.Kind != KindDeferred || reply.Need().Longest < MaxWeight {
		t.Errorf("a refund that has not paid for the huge block gives %s", show(reply))
	}
	if got := plain(w.do(mustParse(t, "POST after-back REFUND after LEGS b a 1").Limited(1))); !strings.Contains(got, "amount=1") {
		t.Errorf("a refund of a small payment gives %s", got)
	}
	if got := plain(w.do(mustParse(t, "POST back REFUND huge LEGS b a 10001"))); !strings.Contains(got, "amount=10001") {
		t.Errorf("the whole refund gives %s", got)
	}
	var refunds []Command
	for i := range 500 {
		refunds = append(refunds, mustParse(t, fmt.Sprint("POST again", i, " REFUND huge LEGS b a 1")))
	}
	if got := show(w.do(Transaction(refunds, nil))); got != show(ReplyTooLarge) {
		t.Errorf("a MULTI that reads the huge block 500 times gives %.80s", got)
	}
}

func TestThePostingsThatRefundsReadAreNoPartOfTheLog(t *testing.T) {
	w := newLedgerWorld(t)
	w.expectCode("", "OPEN a 0 UNLIMITED", "OPEN b 0", "POST payroll LEGS"+strings.Repeat(" a b 1", MaxWeight))
	var refunds []Command
	for i := range 20 {
		refunds = append(refunds, mustParse(t, fmt.Sprint("POST back", i, " REFUND payroll LEGS b a 1")))
	}
	all := Transaction(refunds, nil)
	unpaid := w.do(all.Limited(1))
	if unpaid.Kind != KindDeferred || unpaid.Need().Total <= MaxLogBytes {
		t.Fatalf("refunds that have not paid for their reading get %s, and need %+v", show(unpaid), unpaid.Need())
	}
	w.do(all.Limited(unpaid.Need().Longest))
	w.expect("BALANCE b", "[[9980, 0]]")
}

func TestNoCommandFetchesAPayrollThatItHasNotPaidFor(t *testing.T) {
	const legs, refund = 5000, "POST back REFUND payroll LEGS b bank 1"
	script, _ := Script([]byte(refund), words("back payroll b bank"), nil, false)
	for _, c := range []Command{mustParse(t, refund), script, Transaction([]Command{script}, nil)} {
		w := newBank(t, format.Oldest)
		w.expectCode("", "OPEN bank 0 UNLIMITED", "POST payroll LEGS"+strings.Repeat(" bank b 1", legs))
		c = c.Limited(1 << 10).Chained(1)
		reply := w.execute(c)
		for key, record := range w.fetched {
			if len(record) > legs {
				t.Errorf("opcode %d fetched %d bytes under %q", c.Code(), len(record), key)
			}
		}
		for tries := 0; reply.Kind == KindDeferred && tries < 3; tries++ {
			reply = w.execute(c.Limited(min(2*reply.Need().Longest, MaxValueBytes)))
		}
		w.commit()
		w.expect("BALANCE b", "[[4999, 0]]")
	}
}

func TestARefundOfAnOriginalWhosePostingsAreMissingSpendsNothing(t *testing.T) {
	w := newLedgerWorld(t)
	w.expect("OPEN a 9", "1")
	w.expect("OPEN b 0", "1")
	w.expect("TRANSFER t a b 5", "4")
	delete(w.stored, string(schema.BlockKey(3)))
	w.expect("POST r REFUND t LEGS b a 1", show(replyPostingsGone))
	w.expect("LOOKUP r", "nil")
	w.expect("TRANSFER t a b 5", "4")
}

func TestACursorsTimeStandsStillWhenTheClocksAreSetBack(t *testing.T) {
	w := newLedgerWorld(t)
	for i, skew := range []time.Duration{0, -time.Hour, time.Second} {
		w.x.SetSkew(Skew(skew))
		w.do(mustParse(t, fmt.Sprint("OPEN ", i, " 0")))
		w.failOver()
	}
	var got []string
	w.eachPosting(1, func(p *posting.Posting) { got = append(got, p.Cursor.String()) })
	if want := "[1800000000000-1 1800000000000-2 1800000001000-3]"; fmt.Sprint(got) != want {
		t.Errorf("the cursors are %s", got)
	}
}

func TestAMemoDoesNotMakeAHoldLarge(t *testing.T) {
	w := newLedgerWorld(t)
	payer := strings.Repeat("p", 390)
	w.expect("OPEN "+payer+" 9", "1")
	w.expect("OPEN b 0", "1")
	w.expect("HOLD h "+payer+" b 1 EX 5 MEMO "+strings.Repeat("m", posting.MaxMemoBytes), "8")
	if !logentry.Urgent(w.stored["ih"]) {
		t.Error("its expiry would wait behind that of keys")
	}
	w.expect("HOLD g "+payer+" b 1 MEMO "+strings.Repeat("m", posting.MaxMemoBytes+1), show(command.ReplyLongMemo))
}

func TestACommandTouchesTheRecordsThatItsIDsLeadTo(t *testing.T) {
	w := newLedgerWorld(t)
	for _, line := range []string{"OPEN a 9", "OPEN b 0", "TRANSFER t a b 1", "HOLD h a b 1"} {
		w.do(mustParse(t, line))
	}
	view := Records{"it": w.stored["it"].Value, "ih": w.stored["ih"].Value}
	script, _ := Script(nil, words("a t h"), nil, false)
	for name, tc := range map[string]struct {
		command Command
		keys    int
	}{
		"LOOKUP": {mustParse(t, "LOOKUP t"), 3}, "REFUND": {mustParse(t, "POST r REFUND t LEGS b a 1"), 6},
		"ADJUST": {mustParse(t, "ADJUST x h 2"), 3}, "STRICT": {mustParse(t, "OPEN a 9 STRICT"), 2}, "a script": {script, 14},
		"AT": {mustParse(t, "POST r REFUND t AT 1-3 LEGS b a 1"), 7},
	} {
		missing := Missing([]Command{tc.command}, view)
		if len(missing) != tc.keys {
			t.Errorf("%s needs %q", name, missing)
		}
		for _, fetched := range missing {
			if !reach.Touches(tc.command, func(key []byte) bool { return bytes.Equal(key, fetched) }, view) {
				t.Errorf("%s fetches %q without touching it", name, fetched)
			}
		}
	}
}

func TestACommandTravelsAsItsLoginAllows(t *testing.T) {
	app := NewLogin("app", true)
	script, _ := Script([]byte("OPEN a 1"), words("a"), nil, false)
	for name, tc := range map[string]struct {
		command Command
		want    string
	}{
		"an empty account": {mustParse(t, "OPEN a 0"), "1"},
		"a floor":          {mustParse(t, "OPEN a 0 FLOOR 5"), "1"},
		"a balance":        {mustParse(t, "OPEN a 1"), "-NOPERM"},
		"a script":         {script, "-NOPERM"},
	} {
		if got := plain(newWorld(t).do(tc.command.By(app, format.Oldest))); got != tc.want {
			t.Errorf("%s gives %s", name, got)
		}
	}
}

func TestTheRolePaymentsCannotMakeMoney(t *testing.T) {
	w := newLedgerWorld(t)
	w.expectCode("", "OPEN bank 0 UNLIMITED", "OPEN own 0", "TRANSFER topup bank own 100", "HOLD deposit bank own 10",
		"OPEN lifted 50", "ALTER lift lifted FLOOR NONE", "OPEN credit 0 FLOOR -5")
	asApp := func(c Command) string { return plain(w.do(c.By(NewLogin("app", true), format.Newest))) }
	for _, line := range []string{
		"TRANSFER mint bank own 1000000000000", "TRANSFER mint own bank 1 bank own 2", "TRANSFER mint lifted own 1",
		"POST mint LEGS bank own 1", "POST mint LEGS lifted own ALL", "HOLD mint bank own 1", "ADJUST mint deposit 11",
		"POST mint HOLD deposit LEGS bank own 11", "POST mint HOLD deposit LEGS bank own 10 bank own 1",
	} {
		script, _ := Script([]byte(line), words("mint deposit bank lifted own"), nil, false)
		if alone, scripted := asApp(mustParse(t, line)), asApp(script); alone != "-NOPERM" || scripted != "-NOPERM" {
			t.Fatalf("%s gives %s, and in a script %s", line, alone, scripted)
		}
	}
	w.expect("LOOKUP mint", "nil")
	for _, line := range []string{
		"TRANSFER topup bank own 100", "TRANSFER payout own bank 30", "POST bounced REFUND payout LEGS bank own 30",
		"ADJUST less deposit 9", "POST part HOLD deposit KEEP LEGS bank own 4", "CAPTURE deposit", "TRANSFER loan credit own 5",
	} {
		if got := w.do(mustParse(t, line).By(NewLogin("app", true), format.Newest)); got.Kind == KindError {
			t.Errorf("%s gives %s", line, show(got))
		}
	}
	w.expect("BALANCE bank own", "[[-109, 0], [114, 0]]")
}
