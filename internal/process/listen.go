package process

import (
	"fmt"
	"net"
)

// Listen binds one of the process's addresses. Without keys, whoever reaches it
// could move money or vote, so it must be loopback unless the operator insists.
func (c Config) Listen(address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if c.Keys == nil && !c.Insecure && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("%s is beyond loopback, and there are no keys: make them with `holdout init` and give --keys, or let anyone in with --insecure", address)
	}
	return net.Listen("tcp", resolved.String())
}
