package db

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/lsm"
	"holdout/internal/store/storedir"
)

// The store relies on some things that Pebble does not promise. These tests fail if a new version changes one of them.

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// flushTwice leaves two tables that overlap, so that a compaction has to write a new one.
func flushTwice(t *testing.T, d *DB, valueBytes int) {
	for range 2 {
		must(t, d.Whitebox().Plant(engine.Effect{Key: storetest.Universe[0], Value: make([]byte, valueBytes)}), d.pebble.Flush())
	}
}

func compactAll(t *testing.T, d *DB) {
	must(t, d.pebble.Compact(t.Context(), []byte{0}, []byte{255}, false))
}

func TestPebbleKeepsOnlyFilesThatTheChecksKnow(t *testing.T) {
	disk := vfs.NewMem()
	d, err := openOnly(t, disk)
	must(t, err)
	flushTwice(t, d, 1<<20) // which Pebble would put into a blob file, if it were allowed to
	compactAll(t, d)
	must(t, d.Close(true))
	files := storetest.Contents(disk, d.Dir.Current())
	names := slices.Collect(maps.Keys(files))
	pebbles := []string{ManifestPrefix, manifestMarker, formatMarker, "OPTIONS-"}
	for _, prefix := range pebbles {
		if len(storedir.WithPrefix(names, prefix)) == 0 {
			t.Errorf("none of %v begins with %s", names, prefix)
		}
	}
	for _, name := range names {
		begins := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
		unused := name == "LOCK" || strings.HasSuffix(name, ".log") && len(files[name]) < 32 // a write-ahead log has only its end
		if !HoldsData(name) && !slices.ContainsFunc(pebbles, begins) && !begins("ids-") && name != storedir.ReceiptFile && !unused {
			t.Errorf("no check knows the file %s", name)
		}
	}
}

func TestPebbleReadsTheMarkersThatTheStoreMakes(t *testing.T) {
	disk := vfs.NewMem()
	d, err := openOnly(t, disk)
	must(t, err)
	flushTwice(t, d, 1)
	must(t, d.Close(true))
	dir := d.Dir.Current()
	want, err := pebble.Peek(dir, disk)
	must(t, err)
	names, err := disk.List(dir)
	must(t, err)
	for _, name := range storedir.WithPrefix(names, "marker.") {
		must(t, disk.Remove(disk.PathJoin(dir, name)))
	}
	names, _ = disk.List(dir)
	_, err = restoreMarkers(d.Dir, names)
	must(t, err)
	got, err := pebble.Peek(dir, disk)
	if must(t, err); !got.Exists || got.FormatMajorVersion != want.FormatMajorVersion || got.ManifestFilename != want.ManifestFilename {
		t.Fatalf("Pebble finds %+v, and with its own markers %+v", got, want)
	}
}

func TestAnotherComparerIsRefusedWithoutTheOptionsFile(t *testing.T) {
	disk, comparer := vfs.NewMem(), *pebble.DefaultComparer
	comparer.Name = "another order"
	other, err := pebble.Open("/data", &pebble.Options{FS: disk, Comparer: &comparer, FormatMajorVersion: lsm.Format, DisableWAL: true})
	must(t, err)
	must(t, other.Set([]byte("key"), nil, pebble.NoSync), other.Flush(), other.Close())
	if _, err := openOnly(t, disk); err == nil || !strings.Contains(err.Error(), comparer.Name) {
		t.Fatalf("opening gave %v", err)
	}
}

// tableCategories counts the tables that are created, by the category that Pebble names.
type tableCategories struct {
	vfs.FS
	mu    sync.Mutex
	count map[vfs.DiskWriteCategory]int
}

func (c *tableCategories) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if strings.HasSuffix(name, ".sst") {
		c.count[category]++
	}
	return c.FS.Create(name, category)
}

// A flush that passed for a compaction would be slowed down, and a compaction that did not could fill the disk.
func TestPebbleNamesTheWritesOfCompactionsAndNoOthers(t *testing.T) {
	disk := &tableCategories{FS: vfs.NewMem(), count: map[vfs.DiskWriteCategory]int{}}
	d, err := openOnly(t, disk)
	must(t, err)
	defer d.Close(false)
	compacted := func() int {
		disk.mu.Lock()
		defer disk.mu.Unlock()
		return disk.count[lsm.CompactionWrites]
	}
	if flushTwice(t, d, 1); compacted() != 0 {
		t.Fatal("a flush was taken for a compaction")
	}
	if compactAll(t, d); compacted() == 0 {
		t.Fatal("the compaction was not recognised")
	}
}

func TestIngestingATableStopsTheStore(t *testing.T) {
	disk := vfs.NewMem()
	d, err := openOnly(t, disk)
	must(t, err)
	must(t, d.Close(true))
	env, stopped := d.Environment, make(chan error, 1)
	env.Stop = func(why error) { stopped <- why }
	d, err = Open(env, AppliedState{}, HoldingAll(0, cluster.AllPartitions()))
	must(t, err)
	defer d.Close(false)

	file, err := disk.Create("/outside.sst", vfs.WriteCategoryUnspecified)
	must(t, err)
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: d.pebble.TableFormat()})
	must(t, table.Set([]byte("z"), nil), table.Close(), d.pebble.Ingest(t.Context(), []string{"/outside.sst"}))
	select {
	case why := <-stopped:
		if !errors.Is(why, lsm.ErrIngested) {
			t.Fatal(why)
		}
	default:
		t.Fatal("the store goes on")
	}
}
