package engine

import (
	"slices"
	"strings"
	"testing"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/schema"
)

// These are batches that only a thief with a gateway's key would send.

// largestEntry is well below the largest frame.
const largestEntry = 64 << 20

func TestNoBatchMakesAnEntryTooLargeToSend(t *testing.T) {
	w := newWorld(t)
	setBig := mustParse(t, "SETRANGE big 1048575 x")
	b := Batch{Stream: w.x.Register(), Number: 1, Commands: append([]Command{setBig}, slices.Repeat([]Command{mustParse(t, "GET big")}, 260)...)}
	replies, _ := w.runBatch(b)
	if w.x.Size() > largestEntry {
		t.Errorf("the entry has %d bytes", w.x.Size())
	}
	if served, last := replies[40], replies[len(replies)-1]; served.Kind != KindBulk || !strings.HasPrefix(string(last.Text), "UNAVAILABLE") {
		t.Errorf("40 MiB were not served, or the rest was not refused: %.40q, %.40q", served.Text, last.Text)
	}
}

func TestABatchBeyondItsLimitsIsNotDecoded(t *testing.T) {
	get, wide := mustParse(t, "GET k"), mustParse(t, "EXISTS"+strings.Repeat(" k", MaxWeight))
	set := func(bytes int) Command {
		return command.Draft{Code: command.OpMSet, Names: [][]byte{{'k'}}, Values: [][]byte{make([]byte, bytes)}}.Pack()
	}
	constant := func(items int) Command { return Constant(Array(make([]Reply, items)...)) }
	for name, c := range map[string]struct {
		command Command
		count   int
		taken   bool
	}{
		"the most commands": {get, MaxBatchCommands, true}, "more commands": {get, MaxBatchCommands + 1, false},
		"many keys": {wide, 6, true}, "too many keys": {wide, 14, false},
		"large constants": {constant(1 << 19), 2, true}, "too many of them": {constant(1 << 19), 4, false}, "too large a one": {constant(1<<20 + 1), 1, false},
		"the longest value": {set(MaxValueBytes), 1, true}, "a longer value": {set(MaxValueBytes + 1), 1, false},
	} {
		b := codec.AppendUint(nil, c.count)
		for range c.count {
			b = c.command.Append(b)
		}
		r := codec.NewReader(b)
		if ReadCommands(r); (r.Finish() == nil) != c.taken {
			t.Errorf("%s: %v", name, r.Err())
		}
	}
}

// runUnconfirmed runs batches on a new stream until one does not run, and gives that one.
func (w *world) runUnconfirmed(most uint64, commands func(number uint64) []Command) Batch {
	b := Batch{Stream: w.x.Register()}
	for b.Number = 1; b.Number <= most; b.Number++ {
		b.Commands = commands(b.Number)
		if _, outcome := w.runBatch(b); outcome != Ran {
			return b
		}
	}
	w.t.Fatalf("%d batches ran, with none confirmed", most)
	return b
}

func noCommands(uint64) []Command { return nil }

func TestAStreamThatConfirmsNothingStandsStill(t *testing.T) {
	w := newWorld(t)
	stopped := Batch{Stream: w.x.Register(), Number: 2, Commands: []Command{mustParse(t, "INCR n").Chained(1 << 40)}}
	left := schema.Stream{Last: 1, ForgetAt: w.x.now.Add(StreamLife)} // release 1.1.0 let one batch take a stream past the limit
	for chain := range uint64(command.MaxStops + 1) {
		left.Stops = append(left.Stops, schema.Stop{Chain: 1 + chain, Batch: 1})
	}
	w.x.putStream(schema.StreamKey(stopped.Stream), left)
	if _, outcome := w.runBatch(stopped); outcome == Ran {
		t.Fatal("a batch ran behind too many stops")
	}
	for _, b := range []Batch{w.runUnconfirmed(2*command.MaxUnconfirmed, noCommands), stopped} {
		b.Confirmed = 1
		if _, outcome := w.runBatch(b); outcome != Ran {
			t.Errorf("batch %d has outcome %d, though it confirms the first", b.Number, outcome)
		}
	}
}

func TestASweepForgetsOnlySoManyRepliesAtOnce(t *testing.T) {
	w := newWorld(t)
	var keys [][]byte
	for range 2 * command.MaxSweepLogBytes / command.MaxUnconfirmed / (Effect{Key: schema.RepliesKey(1, 1)}).Size() {
		key := schema.StreamKey(w.x.Register())
		w.x.putStream(key, schema.Stream{Last: command.MaxUnconfirmed})
		keys = append(keys, key)
	}
	w.x.now = w.x.now.Add(2 * StreamLife)
	if swept := w.x.Run(Sweep(keys)).Int; swept == 0 || w.x.Size() > command.MaxSweepLogBytes+1<<20 {
		t.Errorf("%d of %d streams were forgotten, in an entry of %d bytes", swept, len(keys), w.x.Size())
	}
}

func TestAStreamOfRelease1GoesToItsFirstSender(t *testing.T) {
	w := newWorld(t)
	id, den, nyc := w.x.Register(), schema.OwnerOf("den/gateway"), schema.OwnerOf("nyc/gateway")
	w.runBatch(Batch{Stream: id, Number: 1, Sender: den})
	w.commit()
	w.failOver()
	for sender, want := range map[Owner]Outcome{den: Ran, nyc: Forgotten} {
		if _, outcome := w.runBatch(Batch{Stream: id, Number: 2, Sender: sender}); outcome != want {
			t.Errorf("outcome %d, want %d", outcome, want)
		}
	}
}

// spinning stands for a script that uses all the work that it may.
type spinning struct{ runs int }

func (s *spinning) Run(r *ScriptRun) (Reply, bool) {
	for s.runs++; r.Spend(1<<10, 0); {
	}
	return Nil(), true
}

func TestWorkThatIsUndoneCountsAgainstABatchToo(t *testing.T) {
	w, scripts := newWorld(t), new(spinning)
	w.x.Interpret(scripts)
	w.runBatch(Batch{Stream: w.x.Register(), Number: 1, Commands: slices.Repeat([]Command{command.Draft{Code: command.OpEval, Values: [][]byte{[]byte("spin")}}.Pack()}, MaxBatchCommands)})
	if scripts.runs == 0 || scripts.runs > 64 {
		t.Errorf("%d scripts ran, each for some 4 ms", scripts.runs)
	}
}
