package main

import (
	"fmt"
	"strings"
)

// A whole SCAN must return every key that was there throughout, and none that was gone before it began.

const steadyKeys = 300

func scanSetup() (setup []command) {
	for i := range steadyKeys {
		setup = append(setup, cmd("MSET scan:steady:%[1]d 1 scan:gone:%[1]d 1", i), cmd("DEL scan:gone:%d", i))
	}
	return setup
}

func scanner(c *client) func() {
	count := 0
	return func() {
		count++
		g, cursor := fmt.Sprint(c.name, ":", count), "0"
		for {
			page := c.do(single(g, "page", cmd("SCAN %s MATCH scan:* COUNT %d", cursor, 100+c.IntN(900))))
			if len(page.Items) != 2 {
				return
			}
			if cursor = page.Items[0].Text; cursor == "0" {
				return
			}
			c.pipeline(single(g, "", cmd("SET scan:churn:%d 1", c.IntN(100))), single(g, "", cmd("DEL scan:churn:%d", c.IntN(100))))
			if c.conn == nil {
				return
			}
		}
	}
}

func judgeScan(v *verdict, _ *history, g string, ops []op) {
	steady := map[string]bool{}
	for _, o := range ops {
		if o.Role != "page" || !o.Reply.definite() || !v.check(scanned, len(o.Reply.Items) == 2, "%v", o) {
			continue
		}
		for _, key := range o.Reply.Items[1].Items {
			if strings.HasPrefix(key.Text, "scan:steady:") {
				steady[key.Text] = true
			} else if !strings.HasPrefix(key.Text, "scan:churn:") {
				v.check(scanned, false, "it returned %s: %v", key, o)
			}
		}
		if o.Reply.Items[0].Text == "0" {
			v.check(scanned, len(steady) == steadyKeys, "scan %s, ended at %v, found %d of %d keys", g, o.Return, len(steady), steadyKeys)
		}
	}
}
