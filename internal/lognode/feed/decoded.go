package feed

import (
	"iter"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/cluster"
	"holdout/internal/expanded"
	"holdout/internal/format"
	"holdout/internal/keyhash"
	"holdout/internal/sched"
	"holdout/internal/voting/protocol"
	"holdout/internal/wire"
)

const (
	// sharedEntries and sharedBytes bound what Decoded keeps. They last for 150 ms at 1.5 million payments a second.
	// The bytes are those of the log, and an entry takes up to four times as many once it is expanded.
	sharedEntries = 256
	sharedBytes   = 16 << 20
)

// Decoded lets all the feeds and the log's memory share the decoding of the latest released
// entries, and the hashing of their keys. Otherwise that work would grow with the number of stores.
type Decoded struct {
	secret keyhash.Secret

	mu     sync.Mutex
	latest [sharedEntries]*decodedEntry // by index, which names a released entry
	newest uint64                       // the highest index so far
	oldest uint64                       // no lower index is kept
	bytes  int
}

// NewDecoded takes the cluster's secret for hashing keys.
func NewDecoded(secret keyhash.Secret) *Decoded { return &Decoded{secret: secret} }

type decodedEntry struct {
	bytes int
	once  sync.Once
	entry *expanded.Entry
	err   error
}

func (d *Decoded) decode(e *pb.Entry) (*expanded.Entry, error) {
	if ofTheCore(e) {
		return new(expanded.Entry), nil
	}
	shared := d.find(e)
	shared.once.Do(func() { shared.entry, shared.err = expanded.Decode(e.Data, d.secret) })
	return shared.entry, shared.err
}

// depthFor is how many of some entries to expand ahead.
func depthFor(entries []*pb.Entry) int {
	bytes := 0
	for _, e := range entries {
		bytes += len(e.Data)
	}
	return expanded.WorthAhead(len(entries), bytes)
}

// Scratch is the memory that ReadAll uses again. The zero value is ready.
type Scratch [expanded.MostAhead + 1]expanded.Records

// ReadAll yields released entries in order, without their postings. Each is valid until the next.
func (d *Decoded) ReadAll(entries []*pb.Entry, scratch *Scratch) iter.Seq2[*expanded.Records, error] {
	return func(yield func(*expanded.Records, error) bool) {
		ring, failures := scratch[:depthFor(entries)+1], make([]error, len(entries))
		defer func() {
			for i := range ring {
				ring[i].Forget()
			}
		}()
		read := func(i int) {
			ring[i%len(ring)].Forget()
			failures[i] = d.read(entries[i], &ring[i%len(ring)])
		}
		for i := range sched.Ahead(len(entries), len(ring)-1, read) {
			if !yield(&ring[i%len(ring)], failures[i]) {
				return
			}
		}
	}
}

func (d *Decoded) read(e *pb.Entry, records *expanded.Records) error {
	entry, err := d.decode(e)
	if err == nil {
		err = entry.ReadRecords(records)
	}
	records.Position = protocol.PositionOf(e)
	return undecodable(e, err)
}

// cutAll gives released entries with only what some partitions need.
func (d *Decoded) cutAll(entries []*pb.Entry, wanted cluster.PartitionSet, active format.Version) ([]wire.Applied, error) {
	parts, failures := make([]wire.Applied, len(entries)), make([]error, len(entries))
	cut := func(i int) { parts[i], failures[i] = d.cut(entries[i], wanted, active) }
	for i := range sched.Ahead(len(entries), depthFor(entries), cut) {
		if failures[i] != nil {
			return nil, failures[i]
		}
	}
	return parts, nil
}

func (d *Decoded) cut(e *pb.Entry, wanted cluster.PartitionSet, active format.Version) (part wire.Applied, err error) {
	entry, err := d.decode(e)
	if err == nil {
		part, err = entry.Cut(wanted, active)
	}
	part.Position = protocol.PositionOf(e)
	return part, undecodable(e, err)
}

// find leaves the latest entries in place for a feed that is far behind.
func (d *Decoded) find(e *pb.Entry) *decodedEntry {
	d.mu.Lock()
	defer d.mu.Unlock()
	index := e.GetIndex()
	if index >= d.newest+sharedEntries {
		d.latest, d.bytes, d.oldest = [sharedEntries]*decodedEntry{}, 0, index-sharedEntries
	}
	d.newest = max(d.newest, index)
	for ; d.oldest < d.newest && (d.oldest+sharedEntries <= d.newest || d.bytes > sharedBytes); d.oldest++ {
		if slot := &d.latest[d.oldest%sharedEntries]; *slot != nil {
			d.bytes -= (*slot).bytes
			*slot = nil
		}
	}
	if index < d.oldest {
		return new(decodedEntry)
	}
	slot := &d.latest[index%sharedEntries]
	if *slot == nil {
		*slot, d.bytes = &decodedEntry{bytes: len(e.Data)}, d.bytes+len(e.Data)
	}
	return *slot
}
