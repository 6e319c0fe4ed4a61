package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/reach"
	"holdout/internal/format"
	"holdout/internal/posting/stored"
)

const testPostingRetention = 10 * testRetention

func newHistoryBank(t *testing.T) *world {
	w := newBank(t, format.Fifth)
	w.x.RaisePostingRetention(testPostingRetention)
	return w
}

// pay runs a line that succeeds, and gives the cursor of its last posting.
func (w *world) pay(line string) string {
	w.t.Helper()
	w.expectCode("", line)
	return w.last.LastPosting().String()
}

func TestATNeedsARefundAndACursor(t *testing.T) {
	w := newHistoryBank(t)
	at := w.pay("TRANSFER t a b 10")
	for _, options := range []string{"AT " + at, "HOLD t AT " + at, "REFUND t DRAWS AT " + at, "REFUND t AT " + at + " AT " + at, "REFUND t AT",
		"REFUND t AT 1800000000000", "REFUND t AT 1-", "REFUND t AT -1", "REFUND t AT 1-18446744073709551616"} {
		w.expectCode("ERR", "POST r "+options+" LEGS b a 1")
	}
	w.expectCode("", "POST r AT "+at+" MEMO m REFUND t LEGS b a 1", "POST r REFUND t MEMO m AT 0"+at+" LEGS b a 1")
	w.expectCode("IDCONFLICT", "POST r REFUND t MEMO m LEGS b a 1", "POST r REFUND t MEMO m AT 1-1 LEGS b a 1")
}

func TestATCitesOnlyPostingsOfTheNewFormat(t *testing.T) {
	w := newBank(t, format.Fourth)
	old := w.pay("TRANSFER old a b 10")
	w.expectCode("", "POST r1 REFUND old LEGS b a 4")
	w.expectCode("ERR", "POST r2 REFUND old AT "+old+" LEGS b a 1")
	w.x.Activate(format.Fifth)
	w.expectCode("NOORIGINAL", "POST r2 REFUND old AT "+old+" LEGS b a 1")
	w.expectCode("EXCEEDS", "POST r3 REFUND old LEGS b a 7")
	w.expectCode("", "POST r4 REFUND old LEGS b a 6", "POST r5 REFUND new AT "+w.pay("TRANSFER new a b 10")+" LEGS b a 10")
}

// The refund shares an entry with its original, and that entry is sealed much later, so the postings last longer than the refund could tell.
func TestTheBoundOfARefundLastsExactlyAsLongAsThePostings(t *testing.T) {
	for _, lines := range [][]string{
		{"TRANSFER t a b 10", "POST r REFUND t LEGS b a 10"},
		{"HOLD h a b 50", "POST t HOLD h KEEP LEGS a b 10", "POST r REFUND h DRAWS LEGS b a 10", "RELEASE h"},
		{"HOLD t a b 50", "POST p HOLD t KEEP LEGS a b 10", "POST r REFUND t DRAWS LEGS b a 10", "CAPTURE t 5"},
	} {
		w := newHistoryBank(t)
		var at string
		for _, line := range lines {
			if w.execute(mustParse(t, line)); strings.Contains(line, "t HOLD") || line[0] == 'T' || line[0] == 'C' {
				at = fmt.Sprint(w.x.lastPosting.Time, "-", w.x.lastPosting.Number-uint64(strings.Count(line, "CAPTURE")))
			}
		}
		w.wait(time.Hour)
		for i, d := range []time.Duration{time.Minute, 2 * testRetention, testPostingRetention - 2*testRetention - time.Minute + time.Second} {
			w.wait(d)
			w.sweep()
			if code := w.send(fmt.Sprint("POST again", i, " REFUND t AT ", at, " LEGS b a 6")); code != "EXCEEDS" && code != "NOORIGINAL" {
				t.Fatalf("%q, after %v: a second refund got %q", lines, d, code)
			}
		}
		w.wait(2 * time.Minute)
		w.sweep()
		for key := range w.stored {
			if key[0] == NamespaceRepaid || key[0] == NamespaceEnded {
				t.Errorf("%q: the record %q outlasts the postings", lines, key)
			}
		}
		w.expectCode("NOORIGINAL", "POST last REFUND t AT "+at+" LEGS b a 1")
	}
}

