package db

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/storage/datadir"
)

// A merge of accounts is flushed without moving the applied state, and the files that it has replaced are then deleted.
// So the position in the receipt does not show that the MANIFEST has lost that flush.
func TestAManifestThatLosesTheFlushOfAMergeCostsNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, h := vfs.NewMem(), storetest.NewHistory()
		d := openInUse(t, disk)
		defer d.Close(false)
		dir, accounts := d.Dir.Current(), accountsIn(0, 100)
		for round := range 8 {
			var effects []engine.Effect
			for _, key := range accounts {
				effects = append(effects, engine.Effect{Key: key, Value: slices.Repeat([]byte{byte(round)}, 3000)})
			}
			h.Add(effects...)
			follow(t, d, h)
			time.Sleep(time.Minute)
			synctest.Wait()

			names, err := disk.List(dir)
			must(t, err)
			manifest := disk.PathJoin(dir, manifestInUse(names))
			whole, err := datadir.ReadFileOn(disk, manifest)
			must(t, err)
			for lost := 1; lost <= 101; lost += 100 {
				damaged := vfs.NewMem()
				_, err := vfs.Clone(disk, damaged, "/", "/")
				must(t, err)
				must(t, datadir.WriteFileOn(damaged, manifest, whole[:len(whole)-lost]))
				opened, refusal := openOnly(t, damaged)
				if refusal == nil {
					if opened.Applied().Index != h.Last() {
						t.Errorf("it opens at index %d, and not at %d", opened.Applied().Index, h.Last())
					}
					must(t, opened.Close(false))
					continue
				}
				for _, name := range names {
					if _, err := damaged.Stat(damaged.PathJoin(dir, name)); HoldsData(name) && err != nil || !errors.Is(refusal, ErrDamaged) {
						t.Fatalf("after write %d, with %d bytes less of its MANIFEST, it has deleted %s, and refuses: %v", round, lost, name, refusal)
					}
				}
			}
		}
	})
}
