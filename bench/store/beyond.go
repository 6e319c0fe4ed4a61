//go:build linux

package main

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"holdout/bench/internal/procfs"
	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

const (
	// beyondStoreMiB is the least budget that a store promises to keep.
	beyondStoreMiB = 256
	beyondBytes    = 10 * beyondStoreMiB << 20
	// accountBytes is what an account counts for, with its opening balance. The count of accounts must not
	// depend on how a build stores them. The table shows what they take on the disk.
	accountBytes                    = 100
	beyondWriteRate, beyondReadRate = 2500, 5000
	evictEvery                      = 250 * time.Millisecond
)

func (b *bench) keysBeyondMemory(ctx context.Context) error {
	return b.beyondMemory(ctx, "keys", func(o *load.Options) {
		o.Accounts, o.StockedKeys, o.Keys = 1000, int(b.scale*beyondBytes/load.ValueBytes), 1
	})
}

func (b *bench) accountsBeyondMemory(ctx context.Context) error {
	return b.beyondMemory(ctx, "accounts", func(o *load.Options) { o.Accounts, o.Keys = int(b.scale*beyondBytes/accountBytes), 0 })
}

// beyondMemory gives each build a site with ten times more data than memory, and a load for a quarter of the duration.
func (b *bench) beyondMemory(ctx context.Context, name string, fill func(*load.Options)) error {
	return sideBySide(func(of build, meet func()) error {
		s := site{of.String(), of}
		return b.withTestbed(ctx, []site{s}, beyondStoreMiB, func(c *testbed) error {
			o := b.peakLoad(c)
			o.Duration, o.WriteRate, o.ReadRate = b.duration/4, b.scale*beyondWriteRate, b.scale*beyondReadRate
			fill(&o)
			var used sample
			report, err := c.underLoad(ctx, o, meet, func(ctx context.Context, began time.Time) error {
				before, err := c.sample(ctx, s)
				stopProfile := c.profile(s.store(), name, b.duration/36)
				for end := began.Add(o.Warmup + o.Duration); err == nil && time.Now().Before(end); {
					err = evict(c.folderOf(s.store()))
					if !clock.Sleep(ctx, min(evictEvery, time.Until(end))) {
						err = ctx.Err()
					}
				}
				after, errAfter := c.sample(ctx, s)
				used = after.since(before)
				return errors.Join(err, errAfter, stopProfile())
			})
			if err != nil {
				return err
			}
			requests := float64(report.Writes.Count + report.Reads.Count)
			b.table.set(name+", CPU us a request", of, 1e6*used.CPUSeconds/requests)
			b.table.set(name+", kB read for one", of, used.BytesRead/requests/1e3)
			b.table.set(name+", read p50 ms", of, report.Reads.P50)
			b.table.set(name+", read p99 ms", of, report.Reads.P99)
			b.table.set(name+", write p99 ms", of, report.Writes.P99)
			b.table.set(name+", disk/peak RAM", of, float64(procfs.FolderBytes(c.folderOf(s.store())))/used.PeakBytes)
			return carried(report)
		})
	})
}

// evict takes a folder's files out of the kernel's cache, which would otherwise make up for the store's small memory.
// Unlike a cgroup, it needs no privilege. Pages that are mapped stay, and count in the store's resident memory.
func evict(folder string) error {
	return filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var file *os.File
			if file, err = os.Open(path); err == nil {
				err = errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // a merge took it
			return nil
		}
		return err
	})
}
