package db

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

// holdRig runs real commands, and takes the writer's place for their effects.
type holdRig struct {
	*testing.T
	*DB
	executor *engine.Executor
	records  map[string][]byte
}

func newHoldRig(t *testing.T) *holdRig {
	d, err := openOnly(t, vfs.NewMem())
	must(t, err)
	t.Cleanup(func() { d.Close(false) })
	for d.WarmPartitions() != d.Partitions().Held { // the warming reads blocks, which some tests count
		time.Sleep(time.Millisecond)
	}
	d.Whitebox().StopWriter()
	r := &holdRig{T: t, DB: d, records: map[string][]byte{}}
	r.executor = engine.NewExecutor(r, engine.Entry{}, time.Hour, cluster.KnownSecret)
	r.each(0, 2, "OPEN a%d 1000000")
	return r
}

func (r *holdRig) Lookup(key []byte) ([]byte, bool) { return r.records[string(key)], true }

// each runs some commands, between semicolons, for each number from first up to end, all in one entry, which then leaves the buffer.
func (r *holdRig) each(first, end int, commands string) {
	for n := first; n < end; n++ {
		for line := range bytes.SplitSeq(fmt.Appendf(nil, commands, n), []byte(";")) {
			c, err := engine.Parse(bytes.Fields(line))
			must(r.T, err)
			r.executor.Run(c)
		}
	}
	r.apply(r.executor.Finish().Effects...)
}

func (r *holdRig) apply(effects ...engine.Effect) {
	for _, e := range effects {
		r.records[string(e.Key)] = e.Value
	}
	must(r.T, r.Apply(r.Context(), &wire.Applied{Position: logpos.Position{Term: 1, Index: r.Applied().Index + 1}, Effects: effects}))
	must(r.T, r.Whitebox().WriteOldest())
}

func (r *holdRig) indexEntries() (n int) {
	it, err := r.pebble.NewIter(&pebble.IterOptions{LowerBound: []byte{keyspace.ExpiryTag}, UpperBound: []byte{keyspace.ExpiryTag + 1}})
	must(r.T, err)
	defer it.Close()
	for ok := it.First(); ok; ok = it.Next() {
		n++
	}
	return n
}

func (r *holdRig) expired(holds bool) (n int) {
	ask := wire.Nominate{Partitions: cluster.AllPartitions(), Until: engine.Time(1000 * time.Hour), Limit: MaxExpiredKeys, Holds: holds}
	r.FindExpired(ask, func(keys [][]byte) { n += len(keys) })
	return n
}

func (r *holdRig) blockReads() int64 {
	m := r.pebble.Metrics().BlockCache
	return m.Hits + m.Misses
}

func TestAHoldThatEndsLeavesTheExpiryIndexWithItsRecord(t *testing.T) {
	r := newHoldRig(t)
	r.each(0, 100, "HOLD h%d a0 a1 1 EX 604800")
	r.each(0, 10, "CAPTURE h%d")
	if must(t, r.writeBack()); r.indexEntries() != 90 {
		t.Fatalf("90 open holds have %d entries", r.indexEntries())
	}
	r.each(10, 50, "CAPTURE h%d")
	r.each(50, 99, "RELEASE h%d")
	if must(t, r.writeBack()); r.indexEntries() != 1 || r.expired(true) != 1 {
		t.Fatalf("one open hold has %d entries", r.indexEntries())
	}
}

func TestHoldsExpireBeforeTheyAreWrittenBack(t *testing.T) {
	r := newHoldRig(t)
	r.each(0, 10, "HOLD h%d a0 a1 1 EX 60")
	r.each(0, 3, "CAPTURE h%d")
	if first, again := r.expired(true), r.expired(true); first != 7 || again != 7 {
		t.Fatalf("of 7 holds it names %d, and then %d", first, again)
	}
}

func TestManyExpiredHoldsAreNamedWithoutReadingEach(t *testing.T) {
	const holds = 4 * SliceEntries
	r := newHoldRig(t)
	r.each(0, holds, "HOLD h%d a0 a1 1 EX 60")
	r.apply(engine.Effect{Key: []byte("ih2000")}) // as a hold ends before format 7, which leaves its entry behind
	r.flush()
	before := r.blockReads()
	if named, reads := r.expired(true), r.blockReads()-before; named < holds-1 || reads > holds {
		t.Fatalf("it names %d of %d holds, with %d reads of blocks", named, holds-1, reads)
	}
	r.each(0, holds, "RELEASE h%d")
	if named := r.expired(true); named > 0 || r.indexEntries() > 0 {
		t.Fatalf("without any hold it names %d, and the index has %d entries", named, r.indexEntries())
	}
}

func TestALargeValueIsNotReadWhenItExpires(t *testing.T) {
	r := newHoldRig(t)
	r.each(0, 20, "SET k%d "+strings.Repeat("v", 20_000)+" EX 60")
	r.flush()
	before := r.blockReads()
	if named, reads := r.expired(false), r.blockReads()-before; named != 20 || reads >= 20 {
		t.Fatalf("it names %d of 20 keys, with %d reads of blocks", named, reads)
	}
}

