package feed

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/expanded"
	"holdout/internal/format"
	"holdout/internal/lab/storetest"
	"holdout/internal/wire"
)

func sameEffect(a, b engine.Effect) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Due == b.Due
}

func TestEntriesThatAreExpandedAheadEqualThoseExpandedOneByOne(t *testing.T) {
	payments := storetest.NewPayments(1)
	var entries []*pb.Entry
	for i := range uint64(8) {
		entries = append(entries, &pb.Entry{Term: new(uint64(1)), Index: new(i + 1), Data: payments.Next(4000)})
	}
	if depthFor(entries) == 0 {
		t.Fatal("the entries are too small to be expanded ahead")
	}
	shared, alone := NewDecoded(cluster.KnownSecret), func() *Decoded { return NewDecoded(cluster.KnownSecret) }
	var feeds sync.WaitGroup
	defer feeds.Wait()
	for _, wanted := range []cluster.PartitionSet{cluster.AllPartitions(), {0xffff}, {0, 0xffff}} {
		feeds.Go(func() {
			parts, err := shared.cutAll(entries, wanted, format.Newest)
			var want []wire.Applied
			for _, e := range entries {
				part, _ := alone().cut(e, wanted, format.Newest)
				want = append(want, part)
			}
			if err != nil || !bytes.Equal(wire.Encode(&wire.Apply{Entries: parts}), wire.Encode(&wire.Apply{Entries: want})) {
				t.Errorf("the parts for %v differ, with the error %v", wanted, err)
			}
		})
	}
	next := 0
	for got, err := range shared.ReadAll(entries, new(Scratch)) {
		var want expanded.Records
		if failure := alone().read(entries[next], &want); err != nil || failure != nil {
			t.Fatal(err, failure)
		}
		if next++; got.Position != want.Position || !slices.EqualFunc(got.Effects, want.Effects, sameEffect) || !slices.Equal(got.Hashes, want.Hashes) {
			t.Fatalf("entry %d differs", next)
		}
	}
	if next != len(entries) {
		t.Errorf("it has read %d entries of %d", next, len(entries))
	}
}
