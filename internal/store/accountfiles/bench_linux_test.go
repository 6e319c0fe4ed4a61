package accountfiles

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/store/dataset"
)

var (
	benchAccounts   = flag.Int("accounts", 20_000_000, "how many accounts the benchmarks' store has")
	benchPartitions = flag.Int("partitions", 128, "in how many partitions")
	benchWrites     = flag.Int("writes", 75_000*30, "how many payments a write-back has")
	benchUUIDs      = flag.Bool("uuids", false, "name accounts by UUIDs, and not by numbers")
)

// A share is one store's accounts. Each payment changes two, and a fifth of the payments go to ten merchants.
type share struct {
	*testing.B
	*Files
	random   *rand.Rand
	names    [][][]byte // by partition, sorted
	versions []uint32
	changed  []bool

	written             int64 // bytes
	writeTime, mergeCPU time.Duration
}

type countingFS struct {
	vfs.FS
	written *int64
}

type countingFile struct {
	vfs.File
	written *int64
}

func (c countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	return countingFile{file, c.written}, err
}

func (c countingFile) Write(b []byte) (int, error) {
	*c.written += int64(len(b))
	return c.File.Write(b)
}

func cpu() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func newShare(b *testing.B, pol policy, memory int64) *share {
	s := &share{B: b, random: rand.New(rand.NewPCG(1, 2)), names: make([][][]byte, *benchPartitions), versions: make([]uint32, *benchAccounts), changed: make([]bool, *benchAccounts)}
	for i := range *benchAccounts { // the other store has the other half of the names
		name := fmt.Appendf(nil, "customer:%d", 2*i+s.random.IntN(2))
		if x, y := s.random.Uint64(), s.random.Uint64(); *benchUUIDs {
			name = fmt.Appendf(nil, "%08x-%04x-%04x-%04x-%012x", x>>32, uint16(x>>16), uint16(x), y>>48, y<<16>>16)
		}
		p := s.random.IntN(len(s.names))
		s.names[p], s.changed[i] = append(s.names[p], name), true
	}
	for p, names := range s.names {
		slices.SortFunc(names, bytes.Compare)
		packed := bytes.Join(names, nil) // as the write-back lists have them near each other
		for i := range names {
			s.names[p][i], packed = packed[:len(names[i])], packed[len(names[i]):]
		}
	}
	var err error
	s.Files, err = Kind{Accounts.Kind, pol}.Open(dataset.Options{Files: countingFS{vfs.Default, &s.written}, Dir: b.TempDir(), MemoryBytes: memory}, nil)
	s.must(err)
	b.Cleanup(s.Close)
	s.MarkConverted(cluster.AllPartitions())
	s.writeBack()
	return s
}

func (s *share) must(err error) {
	if err != nil {
		s.Fatal(err)
	}
}

// appendValue makes a record like the engine's: a flag, two balances, and a field with a version and an asset.
func appendValue(b []byte, account int, version uint32) []byte {
	b = codec.AppendInt(append(b, 0), int64(uint32(account+int(version))*2654435761>>8))
	return append(binary.AppendUvarint(append(b, 0, 0x80, 6, 1), uint64(version)), 0, 'U', 'S', 'D')
}

func (s *share) pay(payments int) {
	for i := range 2 * payments {
		account := s.random.IntN(len(s.changed))
		if i%10 == 0 {
			account = account % 10 * (len(s.changed) / 10)
		}
		s.changed[account] = true
		s.versions[account]++
	}
}

func (s *share) writeBack() {
	began, b, account := cpu(), s.NewBatch(Epoch{}), 0
	var value []byte
	for p, names := range s.names {
		for _, name := range names {
			if s.changed[account] {
				value = appendValue(value[:0], account, s.versions[account])
				b.Put(cluster.Partition(p), name, value)
			}
			account++
		}
	}
	s.must(b.Commit())
	manifest, err := s.Seal()
	s.must(err)
	s.must(s.Durable(manifest))
	s.written += int64(len(manifest))
	clear(s.changed)
	written := cpu()
	for again := true; again; s.must(err) {
		again, err = s.Merge(freely)
	}
	s.writeTime, s.mergeCPU = s.writeTime+written-began, s.mergeCPU+cpu()-written
}

