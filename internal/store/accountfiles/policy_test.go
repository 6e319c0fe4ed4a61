package accountfiles

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/store/dataset"
)

// rewrite gives new values to every so-manieth of some accounts in each partition, and settles.
func (r *rig) rewrite(accounts, every int, in cluster.PartitionSet) {
	b, first := r.NewBatch(Epoch{}), r.random.IntN(every)
	for p := range in.All() {
		for i := first; i < accounts; i += every {
			b.Put(p, fmt.Appendf(nil, "%06d", i), []byte("a balance of 20 bytes"))
		}
	}
	r.must(b.Commit())
	r.settle()
}

func firstPartitions(n int) (set cluster.PartitionSet) {
	for p := range n {
		set.Add(cluster.Partition(p))
	}
	return set
}

func (r *rig) images() (images [cluster.Partitions]*run) {
	for p, runs := range r.folder.Current().stacks {
		if len(runs) > 0 {
			images[p] = runs[len(runs)-1]
		}
	}
	return images
}

func TestMergesRollThroughThePartitions(t *testing.T) {
	r, all := newRig(t, 1, 0), firstPartitions(32)
	r.policy.maxRuns = 100
	r.rewrite(400, 1, all)
	for round := range 50 {
		before, renewed := r.images(), 0
		r.rewrite(400, 5, all)
		for p, image := range r.images() {
			if image != before[p] {
				renewed++
			}
		}
		if round >= 25 && (renewed < 2 || renewed > 5) { // a tenth of the limit comes with each write-back
			t.Fatalf("write-back %d renewed %d of 32 images", round, renewed)
		}
	}
}

func TestATrickleOfChangesLeavesALargeImageAlone(t *testing.T) {
	r, one := newRig(t, 2, 0), firstPartitions(1)
	r.rewrite(20_000, 1, one)
	before := r.images()
	for range 100 {
		r.rewrite(20_000, 5000, one)
	}
	if r.images() != before || r.Backlog() > 0 {
		t.Errorf("the image was rewritten, or the backlog is %d", r.Backlog())
	}
}

func TestPartitionsThatNoLongerChangeDoNotKeepDeadFiles(t *testing.T) {
	r := newRig(t, 3, 0)
	for idle := 1; idle < 100; idle++ {
		b := r.NewBatch(Epoch{})
		r.put(b, cluster.Partition(idle), records{"a": {1}})
		r.must(b.Commit())
		r.rewrite(1000, 1, firstPartitions(1))
	}
	if image := r.images()[0].bytes(); r.DiskBytes() > 30*image {
		t.Errorf("the files take %d bytes for an image of %d", r.DiskBytes(), image)
	}
}

func TestAnImageHasNoDeletions(t *testing.T) {
	r := newRig(t, 4, 0)
	for _, value := range [][]byte{{1}, nil, {2}, {3}, nil} {
		b := r.NewBatch(Epoch{})
		b.Put(1, []byte("a"), value)
		r.must(b.Commit())
	}
	if r.settle(); r.images()[1] != nil {
		t.Error("a partition without records has a run")
	}
}

func TestAReadTakesOneRunWhileTheFiltersFitAndKeepsNoMoreOfThem(t *testing.T) {
	r, reads := newRig(t, 5, 0), 0
	r.policy.maxRuns, r.policy.changesPerImage = 100, 100
	r.rewrite(6000, 1, firstPartitions(1))
	for range 12 {
		r.rewrite(6000, 20, firstPartitions(1))
	}
	var disk vfs.FS = errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(op errorfs.Op) error { reads++; return nil }))
	for _, memory := range []int64{1 << 20, 1000} {
		f, err := tiny.Open(dataset.Options{Files: disk, MemoryBytes: memory}, r.commits[0].manifest)
		r.must(err)
		s, kept := f.Snapshot(), 0
		reads = 0
		for i := range 6000 {
			if _, found, err := s.Get(0, fmt.Appendf(nil, "%06d", i)); !found || err != nil {
				t.Fatalf("with %d bytes of memory, account %d gave %v, %v", memory, i, found, err)
			}
		}
		for _, in := range s.version.State.stacks[0] {
			if filter := in.filter.Load(); filter != nil {
				kept += len(*filter)
			}
		}
		if int64(kept) > memory || memory == 1<<20 && reads > 2*6000*13/10 {
			t.Errorf("with %d bytes of memory it kept %d, and read %d times", memory, kept, reads)
		}
		s.Close()
		f.Close()
	}
}

// The rate of merges follows the excess. One that stayed at zero would let runs pile up, and one that stayed high would bring bursts.
func TestTheExcessGrowsWithTheChangesAndEndsWithTheMerges(t *testing.T) {
	r, all := newRig(t, 6, 0), firstPartitions(4)
	r.policy.maxRuns = 100
	for images, want := range []float64{0, 0, 1, 2} {
		b := r.NewBatch(Epoch{})
		for p := range all.All() {
			for i := range 1000 {
				b.Put(p, fmt.Appendf(nil, "%06d", i), make([]byte, 100))
			}
		}
		if r.must(b.Commit()); math.Abs(r.Excess()-want) > 0.1 {
			t.Errorf("after changes of %d times the images, the excess is %.2f", images, r.Excess())
		}
	}
	handled := 0
	for merged := true; merged; {
		var err error
		merged, err = r.Merge(Work{Room: freely.Room, Step: func(bytes int) error { handled += bytes; return nil }})
		r.must(err)
	}
	if r.Excess() > 0.1 || handled < 2*100*1000 {
		t.Errorf("after merges that reported %d bytes, the excess is %.2f", handled, r.Excess())
	}
}
