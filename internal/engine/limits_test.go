package engine

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/engine/logclock"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/posting"
)

// setClock steps the time of day, as TIME shows it.
func (w *world) setClock(text string) {
	at, err := time.Parse("2006-01-02 15:04:05.999", text)
	if err != nil {
		w.t.Fatal(err)
	}
	w.x.SetSkew(Skew(logclock.TimeOf(at) - w.wall))
	w.commit()
}

// newLimitedBank adds the account u, which has 1000 and some limits. It is noon on 15 January.
func newLimitedBank(t *testing.T, limits string, lines ...string) *world {
	w := newCardBank(t)
	w.x.Activate(format.Sixth)
	w.setClock("2027-01-15 12:00:00")
	w.expectCode("", append([]string{"OPEN u 1000 " + limits}, lines...)...)
	return w
}

func TestNoKindOfDebitPassesALimit(t *testing.T) {
	for _, limit := range []string{"DAILY 100", "MONTHLY 100"} {
		for _, line := range []string{
			"TRANSFER x u b $", "POST x LEGS a b 1 u b $", "POST x LEGS u b 1 u c 0 b u 1 u b 9 u c $-10", "HOLD x u b $", "ADJUST x open BY $",
			"POST x HOLD open LEGS u b 10 u c $", "POST x HOLD open LEGS u b $+10", "POST x HOLD ended LATE LEGS u b $", "POST x HOLD other LEGS a b 1 u b $",
		} {
			w := newLimitedBank(t, limit, "HOLD open u b 10", "HOLD ended u b 20", "CAPTURE ended", "HOLD other a b 1")
			w.expectCode("LIMIT", strings.NewReplacer("x", "above", "$+10", "81", "$-10", "61", "$", "71").Replace(line))
			w.expectPairs("LOOKUP above", "state=refused reason=LIMIT")
			w.expectPairs("ACCOUNT u", "spent_day=30 spent_month=30")
			w.expectCode("", strings.NewReplacer("$+10", "80", "$-10", "60", "$", "70").Replace(line))
			w.expectPairs("ACCOUNT u", "spent_day=100 spent_month=100")
		}
	}
}

func TestNoKindOfCreditPassesACeiling(t *testing.T) {
	for _, line := range []string{
		"TRANSFER x a u $", "POST x LEGS a b 1 a u $", "HOLD x a u $", "ADJUST x open BY $", "POST x HOLD open LEGS a u $", "POST x HOLD ended LATE LEGS a u $",
	} {
		w := newLimitedBank(t, "CEILING 1020", "HOLD own u b 500", "HOLD open a u 20", "HOLD ended a u 20", "RELEASE ended")
		w.expectCode("CEILING", strings.NewReplacer("x", "above", "$", "21").Replace(line))
		w.expectCode("", strings.ReplaceAll(line, "$", "20"))
	}
}

func TestWhatIsCapturedPassesThePayersLimitsButNotThePayeesCeiling(t *testing.T) {
	w := newLimitedBank(t, "DAILY 100", "ALTER top b CEILING 60", "HOLD h u b 50", "HOLD g u b 50", "ALTER none u DAILY 0", "POST p HOLD g KEEP LEGS u b 11")
	w.expectUndone(mustParse(t, "CAPTURE h"), "CEILING", "the hold stays open")
	w.restored().expectUndone(mustParse(t, "CAPTURE h"), "UNAVAILABLE", "ceiling")
	w.expectCode("", "TRANSFER room b c 1", "CAPTURE h")
	w.expectPairs("ACCOUNT u", "spent_day=100")
}

func TestFORCEAndRESENDAreCountedButNotChecked(t *testing.T) {
	w := newLimitedBank(t, "DAILY 10", "ALTER top b CEILING 0", "POST forced FORCE LEGS u b 20", "RESEND;TRANSFER t u b 30;HOLD h u b 40;ADJUST more h BY 5",
		"POST drawn HOLD h KEEP FORCE LEGS u b 5", "RESEND;CAPTURE h 39")
	w.expectPairs("ACCOUNT u", "available=906 spent_day=94 spent_month=94")
	w.expectCode("LIMIT", "TRANSFER one u c 1")
	w.expectCode("", "POST zero LEGS a c 1 u b 0", "POST nothing LEGS a c 1 c a ALL c b ALL", "ALTER all u FLOOR 906", "POST none LEGS u b ALL")
}

