package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/lab/links"
	"holdout/internal/lab/topology"
)

// network is the demo's link simulator, laid out for etcd: at each site, a member's
// peer port stands where the log would, and its client port where a store would.
type network struct {
	layout *cluster.Cluster
	links  *links.Network
}

func startNetwork(basePort int) (*network, error) {
	const proxyOffset = 100
	c := cluster.Loopback(topology.Sites(), topology.Entries(), 1, basePort)
	for i := range c.Sites {
		c.Sites[i].Proxy = fmt.Sprint("127.0.0.1:", basePort+proxyOffset+int(c.Sites[i].Host))
	}
	for i := range c.Entries {
		c.Entries[i].Proxy = fmt.Sprint("127.0.0.1:", basePort+proxyOffset+int(c.Entries[i].Host))
	}
	l, err := links.Start(c, topology.RoundTrip)
	return &network{c, l}, err
}

func (n *network) close() { n.links.Close() }

func (n *network) site(name string) cluster.Site {
	return n.layout.Sites[slices.Index(topology.Sites(), name)]
}

func (n *network) peerAddress(site string) string   { return n.site(site).Log.Peer }
func (n *network) clientAddress(site string) string { return n.site(site).Stores[0].Peer }

// dialer reaches addresses at one place from another.
func (n *network) dialer(from, to string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		var d net.Dialer
		if from == to {
			return d.DialContext(ctx, "tcp", address)
		}
		conn, err := d.DialContext(ctx, "tcp", n.layout.Proxy(from))
		if err != nil {
			return nil, err
		}
		const granted = "HTTP/1.1 200 OK\r\n\r\n"
		fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address)
		answer := make([]byte, len(granted))
		if _, err := io.ReadFull(conn, answer); err != nil || string(answer) != granted {
			conn.Close()
			return nil, fmt.Errorf("%s cannot reach %s: %q, %v", from, to, strings.Trim(string(answer), "\x00"), err)
		}
		return conn, nil
	}
}

// forward joins each connection to a Unix socket with the peer port at a site,
// until ctx ends. etcd's peers cannot use a CONNECT proxy by themselves.
func (n *network) forward(ctx context.Context, socket, from, to string) error {
	listener, err := net.Listen("unix", socket)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	join := func(near net.Conn) {
		defer near.Close()
		far, err := n.dialer(from, to)(ctx, n.peerAddress(to))
		if err != nil {
			return
		}
		go func() {
			io.Copy(far, near)
			far.Close()
		}()
		io.Copy(near, far)
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go join(conn)
		}
	}()
	return nil
}