// run measures the steady state, which begins once every image has been renewed.
func (s *share) run() {
	const writeBacks = 48
	for i := range 2 * writeBacks {
		if i == writeBacks {
			s.written, s.writeTime, s.mergeCPU = 0, 0, 0
		}
		s.pay(*benchWrites)
		s.writeBack()
	}
	payments, runs := float64(writeBacks**benchWrites), 0
	for _, stack := range s.folder.Current().stacks {
		runs += len(stack)
	}
	s.ReportMetric(0, "ns/op")
	s.ReportMetric(float64(s.written)/payments, "B/write")
	s.ReportMetric(float64(s.writeTime)/payments, "writeback-ns/write")
	s.ReportMetric(float64(s.mergeCPU)/payments, "merge-ns/write")
	s.ReportMetric(float64(runs)/float64(len(s.names)), "runs")
	s.ReportMetric(float64(s.DiskBytes())/float64(len(s.changed)), "disk-B/account")
}

func (s *share) read() {
	const reads = 300_000
	snapshot, began := s.Snapshot(), cpu()
	defer snapshot.Close()
	for range reads {
		p := s.random.IntN(len(s.names))
		if _, found, err := snapshot.Get(cluster.Partition(p), s.names[p][s.random.IntN(len(s.names[p]))]); !found {
			s.Fatal("an account is missing: ", err)
		}
	}
	s.ReportMetric(float64(cpu()-began)/reads, "ns/read")
	began = cpu()
	for p, names := range s.names {
		c := snapshot.Seek(cluster.Partition(p), nil)
		for _, name := range names {
			if !c.Valid() || !bytes.Equal(c.Key(), name) {
				s.Fatal("a walk lacks an account: ", c.Err())
			}
			c.Next()
		}
	}
	s.ReportMetric(float64(cpu()-began)/float64(len(s.changed)), "walk-ns/account")
}

// BenchmarkAStoresShare runs the policy in use and its neighbours. Give it -benchtime=1x.
func BenchmarkAStoresShare(b *testing.B) {
	for _, variant := range []struct {
		name string
		edit func(pol *policy, memory *int64)
	}{
		{"chosen", func(*policy, *int64) {}},
		{"changes=0.25", func(pol *policy, _ *int64) { pol.changesPerImage = 0.25 }},
		{"changes=1", func(pol *policy, _ *int64) { pol.changesPerImage = 1 }},
		{"changes=4", func(pol *policy, _ *int64) { pol.changesPerImage = 4 }},
		{"runs=8", func(pol *policy, _ *int64) { pol.maxRuns = 8 }},
		{"tiers-alone", func(pol *policy, _ *int64) { pol.changesPerImage, pol.maxRuns = 1000, 16 }},
		{"block=256", func(pol *policy, _ *int64) { pol.blockBytes = 256 }},
		{"block=4096", func(pol *policy, _ *int64) { pol.blockBytes = 4096 }},
		{"no-filters", func(_ *policy, memory *int64) { *memory = 0 }},
	} {
		b.Run(variant.name, func(b *testing.B) {
			pol, memory := Accounts.policy, int64(128<<20)
			variant.edit(&pol, &memory)
			s := newShare(b, pol, memory)
			s.run()
			s.read()
		})
	}
}

// BenchmarkCompressingBlocks says what compression would save of a run of changes, and at what price.
func BenchmarkCompressingBlocks(b *testing.B) {
	s := newShare(b, Accounts.policy, 0)
	s.pay(*benchWrites)
	s.writeBack()
	changes := s.folder.Current().stacks[0][0]
	data, err := changes.read(0, changes.dataBytes, new([]byte))
	s.must(err)
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	s.must(err)
	for name, compress := range map[string]func(dst, src []byte) []byte{"s2": s2.Encode, "zstd": func(dst, src []byte) []byte { return encoder.EncodeAll(src, dst[:0]) }} {
		b.Run(name, func(b *testing.B) {
			out, entries, size := make([]byte, 1<<16), float64(changes.filterBytes/filterWordBytes*keysPerWord), 0
			for b.Loop() {
				size = 0
				for block := range slices.Chunk(data, Accounts.blockBytes) {
					size += len(compress(out, block))
				}
			}
			b.ReportMetric(float64(len(data))/entries, "plain-B/entry")
			b.ReportMetric(float64(size)/entries, "B/entry")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/entries, "ns/entry")
		})
	}
}
