package replay

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"holdout/internal/lab/feedtest"
	"holdout/internal/operator/workdir"
)

const latin1Pound = "\xa3"

// tenPostings makes a ledger, and a function that runs or resumes its audit.
func tenPostings(t *testing.T, spoiled bool) (*feedtest.Ledger, func() (Report, error)) {
	l, client := feedtest.Start(t)
	l.Open("alice", latin1Pound, 100)
	l.Open("bob", latin1Pound, 0)
	if spoiled {
		l.Inherit("bob", latin1Pound, 1)
	}
	for i := range 8 {
		l.Pay(fmt.Sprint(i), "alice", "bob", 1)
	}
	o := workdir.Options{Path: filepath.Join(t.TempDir(), "work"), Progress: io.Discard, CheckpointEvery: 1}
	return l, func() (Report, error) { return Audit(t.Context(), client, "cluster", false, o) }
}

func TestAResumedAuditPassesSoundBooks(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*feedtest.Ledger)
		postings  uint64
	}{
		"an asset that is not UTF-8": {func(*feedtest.Ledger) {}, 10},
		"its next postings lapse":    {func(l *feedtest.Ledger) { l.Lapsed = 7 }, 3},
		"all postings lapse":         {func(l *feedtest.Ledger) { l.Lapsed = 10 }, 0},
		"what it read is given up":   {func(l *feedtest.Ledger) { l.GiveUp(7) }, 3},
		"its instant is given up": {func(l *feedtest.Ledger) {
			l.GiveUp(1)
			l.Pay("a", "alice", "bob", 2)
			l.Pay("b", "alice", "bob", 2)
		}, 11},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, audit := tenPostings(t, false)
			l.InterruptAfter(4)
			if _, err := audit(); err == nil || !strings.Contains(err.Error(), "The work so far is kept") {
				t.Fatalf("the first run gave %v", err)
			}
			c.meanwhile(l)
			if report, err := audit(); err != nil || report.Faults > 0 || report.Postings != c.postings || len(report.Assets) != 1 || report.Assets[latin1Pound].Sum.Int64() != 100 {
				t.Errorf("%+v, %v", report, err)
			}
		})
	}
}

func TestAnAuditOutlivesItsNextPostingsAndForgetsNoFault(t *testing.T) {
	for _, spoiled := range []bool{false, true} {
		l, audit := tenPostings(t, spoiled)
		l.OnceAfter(4, func() { l.Lapsed = 7 })
		if report, err := audit(); err != nil || report.Postings != 3 || (report.Faults > 0) != spoiled {
			t.Errorf("spoiled %v: %+v, %v", spoiled, report, err)
		}
	}
}

func TestAnAuditOfAWholeFeedFailsForAnAccountThatWasNeverOpened(t *testing.T) {
	opened := func(l *feedtest.Ledger) {
		l.Open("alice", "USD", 100)
		l.Open("bob", "USD", 0)
	}
	for name, c := range map[string]struct {
		history func(*feedtest.Ledger)
		whole   bool
	}{
		"it is idle":                   {opened, true},
		"it has paid":                  {func(l *feedtest.Ledger) { opened(l); l.Pay("p", "stranger", "bob", 1000) }, true},
		"there is no posting yet":      {func(*feedtest.Ledger) {}, true},
		"the first posting has lapsed": {func(l *feedtest.Ledger) { opened(l); l.Lapsed = 1 }, false},
		"all postings have lapsed":     {func(l *feedtest.Ledger) { opened(l); l.Lapsed = 2 }, false},
	} {
		for _, broughtForward := range []bool{false, true} {
			l, client := feedtest.Start(t)
			l.Inherit("stranger", "USD", 1000)
			c.history(l)
			report, err := Audit(t.Context(), client, "cluster", broughtForward, workdir.Options{Path: filepath.Join(t.TempDir(), "work"), Progress: io.Discard})
			named := report.Faults == 1 && strings.HasPrefix(report.Listed[0], `"stranger" began with 1000 available`)
			if fails := c.whole && !broughtForward; err != nil || fails != named || !fails && report.Faults > 0 {
				t.Errorf("if %s, and with the flag %v, the audit gives %q, %v", name, broughtForward, report.Listed, err)
			}
		}
	}
}

func TestTheAuditFindsACommandWhosePartsDoNotFit(t *testing.T) {
	for parts, wantFault := range map[string]bool{"1a 2a 3a": false, "1a 3a": true, "1a 2a": true, "2a 3a": true, "1a 2b 3b": true} {
		l, audit := tenPostings(t, false)
		for part := range strings.FieldsSeq(parts) {
			l.Pay("split", "alice", "bob", 1, "ref", part[1:], "part", part[:1], "parts", 3)
		}
		l.Pay("next", "alice", "bob", 1)
		if report, err := audit(); err != nil || report.Faults > 0 != wantFault {
			t.Errorf("the parts %s give %+v, %v", parts, report, err)
		}
	}
}
