package main

import (
	"math/rand/v2"
	"time"
)

// A client talks to one gateway, and records everything. It never retries by itself.
type client struct {
	*history
	*rand.Rand
	name, work, gateway string
	dial                func(gateway string) (*conn, error)
	conn                *conn
	dialed              time.Duration
	connections         int           // how many it has opened
	timeout             time.Duration // after which it gives up and closes the connection; 0 is patient
}

// twin is another client of the same workload, at another gateway.
func (c *client) twin(gateway string) *client {
	return &client{history: c.history, Rand: c.Rand, name: c.name, work: c.work, gateway: gateway, dial: c.dial}
}

func (c *client) connect() bool {
	if c.conn != nil {
		return true
	}
	var err error
	if c.conn, err = c.dial(c.gateway); err != nil {
		time.Sleep(100 * time.Millisecond)
		return false
	}
	c.connections++
	c.dialed = c.now()
	return true
}

func (c *client) hangUp() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// pipeline sends the ops at once, and returns them with their replies.
// If it cannot connect it records nothing, and they have none.
func (c *client) pipeline(ops ...op) []op {
	if c.ask(ops) {
		c.add(ops...)
	}
	return ops
}

// ask fills in the replies without recording them, and reports whether it could connect.
func (c *client) ask(ops []op) bool {
	if !c.connect() {
		return false
	}
	var data []byte
	for i := range ops {
		data = appendCommands(data, ops[i].wire())
	}
	call, broken := c.now(), false
	c.conn.send(data)
	if c.timeout > 0 {
		c.conn.SetReadDeadline(time.Now().Add(c.timeout))
	}
	for i := range ops {
		o := &ops[i]
		for range o.wire() {
			if !broken {
				o.Reply = c.conn.read()
				broken = o.Reply.Kind == 0
			}
		}
		o.Work, o.Gateway, o.Dialed, o.Call, o.Return = c.work, c.gateway, c.dialed, call, c.now()
		o.Closed = broken && c.conn.closed
		o.GaveUp = broken && c.timeout > 0 && o.Return-call >= c.timeout
	}
	if broken {
		c.hangUp()
	}
	return true
}

func (c *client) do(o op) reply { return c.pipeline(o)[0].Reply }

// rest sleeps for a random time of up to so many milliseconds.
func (c *client) rest(ms int) { time.Sleep(time.Duration(c.IntN(ms*1000)) * time.Microsecond) }

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }
