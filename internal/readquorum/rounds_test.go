package readquorum

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

const term = 3

// rig is the Rounds of a gateway before two sites, of which ash leads, and three witnesses.
type rig struct {
	*Rounds
	cluster *cluster.Cluster
	mutex   sync.Mutex
	asked   []cluster.Process
}

func newRig() *rig {
	r := &rig{cluster: cluster.Loopback([]string{"ash", "chi"}, []string{"nyc", "den", "lax"}, 1, 1000)}
	r.Rounds = New(r, cluster.NewLive(r.cluster))
	return r
}

func (r *rig) Send(to cluster.Process, _ transport.Lane, _ []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.asked = append(r.asked, to)
	return true
}

// takeAsked lets a second pass first.
func (r *rig) takeAsked() (asked []cluster.Process) {
	time.Sleep(time.Second)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	asked, r.asked = r.asked, nil
	return asked
}

func (r *rig) attested(by cluster.Process, round uint64) *wire.Attested {
	m := &wire.Attested{Attestation: protocol.Attestation{Round: round, From: protocol.ID(r.cluster.HostOf(by.Place())), Term: term}}
	if hosts := r.cluster.Voting(); by == "ash/log" {
		m.Members = &protocol.Membership{Voters: quorum.Half{Sites: hosts.Sites, Panel: hosts.Witnesses, PanelID: 1}}
		for h := range (hosts.Sites | hosts.Witnesses).All() {
			m.Members.IDs = append(m.Members.IDs, protocol.ID(h))
		}
	}
	return m
}

func (r *rig) answer(round uint64, hosts ...cluster.Process) {
	for _, host := range hosts {
		r.Receive(host, r.attested(host, round))
	}
}

func TestReadsShareRoundsAndNoneIsSentWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		first := r.Next(term)
		for range 100 {
			if round := r.Next(term); round != first+1 {
				t.Fatalf("a read that came after round %d was sent is to wait for round %d", first, round)
			}
		}
		if asked := r.takeAsked(); len(asked) != 2*len(r.cluster.Sites) {
			t.Errorf("two rounds went to %v", asked)
		}
		if asked := r.takeAsked(); asked != nil {
			t.Errorf("an idle gateway asked %v", asked)
		}
	})
}

func TestThePanelIsAskedBeforeItIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		r.answer(r.Next(term), "ash/log", "chi/log")
		r.takeAsked()
		round := r.Next(term)
		if asked := r.takeAsked(); !slices.Contains(asked, "lax/witness") {
			t.Fatalf("the round went only to %v", asked)
		}
		if r.answer(round, "ash/log", "nyc/witness", "lax/witness"); r.Confirmed(term) != round {
			t.Error("the round is not confirmed without chi")
		}
	})
}

func TestOnlyAHostsOwnAnswerToARoundOfThisStartCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		round := r.Next(term)
		r.answer(round, "ash/log")
		r.answer(round-1, "chi/log")
		r.answer(round+1, "chi/log")
		r.Receive("nyc/witness", r.attested("chi/log", round))
		if got := r.Confirmed(term); got != 0 {
			t.Fatalf("round %d is confirmed by the leader alone", got)
		}
		if r.answer(round, "chi/log"); r.Confirmed(term) != round || r.Confirmed(term+1) != 0 {
			t.Error("the round does not confirm exactly its leader's term")
		}
	})
}

func TestARoundLeavesAtOnceWhenNoneIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		for range 2 * fullEvery {
			round := r.Next(term)
			if r.answer(round, "ash/log", "chi/log"); r.Confirmed(term) != round {
				t.Fatalf("round %d had not been sent", round-r.first)
			}
		}
	})
}

func TestAHeldRoundIsSharedAndDoesNotWaitLongForASlowHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		r.Hold()
		r.Hold()
		round := r.Next(term)
		if r.Release(); r.Next(term) != round {
			t.Error("the round left while it was held")
		}
		time.Sleep(gap)
		synctest.Wait()
		if r.answer(round, "ash/log", "chi/log"); r.Confirmed(term) != round {
			t.Error("the round still waits for its second holder")
		}
	})
}

// hosts answers each question after that host's round trip, unless the host has died.
type hosts struct {
	*rig
	trips     map[cluster.Process]time.Duration
	dead      atomic.Value
	questions atomic.Int64
}

func (h *hosts) Send(to cluster.Process, _ transport.Lane, _ []byte) bool {
	if h.questions.Add(1); h.dead.Load() != to {
		round := h.next - 1
		time.AfterFunc(h.trips[to], func() { h.answer(round, to) })
	}
	return true
}

func TestBusyRoundsAskTheQuickestQuorumAndOutliveItsMembers(t *testing.T) {
	const ms, readsBefore = time.Millisecond, 500
	for readsAfter := 1; readsAfter <= 2*fullEvery; readsAfter++ {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Second)
			h := &hosts{rig: newRig(), trips: map[cluster.Process]time.Duration{
				"ash/log": 5 * ms, "chi/log": 9 * ms, "nyc/witness": 20 * ms, "den/witness": 30 * ms, "lax/witness": 40 * ms,
			}}
			h.Rounds = New(h, cluster.NewLive(h.cluster))
			read := func(count int) (round uint64) {
				for range count {
					time.Sleep(sched.LongestGap)
					round = h.Next(term)
				}
				return round
			}
			if read(readsBefore); h.questions.Load() > 3*readsBefore {
				t.Errorf("%d rounds asked %d questions, where two hosts are a quorum", readsBefore, h.questions.Load())
			}
			h.dead.Store(cluster.Process("chi/log"))
			last := read(readsAfter)
			time.Sleep(fullGap + h.trips["den/witness"])
			if synctest.Wait(); h.Confirmed(term) < last {
				t.Errorf("read %d after chi's death is not confirmed by the next quickest quorum", readsAfter)
			}
		})
	}
}
