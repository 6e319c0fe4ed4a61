package lognode

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

func TestAStoreThatIsAheadStopsItsLog(t *testing.T) {
	t.Parallel()
	for from, tell := range map[cluster.Process]func(voting.Position) wire.Message{
		"chi/store-0": func(at voting.Position) wire.Message { return &wire.Report{Applied: at} },
		"nyc/gateway": func(at voting.Position) wire.Message { return &wire.Hello{Answered: at} },
	} {
		t.Run(string(from.Role()), func(t *testing.T) {
			t.Parallel()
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
		})
	}
}

func TestTheStartsOfTermsOutlastARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1<<20, "chi")
	starts := func() (all []voting.Position) {
		log := r.logs["chi/log"]
		log.voter.between(func() { all = log.voter.node.TermStarts() })
		return all
	}
	r.start(r.cluster.Processes()...)
	stream := r.register(1)
	r.write(stream, 1, "INCRBY n 7")
	r.write(stream, 2, "INCRBY n 7")
	before := starts()
	r.await("they are saved", func() bool {
		var kept termStarts
		text, _ := os.ReadFile(r.logs["chi/log"].termsPath())
		return json.Unmarshal(text, &kept) == nil && len(kept.Starts) >= len(before)
	})
	r.stop("chi/log")
	r.start("chi/log")
	if after := starts(); len(after) < len(before) || !slices.Equal(after[:len(before)], before) {
		t.Errorf("they were %v, and are now %v", before, after)
	}
}

// A short history may have grown longer than the true one. A recovery from it must not take the true one for a part of it.
func TestARecoveryDoesNotKeepAStoreThatContradictsItsLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	stream := r.register(1)
	r.write(stream, 1, "INCRBY n 7")
	r.write(stream, 2, "INCRBY n 7")
	r.stop(append(r.cluster.Stores("chi"), "chi/log")...)
	r.start("chi/log")
	log := r.logs["chi/log"]
	if genesis := (voting.Position{Term: 1, Index: 1}); !must(log.survey()).Era.Keeps(genesis) {
		t.Error("with one history, it does not keep an earlier term")
	}
	other := voting.Position{Term: 1, Index: 2}
	log.handle("chi/store-0", wire.Encode(&wire.Report{Applied: other}))
	if era := must(log.survey()).Era; era.Keeps(other) || !era.Keeps(era.End) {
		t.Errorf("it keeps %v", era.Kept)
	}
}

// After a crash, stores stand behind their log until it has a leader again.
func TestASurveyCountsTheWritesThatOnlyTheLogKnowsToBeCommitted(t *testing.T) {
	t.Parallel()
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

func TestADamagedStartOfATermIsNotBelieved(t *testing.T) {
	kept := termStarts{Disk: 7, Starts: []voting.Position{{Term: 2, Index: 2}, {Term: 3, Index: 9000}}}
	kept.Sum = kept.sum()
	text := must(json.Marshal(kept))
	if !slices.Equal(startsIn(text, 7), kept.Starts) || startsIn(text, 8) != nil {
		t.Fatal("a sound file is not for its own disk alone")
	}
	for bit := range 8 * len(text) {
		damaged := slices.Clone(text)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got := startsIn(damaged, 7); got != nil && !slices.Equal(got, kept.Starts) {
			t.Fatalf("it believes %s", damaged)
		}
	}
}
