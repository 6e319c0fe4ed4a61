package postings

import (
	"flag"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"holdout/internal/cluster"
	"holdout/internal/keyhash"
	"holdout/internal/lab/postinggen"
	"holdout/internal/posting/stored"
	"holdout/internal/store/dataset"
	"holdout/internal/store/statements"
)

var (
	benchPostings = flag.Uint64("postings", 2_000_000, "how many postings BenchmarkHistory writes")
	benchPerSeal  = flag.Int("per-seal", 10_000, "how many postings it writes between two seals")
	benchPerEntry = flag.Int("per-entry", 500, "how many commands each of its log entries has")
)

// benchStore is both datasets of one store, on the real disk.
type benchStore struct {
	*testing.B
	dir           string
	history       *postinggen.History
	blocks, index dataset.Archive
	manifests     [2][]byte
}

func (s *benchStore) must(err error) {
	if err != nil {
		s.Fatal(err)
	}
}

func (s *benchStore) open() {
	var err error
	o := dataset.Options{Files: vfs.Default, Dir: s.dir, Failed: func(err error) { s.Error(err) }}
	s.blocks, err = Blocks.Open(o, s.manifests[0])
	s.must(err)
	s.index, err = statements.Index.Open(o, s.manifests[1])
	s.must(err)
}

func (s *benchStore) close() {
	s.blocks.Close()
	s.index.Close()
}

func (s *benchStore) commit(records [2][]dataset.Record) {
	for i, a := range []dataset.Archive{s.blocks, s.index} {
		s.must(a.Append(records[i], s.history.Times))
		var err error
		s.manifests[i], err = a.Seal()
		s.must(err)
		s.must(a.Durable(s.manifests[i]))
	}
}

func cpuTime() time.Duration { return cpuTimeOf(unix.RUSAGE_SELF) }

func cpuTimeOf(who int) time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// fill spreads the postings over the whole retention. It gives the CPU time of the process, less the time that it took to make them up.
func (s *benchStore) fill() time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // nearly all the garbage is the generator's
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 30))
	began, making := cpuTime(), time.Duration(0)
	for h := s.history; h.Times.Postings < *benchPostings; {
		var records [2][]dataset.Record
		start := cpuTimeOf(unix.RUSAGE_THREAD)
		for range *benchPerSeal / *benchPerEntry {
			h.Pass(h.Times.IDRetention / time.Duration(*benchPostings+100_000) * time.Duration(*benchPerEntry))
			for _, e := range h.Effects(*benchPerEntry, 1) {
				i := slices.Index([]byte{stored.BlockNamespace, stored.EntryNamespace}, e.Key[0])
				records[i] = append(records[i], dataset.Record{Key: e.Key, Value: e.Value})
			}
		}
		making += cpuTimeOf(unix.RUSAGE_THREAD) - start
		s.commit(records)
	}
	for before := time.Duration(0); cpuTime()-before > 20*time.Millisecond; time.Sleep(200 * time.Millisecond) { // until the merges have ended
		before = cpuTime()
	}
	s.commit([2][]dataset.Record{})
	return cpuTime() - began - making
}

func (s *benchStore) evict() {
	names, _ := filepath.Glob(filepath.Join(s.dir, "*"))
	for _, name := range names {
		f, err := os.Open(name)
		s.must(err)
		s.must(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		f.Close()
	}
}

func nothingBuffered(cluster.Partition, []byte, []byte, uint64) iter.Seq2[[]byte, []byte] {
	return func(func(key, value []byte) bool) {}
}

// statement times a page of 50 before a number.
func (s *benchStore) statement(account int, before uint64) time.Duration {
	start, at := time.Now(), s.history.Times
	index, blocks := s.index.Snapshot().(statements.Snapshot), s.blocks.Snapshot().(Snapshot)
	defer index.Close()
	defer blocks.Close()
	numbers, err := index.Before(nothingBuffered, at, s.history.Secret.Hash(postinggen.AccountKey(postinggen.Account(account))), before, 50)
	s.must(err)
	slices.Reverse(numbers)
	spans, err := blocks.Reader(nothingBuffered, at).Pick(numbers)
	took := time.Since(start)
	s.must(err)
	found, err := postinggen.Decode(spans, false)
	if s.must(err); len(found) != len(numbers) || len(found) < 20 || !found[0].Concerns(postinggen.Account(account)) {
		s.Fatalf("the statement of account %d has %d postings for %d numbers", account, len(found), len(numbers))
	}
	return took
}

func (s *benchStore) reportPages(name string, cold bool, page func() (account int, before uint64)) {
	took := make([]time.Duration, 300)
	for i := range took {
		account, before := page()
		if cold {
			s.evict()
		} else {
			s.statement(account, before)
		}
		took[i] = s.statement(account, before)
	}
	slices.Sort(took)
	s.ReportMetric(took[len(took)/2].Seconds()*1000, name+"-p50-ms")
	s.ReportMetric(took[len(took)*99/100].Seconds()*1000, name+"-p99-ms")
}

func (s *benchStore) readAll() (perSecond float64) {
	s.evict()
	start, at := time.Now(), s.history.Times
	blocks := s.blocks.Snapshot().(Snapshot)
	defer blocks.Close()
	for next := uint64(1); next <= at.Postings; {
		page, err := blocks.Reader(nothingBuffered, at).Range(next, false, math.MaxInt)
		s.must(err)
		next = page.Spans[len(page.Spans)-1].Last + 1
	}
	return float64(at.Postings) / time.Since(start).Seconds()
}

// BenchmarkHistory gives each account as many postings as it has at the target size, and one account a sixth of all entries.
// Run it with -benchtime=1x. A cold page is read after the kernel has been told to forget every file.
func BenchmarkHistory(b *testing.B) {
	s := &benchStore{B: b, dir: b.TempDir(), history: postinggen.New(1, keyhash.Secret{}, 1, 35*24*time.Hour)}
	s.history.Forget, s.history.Accounts = true, int(*benchPostings/38)
	s.open()
	cpu, count := s.fill(), float64(s.history.Times.Postings)
	b.ReportMetric(float64(cpu)/count, "cpu-ns/posting")
	b.ReportMetric(float64(s.blocks.DiskBytes())/count, "block-B/posting")
	b.ReportMetric(float64(s.index.DiskBytes())/count, "index-B/posting")
	b.ReportMetric(float64(len(s.manifests[0])), "manifest-B")
	s.close()
	s.evict()
	start := time.Now()
	s.open()
	defer s.close()
	b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
	b.ReportMetric(s.statement(1, math.MaxUint64).Seconds()*1000, "first-page-ms")
	ordinary := func() (int, uint64) { return 1 + rand.IntN(s.history.Accounts-1), math.MaxUint64 }
	busy := func() (int, uint64) { return 0, 1000 + rand.Uint64N(s.history.Times.Postings) }
	s.reportPages("cold", true, ordinary)
	s.reportPages("hot", false, ordinary)
	s.reportPages("busy-cold", true, busy)
	s.reportPages("busy-hot", false, busy)
	b.ReportMetric(s.readAll(), "feed-postings/s")
}
