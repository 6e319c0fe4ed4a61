package sequencer

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/expanded"
	"holdout/internal/format"
	"holdout/internal/lognode/resident"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// The shape of BenchmarkTheUsualMix. A batch stands for half a millisecond, and the delays are counted in batches.
// They are those of a leader across a continent that is offered more than it can carry.
const (
	mixAccounts         = 2_000_000
	mixBatches          = 10_000
	mixCommandsPerBatch = 400
	mixBatchesPerEntry  = 8
	mixListers          = 3

	mixQueued        = 200
	mixReleasedAfter = 100
	mixStoredAfter   = 200
	mixSettledAfter  = 800
	mixLookedUpAfter = 3000
)

// busyLeader has the goroutines that a leader's writes pass through, with real resident tables.
// Its stores answer at once, and know every id as a hold that has ended.
type busyLeader struct {
	*stream
	tables    *resident.Cache
	endedHold []byte
	last      logpos.Index
	proposed  [][]byte // the entries that are not yet released
	answers   []*wire.Fetched
	onTheWay  [][]*wire.Fetched // the answers of each of the last steps
	steps     int
	lateBy    int // steps

	listing                      atomic.Int64
	running, expanding, applying time.Duration
	mostOverlayBytes             int
}

func (l *busyLeader) Propose(data []byte) (logpos.Index, error) {
	l.last, l.proposed = l.last+1, append(l.proposed, data)
	return l.last, nil
}

func (l *busyLeader) Send(_ cluster.Process, m wire.Message) {
	if f, ok := m.(*wire.Fetch); ok {
		values := make([][]byte, len(f.Keys))
		for i, key := range f.Keys {
			if key[0] == engine.NamespaceID {
				values[i] = l.endedHold
			}
		}
		l.answers = append(l.answers, &wire.Fetched{ID: f.ID, At: f.At, Values: values})
	}
}

func newBusyLeader(b *testing.B) *busyLeader {
	r := newRig(b)
	r.active = format.Newest
	l := &busyLeader{stream: r.register(), tables: resident.New(r.seq.secret, 1<<30)}
	l.do("OPEN a 10", "OPEN b 0", "HOLD h a b 1", "RELEASE h")
	l.last, l.endedHold = r.last(), r.stateAt(r.last())["ih"].Value

	genesis := logpos.Position{Index: 1}
	l.tables.Reset(genesis)
	for scan := l.tables.BeginScan(cluster.AllPartitions()); scan != nil; scan = l.tables.BeginScan(cluster.AllPartitions()) {
		scan.Request()
		if _, err := scan.Take(&wire.Preloaded{At: genesis}); err != nil {
			b.Fatal(err)
		}
		scan.Close()
	}
	for _, entry := range r.log {
		var hashes []uint64
		for _, effect := range entry.Effects {
			hashes = append(hashes, cluster.KeyHash(r.seq.secret, effect.Key))
		}
		l.tables.Apply(&entry, hashes)
	}
	r.seq.world, r.seq.resident = l, l.tables
	return l
}

// frames encodes so many batches. line gives the commands by their numbers.
func (l *busyLeader) frames(batches int, line func(n int) string) [][]byte {
	frames, first := make([][]byte, batches), l.sent+1
	l.sent += uint64(batches)
	var makers sync.WaitGroup
	for maker := range runtime.GOMAXPROCS(0) {
		makers.Go(func() {
			for number := maker; number < batches; number += runtime.GOMAXPROCS(0) {
				batch := &wire.Batch{Stream: l.id, Number: first + uint64(number), Commands: make([]engine.Command, mixCommandsPerBatch)}
				batch.Confirmed = batch.Number - min(batch.Number, mixQueued+mixStoredAfter)
				for i := range batch.Commands {
					c, _ := engine.Parse(bytes.Fields([]byte(line(number*mixCommandsPerBatch + i))))
					batch.Commands[i] = c.Chained(uint64(1 + i/64))
				}
				frames[number] = wire.Encode(batch)
			}
		})
	}
	makers.Wait()
	return frames
}

