package db

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/wire"
)

func TestHoldsThatADisputeKeepsOpenHideNoOthers(t *testing.T) {
	const stuck, others = 2 * SliceEntries, 5
	r := newHoldRig(t)
	r.each(2, 3, "OPEN a%d 0")
	r.each(0, stuck, "HOLD stuck%d a0 a1 1 EX 60")
	r.each(0, others, "HOLD other%d a1 a2 1 EX 120")
	must(t, r.writeBack())
	must(t, r.pebble.Flush())

	r.PassOverDisputed(Only(cluster.PartitionOf(r.Secret, []byte("aa0"))))
	for search := range 2 {
		var named [][]byte
		ask, before := wire.Nominate{Partitions: cluster.AllPartitions(), Until: engine.Time(time.Hour), Limit: stuck, Holds: true}, r.blockReads()
		through := r.FindExpired(ask, func(keys [][]byte) { named = append(named, keys...) })
		if len(named) != others || fmt.Sprintf("%.6s", named[0]) != "iother" || through != 0 {
			t.Fatalf("it names %d holds, and claims to have left out none through %d", len(named), through)
		}
		if reads := r.blockReads() - before; search > 0 && reads > stuck/10 {
			t.Errorf("the second search read %d blocks", reads)
		}
	}
	r.PassOverDisputed(cluster.PartitionSet{})
	if named := r.expired(true); named != stuck+others {
		t.Errorf("after the dispute it names %d holds of %d", named, stuck+others)
	}
}

func TestAPartitionCountsAsUnchangedFromItsLastWriteAndNotFromItsDispute(t *testing.T) {
	r := newHoldRig(t)
	p := cluster.PartitionOf(r.Secret, []byte("aa0"))
	for round := range 2 { // before it is tracked, and afterwards
		r.each(round, round+1, "TRANSFER t%d a0 a1 1")
		written := r.Applied().Index
		r.apply()
		r.TrackChanges(Only(p), format.Newest)
		if got := r.Partitions().Unchanged[p]; got != written {
			t.Errorf("it is unchanged after index %d, and was last written at %d", got, written)
		}
	}
}
