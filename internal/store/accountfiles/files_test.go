package accountfiles

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/store/dataset"
)

// change makes a write-back, a chunk of a copy, or now and then a drop.
func (r *rig) change() {
	switch p, choice := partitions[r.random.IntN(len(partitions))], r.random.IntN(24); {
	case choice == 0:
		r.drop(p)
	case choice < 8:
		r.write(r.random.IntN(60), p)
	default:
		r.write(r.random.IntN(25), partitions...)
	}
}

// step does anything that a store does. Changes also come in the middle of merges and conversions.
func (r *rig) step() {
	switch choice := r.random.IntN(20); {
	case choice < 7:
		r.change()
	case choice < 10:
		r.seal()
	case choice < 12:
		r.flush(r.random.IntN(len(r.commits)))
	case choice < 19 || r.Converted() == cluster.AllPartitions():
		_, err := r.Merge(Work{Room: func() int64 { r.change(); return 1 << 40 }, Step: freely.Step})
		r.must(err)
	default:
		r.must(r.convert(func(p cluster.Partition, visit func(key, value []byte) error) error {
			if slices.Contains(partitions, p) {
				defer r.change()
			}
			return r.source(p, visit)
		}))
	}
}

func TestTheFilesAndTheirOldSnapshotsAgreeWithMaps(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newRig(t, seed, 100)
			for range 3 {
				old, then := r.Snapshot(), r.model
				for range 40 {
					r.step()
					r.compareNow()
				}
				r.compare(&old, &then)
				old.Close()
				r.restart()
			}
		})
	}
}

func TestAPowerCutAtAnyWriteLeavesEveryManifestFromTheDurableOneOn(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, cuts := newRig(t, seed, 60), map[errorfs.OpKind]int{}
			r.onWrite = func(op errorfs.Op) error {
				cuts[op.Kind]++
				r.compareOn(r.crashed(), "", r.commits[0])
				r.compareOn(r.crashed(), "", r.commits[len(r.commits)-1])
				return nil
			}
			for i := 0; i < 70 || r.Converted() != cluster.AllPartitions(); i++ {
				if r.step(); i%50 == 49 {
					r.restart()
				}
			}
			r.settle()
			r.onWrite = nil
			for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpRemove} {
				if cuts[kind] == 0 {
					t.Errorf("the power was never cut before an operation of kind %d: %v", kind, cuts)
				}
			}
		})
	}
}

func TestALinkedDirectoryAndItsOriginGoTheirOwnWays(t *testing.T) {
	r := newRig(t, 1, 0)
	for range 20 {
		r.change()
	}
	r.settle()
	r.write(5, partitions...) // the file that takes batches is linked too
	r.seal()
	linked := r.commits[len(r.commits)-1]
	r.must(r.disk.MkdirAll("checkpoint", 0o755))
	r.must(tiny.Link(r.disk, "", "checkpoint"))
	heir, err := tiny.Open(dataset.Options{Files: r.disk, Dir: "checkpoint"}, linked.manifest)
	r.must(err)
	b := heir.NewBatch(Epoch{})
	b.Put(0, []byte("a1"), []byte("only the heir has this"))
	r.must(b.Commit())
	heir.Close()
	for range 60 {
		r.change()
		r.settle()
	}
	r.compareNow()
	r.compareOn(r.disk, "checkpoint", linked)
}

func TestNoFileOutlivesItsUse(t *testing.T) {
	r := newRig(t, 2, 0)
	for range 30 {
		r.write(50, partitions...)
	}
	r.restart() // to the empty manifest
	if names := r.names(); len(names) > 0 {
		t.Errorf("a start left %v", names)
	}
	for range 30 {
		r.write(50, partitions...)
		r.settle()
	}
	old := r.Snapshot()
	r.Drop(cluster.AllPartitions())
	if r.settle(); len(r.names()) > 1 || r.PinnedBytes() == 0 { // the one that takes batches may stay
		t.Errorf("a drop of everything left %v, and %d bytes pinned", r.names(), r.PinnedBytes())
	}
	if old.Close(); r.PinnedBytes() != 0 {
		t.Errorf("%d bytes are pinned without a snapshot", r.PinnedBytes())
	}
}

func TestKeysThatDoNotRiseAreRefused(t *testing.T) {
	for _, second := range []string{"b", "a", ""} {
		b := newRig(t, 3, 0).NewBatch(Epoch{})
		b.Put(0, []byte("b"), nil)
		b.Put(0, []byte(second), nil)
		b.Put(0, []byte("c"), nil)
		if err := b.Commit(); !errors.Is(err, errUnsorted) {
			t.Errorf("%q after b gave %v", second, err)
		}
	}
}

