package lognode

import (
	"errors"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// The marker is beyond the log both times. Only the count tells whether it was committed.
func TestAWitnessIsHeardOnWhatTheFirstReleaseAcknowledged(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	stream := r.register(1)
	r.write(stream, 1, "INCRBY n 7")
	var had voting.Tally
	r.await("a store has that write", func() bool { had = tallyOf(r.logs["chi/log"].stores.furthest()); return had.Writes == 1 })
	marker := r.logs["chi/log"].Status().Voting.Last
	marker.Index += 1_000_000
	r.write(stream, 2, "INCRBY n 7") // as a short history would, which has grown since
	restartAndHear := func(tally voting.Tally) *Server {
		r.stop("chi/log", "nyc/witness")
		r.start("chi/log")
		log, reply := r.logs["chi/log"], &voting.ProbeReply{Trace: voting.Trace{Marker: marker, Tally: tally}}
		log.handle("nyc/witness", wire.Encode(&wire.Voting{Message: voting.Message{From: voting.ID(r.cluster.HostOf("nyc")), To: r.cluster.HostOf("chi"), Body: reply}}))
		r.start("nyc/witness")
		return log
	}
	log := restartAndHear(voting.Tally{Writes: 2, Time: had.Time})
	r.await("it refuses, and says why", func() bool {
		if log.Status().Voting.Leading {
			t.Fatal("it leads, though it had one write by the time that there were two")
		}
		return strings.Contains(log.Status().Refusal, "chi is behind what nyc has seen")
	})
	log = restartAndHear(had)
	r.await("it leads, having all that was counted", func() bool { return log.Status().Voting.Leading })

	if writes, counted := writesBy(trimmedLog{log.log, log.log.Last().Index}, engine.Time(had.Time)); counted {
		t.Errorf("an empty log is taken to have had %d writes", writes)
	}
}

// trimmedLog has no entries.
type trimmedLog struct {
	voting.Log
	end voting.Index
}

func (l trimmedLog) Base() voting.Position { return voting.Position{Index: l.end} }
func (l trimmedLog) Last() voting.Position { return l.Base() }

// steadyLog has had i writes by its entry i, which is of the time i.
type steadyLog struct {
	voting.Log
	base, last voting.Index
}

func (l steadyLog) Base() voting.Position { return voting.Position{Index: l.base} }
func (l steadyLog) Last() voting.Position { return voting.Position{Index: l.last} }

func (steadyLog) Entries(i, _ voting.Index, _ uint64) ([]*pb.Entry, error) {
	e := engine.Entry{Format: format.First, Time: engine.Time(i), Writes: uint64(i)}
	return []*pb.Entry{{Index: new(uint64(i)), Data: e.Append(nil)}}, nil
}

// The witness knows of 50 writes by the time 40. A sound log that is trimmed so far may have just the same entries.
func TestAShortHistoryThatHasTrimmedThatTimeAndCaughtUpInWrites(t *testing.T) {
	passes := func(base voting.Index) bool {
		writes, counted := writesBy(steadyLog{base: base, last: 100}, 40)
		return !counted || writes >= 50
	}
	for _, base := range []voting.Index{1, 39, 40, 48} {
		if passes(base) {
			t.Errorf("it passes, trimmed up to %d", base)
		}
	}
	var seen error
	if passes(49) {
		seen = errors.New("it passes for a log that has those writes")
	}
	known.Bug(t, "old-disks-before-the-raise", "it passes", seen)
}

// As after a snapshot of the running machine was put back.
func TestAStoreAndAGatewayThatHaveAgreedAreHeardTogether(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	r.write(r.register(1), 1, "INCRBY n 7")
	log := r.logs["chi/log"]
	r.await("both have agreed", func() bool {
		log.hearReleased("nyc/gateway", log.Status().Voting.Released)
		_, store := log.agreed.Load(cluster.Process("chi/store-0"))
		_, gateway := log.agreed.Load(cluster.Process("nyc/gateway"))
		return store && gateway
	})
	ahead := log.Status().Voting.Last
	ahead.Index += 1_000_000
	log.hearReleased("chi/store-0", ahead)
	if log.hearReleased("nyc/gateway", ahead); log.Status().Voting.Leading {
		t.Error("it leads on")
	}
}