func TestARefundFindsAPostingThatNoStoreHasYet(t *testing.T) {
	w := newHistoryBank(t)
	w.execute(mustParse(t, "TRANSFER first a b 1"))
	w.execute(mustParse(t, "TRANSFER t a b 10"))
	at := w.x.lastPosting.String()
	w.x.Seal()
	for i, want := range []string{"{", "-EXCEEDS", "-UNAVAILABLE"} {
		if got := show(w.execute(mustParse(t, fmt.Sprint("POST r", i, " REFUND t AT ", at, " LEGS b a 6")))); !strings.HasPrefix(got, want) {
			t.Fatalf("refund %d got %s, want %s", i, got, want)
		}
		w.x.AddUptime(time.Duration(i) * 2 * testRetention)
	}
}

func TestARefundPaysForCitingALargeCommand(t *testing.T) {
	w := newHistoryBank(t)
	w.expect("OPEN c 0 UNLIMITED", "1")
	at := w.pay("TRANSFER payroll" + strings.Repeat(" c b 1", 5000))
	w.wait(2 * testRetention)
	refund := mustParse(t, "POST r REFUND payroll AT "+at+" LEGS b c 5000")
	reply := w.execute(refund.Limited(1024))
	for key, value := range w.fetched {
		if key[0] == stored.CitationNamespace && len(value) > 1024 {
			t.Errorf("%d bytes were fetched for it", len(value))
		}
	}
	if reply.Kind != KindDeferred {
		t.Fatalf("with a low limit it got %s", show(reply))
	}
	if reply = w.do(refund.Limited(reply.Need().Longest)); reply.Kind != KindMap {
		t.Fatalf("with the limit that it asked for, it got %s", show(reply))
	}
	w.expectCode("EXCEEDS", "POST more REFUND payroll AT "+at+" LEGS b c 1")
}

func TestAScriptFetchesOnlyTheCursorsThatItMayRefund(t *testing.T) {
	const cursor = "1800000000000-7"
	for _, c := range []struct {
		source, args string
		active       format.Version
		fetched      int
	}{
		{"REFUND", cursor, format.Fifth, 1},
		{"unpack(ARGV)", "refund {'at':'" + cursor + "'} 2027-01-08 1800000000000-8", format.Fifth, 2},
		{"REFUND", cursor + "1 " + cursor + "2 " + cursor + "3 " + cursor + "4", format.Fifth, 3},
		{"TRANSFER", cursor, format.Fifth, 0},
		{"REFUND", cursor, format.Fourth, 0},
	} {
		script, _ := Script([]byte(c.source), words("r t a"), words(c.args), false)
		fetched := 0
		for _, key := range Missing([]Command{script.By(nil, c.active)}, Records{}) {
			if key[0] == stored.CitationNamespace {
				fetched++
			}
		}
		if fetched != c.fetched {
			t.Errorf("%+v: %d postings are fetched", c, fetched)
		}
	}
	w := newHistoryBank(t)
	at := w.pay("TRANSFER t a b 10")
	hidden, _ := Script([]byte(`POST r REFUND t AT "`+strings.Replace(at, "-", `\x2d`, 1)+`" LEGS b a 1`), words("r t a b"), nil, false)
	if got := show(w.do(hidden)); got != show(replyUndeclaredCursor) {
		t.Errorf("a cursor that the script has put together gave %s", got)
	}
}