func TestARESENDKeepsTheLimitsOfAnOPEN(t *testing.T) {
	w := newRestoredBank(t)
	w.expectCode("", "RESEND;OPEN u 0 DAILY 5 ZONE +01:00;OPEN v 7 CEILING 9")
	w.expectPairs("ACCOUNT u", "daily=5 zone=+01:00 ceiling")
	w.expectPairs("ACCOUNT v", "available=7 ceiling=9 daily")
	w.expectUndone(parseLine(t, "RESEND;OPEN a 0 DAILY 5"), "ERR", "EXISTS")
}

func TestAResentOPENDoesNotLoseItsLimitsToAnotherOPEN(t *testing.T) {
	for _, limits := range []string{"DAILY 5", "MONTHLY 0", "CEILING 9", "ZONE +01:00", "DAILY 7 CEILING 9"} {
		for _, v := range []format.Version{format.Fifth, format.Sixth} {
			w := newBank(t, v)
			w.expectCode("", "OPEN bare 0", "OPEN other 3 DAILY 7", "OPEN survivor 3 "+limits, "RESEND;OPEN survivor 3 "+limits)
			w.expectUndone(parseLine(t, "RESEND;INCR n;OPEN bare 0 "+limits), "ERR", "EXISTS only the limits differ")
			w.expectUndone(parseLine(t, "RESEND;OPEN other 3 "+limits), "ERR", "EXISTS only the limits differ")
			w.expectCode("", "ALTER mend bare "+limits, "RESEND;OPEN bare 0 "+limits, "ALTER change survivor DAILY 1 MONTHLY 1 CEILING 1 ZONE -01:00")
			if v == format.Sixth { // only then does an account remember the limits with which it was opened
				w.expectCode("", "RESEND;OPEN survivor 3 "+limits)
			}
		}
	}
}

func TestARefundIsNeitherCheckedNorCountedAndLowersNoSum(t *testing.T) {
	w := newLimitedBank(t, "DAILY 50", "HOLD h u b 50", "CAPTURE h", "ALTER shop b DAILY 0", "ALTER top u CEILING 0",
		"POST r REFUND h LEGS b u 10", "POST s REFUND h DRAWS FORCE LEGS b u 10")
	w.expectPairs("ACCOUNT u", "available=970 spent_day=50 spent_month=50")
	w.expectPairs("ACCOUNT b", "available=30 spent_day=0 spent_month=0")
}

func TestLegsAreJudgedInTurnAndOtherRefusalsOutrankLimits(t *testing.T) {
	w := newLimitedBank(t, "DAILY 10", "ALTER top b CEILING 5", "OPEN full 9223372036854775807", "OPEN capped 9223372036854775807 CEILING 9223372036854775807")
	w.expect("TRANSFER t1 u b 1001", `-NOFUNDS leg 1: account "u" lacks the amount`)
	w.expect("TRANSFER t2 a c 1 u b 11 a c 1000", `-LIMIT leg 2: account "u" would pass its daily or monthly limit`)
	w.expect("TRANSFER t3 a c 1 u b 6 u c 1001", `-CEILING leg 2: account "b" would pass its ceiling`)
	w.expectPairs("LOOKUP t3", "reason=CEILING leg=2")
	w.expectCode("LIMIT", "TRANSFER t4 u full 11", "POST all LEGS u c ALL", "TRANSFER t2 a c 1 u b 11 a c 1000")
	w.expectCode("CEILING", "TRANSFER t5 u capped 1")
	w.expectCode("ERR", "TRANSFER t6 u full 1 u c 11")
	w.expectCode("NOACCOUNT", "TRANSFER t7 u b 11 a nobody 1")
}

func TestUPTOHoldsTheMostThatTheLimitsAndTheCeilingAllow(t *testing.T) {
	w := newLimitedBank(t, "DAILY 100 MONTHLY 70", "ALTER top b CEILING 30")
	w.expectPairs("HOLD h1 u b UPTO 500", "amount=30")
	w.expectPairs("HOLD h2 u c UPTO 500", "amount=40")
	w.expectCode("LIMIT", "HOLD h3 u b UPTO 500")
	w.expectCode("", "CAPTURE h1")
	w.expectCode("CEILING", "HOLD h4 a b UPTO 500")
}

