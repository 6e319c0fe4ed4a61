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

// each runs a command for each number from first up to end, all in one entry, which then leaves the buffer.
func (r *holdRig) each(first, end int, command string) {
	for n := first; n < end; n++ {
		c, err := engine.Parse(bytes.Fields(fmt.Appendf(nil, command, n)))
		must(r.T, err)
		r.executor.Run(c)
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
