package lsm

import (
	"encoding/binary"
	"errors"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/store/storeconf"
)

func TestALargeFilterIsReadOnceHoweverManyCoresThereAre(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, cores := range []int{1, 8, 32} {
		runtime.GOMAXPROCS(cores)
		// The smallest budget has room for the filter only if the cache has grown beyond the size that it was made with.
		for _, budget := range []int64{16 << 20, storeconf.DivideMemory(256 << 20).Cache, storeconf.DivideMemory(1 << 30).Cache} {
			if misses := countMisses(t, budget); misses > reads/10 {
				t.Errorf("with %d cores, %d reads of one table missed a cache of %d MiB %d times", cores, reads, budget>>20, misses)
			}
		}
	}
}

const reads = 200

// countMisses reads a table that is small but for its filter.
func countMisses(t *testing.T, budget int64) int64 {
	const keys, filterBytes = 2000, 2 << 20
	blocks := NewBlockCache(budget)
	defer blocks.Unref()
	options := &pebble.Options{FS: vfs.NewMem(), Cache: blocks.Cache, MemTableSize: 1 << 20, DisableAutomaticCompactions: true}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(8 * filterBytes / keys)
	db, err := pebble.Open("", options)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	key := func(i uint32) []byte { return binary.BigEndian.AppendUint32(nil, i) }
	for i := range uint32(keys) {
		err = errors.Join(err, db.Set(key(i), nil, pebble.NoSync))
	}
	if err := errors.Join(err, db.Flush()); err != nil {
		t.Fatal(err)
	}

	for i := range uint32(reads) {
		it, err := db.NewIter(nil)
		if err != nil {
			t.Fatal(err)
		}
		if found := it.SeekPrefixGE(key(i)); it.Close() != nil || !found {
			t.Fatalf("key %d cannot be read", i)
		}
	}
	return blocks.Metrics().Misses
}