func TestLIMITWaitsForOverdueHolds(t *testing.T) {
	w := newLimitedBank(t, "DAILY 100", "ALTER top c CEILING 0", "HOLD h u b 60 EX 1")
	w.x.SetHoldsOverdue(true)
	for _, line := range []string{"TRANSFER x u b 41", "HOLD x u b 100", "HOLD x u b UPTO 41"} {
		if reply := w.do(mustParse(t, line).Chained(1)); reply.Kind != KindDeferred {
			t.Errorf("%s got %s", line, show(reply))
		}
	}
	w.expectCode("LIMIT", "TRANSFER never u b 101")
	w.expectCode("CEILING", "TRANSFER full u c 1")
	w.restored().expectUndone(mustParse(t, "TRANSFER x u b 41"), "UNAVAILABLE", "limit")
	w.resumeAndSweep()
	w.expectCode("", "TRANSFER x u b 100")
}

func TestTheSumsAreKeptWhileEitherLimitIsSet(t *testing.T) {
	w := newLimitedBank(t, "CEILING 5", "TRANSFER before u b 7", "HOLD uncounted u b 9")
	w.expect("ACCOUNT u", `{"available" "984" "held" "9" "asset" "" "floor" "0" "state" "open" "ceiling" "5"}`)
	w.expectCode("", "ALTER l1 u MONTHLY 50 ZONE -03:30", "TRANSFER t u b 20", "RELEASE uncounted", "ALTER l2 u DAILY 0", "ALTER l3 u DAILY 30 STATE OPEN")
	w.expect("ACCOUNT u", `{"available" "973" "held" "0" "asset" "" "floor" "0" "state" "open" "daily" "30" "monthly" "50" "ceiling" "5" "zone" "-03:30" "spent_day" "20" "spent_month" "20"}`)
	w.expectCode("", "ALTER l4 u MONTHLY NONE CEILING none ZONE -00:00", "ALTER l5 u DAILY NONE MONTHLY 99", "HOLD h u b 40")
	w.expectPairs("ACCOUNT u", "daily monthly=99 ceiling zone spent_day=60 spent_month=60")
	w.expectCode("", "ALTER l6 u MONTHLY NONE")
	w.expectPairs("ACCOUNT u", "monthly spent_day spent_month")
	w.expectCode("", "ALTER l7 u DAILY 9223372036854775807 FLOOR NONE", "TRANSFER again u b 5")
	w.expectPairs("ACCOUNT u", "daily=9223372036854775807 spent_day=5")
	w.expectCode("", "RELEASE h")
	w.expectPairs("ACCOUNT u", "spent_day=5 spent_month=5")
	w.expectCode("", "POST huge FORCE LEGS u c 9223372036854775807 c u ALL u c 5")
	w.expectPairs("ACCOUNT u", "spent_day=9223372036854775807 spent_month=9223372036854775807")
}

func TestAHoldFromBeforeALimitWasSetAgainMakesNoRoomUnderIt(t *testing.T) {
	for _, limit := range []string{"DAILY", "MONTHLY"} {
		for _, ending := range []string{"RELEASE h", "CAPTURE h 1", "ADJUST less h BY -99", "POST p HOLD h LEGS u b 1", expiry} {
			w := newLimitedBank(t, limit+" 100", "HOLD h u b 10 EX 5", "ALTER off u "+limit+" NONE", "ADJUST more h 100",
				"ALTER on u "+limit+" 100;HOLD later u b 30", "ALTER same u "+limit+" 100", "TRANSFER t u b 70")
			if w.failOverIn(format.Sixth); ending == expiry {
				w.resumeAndSweep()
			} else {
				w.expectCode("", ending)
			}
			w.expectCode("LIMIT", "TRANSFER above u b 1")
			w.expectCode("", "RELEASE later")
			w.expectPairs("ACCOUNT u", "spent_day=70 spent_month=70")
		}
	}
}

func TestFormat9DropsNoSumsThatHaveAnOpenHold(t *testing.T) {
	w := newBank(t, format.Fifth)
	w.expectCode("", "ALTER on a DAILY 50 MONTHLY 50", "HOLD h a b 10", "ALTER one a MONTHLY NONE", "ALTER raise a DAILY 9999")
	w.expectUndone(mustParse(t, "ALTER off a DAILY NONE"), "ERR", "finish-upgrade")
	w.expectCode("", "RELEASE h", "ALTER off a DAILY NONE")
}

