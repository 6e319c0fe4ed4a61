package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

// audit is the role of the reads that follow a story. They are the last ops of their group.
const audit = "audit"

// A workload says how each group of its ops is read back at the end, and judged.
type workload struct {
	name  string
	audit func(group string, ops []op) []op
	judge func(v *verdict, h *history, group string, ops []op)
}

var workloads = []workload{
	{"mixed", auditMixed, judgeMixed},
	{"burst", auditBurst, judgeBurst},
	{"bank", auditBank, judgeBank},
	{"hold", auditHold, judgeHold},
	{"watch", nil, judgeWatch},
	{"scan", nil, judgeScan},
	{"retry", auditRetry, judgeRetry},
	{"sizes", auditSizes, judgeSizes},
	{"ttl", nil, judgeTTL},
	{"script", auditScript, judgeScript},
}

// A crowd is clients that play until they are sent home.
type crowd struct {
	history *history
	dial    func(gateway string) (*conn, error)
	count   uint64
	home    atomic.Bool
	playing sync.WaitGroup
}

func (w *crowd) spawn(work, gateway string, build func(*client) func()) {
	w.count++
	c := &client{history: w.history, Rand: rand.New(rand.NewPCG(*seed, w.count)), name: fmt.Sprint(w.count),
		work: work, gateway: gateway, dial: w.dial}
	w.playing.Go(func() {
		defer c.hangUp()
		for step := build(c); !w.home.Load(); {
			step()
		}
	})
}

// join runs every workload at a gateway. Those that need a second one use next.
func (w *crowd) join(gateway, next string) {
	w.spawn("probe", gateway, prober)
	w.spawn("mixed", gateway, mixedWriter)
	w.spawn("mixed", gateway, mixedReader)
	w.spawn("hold", gateway, holder)
	w.spawn("scan", gateway, scanner)
	w.spawn("ballast", gateway, ballast)
	w.spawn("watch", gateway, swapper)
	w.spawn("watch", gateway, func(c *client) func() { return spoiler(c, c.twin(next)) })
	w.spawn("burst", gateway, func(c *client) func() { return newcomers(c, &w.playing) })
	for range *load {
		w.spawn("burst", gateway, burster)
		w.spawn("bank", gateway, func(c *client) func() { return teller(c, c.twin(next)) })
	}
}

func (w *crowd) sendHome() {
	w.home.Store(true)
	w.playing.Wait()
}

// readBack adds the audit to the history. The cluster is whole by then, so every read must be answered.
func readBack(c *client) error {
	defer c.hangUp()
	for _, w := range workloads {
		if w.audit == nil {
			continue
		}
		var reads []op
		for group, ops := range c.groups(w.name) {
			reads = append(reads, w.audit(group, ops)...)
		}
		c.work = w.name
		if err := c.answer(reads); err != nil {
			return err
		}
	}
	return nil
}

// answer fills in the replies to any number of reads, or fails if one gets none.
func (c *client) answer(reads []op) error {
	for chunk := range slices.Chunk(reads, 2000) {
		for _, o := range c.pipeline(chunk...) {
			if !o.Reply.definite() {
				return fmt.Errorf("the audit got no answer: %v", o)
			}
		}
	}
	return nil
}

func judge(v *verdict, h *history) {
	for _, w := range workloads {
		for group, ops := range h.groups(w.name) {
			w.judge(v, h, group, ops)
		}
	}
	judgeDeadlines(v, h)
	judgeWindows(v, h)
}
