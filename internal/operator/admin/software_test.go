package admin

import (
	"fmt"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
)

func TestAnUpgradeCanBeFinishedOnlyOnceEveryProcessSpeaksItsFormat(t *testing.T) {
	c := cluster.Loopback([]string{"a", "b"}, []string{"x"}, 1, 1)
	format.Newest++
	defer func() { format.Newest-- }()
	for _, test := range []struct {
		old, silent, ignored string // prefixes of names
		raised               bool
		refusal, runbook     string
		text                 string
	}{
		{runbook: "HoldoutUpgradeUnfinished", text: "holdout 2; format"},
		{old: "x/witness", refusal: "unknown to x/witness", runbook: "HoldoutUpgradeUnfinished", text: "holdout 1 on x/witness; holdout 2 on a, b and x/gateway;"},
		{old: "b", ignored: "b", refusal: "unknown to b;", runbook: "HoldoutUpgradeUnfinished"},
		{silent: "b", refusal: "no answer from b;", runbook: "HoldoutUpgradeUnfinished"},
		{silent: "b", ignored: "b/log", refusal: "no answer from b/store-0;", runbook: "HoldoutUpgradeUnfinished"},
		{silent: "b", ignored: "b", runbook: "HoldoutUpgradeUnfinished"},
		{old: "b", raised: true, refusal: "unknown to b;", runbook: "HoldoutReleaseTooOld"},
		{raised: true},
	} {
		heard := newAnswers()
		for _, p := range c.Processes() {
			is := func(prefix string) bool { return prefix != "" && strings.HasPrefix(string(p), prefix) }
			r := Running{format.Build{Release: "2", Newest: format.Newest}, c.Format}
			if is(test.old) {
				r.Build = format.Build{Release: "1", Newest: c.Format}
			} else if test.raised {
				r.Format = format.Newest
			}
			if !is(test.silent) {
				heard.running[p] = r
			}
		}
		s := heard.software(c)
		next, err := s.Next([]string{test.ignored})
		if test.refusal == "" && (err != nil || next != format.Newest) || !strings.Contains(fmt.Sprint(err), test.refusal) {
			t.Errorf("%+v: got format %d, error %v", test, next, err)
		}
		var list concerns
		if list.addSoftware(s); append(list, Concern{})[0].Runbook != test.runbook || !strings.Contains(s.String(), test.text) {
			t.Errorf("%+v: status has %q and %v", test, s, list)
		}
	}
}
