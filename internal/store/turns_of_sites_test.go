package store

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/store/transfer"
)

// keepBusy has some stores count as read by the leader, until the test ends.
func (r *rig) keepBusy(stores ...*running) {
	read := func() {
		for _, s := range stores {
			s.fetchedAt.Store(int64(s.Clock.Monotonic()))
		}
	}
	read()
	go func() {
		for clock.Sleep(r.Context(), busyFor/2) {
			read()
		}
	}()
}

// lacking counts the partitions that some empty stores have yet to get.
func lacking(stores ...*running) (partitions int) {
	for _, s := range stores {
		if status := s.Status(); status.Copies == 0 {
			partitions += status.Partitions
		} else {
			partitions += status.Missing
		}
	}
	return partitions
}

// Site two is the last. Alone, its first store would choose site one by its name, and its second store site three, which has less to fetch there.
func TestTheStoresOfTheLastSiteAgreeOnWhomTheySupply(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.cluster.MoveRate, r.tuning.CopyRetry = 20_000, 200*time.Millisecond // a busy source keeps to that rate
		r.Churn(200)
		sources := r.startSite("two")
		r.keepBusy(sources...)
		r.trim("one")
		r.trim("three")
		onlySecond := r.cluster.Stores("three")[slices.IndexFunc(r.cluster.Stores("three"), func(p cluster.Process) bool {
			return r.cluster.PartitionsOf(p).Intersect(sources[0].owned()).Len() == 0
		})]
		three := []*running{r.start(onlySecond)}
		r.eventually("site three is ahead at the second store", func() bool { return lacking(three...) < 20 })
		for _, p := range r.cluster.Stores("three") {
			if p != onlySecond {
				three = append(three, r.start(p))
			}
		}
		one := r.start("one/store-0")
		looks, toOne := 0, 0
		r.eventually("site three has nearly everything", func() bool {
			if looks++; slices.Contains(one.Status().Sources, sources[0].self) {
				toOne++
			}
			return lacking(three...) <= 2*transfer.StreamsPerSource
		})
		if toOne > looks/5 {
			t.Errorf("the first store was supplying site one at %d of %d looks, while the second supplied site three", toOne, looks)
		}
	})
}

func TestACopyComesFromTheLeadersSiteOnlyAsFarAsNoOtherSuppliesIt(t *testing.T) {
	for name, c := range map[string]struct {
		others      func(*rig) // sets up site two
		least, most int        // streams at once from the leader's store
	}{
		"no other site":   {func(*rig) {}, transfer.StreamsPerSource, transfer.StreamsPerSource},
		"another site":    {func(r *rig) { r.startSite("two") }, 0, 1},
		"one that stalls": {func(r *rig) { r.meddle(2_000, func([]byte) verdict { return swallow }); r.startSite("two") }, transfer.StreamsPerSource, transfer.StreamsPerSource},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				r := newRig(t)
				r.tuning.CopyStall, r.tuning.CopyRound, r.cluster.MoveRate = time.Hour, time.Hour, 20_000
				r.Churn(300)
				c.others(r)
				leaders := r.startSite("three")
				r.keepBusy(leaders...)
				r.trim("one")
				s, streams := r.start("one/store-0"), 0
				r.eventually("most partitions have come", func() bool {
					streams = max(streams, len(leaders[0].sender.Slots()))
					return lacking(s) <= 2*transfer.StreamsPerSource
				})
				if streams < c.least || streams > c.most {
					t.Errorf("a store of the leader's site sent %d streams at once, want %d to %d", streams, c.least, c.most)
				}
			})
		})
	}
}

// A source hangs up on the oldest connection of a peer that has too many, and the receiver then leaves it alone for a while.
func TestSurveysBreakNoStreamOfACopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.tuning.CopyRound, r.tuning.CopyRetry, r.cluster.MoveRate = time.Second, 500*time.Millisecond, 20_000 // two surveys a second
		r.Churn(200)
		source := r.startSite("one")[0]
		r.keepBusy(source)
		r.trim("two")
		s, idle, looks := r.start("two/store-0"), 0, 0
		r.eventually("it copies", func() bool { return s.Status().CopiedBytes > 0 })
		r.eventually("most partitions have come", func() bool {
			if looks++; len(source.sender.Slots()) < transfer.StreamsPerSource-1 {
				idle++
			}
			return lacking(s) <= 2*transfer.StreamsPerSource
		})
		if idle > looks/20 {
			t.Errorf("some streams were idle at %d of %d looks", idle, looks)
		}
	})
}
