package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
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
}

// startLoad runs every workload at every gateway, until stop is called.
func startLoad(h *history, gateways map[string]string, seed uint64, load int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var playing sync.WaitGroup
	count := uint64(0)
	for i, gateway := range entries {
		spawn := func(work string, build func(*client) func()) {
			count++
			c := &client{history: h, Rand: rand.New(rand.NewPCG(seed, count)), name: fmt.Sprint(count),
				work: work, gateway: gateway, address: gateways[gateway]}
			playing.Go(func() {
				defer c.hangUp()
				for step := build(c); ctx.Err() == nil; {
					step()
				}
			})
		}
		next := entries[(i+1)%len(entries)]
		spawn("probe", prober)
		spawn("mixed", mixedWriter)
		spawn("mixed", mixedReader)
		spawn("hold", holder)
		spawn("scan", scanner)
		spawn("ballast", ballast)
		spawn("watch", swapper)
		spawn("watch", func(c *client) func() { return spoiler(c, c.twin(next, gateways[next])) })
		spawn("burst", func(c *client) func() { return newcomers(c, &playing) })
		for range load {
			spawn("burst", burster)
			spawn("bank", func(c *client) func() { return teller(c, c.twin(next, gateways[next])) })
		}
	}
	return func() { cancel(); playing.Wait() }
}

// readBack adds the audit to the history. The cluster is whole by then, so every read must be answered.
func readBack(h *history, gateway, address string) error {
	c := &client{history: h, gateway: gateway, address: address}
	defer c.hangUp()
	for _, w := range workloads {
		if w.audit == nil {
			continue
		}
		var reads []op
		for group, ops := range h.groups(w.name) {
			reads = append(reads, w.audit(group, ops)...)
		}
		c.work = w.name
		for chunk := range slices.Chunk(reads, 2000) {
			for _, o := range c.pipeline(chunk...) {
				if !o.Reply.definite() {
					return fmt.Errorf("the audit got no answer: %v", o)
				}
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
