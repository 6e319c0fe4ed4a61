package lognode

import (
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/postinggen"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// amounts asks for a page of postings as a gateway would, and lists their amounts.
func (r *rig) amounts(q wire.PostingQuery) (amounts []int64) {
	r.t.Helper()
	r.ask(transport.Reads, func() wire.Message {
		r.reads++
		read := &wire.Read{ID: r.reads, Postings: &q}
		for _, log := range r.logs {
			if standing := log.standing(); standing.Leading {
				read.Term = max(read.Term, standing.Term)
			}
		}
		return read
	}, func(m wire.Message) bool {
		f, ok := m.(*wire.Fetched)
		if !ok || f.ID != r.reads || f.Failure != "" {
			return false
		}
		for _, p := range must(postinggen.Decode(f.Postings.Spans, q.Backward)) {
			amounts = append(amounts, p.Amount)
		}
		return true
	})
	return amounts
}

func TestPostingsAreServedFromACopyThatWasMadeAfterTheLogWasTrimmed(t *testing.T) {
	simtest.Run(t, testPostingsAreServedFromACopyThatWasMadeAfterTheLogWasTrimmed)
}

func testPostingsAreServedFromACopyThatWasMadeAfterTheLogWasTrimmed(t *testing.T) {
	r := newRig(t, 64<<10, "ash", "chi", "dal")
	r.cluster.Settings.LogLimitBytes = 128 << 10
	r.start(r.cluster.Processes()...)
	stream, batches := r.register(1), uint64(0)
	write := func(line string) {
		batches++
		r.write(stream, batches, line)
	}
	statement := wire.PostingQuery{Time: math.MaxInt64, Backward: true, Limit: 50, Account: postinggen.AccountKey("b")}
	expect := func(feed, ofB []int64) {
		t.Helper()
		if got := r.amounts(wire.PostingQuery{Limit: 50}); !slices.Equal(got, feed) {
			t.Fatalf("the feed has %v, want %v", got, feed)
		}
		if got := r.amounts(statement); !slices.Equal(got, ofB) {
			t.Fatalf("the statement has %v, want %v", got, ofB)
		}
	}
	for i, account := range []string{"a", "b", "c"} {
		write(fmt.Sprint("OPEN ", account, " ", 100+i))
	}
	write("TRANSFER first a b 5 a c 6")
	write("TRANSFER refused a b 999")
	expect([]int64{100, 101, 102, 5, 6}, []int64{5, 101})

	r.stop(r.cluster.Stores("dal")...)
	write("TRANSFER second b c 7")
	written := r.logs[cluster.LogAt("dal")].Status().Voting.Last.Index
	for range 8 {
		write(filler)
	}
	r.await("the payments are trimmed", func() bool { return r.logs[cluster.LogAt("dal")].Status().Base > written+1 })
	for _, store := range r.cluster.Stores("dal") {
		check(os.RemoveAll(r.config(store).Dir))
		r.start(store)
	}
	r.await("dal has copied", func() bool {
		dal := r.logs[cluster.LogAt("dal")].Status().Sites["dal"]
		return dal.Whole && dal.Writes == batches
	})
	r.stop(append(r.cluster.Stores("ash"), r.cluster.Stores("chi")...)...)
	expect([]int64{100, 101, 102, 5, 6, 7}, []int64{7, 5, 101})
}
