package admin

import (
	"strings"
	"testing"

	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/voting"
)

// a and b were formatted anew, so c has the later terms, and the ledger.
func TestLaterTermsProveNothingAgainstAClusterThatBeganFromNothing(t *testing.T) {
	first := logpos.Position{Term: 2, Index: 2, Mark: 1}
	for origin, blamed := range map[logpos.Position]bool{{Term: 2, Index: 2, Mark: 7}: false, {}: false, first: true} {
		heard := newAnswers()
		for _, site := range []string{"a", "b"} {
			heard.add(cluster.LogAt(site), &logapi.Status{Site: site, Voters: everybody, Voting: voting.Status{Origin: first}})
		}
		heard.add("c/log", &logapi.Status{Site: "c", Voters: everybody, Voting: voting.Status{Origin: origin, Opponents: []voting.Opponent{{Name: "a"}, {Name: "b"}}}})
		heard.add("a/store-0", &storeapi.Status{Writes: 3})
		heard.add("c/store-0", &storeapi.Status{Writes: 70})
		remedy := heard.sumUp(cluster.Loopback(everybody, []string{"e"}, 1, 1)).Remedy
		if strings.Contains(remedy, "stop c") != blamed || strings.Contains(remedy, "a and b have had 3 writes in all, and those of c 70") == blamed {
			t.Errorf("with c's origin at %+v, the remedy is: %s", origin.Mark, remedy)
		}
	}
}
