package backup

import (
	"strings"
	"testing"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/voting/recovery"
)

// A recovery went on from index 100. Ash has not heard of it and has entries that were given up.
// Neither has dal, but all that it has was kept.
func TestACopyThatARecoveryGaveUpIsTakenOnlyByName(t *testing.T) {
	simtest.Run(t, testACopyThatARecoveryGaveUpIsTakenOnlyByName)
}

func testACopyThatARecoveryGaveUpIsTakenOnlyByName(t *testing.T) {
	end := logpos.Position{Term: term, Index: 100}
	era := recovery.Era{Number: 101, End: end, Kept: []recovery.Stretch{{Term: end.Term, Index: end.Index, Committed: true}}}
	env := simtest.NewEnv(t)
	c, f := cluster.Loopback([]string{"ash", "chi", "dal"}, []string{"nyc"}, 1, env.FirstPort), new(pretence)
	for i, stock := range []storeapi.Stock{{Applied: 500}, {Applied: 80, Era: era}, {Applied: 90}} {
		p := c.Stores(c.Sites[i].Name)[0]
		stock.Partitions, stock.Position = cluster.AllPartitions(), logpos.Position{Term: term, Index: stock.Applied}
		env.ServeAdmin(t, c, p, f.store(p, stock))
	}
	for from, want := range map[string]string{"": "dal chi", "ash": "ash"} {
		var log strings.Builder
		s := &source{client: env.AdminClient(c)}
		copies, err := s.copies(t.Context(), Options{Site: from, Leaderless: true, Log: &log}, divideAmongFurthest)
		var sites []string
		for _, c := range copies {
			sites = append(sites, c.site)
		}
		if got := strings.Join(sites, " "); err != nil || got != want {
			t.Errorf("from %q it would try %q, not %q: %v", from, got, want, err)
		}
		if told := strings.Contains(log.String(), "--from ash"); told != (from == "") {
			t.Errorf("from %q it says %q", from, log.String())
		}
	}
}
