package db

import (
	"context"
	"flag"
	"holdout/internal/logpos"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

var (
	peakAccounts = flag.Int("accounts", 20_000_000, "BenchmarkPeak: the store's accounts")
	peakMemory   = flag.Int64("memory", 3072, "all benchmarks: store_memory in MiB")
	peakSeconds  = flag.Int("seconds", 60, "BenchmarkPeak: how long the paced writes last")
)

const (
	peakWritesPerEntry = 130 // and an entry each millisecond
	peakKeysPerFetch   = 200
)

// BenchmarkPeak is one store's share of the accounts at peak, without ids. It
// goes through its phases once, so run it with -benchtime=1x. Each gives the CPU
// time of the whole process for one key.
func BenchmarkPeak(b *testing.B) {
	env := storeconf.Environment{
		Secret: cluster.KnownSecret,
		Dir:    storedir.Dir{Files: vfs.Default, Root: b.TempDir()}, Budget: storeconf.DivideMemory(*peakMemory << 20),
		Tuning: storeconf.DefaultTuning, Clock: clock.System(),
		Log: slog.New(slog.DiscardHandler), Stop: func(err error) { b.Error(err) },
	}
	storeconf.LimitHeap(*peakMemory << 20)
	d, err := Open(env, AppliedState{}, HoldingAll(0, cluster.AllPartitions()))
	if err != nil {
		b.Fatal(err)
	}
	defer d.Close(false)
	p := &peak{B: b, replica: d}

	p.phase("open", *peakAccounts, func() {
		for next := 0; next < *peakAccounts; {
			p.write(1000, func() int { next++; return next - 1 })
		}
		drain(d)
	})
	p.phase("paced", *peakSeconds*1000*peakWritesPerEntry, func() {
		began := time.Now()
		for i := range *peakSeconds * 1000 {
			time.Sleep(time.Until(began.Add(time.Duration(i/5*5) * time.Millisecond)))
			p.write(peakWritesPerEntry, p.payerOrPayee)
		}
	})
	p.phase("read", 5000*peakKeysPerFetch, func() {
		for range 5000 {
			p.read()
		}
	})
	p.phase("catch-up", 60_000*peakWritesPerEntry, func() {
		for range 60_000 {
			p.write(peakWritesPerEntry, p.payerOrPayee)
		}
	})
}

type peak struct {
	*testing.B
	replica *DB
	space   []byte
	effects []engine.Effect
}

func (p *peak) phase(name string, keys int, work func()) {
	var before, after syscall.Rusage
	began := time.Now()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	work()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	p.Logf("%-8s %5d ns of CPU and %3d bytes to disk a key, %7.0f keys/s, %2d sorted runs, at most %d MiB resident",
		name, cpu/int64(keys), (after.Oublock-before.Oublock)*512/int64(keys), float64(keys)/time.Since(began).Seconds(),
		p.replica.pebble.Metrics().ReadAmp(), after.Maxrss>>10)
}

func (p *peak) payerOrPayee() int {
	if rand.IntN(10) == 0 {
		return rand.IntN(5)
	}
	return rand.IntN(*peakAccounts)
}

func (p *peak) key(account int) []byte {
	start := len(p.space)
	p.space = strconv.AppendInt(append(append(p.space, engine.NamespaceAccount), "bench:"...), int64(account), 10)
	return p.space[start:]
}

func (p *peak) write(accounts int, draw func() int) {
	p.space, p.effects = p.space[:0], p.effects[:0]
	for range accounts {
		key := p.key(draw())
		start := len(p.space)
		p.space = codec.AppendInt(codec.AppendInt(append(p.space, 0), 999_900+rand.Int64N(200)), int64(0))
		p.effects = append(p.effects, engine.Effect{Key: key, Value: p.space[start:]})
	}
	index := p.replica.Applied().Index + 1
	e := wire.Applied{Position: logpos.Position{Term: 1, Index: index}, Times: engine.Times{Time: storetest.TimeAt(index), Uptime: storetest.UptimeAt(index)}, Effects: p.effects}
	if err := p.replica.Apply(context.Background(), &e); err != nil {
		p.Fatal(err)
	}
}

func (p *peak) read() {
	p.space = p.space[:0]
	f := wire.Fetch{Keys: make([][]byte, peakKeysPerFetch)}
	for i := range f.Keys {
		f.Keys[i] = p.key(rand.IntN(*peakAccounts))
	}
	if answer, err := p.replica.Read(&f, storetest.GoOn); err != nil || answer.Values[0] == nil {
		p.Fatalf("%q is missing: %v", f.Keys[0], err)
	}
}
