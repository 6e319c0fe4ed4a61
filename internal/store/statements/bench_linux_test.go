package statements

import (
	"flag"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
	"holdout/internal/store/dataset"
)

var (
	measuredEntries  = flag.Uint64("entries", 0, "TestMeasureTheIndex: how many are appended")
	measuredAccounts = flag.Uint64("accounts", 20_000_000, "how many accounts the store has")
	measuredStores   = flag.Uint64("stores", 2, "how many stores share the postings")
	measuredRate     = flag.Int("rate", 130_000, "entries a second")
	measuredFlush    = flag.Duration("flush", 30*time.Second, "the time between two seals")
)

type countingFS struct {
	vfs.FS
	written *atomic.Int64
}

func (c countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	return countingFile{file, c.written}, err
}

type countingFile struct {
	vfs.File
	written *atomic.Int64
}

func (c countingFile) Write(b []byte) (int, error) {
	c.written.Add(int64(len(b)))
	return c.File.Write(b)
}

// realTime reads a clock that a bubble does not replace.
func realTime(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now)
	return time.Duration(now.Nano())
}

func measuredAccount(number uint64) uint64 { return rand.NewPCG(number, 1).Uint64() / *measuredStores }

// TestMeasureTheIndex is a benchmark on the real disk, but in virtual time, so that merges have their real pace without the wait.
// A tenth of the entries belong to five accounts. Run it with -v -entries 300000000.
func TestMeasureTheIndex(t *testing.T) {
	if *measuredEntries == 0 {
		t.Skip("it needs -entries")
	}
	synctest.Test(t, func(t *testing.T) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var written atomic.Int64
		dir, now := t.TempDir(), engine.Times{IDRetention: 35 * 24 * time.Hour, IDWindow: 35 * 24 * time.Hour, Uptime: engine.Uptime(35 * 24 * time.Hour)}
		a, err := Index.Open(dataset.Options{Files: countingFS{vfs.Default, &written}, Dir: dir, MemoryBytes: 64 << 20, Failed: func(err error) { t.Error(err) }}, nil)
		r := &rig{T: t, Archive: a}
		r.must(err)
		defer r.Close()

		const appendEvery = time.Second / 4
		records, began, others := make([]dataset.Record, *measuredRate/4), realTime(unix.CLOCK_PROCESS_CPUTIME_ID), time.Duration(0)
		var longestSeal time.Duration
		var hot, cold []time.Duration
		appends := int(*measuredEntries) / len(records)
		for step := 1; step <= appends; step++ {
			start := realTime(unix.CLOCK_THREAD_CPUTIME_ID)
			now.Uptime += engine.Uptime(appendEvery)
			for i := range records {
				now.Postings += 1 + rand.Uint64N(*measuredStores-1)
				e := stored.EntryAt(time.Duration(now.Uptime))
				if e.Number, e.Account = now.Postings, measuredAccount(rand.Uint64N(*measuredAccounts)); rand.IntN(10) == 0 {
					e.Account = measuredAccount(rand.Uint64N(5))
				}
				records[i] = dataset.Record{Key: e.AppendKey(records[i].Key[:0]), Value: e.AppendValue(records[i].Value[:0])}
			}
			if step > appends/2 && rand.IntN(appends/2) < 300 {
				hot = append(hot, r.timeStatement(now, ""))
				if rand.IntN(5) == 0 {
					cold = append(cold, r.timeStatement(now, dir))
				}
			}
			others += realTime(unix.CLOCK_THREAD_CPUTIME_ID) - start
			r.must(r.Append(records, now))
			if time.Sleep(appendEvery); step%int(*measuredFlush/appendEvery) == 0 {
				start := realTime(unix.CLOCK_MONOTONIC)
				manifest := r.seal()
				longestSeal = max(longestSeal, realTime(unix.CLOCK_MONOTONIC)-start)
				r.must(r.Durable(manifest))
			}
		}
		time.Sleep(time.Hour)
		r.must(r.Durable(r.seal()))
		count, all := r.count()
		t.Logf("for each of %d entries: %.1f ns of CPU, %.2f bytes written, %.2f kept in %d runs; the longest seal took %v", count,
			float64(realTime(unix.CLOCK_PROCESS_CPUTIME_ID)-began-others)/float64(count), float64(written.Load())/float64(count), float64(r.DiskBytes())/float64(count), len(all), longestSeal)
		slices.Sort(hot)
		slices.Sort(cold)
		t.Logf("a statement's p50 and p90: %v and %v from the kernel's cache, %v and %v from the disk", hot[len(hot)/2], hot[len(hot)*9/10], cold[len(cold)/2], cold[len(cold)*9/10])
	})
}

// timeStatement first drops a directory's files from the kernel's cache, if it is given one.
func (r *rig) timeStatement(now engine.Times, evict string) time.Duration {
	snapshot, account := r.Snapshot().(Snapshot), measuredAccount(5+rand.Uint64N(*measuredAccounts-5))
	defer snapshot.Close()
	read := func() {
		nothing := func(cluster.Partition, []byte, []byte, uint64) iter.Seq2[[]byte, []byte] {
			return func(func(key, value []byte) bool) {}
		}
		_, err := snapshot.Before(nothing, now, account, math.MaxUint64, 50)
		r.must(err)
	}
	read()
	if names, _ := filepath.Glob(filepath.Join(evict, "statements-*")); evict != "" {
		for _, name := range names {
			if f, err := os.Open(name); err == nil {
				r.must(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
				f.Close()
			}
		}
	}
	start := realTime(unix.CLOCK_MONOTONIC)
	read()
	return realTime(unix.CLOCK_MONOTONIC) - start
}
