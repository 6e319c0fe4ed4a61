package statements

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/posting/stored"
	"holdout/internal/store/dataset"
)

// commit is what one of Pebble's batches leaves.
type commit struct {
	manifest []byte
	held     []stored.Entry // in order
}

// allEntries reads a disk as of a manifest, without merging.
func allEntries(disk vfs.FS, manifest []byte) (found []stored.Entry, err error) {
	if err := small.CheckFiles(disk, "", manifest); err != nil {
		return nil, err
	}
	a, err := small.Open(dataset.Options{Files: disk, Damaged: true}, manifest)
	if err != nil {
		return nil, err
	}
	defer a.Close()
	var cursors []*cursor
	for _, r := range a.(*archive).Current() {
		_, unread := r.fences()
		cursors, err = append(cursors, &cursor{run: r.runData, end: r.Pages, void: r.void}), errors.Join(err, unread)
	}
	unread := interleave(cursors, func(some []stored.Entry) bool { found = append(found, some...); return true })
	return found, errors.Join(err, unread)
}

func TestAPowerCutAtAnyWriteOfTheIndexLeavesEveryManifestFromTheDurableOneOn(t *testing.T) {
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) { cutAtEveryWrite(newRig(t, seed), rand.New(rand.NewPCG(seed, 3))) })
	}
}

func cutAtEveryWrite(r *rig, random *rand.Rand) {
	var mu sync.Mutex // merges write too
	commits, cuts, tears := []commit{{}}, map[errorfs.OpKind]int{}, rand.New(rand.NewPCG(random.Uint64(), 4))
	synctest.Wait()
	r.onWrite = func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		cuts[op.Kind]++
		crashed := r.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * tears.IntN(3), RNG: tears})
		for _, c := range []commit{commits[0], commits[len(commits)-1]} {
			if got, err := allEntries(crashed, c.manifest); err != nil || !slices.Equal(got, c.held) {
				r.Errorf("a power cut before %v leaves %d entries of %d: %v", op, len(got), len(c.held), err)
			}
		}
		return nil
	}
	for step := range 90 {
		r.grow(1 + random.IntN(12))
		if r.appendWaiting(); step == 60 {
			gone := cluster.PartitionSet{random.Uint64(), random.Uint64()}
			r.Drop(gone)
			r.held = slices.DeleteFunc(slices.Clone(r.held), func(e stored.Entry) bool { return gone.Has(cluster.PartitionOfHash(e.Account)) })
		}
		if random.IntN(2) == 0 {
			continue
		}
		next := commit{r.seal(), r.live(r.held, everything)}
		mu.Lock()
		commits = append(commits, next)
		commits = commits[random.IntN(len(commits)):]
		durable := commits[0].manifest
		mu.Unlock()
		r.must(r.Durable(durable))
	}
	time.Sleep(time.Minute)
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData, errorfs.OpFileSync, errorfs.OpRemove} {
		if cuts[kind] == 0 {
			r.Errorf("the power was never cut before an operation of kind %d: %v", kind, cuts)
		}
	}
}

func TestEntriesWaitInMemoryOnlyUpToTheBudgetAndTheStoreKeepsRoomForThem(t *testing.T) {
	r := newRig(t, 1)
	for appends := 1; appends <= 20; appends++ {
		r.grow(5)
		r.appendWaiting()
		_, all := r.count()
		if inMemory := len(all.inMemory()); inMemory != appends%6 || len(all)-inMemory != appends/6 || r.unwritten.Load() != int64(inMemory)*memoryBytes/6 {
			t.Fatalf("after %d appends, %d of %d runs are in memory, and count as %d bytes", appends, inMemory, len(all), r.unwritten.Load())
		}
	}
	if r.seal(); r.unwritten.Load() != 0 {
		t.Errorf("%d bytes count as unwritten after a seal", r.unwritten.Load())
	}
}
