package admin

import (
	"testing"

	"holdout/internal/cluster"
)

func TestWhatShowsThatAFounderMayHaveVoted(t *testing.T) {
	met := []cluster.Process{"dal/log"}
	for name, test := range map[string]struct {
		heard   []testimony
		refused bool
	}{
		"nobody answers":                     {[]testimony{{}, {}}, false},
		"it was served unformatted, in vain": {[]testimony{{term: 1, founder: true, met: met}}, false},
		"a restore has not begun to run":     {[]testimony{{term: 1, founder: true}, {term: 1, writes: 9}}, false},
		"the others have elected a leader":   {[]testimony{{term: 2, founder: true}, {term: 2}}, false},
		"a peer has met it":                  {[]testimony{{term: 2, founder: true}, {term: 2, met: met}}, true},
		"a store has writes":                 {[]testimony{{term: 1, founder: true}, {term: 2, writes: 1}}, true},
		"only a witness answers":             {[]testimony{{}, {term: 2}}, true},
	} {
		if evidence := evidenceOfVoting(test.heard, "dal/log"); (evidence != "") != test.refused {
			t.Errorf("%s: the evidence is %q", name, evidence)
		}
	}
}
