package main

import (
	"fmt"
	"time"

	"github.com/anishathalye/porcupine"
)

// The mixed workload has all gateways fight over one small world, which Porcupine judges as a whole.
// A new world begins every worldLife, to keep the search short. Readers have connections of their own,
// so that they go on asking an old leader while the writers are stuck.

const (
	worldLife = 4 * time.Second
	worldIDs  = 12
)

func currentWorld(c *client) string { return fmt.Sprint("w", int(c.now()/worldLife)) }

func mixedWriter(c *client) func() {
	opened := ""
	return func() {
		g := currentWorld(c)
		switch {
		case g != opened:
			c.do(multi(g, "", cmd("OPEN %s:0 100", g), cmd("OPEN %s:1 60", g), cmd("OPEN %s:2 0", g)))
			opened = g
		case c.IntN(4) == 0:
			c.do(multi(g, "", randomWrite(c, g), randomRead(c, g), randomWrite(c, g)))
		default:
			c.do(single(g, "", randomWrite(c, g)))
		}
		c.rest(20)
	}
}

func mixedReader(c *client) func() {
	return func() {
		g := currentWorld(c)
		if c.IntN(10) == 0 {
			g = fmt.Sprint("w", c.IntN(int(c.now()/worldLife)+1))
		}
		if c.IntN(3) == 0 {
			c.do(multi(g, "read", wholeWorld(g)[:2]...))
		} else {
			c.do(single(g, "read", randomRead(c, g)))
		}
		c.rest(30)
	}
}

func randomWrite(c *client, g string) command {
	// An id's arguments mostly follow from its number, so that most repeats are exact.
	n := c.IntN(worldIDs)
	from, to, amount := n%3, (n+1)%3, 10+3*n+c.IntN(10)/9
	k, value := c.IntN(4), c.IntN(1e9)
	return pick(c.Rand,
		cmd("TRANSFER %[1]s:t%[2]d %[1]s:%[3]d %[1]s:%[4]d %[5]d", g, n, from, to, amount),
		cmd("TRANSFER %[1]s:u%[2]d %[1]s:%[3]d %[1]s:%[4]d %[5]d %[1]s:%[4]d %[1]s:%[6]d 20", g, n, from, to, amount, 3-n%2*(3-from)),
		cmd("HOLD %[1]s:h%[2]d %[1]s:%[3]d %[1]s:%[4]d %[5]d", g, n, from, to, amount),
		cmd("HOLD %[1]s:h%[2]d %[1]s:%[3]d %[1]s:%[4]d %[5]d", g, n, from, to, amount),
		cmd("CAPTURE %s:h%d %s", g, n, pick(c.Rand, "", "4")),
		pick(c.Rand, cmd("RELEASE %s:h%d", g, n), cmd("CAPTURE %s:t%d", g, n), cmd("OPEN %s:3 5", g)),
		cmd("INCR %s:%d", g, k),
		cmd("SET %s:%d %d GET", g, k, value),
		cmd("GETDEL %s:%d", g, k),
		cmd("%[1]s %[2]s:%[3]d %[5]d %[2]s:%[4]d %[5]d", pick(c.Rand, "MSET", "MSETNX"), g, k, (k+1)%4, value))
}

func randomRead(c *client, g string) command {
	all := wholeWorld(g)
	return pick(c.Rand, all[0], all[1], pick(c.Rand, all[2:]...), cmd("GET %s:%d", g, c.IntN(4)))
}

// wholeWorld reads the keys, the accounts, and then each id. Keys and accounts share their names.
func wholeWorld(g string) []command {
	all := []command{cmd("MGET %[1]s:0 %[1]s:1 %[1]s:2 %[1]s:3", g), cmd("BALANCE %[1]s:0 %[1]s:1 %[1]s:2 %[1]s:3", g)}
	for n := range worldIDs {
		all = append(all, cmd("LOOKUP %s:t%d", g, n), cmd("LOOKUP %s:u%d", g, n), cmd("LOOKUP %s:h%d", g, n))
	}
	return all
}

func auditMixed(g string, _ []op) []op { return []op{multi(g, audit, wholeWorld(g)...)} }

var worldModel = porcupine.Model{
	Init:  func() any { return newWorld() },
	Equal: func(a, b any) bool { return a.(world).equal(b.(world)) },
	Step: func(state, input, _ any) (bool, any) {
		w, o := state.(world).clone(), input.(op)
		replies := []reply{o.Reply}
		if o.Multi {
			replies = o.Reply.Items
		}
		for i, c := range o.Commands {
			want := w.run(c)
			if o.Reply.definite() && (len(replies) != len(o.Commands) || outcome(c, replies[i]) != want) {
				return false, state
			}
		}
		return true, w
	},
}

func judgeMixed(v *verdict, _ *history, g string, ops []op) {
	result := linearize(ops)
	v.check(linearizable, result == porcupine.Ok, "Porcupine says %s of the %d ops on %s", result, len(ops), g)
}
