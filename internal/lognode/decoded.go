package lognode

import (
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/wire"
)

// maxSharedBytes bounds an entry that decodedEntries keeps.
const maxSharedBytes = 512 << 10

// decodedEntries lets all the feeds share the decoding of the latest released entries, and the
// hashing of their keys. Otherwise that work would grow with the number of stores.
type decodedEntries struct {
	secret keyhash.Secret

	mu     sync.Mutex
	latest [64]*decodedEntry // by index, which names a released entry
}

type decodedEntry struct {
	index      uint64
	once       sync.Once
	whole      wire.Applied
	partitions []cluster.Partition // of each effect
	err        error
}

// cut gives a released entry with only the effects in some partitions.
func (d *decodedEntries) cut(e *pb.Entry, wanted cluster.PartitionSet) (wire.Applied, error) {
	shared := d.find(e)
	shared.once.Do(func() {
		shared.whole, shared.err = decodeEntry(e)
		shared.partitions = make([]cluster.Partition, len(shared.whole.Effects))
		for i, effect := range shared.whole.Effects {
			shared.partitions[i] = cluster.PartitionOf(d.secret, effect.Key)
		}
	})
	part := shared.whole
	part.Effects = make([]engine.Effect, 0, len(shared.partitions)*wanted.Len()/cluster.Partitions*9/8+4)
	for i, p := range shared.partitions {
		if wanted.Has(p) {
			part.Effects = append(part.Effects, shared.whole.Effects[i])
		}
	}
	return part, shared.err
}

// find leaves the latest entries in place for a feed that is far behind.
func (d *decodedEntries) find(e *pb.Entry) *decodedEntry {
	d.mu.Lock()
	defer d.mu.Unlock()
	slot := &d.latest[e.GetIndex()%uint64(len(d.latest))]
	if *slot != nil && (*slot).index == e.GetIndex() {
		return *slot
	}
	fresh := &decodedEntry{index: e.GetIndex()}
	if len(e.Data) <= maxSharedBytes && (*slot == nil || (*slot).index < fresh.index) {
		*slot = fresh
	}
	return fresh
}
