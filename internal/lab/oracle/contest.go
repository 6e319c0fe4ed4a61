package oracle

import (
	"context"
	"errors"
	"net"
	"time"

	"holdout/internal/lab/load"
)

// This file lends the rounds and the client to a judge that has no load, and a network of its own.

// Dialer opens a connection to a gateway.
type Dialer func(load.Gateway) (net.Conn, error)

// Contest has clients at every gateway fight over a few keys, accounts and ids.
type Contest struct {
	Gateways []load.Gateway
	Dial     Dialer        // nil for TCP
	Pace     time.Duration // each client's pause between operations
	Seed     uint64
	// IDRetention is needed only if it is so short that an operation can outlast it.
	IDRetention time.Duration
	// MaxUnsure, if set, ends a round once so many writes have no outcome. Each can double the search.
	MaxUnsure int
}

// Run plays until ctx ends, and gives Porcupine's verdict on linearizability.
// The times in it count from the call.
func (c Contest) Run(ctx context.Context) Verdict {
	t := &Trial{prefix: "round", began: time.Now()}
	rs := newRounds(t, c)
	rs.run(ctx, func() bool { return false })
	rs.judge()
	return t.docket.rule()[Linearizable-Durable]
}

// Client sends one command at a time to a gateway, and never sends anything twice.
type Client struct{ client client }

// NewClient connects when it is first used, and again after a connection has broken.
func NewClient(gateway load.Gateway, dial Dialer) *Client {
	return &Client{client{gateway: gateway, dial: dial}}
}

// Call gives nil, an int64, a string (of an error reply, its first word) or a slice.
// It fails if the command has no outcome; NoEffect tells whether it may still take effect.
func (c *Client) Call(words ...any) (any, error) {
	replies, err := c.client.call(words)
	if err != nil {
		return nil, err
	}
	return unwrapped(replies[0]), nil
}

// Pipeline sends commands together. Here UNKNOWN and UNAVAILABLE are replies like any other, and only a broken connection fails.
func (c *Client) Pipeline(commands ...[]any) ([]any, error) {
	var all []command
	for _, words := range commands {
		all = append(all, words)
	}
	replies, err := c.client.send(all)
	for n, reply := range replies {
		replies[n] = unwrapped(reply)
	}
	return replies, err
}

func unwrapped(reply any) any {
	if code, refused := reply.(refusal); refused {
		return string(code)
	}
	return reply
}

// NoEffect reports whether a call that failed is sure never to take effect.
func NoEffect(err error) bool { return errors.Is(err, errNoEffect) }