func (r *holdRig) flush() { must(r.T, errors.Join(r.writeBack(), r.pebble.Flush())) }

// A batch has each id three times: in its record, and in each index.
func TestABatchOfHoldsWithLongIDsStaysWithinTheBudget(t *testing.T) {
	const holds, perEntry, idBytes = 2000, 10, 1000
	r, id := newHoldRig(t), strings.Repeat("h", idBytes)+"%d"
	for _, command := range []string{"HOLD " + id + " a0 a1 1 EX 60", "RELEASE " + id} {
		var waiting int64
		for first := 0; first < holds; first += perEntry {
			before := r.writeBacks
			if r.each(first, first+perEntry, command); r.writeBacks > before {
				waiting = 0
			} else if waiting += perEntry; 3*idBytes*waiting > r.Budget.WriteBack {
				t.Fatalf("%.4s: %d holds wait for a write-back, and its budget is %d bytes", command, waiting, r.Budget.WriteBack)
			}
		}
		r.flush()
	}
}

func TestASearchEndsOnceItsKeysAreLarge(t *testing.T) {
	const holds, idBytes = 6000, 1000
	r := newHoldRig(t)
	r.each(0, holds, "HOLD "+strings.Repeat("h", idBytes)+"%d a0 a1 1 EX 60")
	if named := r.expired(false); named == 0 || named > 4<<20/idBytes {
		t.Errorf("it names %d of %d holds with long ids", named, holds)
	}
}

func TestTheSearchForHoldsReadsNoOtherRecordThatIsDue(t *testing.T) {
	const refunds = 20_000
	r := newHoldRig(t)
	var sums []engine.Effect
	for n := range uint64(refunds) {
		due := engine.Time(1 + n*7919%refunds)
		sums = append(sums, engine.Effect{Key: schema.RepaidKey(n), Value: schema.Refunds{Payment: n, CheckAt: due}.Head(), Due: due})
	}
	r.apply(sums...)
	r.each(0, 1, "HOLD "+strings.Repeat("h", 1000)+"%d a0 a1 1 EX 60")
	r.flush()
	for search, mostReads := range []int64{refunds / 20, 20} { // it passes their entries once
		ask, before := wire.Nominate{Partitions: cluster.AllPartitions(), Until: engine.Time(time.Hour), Limit: MaxExpiredKeys, Holds: true}, r.blockReads()
		through := r.FindExpired(ask, func([][]byte) { t.Error("it names a hold that is not urgent") })
		if reads := r.blockReads() - before; reads > mostReads || through.Millis() != time.Minute.Milliseconds() {
			t.Errorf("search %d reads %d blocks, and says that no hold is due through %d", search, reads, through)
		}
	}
	if named := r.expired(false); named != refunds+1 {
		t.Errorf("the search for the rest names %d of %d records", named, refunds+1)
	}
}

func TestAHoldWhoseDeadlineMovesLeavesNoEntryBehind(t *testing.T) {
	const holds = 50
	for name, entries := range map[string][]string{
		"once":                 {"ADJUST a%[1]d h%[1]d 1 EX 120"},
		"twice":                {"ADJUST a%[1]d h%[1]d 1 EX 120", "ADJUST b%[1]d h%[1]d 1 EX 180"},
		"twice in an entry":    {"ADJUST a%[1]d h%[1]d 1 EX 120;ADJUST b%[1]d h%[1]d 1 EX 180"},
		"and then its amount":  {"ADJUST a%[1]d h%[1]d 1 EX 120;ADJUST b%[1]d h%[1]d 2"},
		"there and back":       {"ADJUST a%[1]d h%[1]d 1 EX 120", "ADJUST b%[1]d h%[1]d 1 EX 60"},
		"and then it is ended": {"ADJUST a%[1]d h%[1]d 1 EX 120;CAPTURE h%[1]d;HOLD g%[1]d a0 a1 1 EX 90"},
	} {
		for _, between := range []string{"nothing", "a write-back", "a search"} {
			t.Run(name+", with "+between, func(t *testing.T) {
				r := newHoldRig(t)
				r.executor = engine.NewExecutor(r, engine.Entry{Format: format.Sixth}, time.Hour, cluster.KnownSecret)
				r.each(0, holds, "HOLD h%d a0 a1 1 EX 60")
				r.flush()
				for i, commands := range entries {
					if r.each(0, holds, commands); between == "a write-back" {
						r.flush()
					} else if between == "a search" && i == len(entries)-1 {
						r.expired(true)
					}
				}
				r.flush()
				if entries, named := r.indexEntries(), r.expired(true); entries != holds || named != holds {
					t.Errorf("%d open holds have %d entries, and a search names %d", holds, entries, named)
				}
			})
		}
	}
}
