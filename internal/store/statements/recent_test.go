package statements

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
)

// walkRecent gives what a walk of all partitions visits from after a posting, and counts the older entries that it visits too.
func (r *rig) walkRecent(after uint64) (recent []stored.Entry, older int) {
	snapshot := r.Snapshot()
	defer snapshot.Close()
	for p := range cluster.AllPartitions().All() {
		r.must(snapshot.WalkRecent(p, engine.Times{Postings: after}, 0, snapshot.End(), func(_ uint64, key, value []byte) bool {
			if e, _ := stored.ParseEntry(key, value); e.Number > after {
				recent = append(recent, e)
			} else {
				older++
			}
			return true
		}))
	}
	return recent, older
}

// appendRun makes one run on disk of the postings from 1 through some, each of which has an entry in one account.
func (r *rig) appendRun(postings uint64, accountOf func(number uint64) uint64) {
	for number := uint64(1); number <= postings; number++ {
		r.waiting = append(r.waiting, stored.Entry{Account: accountOf(number), Number: number, Hours: 1000})
	}
	r.appendWaiting()
	r.settle()
}

func TestAWalkOfWhatIsRecentMissesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const postings = 60_000
		r, random := newRig(t, 1), rand.New(rand.NewPCG(1, 2))
		// The accounts have from one entry to many pages of them, and several share a partition.
		r.appendRun(postings, func(uint64) uint64 { return (random.Uint64N(1<<random.IntN(8))*0x9e37_79b9_7f4a_7c15 + 1) >> 5 })
		positions := []uint64{0, 1, postings - 1, postings}
		snapshot := r.Snapshot().(Snapshot)
		fences, err := snapshot.version.State[0].fences()
		snapshot.Close()
		r.must(err)
		for _, f := range fences {
			positions = append(positions, f.number-1, f.number)
		}
		slices.SortFunc(r.held, compare)
		for _, after := range positions {
			want := slices.DeleteFunc(slices.Clone(r.held), func(e stored.Entry) bool { return e.Number <= after })
			if got, _ := r.walkRecent(after); !slices.Equal(got, want) {
				t.Fatalf("after posting %d it gives %d entries, want %d", after, len(got), len(want))
			}
		}
	})
}

func TestAWalkOfWhatIsRecentDoesNotReadAMerchantsPast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const postings, missed = 200_000, 100
		r := newRig(t, 1)
		r.appendRun(postings, func(uint64) uint64 { return 7 })
		// It visits an entry of each page that it reads, which are the merchant's first and last.
		if recent, older := r.walkRecent(postings - missed); len(recent) != missed || older != 2 {
			t.Fatalf("it visited %d recent entries and %d older ones", len(recent), older)
		}
	})
}

func TestAWalkGoesOnBehindAnyKeyOfABusyAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.appendRun(30_000, func(number uint64) uint64 { return 5 + number%4 }) // accounts 6 and 7 share a block
		slices.SortFunc(r.held, compare)
		snapshot := r.Snapshot().(Snapshot)
		defer snapshot.Close()
		walkOn := func(first uint64, visited stored.Entry) (got []stored.Entry) {
			r.must(snapshot.WalkOn(0, engine.Times{}, first, snapshot.End(), visited.AppendKey(nil), func(_ uint64, key, value []byte) bool {
				e, _ := stored.ParseEntry(key, value)
				got = append(got, e)
				return true
			}))
			return got
		}
		for i := 499; i < len(r.held); i += 500 {
			if got := walkOn(blockOf(r.held[i].Account), r.held[i]); !slices.Equal(got, r.held[i+1:]) {
				t.Fatalf("behind entry %d it gives %d more, want %d", i, len(got), len(r.held)-i-1)
			}
		}
		if got := walkOn(0, r.held[10_000]); !slices.Equal(got, r.held) {
			t.Errorf("a key of another block left %d of %d entries", len(got), len(r.held))
		}
	})
}
