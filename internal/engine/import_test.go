package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine/command"
	"holdout/internal/format"
)

// Times of day, in Unix milliseconds. The cluster's is 15 January 2027.
const (
	noonOfMarch1 = 1_772_366_400_000 // of 2026
	oneDay       = 24 * 60 * 60 * 1000
)

func newImportingWorld(t *testing.T) *world { return newImportingWorldOf(t, 7) }

func newImportingWorldOf(t *testing.T, random uint64) *world {
	w := newWorld(t)
	w.last = Entry{}
	w.failOverIn(format.Sixth)
	w.x.BeginImporting(random)
	w.commit()
	return w
}

func resendAt(millis int64, commands string) string {
	return fmt.Sprintf("RESEND AT %d;%s", millis, commands)
}

// expectShown checks that the reply to a read has some words.
func (w *world) expectShown(line string, words ...string) {
	w.t.Helper()
	got := strings.ReplaceAll(show(w.do(mustParse(w.t, line))), `"`, "")
	for _, want := range words {
		if !strings.Contains(strings.Replace(got, "}", " ", 1), want+" ") {
			w.t.Fatalf("%s gives %s, without %q", line, got, want)
		}
	}
}

func TestOnlyAnImportWritesMoneyUntilExpiryIsResumed(t *testing.T) {
	for name, event := range map[string]func(*world) *world{
		"nothing":    func(w *world) *world { return w },
		"a failover": func(w *world) *world { w.failOverIn(format.Sixth); return w },
		"a recovery": func(w *world) *world { w.failOverIn(format.Sixth); w.x.EnterEra(1); return w },
		"a restore":  (*world).restored,
	} {
		t.Run(name, func(t *testing.T) {
			w := newImportingWorld(t)
			w.expectCode("", resendAt(noonOfMarch1, "OPEN a 100;OPEN b 0;HOLD h a b 5 EX 60;TRANSFER old a b 1"))
			w = event(w)
			script, _ := Script([]byte("SET k v\nTRANSFER t a b 1"), words("k t a b"), nil, false)
			w.expectUndone(script, "UNAVAILABLE", "importing")
			for _, line := range []string{
				"OPEN c 0", "TRANSFER t a b 1", "TRANSFER old a b 1", "POST t LEGS a b 1", "HOLD t a b 1", "ADJUST t h 1", "ALTER t a FLOOR 1",
				"CAPTURE h", "RELEASE h", "SET k v;TRANSFER t a b 1",
			} {
				w.expectUndone(parseLine(t, line), "UNAVAILABLE", "importing")
			}
			w.expectCode("", "SET k v;BALANCE a", resendAt(noonOfMarch1, "TRANSFER old a b 1"))
			if name == "a recovery" || name == "a restore" { // a date could repeat a cursor that was given up, and live writes may have been lost
				w.expectUndone(parseLine(t, resendAt(noonOfMarch1, "TRANSFER next a b 1")), "ERR", "no posting can be dated")
				w.expectUndone(parseLine(t, fmt.Sprint("IMPORT ACCOUNT ", noonOfMarch1, " c")), "ERR", "no posting can be dated")
				w.expectCode("", "IMPORT ACCOUNT 0 c", "RESEND;TRANSFER next a b 1", "RESEND;TRANSFER last a b 1")
			} else {
				w.expectUndone(parseLine(t, "RESEND;TRANSFER t a b 1"), "UNAVAILABLE", "importing")
				w.expectCode("", resendAt(noonOfMarch1, "TRANSFER next a b 1"), resendAt(noonOfMarch1, "TRANSFER last a b 1"))
			}
			w.sweep()
			w.expect("BALANCE a", "[[92, 5]]")

			w.x.ResumeExpiry()
			w.sweep()
			w.failOverIn(format.Sixth)
			w.x.BeginImporting(8) // as a cluster file goes on saying
			w.expect("TRANSFER t a b 1", "96")
			w.expectUndone(parseLine(t, resendAt(noonOfMarch1, "TRANSFER old a b 1")), "ERR", "not importing")
			w.expectUndone(parseLine(t, "IMPORT ACCOUNT 0 c"), "ERR", "not importing")
		})
	}
}

