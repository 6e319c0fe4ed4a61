package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// breaks runs a judge, and reports whether it found that promise broken.
func breaks(p promise, judge func(*verdict)) bool {
	v := newVerdict("", io.Discard)
	judge(v)
	return v.failed[p] > 0
}

func TestACutMustBeOneInstantInItsTime(t *testing.T) {
	var transfers []op // of 1, 2, 4 and 8, a second apart
	for i := range 4 {
		transfers = append(transfers, at(float64(i), "ledger", "", fmt.Sprintf("TRANSFER %d ledger:0 ledger:1 %d", i, 1<<i), ":0"))
	}
	for _, state := range []struct {
		what  string
		has   []bool
		paid  int
		wrong bool
	}{
		{"the earliest instant", []bool{true, false, false, false}, 1, false},
		{"the latest instant", []bool{true, true, true, false}, 7, false},
		{"too early", []bool{false, false, false, false}, 0, true},
		{"too late", []bool{true, true, true, true}, 15, true},
		{"a gap", []bool{true, false, true, false}, 5, true},
		{"balances of another instant than the ids", []bool{true, true, false, false}, 1, true},
	} {
		balances := parse(fmt.Sprintf("*%d *2 :-%d :0 *2 :%[2]d :0", ledgerAccounts, state.paid) + strings.Repeat(" *2 :0 :0", ledgerAccounts-2))
		if state.paid == 0 {
			balances.Items[0] = balances.Items[1]
		}
		judge := func(v *verdict) { cut{transfers, state.has, balances}.judge(v, backedUp, seconds(0.5), seconds(2.5)) }
		if got := breaks(backedUp, judge); got != state.wrong {
			t.Errorf("%s: broken is %v", state.what, got)
		}
	}
}

func TestPlannedWorkAllowsNoError(t *testing.T) {
	for from, want := range map[float64]int{20: 0, 40: 1} {
		h, _ := honest()
		h.mark(window{plannedWork, "", seconds(from), seconds(from + 15)})
		if got := broken(h)[unnoticed]; got != want {
			t.Errorf("from %v s: %d errors, want %d", from, got, want)
		}
	}
}

func TestWhatAStoppingGatewayLeftUnansweredMustNotApply(t *testing.T) {
	for closed, want := range map[bool]int{false: 0, true: 1} {
		h, named := honest()
		named["first"].Reply, named["first"].Closed = reply{}, closed
		h.mark(window{gatewayStops, "nyc", 0, seconds(1)})
		if got := broken(h)[orderlyClose]; got != want {
			t.Errorf("with an orderly close %v: %d failures, want %d", closed, got, want)
		}
	}
}

func TestOnlyEvenSharesOfWholeCopiesAreSettled(t *testing.T) {
	for want, sites := range map[bool][][]storeStatus{
		true:  {{{"", "serving", 256}}, {{"", "serving", 171}, {"", "serving", 171}, {"", "serving", 170}}},
		false: {{{"", "serving", 255}}, {{"", "serving", 130}, {"", "serving", 126}}, {{"", "serving", 128}, {"", "draining", 128}}},
	} {
		for _, stores := range sites {
			if got := unsettled(status{Sites: map[string]siteStatus{"ash": {Stores: stores}}}) == ""; got != want {
				t.Errorf("%v: settled is %v", stores, got)
			}
		}
	}
}

func TestAPlaceThatIsBackIsCaught(t *testing.T) {
	for place, want := range map[string]bool{"ash": true, "nyc": true, "sea": false} {
		if breaks(staysOut, func(v *verdict) { judgeAbsent(v, status{Voters: []string{"ash"}, Panel: []string{"nyc"}}, place) }) != want {
			t.Errorf("%s: broken should be %v", place, want)
		}
	}
}

func TestCopiesThatDifferOrWereLeftOutAreCaught(t *testing.T) {
	for _, pass := range []struct {
		copies, differing, repaired int
		wrong                       bool
	}{{1280, 0, 0, false}, {1279, 0, 0, true}, {1280, 1, 0, true}, {1280, 0, 1, true}} {
		report := scrubReport{Repaired: pass.repaired}
		report.Last.Copies, report.Last.Differing = pass.copies, pass.differing
		if breaks(copiesAgree, func(v *verdict) { judgeCopies(v, report, true, 5) }) != pass.wrong {
			t.Errorf("%+v is misjudged", pass)
		}
	}
}

func TestACrashAndAFalseReadinessAreCaught(t *testing.T) {
	alwaysReady := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer alwaysReady.Close()
	d := &demo{dir: t.TempDir()}
	for name, text := range map[string]string{
		"demo.json":    fmt.Sprintf(`{"processes": [{"name": "nyc/gateway", "pid": %d, "admin": %q}]}`, os.Getpid(), alwaysReady.URL),
		"logs/ash.log": "started\npanic: oh\n",
	} {
		os.MkdirAll(filepath.Dir(filepath.Join(d.dir, name)), 0o755)
		if err := os.WriteFile(filepath.Join(d.dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !breaks(noCrash, func(v *verdict) { (&stage{demo: d, verdict: v}).judgeLogs() }) {
		t.Error("a panic went unseen")
	}
	for _, whole := range []bool{true, false} {
		if breaks(readiness, func(v *verdict) { (&stage{demo: d, verdict: v}).judgeReadiness(whole) }) == whole {
			t.Errorf("a ready gateway is misjudged, in a cluster that is whole: %v", whole)
		}
	}
}

func TestAChokedLeaderMayNotSilenceAGateway(t *testing.T) {
	for from, want := range map[float64]int{20: 0, 10: 1} {
		h, _ := honest()
		h.mark(window{leaderChoked, "", seconds(from), seconds(35)})
		if got := broken(h)[givesWay]; got != want {
			t.Errorf("from %v s: %d silences, want %d", from, got, want)
		}
	}
}
