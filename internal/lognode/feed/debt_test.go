package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

func TestOnlyTheDebtOfServingStoresAtVotingSitesSlowsTheCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster.Loopback([]string{"ash", "chi", "dal"}, nil, 2, 7000)
		s, voters := NewStores(cluster.NewLive(c), "ash", racingClock{time.Now(), 1}), c.Voting().Sites.Without(c.HostOf("dal"))
		s.Observe("ash/store-0", wire.Report{Serving: true, CompactionDebt: 2})
		s.Observe("chi/store-0", wire.Report{Serving: true, CompactionDebt: 5})
		s.Observe("chi/store-1", wire.Report{CompactionDebt: 7})
		s.Observe("dal/store-0", wire.Report{Serving: true, CompactionDebt: 9})
		if _, debt := s.Pace(voters); debt != 5 {
			t.Errorf("the debt is %d, want 5", debt)
		}
		time.Sleep(time.Minute)
		if _, debt := s.Pace(voters); debt != 0 {
			t.Errorf("silent stores leave a debt of %d", debt)
		}
	})
}
