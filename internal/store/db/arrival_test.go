package db

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/keyspace"
)

// rebuild is a database whose partitions are all arriving. The test takes the place of its writer and its peer.
type rebuild struct {
	*DB
	t       *testing.T
	files   vfs.FS
	history *storetest.History
}

func newRebuild(t *testing.T, inherited bool) *rebuild {
	r := &rebuild{t: t, files: vfs.NewMem(), history: storetest.NewHistory()}
	r.open()
	t.Cleanup(func() { r.Close(false) })
	r.Amend(func(parts *PartitionState) {
		all := parts.Held
		parts.Held, parts.Rebuilding = cluster.PartitionSet{}, true
		if parts.BeginArrival(all, 0); inherited {
			parts.Inherited.Partitions = all
		}
	})
	r.keyFilters.Store(new(keyFilters))
	r.write()
	return r
}

func (r *rebuild) open() {
	var err error
	r.DB, err = openOnly(r.t, r.files)
	must(r.t, err)
	r.Whitebox().StopWriter()
}

// crash keeps all that Pebble has been given, which is the most that a crash can keep.
func (r *rebuild) crash() {
	must(r.t, r.pebble.Flush())
	must(r.t, r.Close(false))
	r.open()
}

// write takes an entry of the log as far as the write-back lists.
func (r *rebuild) write(effects ...engine.Effect) {
	r.history.Add(effects...)
	for _, e := range r.history.All()[r.Applied().Index+1:] {
		must(r.t, r.Apply(r.t.Context(), &e))
		must(r.t, r.Whitebox().WriteOldest())
	}
}

// receive ingests a partition's last chunk, which has one record and was read just ahead of the database.
func (r *rebuild) receive(key []byte, value string) cluster.Partition {
	at, hash := r.Applied().Position, cluster.KeyHash(r.Secret, key)
	at.Index++
	must(r.t, r.CheckChunkPosition(at))
	var c Chunk
	c.Add(key, hash, Record{Value: []byte(value)})
	p := cluster.PartitionOfHash(hash)
	must(r.t, r.Ingest(p, 0, c, ArrivalProgress{Encoded: []byte("begun"), Final: []byte("finished"), ExactFrom: at.Index}, false))
	return p
}

func (r *rebuild) hasTombstones(p cluster.Partition) bool {
	s := keyspace.TombstoneSpan(p)
	it, err := r.pebble.NewIter(&pebble.IterOptions{LowerBound: s.Low, UpperBound: s.High})
	must(r.t, err)
	defer it.Close()
	return it.First()
}

func (r *rebuild) progressOf(p cluster.Partition) (progress string) {
	must(r.t, r.ReadProgress(p, func(in *codec.Reader) { progress = string(in.Rest()) }))
	return progress
}

// The write-back lists spare Pebble all but the last write to each account, and each write-back syncs the archives.
func TestACopyDoesNotMakeTheLogsWritesCostMore(t *testing.T) {
	r := newRebuild(t, true)
	table := r.unwritten.records
	for i := range 20 {
		key := storetest.Key(engine.NamespaceAccount, i)
		if r.write(engine.Effect{Key: key, Value: []byte("log")}); r.Partitions().Arriving.Has(cluster.PartitionOf(r.Secret, key)) {
			r.receive(key, "peer")
		}
		if r.unwritten.records != table {
			t.Fatalf("chunk %d forced a write-back", i)
		}
	}
}

func TestTheLogWinsOverAChunkWhereverItsWriteIs(t *testing.T) {
	key := storetest.Key(engine.NamespaceAccount, 1)
	for _, inherited := range []bool{false, true} {
		for _, inPebble := range []bool{false, true} {
			for _, value := range [][]byte{nil, []byte("log")} {
				r := newRebuild(t, inherited)
				if r.write(engine.Effect{Key: key, Value: value}); inPebble {
					must(t, r.writeBack())
				}
				p := r.receive(key, "peer")
				r.write()
				must(t, r.writeBack())
				r.crash()
				v, err := r.ViewHolding(Latest, Only(p))
				must(t, err)
				got, err := v.Record(key)
				if err != nil || !slices.Equal(got.Value, value) || r.hasTombstones(p) || r.progressOf(p) != "finished" {
					t.Errorf("inherited %v, in Pebble %v: %q became %q (%v), with tombstones %v and progress %q", inherited, inPebble, value, got.Value, err, r.hasTombstones(p), r.progressOf(p))
				}
				v.Close()
			}
		}
	}
}