func TestAPlainPaymentGetsNoFurtherInAnImport(t *testing.T) {
	w := newImportingWorld(t)
	w.expectCode("", resendAt(noonOfMarch1, "OPEN a 100;OPEN b 0"))
	batch := Batch{Commands: []Command{mustParse(t, "TRANSFER t a b 1")}}
	table := batch.Prepare(w.x.secret)
	for _, key := range []string{"it", "aa", "ab"} {
		number, _ := table.numberOf([]byte(key))
		table.Set(number, w.stored[key].Value)
	}
	w.x.Show(table)
	if got := show(w.x.Run(batch.Commands[0])); !strings.HasPrefix(got, "-UNAVAILABLE") {
		t.Fatalf("got %s", got)
	}
}

func TestRESENDATDatesPostingsDeadlinesAndSums(t *testing.T) {
	w := newImportingWorld(t)
	w.x.SetSkew(Skew(-3 * time.Second))
	w.x.SetHoldClock(7*time.Second, 0)
	history := []string{
		resendAt(noonOfMarch1, "OPEN a 1000 DAILY 10 MONTHLY 100;OPEN b 0;TRANSFER february a b 500"),
		resendAt(testEpoch.Millis()-3*oneDay, "TRANSFER earlier a b 20"),
		resendAt(testEpoch.Millis()-60_000, "TRANSFER today a b 3;HOLD h a b 4 EX 600;SET k v EX 9"),
	}
	for range 2 { // an import can start again
		w.expectCode("", history...)
		w.expectShown("LOOKUP february", fmt.Sprint("time ", noonOfMarch1))
		w.expectShown("LOOKUP h", fmt.Sprint("deadline ", testEpoch.Millis()+540_000))
		w.expectShown("ACCOUNT a", "available 473", "spent_day 7", "spent_month 27")
		w.expect("TTL k", "9")
	}
	w.expectCode("", resendAt(testEpoch.Millis()-60_000, "TRANSFER first a b 1;TRANSFER second a b 1"), resendAt(1<<62, "TRANSFER today a b 3"))
	for at, reason := range map[int64]string{testEpoch.Millis() - 60_001: "before that of the newest", testEpoch.Millis() - 2_999: "in the future", 1 << 62: "in the future"} {
		w.expectUndone(parseLine(t, resendAt(at, "SET j v;TRANSFER t a b 1")), "ERR", reason)
	}
	w.expectCode("", resendAt(testEpoch.Millis()-3_000, "TRANSFER t a b 1"))
}

func TestAMistakeInRESENDATDiscardsItsMULTI(t *testing.T) {
	for _, line := range []string{"RESEND AT", "RESEND AT 0", "RESEND AT -1", "RESEND AT 1.5", "RESEND AT 1772366400", "RESEND ON 5", "RESEND AT 5 6"} {
		if _, err := Parse(words(line)); err == nil {
			t.Errorf("%s is queued", line)
		}
	}
}

func TestOnlyAPostingEndsAPeriodOfAnImport(t *testing.T) {
	w := newImportingWorld(t)
	w.expectCode("", resendAt(noonOfMarch1, "OPEN a 0"))
	w.wait(time.Hour)
	if closed := w.last.ClosedUntil(); closed != noonOfMarch1 {
		t.Fatalf("the import is closed until %d", closed)
	}
	w.execute(parseLine(t, "IMPORT ACCOUNT 1772366400001 b"))
	if w.x.ResumeExpiry(); !w.commit().Importing {
		t.Fatal("an entry with an imported row does not say so")
	}
	w.x.ResumeExpiry()
	if closed, want := w.commit().ClosedUntil(), uint64(w.wall.Millis()-60_000); closed != want {
		t.Fatalf("after the import it is closed until %d, want %d", closed, want)
	}
}

const (
	rowOfAlice = `IMPORT ACCOUNT 0 alice USD -70 30 -10 frozen 50 500 900 +05:30 45 450 2027-01-15`
	rowOfShop  = `IMPORT ACCOUNT 0 shop USD`
	rowOfRide  = `IMPORT HOLD 0 30 ride alice shop 40 20 15 18 1800000600000 note order 2027-01-15`
	rowOfTip   = `IMPORT HOLD 0 30 tip alice shop "" 10`
)

