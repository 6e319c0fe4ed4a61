package hostnames

import (
	"context"
	"net"
	"time"
)

// headStart is how long one address of a name is tried alone, as in package net.
const headStart = 300 * time.Millisecond

// Dial is net.Dialer's DialContext. Of a name's addresses it takes the first that answers, and otherwise gives the first one's error.
func (r *Resolver) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	host := hostOf(address)
	if host == "" {
		return r.Connect(ctx, network, address)
	}
	ips, err := r.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(address)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected, failed, returned := make(chan net.Conn), make(chan struct{}, len(ips)), make(chan struct{})
	defer close(returned)
	errs := make([]error, len(ips))
	try := func(i int) {
		conn, err := r.Connect(ctx, network, net.JoinHostPort(ips[i].Unmap().String(), port))
		if err != nil {
			errs[i] = err
			failed <- struct{}{}
			return
		}
		select {
		case connected <- conn:
		case <-returned:
			conn.Close()
		}
	}
	for begun, failures := 0, 0; failures < len(ips); {
		var next <-chan time.Time
		if begun < len(ips) {
			go try(begun)
			begun, next = begun+1, time.After(headStart)
		}
		select {
		case conn := <-connected:
			return conn, nil
		case <-failed:
			failures++
		case <-next:
		}
	}
	return nil, errs[0]
}
