package lognode

import (
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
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
		if shared.err == nil {
			shared.whole.Effects, shared.err = forStores(shared.whole, d.secret)
		}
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

// forStores gives an entry's effects, with the records in which stores keep postings in the place of each block.
func forStores(e wire.Applied, secret keyhash.Secret) ([]engine.Effect, error) {
	postings := uint64(0)
	for _, effect := range e.Effects {
		if _, isBlock := posting.ParseKey(effect.Key); isBlock {
			h, _ := posting.ReadHeader(effect.Value) // Records reports an error
			postings += h.Count
		}
	}
	if postings == 0 {
		return e.Effects, nil
	}
	effects, account := make([]engine.Effect, 0, len(e.Effects)+2*int(postings)), []byte{engine.NamespaceAccount}
	add := func(key, value []byte) { effects = append(effects, engine.Effect{Key: key, Value: value}) }
	hashAccount := func(name []byte) uint64 {
		account = append(account[:1], name...)
		return cluster.KeyHash(secret, account)
	}
	for _, effect := range e.Effects {
		if _, isBlock := posting.ParseKey(effect.Key); !isBlock {
			effects = append(effects, effect)
		} else if err := stored.Records(effect.Value, time.Duration(e.Uptime), hashAccount, add); err != nil {
			return nil, fmt.Errorf("log entry %v has a malformed block of postings: %w", e.Position, err)
		}
	}
	return effects, nil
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