func TestAScriptFetchesACommandOnceForAllItsCursors(t *testing.T) {
	const legs, cursors = 500, 100
	w := newHistoryBank(t)
	w.expect("OPEN c 0 UNLIMITED", "1")
	w.pay("TRANSFER payroll" + strings.Repeat(" c b 1", legs))
	fetchedFor := func(count uint64) (bytes int) {
		var cited string
		last := w.last.LastPosting()
		for i := range count {
			cited += fmt.Sprint(" ", last.Time, "-", last.Number-i)
		}
		script, _ := Script([]byte("REFUND"), words(strings.Repeat("r ", cursors)+"payroll b c"), words(cited), false)
		for _, key := range Missing([]Command{script.By(nil, format.Fifth)}, Records{}) {
			if key[0] == stored.CitationNamespace {
				bytes += len(w.answer(key))
			}
		}
		return bytes
	}
	one, all := fetchedFor(1), fetchedFor(cursors)
	if one < legs {
		t.Fatalf("one cursor fetches %d bytes, which cannot be the payroll", one)
	}
	if all > 10*one {
		t.Errorf("%d cursors fetch the payroll %d times", cursors, all/one)
	}
}

// Its cursors lead into short payments and into payrolls of one length that lie side by side.
func TestAMULTIOfScriptsAndRefundsSharesItsFetchesOfLongCommands(t *testing.T) {
	const payrolls, legs = 6, 200
	for _, prepared := range []bool{false, true} {
		l := newPlanningLeader(t)
		l.x.RaisePostingRetention(testPostingRetention)
		var parts []Command
		refund := func(original string, back uint64) {
			last := l.last.LastPosting()
			line := fmt.Sprint("POST r", len(parts), " REFUND ", original, " AT ", last.Time, "-", last.Number-back, " LEGS b a 1")
			c := mustParse(t, line)
			if len(parts)%2 == 0 {
				c, _ = Script([]byte(line), words(fmt.Sprint("a b ", original, " r", len(parts))), nil, false)
			}
			parts = append(parts, c)
		}
		for n := range payrolls {
			id := fmt.Sprint("payroll", n)
			l.expectCode("", "POST "+id+" LEGS"+strings.Repeat(" a b 1", legs))
			for back := uint64(0); back < legs; back += legs/10 - 1 {
				refund(id, back)
			}
			if n%3 == 0 {
				l.expectCode("", "TRANSFER short"+id+" a b 1")
				refund("short"+id, 0)
			}
		}
		l.wait(2 * testRetention)
		l.dropForgotten()
		multi := Transaction(parts, nil).By(nil, format.Sixth)
		b := Batch{Stream: l.x.Register(), Number: 1, Commands: []Command{multi}}
		l.commit()
		var view View = l.x
		table, long := b.Prepare(l.x.secret), 0
		if prepared {
			view = table
		}
		for keys := MissingForBatch(b, view); len(keys) > 0; keys = MissingForBatch(b, view) {
			for _, key := range keys {
				l.fetched[string(key)] = l.answer(key)
				if table.Set(table.Want(key), l.answer(key)); key[0] == stored.CitationNamespace && len(l.answer(key)) > legs {
					long++
				}
			}
		}
		if prepared {
			table.Plan()
			l.x.Show(table)
		}
		replies, _ := l.x.RunBatch(b)
		if len(replies[0].Items) != len(parts) || strings.Contains(show(replies[0]), "-ERR") || strings.Count(show(replies[0]), "cursor") != len(parts) {
			t.Errorf("the refunds got %.400s", show(replies[0]))
		}
		if long < payrolls || long > 2*payrolls { // a wrong guess of where one ends costs a copy
			t.Errorf("%d payrolls were fetched %d times", payrolls, long)
		}
	}
}