// mix is a variant of the usual one.
type mix struct {
	refsAndLimits bool
	lateStores    bool // they answer so late that most commands are parked behind a LOOKUP, as with deep pipelines
	hotPayee      bool // one account gets all payments, where otherwise ten get a fifth
}

func (m mix) open(n int) string {
	if m.refsAndLimits {
		return fmt.Sprintf("OPEN bench:%d 1000000 DAILY 900000 MONTHLY 9000000 CEILING 900000000000", n)
	}
	return fmt.Sprintf("OPEN bench:%d 1000000", n)
}

// line gives commands in about the proportions of `holdout bench`.
func (m mix) line(n int) string {
	id := func(batchesAgo, placesBefore int) string {
		dice := rand.NewPCG(uint64(n-batchesAgo*mixCommandsPerBatch-placesBefore), 0)
		return fmt.Sprintf("%016x%016x", dice.Uint64(), dice.Uint64())
	}
	payer, payee := 10+rand.IntN(mixAccounts/2-10), mixAccounts/2+rand.IntN(mixAccounts/2)
	if m.hotPayee {
		payee = 0
	} else if rand.IntN(5) == 0 {
		payee %= 10
	}
	var ref string
	if m.refsAndLimits {
		ref = " REF " + id(0, 0)
	}
	switch place := n % 100; {
	case place%6 == 0:
		return fmt.Sprintf("HOLD %s bench:%d bench:%d 50 EX 600%s", id(0, 0), payer, payee, ref)
	case place == 1 || place == 49:
		return "LOOKUP " + id(mixLookedUpAfter, -6+1)
	case place%30 == 7:
		return "RELEASE " + id(mixSettledAfter, 1)
	case place%30 == 13:
		return "CAPTURE " + id(mixSettledAfter, 1) + " 20"
	case place%6 == 1:
		return "CAPTURE " + id(mixSettledAfter, 1)
	case place%18 == 14:
		return fmt.Sprintf("SET key:%d %d", rand.IntN(100_000), n)
	case m.refsAndLimits:
		return fmt.Sprintf("POST %s%s LEGS bench:%d bench:%d 50", id(0, 0), ref, payer, payee)
	}
	return fmt.Sprintf("TRANSFER %s bench:%d bench:%d 50", id(0, 0), payer, payee)
}

// listAll lists the batches of several entries side by side, as the log does, so that the executor never waits for them.
func (l *busyLeader) listAll(frames [][]byte, listed chan<- chan []*Listed) {
	defer close(listed)
	underWay := make(chan struct{}, mixListers)
	for some := range slices.Chunk(frames, mixBatchesPerEntry) {
		done := make(chan []*Listed, 1)
		listed <- done
		underWay <- struct{}{}
		go func() {
			began := time.Now()
			var batches []*Listed
			for _, frame := range some {
				decoded, _ := wire.Decode(slices.Clone(frame))
				batch := List(decoded.(*wire.Batch), l.cluster.HashSecret)
				batch.LookUp(l.tables, 0, cluster.PartitionSet{})
				batch.Link(l.seq.Directory())
				batches = append(batches, batch)
			}
			l.listing.Add(int64(time.Since(began)))
			<-underWay
			done <- batches
		}()
	}
}

// applyAll is slower than the executor, whose time leaves out the waits for it.
func (l *busyLeader) applyAll(released <-chan []byte) {
	var records expanded.Records
	for data := range released {
		began := time.Now()
		entry, _ := expanded.Decode(data, l.cluster.HashSecret)
		_ = entry.ReadRecords(&records)
		decoded := time.Now()
		records.Position.Index = l.tables.Applied() + 1
		l.tables.Apply(&records.Applied, records.Hashes)
		l.expanding, l.applying = l.expanding+decoded.Sub(began), l.applying+time.Since(decoded)
	}
}

