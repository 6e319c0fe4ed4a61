package lognode

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/lognode/feed"
	"holdout/internal/logpos"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

func TestAStoreThatIsAheadStopsItsLog(t *testing.T) {
	t.Parallel()
	for from, tell := range map[cluster.Process]func(logpos.Position) wire.Message{
		"chi/store-0": func(at logpos.Position) wire.Message { return &wire.Report{Applied: at} },
		"nyc/gateway": func(at logpos.Position) wire.Message { return &wire.Hello{Answered: at} },
	} {
		t.Run(string(from.Role()), simtest.Subtest(func(t *testing.T) {
			r := newRig(t, 1<<20, "chi")
			r.start(r.cluster.Processes()...)
			r.write(r.register(1), 1, "INCRBY n 7")
			r.stop(append(r.cluster.Stores("chi"), "chi/log")...)
			r.start("chi/log")
			log := r.logs["chi/log"]
			r.await("it leads again", func() bool { return log.Status().Voting.Leading })
			ahead := log.Status().Voting.Last
			ahead.Index += 1_000_000
			log.handle(from, wire.Encode(tell(ahead)))
			if log.Status().Voting.Leading {
				t.Fatal("it still leads")
			}
			r.await("it says why", func() bool {
				return strings.Contains(log.Status().Refusal, "chi is behind what "+string(from)+" has seen")
			})
		}))
	}
}

func TestTheStartsOfTermsOutlastARestart(t *testing.T) {
	simtest.Run(t, testTheStartsOfTermsOutlastARestart)
}

func testTheStartsOfTermsOutlastARestart(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	stream := r.register(1)
	r.write(stream, 1, "INCRBY n 7")
	r.write(stream, 2, "INCRBY n 7")
	before := r.logs["chi/log"].Status().Voting.Last
	r.stop("chi/log")
	r.start("chi/log")
	log := r.logs["chi/log"]
	r.await("it leads again", func() bool { return log.Status().Voting.Released.Term > before.Term })
	state, _ := log.log.State()
	if len(state.Lineage) < 3 || before.Mark == 0 || state.Lineage.Marked(logpos.Position{Term: before.Term, Index: before.Index}) != before {
		t.Errorf("it was at %+v, and has kept %+v", before, state.Lineage)
	}
}

// A short history may have grown longer than the true one. A recovery from it must not take the true one for a part of it.
func TestARecoveryDoesNotKeepAStoreThatContradictsItsLog(t *testing.T) {
	simtest.Run(t, testARecoveryDoesNotKeepAStoreThatContradictsItsLog)
}

func testARecoveryDoesNotKeepAStoreThatContradictsItsLog(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	stream := r.register(1)
	r.write(stream, 1, "INCRBY n 7")
	r.write(stream, 2, "INCRBY n 7")
	r.stop(append(r.cluster.Stores("chi"), "chi/log")...)
	r.start("chi/log")
	log := r.logs["chi/log"]
	if genesis := (logpos.Position{Term: 1, Index: 1}); !must(log.survey()).Era.Keeps(genesis) {
		t.Error("with one history, it does not keep an earlier term")
	}
	other := logpos.Position{Term: 1, Index: 2}
	log.handle("chi/store-0", wire.Encode(&wire.Report{Applied: other}))
	if era := must(log.survey()).Era; era.Keeps(other) || !era.Keeps(era.End) {
		t.Errorf("it keeps %v", era.Kept)
	}
}

// After a crash, stores stand behind their log until it has a leader again.
func TestASurveyCountsTheWritesThatOnlyTheLogKnowsToBeCommitted(t *testing.T) {
	simtest.Run(t, testASurveyCountsTheWritesThatOnlyTheLogKnowsToBeCommitted)
}

func testASurveyCountsTheWritesThatOnlyTheLogKnowsToBeCommitted(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	stream := r.register(1)
	r.write(stream, 1, "INCRBY n 7")
	r.write(stream, 2, "INCRBY n 7") // which takes the commit of the first to the disk
	r.stop(append(r.cluster.Stores("chi"), "chi/log", "nyc/witness")...)
	r.start("chi/log")
	if got := must(r.logs["chi/log"].survey()).Committed; got.Writes == 0 {
		t.Errorf("it knows of %+v", got)
	}
}