func TestImportedRowsAreWhatACCOUNTAndLOOKUPGive(t *testing.T) {
	w := newImportingWorld(t)
	w.x.SetHoldClock(time.Minute, 0)
	for _, row := range []string{rowOfAlice, rowOfShop, rowOfRide, rowOfTip} {
		w.expect(row, "1")
	}
	w.expect("ACCOUNT alice", `{"available" "-70" "held" "30" "asset" "USD" "floor" "-10" "state" "frozen" "daily" "50" "monthly" "500" "ceiling" "900" "zone" "+05:30" "spent_day" "45" "spent_month" "450"}`)
	w.expectShown("LOOKUP ride", "state held", "amount 40", "held 20", "captured 15", "paid 18", "refundable 0", "deadline 1800000600000", "memo note", "ref order")
	w.expectShown("LOOKUP tip", "amount 10", "held 10", "paid 0")

	w.x.ResumeExpiry()
	w.expectCode("IDCONFLICT", "HOLD tip alice shop 10")
	w.expectCode("", "ALTER thaw alice STATE OPEN", "RELEASE tip")
	w.expectShown("ACCOUNT alice", "spent_day 45") // the tip was never counted
	w.expectCode("", "CAPTURE ride 12")
	w.expectShown("ACCOUNT alice", "available -52", "held 0", "spent_day 37", "spent_month 442")
	w.expectShown("LOOKUP ride", "captured 27", "paid 30", "refundable 12")
	w.expectCode("EXCEEDS", "POST too-much REFUND ride DRAWS LEGS shop alice 13")
}

func TestAnImportCanBeRunAgainFromAnyRowButNotWithOtherValues(t *testing.T) {
	rows := []string{rowOfAlice, rowOfShop, rowOfRide, rowOfTip}
	for done := range len(rows) + 1 {
		w := newImportingWorld(t)
		w.expectCode("", rows[:done]...)
		w.failOverIn(format.Sixth)
		w.x.SetSkew(Skew(-time.Hour))
		for i, row := range rows {
			w.expect(row, map[bool]string{true: "0", false: "1"}[i < done])
		}
		w.expect("BALANCE alice", "[[-70, 30]]")
	}

	w := newImportingWorld(t)
	w.expectCode("", rows...)
	w.expect("IMPORT ACCOUNT 0 bob USD 100", "1")
	others := []string{"IMPORT ACCOUNT 0 bob USD 70 30", "IMPORT HOLD 0 30 third alice shop 1 1"}
	for row, changes := range map[string][]string{
		rowOfAlice: {"USD EUR", "-70 -71", "-10 none", "frozen open", "50 51", "500 501", "900 901", "+05:30 +05:45", "45 44", "450 449", "2027-01-15 2027-01-13"},
		rowOfRide:  {"40 41", "20 19", "15 14", "18 17", "1800000600000 1800000602000", "note other", "order other", "2027-01-15 2027-01-14", "shop bob"},
	} {
		for _, change := range changes {
			was, is, _ := strings.Cut(change, " ")
			others = append(others, strings.Replace(row+" ", " "+was+" ", " "+is+" ", 1))
		}
	}
	for _, other := range others {
		w.expectUndone(mustParse(t, other), "EXISTS", "other")
	}
}

func TestOnlyAWriterImportsAndNeverFromAScript(t *testing.T) {
	w := newImportingWorld(t)
	w.expectUndone(mustParse(t, rowOfShop).By(NewLogin("app", true), format.Sixth), "NOPERM", "")
	w.expectUndone(mustParse(t, rowOfShop).By(nil, format.Fifth), "ERR", "needs format 10")
	script, _ := Script([]byte(rowOfShop), words("shop"), nil, false)
	w.expectUndone(script, "ERR", "not allowed from script")
	if (command.Draft{Code: command.OpImportHold, Names: words("h a b"), Numbers: []int64{0, 5}, Values: words("5 -5")}).Pack().Valid() {
		t.Error("the leader takes a hold of -5")
	}
}

func TestACursorOfOneImportIsNotThatOfAnother(t *testing.T) {
	cursorOf := func(random uint64, history string) string {
		w := newImportingWorldOf(t, random)
		w.failOverIn(format.Sixth)
		w.x.BeginImporting(0) // a later leader changes nothing
		w.expectCode("", resendAt(noonOfMarch1, history))
		if last := w.last.Times; last.Postings != last.PostingBase+2 || last.PostingTime != noonOfMarch1 {
			t.Errorf("two postings after the number %d end with %v", last.PostingBase, last.LastPosting())
		}
		return w.last.LastPosting().String()
	}
	if first := cursorOf(1, "OPEN a 0;OPEN b 0"); first == cursorOf(2, "OPEN b 0;OPEN a 0") {
		t.Errorf("two clusters have other postings at the cursor %s", first)
	}
}
