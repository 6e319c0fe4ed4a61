package main

import (
	"fmt"
	"math/rand/v2"
	"sync"
)

// The burst workload pipelines INCRBY 1, 4, 16, ... on a fresh key, with reads in between. The key's last value,
// in base 4, then tells how often each command applied, and each reply tells which had applied before it.

const burstLength = 12

func burster(c *client) func() {
	count, previous, previousOn := 0, "", 0
	return func() {
		if !c.connect() {
			return
		}
		count++
		key := fmt.Sprintf("burst:%s:%d", c.name, count)
		var ops []op
		if previousOn == c.connections {
			ops = append(ops, single(previous, "", cmd("GET %s", previous)))
		}
		for i := range burstLength {
			step := single(key, "", cmd("INCRBY %s %d", key, 1<<(2*i)))
			step.Multi = c.IntN(8) == 0
			ops = append(ops, step)
			if c.IntN(3) == 0 {
				ops = append(ops, single(key, "", cmd("GET %s", key)))
			}
		}
		previous, previousOn = key, c.connections
		c.pipeline(ops...)
		c.rest(100)
	}
}

// newcomers keep arriving while all other clients are stuck, so that every moment of an outage meets a fresh write.
// Each sends two bursts, of which the second begins by reading what became of the first.
func newcomers(c *client, playing *sync.WaitGroup) func() {
	count := 0
	return func() {
		count++
		visitor := c.twin(c.gateway)
		visitor.name, visitor.Rand = fmt.Sprint(c.name, ".", count), rand.New(rand.NewPCG(c.Uint64(), 0))
		playing.Go(func() {
			defer visitor.hangUp()
			burst := burster(visitor)
			burst()
			burst()
		})
		c.rest(600)
	}
}

func auditBurst(key string, _ []op) []op { return []op{single(key, audit, cmd("GET %s", key))} }

func judgeBurst(v *verdict, h *history, key string, ops []op) {
	last := ops[len(ops)-1].Reply.number()
	v.check(once, last < 1<<(2*burstLength), "%s ended at %d", key, last)
	sum, order := int64(0), inOrder
	for _, o := range ops[:len(ops)-1] {
		if c := o.Commands[0]; c[0] == "INCRBY" {
			times := last / atoi(c[2]) % 4
			sum += times * atoi(c[2])
			v.check(once, times <= 1, "applied %d times: %v", times, o)
			switch {
			case o.Reply.refused():
				v.check(unavailable, times == 0, "applied: %v", o)
			case h.turnedAway(o):
				v.check(orderlyClose, times == 0, "applied: %v", o)
			case o.Reply.inDoubt():
				order = unknown
			default:
				v.check(durable, times > 0, "lost: %v", o)
			}
		}
		if seen := o.Reply; seen.definite() {
			if o.Multi && len(seen.Items) == 1 {
				seen = seen.Items[0]
			}
			v.check(order, seen.Kind != '-' && seen.number() == sum, "want %d, as the key ended at %d: %v", sum, last, o)
		}
	}
}
