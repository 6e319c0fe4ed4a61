package db

import (
	"encoding/binary"
	"flag"
	"holdout/internal/logpos"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

var growthIDs = flag.Int("ids", 50_000_000, "BenchmarkIDs: how many ids are stored when the first expire")

const (
	idsPerEntry = 100
	idEvery     = time.Second / 75_000 // of the log's time: one store's share at peak
)

// BenchmarkIDs is one store's ids and nothing else, as fast as they will go in.
// It runs once, so give it -benchtime=1x, and -v for all its lines. Each has the
// CPU time of the whole process for one id; the last is of as many expiring as coming.
func BenchmarkIDs(b *testing.B) {
	d, err := Open(storeconf.Environment{
		Secret: cluster.KnownSecret,
		Dir:    storedir.Dir{Files: vfs.Default, Root: b.TempDir()}, Budget: storeconf.DivideMemory(*peakMemory << 20),
		Tuning: storeconf.DefaultTuning, Clock: clock.System(),
		Log: slog.New(slog.DiscardHandler), Stop: func(err error) { b.Error(err) },
	}, AppliedState{}, HoldingAll(0, cluster.AllPartitions()))
	if err != nil {
		b.Fatal(err)
	}
	defer d.Close(false)
	g := &growth{B: b, replica: d}
	for _, percent := range []int{10, 40, 100, 125} {
		upTo := *growthIDs / 100 * percent
		store, written := g.cost(upTo-g.stored, func() { g.storeUpTo(upTo) })
		const asked = 2000 * peakKeysPerFetch
		fresh, _ := g.cost(asked, func() { g.ask(asked, false) })
		replay, _ := g.cost(asked, func() { g.ask(asked, true) })
		b.Logf("%4dM ids: store %5.0f ns, %3.0f B written; new %5.0f ns; replay %5.0f ns; %5d MiB on disk",
			upTo/1e6, store, written, fresh, replay, d.Dir.Size(d.Dir.Current())>>20)
	}
}

type growth struct {
	*testing.B
	replica *DB
	stored  int
}

func usage() (cpu time.Duration, diskBytes int64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
}

// cost includes the work that is left in the background.
func (g *growth) cost(ids int, work func()) (nanoseconds, diskBytes float64) {
	cpuBefore, diskBefore := usage()
	work()
	drain(g.replica)
	cpu, disk := usage()
	for before := time.Duration(0); cpu-before > 20*time.Millisecond; cpu, disk = usage() {
		before = cpu
		time.Sleep(250 * time.Millisecond)
	}
	return float64(cpu-cpuBefore) / float64(ids), float64(disk-diskBefore) / float64(ids)
}

// appendNthID makes 128 bits that look random, and can be made again.
func appendNthID(b []byte, n int) []byte {
	random := rand.NewPCG(uint64(n), 1)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(b, engine.NamespaceID), random.Uint64()), random.Uint64())
}

func (g *growth) storeUpTo(ids int) {
	var posted engine.Effect
	var space []byte
	var e wire.Applied
	for g.stored < ids {
		e = wire.Applied{Position: logpos.Position{Term: 1, Index: g.replica.Applied().Index + 1}, Effects: e.Effects[:0]}
		e.Time = engine.Time(1_800_000_000*time.Second + time.Duration(g.stored)*idEvery)
		if posted.Key == nil || e.Position.Index%100 == 0 {
			posted = storetest.LastIDEffect(e.Uptime, time.Duration(*growthIDs)*idEvery, "OPEN a 1000000", "OPEN b 0", "TRANSFER t a b 250")
			e.Effects = g.expire(e.Effects, e.Time)
		}
		space = space[:0]
		for range idsPerEntry {
			start := len(space)
			space = append(appendNthID(space, g.stored), posted.Value...)
			key, value := space[start:len(space)-len(posted.Value)], space[len(space)-len(posted.Value):]
			copy(value[1:], key[5:]) // the fingerprint of the arguments
			e.Effects = append(e.Effects, engine.Effect{Key: key, Value: value, Due: posted.Due})
			g.stored++
		}
		if err := g.replica.Apply(g.Context(), &e); err != nil {
			g.Fatal(err)
		}
	}
}

// expire plays the leader's sweep, without its fetch of the nominees.
func (g *growth) expire(effects []engine.Effect, now engine.Time) []engine.Effect {
	for _, key := range everyDue(g.replica, cluster.AllPartitions(), now, 200*idsPerEntry) {
		effects = append(effects, engine.Effect{Key: key})
	}
	return effects
}

func (g *growth) ask(ids int, stored bool) {
	f := wire.Fetch{Keys: make([][]byte, peakKeysPerFetch)}
	for range ids / len(f.Keys) {
		for i := range f.Keys {
			n := g.stored + rand.IntN(1<<40)
			if stored {
				n = g.stored - 1 - rand.IntN(min(g.stored, *growthIDs))
			}
			f.Keys[i] = appendNthID(f.Keys[i][:0], n)
		}
		answer, err := g.replica.Read(&f, storetest.GoOn)
		if err != nil {
			g.Fatal(err)
		}
		for i, value := range answer.Values {
			if (value != nil) != stored {
				g.Fatalf("%x has %x", f.Keys[i], value)
			}
		}
	}
}

// everyDue is what a replica nominates of either kind.
func everyDue(d *DB, partitions cluster.PartitionSet, until engine.Time, limit int) (keys [][]byte) {
	for _, holds := range []bool{true, false} {
		ask := wire.Nominate{Partitions: partitions, Until: until, Limit: limit, Holds: holds}
		d.FindExpired(ask, func(slice [][]byte) { keys = append(keys, slice...) })
	}
	return keys
}