func (l *busyLeader) step(batches []*Listed, now Conditions) {
	for _, batch := range batches {
		l.seq.Receive(gateway, batch, 0)
	}
	for l.onTheWay, l.answers = append(l.onTheWay, l.answers), nil; len(l.onTheWay) > l.lateBy; l.onTheWay = l.onTheWay[1:] {
		for _, answer := range l.onTheWay[0] {
			l.seq.Receive("chi/store-0", answer, 0)
		}
	}
	if l.steps++; l.steps%6 == 0 {
		l.seq.Tick(now)
	}
	for l.seq.Step(now) && l.seq.queuedBytes >= 2*mixBatchesPerEntry*requestOverhead {
	}
}

func (l *busyLeader) run(frames [][]byte) {
	l.listing.Store(0)
	l.running, l.expanding, l.applying, l.mostOverlayBytes = 0, 0, 0, 0
	listed, released := make(chan chan []*Listed, mixQueued/mixBatchesPerEntry), make(chan []byte, mixQueued/mixBatchesPerEntry/4)
	var others sync.WaitGroup
	others.Go(func() { l.listAll(frames, listed) })
	others.Go(func() { l.applyAll(released) })
	var early []*Listed
	for next := range listed {
		batches := <-next
		if early = append(early, batches...); len(early) < 3*mixBatchesPerEntry && len(l.seq.queues) == 0 {
			continue // so that a backlog is waiting whenever an entry is full
		}
		batches, early = early, nil
		for ; len(l.proposed) > mixReleasedAfter/mixBatchesPerEntry; l.proposed = l.proposed[1:] {
			released <- l.proposed[0]
			l.released++
		}
		const storesBehind = mixStoredAfter / mixBatchesPerEntry
		l.now, l.applied = l.now+mixBatchesPerEntry*500*time.Microsecond, max(l.last, l.applied+storesBehind)-storesBehind
		now, began := l.conditions(), time.Now()
		l.step(batches, now)
		l.running, l.mostOverlayBytes = l.running+time.Since(began), max(l.mostOverlayBytes, l.seq.overlay.bytes)
	}
	for l.step(early, l.conditions()); len(l.seq.queues) > 0; {
		l.step(nil, l.conditions())
	}
	close(released)
	others.Wait()
}

// BenchmarkTheUsualMix reports the time that a write takes on each goroutine of a busy leader, including its waits for locks.
// Unlike BenchmarkTransfers, it has holds, real resident tables, and an overlay and a queue that no cache of the processor holds.
// Run it with -benchtime 1x, on eight cores or more.
func BenchmarkTheUsualMix(b *testing.B) { mix{}.benchmark(b) }

func BenchmarkTheMixWithRefsAndLimits(b *testing.B) { mix{refsAndLimits: true}.benchmark(b) }
func BenchmarkTheMixWithAHotPayee(b *testing.B)     { mix{hotPayee: true}.benchmark(b) }

func BenchmarkTheMixWithLateStores(b *testing.B) { mix{lateStores: true}.benchmark(b) }

func (m mix) benchmark(b *testing.B) {
	for b.Loop() {
		l := newBusyLeader(b)
		l.run(l.frames(mixAccounts/mixCommandsPerBatch, m.open))
		if m.lateStores {
			l.lateBy = 3
		}
		l.measure(b, l.frames(mixBatches, m.line))
		l.tables.Reset(logpos.Position{})
	}
}

// measure labels its goroutines, so that `go tool pprof -tagfocus measured` leaves out the preparations.
func (l *busyLeader) measure(b *testing.B, frames [][]byte) {
	pprof.Do(b.Context(), pprof.Labels("phase", "measured"), func(context.Context) { l.run(frames) })
	for unit, spent := range map[string]time.Duration{"ns/list": time.Duration(l.listing.Load()), "ns/run": l.running, "ns/expand": l.expanding, "ns/apply": l.applying} {
		b.ReportMetric(float64(spent)/(mixBatches*mixCommandsPerBatch), unit)
	}
	b.ReportMetric(float64(l.mostOverlayBytes>>20), "MiB-overlay")
	b.ReportMetric(100*float64(l.seq.ParkedBatches())/mixBatches, "%parked")
}
