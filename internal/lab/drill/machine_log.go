package drill

import (
	"slices"
	"strings"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/operator/admin"
)

// These are the variants of the machine drill in which a store is down for longer than its log usually covers.

func crampedLog(s *cluster.Settings) { s.LogBytes, s.LogLimitBytes = 2<<20, 32<<20 }

func promptRebuild(s *cluster.Settings) { s.LogBytes, s.RebuildAfter = 2<<20, 3*time.Second }

// killStore returns an index that the store has not flushed.
func (s *Stage) killStore(store cluster.Process) logpos.Index {
	s.Do("kill %s", store)
	return s.leaderStatus().Voting.Last.Index + 1
}

// awaitTrim waits until a site's log has dropped an entry.
func (s *Stage) awaitTrim(site string, index logpos.Index) {
	s.until(site+" to trim its log", func() bool {
		own, _ := ask[logapi.Status](s, cluster.LogAt(site))
		return own.Base >= index
	})
}

func (s *Stage) awaitConcern(words string) admin.Status {
	return s.Await("status to say: "+words, func(status admin.Status) bool {
		return slices.ContainsFunc(status.Concerns, func(c admin.Concern) bool { return strings.Contains(c.Text, words) })
	})
}

func storeOutlastsTheLog(s *Stage) {
	s.ShrinkTo(2)
	leader, followers := s.Roles()
	store := firstStore(followers[0])
	s.awaitTrim(leader, s.killStore(store))
	s.awaitConcern("keeps old entries for " + string(store))
	s.Wait(s.Pick(failureGap, time.Second))
	s.Expect(len(s.AwaitWritable().Voters) == 2, "%s lost its vote, though its log had room", followers[0])

	s.Do("kill %s", leader)
	s.Wait(s.Pick(5*time.Second, time.Second))
	s.Do("start %s", store)
	s.AwaitVoters(1)
	s.AwaitService()
	s.Wait(s.Pick(failureGap, time.Second))
}

func logRunsOutOfRoom(s *Stage) {
	s.ShrinkTo(2)
	cramped, others := s.Roles()
	store, from := firstStore(cramped), s.Now()
	missed := s.killStore(store)
	s.Expect(len(s.awaitConcern("keeps old entries for "+string(store)).Voters) == 2, "status gave no warning while %s voted", cramped)
	s.awaitTrim(cramped, missed)
	s.Expect(slices.Equal(s.AwaitWritable().Voters, others), "%s has left its store behind, and still votes", cramped)
	s.Do("start %s", store)
	s.AwaitVoters(2)
	s.awaitRepair(cluster.LogAt(cramped))
	s.MustServe("the full log", s.Since(from))
	s.AimWait("the full log", s.Since(from), 2*time.Second)
	s.expectNoErrors("the full log", s.Since(from))
	s.Wait(s.Pick(failureGap, time.Second))

	// With a store down at each, one site can still stand in for the other, but then nobody for it.
	for n, site := range []string{cramped, others[0]} {
		s.Do("kill %s", cluster.StoreAt(site, n))
	}
	status := s.Await("writes to be refused", func(status admin.Status) bool { return strings.Contains(status.Reason, "the log is full") })
	s.Wait(s.Pick(5*time.Second, time.Second))
	for _, site := range status.Voters {
		s.Do("start %s", site)
	}
	s.AwaitService()
	s.Wait(s.Pick(failureGap, time.Second))
}

// hotSpare has every copy compared with the others, after the rebuild and after the moves back.
func hotSpare(s *Stage) {
	s.measureStalls()
	site, _ := s.Roles()
	dead, from := firstStore(site), s.Now()
	s.Do("kill %s", dead)
	s.awaitConcern("now hold its partitions")
	s.awaitRepair(cluster.LogAt(site))
	s.Mark("rebuilt, after " + seconds(s.Now()-from))
	s.expectCopiesAgree()
	if !s.Short {
		s.awaitTrim(site, s.leaderStatus().Voting.Last.Index)
	}

	s.Do("start %s", dead)
	s.Await(string(dead)+" to have its share again", func(status admin.Status) bool {
		stores := status.Sites[site].StoreList
		return len(stores) > 0 && stores[0].Partitions == cluster.Partitions/len(stores) &&
			!slices.ContainsFunc(stores, func(store admin.StoreStatus) bool { return store.State != admin.StoreServing || store.Going > 0 })
	})
	s.expectCopiesAgree()
	s.MustServe("the hot spare", s.Since(from))
	s.expectNoLongWait("the hot spare", s.Since(from), string(dead))
	s.expectNoErrors("the hot spare", s.Since(from))
}