func TestAScriptFetchesNoMoreOriginalsThanAMULTIMayRead(t *testing.T) {
	const cursors = 200
	var cited string
	for i := range cursors {
		cited += fmt.Sprint(" 1800000000000-", (i+1)*1_000_000)
	}
	script, _ := Script([]byte("REFUND"), words(strings.Repeat("r ", cursors)), words(cited), false)
	asked, refused := 0, 0
	reach.Citations(script, func(key []byte) ([]byte, bool) {
		if _, most, _ := stored.ParseCitationKey(key); most >= MaxValueBytes {
			asked++
			return nil, false
		}
		return codec.AppendUint(codec.AppendUint(nil, 1), MaxValueBytes), true
	}, func(_ uint64, s reach.Source) {
		if s.TooMuch {
			refused++
		}
	})
	if asked > 1+MaxBytes/MaxValueBytes || asked+refused != cursors {
		t.Errorf("%d commands of 1 MiB are fetched, and %d refused", asked, refused)
	}
}

func TestAResentRefundFindsItsOriginalUnderANewCursor(t *testing.T) {
	w := newHistoryBank(t)
	kept := w.pay("TRANSFER kept a b 10")
	lost := fmt.Sprint(w.last.PostingTime, "-", w.last.Postings+1)
	w.wait(time.Second)
	w.last.Times = w.last.Restored()
	w.failOver()
	w.x.Activate(format.Fifth)
	refund := "RESEND; POST r REFUND t AT " + lost + " LEGS b a 5"
	w.expectCode("UNAVAILABLE", refund, "RESEND; POST r REFUND kept AT "+lost+" LEGS b a 5")
	w.expectCode("", "RESEND; TRANSFER t a b 5", refund, "RESEND; POST r2 REFUND kept AT "+kept+" LEGS b a 5")
	w.x.ResumeExpiry()
	w.expectCode("EXCEEDS", "POST r3 REFUND t LEGS b a 1")
	w.expectCode("NOORIGINAL", "POST r4 REFUND t AT "+lost+" LEGS b a 1")
}

// Touches cannot know these keys, since their numbers come from the same MULTI.
func TestNoSumIsWrittenIntoADisputedPartition(t *testing.T) {
	for namespace, line := range map[byte]string{
		NamespaceRepaid: "TRANSFER t a b 5; POST r REFUND t LEGS b a 1",
		NamespaceEnded:  "HOLD h a b 5; RELEASE h; POST p HOLD h LATE LEGS a b 1",
	} {
		w := newHistoryBank(t)
		w.x.SetDisputed(func(key []byte) bool { return key[0] == namespace })
		w.expectCode("UNAVAILABLE", line)
		w.expect("BALANCE b", "[[0, 0]]")
		w.x.SetDisputed(nil)
		w.expectCode("", line)
	}
}

// Otherwise a connection would be sent again once for each refund of a large original, and fall behind without end.
func TestARefundBehindADeferredCommandLearnsWhatItsOriginalCosts(t *testing.T) {
	w := newHistoryBank(t)
	w.expectCode("", "OPEN corp 0 UNLIMITED", "TRANSFER small corp a 5")
	cursor := w.pay("POST payroll LEGS" + strings.Repeat(" corp a 1 corp b 1", 2000))
	for line, isLarge := range map[string]bool{
		"POST r1 REFUND payroll LEGS a corp 1":                       true,
		"POST r2 REFUND payroll AT " + cursor + " LEGS a corp 1":     true,
		"SET k v;POST r3 REFUND payroll LEGS b corp 1":               true,
		"POST r4 REFUND small LEGS a corp 1":                         false,
		"POST r5 REFUND unknown LEGS a corp 1;TRANSFER t corp a 100": false,
	} {
		c := parseLine(t, line).Chained(1).Limited(1 << 10)
		w.fetch(func() [][]byte { return Missing([]Command{c}, w.x) })
		foreseen := w.x.foreseeLength(&c)
		if foreseen > 0 != isLarge {
			t.Errorf("%s is foreseen to need %d bytes", line, foreseen)
		}
		if reply := w.execute(c.Limited(max(2*foreseen, 1<<10))); reply.Kind == KindDeferred {
			t.Errorf("%s is deferred again, for %+v", line, reply.Need())
		}
		w.commit()
	}
}