func TestValuesAndKeysMayBeLongerThanAnyBuffer(t *testing.T) {
	r, long := newRig(t, 4, 0), strings.Repeat("k", 3*lastReadBytes)
	for i := range 6 {
		b := r.NewBatch(Epoch{})
		r.put(b, 1, records{"a": {1}, long: {byte(i)}, fmt.Sprint("m", i): bytes.Repeat([]byte{byte(i)}, 3*lastReadBytes), "z": {}})
		r.must(b.Commit())
		r.settle()
	}
	s := r.Snapshot()
	defer s.Close()
	r.must(r.differs(&s, 1, "b", "a", long, long+"k", "m0", "m5", "z"))
}

func TestAConversionThatLosesOrChangesARecordIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(key, value []byte, visit func(key, value []byte) error) error{
		"lost": func(_, _ []byte, _ func(_, _ []byte) error) error { return nil },
		"changed": func(key, value []byte, visit func(_, _ []byte) error) error {
			return visit(key, append([]byte{1}, value...))
		},
	} {
		r, spoiled := newRig(t, 5, 50), false
		err := r.convert(func(p cluster.Partition, visit func(key, value []byte) error) error {
			return r.source(p, func(key, value []byte) error {
				if spoiled {
					return visit(key, value)
				}
				spoiled = true
				return spoil(key, value, visit)
			})
		})
		if err == nil || r.Converted().Len() > 0 || len(r.names()) > 0 {
			t.Errorf("a %s record gave %v, converted %v and left %v", name, err, r.Converted(), r.names())
		}
		r.compareNow()
	}
}

func TestAPartitionThatIsDroppedDuringItsConversionStaysEmpty(t *testing.T) {
	for reading := range 2 { // the copying, or the comparison
		r, readings := newRig(t, 9, 20), 0
		r.must(r.convert(func(p cluster.Partition, visit func(key, value []byte) error) error {
			if p == 1 {
				if readings++; readings == reading+1 {
					defer r.drop(p)
				}
			}
			return r.source(p, visit)
		}))
		r.compareNow()
	}
}

func TestAFullDiskAtAnyWriteOnlyPutsOffAMergeOrAConversion(t *testing.T) {
	r := newRig(t, 6, 100)
	for range 8 {
		r.write(30, partitions...)
	}
	merge := func() error { _, err := r.Merge(freely); return err }
	for _, work := range []func() error{merge, func() error { return r.convert(r.source) }} {
		r.seal()
		for fullAt, before := 0, r.names(); ; fullAt++ {
			writes := 0
			r.onWrite = func(op errorfs.Op) error {
				if op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpFileClose {
					return nil
				} else if writes++; writes > fullAt {
					return syscall.ENOSPC
				}
				return nil
			}
			err := work()
			if r.compareNow(); err == nil && fullAt > 2 {
				break
			} else if !errors.Is(err, ErrNoRoom) || !slices.Equal(r.names(), before) {
				t.Fatalf("a disk that was full at write %d gave %v and left %v of %v", fullAt, err, r.names(), before)
			}
		}
		r.onWrite = nil
	}
}

func TestBacklogGrowsWhileMergesHaveNoRoom(t *testing.T) {
	r := newRig(t, 7, 0)
	for range tiny.maxRuns + 5 {
		r.write(10, 77)
	}
	before := r.names()
	if _, err := r.Merge(Work{Room: func() int64 { return 10 }}); !errors.Is(err, ErrNoRoom) || r.Backlog() != 5 || !slices.Equal(r.names(), before) {
		t.Errorf("a merge without room gave %v, and left a backlog of %d", err, r.Backlog())
	}
	if r.settle(); r.Backlog() != 0 {
		t.Errorf("merges left a backlog of %d", r.Backlog())
	}
}

func TestReadsMergesAndWritesRunSideBySide(t *testing.T) {
	r, done := newRig(t, 8, 0), make(chan struct{})
	var workers sync.WaitGroup
	workers.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
			}
			if _, err := r.Merge(freely); err != nil {
				t.Error(err)
			}
		}
	})
	for range 100 {
		r.change()
		r.seal()
		r.flush(len(r.commits) - 1)
		s, then, probes := r.Snapshot(), r.model, r.keys(20)
		workers.Go(func() {
			defer s.Close()
			if err := errors.Join(then.differs(&s, 77, "", probes...), r.Verify(everyFile, goOn)); err != nil {
				t.Error(err)
			}
		})
	}
	close(done)
	workers.Wait()
}

func everyFile(string) bool { return true }
func goOn(int) bool         { return true }
