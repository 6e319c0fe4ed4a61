package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"holdout/bench/internal/procfs"
	"holdout/internal/lab/load"
)

// kind is a kind of request, and a column.
type kind int

const (
	write kind = iota // of the benchmark's load
	read
	newKey
	newHold
	oldID
	lapsedID
	oldKey
	oldHold
	builtID
	kinds
)

var kindNames = [kinds]string{"write", "read", "new key", "new hold", "old id", "lapsed", "old key", "old hold", "built id"}

// waits has those of each kind since the last row, and since the start, in microseconds.
type waits struct {
	mu          sync.Mutex
	recent, all [kinds]*hdrhistogram.Histogram
}

func newWaits() *waits {
	w := new(waits)
	for k := range kinds {
		w.recent[k], w.all[k] = hdrhistogram.New(1, time.Hour.Microseconds(), 3), hdrhistogram.New(1, time.Hour.Microseconds(), 3)
	}
	return w
}

func (w *waits) record(k kind, wait time.Duration, count int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, h := range []*hdrhistogram.Histogram{w.recent[k], w.all[k]} {
		_ = h.RecordValues(min(wait, time.Hour).Microseconds(), int64(count)) // cannot be out of range
	}
}

func (w *waits) recordAttempt(r *load.Request) {
	switch {
	case r.Outcome > load.NoFunds:
	case r.Kind.Writes():
		w.record(write, r.Done-r.Due, 1)
	case r.Kind == load.Read:
		w.record(read, r.Done-r.Due, 1)
	}
}

func p99(h *hdrhistogram.Histogram) float64 { return float64(h.ValueAtPercentile(99)) / 1000 }

// drain gives the number of writes since the last call, a p99 for each column, and the worst write.
func (w *waits) drain() (writes int64, columns string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	writes = w.recent[write].TotalCount() + w.recent[newKey].TotalCount() + w.recent[newHold].TotalCount()
	worst := float64(w.recent[write].Max()) / 1000
	for _, h := range w.recent {
		columns += fmt.Sprintf(" %8.1f", p99(h))
		h.Reset()
	}
	return writes, columns + fmt.Sprintf(" %12.1f", worst)
}

func (w *waits) summary() (text string) {
	for k := newKey; k < kinds; k++ {
		h := w.all[k]
		text += fmt.Sprintf("%-8s  %9d right answers, p99 %.1f ms, worst %.1f ms\n", kindNames[k], h.TotalCount(), p99(h), float64(h.Max())/1000)
	}
	return text
}

// printRows shows the store as it grows. RSS is the most that it has ever had resident.
func printRows(ctx context.Context, o options, s *site, w *waits, began time.Time) {
	fmt.Print("    s  disk MiB  x budget  RSS MiB  M ids  B RAM/id  B disk/id  read MB/s  writes/s  p99 ms:")
	for _, name := range kindNames {
		fmt.Printf(" %8s", name)
	}
	fmt.Println("  worst write")
	lastRead := int64(0)
	for at := o.every; at <= o.load.Duration; at += o.every {
		select {
		case <-time.After(at - time.Since(began)):
		case <-ctx.Done():
			return
		}
		writes, columns := w.drain()
		status := s.storeStatus(ctx)
		used, _ := procfs.UsageOf(int(s.storePID.Load())) // zero while it is down
		stored, read, ids := procfs.FolderBytes(s.folder(theStore)), int64(used.BytesRead), float64(max(status.IDs.Records, 1))
		fmt.Printf("%5.0f  %8d  %8.1f  %7d  %5.1f  %8.2f  %9.1f  %9.1f  %8.0f         %s\n", at.Seconds(),
			stored>>20, float64(stored)/float64(o.memoryMiB<<20), int64(used.PeakBytes)>>20,
			ids/1e6, float64(status.IDs.MemoryBytes)/ids, float64(status.IDs.DiskBytes)/ids,
			float64(max(read-lastRead, 0))/1e6/o.every.Seconds(), float64(writes)/o.every.Seconds(), columns)
		lastRead = read
	}
}
