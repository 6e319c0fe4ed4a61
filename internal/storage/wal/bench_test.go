package wal

import (
	"fmt"
	"holdout/internal/logpos"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func reportWaits(b *testing.B, waits []time.Duration) {
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
}

// BenchmarkSync compares the ways to give a file its blocks. Use -benchtime=Nx.
func BenchmarkSync(b *testing.B) {
	for _, size := range []int{4 << 10, 64 << 10} {
		for _, way := range []string{"growing", "fallocated", "prewritten"} {
			b.Run(fmt.Sprintf("%s/%dKiB", way, size>>10), func(b *testing.B) {
				f := &files{fs: vfs.Default, dir: b.TempDir()}
				file, err := f.openToWrite("file")
				if err != nil {
					b.Fatal(err)
				}
				defer file.Close()
				switch way {
				case "fallocated":
					err = file.Preallocate(0, int64(b.N*size))
					os.Truncate(filepath.Join(f.dir, "file"), int64(b.N*size))
				case "prewritten":
					err = f.overwrite("file", make([]byte, b.N*size), 0)
				}
				if err != nil {
					b.Fatal(err)
				}
				t, record := &tail{file: tailFile{File: file, files: f}}, make([]byte, size)
				waits := make([]time.Duration, b.N)
				b.ResetTimer()
				for n := range waits {
					began := time.Now()
					if err := t.write(record); err != nil {
						b.Fatal(err)
					}
					waits[n] = time.Since(began)
				}
				reportWaits(b, waits)
			})
		}
	}
}

// BenchmarkAppendThenOpen writes 64 KiB a sync, and opens the result from a cold cache. -benchtime=16384x gives a log of 1 GiB.
func BenchmarkAppendThenOpen(b *testing.B) {
	const size = 64 << 10
	dir := b.TempDir()
	l, err := Open(dir, Options{})
	if err != nil {
		b.Fatal(err)
	}
	b.SetBytes(size)
	var waits []time.Duration
	for i := logpos.Index(1); b.Loop(); i++ {
		write := single(i, size)
		write.State.Applied = i - 1
		began := time.Now()
		mustAppend(b, l, write)
		waits = append(waits, time.Since(began))
	}
	reportWaits(b, waits)
	l.Close()
	for unit, checkBytes := range map[string]int64{"open-s": 0, "open-reading-all-s": math.MaxInt64} {
		for _, s := range l.segments {
			if err := l.files.syncBeforeReading(s.number); err != nil { // which drops it from the kernel's cache
				b.Fatal(err)
			}
		}
		began := time.Now()
		if l, err = Open(dir, Options{CheckBytes: checkBytes}); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(time.Since(began).Seconds(), unit)
		l.Close()
	}
}
