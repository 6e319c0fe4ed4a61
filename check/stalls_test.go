package main

import (
	"slices"
	"testing"
)

func TestAStallExcusesOnlyItsOwnLength(t *testing.T) {
	const start = 100 * sec
	// Each record has one wait, which begins at the start and is 2 s over its limit.
	for kind, r := range map[string]Record{
		"status":   {Marks: []*Mark{{Kind: "status", From: start, To: start + 5*sec, Status: &Status{Writable: true}}}},
		"gap":      {Marks: []*Mark{{Kind: "serve", From: start, To: start + 12*sec, N: 10 * sec, GWs: []int{0}}}},
		"deadline": {Ops: []*Op{{Cmds: [][]string{{"PING"}}, Raw: cmd("+PONG\r\n"), Call: start, Ret: start + 13*sec}}},
	} {
		for _, stall := range []struct {
			from, to int64
			excuses  bool
		}{
			{0, 0, false},
			{sec, 3 * sec, true},
			{sec, 3*sec - ms, false},
			{-10 * sec, sec, false},
			{20 * sec, 30 * sec, false},
		} {
			marks := append(slices.Clone(r.Marks), &Mark{Kind: "stall", From: start + stall.from, To: start + stall.to})
			findings := judge(&Record{r.Ops, marks}).Findings
			if found := slices.ContainsFunc(findings, func(f *Finding) bool { return f.Kind == kind }); found == stall.excuses {
				t.Errorf("%s, with a stall from %s to %s: found is %v", kind, at(stall.from), at(stall.to), found)
			}
		}
	}
}

func TestAStallExplainsNeitherACrashNorAMuchLaterFailure(t *testing.T) {
	for _, c := range []struct {
		output    string
		after     int64
		explained bool
	}{
		{"no log answers", sec, true},
		{"not safe to stop", 79 * sec, false},
		{"panic: runtime error", sec, false},
		{"fatal error: concurrent map writes", sec, false},
	} {
		if stallExplains(c.output, c.after) != c.explained {
			t.Errorf("%+v is misjudged", c)
		}
	}
}
