package process

import (
	"context"
	"fmt"
	"net"

	"holdout/internal/net/hostnames"
)

// Sockets stands in for TCP.
type Sockets interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Dial opens a connection. The context bounds only the opening.
func (c Config) Dial(ctx context.Context, address string) (net.Conn, error) {
	if c.Sockets != nil {
		return c.Sockets.Dial(ctx, address)
	}
	return hostnames.System.Dial(ctx, "tcp", address)
}

// Listen binds one of the process's addresses. Without keys, whoever reaches it
// could move money or vote, so it must be loopback unless the operator insists.
func (c Config) Listen(address string) (net.Listener, error) {
	if c.Sockets != nil {
		return c.Sockets.Listen(address)
	}
	if local, ok := c.ListenOn[address]; ok {
		address = local
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if c.Keys == nil && !c.Insecure && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("%s is beyond loopback, and there are no keys: make them with `holdout init` and give --keys, or let anyone in with --insecure", address)
	}
	return net.Listen("tcp", resolved.String())
}
