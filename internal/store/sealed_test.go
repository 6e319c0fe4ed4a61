package store

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/simtest"
	"holdout/internal/wire"
)

func TestADigestThatSkipsSealedFilesIsThatOfAWholeReading(t *testing.T) {
	simtest.Run(t, testADigestThatSkipsSealedFilesIsThatOfAWholeReading)
}

// Twenty hours pass, of which ten are kept. On the way, the store gives up half of its partitions and gets them back, which moves its ids.
func testADigestThatSkipsSealedFilesIsThatOfAWholeReading(t *testing.T) {
	a := newAbsence(t)
	a.tuning.ChecksumScanRest = 1000 * time.Hour
	a.postings.Times.IDRetention, a.postings.Times.IDWindow = 10*time.Hour, 10*time.Hour
	var reads atomic.Int64
	counting := errorfs.Wrap(simdisk.New(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".records") {
			reads.Add(1)
		}
		return nil
	}))
	whole, s := a.start("one/store-0"), a.startOn("two/store-0", t.TempDir(), counting)
	sum := func(of *running, skipsSealed bool) (sums []wire.Sums, blocksRead int64) {
		of.await(a.Last())
		before := reads.Load()
		answer, err := of.digest(t.Context(), &wire.Digest{At: a.Last(), Partitions: s.owned(), SkipsSealed: skipsSealed})
		if err != nil {
			t.Fatal(err)
		}
		return answer.Sums, reads.Load() - before
	}
	neighbour := a.start("two/store-1")
	for step := range 60 {
		a.postings.Pass(20*time.Minute - 4*time.Second + time.Duration(step%2)*time.Second) // so some entries lie on either side of a full hour
		a.trade(4, 5)
		time.Sleep(time.Duration(step%4) * 60 * time.Millisecond) // and more or fewer of them are still in memory
		if border := map[int]int{10: 64, 20: 128}[step]; border != 0 {
			a.place(s.self, partitionRange(0, border), s, neighbour, whole)
			a.place(neighbour.self, partitionRange(border, 256), s, neighbour, whole)
			neighbour.awaitPlaced()
			s.awaitPlaced()
		}
		want, _ := sum(whole, false)
		if got, _ := sum(s, true); !slices.Equal(got, want) {
			t.Fatalf("the digests differ in step %d", step)
		}
	}
	_, few := sum(s, true)
	if _, all := sum(s, false); few == 0 || few > all/3 {
		t.Fatalf("it read %d blocks of ids, and a whole reading %d", few, all)
	}
}
