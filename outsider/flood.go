package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A flood is the bulk of the load, up to the peak. It judges each answer as it comes, and records only a few of each batch.
type flood struct {
	stage *stage
	crowd *crowd
	pairs []pair
	lanes []lane
	began time.Duration

	writes, reads, failures atomic.Int64
}

// A lane is one writer. Of the n lanes, each goes round every nth pair.
type lane struct {
	place, batch atomic.Int64 // how many steps it has begun, and how many of those in its last batch
}

const (
	readsPerWrite = 4
	writesPerLane = 1600 // a second
	pairsPerWrite = 8    // so a pair takes a step every 8 s, and the peak has 2.2 million accounts
	// backlog is how far a client catches up after a pause. What was due before that is never sent.
	backlog = 2 * time.Second
)

func (s *stage) startFlood() *flood {
	lanes := len(entries) * (1 + *writes/len(entries)/writesPerLane)
	f := &flood{stage: s, lanes: make([]lane, lanes), pairs: make([]pair, lanes*(1+*writes*pairsPerWrite/lanes))}
	for i := range f.pairs {
		f.pairs[i].number = i
	}
	must(f.sweep(f.open))
	f.crowd, f.began = &crowd{history: s.history, dial: s.dial, count: 1 << 20}, s.now()
	rate := float64(*writes) / float64(lanes)
	for i := range lanes {
		gateway := entries[i%len(entries)]
		f.crowd.spawn("flood", gateway, func(c *client) func() { return f.paced(c, rate, f.writer(i)) })
		f.crowd.spawn("flood", gateway, func(c *client) func() { return f.paced(c, rate*readsPerWrite, f.reader) })
	}
	return f
}

// paced sends all that is due in one batch, after the writes of the last batch that got no outcome.
func (f *flood) paced(c *client, rate float64, next func(r *rand.Rand, due int) []question) func() {
	var again []question
	var ops []op
	reached := c.now()
	return func() {
		c.rest(10)
		reached = max(reached, c.now()-backlog)
		due := int((c.now() - reached).Seconds() * rate)
		reached += time.Duration(float64(due) / rate * float64(time.Second))
		batch := again
		if len(batch) == 0 {
			batch = next(c.Rand, due)
		}
		ops = ops[:0]
		for _, q := range batch {
			ops = append(ops, single("", "", q.command(c.Rand)))
		}
		if again = nil; len(ops) > 0 {
			c.ask(ops)
			again = f.judge(batch, ops)
			f.sample(c, ops)
		}
	}
}

func (f *flood) pairAt(lane int, place int64) *pair {
	return &f.pairs[lane+int(place)%(len(f.pairs)/len(f.lanes))*len(f.lanes)]
}

// writer takes the next step of each of its pairs. One write in a hundred repeats another lane's, which may be old or still in flight.
func (f *flood) writer(number int) func(*rand.Rand, int) []question {
	l := &f.lanes[number]
	return func(r *rand.Rand, due int) (batch []question) {
		for range due {
			if p := f.somePair(r); r.IntN(100) == 0 && p.sent.Load() > 0 {
				last := p.sent.Load() - 1
				batch = append(batch, question{p, true, pick(r, last, r.Int32N(last+1))})
				continue
			}
			p := f.pairAt(number, l.place.Add(1))
			batch = append(batch, question{p, true, p.sent.Add(1) - 1})
		}
		l.batch.Store(int64(due))
		return batch
	}
}

func (f *flood) reader(r *rand.Rand, due int) []question {
	batch := make([]question, due)
	for i := range batch {
		p := f.somePair(r)
		batch[i] = question{p, false, p.known.Load()}
	}
	return batch
}

// somePair is, half the time, one whose step is in flight or just acknowledged, since only those can show a stale read.
func (f *flood) somePair(r *rand.Rand) *pair {
	if r.IntN(2) == 0 {
		return &f.pairs[r.IntN(len(f.pairs))]
	}
	number := r.IntN(len(f.lanes))
	l := &f.lanes[number]
	return f.pairAt(number, max(0, l.place.Load()-r.Int64N(2*l.batch.Load()+2)))
}

