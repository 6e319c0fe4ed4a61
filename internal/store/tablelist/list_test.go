package tablelist_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/storage/datadir"
	"holdout/internal/store/tablelist"
)

// Pebble skips its sync of the directory if no table was created since the last one. So a compaction
// that was begun before a flush, and ends after it, goes straight on to the MANIFEST.
func TestATableThatWasBegunBeforeAnothersSyncIsListedBeforeTheManifestNamesIt(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disk := vfs.NewCrashableMem()
	must(disk.MkdirAll("db", 0o700))
	must(datadir.SyncDirOn(disk, ""))
	list, err := tablelist.Load(disk, "db", nil)
	must(err)
	manifest, err := list.Create("db/MANIFEST-000001", vfs.WriteCategoryUnspecified)
	must(err)
	tables, err := objstorageprovider.Open(objstorageprovider.DefaultSettings(list, "db"))
	must(err)
	defer tables.Close()

	const table = 2 // base.FileTypeTable, which Pebble does not export
	compacted, _, err := tables.Create(t.Context(), table, 2, objstorage.CreateOptions{})
	must(err)
	flushed, _, err := tables.Create(t.Context(), table, 3, objstorage.CreateOptions{})
	must(err)
	for _, written := range []objstorage.Writable{flushed, compacted} {
		must(written.Write([]byte("blocks")))
		must(written.Finish())
		must(tables.Sync())
	}
	_, err = manifest.Write([]byte("an edit that names both"))
	must(err)

	left, err := tablelist.Load(disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(1, 1))}), "db", nil)
	must(err)
	for _, name := range []string{"000002.sst", "000003.sst"} {
		if !left.Has(name) {
			t.Errorf("after a power cut, the list lacks %s", name)
		}
	}
}
