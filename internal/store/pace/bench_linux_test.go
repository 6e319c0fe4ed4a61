package pace

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	benchStores    = 10
	benchFileBytes = 48 << 20
)

// BenchmarkASyncedLog times a log's syncs on the real disk, while ten stores write a file each and then delete it. Run it with -benchtime=1x.
func BenchmarkASyncedLog(b *testing.B) {
	b.Run("idle", func(b *testing.B) {
		besideLog(b, "", b.TempDir(), func(int) error { time.Sleep(3 * time.Second); return nil })
	})
	for _, way := range []struct {
		name          string
		pieces, paced bool
	}{{"at once", false, false}, {"in pieces", true, false}, {"paced", true, true}} {
		b.Run(way.name, func(b *testing.B) {
			dir := b.TempDir()
			disks := slices.Repeat([]vfs.FS{vfs.Default}, benchStores)
			for i := 0; way.pieces && i < benchStores; i++ {
				disks[i] = Files(vfs.Default, dir)
			}
			path := func(store int) string { return filepath.Join(dir, fmt.Sprint(store)) }
			besideLog(b, "write-", dir, func(store int) error {
				file, err := disks[store].Create(path(store), vfs.WriteCategoryUnspecified)
				if err != nil {
					return err
				}
				pacer, data := NewPacer(b.Context(), func() float64 { return 0 }), slices.Repeat([]byte{1}, 256<<10)
				for n := 0; n < benchFileBytes && err == nil; n += len(data) {
					if _, err = file.Write(data); err == nil && way.paced {
						_, err = pacer.Step(len(data))
					}
				}
				return errors.Join(err, file.SyncData(), file.Close())
			})
			besideLog(b, "delete-", dir, func(store int) error {
				defer time.Sleep(6 * time.Second) // the disk discards later
				return disks[store].Remove(path(store))
			})
		})
	}
}

// besideLog appends 16 KiB every 2 ms. An append's wait counts from when it was due, as a payment's does.
func besideLog(b *testing.B, prefix, dir string, work func(store int) error) {
	log, err := os.CreateTemp(dir, "log")
	if err != nil {
		b.Fatal(err)
	}
	defer log.Close()
	var stores sync.WaitGroup
	for store := range benchStores {
		stores.Go(func() {
			if err := work(store); err != nil {
				b.Error(err)
			}
		})
	}
	ended := make(chan struct{})
	go func() { stores.Wait(); close(ended) }()
	const every = 2 * time.Millisecond
	var waits []time.Duration
	for due, entry := time.Now(), make([]byte, 16<<10); ; {
		select {
		case <-ended:
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, prefix+"p99-ms")
			b.ReportMetric(waits[len(waits)-1].Seconds()*1000, prefix+"max-ms")
			b.ReportMetric((time.Duration(len(waits)) * every).Seconds(), prefix+"s")
			return
		case <-time.After(time.Until(due)):
		}
		began := time.Now()
		if _, err := log.Write(entry); errors.Join(err, log.Sync()) != nil {
			b.Error("the log cannot be written")
		}
		for ; !due.After(began); due = due.Add(every) {
			waits = append(waits, time.Since(due))
		}
	}
}