// judge returns the writes that must be sent again.
func (f *flood) judge(batch []question, ops []op) (again []question) {
	right := 0
	for i, q := range batch {
		switch o := &ops[i]; {
		case !o.Reply.definite():
			if q.write {
				again = append(again, q)
			}
		case q.judge(o.Reply):
			right++
		default:
			f.stage.check(exactAtPeak, false, "at step %d, of %d sent: %v", q.steps, q.sent.Load(), o)
		}
	}
	f.stage.passed(exactAtPeak, right)
	if batch[0].write {
		f.writes.Add(int64(right))
	} else {
		f.reads.Add(int64(right))
	}
	return again
}

// sample records a batch's slowest answer and its last failure, for the judges of deadlines, pauses and refusals.
func (f *flood) sample(c *client, ops []op) {
	var answer, failure *op
	for i := range ops {
		switch o := &ops[i]; {
		case o.Work == "": // it was never sent
		case o.Reply.definite():
			answer = o
		default:
			f.failures.Add(1)
			failure = o
		}
	}
	for _, o := range []*op{answer, failure} {
		if o != nil {
			c.add(*o)
		}
	}
}

func (f *flood) recede() {
	seconds := (f.stage.now() - f.began).Seconds()
	f.crowd.sendHome()
	f.stage.note("the flood carried %.0f writes and %.0f reads a second for %.0f s; %d got no answer, or an error",
		float64(f.writes.Load())/seconds, float64(f.reads.Load())/seconds, seconds, f.failures.Load())
	first, last := map[string]op{}, map[string]op{}
	for _, o := range f.stage.groups("flood")[""] {
		if kind := fmt.Sprintf("%.21s", o.Reply); !o.Reply.definite() {
			if last[kind] = o; first[kind].Work == "" {
				first[kind] = o
			}
		}
	}
	for kind, o := range first {
		f.stage.say("%s from %.1f s to %.1f s", kind, o.Return.Seconds(), last[kind].Return.Seconds())
	}
}

// sweep does some work on all pairs, a thousand at a time on each of several connections.
func (f *flood) sweep(work func(c *client, pairs []pair) error) error {
	chunks := slices.Collect(slices.Chunk(f.pairs, 1000))
	failures := make([]error, 16)
	var working sync.WaitGroup
	for worker := range failures {
		working.Go(func() {
			for i := worker; i < len(chunks) && failures[worker] == nil; i += len(failures) {
				c := f.stage.auditor(&history{began: f.stage.began})
				failures[worker] = work(c, chunks[i])
				c.hangUp()
			}
		})
	}
	working.Wait()
	return errors.Join(failures...)
}

func (f *flood) open(c *client, pairs []pair) error {
	var ops []op
	for i := range pairs {
		ops = append(ops, single("", "", cmd("OPEN %s %d", pairs[i].payer(), pairOpening)), single("", "", cmd("OPEN %s 0", pairs[i].payee())))
	}
	return c.answer(ops)
}

// audit reads every balance. Then it repeats one step of each pair, which fails if the id was forgotten.
func (f *flood) audit() error {
	var takings [merchants]atomic.Int64
	err := f.sweep(func(c *client, pairs []pair) error {
		var batch []question
		var ops []op
		for i := range pairs {
			p := &pairs[i]
			read, known := command{"BALANCE", p.payer(), p.payee()}, p.known.Load()
			if p.paysMerchant() {
				read = read[:2]
			}
			batch, ops = append(batch, question{p, false, known}), append(ops, single("", audit, read))
			if known > 0 {
				repeat := question{p, true, int32(p.number/5) % known}
				batch, ops = append(batch, repeat), append(ops, single("", audit, repeat.command(nil)))
			}
		}
		if err := c.answer(ops); err != nil {
			return err
		}
		f.judge(batch, ops)
		for i := range pairs {
			if p := &pairs[i]; p.paysMerchant() {
				_, _, paid := p.after(p.known.Load())
				takings[p.number/5%merchants].Add(paid)
			}
		}
		return nil
	})
	c := f.stage.auditor(&history{began: f.stage.began})
	defer c.hangUp()
	for i := 0; i < merchants && err == nil; i++ {
		got := c.do(single("", audit, command{"BALANCE", fmt.Sprint("merchant:", i)}))
		f.stage.check(conserved, len(got.Items) == 1 && hasExactly(got.Items[0], takings[i].Load()), "merchant %d has %v, and was paid %d", i, got, takings[i].Load())
	}
	return err
}
