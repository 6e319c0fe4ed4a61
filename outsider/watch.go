package main

import "fmt"

// swapper counts one shared key up by WATCH, GET and SET. No two may succeed from the same value.
func swapper(c *client) func() {
	return func() {
		defer c.rest(200)
		ops := c.pipeline(single("swap", "", cmd("UNWATCH")), single("swap", "", cmd("WATCH swap")), single("swap", "", cmd("GET swap")))
		if ops[1].Reply.definite() && ops[2].Reply.definite() {
			c.do(multi("swap", "swap", cmd("SET swap %d", ops[2].Reply.number()+1)))
		}
	}
}

// spoiler watches a key, has another gateway change it and change it back, and must then see its EXEC fail.
// It dawdles, so that failovers fall in between.
func spoiler(c, elsewhere *client) func() {
	count := 0
	return func() {
		count++
		key := fmt.Sprintf("spoil:%s:%d", c.name, count)
		ops := c.pipeline(single("spoil", "", cmd("UNWATCH")), single("spoil", "", cmd("WATCH %s", key)))
		if !ops[1].Reply.definite() {
			return
		}
		changed := elsewhere.pipeline(single("spoil", "", cmd("SET %s 1", key)), single("spoil", "", cmd("DEL %s", key)))
		c.rest(1500)
		if changed[0].Reply.definite() {
			c.do(multi("spoil", "spoiled", pick(c.Rand, cmd("SET %s:done 1", key), cmd("GET %s", key))))
		}
	}
}

func judgeWatch(v *verdict, _ *history, _ string, ops []op) {
	winners := map[string]op{}
	for _, o := range ops {
		switch {
		case o.Role == "spoiled" && o.Reply.definite():
			v.check(watched, o.Reply.Kind == '_', "the key had been set and deleted: %v", o)
		case o.Role == "swap" && o.Reply.Kind == '*':
			rival, taken := winners[o.Commands[0][2]]
			v.check(watched, !taken, "both %v and %v", rival, o)
			winners[o.Commands[0][2]] = o
		}
	}
}