func TestAnAccountNamesTheBeginningOfItsSumsOnlyInFormat10AndWhileThatMatters(t *testing.T) {
	since := func(w *world) uint64 {
		a, _ := schema.AccountOf([]byte("aa"), w.stored["aa"].Value)
		return a.Limits.Since
	}
	for _, v := range []format.Version{format.Fifth, format.Sixth} {
		w := newBank(t, v)
		w.expectCode("", "HOLD h a b 10", "ALTER on a DAILY 50")
		if got := since(w); (got == w.last.Postings) != (v == format.Sixth) || v == format.Fifth && got != 0 {
			t.Errorf("in format %d the sums begin at %d", v, got)
		}
		if w.expectCode("", "RELEASE h", "TRANSFER t a b 1"); since(w) != 0 {
			t.Error("the number outlasts the holds")
		}
	}
}

func TestReleasedMoneyComesOffTheSumsOfTheDayAndTheMonthOfItsHold(t *testing.T) {
	for when, sums := range map[string]string{
		"2027-01-15 23:50:00": "spent_day=17 spent_month=17",
		"2027-01-16 00:00:00": "spent_day=7 spent_month=17",
		"2027-02-01 00:00:00": "spent_day=7 spent_month=7",
		"2028-01-15 12:00:00": "spent_day=7 spent_month=7",
	} {
		for _, ending := range []string{"CAPTURE h 10", "POST p HOLD h LEGS u b 10", "ADJUST less h BY -40;CAPTURE h", "POST p HOLD h KEEP LEGS u b 10;RELEASE h", "POST p HOLD h KEEP LEGS u b 10"} {
			w := newLimitedBank(t, "DAILY 100", "HOLD h u b 50 EX 1")
			w.setClock(when)
			w.expectCode("", "TRANSFER t u b 7", ending)
			w.resumeAndSweep()
			w.expectPairs("ACCOUNT u", "held=0 "+sums)
		}
	}
	w := newLimitedBank(t, "DAILY 100", "HOLD h u b 50")
	w.setClock("2027-01-16 12:00:00")
	w.expectCode("", "ADJUST more h BY 30", "RELEASE h")
	w.expectPairs("ACCOUNT u", "spent_day=30 spent_month=0")
}

func TestADayBeginsAtMidnightInTheZoneAndTheDayBeforeCountsAsThatDay(t *testing.T) {
	w := newLimitedBank(t, "DAILY 100 ZONE +05:30", "TRANSFER t u b 60")
	for i, step := range []struct{ clock, line, sums string }{
		{"2027-01-15 18:29:59.999", "", "60 60"},
		{"2027-01-15 18:30:00", "", "0 60"},
		{"2027-01-15 18:29:59", "", "60 60"},
		{"2027-01-15 18:30:00", "TRANSFER t1 u b 1", "1 61"},
		{"2027-01-15 12:00:00", "TRANSFER t2 u b 2", "3 63"},
		{"2027-01-16 12:00:00", "", "3 63"},
		{"2027-01-14 12:00:00", "", "0 63"},
		{"2027-01-31 18:29:59", "", "0 63"},
		{"2027-01-31 18:30:00", "TRANSFER t3 u b 4", "4 4"},
		{"2027-01-31 12:00:00", "", "4 4"},
		{"2027-01-30 12:00:00", "", "0 0"},
		{"2099-01-01 12:00:00", "TRANSFER t4 u b 100", "100 100"},
		{"2027-02-01 12:00:00", "TRANSFER t5 u b 8", "8 8"},
		{"2027-02-01 11:00:00", "ALTER z1 u ZONE +14:00", "0 8"},
		{"2027-02-01 11:00:00", "ALTER z2 u ZONE -12:00", "8 8"},
		{"1969-12-31 00:00:00", "TRANSFER t6 u b 1", "1 1"},
	} {
		if w.setClock(step.clock); step.line != "" {
			w.expectCode("", step.line)
		}
		t.Logf("step %d", i)
		w.failOverIn(format.Fifth)
		w.expectPairs("ACCOUNT u", "spent_day="+strings.Replace(step.sums, " ", " spent_month=", 1))
	}
}

