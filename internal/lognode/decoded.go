package lognode

import (
	"fmt"
	"slices"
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
	index uint64
	once  sync.Once
	// applied has the effects as stores take them. The records that stand for its blocks of postings come last.
	applied wire.Applied
	hashes  []uint64 // of each effect's key
	plain   int      // how many effects come before those records
	err     error
}

func (d *decodedEntries) decode(e *pb.Entry) *decodedEntry {
	shared := d.find(e)
	shared.once.Do(func() {
		if shared.applied, shared.err = decodeEntry(e); shared.err == nil {
			shared.err = shared.replaceBlocks(d.secret)
		}
		shared.hashes = make([]uint64, len(shared.applied.Effects))
		for i, effect := range shared.applied.Effects {
			shared.hashes[i] = cluster.KeyHash(d.secret, effect.Key)
		}
	})
	return shared
}

// whole gives a released entry without its postings, and the hash of each effect's key. The caller must change neither.
func (d *decodedEntries) whole(e *pb.Entry) (wire.Applied, []uint64, error) {
	shared := d.decode(e)
	applied := shared.applied
	applied.Effects = applied.Effects[:shared.plain:shared.plain]
	return applied, shared.hashes[:shared.plain], shared.err
}

// cut gives a released entry with only the effects in some partitions.
func (d *decodedEntries) cut(e *pb.Entry, wanted cluster.PartitionSet) (wire.Applied, error) {
	shared := d.decode(e)
	part := shared.applied
	part.Effects = make([]engine.Effect, 0, len(shared.hashes)*wanted.Len()/cluster.Partitions*9/8+4)
	for i, hash := range shared.hashes {
		if wanted.Has(cluster.PartitionOfHash(hash)) {
			part.Effects = append(part.Effects, shared.applied.Effects[i])
		}
	}
	return part, shared.err
}

// replaceBlocks turns each block of postings into the records in which stores keep it.
func (d *decodedEntry) replaceBlocks(secret keyhash.Secret) error {
	e := &d.applied
	var blocks [][]byte
	records := 0
	e.Effects = slices.DeleteFunc(e.Effects, func(effect engine.Effect) bool {
		_, isBlock := posting.ParseKey(effect.Key)
		if isBlock {
			h, _ := posting.ReadHeader(effect.Value) // Records reports an error
			blocks, records = append(blocks, effect.Value), records+1+2*int(h.Count)
		}
		return isBlock
	})
	if d.plain = len(e.Effects); len(blocks) == 0 {
		return nil
	}
	e.Effects = slices.Grow(e.Effects, records)
	add := func(key, value []byte) { e.Effects = append(e.Effects, engine.Effect{Key: key, Value: value}) }
	account := append(make([]byte, 0, 64), engine.NamespaceAccount)
	hashAccount := func(name []byte) uint64 {
		account = append(account[:1], name...)
		return cluster.KeyHash(secret, account)
	}
	for _, block := range blocks {
		if err := stored.Records(block, time.Duration(e.Uptime), hashAccount, add); err != nil {
			return fmt.Errorf("log entry %v has a malformed block of postings: %w", e.Position, err)
		}
	}
	return nil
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
