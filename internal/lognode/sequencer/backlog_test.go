package sequencer

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
)

// Batches of several streams pile up, contend for a few accounts, and capture holds that others make
// meanwhile. Each must be answered as it is by a leader that is given them one by one in the same order.
func TestABacklogChangesNoAnswer(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runBacklog(t, rand.New(rand.NewPCG(seed, 1))) })
	}
}

func runBacklog(t *testing.T, random *rand.Rand) {
	const accounts, holds = 12, 40
	r := newRig(t, noCache, func(l *Limits) {
		l.EntryBytes, l.AheadKeys = 1+random.IntN(1000), 40+random.IntN(100)
	})
	streams, serial := []*stream{r.register(), r.register(), r.register()}, newRig(t).register()
	for account := range accounts {
		streams[0].do(fmt.Sprintf("OPEN a%d 20", account))
		serial.do(fmt.Sprintf("OPEN a%d 20", account))
	}
	r.replies = nil

	type name struct{ stream, number uint64 }
	lines := map[name]string{}
	for i := range 200 {
		from, hold := random.IntN(accounts), random.IntN(holds)
		legs := fmt.Sprintf("a%d a%d %d", from, (from+1+random.IntN(accounts-1))%accounts, 1+random.IntN(9))
		line := []string{fmt.Sprintf("TRANSFER t%d %s", i, legs), fmt.Sprintf("HOLD h%d %s", hold, legs), fmt.Sprintf("CAPTURE h%d", hold)}[random.IntN(3)]
		b := streams[random.IntN(len(streams))].batch(line)
		lines[name{uint64(b.Stream), b.Number}] = line
		r.seq.Receive(gateway, List(b, r.seq.secret), len(line))
		if random.IntN(8) > 0 {
			continue
		}
		for _, a := range r.takeAnswers() {
			r.seq.Receive(a.to, a.message, 0)
		}
		r.seq.Step(r.conditions())
		if r.released = r.last(); random.IntN(4) == 0 {
			r.applied = r.released
			r.seq.Tick(r.conditions())
		}
	}
	r.step()
	r.settle()

	if len(r.replies) != len(lines) {
		t.Fatalf("%d of %d batches were answered", len(r.replies), len(lines))
	}
	for _, m := range r.replies {
		line := lines[name{uint64(m.Stream), m.Number}]
		if want := serial.do(line); !reflect.DeepEqual(m.Replies[0], want) {
			t.Fatalf("%s was answered %v, want %v", line, m.Replies[0], want)
		}
	}
}
