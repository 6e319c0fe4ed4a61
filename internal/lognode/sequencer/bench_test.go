package sequencer

import (
	"fmt"
	"holdout/internal/logpos"
	"math/rand/v2"
	"slices"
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
	last    logpos.Index
	account []byte
	answers []*wire.Fetched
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
		if namespace == engine.NamespaceAccount {
			records.Set(number, w.account)
		} else if namespace == engine.NamespaceID {
			records.Set(number, nil)
		}
		return namespace != engine.NamespaceStream
	})
}

// BenchmarkTransfers reports the time for a transfer on the sequencer's goroutine, with a backlog of
// batches, and stores that are 40,000 transfers behind. A warm log has every record in memory, and a cold one none.
func BenchmarkTransfers(b *testing.B) {
	b.Run("warm", func(b *testing.B) { runTransfers(b, newRig(b), true) })
	b.Run("cold", func(b *testing.B) { runTransfers(b, newRig(b), false) })
}

func runTransfers(b *testing.B, r *rig, warm bool) {
	const batchSize, batchesPerStep, storesBehind = 200, 8, 25
	r.active = format.Third
	stream := r.register()
	stream.do("OPEN a 1000000000")
	w := &richWorld{rig: r, last: r.last(), account: r.stateAt(r.last())["aa"].Value}
	r.seq.world = w
	var spent time.Duration
	for n := 0; b.Loop(); n++ {
		for range batchesPerStep {
			lines := make([]string, batchSize)
			for i := range lines {
				payee := rand.IntN(40_000_000)
				if i%5 == 0 {
					payee %= 10
				}
				lines[i] = fmt.Sprintf("TRANSFER %x%x bench:%d bench:%d 1", rand.Uint64(), rand.Uint64(), rand.IntN(40_000_000), payee)
			}
			batch := stream.batch(lines...)
			batch.Confirmed = batch.Number - min(batch.Number, 200)
			for i, c := range batch.Commands {
				batch.Commands[i] = c.Chained(uint64(1 + i/16))
			}
			frame := wire.Encode(batch)
			decoded, _ := wire.Decode(frame)
			listed := List(decoded.(*wire.Batch))
			if warm {
				listed.LookUp(w, r.seq.term, cluster.PartitionSet{})
			}
			r.seq.Receive(gateway, listed, len(frame))
		}
		r.now += 2 * time.Millisecond
		r.released, r.applied = w.last, max(w.last, r.applied+storesBehind)-storesBehind
		now := r.conditions()
		now.Admitted = n > 1 // which makes the backlog

		began := time.Now()
		for ; len(w.answers) > 0; w.answers = w.answers[1:] {
			r.seq.Receive("chi/store-0", w.answers[0], 0)
		}
		if n%12 == 0 {
			r.seq.Tick(now)
		}
		for r.seq.Step(now) {
		}
		spent += time.Since(began)
	}
	b.ReportMetric(float64(spent)/float64(max(1, r.seq.ReleasedWrites())), "ns/transfer")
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
		r.seq.Receive(gateway, List(batch), 0)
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
