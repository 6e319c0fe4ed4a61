package db

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"syscall"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/lab/postinggen"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/storeconf"
	"holdout/internal/wire"
)

var (
	transferCount    = flag.Int("transfers", 4_000_000, "BenchmarkTransfers: how many")
	transferAccounts = flag.Int("transfer-accounts", 5_000_000, "BenchmarkTransfers: the store's accounts")
	transferProfile  = flag.String("transfer-profile", "", "BenchmarkTransfers: a file for a CPU profile of the timed part")
)

// BenchmarkTransfers decodes and applies all five records of each transfer, as fast as a store can.
// It reports the CPU time of the whole process, and what that wrote to the disk. Run it with -benchtime=1x.
func BenchmarkTransfers(b *testing.B) {
	storeconf.LimitHeap(*peakMemory << 20)
	d := benchReplica(b)
	p := &peak{B: b, replica: d}
	for next := 0; next < *transferAccounts; {
		p.write(1000, func() int { next++; return next - 1 })
	}
	frames := bufio.NewReaderSize(writeTransferFrames(b, d.Applied().Index), 1<<20)
	drain(d)
	must(b, d.FlushAt(b.Context(), d.Applied().Index))
	d.ResumeWriting()

	if *transferProfile != "" {
		file, err := os.Create(*transferProfile)
		must(b, err)
		must(b, pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	began := time.Now()
	for length, err := binary.ReadUvarint(frames); err == nil; length, err = binary.ReadUvarint(frames) {
		frame := make([]byte, length)
		_, err := io.ReadFull(frames, frame)
		must(b, err)
		message, err := wire.Decode(frame)
		must(b, err)
		apply := message.(*wire.Apply)
		must(b, d.Apply(b.Context(), &apply.Entries[0]))
		apply.Release()
	}
	count := float64(*transferCount)
	b.ReportMetric(count/time.Since(began).Seconds(), "transfers/s")
	must(b, d.FlushAt(b.Context(), d.Applied().Index))
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/count, "cpu-ns/transfer")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/count, "disk-B/transfer")
	b.ReportMetric(float64(after.Maxrss>>10), "resident-MiB")
}

// writeTransferFrames makes the log's messages beforehand, so that their cost is not counted. A fifth of the payments go to ten merchants.
func writeTransferFrames(b *testing.B, after logpos.Index) io.Reader {
	const perEntry = 250
	file, err := os.Create(filepath.Join(b.TempDir(), "frames"))
	must(b, err)
	b.Cleanup(func() { file.Close() })
	h := postinggen.New(1, cluster.KnownSecret, 1, 24*time.Hour)
	h.Accounts, h.Forget = *transferAccounts, true
	settled := storetest.LastIDEffect(h.Times.Uptime, h.Times.IDRetention, "OPEN a 1000000", "OPEN b 0", "TRANSFER t a b 1").Value
	for range *transferCount / perEntry {
		h.Pass(time.Millisecond)
		var effects []engine.Effect
		for i := range perEntry {
			payee := rand.IntN(h.Accounts)
			if i%5 == 0 {
				payee %= 10
			}
			for _, account := range []int{rand.IntN(h.Accounts), payee} {
				value := codec.AppendUint(codec.AppendInt(make([]byte, 6, 16), 999_900+rand.Int64N(200)), h.Times.Postings+1<<22)
				effects = append(effects, engine.Effect{Key: postinggen.AccountKey("bench:" + strconv.Itoa(account)), Value: value})
			}
			effects = append(effects, engine.Effect{Key: fmt.Appendf(nil, "%c%016x%016x", engine.NamespaceID, rand.Uint64(), rand.Uint64()), Value: settled})
		}
		after++
		effects = append(effects, h.Effects(perEntry, 1)...)
		frame := wire.Encode(&wire.Apply{Entries: []wire.Applied{{Position: logpos.Position{Term: 1, Index: after}, Times: h.Times, Effects: effects}}})
		_, err := file.Write(codec.AppendBytes(nil, frame))
		must(b, err)
	}
	_, err = file.Seek(0, io.SeekStart)
	must(b, err)
	return file
}
