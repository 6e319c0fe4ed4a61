package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
)

// onlyCopy is a stopped store that no peer can supply, and whose log has nothing before its last flush.
// It has one checkpoint, and has flushed more since.
type onlyCopy struct {
	*ledger
	stopped          *running
	disk             *vfs.MemFS
	data, checkpoint string // directories
}

func newOnlyCopy(t *testing.T) *onlyCopy {
	l := newLedger(t, 3000, time.Hour)
	l.tuning.ReconstructAfter = l.tuning.CopyRetry
	l.work(5)
	s := l.startSite("one")[0]
	l.workUntilCheckpoints(s, 1)
	l.eventually("only the newest checkpoint is left", func() bool { return len(s.checkpoints()) == 1 })
	set := checkpoint.Of(s.databases.Current())
	l.work(5)
	c := &onlyCopy{ledger: l, stopped: s, disk: s.crashAfterFlush(), data: s.Dir.Current()}
	if all := set.List(); len(all) != 1 || all[0].At.Index >= l.Last() {
		t.Fatalf("at index %d it has the checkpoints %v", l.Last(), all)
	}
	c.checkpoint = set.Path(set.List()[0].Name())
	l.trim("one")
	return c
}

// paths lists the files of a directory whose names contain a text, oldest first.
func (c *onlyCopy) paths(dir, text string) (paths []string) {
	for _, name := range slices.Sorted(maps.Keys(storetest.Contents(c.disk, dir))) {
		if strings.Contains(name, text) && !strings.HasPrefix(name, "marker") {
			paths = append(paths, c.disk.PathJoin(dir, name))
		}
	}
	return paths
}

func (c *onlyCopy) newest(dir, text string) string {
	paths := c.paths(dir, text)
	return paths[len(paths)-1]
}

// change harms a file in a way that outlasts a power cut.
func (c *onlyCopy) change(path string, change func([]byte) []byte) {
	content, err := datadir.ReadFileOn(c.disk, path)
	if content = change(content); err == nil && content != nil {
		err = datadir.WriteFileOn(c.disk, path, content)
	} else if err == nil {
		if err = c.disk.Remove(path); err == nil {
			err = datadir.SyncDirOn(c.disk, c.disk.PathDir(path))
		}
	}
	if err != nil {
		c.Fatal(err)
	}
}

func withFirstBitsFlipped(b []byte) []byte { b[9] ^= 1; return b }

func TestTheOnlyCopyIsReconstructedFromItsCheckpoint(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*onlyCopy){
		"the newest table is missing": func(c *onlyCopy) { c.change(c.newest(c.data, ".sst"), removed) },
		"the newest table is damaged": func(c *onlyCopy) { c.change(c.newest(c.data, ".sst"), withFirstBitsFlipped) },
		"the ids are missing":         func(c *onlyCopy) { c.change(c.newest(c.data, ".records"), removed) },
		"the MANIFEST is cut short": func(c *onlyCopy) {
			c.change(c.newest(c.data, db.ManifestPrefix), func(b []byte) []byte { return b[:10] })
		},
		"every table is missing": func(c *onlyCopy) {
			for _, path := range c.paths(c.data, ".sst") {
				c.change(path, removed)
			}
		},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			c := newOnlyCopy(t)
			harm(c)
			c.tuning.ChecksumScanRest = time.Millisecond
			s := c.stopped.restartOn(c.disk)
			time.Sleep(time.Second) // for the checksum scan to find what the start does not
			s.await(c.Last())
			c.expectSiteAt([]*running{s}, c.Last())
			if all := s.checkpoints(); len(all) == 0 {
				t.Fatal("it has lost its past")
			}

			c.work(3)
			s = s.restartOn(s.crashAfterFlush())
			s.await(c.Last())
			c.expectSiteAt([]*running{s}, c.Last())
		}))
	}
}

func TestNothingIsReconstructedFromAPastThatIsDamagedToo(t *testing.T) {
	t.Parallel()
	for name, victim := range map[string]func(*onlyCopy) string{
		"a table":      func(c *onlyCopy) string { return c.newest(c.checkpoint, ".sst") },
		"the ids":      func(c *onlyCopy) string { return c.newest(c.checkpoint, ".records") },
		"the redo log": func(c *onlyCopy) string { return c.newest(c.disk.PathDir(c.checkpoint), checkpoint.RedoPrefix) },
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			c := newOnlyCopy(t)
			c.change(c.newest(c.data, ".sst"), removed)
			c.change(victim(c), func(b []byte) []byte { b[min(len(b)/3, 1000)] ^= 1; return b })
			tables := c.paths(c.data, ".sst")
			s := c.stopped.restartOn(c.disk)
			time.Sleep(5 * time.Second)
			s.expectRefusal()
			if s.Status().Serving || !slices.Equal(tables, c.paths(c.data, ".sst")) {
				t.Fatal("it has replaced its database")
			}
		}))
	}
}

func TestAReconstructionSurvivesAPowerCutAtEveryStep(t *testing.T) {
	simtest.Run(t, testAReconstructionSurvivesAPowerCutAtEveryStep)
}

func testAReconstructionSurvivesAPowerCutAtEveryStep(t *testing.T) {
	c := newOnlyCopy(t)
	c.change(c.newest(c.data, ".sst"), removed)
	disk, dice := simdisk.Wrap(c.disk), rand.New(rand.NewPCG(1, 2))
	var mu sync.Mutex
	cuts := map[string]*vfs.MemFS{}
	s := c.stopped.restartOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if inDraft := strings.Contains(op.Path, checkpoint.ReconstructionDraft); op.Kind == errorfs.OpRename || storetest.IsSync(op) && !inDraft {
			mu.Lock()
			defer mu.Unlock()
			for _, kept := range []int{0, 100} {
				cuts[fmt.Sprint(len(cuts), op.Path, kept)] = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: dice})
			}
		}
		return nil
	})))
	s.await(c.Last())
	c.eventually("the damaged database has gone", func() bool { return !s.Dir.HasPrevious() })
	s.crash()
	for step, left := range cuts {
		t.Log("the power fails at", step)
		s = s.restartOn(left)
		s.await(c.Last())
		c.expectSiteAt([]*running{s}, c.Last())
		s.crash()
	}
}
