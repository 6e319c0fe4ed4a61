package main

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"
)

// The sizes workload pipelines light and heavy commands on one key, whose value keeps changing its length.
// Those travel in different lanes, and some twice, yet must take effect in the order sent.

func sizer(c *client) func() {
	count := 0
	return func() {
		count++
		key := fmt.Sprintf("sizes:%s:%d", c.name, count)
		var ops []op
		for i := range 10 {
			value := fmt.Sprint(i) + strings.Repeat("s", pick(c.Rand, 0, 0, 1<<10, 5<<10, 70<<10))
			o := single(key, "", pick(c.Rand, command{"SET", key, value}, command{"SET", key, value}, command{"SET", key, value, "GET"},
				cmd("GET %s", key), cmd("GET %s", key), cmd("STRLEN %s", key), cmd("GETDEL %s", key)))
			ops = append(ops, o)
		}
		if c.ask(ops) {
			for i := range ops {
				if words := ops[i].Commands[0]; words[0] == "SET" {
					words[2] = digest(words[2])
				}
				if r := &ops[i].Reply; r.Kind == '$' {
					r.Text = digest(r.Text)
				}
			}
			c.add(ops...)
		}
		if c.IntN(2) == 0 {
			c.hangUp() // so that the gateway forgets how long its values are
		}
		c.rest(600)
	}
}

// digest stands for a value in the history: its length, and its checksum.
func digest(value string) string {
	return fmt.Sprintf("%d/%x", len(value), crc32.ChecksumIEEE([]byte(value)))
}

func auditSizes(key string, _ []op) []op { return []op{single(key, audit, cmd("GET %s", key))} }

// judgeSizes follows the values that the key may have, of which there are several after a command in doubt. "" is none.
func judgeSizes(v *verdict, _ *history, _ string, ops []op) {
	possible := []string{""}
	for _, o := range ops {
		c, seen := o.Commands[0], o.Reply.Text
		if o.Role == audit && o.Reply.Kind == '$' {
			seen = digest(seen)
		}
		if o.Reply.definite() && (c[0] != "SET" || len(c) > 3) {
			fits := slices.DeleteFunc(slices.Clone(possible), func(value string) bool {
				if length, _, _ := strings.Cut(value, "/"); c[0] == "STRLEN" {
					return o.Reply.Kind != ':' || atoi(length) != atoi(seen)
				}
				return value != seen
			})
			if !v.check(inOrder, len(fits) > 0, "want one of %q: %v, in %v", possible, o, ops) {
				return
			}
			possible = fits
		}
		if o.Reply.refused() || c[0] != "SET" && c[0] != "GETDEL" {
			continue
		}
		if o.Reply.definite() {
			possible = nil
		}
		possible = append(possible, append(slices.Clone(c), "")[2])
	}
}

// The ttl workload sets a key for a moment, and reads it at every gateway around its deadline.

func expirer(c *client) func() {
	count := 0
	var readers []*client
	for _, gateway := range entries {
		readers = append(readers, c.twin(gateway))
	}
	return func() {
		count++
		key, life := fmt.Sprintf("ttl:%s:%d", c.name, count), 20+c.IntN(300)
		if !c.do(single(key, "set", cmd("SET %s 1 PX %d", key, life))).definite() {
			c.rest(100)
			return
		}
		time.Sleep(time.Duration(life-c.IntN(2)*c.IntN(life)) * time.Millisecond)
		for range 3 {
			pick(c.Rand, readers...).do(single(key, "", cmd("%s %s", pick(c.Rand, "GET", "EXISTS", "STRLEN"), key)))
		}
	}
}

func judgeTTL(v *verdict, h *history, _ string, ops []op) {
	const rounding = time.Millisecond
	set, gone := ops[0], false
	life := time.Duration(atoi(set.Commands[0][4])) * time.Millisecond
	for _, o := range ops[1:] {
		if !o.Reply.definite() {
			continue
		}
		there := o.Reply.number() == 1
		late := !h.ClocksMoved && o.Call > set.Return+life+rounding
		v.check(keyDeadline, !there || !gone && !late, "%v, and then %v", set, o)
		v.check(durable, there || h.ClocksMoved || o.Return >= set.Call+life-10*rounding, "gone early: %v, and then %v", set, o)
		gone = gone || !there
	}
}

// costs needs an idle cluster without delays, where the moment of a deadline is known to a millisecond or so.
// Then it sends writes whose cost shows only once their values have been read.
func costs(s *stage) {
	s.boot("")
	idle := &crowd{history: s.history, dial: s.dial}
	idle.spawn("ttl", "nyc", expirer)
	s.wait(30, 30)
	idle.sendHome()
	judge(s.verdict, s.history)

	s.exchange(costly, "OPEN a 100 | OPEN b 0 => :1 | :1")
	c := s.open("nyc")
	defer c.Close()
	for i := range 5 {
		s.check(costly, c.do(command{"SET", fmt.Sprint("big", i), strings.Repeat("v", 1<<20), "EX", "600"}).Kind == '+', "1 MiB was not stored")
	}
	for _, format := range []string{"GET big%d", "GETDEL big%d", "SET big%d 1 GET", "PERSIST big%d", "EXPIRE big%d 9999"} {
		commands := []command{cmd("INCR tally"), cmd("TRANSFER t a b 1")}
		for i := range 5 {
			commands = append(commands, cmd(format, i))
		}
		got := c.do(multi("", "", commands...).wire()...)
		s.check(costly, got.code() == "ERR", "five times %q in a MULTI that writes got %.100s", format, got)
		s.exchange(costly, "GET tally | LOOKUP t | STRLEN big0 | STRLEN big4 | TTL big0 => nil | nil | :1048576 | :1048576 | :...")
	}
	got := c.do(slices.Concat(command{"MGET"}, slices.Repeat(command{"big0"}, 65)))
	s.check(costly, got.code() == "ERR", "a reply of 65 MiB: %.100s", got)
	s.exchange(costly, "MULTI | TRANSFER t a b 1 | STRLEN big0 | DEL big0 big1 big2 big3 big4 | EXEC => +OK | +QUEUED | +QUEUED | +QUEUED | [:99 :1048576 :5]")
}