func TestOPENAndALTERPostingsShowTheLimitsLast(t *testing.T) {
	w := newCardBank(t)
	first := w.last.Postings + 1
	w.expectCode("", "OPEN u 9 ZONE +05:45 CEILING 3 MONTHLY 0 DAILY 1", "ALTER x u DAILY NONE ZONE +00:00", "POST t FORCE LEGS u a 1")
	var got []string
	w.eachPosting(first, func(p *posting.Posting) {
		var text string
		for _, f := range new(posting.Fields).Of(p) {
			text += " " + f.Name + "=" + string(f.Value)
		}
		_, last, _ := strings.Cut(text, "to_held=0")
		got = append(got, last)
	})
	if want := " daily=1 monthly=0 ceiling=3 zone=+05:45| monthly=0 ceiling=3|"; strings.Join(got, "|") != want {
		t.Errorf("the postings end with %q", got)
	}
}

func TestLimitsAreArgumentsOfALTERButSTRICTComparesNone(t *testing.T) {
	w := newLimitedBank(t, "DAILY 5", "ALTER x u DAILY 6 ZONE +01:00")
	w.expect("OPEN u 1000 STRICT MONTHLY 1 CEILING 2 ZONE -01:00", "0")
	w.expectPairs("alter x u zone +01:00 daily 6", "replayed=1")
	w.expectCode("IDCONFLICT", "ALTER x u DAILY 6", "ALTER x u MONTHLY 6 ZONE +01:00", "ALTER x u DAILY 6 ZONE +01:00 CEILING 0", "ALTER x u DAILY NONE ZONE +01:00")
	w.expectPairs("ACCOUNT u", "daily=6 monthly ceiling zone=+01:00")

	app := NewLogin("app", true)
	if reply := w.do(mustParse(t, "OPEN v 0 DAILY 5 CEILING 9").By(app, format.Fifth)); reply.Int != 1 {
		t.Errorf("the role payments cannot open an account with limits: %s", show(reply))
	}
	w.expectUndone(mustParse(t, "ALTER y u DAILY NONE").By(app, format.Fifth), "NOPERM", "ALTER")
}

func TestBadLimitsAreNamedAndGoodOnesWaitForFormat9(t *testing.T) {
	w := newCardBank(t)
	for _, start := range []string{"OPEN x 0 ", "ALTER x a "} {
		for _, name := range []string{"DAILY", "MONTHLY", "CEILING"} {
			for _, value := range []string{"", "-1", "1.5", "ALL", "9223372036854775808", "FLOOR 0", "1 " + name + " 1"} {
				w.expectBadInput(name, start+name+" "+value)
			}
			w.expectBadInput(name, "OPEN x 0 "+name+" NONE")
			expectToWaitForFormat9(t, name, start+name+" 1")
		}
		for _, value := range []string{"", "05:30", "+5:30", "+05:20", "+05:60", "+14:15", "-12:15", "+64:00", "++5:00", "+05:+0", "+0530", "UTC", "NONE", "+01:00 ZONE +01:00"} {
			w.expectBadInput("ZONE", start+"ZONE "+value)
		}
		expectToWaitForFormat9(t, "ZONE", start+"ZONE +00:00")
	}
}

func TestLimitsAndSumsTakeAtMost24BytesAndAPaymentFetchesNothingMore(t *testing.T) {
	const most = " 99999999"
	w := newCardBank(t, "OPEN u"+most+" ZONE -12:00 DAILY"+most+" MONTHLY"+most+" CEILING"+most, "OPEN v"+most, "TRANSFER s u b"+most, "TRANSFER t v b"+most)
	if more := len(w.stored["au"].Value) - len(w.stored["av"].Value); more > 24 {
		t.Errorf("they take %d bytes", more)
	}
	if keys := Missing([]Command{mustParse(t, "TRANSFER x u v 1")}, Records{"au": w.stored["au"].Value, "av": w.stored["av"].Value, "ix": nil}); len(keys) > 0 {
		t.Errorf("a transfer also needs %q", keys)
	}
}

// redis-py drops the leading ERR, and its users then take the first word for the code. CEILING is both an option and a final refusal.
func TestNoMistakeReadsAsTheRefusalCEILING(t *testing.T) {
	w := newBank(t, format.Fourth)
	for _, line := range []string{"OPEN x 0 CEILING -1", "ALTER x a CEILING much", "OPEN x 0 CEILING", "OPEN x 0 CEILING 1", "ALTER x a CEILING NONE"} {
		text := string(w.do(mustParse(t, line).By(nil, format.Fourth)).Text)
		if rest, isERR := strings.CutPrefix(text, "ERR "); !isERR || strings.Index(rest, "CEILING") < 1 {
			t.Errorf("%s got %q", line, text)
		}
	}
}
