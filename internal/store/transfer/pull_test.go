package transfer

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
)

// Each chunk has one account. The crash keeps all that Pebble has been given, which is the most that a crash can keep.
func TestTheSavedCursorPassesNoAccountThatACrashLosesHoweverOftenAPullBreaksOff(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for _, pulls := range [][]int{{3}, {2, 1}, {2, 2}, {1, 1, 3}} {
		env := storeconf.Environment{
			Secret: cluster.KnownSecret, Dir: storedir.Dir{Files: vfs.NewMem(), Root: "/"}, Budget: storeconf.DivideMemory(storeconf.MinMemoryBytes),
			Tuning: storeconf.DefaultTuning, Clock: simtest.Clock(), Log: slog.New(slog.DiscardHandler), Stop: func(err error) { t.Error(err) },
		}
		d, err := db.Open(env, db.AppliedState{}, &db.PartitionState{Assigned: db.Only(0), Arriving: db.Only(0), Rebuilding: true})
		must(err)
		d.Whitebox().StopWriter()
		p := &pull{Receiver: &Receiver{Peers: &Peers{Environment: env}, progress: new(Progress)}, into: d}
		passed, name := map[string]int{"": 0}, 0 // by cursor
		for _, chunks := range pulls {
			w := p.newChunkWriter()
			for range chunks {
				var key []byte
				for ; key == nil || cluster.PartitionOf(env.Secret, key) != 0; name++ {
					key = fmt.Appendf(nil, "%c%06d", engine.NamespaceAccount, name)
				}
				next := cursor{phase: recordPhase, path: append(keyspace.AppendPath(nil, key, 0)[2:], 0)}
				must(w.write(t.Context(), chunkHead{next: next}, codec.NewReader(appendRecord(nil, key, db.Record{Value: []byte{1}})), nil))
				passed[string(next.path)] = len(passed)
			}
		}
		must(d.Whitebox().Pebble().Flush())
		must(d.Close(false))

		d, err = db.Open(env, db.AppliedState{}, nil)
		must(err)
		saved, err := receivedOf(d, 0)
		must(err)
		kept := 0
		must(d.ListInherited(0, nil, func(_, _ []byte, _ db.Record) bool { kept++; return true }))
		if must(d.Close(false)); kept < passed[string(saved.path)] {
			t.Errorf("after pulls of %v chunks, the cursor has passed %d accounts, and the disk has %d", pulls, passed[string(saved.path)], kept)
		}
	}
}

// arrivals is a database whose first partitions are arriving, with a stream for each.
type arrivals struct {
	*testing.T
	env     storeconf.Environment
	d       *db.DB
	writers []*chunkWriter
	name    int
	passed  map[string]int // by cursor
	sent    [cluster.Partitions]int
}

func newArrivals(t *testing.T, streams int) *arrivals {
	a := &arrivals{T: t, passed: map[string]int{}, env: storeconf.Environment{
		Secret: cluster.KnownSecret, Dir: storedir.Dir{Files: vfs.NewMem(), Root: "/"}, Budget: storeconf.DivideMemory(storeconf.MinMemoryBytes),
		Tuning: storeconf.DefaultTuning, Clock: simtest.Clock(), Log: slog.New(slog.DiscardHandler), Stop: func(err error) { t.Error(err) },
	}}
	var err error
	a.d, err = db.Open(a.env, db.AppliedState{}, &db.PartitionState{Assigned: cluster.AllPartitions(), Arriving: cluster.AllPartitions(), Rebuilding: true})
	a.must(err)
	a.d.Whitebox().StopWriter()
	for p := range streams {
		pull := &pull{Receiver: &Receiver{Peers: &Peers{Environment: a.env}, progress: new(Progress)}, into: a.d, partition: cluster.Partition(p)}
		a.writers = append(a.writers, pull.newChunkWriter())
	}
	return a
}

func (a *arrivals) must(err error) {
	if a.Helper(); err != nil {
		a.Fatal(err)
	}
}

// send gives a stream a chunk with one record.
func (a *arrivals) send(w *chunkWriter, namespace byte) {
	var key []byte
	for ; key == nil || cluster.PartitionOf(a.env.Secret, key) != w.partition; a.name++ {
		key = fmt.Appendf(nil, "%c%09d", namespace, a.name)
	}
	next := cursor{phase: recordPhase, path: append(keyspace.AppendPath(nil, key, 0)[2:], 0)}
	a.must(w.write(a.Context(), chunkHead{partition: w.partition, next: next}, codec.NewReader(appendRecord(nil, key, db.Record{Value: []byte{1}})), nil))
	a.sent[w.partition]++
	a.passed[string(next.path)] = a.sent[w.partition]
}

// crash keeps all that Pebble has been given. It returns how many records each stream's cursor has passed, and how many the disk has.
func (a *arrivals) crash() (passed, kept []int) {
	a.must(a.d.Whitebox().Pebble().Flush())
	a.must(a.d.Close(false))
	d, err := db.Open(a.env, db.AppliedState{}, nil)
	a.must(err)
	for i, w := range a.writers {
		saved, err := receivedOf(d, w.partition)
		a.must(err)
		passed, kept = append(passed, a.passed[string(saved.path)]), append(kept, 0)
		a.must(d.ListInherited(w.partition, nil, func(_, _ []byte, _ db.Record) bool { kept[i]++; return true }))
	}
	a.must(d.Close(false))
	return passed, kept
}

func TestStreamsSaveTheirProgressWithEachOthersSeals(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const seconds, rounds = 10, 20 // more would have to wait for a merge
		a := newArrivals(t, StreamsPerSource)
		before := a.d.Seals()
		for range rounds {
			time.Sleep(seconds * time.Second / rounds)
			for _, w := range a.writers {
				a.send(w, engine.NamespaceAccount)
			}
		}
		if seals := a.d.Seals() - before; seals > seconds/2 {
			t.Errorf("%d streams made %d seals in %d s", len(a.writers), seals, seconds)
		}
		passed, kept := a.crash()
		for i := range passed {
			if passed[i] > kept[i] || passed[i] < rounds*7/10 {
				t.Errorf("stream %d: the cursor has passed %d of %d accounts, and the disk has %d", i, passed[i], rounds, kept[i])
			}
		}
	})
}

func TestTheRecordsThatFollowAPartitionsAccountsCostNoSync(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newArrivals(t, 1)
		a.send(a.writers[0], engine.NamespaceAccount)
		a.send(a.writers[0], engine.NamespaceStream)
		if passed, kept := a.crash(); passed[0] != 0 || kept[0] != 1 {
			t.Errorf("the cursor has passed %d records, and the disk has %d; want none, and only the one in Pebble", passed[0], kept[0])
		}
	})
}