// A chunk that was checked before that write-back would be written over the log's newer record.
func TestTheLogWinsOverAChunkThatBringsAWriteBack(t *testing.T) {
	key := storetest.Key(engine.NamespaceAccount, 1)
	for _, inherited := range []bool{false, true} {
		r := newRebuild(t, inherited)
		r.write(engine.Effect{Key: key, Value: []byte("log")})
		r.Amend(func(parts *PartitionState) { parts.Layout++ }) // which needs a seal
		p := r.receive(key, "peer")
		r.write()
		v, err := r.ViewHolding(Latest, Only(p))
		must(t, err)
		if got, err := v.Record(key); err != nil || string(got.Value) != "log" {
			t.Errorf("inherited %v: the record is %q (%v)", inherited, got.Value, err)
		}
		v.Close()
	}
}

func TestACrashBeforeTheSealLeavesACopyAbleToGoOn(t *testing.T) {
	r, key := newRebuild(t, true), storetest.Key(engine.NamespaceAccount, 1)
	r.write(engine.Effect{Key: key, Value: []byte("log")})
	must(t, r.writeBack())
	p := r.receive(key, "peer")
	named := r.Partitions().awaited
	r.crash()
	if parts := r.Partitions(); !parts.Arriving.Has(p) || !r.hasTombstones(p) || r.progressOf(p) != "begun" || len(named) != 1 || !slices.Equal(parts.awaited, named) {
		t.Errorf("arriving %v, tombstones %v, progress %q, and it awaits %v of %v", parts.Arriving.Has(p), r.hasTombstones(p), r.progressOf(p), parts.awaited, named)
	}
}

func TestAnIdleRebuildSavesWhatHasArrived(t *testing.T) {
	r := newRebuild(t, false)
	must(t, r.writeBack())
	p := r.receive(storetest.Key(engine.NamespaceAccount, 1), "peer")
	r.flushEnded.Store(false)
	r.unflushed.Store(false) // as if the chunk had come just as the last flush began
	_, err := r.flushIfDue(time.Hour, 0, flushInTime)
	must(t, err)
	if r.crash(); !r.Partitions().Held.Has(p) {
		t.Error("a flush left the partition arriving")
	}
}

func TestTheLogsWaitForAFlushBringsOnlyOne(t *testing.T) {
	r := newRebuild(t, false)
	r.flushPhase = 0 // or its own turn might come too
	flushes := func() bool {
		r.write()
		r.flushEnded.Store(false) // as if each took seconds
		last, err := r.flushIfDue(time.Second, 0, flushInTime)
		must(t, err)
		return last != 0 && r.unwritten.through.Index == 0
	}
	r.AwaitFlushOf(r.CommittedIndex())
	if first, second := flushes(), flushes(); !first || second {
		t.Errorf("it flushed: %v, and again: %v", first, second)
	}
}

func TestTheLogWinsOverAChunkThatIsSealed(t *testing.T) {
	key := storetest.Key(engine.NamespaceAccount, 1)
	for _, inherited := range []bool{false, true} {
		for _, asked := range []bool{false, true} {
			for _, value := range [][]byte{nil, []byte("log")} {
				r := newRebuild(t, inherited)
				if r.write(engine.Effect{Key: key, Value: value}); !asked {
					r.Amend(func(parts *PartitionState) { parts.Layout++ }) // which needs a seal too
				}
				var c Chunk
				c.Add(key, cluster.KeyHash(r.Secret, key), Record{Value: []byte("peer")})
				p := cluster.PartitionOf(r.Secret, key)
				must(t, r.Ingest(p, 0, c, ArrivalProgress{Final: []byte("finished")}, asked))
				v, err := r.ViewHolding(Latest, Only(p))
				must(t, err)
				if got, err := v.Record(key); err != nil || !slices.Equal(got.Value, value) {
					t.Errorf("inherited %v, seal asked for %v: %q became %q (%v)", inherited, asked, value, got.Value, err)
				}
				v.Close()
			}
		}
	}
}
