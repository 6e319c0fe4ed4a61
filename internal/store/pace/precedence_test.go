package pace

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAnUrgentFileGetsMostOfASlowDiskAndOthersStillMoveOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieceTime, length = 80 * time.Millisecond, 20 * time.Second
		disk := make(chan struct{}, 1)
		files := Files(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncTo {
				disk <- struct{}{}
				time.Sleep(pieceTime)
				<-disk
			}
			return nil
		})), "")
		var pieces [3]atomic.Int64
		var writers sync.WaitGroup
		for i, category := range []vfs.DiskWriteCategory{Urgent, "flush", "merge"} {
			writers.Go(func() {
				piece := make([]byte, pieceBytes) // under the race detector, a file in memory scribbles on it
				for began := time.Now(); time.Since(began) < length; pieces[i].Add(1) {
					file, _ := files.Create(string(category), category)
					if _, err := file.Write(piece); err != nil {
						t.Error(err)
					}
					file.Close()
					time.Sleep(2 * time.Millisecond) // in which the next piece is made
				}
			})
		}
		writers.Wait()
		if all := int64(length / pieceTime); pieces[0].Load() < all*3/4 || min(pieces[1].Load(), pieces[2].Load()) < 10 {
			t.Errorf("of %d pieces, the urgent file got %d, and the others %d and %d", all, pieces[0].Load(), pieces[1].Load(), pieces[2].Load())
		}
	})
}