// The store's last entry has the term and the index of one of the log's, and was written by another leader.
func TestAStoreOfAnotherHistoryIsNamedWithItsRemedy(t *testing.T) {
	simtest.Run(t, testAStoreOfAnotherHistoryIsNamedWithItsRemedy)
}

func testAStoreOfAnotherHistoryIsNamedWithItsRemedy(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	r.write(r.register(1), 1, "INCRBY n 7")
	log, store := r.logs["chi/log"], cluster.Process("chi/store-0")
	if why := log.Status().Sites["chi"].Stores[store].Foreign; why != "" {
		t.Errorf("of its own store it says: %s", why)
	}
	r.stop(store)
	other := log.Status().Voting.Released
	other.Mark++
	r.await("it says why", func() bool {
		log.handle(store, wire.Encode(&wire.Report{Applied: other, Serving: true}))
		seen := log.Status().Sites["chi"].Stores[store]
		return !seen.Serving && strings.Contains(seen.Foreign, "is of another history") && strings.Contains(seen.Foreign, "start it empty")
	})
}

// Its last entry would not show that it has a gateway's answer of an earlier term.
func TestALeaderShowsHowFarItHoldsTheTermThatAGatewayAnswered(t *testing.T) {
	simtest.Run(t, testALeaderShowsHowFarItHoldsTheTermThatAGatewayAnswered)
}

func testALeaderShowsHowFarItHoldsTheTermThatAGatewayAnswered(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	r.write(r.register(1), 1, "INCRBY n 7")
	log, first := r.logs["chi/log"], logpos.Position{Term: 1, Index: 1}
	log.handle("nyc/gateway", wire.Encode(&wire.Hello{Answered: first}))
	r.await("it shows that", func() bool { return log.standingFor("nyc/gateway").Holds == first })
}

// Its earlier word agreed with the log's, so this one does not stop the leader.
func TestAStoreThatIsAheadOfItsLeaderIsNoCopy(t *testing.T) {
	simtest.Run(t, testAStoreThatIsAheadOfItsLeaderIsNoCopy)
}

func testAStoreThatIsAheadOfItsLeaderIsNoCopy(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	r.write(r.register(1), 1, "INCRBY n 7")
	log, store := r.logs["chi/log"], cluster.Process("chi/store-0")
	r.await("it has agreed", func() bool { _, agreed := log.agreed.Load(store); return agreed })
	r.stop(store)
	ahead := log.Status().Voting.Last
	ahead.Index += 1_000_000
	r.await("its report is taken, for no copy", func() bool {
		log.onReport(store, wire.Report{Applied: ahead, Serving: true})
		report, _ := log.stores.Last(store)
		return report.Applied == ahead && !report.Serving && log.Status().Voting.Leading
	})
}

// Word that the log has been trimmed past it would make it start over.
func TestAStoreOfAnotherHistoryIsNotToldOfATrim(t *testing.T) {
	simtest.Run(t, testAStoreOfAnotherHistoryIsNotToldOfATrim)
}

func testAStoreOfAnotherHistoryIsNotToldOfATrim(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	log, store, stream := r.logs["chi/log"], cluster.Process("chi/store-0"), r.register(1)
	r.write(stream, 1, "INCRBY n 7")
	own, number := log.Status().Voting.Released, uint64(1)
	r.await("the log is trimmed", func() bool {
		number++
		r.write(stream, number, "SET k "+strings.Repeat("v", 200_000))
		return log.log.Base().Index > own.Index
	})
	r.stop(store)
	var told atomic.Int64
	pretender := must(transport.Listen(r.config(store)))
	defer pretender.Close()
	pretender.Serve(func(_ cluster.Process, frame []byte) {
		if _, ok := must(wire.Decode(frame)).(*wire.Apply); ok {
			told.Add(1)
		}
	})
	isTold := func(applied logpos.Position) bool { // within some seconds of reports, after those that were under way
		for i := range 300 {
			if log.onReport(store, wire.Report{Applied: applied}); i == 100 {
				told.Store(0)
			} else if i > 100 && told.Load() > 0 {
				return true
			}
			time.Sleep(feed.KeepAlive / 50)
		}
		return false
	}
	r.await("one of its own history is told", func() bool { return isTold(own) })
	other := own
	other.Mark++
	r.await("one of another is not", func() bool { return !isTold(other) })
}
