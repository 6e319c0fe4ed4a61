package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// The retry workload is the client that times out, hangs up and sends again, to the same gateway or another.
// A gateway may answer a retry with what its original got, so rivals send commands that are the same or nearly so:
// the same id with another amount or verb, and a CAPTURE that was abandoned before its HOLD. Each episode has a world of its own.

// withRetries adds these clients, and those of sizes.go, to a story.
func withRetries(faults func(*stage)) func(*stage) {
	return func(s *stage) {
		for _, gateway := range entries {
			for range 6 {
				s.crowd.spawn("retry", gateway, retrier(s.gateways()))
			}
			s.crowd.spawn("sizes", gateway, sizer)
			s.crowd.spawn("ttl", gateway, expirer)
		}
		faults(s)
	}
}

func (d *demo) gateways() (names []string) {
	for _, name := range d.processes("", "gateway") {
		names = append(names, gatewayName(name))
	}
	return names
}

func retrier(gateways []string) func(*client) func() {
	return func(c *client) func() {
		count := 0
		return func() {
			count++
			g := fmt.Sprintf("retry:%s:%d", c.name, count)
			if !c.do(multi(g, "", cmd("OPEN %s:a 100", g), cmd("OPEN %s:b 0", g))).definite() {
				c.rest(100)
				return
			}
			for _, step := range episode(c.Rand, g) {
				var rivals sync.WaitGroup
				for _, request := range step {
					rival := c.twin(c.gateway)
					rival.Rand = rand.New(rand.NewPCG(c.Uint64(), 0))
					rivals.Go(func() { rival.insist(g, request, gateways) })
				}
				rivals.Wait()
			}
		}
	}
}

// episode is a few steps, each of commands that are sent side by side.
func episode(r *rand.Rand, g string) [][]command {
	pay := func(verb string, amount int) command {
		return cmd("%[1]s %[2]s %[2]s:a %[2]s:b %[3]d", verb, g, amount)
	}
	capture, release := cmd("CAPTURE %s", g), cmd("RELEASE %s", g)
	return pick(r,
		[][]command{{pay("TRANSFER", 7), pay("TRANSFER", 7)}, {pay("TRANSFER", 8)}},
		[][]command{{pay("TRANSFER", 7), pay("TRANSFER", 8), pay("HOLD", 7)}},
		[][]command{{pay("TRANSFER", 101), cmd("TRANSFER %[1]s %[1]s:b %[1]s:a 1", g)}},
		[][]command{{pay("TRANSFER", 7), cmd("TRANSFER %[1]s %[1]s: a%[1]s:b 7", g)}}, // the same bytes, cut elsewhere
		[][]command{{capture}, {pay("HOLD", 7)}, {capture}},
		[][]command{{capture, pay("HOLD", 7)}, {capture, cmd("CAPTURE %s 4", g), release}},
		[][]command{{pay("HOLD", 7), release}, {release, capture}},
		[][]command{{cmd("OPEN %s:c 5", g), cmd("OPEN %s:c 5", g)}, {cmd("OPEN %s:c 5", g)}})
}

// insist sends a command until it is decided, with ever more patience, though it may drop it for good.
// A read that is pipelined behind a decided command must see it.
func (c *client) insist(g string, request command, gateways []string) {
	defer c.hangUp()
	c.rest(20)
	for _, ms := range []int{1 + c.IntN(80), 20 + c.IntN(150), 300, 2000} {
		c.timeout = time.Duration(ms) * time.Millisecond
		ops := []op{single(g, "", request)}
		if c.IntN(3) == 0 {
			ops = append(ops, viewRetry(g, "behind"))
		}
		if c.pipeline(ops...)[0].Reply.definite() || c.IntN(4) == 0 {
			return
		}
		if c.hangUp(); c.IntN(4) == 0 {
			c.gateway = pick(c.Rand, gateways...)
		}
		c.rest(pick(c.Rand, 1, 150))
	}
}

func viewRetry(g, role string) op {
	return multi(g, role, cmd("LOOKUP %s", g), cmd("BALANCE %[1]s:a %[1]s:b %[1]s:c", g))
}

func auditRetry(g string, _ []op) []op { return []op{viewRetry(g, audit)} }

func judgeRetry(v *verdict, _ *history, g string, ops []op) {
	for i, o := range ops {
		if o.Role == "behind" && len(o.Reply.Items) == 2 {
			before := ops[i-1]
			v.check(inOrder, before.Reply.Kind != ':' || before.Commands[0][0] == "OPEN" || o.Reply.Items[0].state() != "", "%v, and then %v", before, o)
		}
	}
	v.check(retried, linearize(ops) == porcupine.Ok, "no order explains %s: %v", g, ops)
}

// linearize looks for an order of the ops of one world that explains every reply.
func linearize(ops []op) porcupine.CheckResult {
	var operations []porcupine.Operation
	for _, o := range ops {
		if o.Reply.refused() || o.Reply.inDoubt() && (o.Role == "read" || o.Role == "behind") {
			continue
		}
		end := int64(o.Return)
		if o.Reply.inDoubt() {
			end = math.MaxInt64 // it may apply at any later time, or after everything, which is never
		}
		operations = append(operations, porcupine.Operation{Input: o, Call: int64(o.Call), Return: end})
	}
	return porcupine.CheckOperationsTimeout(worldModel, operations, time.Minute)
}
