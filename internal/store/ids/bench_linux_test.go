package ids

import (
	"encoding/binary"
	"encoding/hex"
	"flag"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"holdout/internal/cluster"
)

var (
	benchRecords = flag.Int("records", 50_000_000, "BenchmarkArchive: how many are stored")
	benchMemory  = flag.Int64("memory", 540, "BenchmarkArchive: the budget in MiB")
)

const (
	benchBatch          = 20_000 // a layer of the store's window at peak
	benchKeyBytes       = 33
	benchValueBytes     = 35
	benchBatchesPerSeal = 100
)

func appendNthKey(b []byte, n int) []byte {
	random := rand.NewPCG(uint64(n), 1)
	var id [16]byte
	return hex.AppendEncode(append(b, 'i'), binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(id[:0], random.Uint64()), random.Uint64()))
}

// BenchmarkArchive runs once, so give it -benchtime=1x, and -v for all its lines.
// Cold is with the archive's files dropped from the kernel's cache.
func BenchmarkArchive(b *testing.B) {
	o := options(b, vfs.Default, *benchMemory<<20)
	o.Dir = b.TempDir()
	m := &measured{B: b, options: o}
	m.open()
	defer func() { m.archive.Close() }()
	m.phase("store", func() int { m.store(); m.rest(); return *benchRecords })
	stats := m.archive.Stats()
	b.Logf("%+v; amplification %.2f", stats, float64(stats.WrittenBytes)/float64(*benchRecords*(benchKeyBytes+benchValueBytes)))
	m.phase("new", func() int { return m.find(1_000_000, *benchRecords) })
	m.phase("replay", func() int { return m.find(200_000, 0) })
	m.phase("walk", m.walk)
	m.cold("cold new", func() int { return m.find(4000, *benchRecords) })
	m.cold("cold replay", func() int { return m.find(4000, 0) })
	m.cold("cold walk", m.walk)
	m.archive.Close()
	m.phase("open", func() int { m.open(); return 1 })
	m.phase("filters", func() int { m.rest(); return *benchRecords })
}

type measured struct {
	*testing.B
	options  Options
	archive  *Archive
	manifest []byte
}

func (m *measured) must(err error) {
	if err != nil {
		m.Fatal(err)
	}
}

func (m *measured) open() {
	var err error
	m.archive, err = Open(m.options, m.manifest)
	m.must(err)
}

func (m *measured) rest() {
	for !m.archive.atRest() {
		time.Sleep(20 * time.Millisecond)
	}
}

func (m *measured) phase(name string, work func() int) {
	used := func() int64 {
		var u syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
		return u.Utime.Nano() + u.Stime.Nano()
	}
	began, before := time.Now(), used()
	n := int64(work())
	m.Logf("%-11s %9d ns of CPU and %9d ns in all, each", name, (used()-before)/n, time.Since(began).Nanoseconds()/n)
}

func (m *measured) cold(name string, work func() int) {
	for _, f := range m.archive.head().files() {
		m.must(unix.Fadvise(int(f.Handle.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
	m.phase(name, work)
}

func (m *measured) store() {
	records, value := make([]Record, benchBatch), binary.BigEndian.AppendUint64(nil, forever)
	value = append(value, make([]byte, benchValueBytes-len(value))...)
	for n := 0; n < *benchRecords; n += benchBatch {
		for i := range records {
			records[i] = Record{Key: appendNthKey(records[i].Key[:0], n+i), Value: value}
		}
		err := m.archive.Append(records, 0)
		if m.must(err); (n/benchBatch+1)%benchBatchesPerSeal != 0 && n+benchBatch < *benchRecords {
			continue
		}
		m.manifest, err = m.archive.Seal()
		m.must(err)
		m.must(m.archive.Durable(m.manifest))
	}
}

// find asks for keys from a number on: the stored ones from zero, or as many that are not.
func (m *measured) find(keys, from int) int {
	s, queries := m.archive.Snapshot(), make([]Query, 100)
	defer s.Close()
	for range keys / len(queries) {
		for i := range queries {
			key := appendNthKey(queries[i].Key[:0], from+rand.IntN(*benchRecords))
			queries[i] = Query{Key: key, Hash: cluster.KnownSecret.Hash(key)}
		}
		if m.must(s.Find(queries, 0)); (queries[0].Value != nil) != (from == 0) {
			m.Fatalf("%x has %x", queries[0].Key, queries[0].Value)
		}
	}
	return keys
}

func (m *measured) walk() (records int) {
	s := m.archive.Snapshot()
	defer s.Close()
	for p := range cluster.Partition(4) {
		m.must(s.Walk(64*p, func(_, _ []byte) bool { records++; return true }))
	}
	return records
}
