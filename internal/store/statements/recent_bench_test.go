package statements

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
	"holdout/internal/store/dataset"
)

// BenchmarkWalkRecent is a source's work for a peer that has missed the last 100,000 entries of one run. A third of the run is one merchant's.
func BenchmarkWalkRecent(b *testing.B) {
	const missed, accounts = 100_000, 1 << 20
	for _, entries := range []uint64{2_000_000, 20_000_000} {
		b.Run(fmt.Sprint(entries), func(b *testing.B) {
			must := func(err error) {
				if err != nil {
					b.Fatal(err)
				}
			}
			archive, err := Index.Open(dataset.Options{Files: vfs.Default, Dir: b.TempDir(), MemoryBytes: 1 << 40, Failed: must}, nil)
			must(err)
			defer archive.Close()
			var records []dataset.Record
			for number := uint64(1); number <= entries; number++ {
				e := stored.Entry{Account: rand.Uint64N(accounts) * 0x9e37_79b9_7f4a_7c15, Number: number, Hours: 1000}
				if number%3 == 0 {
					e.Account = 7
				}
				if records = append(records, dataset.Record{Key: e.AppendKey(nil), Value: e.AppendValue(nil)}); len(records) == missed {
					must(archive.Append(records, engine.Times{Postings: number}))
					records = records[:0]
				}
			}
			_, err = archive.Seal()
			must(err)
			snapshot, after := archive.Snapshot(), engine.Times{Postings: entries - missed}
			defer snapshot.Close()
			for b.Loop() {
				found := 0
				for p := range cluster.AllPartitions().All() {
					must(snapshot.WalkRecent(p, after, 0, snapshot.End(), func(_ uint64, key, value []byte) bool {
						if Index.MayFollow(key, value, after) {
							found++
						}
						return true
					}))
				}
				if found != missed {
					b.Fatalf("it found %d entries", found)
				}
			}
		})
	}
}
