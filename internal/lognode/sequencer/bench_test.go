package sequencer

import (
	"fmt"
	"holdout/internal/logpos"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/wire"
)

// richWorld is a log that takes everything, and stores that know every account and no id.
type richWorld struct {
	*rig
	last     logpos.Index
	account  []byte
	resident string // the namespaces of which the log has every record in memory
	answers  []*wire.Fetched
}

func (w *richWorld) Propose([]byte) (logpos.Index, error) {
	w.last++
	return w.last, nil
}

func (w *richWorld) Send(_ cluster.Process, m wire.Message) {
	if f, ok := m.(*wire.Fetch); ok {
		values := make([][]byte, len(f.Keys))
		for i, key := range f.Keys {
			if key[0] == engine.NamespaceAccount {
				values[i] = w.account
			}
		}
		w.answers = append(w.answers, &wire.Fetched{ID: f.ID, At: f.At, Values: values})
	}
}

func (w *richWorld) Applied() logpos.Index { return w.released }

func (w *richWorld) Supply(records *engine.Table, numbers []uint32, _ logpos.Index, _ logpos.Term) []uint32 {
	return slices.DeleteFunc(numbers, func(number uint32) bool {
		namespace := records.Keys()[number][0]
		resident := strings.IndexByte(w.resident, namespace) >= 0
		if resident && namespace == engine.NamespaceAccount {
			records.Set(number, w.account)
		} else if resident {
			records.Set(number, nil)
		}
		return resident
	})
}

// BenchmarkTransfers reports the time for a payment on the sequencer's goroutine, and on the other goroutine that decodes and lists its batch.
// There is a backlog of batches, and the stores are 40,000 payments behind. A warm log has every record in memory, a cold one none, and one whose ids are probed at the stores has the accounts.
func BenchmarkTransfers(b *testing.B) {
	b.Run("warm", func(b *testing.B) { runPayments(b, "TRANSFER %016x%016x bench:%d bench:%d 1", "ai") })
	b.Run("cold", func(b *testing.B) { runPayments(b, "TRANSFER %016x%016x bench:%d bench:%d 1", "") })
	b.Run("probed", func(b *testing.B) { runPayments(b, "TRANSFER %016x%016x bench:%d bench:%d 1", "a") })
	b.Run("limits", func(b *testing.B) {
		runPayments(b, "TRANSFER %016x%016x bench:%d bench:%d 1", "ai", "DAILY 99999999 MONTHLY 99999999 CEILING 9999999999 ZONE +05:30")
	})
	b.Run("ref", func(b *testing.B) {
		runPayments(b, "POST %016[1]x%016[2]x REF %016[2]x%016[1]x LEGS bench:%[3]d bench:%[4]d 1", "ai")
	})
	b.Run("post", func(b *testing.B) { runPayments(b, "POST %016x%016x LEGS bench:%d bench:%d 1", "ai") })
}

// paymentFrames gives so many batches that the overlay has forgotten the first when the last has run.
func paymentFrames(stream *stream, pattern string) (frames [][]byte) {
	for range 1500 {
		lines := make([]string, 200)
		for i := range lines {
			payee := rand.IntN(40_000_000)
			if i%5 == 0 {
				payee %= 10
			}
			lines[i] = fmt.Sprintf(pattern, rand.Uint64(), rand.Uint64(), rand.IntN(40_000_000), payee)
		}
		batch := stream.batch(lines...)
		for i, c := range batch.Commands {
			batch.Commands[i] = c.Chained(uint64(1 + i/16))
		}
		frames = append(frames, wire.Encode(batch))
	}
	return frames
}

func runPayments(b *testing.B, pattern, resident string, limits ...string) {
	const batchesPerStep, storesBehind = 8, 25
	r := newRig(b)
	r.active = format.Newest
	stream := r.register()
	stream.do("OPEN a 1000000000 " + strings.Join(limits, " "))
	w := &richWorld{rig: r, last: r.last(), account: r.stateAt(r.last())["aa"].Value}
	r.seq.world = w
	w.resident = resident
	sent := stream.sent
	frames := paymentFrames(stream, pattern)

	var listing, running time.Duration
	list := func() (batches []*Listed) {
		began := time.Now()
		for range batchesPerStep {
			sent++
			decoded, _ := wire.Decode(slices.Clone(frames[sent%uint64(len(frames))]))
			batch := decoded.(*wire.Batch)
			batch.Number, batch.Confirmed = sent, sent-min(sent, 200)
			listed := List(batch, r.seq.secret)
			if resident != "" {
				listed.LookUp(w, r.seq.term, cluster.PartitionSet{})
			}
			listed.Link(r.seq.Directory())
			batches = append(batches, listed)
		}
		listing += time.Since(began)
		return batches
	}
	listed := make(chan []*Listed, 1)
	listed <- nil
	for n := 0; b.Loop(); n++ {
		batches := <-listed
		r.now += 500 * time.Microsecond
		r.released, r.applied = w.last, max(w.last, r.applied+storesBehind)-storesBehind
		now := r.conditions()
		now.Admitted = n > 2 // which makes the backlog
		go func() { listed <- list() }()

		began := time.Now()
		for _, batch := range batches {
			r.seq.Receive(gateway, batch, 0)
		}
		for ; len(w.answers) > 0; w.answers = w.answers[1:] {
			r.seq.Receive("chi/store-0", w.answers[0], 0)
		}
		if n%12 == 0 {
			r.seq.Tick(now)
		}
		for r.seq.Step(now) {
		}
		running += time.Since(began)
	}
	<-listed
	writes := float64(max(1, r.seq.ReleasedWrites()))
	b.ReportMetric(float64(running)/writes, "ns/run")
	b.ReportMetric(float64(listing)/writes, "ns/list")
}

// BenchmarkTheHeaviestBatch reports for how long a MULTI of 10,000 transfers keeps the sequencer from all else.
func BenchmarkTheHeaviestBatch(b *testing.B) {
	r := newRig(b)
	stream := r.register()
	stream.do("OPEN a 1000000000")
	w := &richWorld{rig: r, last: r.last(), account: r.stateAt(r.last())["aa"].Value}
	r.seq.world = w
	var asking, running time.Duration
	for b.Loop() {
		commands := make([]engine.Command, engine.MaxWeight)
		for i := range commands {
			commands[i] = r.parse(fmt.Sprintf("TRANSFER %x%x bench:%d bench:%d 1", rand.Uint64(), rand.Uint64(), rand.IntN(40_000_000), i))
		}
		batch := stream.batch()
		batch.Commands, batch.Heavy = []engine.Command{engine.Transaction(commands, nil)}, true
		r.seq.Receive(gateway, List(batch, r.seq.secret), 0)
		r.released, r.applied = w.last, w.last
		now := r.conditions()
		r.seq.Tick(now)

		began := time.Now()
		r.seq.Step(now)
		asked := time.Now()
		for ; len(w.answers) > 0; w.answers = w.answers[1:] {
			r.seq.Receive("chi/store-0", w.answers[0], 0)
		}
		r.seq.Step(now)
		asking, running = asking+asked.Sub(began), running+time.Since(asked)
	}
	b.ReportMetric(asking.Seconds()*1000/float64(b.N), "ms/ask")
	b.ReportMetric(running.Seconds()*1000/float64(b.N), "ms/run")
}
