package db

import (
	"context"
	"encoding/binary"
	"holdout/internal/logpos"
	"log/slog"
	"math/rand/v2"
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

const (
	benchAccounts     = 2_000_000
	transfersPerEntry = 100
)

func benchReplica(b *testing.B) *DB {
	d, err := Open(storeconf.Environment{
		Secret: cluster.KnownSecret,
		Dir:    storedir.Dir{Files: vfs.Default, Root: b.TempDir()}, Budget: storeconf.DivideMemory(*peakMemory << 20),
		Tuning: storeconf.DefaultTuning, Clock: clock.System(),
		Log: slog.New(slog.DiscardHandler), Stop: func(err error) { b.Error(err) },
	}, AppliedState{}, HoldingAll(0, cluster.AllPartitions()))
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { d.Close(false) })
	return d
}

func randomID() []byte {
	id := append(make([]byte, 0, 17), engine.NamespaceID)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(id, rand.Uint64()), rand.Uint64())
}

func account(i int) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), engine.NamespaceAccount), uint64(i))
}

// applyTransfers applies one entry. A transfer writes a new id and two
// accounts, and a fifth of the credits go to ten merchants.
func applyTransfers(b *testing.B, d *DB) {
	index := d.Applied().Index + 1
	e := wire.Applied{Position: logpos.Position{Term: 1, Index: index}, Times: engine.Times{Time: storetest.TimeAt(index), Uptime: storetest.UptimeAt(index)}}
	for i := range transfersPerEntry {
		payee := rand.IntN(benchAccounts)
		if i%5 == 0 {
			payee %= 10
		}
		outcome := randomID()
		e.Effects = append(e.Effects,
			engine.Effect{Key: randomID(), Value: append(outcome, outcome...), Due: e.Time + engine.Time(24*time.Hour) + engine.Time(i)},
			engine.Effect{Key: account(rand.IntN(benchAccounts)), Value: outcome[:10]},
			engine.Effect{Key: account(payee), Value: outcome[6:16]})
	}
	if err := d.Apply(context.Background(), &e); err != nil {
		b.Fatal(err)
	}
}

func drain(d *DB) {
	for floor, applied := d.buffer.ReadableRange(); floor != applied; floor, applied = d.buffer.ReadableRange() {
		time.Sleep(time.Millisecond)
	}
}

// BenchmarkApply needs a long run, such as -benchtime=50000x, to fill the
// window and to let compaction have its say.
func BenchmarkApply(b *testing.B) {
	d := benchReplica(b)
	b.ResetTimer()
	for range b.N {
		applyTransfers(b, d)
	}
	drain(d)
	b.ReportMetric(float64(b.N*3*transfersPerEntry)/b.Elapsed().Seconds(), "keys/s")
	total := d.pebble.Metrics().Total()
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(b.N*transfersPerEntry), "disk-B/transfer")
}

func BenchmarkFetch(b *testing.B) {
	const keysPerFetch = 200
	d := benchReplica(b)
	for range 20_000 {
		applyTransfers(b, d)
	}
	drain(d)
	for name, draw := range map[string]func() []byte{
		"accounts":   func() []byte { return account(rand.IntN(benchAccounts)) },
		"absent ids": randomID,
	} {
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				f := wire.Fetch{Keys: make([][]byte, keysPerFetch)}
				for pb.Next() {
					for i := range f.Keys {
						f.Keys[i] = draw()
					}
					if _, err := d.Read(&f, storetest.GoOn); err != nil {
						b.Error(err)
					}
				}
			})
			b.ReportMetric(float64(b.N*keysPerFetch)/b.Elapsed().Seconds(), "keys/s")
		})
	}
}
